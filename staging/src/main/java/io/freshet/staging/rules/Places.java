package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.math.LongMath;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.KnownFields;
import io.freshet.model.Lineage;
import io.freshet.model.LogEvent;
import io.freshet.model.Marks;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Sent;
import io.freshet.model.Version;
import io.freshet.staging.earlier.NewRows;
import io.freshet.staging.rules.WriteRules.Decision;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives an event one effect, whether it is read first, read again, copied or replayed from a dead
 * letter. A change from before the last delete is overtaken. So is a delete from before the last
 * creation, and a hold from before the value. Otherwise versions decide, as far as {@link LogOrder}
 * leaves a database's events to them.
 *
 * @param order null unless the event is from a database's log
 */
record Places(Step step, Change.Place place, @Nullable LogOrder order) {
  /** Decides the change of a step that has a place. */
  static Decision decide(Step step, Change change, @Nullable LogEvent log) {
    Change.Place place = requireNonNull(step.place());
    if (log == null) {
      Marks marks = step.row().cell(change.group()).marks();
      boolean isUndated =
          change instanceof Change.DeleteLatest
              && step.edition().isSince05()
              && !place.hasSource()
              && Stream.of(marks.valueAt(), marks.lastDelete(), marks.lastCreation())
                  .allMatch(earlier -> earlier == null || earlier.liesBefore(place));
      if (isUndated) {
        Change.Place dated = dated(place, marks);
        return decide(
            step.at(dated), new Change.DeleteLatest(change.id(), change.group(), dated), null);
      }
      return new Places(step, place, null).keepingEarlyRows(change);
    }
    Cell cell = step.row().cell(change.group());
    boolean holdsCell =
        change instanceof Change.Replay replay
            && replay.stamp() != 0
            && replay.stamp() == Holds.stampOf(cell);
    Version deletedAt =
        cell.group() == step.configuration().owner() ? step.row().deletedAt() : null;
    LogOrder order = new LogOrder(cell, deletedAt, place, log, holdsCell);
    Places places = new Places(step, order.place(), order);
    Decision decision =
        places.notingSent(
            change, places.writtenAnew(cell, places.inLogOrder(change, cell, order)), order.sent());
    Row row = decision.row();
    boolean isRefused =
        log.needsOrder()
            && row != null
            && EarlyRows.isUnordered(
                row.cell(cell.group()), row.cell(step.configuration().owner()));
    return isRefused ? step.conflict(cell, EarlyRows.UNORDERED) : decision;
  }

  /** An event that repeats the stored value writes it too, so no earlier fence may replace it. */
  private Decision writtenAnew(Cell before, Decision decision) {
    Row row = decision.row();
    if (row == null || !step.edition().isSince06() || place.isAt(before.marks().valueAt())) {
      return decision;
    }
    Cell cell = row.cell(before.group());
    return cell.hasRow()
            && cell.owed() == null
            && place.isAt(cell.marks().valueAt())
            && cell.writtenAt() < cell.changedAt()
        ? step.changed(
            decision.outcome(),
            requireNonNull(decision.version()),
            row.with(cell.withPrecedence(0)))
        : decision;
  }

  /** Keeps what orders a snapshot's row against its item's delete, and against its own stream. */
  private Decision notingSent(Change change, Decision decision, Sent sent) {
    Row row = decision.row();
    if (row == null) {
      return decision;
    }
    Cell cell = row.cell(change.group());
    Marks marks = cell.marks();
    Lineage lineage = marks.lineage();
    if (place.isAt(isOwner(cell) ? marks.lastDelete() : marks.valueAt())) {
      lineage = lineage.withSent(marks.gone() ? Sent.UNKNOWN : sent);
    }
    Decision noted =
        lineage.equals(marks.lineage())
            ? decision
            : marked(decision, row, change, marks.withLineage(lineage));
    return new EarlyRows(step).settled(change.group(), noted);
  }

  /** The other groups' rows, as this step's delete finds them. */
  private EarlyRows atDelete(Step found) {
    return order == null ? new EarlyRows(found) : new EarlyRows(found, order.sent());
  }

  /** A delete whose time is not known came after its row's last change, perhaps just after. */
  static Change.Place dated(Change.Place delete, Marks owner) {
    Lineage.Logged last = owner.lineage().logged();
    if (last.position() == 0) {
      return delete.madeAt(1, 0);
    }
    // An item that only a snapshot brought has had no change, so the delete before was dated alike.
    Change.Place before = owner.lastDelete();
    long taken =
        before != null && before.sourceMillis() == last.millis() ? before.sourcePosition() : 0;
    return delete.madeAt(last.millis(), LongMath.saturatedAdd(Math.max(last.position(), taken), 1));
  }

