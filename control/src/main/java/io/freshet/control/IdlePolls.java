package io.freshet.control;

import io.freshet.runtime.Loop;
import java.time.Duration;

/**
 * Repeats a read of the control group that every node makes for every collection, and that nothing
 * waits for. On a fleet it skips turns, so that the control group's load does not grow with the
 * nodes.
 */
public final class IdlePolls {
  /** All nodes together make about one read in this time. */
  private static final Duration BETWEEN_READS = Duration.ofMillis(250);

  private long waitedNanos;

  private IdlePolls() {}

  public static void repeat(Loop loop, ClusterView view, Duration shortest, Runnable read) {
    IdlePolls polls = new IdlePolls();
    loop.repeat(
        shortest,
        () -> {
          ClusterMap map = view.map();
          polls.waitedNanos += shortest.toNanos();
          if (map == null || polls.waitedNanos >= BETWEEN_READS.toNanos() * map.nodes().size()) {
            polls.waitedNanos = 0;
            read.run();
          }
        });
  }
}
