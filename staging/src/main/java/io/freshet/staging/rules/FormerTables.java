package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.InvalidInputException;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.TableHistory;

/**
 * The PostgreSQL connector numbers its changes above all that a group held before. Once it fills
 * the group no more, the next writer could never pass those versions, so that writer's first change
 * of each cell counts them as the lowest. The {@link TableHistory} says which groups that concerns,
 * and a mark on the cell says that it has been done.
 *
 * <p>Where that history is not known, a version that looks like the connector's proves nothing. A
 * write that would lose to one is then refused, so that an operator decides.
 */
record FormerTables(Step step, GroupSpec group) {
  /**
   * The step, with a stored version that the change's can be compared with.
   *
   * @throws InvalidInputException if nothing shows which of the two is the newer
   */
  Step comparable(Change change) {
    Cell cell = step.row().cell(group.id());
    if (step.byTable() || step.configuration().isFilledByTable(group)) {
      return cell.marks().takenOver() ? step.on(marked(step.row(), false)) : step;
    }
    if (cell.marks().takenOver()
        || !(change.stated() instanceof Change.Versioned sent)
        || sent instanceof Change.Withhold) {
      return step;
    }
    if (TableHistory.of(step.configuration()).groups().contains(group.id())) {
      return takenOver(change, sent.version());
    }
    if (sent instanceof Change.Correct || !isInDoubt(change, sent.version())) {
      return step;
    }
    if (new TableVersions(step, group).hasJustLeftPostgres()
        || change.unplaced() instanceof Change.Replay) {
      return takenOver(change, sent.version());
    }
    throw new InvalidInputException(
        "the stored version %s may be from a PostgreSQL source that filled this group before an upgrade or a restore, so version %s has no order with it; if this write is the newer, replay its dead letter, or send it as a correction with replaces=any"
            .formatted(VersionUnits.highestIn(step, group), sent.version()));
  }

  /** The hold of an event that was refused so must not lose to the version that is in doubt. */
  Change holding(Change change) {
    if (!(change.stated() instanceof Change.Withhold hold)
        || step.row().cell(group.id()).marks().takenOver()
        || !isInDoubt(change, hold.version())) {
      return change;
    }
    Version held = requireNonNull(VersionUnits.highestIn(step, group));
    return change.around(new Change.Withhold(hold.id(), hold.group(), held, hold.stamp()));
  }

  private boolean isInDoubt(Change change, Version sent) {
    TableHistory history = TableHistory.of(step.configuration());
    return (!history.isWhole() || history.groups().contains(group.id()))
        && new TableVersions(step, group).mayBeLeftByTable(change, sent);
  }

  private Step takenOver(Change change, Version sent) {
    TableVersions versions = new TableVersions(step, group);
    String refusal = versions.whyUnordered(change, sent);
    if (refusal != null) {
      throw new InvalidInputException(refusal);
    }
    // Debezium's log orders its own events against any stored version.
    return step.on(
        marked(
            VersionUnits.isByPosition(change) ? step.row() : versions.withLoweredVersions(change),
            true));
  }

  private Row marked(Row row, boolean isTakenOver) {
    Cell cell = row.cell(group.id());
    return row.with(cell.withMarks(cell.marks().withTakenOver(isTakenOver)));
  }
}