  private Decision inLogOrder(Change change, Cell cell, LogOrder order) {
    if (order.startsEpoch(versionOf(change)) && !isOvertakenInLog(change)) {
      return step.conflict(cell, LogOrder.NEW_EPOCH);
    }
    if (order.isUnordered()) {
      return step.conflict(cell, LogOrder.UNORDERED);
    }
    Decision decision =
        keepingEarlyRows(
            change.stated() instanceof Change.Versioned event
                ? change.around(order.asStaged(event, step.edition()))
                : change);
    Lineage.Logged reached = order.advanced(decision.row() != null);
    // An event that becomes a dead letter comes again, as a hold or a replay.
    boolean comesAgain =
        decision.outcome() == Outcome.DELETED
            || change.stated() instanceof Change.Announce
            || change.stated() instanceof Change.AnnounceCreation;
    if (reached == null
        || decision.outcome().isFailure()
        || (comesAgain && decision.row() == null)) {
      return decision;
    }
    Row row = decision.row() != null ? decision.row() : touched(cell);
    Cell after = row.cell(cell.group());
    Lineage lineage =
        after.marks().lineage().withLogged(reached.withAheadUntil(order.aheadUntilIn(after)));
    return marked(decision, row, change, after.marks().withLineage(lineage));
  }

  private static @Nullable Version versionOf(Change change) {
    return change.stated() instanceof Change.Versioned event && !(event instanceof Change.Withhold)
        ? event.version()
        : null;
  }

  private Decision keepingEarlyRows(Change change) {
    if (step.row().isDeleted() || !change.stated().deletes()) {
      return decide(change);
    }
    EarlyRows early = atDelete(step);
    Decision decision = new Places(step.on(early.forDelete()), place, order).decide(change);
    Row row = decision.row();
    return row != null && row.isDeleted()
        ? step.changed(decision.outcome(), requireNonNull(decision.version()), early.keptOn(row))
        : decision;
  }

  private Decision decide(Change change) {
    Change stated = change.stated();
    Cell cell = step.row().cell(change.group());
    if (isOvertakenInLog(change) || (!followsDelete() && isOvertaken(stated, cell))) {
      return overtaken(change, stated, cell);
    }
    Version deletedAt = step.row().deletedAt();
    if (deletedAt != null && !followsDelete() && mayPrecedeDelete(stated, cell, deletedAt)) {
      return Decision.unchanged(Outcome.DELETED, deletedAt);
    }
    Decision decision =
        switch (stated) {
          case Change.DeleteLatest _
              when deletedAt == null && place.isBefore(cell.marks().valueAt()) ->
              step.conflict(
                  cell, "the item has been written since this delete, which names no version");
          case Change.DeleteLatest _ -> withFloors(new OneLife(step).decideByVersions(stated));
          case Change.Delete delete -> delete(delete, cell);
          case Change.Withdraw withdraw when endsItsOwnEvent(withdraw, cell) ->
              decide(
                  change.around(
                      new Change.Withdraw(change.id(), cell.group(), cell.version(), null)));
          case Change.Amend amend
              when (cell.marks().gone() && amend.version().isAfter(cell.latest()))
                  || startsAgain(change, amend, cell) ->
              step.conflict(cell, "the row was deleted, so it has no unchanged fields");
          case Change.Remove remove when findsOnlyAFloor(remove, cell) ->
              Decision.unchanged(Outcome.DUPLICATE, cell.marks().given());
          case Change.Remove remove when namesLastValue(remove, cell) ->
              decide(change.around(remove.at(Tombstones.justAbove(remove.version()))));
          case Change.Valued value when confirms(value, cell) -> confirmed(value, cell);
          case Change.Valued value when startsAgain(change, value, cell) ->
              startAgain(change, value, cell);
          default -> remembering(stated, new OneLife(step).decide(change));
        };
    boolean mayBeAheadOfADelete =
        isCreation(stated)
            && place.hasSource()
            && isOwner(cell)
            && deletedAt == null
            && !place.isAt(cell.marks().lastCreation());
    return mayBeAheadOfADelete ? new Inheritance(step).afterCreation(decision) : decision;
  }

  /** A withdrawal that has examined nothing is for the value that its own event has just left. */
  private boolean endsItsOwnEvent(Change.Withdraw withdraw, Cell cell) {
    return step.edition().isSince05()
        && withdraw.examined() == null
        && cell.version() != null
        && place.isAt(cell.marks().valueAt());
  }

