package io.freshet.control.group;

import io.freshet.control.wire.Bulletin;
import io.freshet.control.wire.Heartbeat;
import io.freshet.control.wire.Hello;
import io.freshet.control.wire.Reply;
import io.freshet.control.wire.Request;
import io.freshet.runtime.Rpc;
import java.time.Duration;

/** The messages between nodes and the control group, and their timing. */
public final class Protocol {
  public static final Rpc.Method<Request, Reply> REQUEST =
      new Rpc.Method<>("control.request", Request.parser(), Reply.parser());
  public static final Rpc.Signal<Bulletin> BULLETIN =
      new Rpc.Signal<>("control.bulletin", Bulletin.parser());
  public static final Rpc.Signal<Hello> HELLO = new Rpc.Signal<>("control.hello", Hello.parser());

  /** A cluster of more nodes than this has deputies. */
  public static final int MOST_DIRECT_NODES = 32;

  private static final int MIN_HEARTBEAT_MILLIS = 250;

  private Protocol() {}

  /** Beats slow down in a large fleet, so that the leader gets at most 1,000 a second. */
  public static Duration heartbeatPeriod(int members) {
    return Duration.ofMillis(Math.max(MIN_HEARTBEAT_MILLIS, members));
  }

  /** Whether a heartbeat cannot wait: its node stops, or a sealed shard's writes wait for it. */
  public static boolean isUrgent(Heartbeat beat) {
    return beat.getLeaving()
        || beat.getCollectionsMap().values().stream().anyMatch(Protocol::isUrgent)
        || beat.getShardReportsMap().values().stream().anyMatch(report -> report.getOpenedAt() > 0);
  }
}
