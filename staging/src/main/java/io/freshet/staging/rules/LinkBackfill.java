package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.Outcome;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.rules.WriteRules.Decision;

/** What a linked group's backfill does to an item whose link the group may have missed. */
record LinkBackfill(Step step, GroupSpec group) {
  Decision decide() {
    Cell cell = step.row().cell(group.id());
    boolean hasParent = Parents.of(step.row(), group, step.largeValues()) != null;
    if (cell.latest() == null ? !hasParent : !isStale(cell, hasParent)) {
      return Decision.unchanged(Outcome.SUPERSEDED, cell.latest());
    }
    Cell relinked =
        step.linkRules().relinked(step.row(), group, hasParent, step.bulk(), step.sequence());
    return step.set(Outcome.APPLIED, requireNonNull(relinked.latest()), relinked);
  }

  /** Only the parent's row can tell of an item that has one, so the leader compares the two. */
  private boolean isStale(Cell cell, boolean hasParent) {
    if (step.isSince04()) {
      return !hasParent && (showsAParent(cell) || cell.precedence() != 0);
    }
    long linkChangedAt = step.row().cell(requireNonNull(group.link()).group()).changedAt();
    return step.keepsMarks()
        && linkChangedAt > cell.changedAt()
        && (hasParent || showsAParent(cell));
  }

  private boolean showsAParent(Cell cell) {
    return cell.owed() != null || !step.valueOf(cell).equals(Fields.EMPTY);
  }
}
