package io.freshet.staging.rules;

import static java.util.Objects.requireNonNullElse;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Marks;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.rules.WriteRules.Decision;

/**
 * How a backup's cell enters a row. A backup's runs are loaded newest first, and a delete or a
 * creation changes every cell, so the first copy of a cell to arrive is the one to keep, and the
 * first of a row says whether it is a tombstone. Only a writer that came before the restore can
 * have left anything older, and versions then decide.
 */
record Restores(Step step, GroupSpec group) {
  Decision restore(Change.RestoreCell saved) {
    Row row = step.row();
    Version deletedAt = saved.deletedAt();
    Version ownerAt = row.cell(step.configuration().owner()).highestShown();
    if (deletedAt == null || row.isDeleted() || !deletedAt.isAfter(ownerAt)) {
      return restoreCell(saved);
    }
    Row tombstone =
        row.sequence() == 0
            ? Row.tombstone(step.sequence(), deletedAt)
            : new Tombstones(step).delete(row.cell(step.configuration().owner()), deletedAt).row();
    if (tombstone == null) {
      return restoreCell(saved);
    }
    Row withCell = new Restores(step.on(tombstone), group).restoreCell(saved).row();
    return step.changed(Outcome.APPLIED, deletedAt, requireNonNullElse(withCell, tombstone));
  }

  private Decision restoreCell(Change.RestoreCell saved) {
    Cell cell = saved.cell();
    Cell stored = step.row().cell(group.id());
    boolean isNewer =
        isBlank(stored)
            || (!group.numberedByStaging()
                && cell.version() != null
                && cell.version().isAfter(stored.highestShown()));
    boolean isOfDeletedItem =
        step.row().isDeleted()
            && saved.deletedAt() == null
            && !new Tombstones(step).outlives(group);
    if (!isNewer || isOfDeletedItem || isBlank(cell)) {
      return Decision.unchanged(Outcome.SUPERSEDED, stored.version());
    }
    Marks marks = cell.marks();
    Cell renumbered =
        new Cell(
            group.id(),
            step.sequence(),
            cell.version(),
            cell.owed(),
            cell.bulk(),
            group.numberedByStaging() ? step.sequence() : 0,
            cell.fields(),
            cell.isWithdrawn() ? marks.withdrawn(step.sequence(), marks.absentAt()) : marks);
    return cell.version() != null
        ? step.store(renumbered)
        : step.set(
            Outcome.APPLIED, requireNonNullElse(cell.highestShown(), Version.of(0)), renumbered);
  }

  private static boolean isBlank(Cell cell) {
    return cell.latest() == null && cell.marks().isEmpty();
  }
}
