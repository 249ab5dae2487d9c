package io.freshet.testbed.faults.check;

import io.freshet.testbed.faults.check.Findings.Promise;
import io.freshet.testbed.faults.history.Angle;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Reel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Judges what the readers learn of the {@link Reel}s. Each {@link Sighting} must fit a step that
 * had been sent, and none before one that any reader had seen or that a token had made searchable.
 */
final class SightCheck {
  private final Map<String, NavigableMap<Long, Long>> sent = new HashMap<>();
  private final Floors<String> served = new Floors<>();
  private final Floors<String> acknowledged = new Floors<>();
  private final Floors<String> overdue = new Floors<>();
  private final Findings findings;

  SightCheck(Findings findings) {
    this.findings = findings;
  }

  /**
   * @param events in the order of their starts
   */
  void check(List<Event> events) {
    Event.only(Event.ReelStep.class, events).forEach(this::note);
    Event.only(Event.Look.class, events).forEach(this::judge);
  }

  private NavigableMap<Long, Long> sent(String id) {
    return sent.computeIfAbsent(id, _ -> new TreeMap<>(Map.of(Long.MIN_VALUE, 0L)));
  }

  private void note(Event.ReelStep step) {
    Reel reel = step.reel();
    sent(reel.id()).put(step.start(), reel.step());
    if (step.outcomes().contains(Event.Answer.NONE.outcome())) {
      return;
    }
    if (!Set.of("applied", "duplicate").containsAll(step.outcomes())) {
      findings.add(Promise.TOGETHER, "a wrong answer: " + step);
    }
    acknowledged.raise(reel.id(), reel.step(), step);
    overdue.raise(reel.id(), reel.step(), step);
    if (step.searchable()) {
      served.raise(reel.id(), reel.step(), step);
    }
  }

  private void judge(Event.Look look) {
    served.advanceTo(look.start());
    acknowledged.advanceTo(look.start());
    overdue.advanceTo(look.start() - Checker.PROMISED.toNanos());
    if (Event.asksForRetry(look.status())) {
      return;
    }
    if (look.request().isForbidden() ? look.status() != 403 : !look.isAnswered()) {
      findings.add(Promise.SIGHT, look + " got " + look.status() + " " + look.body());
    } else if (look.isAnswered()) {
      Sighting.allIn(look, findings).forEach(sighting -> judge(look, sighting));
    }
  }

  private void judge(Event.Look look, Sighting sighting) {
    String id = sighting.id();
    // The feed has all that was acknowledged, and may be ahead of search.
    boolean isFeed = look.request().angle() == Angle.FEED;
    Floors.Floor floor = (isFeed || look.last() ? acknowledged : served).get(id);
    long most = sent(id).headMap(look.end(), true).lastEntry().getValue();
    long[] fitting =
        LongStream.rangeClosed(floor.position(), most)
            .filter(step -> sighting.fits().test(new Reel(id, step)))
            .toArray();
    if (fitting.length == 0) {
      findings.add(
          Promise.MONOTONIC,
          "%s shows %s %s, which fits no step from %d (by %s) to %d"
              .formatted(look, id, sighting.text(), floor.position(), floor.proof(), most));
    } else if (!isFeed) {
      served.raise(id, fitting[0], look);
      long due = overdue.get(id).position();
      if (fitting[fitting.length - 1] < due
          && look.json().findValues("lagging").isEmpty()
          && look.json().at("/freshet/lagging_collections").isEmpty()) {
        findings.add(
            Promise.NOT_SILENTLY_STALE,
            "%s shows %s %s, and not yet step %d".formatted(look, id, sighting.text(), due));
      }
    }
  }
}