  private Decision withFloors(Decision deleted) {
    Row row = deleted.row();
    return order == null || row == null || !row.isDeleted()
        ? deleted
        : step.changed(
            deleted.outcome(),
            requireNonNull(deleted.version()),
            new Tombstones(step.on(row)).withFloors());
  }

  private boolean isOvertakenInLog(Change change) {
    return order != null
        && (order.isOvertaken(versionOf(change))
            || Stream.of(place, order.placeInLog())
                .anyMatch(made ->
                    EarlyRows.wentWithItsItem(
                        step.configuration(),
                        step.row(),
                        change.group(),
                        made,
                        order.sent(),
                        change.stated())));
  }

  /** Whether a snapshot repeats what the stream has brought, or the other way round. */
  private boolean confirms(Change.Valued value, Cell cell) {
    return order != null
        && (value instanceof Change.Put || value instanceof Change.Create)
        && order.mayRepeat(value.version())
        && step.configuration().group(cell.group()) != null
        && step.asSent(cell.group(), value.fields()).equals(step.valueOf(cell));
  }

  private Decision confirmed(Change.Valued value, Cell cell) {
    Cell vouched = withOnlyWhatItsSenderKnew(value, cell);
    Marks marks = vouched.marks().withValueAt(place);
    boolean creates = isCreation(value);
    Decision kept =
        Decision.unchanged(creates ? Outcome.APPLIED : Outcome.DUPLICATE, cell.version());
    return marked(kept, touched(vouched), value, creates ? marks.withLastCreation(place) : marks);
  }

  /** The event may have changed a removed field, which its second reading must be able to fill. */
  private Cell withOnlyWhatItsSenderKnew(Change.Valued value, Cell cell) {
    KnownFields known = step.knownToSender(cell);
    if (!step.edition().isSince06()
        || IntStream.range(0, step.configuration().fieldIdsUsed().get(cell.group()))
            .noneMatch(known::lacks)) {
      return cell;
    }
    Fields sent = step.asSent(cell.group(), value.fields());
    return cell.withFields(sent).withMarks(cell.marks().withKnown(known.asMarkOf(sent)));
  }

  private boolean followsDelete() {
    return order != null && order.followsDelete();
  }

  private boolean isOwner(Cell cell) {
    return cell.group() == step.configuration().owner();
  }

  /** The row went with an earlier item, so the removal leaves no value standing. */
  private boolean findsOnlyAFloor(Change.Remove remove, Cell cell) {
    return !step.row().isDeleted()
        && !isOwner(cell)
        && cell.latest() == null
        && !remove.version().isAfter(cell.marks().given());
  }

  /** A row's delete raises no revision, so it may name the version of the value that it follows. */
  private boolean namesLastValue(Change.Remove remove, Cell cell) {
    Change.Place value = cell.marks().valueAt();
    return step.edition().isSince06()
        && order == null
        && cell.hasRow()
        && cell.owed() == null
        && remove.version().equals(cell.sourceVersion())
        && (value == null ? cell.bulk() : value.liesBefore(place));
  }

  private boolean isOvertaken(Change change, Cell cell) {
    Marks marks = cell.marks();
    if (place.isAtOrBefore(marks.lastDelete()) && !passesExactDelete(change, cell)) {
      return true;
    }
    Change.Place creation = marks.lastCreation();
    Change.Place value = marks.valueAt();
    if (isRemoval(change)) {
      return place.isBefore(creation)
          || isOfAChangedKey(creation)
          || (place.isCopyOf(marks.lastDelete()) && (order == null || !order.isNextInEntry()))
          || (value != null && place.isBefore(value) && value.wasMadeAfter(place));
    }
    return switch (change) {
      case Change.Withhold _ -> place.isBefore(value);
      case Change.Withdraw _ ->
          value != null && (place.isBefore(value) || value.wasMadeAfter(place));
      default ->
          creation != null
              && place.isBefore(creation)
              && (creation.wasMadeAfter(place) || creation.isSnapshotAfter(place));
    };
  }

  /** Whether this delete is of the same change as the last creation, which it then precedes. */
  private boolean isOfAChangedKey(Change.@Nullable Place creation) {
    return creation != null && place.isCopyOf(creation) && !creation.liesBefore(place);
  }

