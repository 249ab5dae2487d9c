package io.freshet.testbed.faults.check;

import io.freshet.testbed.faults.check.Findings.Promise;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Group;
import io.freshet.testbed.faults.history.Item;
import io.freshet.testbed.faults.history.Lane;
import io.freshet.testbed.faults.history.Question;
import io.freshet.testbed.faults.history.Shown;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import tools.jackson.databind.JsonNode;

/**
 * Judges each query against all that ended before it began, through whichever node. An item that a
 * query leaves out counts too: some state between what was seen before and what was sent since must
 * explain that, and later queries may not show anything older than the first such state.
 */
final class QueryCheck {
  private record Tally(String pool, long rank) {}

  private final Floors<Lane> served = new Floors<>();
  private final Floors<Tally> counts = new Floors<>();
  private final Floors<Lane> wholeVersions = new Floors<>();
  private final Overdue overdue = new Overdue();
  private final Floors<Lane> staged;
  private final Ledger ledger;
  private final Freshness freshness;
  private final Findings findings;

  QueryCheck(Floors<Lane> staged, Ledger ledger, Freshness freshness, Findings findings) {
    this.staged = staged;
    this.ledger = ledger;
    this.freshness = freshness;
    this.findings = findings;
  }

  void note(Event.Write write) {
    overdue.note(write);
  }

  void check(Event.Read read, JsonNode json, List<Shown> hits) {
    overdue.judge(read, json);
    served.advanceTo(read.start());
    counts.advanceTo(read.start());
    wholeVersions.advanceTo(read.start());
    if (read.question().kind() == Question.Kind.COUNT) {
      checkCount(read, json.path("total").asLong(-1));
      return;
    }
    Set<Item> missing = new LinkedHashSet<>(read.question().items());
    for (Shown hit : hits) {
      missing.remove(hit.item());
      for (Group group : Group.values()) {
        if (!hit.hidesPosition(group)) {
          checkShown(read, hit.lane(group), hit.position(group));
        }
      }
      checkWholeVersions(read, hit);
    }
    boolean cutShort = read.question().kind() == Question.Kind.TOP && !hits.isEmpty();
    long lowestShown = cutShort ? hits.getLast().version(Group.CATALOG) : 0;
    missing.forEach(item -> checkMissing(read, item, lowestShown));
  }

  private void checkShown(Event.Read read, Lane lane, long position) {
    Floors.Floor floor = floor(read, lane);
    if (position < floor.position()) {
      report(read, lane, "shows " + lane.describe(position), floor);
    }
    if (overdue.isLackedBy(lane, position)) {
      reportSilence(read, lane, "shows " + lane.describe(position));
    }
    served.raise(lane, position, read);
    staged.raise(lane.source(), position, read);
    freshness.reflected(lane, position, read.end());
  }

  /** A linked group's whole version rises too, whichever creator it comes from. So does a tie's. */
  private void checkWholeVersions(Event.Read read, Shown hit) {
    long link = hit.cell(Group.CREATOR).path("version").path(0).asLong(0);
    checkRises(read, hit, Group.CREATOR, (link << Integer.SIZE) + hit.version(Group.CREATOR));
    boolean tied = hit.followsATie(Group.CATALOG);
    checkRises(read, hit, Group.CATALOG, 2 * hit.version(Group.CATALOG) + (tied ? 1 : 0));
  }

  private void checkRises(Event.Read read, Shown hit, Group group, long position) {
    Lane lane = new Lane(hit.item(), group);
    Floors.Floor floor = wholeVersions.get(lane);
    if (position < floor.position()) {
      findings.add(
          Promise.MONOTONIC,
          "%s shows a lower %s version than %s: %s"
              .formatted(read, group.key(), floor.source(), hit.json()));
    }
    wholeVersions.raise(lane, position, read);
  }

