package io.freshet.testbed.load;

import io.freshet.testbed.load.Probes.Probe;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Times some probes in a second way: it searches for the value itself, again and again, from when
 * the probe was sent. So the time holds neither the wait for the rest of the probe's batch nor a
 * first search by id. The price is about ten searches for each probe.
 */
final class DirectProbes implements AutoCloseable {
  private static final Duration SHORTEST_GAP = Duration.ofMillis(10);
  private static final int AGE_PER_SEARCH = 8;

  private final Window window;
  private final Predicate<Probe> isMatched;
  private final Set<Probe> sought = ConcurrentHashMap.newKeySet();
  private final Tasks searches = new Tasks();

  /**
   * @param isMatched makes one search for a probe's value
   */
  DirectProbes(Window window, Predicate<Probe> isMatched) {
    this.window = window;
    this.isMatched = isMatched;
  }

  void sent(Probe probe) {
    sought.add(probe);
    searches.start(() -> seek(probe));
  }

  /** Stops the probe's clock, unless an earlier search has. */
  void ended(Probe probe) {
    if (sought.remove(probe)) {
      window.timeSince(Measurement.DIRECT_FRESHNESS + probe.source().name(), probe.due());
    }
  }

  private void seek(Probe probe) {
    try (Tasks own = new Tasks()) {
      for (pause(probe); sought.contains(probe); pause(probe)) {
        own.start(() -> {
          window.count(Measurement.PROBE_SEARCHES, 1);
          if (isMatched.test(probe)) {
            ended(probe);
          }
        });
      }
    }
  }

  private static void pause(Probe probe) {
    long now = System.nanoTime();
    Tasks.sleepUntil(now + Math.max(SHORTEST_GAP.toNanos(), (now - probe.due()) / AGE_PER_SEARCH));
  }

  /** A probe that no search has matched counts at its age now. */
  @Override
  public void close() {
    sought.forEach(this::ended);
    searches.close();
  }
}
