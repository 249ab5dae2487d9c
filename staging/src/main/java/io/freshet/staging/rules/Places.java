package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Marks;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.staging.rules.WriteRules.Decision;
import org.jspecify.annotations.Nullable;

/**
 * Gives an event one effect, whether it is read first, read again or replayed from a dead letter.
 * Within one stream, a change from before the last delete is overtaken. So is a delete from before
 * the last creation, and a hold from before the value. Otherwise versions decide: places never
 * order puts.
 */
record Places(Step step, Change.Place place) {
  Decision decide(Change change) {
    Change stated = change instanceof Change.Replay replay ? replay.change() : change;
    Cell cell = step.row().cell(change.group());
    if (isOvertaken(stated, cell)) {
      return overtaken(change, cell);
    }
    Version deletedAt = step.row().deletedAt();
    if (deletedAt != null && mayPrecedeDelete(stated, cell, deletedAt)) {
      return Decision.unchanged(Outcome.DELETED, deletedAt);
    }
    if (stated instanceof Change.DeleteLatest) {
      return new WriteRules(step).decideByVersions(stated);
    }
    return stated instanceof Change.Delete delete
        ? delete(delete, cell)
        : remembering(stated, new WriteRules(step).decide(change));
  }

  private boolean isOvertaken(Change change, Cell cell) {
    Marks marks = cell.marks();
    if (place.isAtOrBefore(marks.lastDelete()) && !passesExactDelete(change, cell)) {
      return true;
    }
    return (change.deletes() || change instanceof Change.Remove)
        ? place.isBefore(marks.lastCreation())
        : (change instanceof Change.Withhold && place.isBefore(marks.valueAt()));
  }

  /** A delete with a version of its own may have come late, so it overtakes no higher one. */
  private boolean passesExactDelete(Change change, Cell cell) {
    Version deletedAt =
        cell.group() == step.configuration().owner()
            ? step.row().deletedAt()
            : cell.marks().gone() ? cell.sourceVersion() : null;
    return deletedAt != null
        && !Tombstones.isJustAbove(deletedAt)
        && change instanceof Change.Versioned named
        && named.version().isAfter(deletedAt);
  }

  /** A letter that was overtaken has nothing left to withhold. */
  private Decision overtaken(Change change, Cell cell) {
    Row released =
        change instanceof Change.Replay replay
            ? new Holds(step, cell).release(replay.stamp()).row()
            : null;
    Outcome outcome =
        (change.deletes() && place.isAtOrBefore(cell.marks().lastDelete()))
            ? Outcome.DUPLICATE
            : Outcome.SUPERSEDED;
    Version version = step.row().isDeleted() ? step.row().deletedAt() : cell.latest();
    return released == null
        ? Decision.unchanged(outcome, version)
        : step.changed(outcome, requireNonNull(version), released);
  }

  /** Nothing orders a creation against a delete that has no version and lay in another stream. */
  private boolean mayPrecedeDelete(Change change, Cell owner, Version deletedAt) {
    Change.Place lastDelete = owner.marks().lastDelete();
    return isCreation(change)
        && change.group() == step.configuration().owner()
        && !deletedAt.equals(overruled(change))
        && Tombstones.isJustAbove(deletedAt)
        && lastDelete != null
        && lastDelete.stream() != place.stream();
  }

  /** A row's delete raises no revision, so it may name the stored version. */
  private Decision delete(Change.Delete delete, Cell owner) {
    boolean namesStored =
        !step.row().isDeleted() && delete.version().equals(new SourceRules(step, owner).stated());
    Version version = namesStored ? Tombstones.justAbove(delete.version()) : delete.version();
    Decision decision =
        new WriteRules(step).decide(new Change.Delete(delete.id(), delete.group(), version));
    Row row = decision.row() != null ? decision.row() : step.row();
    if (!row.isDeleted()) {
      return decision;
    }
    Row tombstone = new Tombstones(step.on(row)).withFloors();
    return marked(
        decision, tombstone, delete, tombstone.cell(delete.group()).marks().withLastDelete(place));
  }

  private Decision remembering(Change change, Decision decision) {
    Row row = decision.row();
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

  private Decision marked(Decision decision, Row row, Change change, Marks marks) {
    Cell cell = row.cell(change.group()).withMarks(marks).at(step.sequence());
    return step.changed(decision.outcome(), requireNonNull(decision.version()), row.with(cell));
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