  private void checkMissing(Event.Read read, Item item, long lowestShown) {
    switch (item.pool()) {
      case PLAIN ->
          explain(
              read,
              new Lane(item, Group.CATALOG),
              at -> !read.question().matches(Lane.version(at)) || Lane.version(at) <= lowestShown);
      case MODERATED ->
          explain(
              read,
              new Lane(item, Group.MODERATION),
              at -> at == Lane.provisional(Lane.version(at)) || Group.hides(Lane.version(at)));
      case FOLLOWING ->
          explain(
              read,
              new Lane(item, Group.CREATOR, item.creator(0)),
              at -> Group.hides(Lane.version(at)));
      case DOOMED -> explainByDelete(read, new Lane(item, Group.CATALOG));
      case STITCHED -> {
        // A vector search may miss a neighbour.
        if (read.question().kind() != Question.Kind.NEAR) {
          Question question = read.question();
          Group group = question.kind() == Question.Kind.TOKEN ? Group.TOKENS : Group.CATALOG;
          explain(read, new Lane(item, group), at -> at == 0 || !question.matchesTokens(at));
        }
      }
      // The others have several reasons to be hidden or are seldom read, so the final state tells.
      default -> {}
    }
  }

  private void explain(Event.Read read, Lane lane, LongPredicate isMissingAt) {
    Floors.Floor floor = floor(read, lane);
    long ceiling = ledger.ceiling(lane, read.end());
    OptionalLong first =
        LongStream.rangeClosed(floor.position(), ceiling).filter(isMissingAt).findFirst();
    if (first.isEmpty()) {
      report(read, lane, "leaves it out, with nothing sent past " + lane.describe(ceiling), floor);
      return;
    }
    long due = overdue.of(lane).position();
    if (due > first.getAsLong() && LongStream.rangeClosed(due, ceiling).noneMatch(isMissingAt)) {
      reportSilence(read, lane, "leaves it out");
    }
    served.raise(lane, first.getAsLong(), read);
    if (lane.group().canHide()) {
      long last =
          LongStream.iterate(ceiling, at -> at - 1).filter(isMissingAt).findFirst().orElse(0);
      freshness.reflected(lane, last, read.end());
    }
  }

  private void explainByDelete(Event.Read read, Lane lane) {
    Floors.Floor floor = floor(read, lane);
    if (floor.position() == 0) {
      return;
    }
    if (ledger.ceiling(lane, read.end()) == Lane.DELETED) {
      checkShown(read, lane, Lane.DELETED);
    } else {
      report(read, lane, "leaves it out, though nobody deleted it", floor);
    }
  }

  private void checkCount(Event.Read read, long total) {
    Question question = read.question();
    List<Lane> lanes = question.items().stream().map(it -> new Lane(it, Group.CATALOG)).toList();
    Tally tally = new Tally(question.items().getFirst().poolName(), question.rank());
    long seen =
        lanes.stream()
            .filter(lane -> question.matches(Lane.version(floor(read, lane).position())))
            .count();
    long least = Math.max(seen, counts.get(tally).position());
    long most =
        lanes.stream()
            .filter(lane -> question.matches(Lane.version(ledger.ceiling(lane, read.end()))))
            .count();
    if (total < least || total > most) {
      findings.add(
          total < least ? Promise.MONOTONIC : Promise.TRUE_ANSWERS,
          "%s counts %d, and must count %d to %d".formatted(read, total, least, most));
    }
    counts.raise(tally, total, read);
  }

  private Floors.Floor floor(Event.Read read, Lane lane) {
    Floors.Floor seen = served.get(lane);
    Question.Awaited awaited = read.question().awaited();
    return awaited != null
            && awaited.lane().equals(lane.source())
            && awaited.position() > seen.position()
        ? new Floors.Floor(awaited.position(), null)
        : seen;
  }

  private void reportSilence(Event.Read read, Lane lane, String what) {
    Floors.Floor due = overdue.of(lane);
    findings.add(
        Promise.NOT_SILENTLY_STALE,
        "%s: %s %s and is not marked, long after %s from %s"
            .formatted(lane, read, what, lane.describe(due.position()), due.source()));
  }

  private void report(Event.Read read, Lane lane, String what, Floors.Floor floor) {
    Promise promise =
        floor.proof() == null
            ? Promise.WAIT_FOR
            : floor.position() == Lane.DELETED ? Promise.STAYS_DELETED : Promise.MONOTONIC;
    findings.add(
        promise,
        "%s: %s %s, after %s from %s"
            .formatted(lane, read, what, lane.describe(floor.position()), floor.source()));
  }
}