  /** Only an operator lets a row whose versions start again pass the owner's tombstone. */
  private boolean startsAgain(Change change, Change.Valued value, Cell cell) {
    if ((isOwner(cell) && step.row().isDeleted()) || value instanceof Change.Remove) {
      return false;
    }
    // A letter that holds nothing may be from before that removal, and no event would undo it.
    boolean mayBeOlder =
        change instanceof Change.Replay
            && NewRows.wasRemovedWithoutAPlace(cell)
            && Holds.stampOf(cell) == 0
            && !step.groupOf(cell).hides(value.fields());
    if (mayBeOlder || order != null) {
      return !mayBeOlder && requireNonNull(order).startsAgain(value.version());
    }
    return !step.edition().isSince05()
        && NewRows.startsAgain(cell, place, value.version(), value instanceof Change.Create);
  }

  private Decision startAgain(Change change, Change.Valued value, Cell cell) {
    boolean isSameItem =
        order != null && (cell.life() != null || value.version().equals(cell.sourceVersion()));
    if (isOwner(cell) && cell.hasRow() && change instanceof Change.Put && !isSameItem) {
      return step.conflict(
          cell,
          "the row is newer than the stored one, but has a lower version. If it is a new item,"
              + " its other groups are still the old one's");
    }
    Change.Correct correct =
        new Change.Correct(
            value.id(), value.group(), value.version(), value.fields(), step.sequence() - 1, null);
    Decision decision =
        new OneLife(step)
            .decide(
                change instanceof Change.Replay replay
                    ? new Change.Replay(correct, replay.stamp())
                    : correct);
    if (decision.outcome().isFailure()
        || (decision.outcome() == Outcome.DELETED && decision.row() == null)) {
      return decision;
    }
    // Even if it equals the stored value, it is no longer from before a truncation.
    Row row = decision.row() != null ? decision.row() : step.row();
    Marks marks = row.cell(value.group()).marks();
    return marked(decision, row, value, marks.withValueAt(place).withLastCreation(place));
  }

  /** A delete with a version of its own may have come late, so it overtakes no higher one. */
  private boolean passesExactDelete(Change change, Cell cell) {
    Version deletedAt =
        isOwner(cell) ? step.row().deletedAt() : cell.marks().gone() ? cell.sourceVersion() : null;
    return deletedAt != null
        && !Tombstones.isJustAbove(deletedAt)
        && change instanceof Change.Versioned named
        && named.version().isAfter(deletedAt);
  }

  /** A letter that was overtaken has nothing left to withhold. */
  private Decision overtaken(Change change, Change stated, Cell cell) {
    if (stated.deletes() && isNewsOfAnEarlierItem(cell)) {
      Row row = new Inheritance(step).withoutEarlierItem();
      row = order == null ? row : atDelete(step.on(row)).withoutEarlierRows();
      Marks marks = row.cell(cell.group()).marks().withLastDelete(place);
      Step ended = step.on(row.with(row.cell(cell.group()).withMarks(marks)));
      Row released =
          change instanceof Change.Replay replay
              ? new Holds(ended, ended.row().cell(cell.group())).release(replay.stamp()).row()
              : null;
      return step.changed(
          Outcome.APPLIED,
          requireNonNull(cell.latest()),
          released != null ? released : ended.row());
    }
    if (change instanceof Change.Replay
        && stated instanceof Change.Valued value
        && value.version().equals(cell.owed())
        && place.isAt(cell.marks().valueAt())
        && !isOwner(cell)) {
      return payTruncatedDebt(change, cell);
    }
    Row released =
        change instanceof Change.Replay replay
            ? new Holds(step, cell).release(replay.stamp()).row()
            : null;
    Outcome outcome = isRemoval(stated) ? Outcome.DUPLICATE : Outcome.SUPERSEDED;
    Version version = step.row().isDeleted() ? step.row().deletedAt() : cell.latest();
    return released == null
        ? Decision.unchanged(outcome, version)
        : step.changed(outcome, requireNonNull(version), released);
  }

  /** Whether this delete was not seen before, and a creation or a snapshot has overtaken it. */
  private boolean isNewsOfAnEarlierItem(Cell owner) {
    Marks marks = owner.marks();
    return !step.row().isDeleted()
        && (Inheritance.awaitsDelete(owner) || (order != null && place.sourcePosition() != 0))
        && (place.isBefore(marks.lastCreation())
            || (order != null && (order.wasWaitedFor() || order.liesBeforeSnapshot())))
        && !place.isCopyOf(marks.lastCreation())
        && !place.isAtOrBefore(marks.lastDelete())
        && !place.isCopyOf(marks.lastDelete());
  }

