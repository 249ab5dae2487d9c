package io.freshet.control.cut;

import static java.util.Objects.requireNonNull;

import io.freshet.control.wire.Epoch;
import io.freshet.runtime.Environment;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * This node's clock, held within what most keepers' clocks showed a moment ago. Unlike the time of
 * the cut it waits for nobody, and may go back.
 */
final class PresentTime {
  private static final Duration PERIOD = Duration.ofMillis(500);
  private static final Duration TRUSTED_FOR = Duration.ofMinutes(1);

  /** For rounding and drift, so that a right clock is left alone. */
  private static final long LEEWAY_MILLIS = 10;

  /** How far the time is ahead of this node's stopwatch, which no setting of its clock moves. */
  private record Bounds(long least, long most, long askedAt) {}

  private final Environment env;
  private @Nullable Epoch epoch;
  private volatile @Nullable Bounds bounds;

  PresentTime(Environment env) {
    this.env = env;
  }

  /** On the loop. */
  void follow(Epoch latest) {
    boolean isFirst = epoch == null;
    epoch = latest;
    if (isFirst) {
      ask();
    }
  }

  private void askIfInDoubt() {
    Bounds known = bounds;
    if (known == null
        || stopwatch() - known.askedAt > TRUSTED_FOR.toMillis()
        || Math.abs(millis() - env.loop().wallMillis()) > PERIOD.toMillis()) {
      ask();
    } else {
      env.loop().schedule(PERIOD, this::askIfInDoubt);
    }
  }

  private void ask() {
    long askedAt = stopwatch();
    var _ =
        KeeperClocks.ask(env, requireNonNull(epoch))
            .thenAcceptAsync(
                clocks -> {
                  if (clocks.atLeast() > 0 && clocks.atMost() < Long.MAX_VALUE) {
                    bounds =
                        new Bounds(
                            clocks.atLeast() - stopwatch(), clocks.atMost() - askedAt, askedAt);
                  }
                  env.loop().schedule(PERIOD, this::askIfInDoubt);
                },
                env.loop());
  }

  /** Any thread may ask. */
  long millis() {
    Bounds known = bounds;
    long own = env.loop().wallMillis();
    long now = stopwatch();
    return known == null
        ? own
        : Math.clamp(own, now + known.least - LEEWAY_MILLIS, now + known.most + LEEWAY_MILLIS);
  }

  private long stopwatch() {
    return TimeUnit.NANOSECONDS.toMillis(env.loop().nanoTime());
  }
}
