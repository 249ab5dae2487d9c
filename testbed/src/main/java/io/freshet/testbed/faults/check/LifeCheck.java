package io.freshet.testbed.faults.check;

import io.freshet.testbed.faults.check.Findings.Promise;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Life;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Judges withdrawals and reused ids. A query must show an id as some step of its {@link Life} left
 * it: none before a step that was shown or waited for, and none that had not been sent.
 */
final class LifeCheck {
  private final Map<String, NavigableMap<Long, Long>> sent = new HashMap<>();
  private final Map<String, NavigableMap<Long, Long>> acknowledged = new HashMap<>();
  private final Floors<String> served = new Floors<>();
  private final Findings findings;
  private final boolean timed;

  LifeCheck(boolean timed, Findings findings) {
    this.timed = timed;
    this.findings = findings;
  }

  /**
   * @param events in the order of their starts
   */
  void check(List<Event> events) {
    Event.only(Event.LifeStep.class, events).forEach(this::check);
    for (Event.Glimpse glimpse : Event.only(Event.Glimpse.class, events)) {
      served.advanceTo(glimpse.start());
      glimpse.shown().forEach((id, shown) -> check(glimpse, id, shown));
    }
  }

  private void check(Event.LifeStep step) {
    long reach = step.number() + (Life.step(step.number()) == Life.Step.WITHDRAW ? 1 : 0);
    sent.computeIfAbsent(step.id(), _ -> new TreeMap<>()).put(step.start(), reach);
    if (step.outcomes().contains(Event.Answer.NONE.outcome())) {
      return;
    }
    acknowledged.computeIfAbsent(step.id(), _ -> new TreeMap<>()).put(step.end(), step.number());
    if (!Life.outcomes(step.number()).containsAll(step.outcomes())) {
      findings.add(Promise.LIVES, Life.step(step.number()) + " got a wrong answer: " + step);
    }
  }

  private void check(Event.Glimpse glimpse, String id, String shown) {
    long least =
        Math.max(
            served.get(id).position(),
            glimpse.last() ? latest(acknowledged, id, glimpse.start()) : glimpse.awaited());
    long most = latest(sent, id, glimpse.end());
    long[] fitting =
        LongStream.rangeClosed(least, most).filter(it -> Life.served(it).equals(shown)).toArray();
    OptionalLong first = LongStream.of(fitting).findFirst();
    String evidence =
        "%s: node %d shows %s at %s"
            .formatted(id, glimpse.node(), shown, Event.seconds(glimpse.start()));
    if (first.isEmpty()) {
      findings.add(
          Promise.LIVES, "%s, which no step from %d to %d leaves".formatted(evidence, least, most));
      return;
    }
    served.raise(id, first.getAsLong(), glimpse);
    long due = latest(acknowledged, id, glimpse.start() - Checker.PROMISED.toNanos());
    if (timed && fitting[fitting.length - 1] < due) {
      findings.add(Promise.FRESH, evidence + ", and not yet step " + due);
    }
  }

  private static long latest(Map<String, NavigableMap<Long, Long>> steps, String id, long time) {
    Map.Entry<Long, Long> latest =
        steps.getOrDefault(id, Collections.emptyNavigableMap()).floorEntry(time);
    return latest == null ? 0 : latest.getValue();
  }
}
