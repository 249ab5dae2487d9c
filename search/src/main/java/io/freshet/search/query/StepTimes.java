package io.freshet.search.query;

import static java.util.Objects.requireNonNull;

import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** Tells operators where the time of searches goes. Any thread may call. */
final class StepTimes {
  enum Step {
    /** At a gateway: from handing a search to a hub until its page is back. */
    HUB,
    /** Where a search runs: the wait for its batch and for the read of the cut. */
    CUT,
    /** Then until the slowest node has ranked. */
    RANK,
    /** Then until the hits are fetched. */
    FETCH,
    /** At a search node: the wait of a call whose view is about to open. */
    VIEW,
    /** At a search node: from a call's place in the queue until its reply. */
    SERVE
  }

  private final Loop loop;
  private final Map<Step, Timer> timers = new EnumMap<>(Step.class);

  StepTimes(Environment environment) {
    loop = environment.loop();
    for (Step step : Step.values()) {
      timers.put(
          step,
          Timer.builder("freshet.query.step")
              .tag("step", step.name().toLowerCase(Locale.ROOT))
              .serviceLevelObjectives(
                  LongStream.of(5, 25, 100).mapToObj(Duration::ofMillis).toArray(Duration[]::new))
              .register(environment.meters()));
    }
  }

  /** Times a step that begins now, if it succeeds. Cancelling the result cancels the step. */
  <T> CompletableFuture<T> time(Step step, CompletableFuture<T> future) {
    long began = loop.nanoTime();
    Timer timer = requireNonNull(timers.get(step));
    return Futures.cancelling(
        future,
        future.thenApply(result -> {
          timer.record(loop.nanoTime() - began, TimeUnit.NANOSECONDS);
          return result;
        }));
  }
}
