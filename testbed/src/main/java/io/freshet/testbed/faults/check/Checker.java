package io.freshet.testbed.faults.check;

import io.freshet.testbed.faults.check.Findings.Promise;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Lane;
import io.freshet.testbed.faults.history.Question;
import io.freshet.testbed.faults.history.Shown;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Judges a history against the promises. It is a pure function of the history. */
public final class Checker {
  public static final Duration PROMISED = Duration.ofSeconds(5);

  /**
   * @param delays of the watched changes, the shortest first
   */
  public record Verdict(Findings findings, List<Freshness.Delay> delays) {}

  private Checker() {}

  /**
   * @param timed whether freshness is promised under the faults of this history
   */
  public static Verdict check(List<Event> history, boolean timed) {
    List<Event> events = history.stream().sorted(Comparator.comparingLong(Event::start)).toList();
    List<Event.Write> writes = Event.only(Event.Write.class, events);
    Findings findings = new Findings();
    Ledger ledger = new Ledger(writes);
    Floors<Lane> staged = new Floors<>();
    Freshness freshness = new Freshness();
    StagingCheck staging = new StagingCheck(staged, findings);
    AnswerCheck answers = new AnswerCheck(ledger, findings);
    QueryCheck queries = new QueryCheck(staged, ledger, freshness, findings);
    NumberingCheck numbering = new NumberingCheck(writes, findings);
    CutCheck cuts = new CutCheck(findings);
    FeedCheck feed = new FeedCheck(staged, ledger, findings);
    FinalCheck finalState = new FinalCheck(ledger, findings);

    for (Event event : events) {
      staged.advanceTo(event.start());
      if (event instanceof Event.Write write) {
        staging.check(write);
        queries.note(write);
      } else if (event instanceof Event.Read read && read.isAnswered()) {
        JsonNode json = read.json();
        List<Shown> records = read.shown(json);
        answers.check(read, json, records);
        records.forEach(shown -> numbering.check(read, shown));
        if (read.question().kind() == Question.Kind.STAGED) {
          staging.check(read, records);
        } else {
          queries.check(read, json, records);
          cuts.check(read, json, records);
        }
        if (read.question().last()) {
          finalState.check(read, records);
        }
      } else if (event instanceof Event.Read read && !Event.asksForRetry(read.status())) {
        findings.add(Promise.RECOVERS, read + " got " + read.status() + " " + read.body());
      } else if (event instanceof Event.Fed fed) {
        feed.check(fed);
      } else if (event instanceof Event.Walk walk) {
        PagingCheck.check(walk, findings);
      } else if (event instanceof Event.Letters letters) {
        LetterCheck.check(letters, findings);
      } else if (event instanceof Event.Restored restored) {
        new RestoreCheck(events, answers, findings).check(restored);
      } else if (event instanceof Event.Erased erased) {
        String when = "at " + Event.seconds(erased.end()) + ", ";
        erased.files().forEach(file -> findings.add(Promise.ERASED, when + file));
        erased.served().forEach(id -> findings.add(Promise.ERASED, when + id + " is served"));
      } else if (event instanceof Event.Outlasted late && !late.expected().equals(late.found())) {
        findings.add(
            Promise.FINAL_ANSWERS,
            "%s: %s, not %s".formatted(late.what(), late.found(), late.expected()));
      } else if (event instanceof Event.Failure failure) {
        findings.add(Promise.RECOVERS, Event.seconds(failure.start()) + ": " + failure.what());
      }
    }
    numbering.checkFences();
    numbering.checkOrder();
    KeyCheck.check(events, findings);
    RankingCheck.check(events, findings);
    new ScriptCheck(timed, findings).check(events);
    new SightCheck(findings).check(events);
    new DashboardCheck(findings).check(Event.only(Event.Dashboard.class, events));
    TimeCheck.check(events, findings);
    finalState.requireWholePass();

    List<Event.Read> reads = Event.only(Event.Read.class, events);
    List<Freshness.Delay> delays =
        reads.isEmpty()
            ? List.of()
            : freshness.delays(writes, reads.getFirst().start(), reads.getLast().end());
    delays.reversed().stream()
        .takeWhile(delay -> timed && delay.nanos() > PROMISED.toNanos())
        .forEach(delay -> findings.add(Promise.FRESH, delay.toString()));
    return new Verdict(findings, delays);
  }
}
