package io.freshet.runtime;

import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** A histogram of how long one step of a search or of a change takes. Any thread may call. */
public final class StepTimer {
  private static final Duration[] BUCKETS =
      LongStream.of(5, 10, 25, 50, 100, 250).mapToObj(Duration::ofMillis).toArray(Duration[]::new);

  private final Loop loop;
  private final Timer timer;

  public StepTimer(Environment env, String metric, String step) {
    loop = env.loop();
    timer =
        Timer.builder(metric)
            .tag("step", step)
            .serviceLevelObjectives(BUCKETS)
            .register(env.meters());
  }

  /** One of the steps from a gateway to the cut, which {@code docs/tasks/monitoring.md} lists. */
  public static StepTimer ofChanges(Environment env, String step) {
    return new StepTimer(env, "freshet.change.step", step);
  }

  /** Counts a step that ends now. */
  public void endedSince(long beganNanos) {
    timer.record(loop.nanoTime() - beganNanos, TimeUnit.NANOSECONDS);
  }

  /** Times a step that begins now, if it succeeds. Cancelling the result cancels the step. */
  public <T> CompletableFuture<T> time(CompletableFuture<T> step) {
    long began = loop.nanoTime();
    return Futures.cancelling(
        step,
        step.thenApply(result -> {
          endedSince(began);
          return result;
        }));
  }
}
