package io.freshet.sources.compare;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Names;
import io.freshet.model.json.Json;
import io.freshet.sources.audit.Check;
import io.freshet.sources.stream.Event;
import io.freshet.sources.stream.Rejection;
import io.freshet.sources.stream.Sink;
import io.freshet.staging.Origin;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Acts on the differences that a pass has confirmed. */
final class Repairs {
  /**
   * A difference, with the cell as it is now.
   *
   * @param row null if the table has none
   */
  record Confirmed(ItemId id, @Nullable TableRow row, Row stored) {}

  /** Is told before the first write. */
  interface Alarm {
    void raise(ItemId first) throws InterruptedException;
  }

  /** A row that does not fit its fields. Its letter withholds the stored value. */
  private record Unfit(ItemId id, String position) implements Event {
    @Override
    public JsonNode content() {
      return Json.MAPPER.createObjectNode().put("id", id.toString());
    }

    @Override
    public boolean canBeReadAgain() {
      return false;
    }
  }

  private final Subject subject;
  private final Differences differences;
  private final Alarm alarm;
  private final Tally tally;
  private @Nullable Contradictions contradictions;

  Repairs(Subject subject, Differences differences, Alarm alarm, Tally tally) {
    this.subject = subject;
    this.differences = differences;
    this.alarm = alarm;
    this.tally = tally;
  }

  /** Without this, it leaves such differences to the pass over all ids. */
  void askThrough(Contradictions questions) {
    contradictions = questions;
  }

  /**
   * @param aheadUntil if the stream is not proven to have passed the rows' reading, the database's
   *     time of that; else 0
   */
  void apply(List<Confirmed> all, long aheadUntil) throws InterruptedException {
    List<Change> live = new ArrayList<>();
    List<Change> bulk = new ArrayList<>();
    List<Confirmed> unfit = new ArrayList<>();
    for (Confirmed each : all) {
      TableRow row = each.row();
      Cell cell = each.stored().cell(subject.group().id());
      if (row != null && row.fields() == null) {
        unfit.add(each);
      } else if (differences.wouldLift(row, each.stored())) {
        Change change = contradicted(each, cell);
        if (change != null) {
          live.add(change);
        }
      } else if (row == null) {
        live.add(differences.withdrawal(each.id(), cell));
      } else {
        // A whole table may be missing, and must not hold up live changes.
        boolean isNew = cell.changedAt() == 0 && !differences.hides(row);
        (isNew ? bulk : live).add(differences.repair(row, each.stored()));
      }
    }
    Optional<ItemId> first =
        Stream.concat(
                Stream.concat(live.stream(), bulk.stream()).map(Change::id),
                unfit.stream().map(Confirmed::id))
            .findFirst();
    if (first.isPresent()) {
      alarm.raise(first.get());
      withhold(unfit);
      write(Origin.live(subject.source()), dated(live, aheadUntil));
      write(Origin.bulk(subject.source()), dated(bulk, aheadUntil));
    }
  }

  /** Gives each change the place by which {@link LateEvents} keeps older events from undoing it. */
  private List<Change> dated(List<Change> changes, long aheadUntil) {
    if (aheadUntil == 0) {
      return changes;
    }
    Change.Place place = new Change.Place(LateEvents.streamOf(subject.source()), aheadUntil);
    return changes.stream().map(change -> change.placedAt(place, null)).toList();
  }

  /** The write that an operator has approved; null if there is none. */
  private @Nullable Change contradicted(Confirmed each, Cell cell) {
    if (contradictions == null || differences.isOfARequest(cell)) {
      return null;
    }
    if (!contradictions.isApproved(each.id(), each.stored())) {
      contradictions.note(each.id(), each.stored());
      return null;
    }
    return each.row() == null
        ? differences.pardon(each.id(), cell)
        : differences.repair(each.row(), each.stored());
  }

  private void withhold(List<Confirmed> unfit) throws InterruptedException {
    try (Sink sink =
        new Sink(subject.context(), Origin.live(subject.source()), subject.activity())) {
      for (Confirmed each : unfit) {
        String flaw = requireNonNull(each.row()).flaw();
        String state = each.id() + " " + each.stored().cell(subject.group().id()).version();
        tally.noteUnchecked("a row does not fit its fields: " + flaw);
        if (!each.stored().isDeleted()) {
          sink.reject(
              new Unfit(
                  each.id(),
                  "compared:" + Hashing.farmHashFingerprint64().hashUnencodedChars(state)),
              new Rejection(
                  each.id(), subject.group().id(), null, "its row in the table: " + flaw));
        }
      }
      sink.flush();
    }
  }

  private void write(Origin origin, List<Change> changes) throws InterruptedException {
    List<WriteResult> results = subject.context().deliver(origin, changes, subject.activity());
    for (int i = 0; i < changes.size(); i++) {
      WriteResult result = results.get(i);
      String id = changes.get(i).id().toString();
      if (result.outcome() == Outcome.APPLIED) {
        tally.noteRepaired(
            new Check.Missed(id, subject.group().name(), String.valueOf(result.version())));
      } else if (result.outcome() == Outcome.INVALID) {
        tally.noteUnchecked(
            "%s cannot be repaired: %s".formatted(Names.quote(id), result.reason()));
      } else {
        tally.excused++;
      }
    }
  }
}