  /**
   * A truncation leaves a debt that may be a takedown. Its value is withdrawn as soon as it is
   * known.
   */
  private Decision payTruncatedDebt(Change replay, Cell cell) {
    Decision paid = new OneLife(step).decide(replay);
    if (paid.row() == null) {
      return paid;
    }
    Version examined = paid.row().cell(cell.group()).version();
    Decision withdrawn =
        new OneLife(step.on(paid.row()))
            .decide(new Change.Withdraw(replay.id(), cell.group(), examined, null));
    return withdrawn.row() == null ? paid : withdrawn;
  }

  /** Nothing orders a creation against a delete that has no version and lay in another stream. */
  private boolean mayPrecedeDelete(Change change, Cell owner, Version deletedAt) {
    Change.Place lastDelete = owner.marks().lastDelete();
    return isCreation(change)
        && change.group() == step.configuration().owner()
        && !deletedAt.equals(overruled(change))
        && Tombstones.isJustAbove(deletedAt)
        && lastDelete != null
        && lastDelete.stream() != place.stream()
        && !place.wasMadeAfter(lastDelete);
  }

  /** A row's delete raises no revision, so it may name the stored version. */
  private Decision delete(Change.Delete delete, Cell owner) {
    boolean namesStored =
        !step.row().isDeleted() && delete.version().equals(new SourceRules(step, owner).stated());
    Version version = namesStored ? Tombstones.justAbove(delete.version()) : delete.version();
    Decision decision =
        new OneLife(step).decide(new Change.Delete(delete.id(), delete.group(), version));
    Row row = decision.row() != null ? decision.row() : step.row();
    Version before = step.row().deletedAt();
    // A copy does not move the delete past the letters that came between the two.
    boolean isCopy =
        before != null
            && owner.marks().lastDelete() != null
            && (before.equals(version) || before.equals(Tombstones.justAbove(version)));
    if (!row.isDeleted() || isCopy) {
      return decision;
    }
    Row tombstone = new Tombstones(step.on(row)).withFloors();
    return marked(
        decision, tombstone, delete, tombstone.cell(delete.group()).marks().withLastDelete(place));
  }

  private Decision remembering(Change change, Decision decision) {
    if (decision.outcome().isFailure()) {
      return decision;
    }
    Row row = decision.row();
    Cell before = step.row().cell(change.group());
    if (change instanceof Change.Withdraw && (row != null || before.latest() != null)) {
      // Even where it withdraws nothing, it overtakes the letters that came before it.
      Row left = row != null ? row : touched(before);
      Marks marks = left.cell(change.group()).marks().withLastDelete(place);
      return marked(decision, left, change, marks);
    }
    if (row == null && showsTheTableOfTheValue(change, decision, before)) {
      return marked(decision, touched(before), change, before.marks().withValueAt(place));
    }
    if (row == null || !(change instanceof Change.Versioned named)) {
      return decision;
    }
    Cell cell = row.cell(change.group());
    Version taken = change instanceof Change.Valued ? cell.sourceVersion() : cell.owed();
    if (change instanceof Change.Withhold || !named.version().equals(taken)) {
      return decision;
    }
    Marks marks = cell.marks().withValueAt(place);
    if (change instanceof Change.Remove) {
      marks = marks.withLastDelete(place);
    } else if (isCreation(change)) {
      marks = marks.withLastCreation(place);
    }
    return marked(decision, row, change, marks);
  }

  /** A truncation must know of a value that was stored without a place, or under another name. */
  private boolean showsTheTableOfTheValue(Change change, Decision decision, Cell cell) {
    Change.Place value = cell.marks().valueAt();
    return decision.outcome() == Outcome.DUPLICATE
        && change instanceof Change.Valued
        && cell.hasRow()
        && cell.owed() == null
        && place.table() != 0
        && (value == null || (value.table() != place.table() && !place.isBefore(value)));
  }

  private Row touched(Cell cell) {
    return step.row().with(new SourceRules(step, cell).touched());
  }

  private Decision marked(Decision decision, Row row, Change change, Marks marks) {
    Cell cell = row.cell(change.group()).withMarks(marks).at(step.sequence());
    Version version = decision.version() != null ? decision.version() : cell.latest();
    return step.changed(
        decision.outcome(), requireNonNullElse(version, Version.of(0)), row.with(cell));
  }

  private static boolean isRemoval(Change change) {
    return change.deletes() || change instanceof Change.Remove;
  }

  private static boolean isCreation(Change change) {
    return change instanceof Change.Create || change instanceof Change.AnnounceCreation;
  }

  private static @Nullable Version overruled(Change creation) {
    return creation instanceof Change.Create create
        ? create.over()
        : ((Change.AnnounceCreation) creation).over();
  }
}
