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
 * Gives an event one effect, whether it is read first, read again, copied or replayed from a dead
 * letter. A change from before the last delete is overtaken. So is a delete from before the last
 * creation, and a hold from before the value. Otherwise versions decide: places never order puts,
 * except that a row which its source has made anew may start its versions again.
 */
record Places(Step step, Change.Place place) {
  Decision decide(Change change) {
    Change stated = change instanceof Change.Replay replay ? replay.change() : change;
    Cell cell = step.row().cell(change.group());
    if (isOvertaken(stated, cell)) {
      return overtaken(change, stated, cell);
    }
    Version deletedAt = step.row().deletedAt();
    if (deletedAt != null && mayPrecedeDelete(stated, cell, deletedAt)) {
      return Decision.unchanged(Outcome.DELETED, deletedAt);
    }
    return switch (stated) {
      case Change.DeleteLatest _
          when deletedAt == null && place.liesBefore(cell.marks().valueAt()) ->
          step.conflict(
              cell, "the item has been written since this delete, which names no version");
      case Change.DeleteLatest _ -> new WriteRules(step).decideByVersions(stated);
      case Change.Delete delete -> delete(delete, cell);
      case Change.Amend amend when cell.marks().gone() && amend.version().isAfter(cell.latest()) ->
          step.conflict(cell, "the row was deleted, so it has no unchanged fields");
      case Change.Valued value when startsAgain(value, cell) -> startAgain(change, value);
      default -> remembering(stated, new WriteRules(step).decide(change));
    };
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
          || place.isCopyOf(marks.lastDelete())
          || (value != null && place.isBefore(value) && value.wasMadeAfter(place));
    }
    return switch (change) {
      case Change.Withhold _ -> place.isBefore(value);
      case Change.Withdraw _ ->
          value != null && (place.isBefore(value) || value.wasMadeAfter(place));
      default -> creation != null && place.isBefore(creation) && creation.wasMadeAfter(place);
    };
  }

  /**
   * Whether the value is of a newer row than the stored one, though its version is no higher. Only
   * an operator lets such a row pass the owner's tombstone.
   */
  private boolean startsAgain(Change.Valued value, Cell cell) {
    Marks marks = cell.marks();
    boolean ofOwner = cell.group() == step.configuration().owner();
    if ((ofOwner && step.row().isDeleted())
        || value.version().isAfter(Version.max(new SourceRules(step, cell).bar(), cell.owed()))) {
      return false;
    }
    Change.Place lastDelete = marks.lastDelete();
    boolean isNewer = place.wasMadeAfter(marks.valueAt());
    if (value instanceof Change.Create) {
      return isNewer || (marks.gone() && lastDelete != null && lastDelete.liesBefore(place));
    }
    return value instanceof Change.Put && isNewer && (marks.gone() || cell.isWithdrawn());
  }

  private Decision startAgain(Change change, Change.Valued value) {
    Change.Correct correct =
        new Change.Correct(
            value.id(), value.group(), value.version(), value.fields(), step.sequence() - 1, null);
    Decision decision =
        new WriteRules(step)
            .decide(
                change instanceof Change.Replay replay
                    ? new Change.Replay(correct, replay.stamp())
                    : correct);
    if (decision.outcome().isFailure()) {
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
        cell.group() == step.configuration().owner()
            ? step.row().deletedAt()
            : cell.marks().gone() ? cell.sourceVersion() : null;
    return deletedAt != null
        && !Tombstones.isJustAbove(deletedAt)
        && change instanceof Change.Versioned named
        && named.version().isAfter(deletedAt);
  }

  /** A letter that was overtaken has nothing left to withhold. */
  private Decision overtaken(Change change, Change stated, Cell cell) {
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
        new WriteRules(step).decide(new Change.Delete(delete.id(), delete.group(), version));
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
    Row row = decision.row();
    if (row != null && change instanceof Change.Withdraw) {
      return marked(decision, row, change, row.cell(change.group()).marks().withLastDelete(place));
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

  private Decision marked(Decision decision, Row row, Change change, Marks marks) {
    Cell cell = row.cell(change.group()).withMarks(marks).at(step.sequence());
    return step.changed(decision.outcome(), requireNonNull(decision.version()), row.with(cell));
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
