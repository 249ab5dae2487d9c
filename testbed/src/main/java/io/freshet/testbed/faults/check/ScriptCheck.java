package io.freshet.testbed.faults.check;

import io.freshet.testbed.faults.check.Findings.Promise;
import io.freshet.testbed.faults.history.Correction;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Family;
import io.freshet.testbed.faults.history.Listing;
import io.freshet.testbed.faults.history.Script;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Judges the ids that follow a {@link Script}. A query must show an id as some step left it: none
 * before a step that was shown or waited for, and none that had not been sent.
 */
final class ScriptCheck {
  private final Map<String, NavigableMap<Long, Long>> sent = new HashMap<>();
  private final Map<String, NavigableMap<Long, Long>> acknowledged = new HashMap<>();
  private final Floors<String> served = new Floors<>();
  private final Findings findings;
  private final boolean timed;

  /** When the first recovery began. Each starts a pass of erasure. */
  private long erasingFrom = Long.MAX_VALUE;

  ScriptCheck(boolean timed, Findings findings) {
    this.timed = timed;
    this.findings = findings;
  }

  /**
   * @param events in the order of their starts
   */
  void check(List<Event> events) {
    erasingFrom =
        Event.only(Event.Act.class, events).stream()
            .filter(act -> act.what().equals(Event.Act.RECOVER))
            .mapToLong(Event.Act::start)
            .min()
            .orElse(Long.MAX_VALUE);
    Event.only(Event.Step.class, events).forEach(this::check);
    for (Event.Glimpse glimpse : Event.only(Event.Glimpse.class, events)) {
      served.advanceTo(glimpse.start());
      glimpse.shown().forEach((id, shown) -> check(glimpse, id, shown));
    }
  }

  private void check(Event.Step step) {
    Script script = Script.of(step.writer());
    sent.computeIfAbsent(step.writer(), _ -> new TreeMap<>())
        .put(step.start(), script.reach(step.number()));
    if (step.outcomes().contains(Event.Answer.NONE.outcome())) {
      return;
    }
    acknowledged
        .computeIfAbsent(step.writer(), _ -> new TreeMap<>())
        .put(step.end(), step.number());
    if (!script.outcomes(step.number()).containsAll(step.outcomes())) {
      findings.add(promiseOf(script), "a wrong answer: " + step);
    }
  }

  private void check(Event.Glimpse glimpse, String id, String shown) {
    Script script = Script.of(id);
    String writer = script.writer(id);
    long least =
        Math.max(
            served.get(id).position(),
            glimpse.last() ? latest(acknowledged, writer, glimpse.start()) : glimpse.awaited());
    long most = latest(sent, writer, glimpse.end());
    long[] fitting =
        LongStream.rangeClosed(least, most)
            .filter(it ->
                script.served(id, it).equals(shown)
                    || (glimpse.end() > erasingFrom
                        && script.servedAfterErasure(id, it).equals(shown)))
            .toArray();
    OptionalLong first = LongStream.of(fitting).findFirst();
    String evidence =
        "%s: node %d shows %s at %s"
            .formatted(id, glimpse.node(), shown, Event.seconds(glimpse.start()));
    if (first.isEmpty()) {
      findings.add(
          promiseOf(script),
          "%s, which no step from %d to %d leaves".formatted(evidence, least, most));
      return;
    }
    served.raise(id, first.getAsLong(), glimpse);
    long due = latest(acknowledged, writer, glimpse.start() - Checker.PROMISED.toNanos());
    if (timed && fitting[fitting.length - 1] < due) {
      findings.add(Promise.FRESH, evidence + ", and not yet step " + due);
    }
  }

  private static Promise promiseOf(Script script) {
    return switch (script) {
      case Correction _ -> Promise.CORRECTIONS;
      case Family _ -> Promise.TOGETHER;
      case Listing _ -> Promise.SWEEPS;
      default -> Promise.LIVES;
    };
  }

  private static long latest(Map<String, NavigableMap<Long, Long>> steps, String id, long time) {
    Map.Entry<Long, Long> latest =
        steps.getOrDefault(id, Collections.emptyNavigableMap()).floorEntry(time);
    return latest == null ? 0 : latest.getValue();
  }
}
