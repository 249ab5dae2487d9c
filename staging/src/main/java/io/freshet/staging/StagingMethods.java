package io.freshet.staging;

import io.freshet.runtime.Rpc;
import io.freshet.staging.wire.Crowded;
import io.freshet.staging.wire.FetchReply;
import io.freshet.staging.wire.FetchRequest;
import io.freshet.staging.wire.Noticed;
import io.freshet.staging.wire.Released;
import io.freshet.staging.wire.RoomReport;
import io.freshet.staging.wire.WriteReplies;
import io.freshet.staging.wire.WriteReply;
import io.freshet.staging.wire.WriteRequest;
import io.freshet.staging.wire.WriteRequests;
import java.time.Duration;

/**
 * The calls that staging replicas answer, and the signals that they exchange with assemblers. A
 * read from a leader is a {@link Question}.
 */
public final class StagingMethods {
  /** How long a leader lets a live write wait for the log before it is throttled. */
  public static final Duration LIVE_WAIT = Duration.ofMillis(400);

  /** The same while nothing holds it back but the entry before it. */
  public static final Duration SLOW_COMMIT_WAIT = Duration.ofMillis(1200);

  /** The same for bulk rows. */
  public static final Duration BULK_WAIT = Duration.ofSeconds(5);

  /**
   * Why the rest of a batch was throttled, if it may be sent again at once. Gateways compare it.
   */
  public static final String ENTRY_IS_FULL = "its shard is busy rewriting large values";

  public static final Rpc.Signal<Noticed> NOTICED =
      new Rpc.Signal<>("staging.noticed", Noticed.parser()).withDetours();
  public static final Rpc.Signal<Released> RELEASED =
      new Rpc.Signal<>("staging.released", Released.parser()).withDetours();

  /** In place of a release, while the cut's keepers do not answer: how far search has come. */
  public static final Rpc.Signal<Released> INDEXED =
      new Rpc.Signal<>("staging.indexed", Released.parser()).withDetours();

  public static final Rpc.Signal<RoomReport> ROOM =
      new Rpc.Signal<>("staging.room", RoomReport.parser()).withDetours();

  /** The sender has many searches, and says whether they wait for a core. */
  public static final Rpc.Signal<Crowded> CROWDED =
      new Rpc.Signal<>("staging.crowded", Crowded.parser());

  /** Any replica at or past the fence answers. */
  public static final Rpc.Method<FetchRequest, FetchReply> FETCH =
      new Rpc.Method<>("staging.fetch", FetchRequest.parser(), FetchReply.parser())
          .with(Rpc.Detour.OPEN_CALLS);

  /** A fetch for a search replica that is behind, out of the way of live traffic. */
  public static final Rpc.Method<FetchRequest, FetchReply> CATCH_UP =
      new Rpc.Method<>("staging.catch-up", FetchRequest.parser(), FetchReply.parser(), true)
          .with(Rpc.Detour.OPEN_CALLS);

  public static final Rpc.Method<WriteRequest, WriteReply> WRITE =
      new Rpc.Method<>("staging.write", WriteRequest.parser(), WriteReply.parser());
  public static final Rpc.Method<WriteRequest, WriteReply> WRITE_BULK =
      new Rpc.Method<>("staging.write-bulk", WriteRequest.parser(), WriteReply.parser(), true);

  /** Any node gathers these with other gateways' writes, and takes them to their leaders. */
  public static final Rpc.Method<WriteRequests, WriteReplies> GATHER =
      new Rpc.Method<>("staging.gather", WriteRequests.parser(), WriteReplies.parser());

  private StagingMethods() {}
}
