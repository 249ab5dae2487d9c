package io.freshet.sources.stream;

import io.freshet.model.Outcome;
import io.freshet.sources.support.Clock;
import io.freshet.sources.support.Context;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tells whether staging keeps throttling some batch of a stream, as it does while a disk or a
 * node's memory is nearly full. The stream then stands still, with whatever takedowns it has yet to
 * read.
 */
final class Throttling {
  /** A shard that is merely busy takes a batch sooner. */
  private static final Duration LASTING = Duration.ofSeconds(2);

  /** For each thread whose last write was throttled, since when all its writes have been. */
  private final Map<Thread, Long> sinceNanos = new ConcurrentHashMap<>();

  private final Clock clock;

  Throttling(Clock clock) {
    this.clock = clock;
  }

  /** The same context, whose writes are noted. */
  Context watch(Context context) {
    return context.with((configuration, origin, changes) -> {
      Thread sender = Thread.currentThread();
      return context
          .writer()
          .write(configuration, origin, changes)
          .whenComplete((results, _) -> {
            if (results != null
                && results.stream().anyMatch(result -> result.outcome() == Outcome.THROTTLED)) {
              sinceNanos.putIfAbsent(sender, clock.nanoTime());
            } else {
              sinceNanos.remove(sender);
            }
          });
    });
  }

  boolean isLasting() {
    sinceNanos.keySet().removeIf(sender -> !sender.isAlive());
    long now = clock.nanoTime();
    return sinceNanos.values().stream().anyMatch(since -> now - since > LASTING.toNanos());
  }
}
