package io.freshet.staging.client;

import io.freshet.model.ByteReader;
import io.freshet.model.Outcome;
import io.freshet.runtime.UnavailableException;
import io.freshet.staging.StagingMethods;
import io.freshet.staging.rules.ChangeCodec;
import io.freshet.staging.wire.Redirect;
import io.freshet.staging.wire.WriteReply;
import io.freshet.staging.wire.WriteRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes write requests to their leaders. What they hold, and their order, is the caller's. */
final class WriteSender {
  /** On top of the wait for admission. Past it the leader is taken for frozen. */
  private static final Duration COMMIT_TIME = Duration.ofMillis(600);

  /**
   * So few bulk rows hold up no live write. A fleet's are mostly this small, and a second
   * connection from every gateway to every leader would open a flood with thousands of handshakes.
   */
  private static final int SMALL_BYTES = 4 << 10;

  private final LeaderRouter router;

  WriteSender(LeaderRouter router) {
    this.router = router;
  }

  /**
   * @param repeatable whether it may be sent again when an attempt's fate is unknown
   */
  CompletableFuture<WriteReply> send(WriteRequest request, boolean repeatable) {
    boolean bulk = request.getBatch().getBulk();
    // The router gives a repeatable call up early if its leader is frozen. Others can only wait.
    Duration live = repeatable ? StagingMethods.SLOW_COMMIT_WAIT : StagingMethods.LIVE_WAIT;
    Duration timeout = (bulk ? StagingMethods.BULK_WAIT : live).plus(COMMIT_TIME);
    return router.call(
        new LeaderRouter.Call<>(
            request.getShard(),
            bulk && request.getBatch().getSerializedSize() > SMALL_BYTES
                ? StagingMethods.WRITE_BULK
                : StagingMethods.WRITE,
            request,
            timeout,
            repeatable,
            WriteSender::redirectOf),
        reply -> afterDoubt(request, reply));
  }

  /**
   * The answer to a request of which an earlier copy may have been applied. A refusal says that
   * nothing was, and speaks only for the last copy, so it becomes an {@link UnavailableException}.
   */
  static WriteReply afterDoubt(WriteRequest request, WriteReply reply) {
    if (request.getBatch().getChanges().isEmpty()) {
      return reply; // Only changes have outcomes. Whoever sends anything else repeats it.
    }
    boolean refused = !reply.getThrottled().isEmpty();
    ByteReader decisions = new ByteReader(reply.getDecisions());
    while (!refused && decisions.hasMore()) {
      Outcome outcome = ChangeCodec.readResult(decisions, 0, 0).outcome();
      refused = outcome == Outcome.THROTTLED || outcome == Outcome.INVALID;
    }
    if (refused) {
      throw new UnavailableException(
          "shard "
              + request.getShard()
              + " gave no answer to a first attempt, and refused the next");
    }
    return reply;
  }

  private static @Nullable Redirect redirectOf(WriteReply reply) {
    return reply.hasRedirect() ? reply.getRedirect() : null;
  }
}
