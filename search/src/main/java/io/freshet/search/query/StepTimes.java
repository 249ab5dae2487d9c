package io.freshet.search.query;

import static java.util.Objects.requireNonNull;

import io.freshet.runtime.Environment;
import io.freshet.runtime.StepTimer;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Tells operators where the time of searches goes. Any thread may call. */
final class StepTimes {
  enum Step {
    /** At a gateway: from handing a search to a hub until its page is back. */
    HUB,
    /** Where a search runs: the wait until its batch sets off. */
    TICK,
    /** Then until the cut has been read. */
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

  private final Map<Step, StepTimer> timers = new EnumMap<>(Step.class);

  StepTimes(Environment environment) {
    for (Step step : Step.values()) {
      String name = step.name().toLowerCase(Locale.ROOT);
      timers.put(step, new StepTimer(environment, "freshet.query.step", name));
    }
  }

  /** Times a step that begins now, if it succeeds. Cancelling the result cancels the step. */
  <T> CompletableFuture<T> time(Step step, CompletableFuture<T> future) {
    return requireNonNull(timers.get(step)).time(future);
  }
}
