package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.FieldRef;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.rules.WriteRules.Decision;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes a group owed that is derived from several others, whichever rule has changed or ended one
 * of them. It also applies {@link SecondHops}, which likewise follows from the finished row.
 */
record SeveralInputs(Step step) {
  Decision following(Decision decision) {
    Row decided = decision.row();
    if (decided == null || decided.isDeleted()) {
      return decision;
    }
    Row row =
        SecondHops.following(
            SecondHops.in(step.configuration()),
            step.row(),
            decided,
            step.largeValues(),
            step.bulkWork());
    for (GroupSpec group : step.configuration().dependents()) {
      row = owing(row, group);
    }
    return row.equals(decided)
        ? decision
        : step.changed(decision.outcome(), requireNonNull(decision.version()), row);
  }

  /** The row, in which the group is owed if it has several input groups and they have changed. */
  Row owing(Row row, GroupSpec group) {
    GroupSpec.Derivation derivation = group.derive();
    if (derivation == null || !derivation.hasSeveralGroups()) {
      return row;
    }
    Cell cell = row.cell(group.id());
    for (int input : derivation.inputGroups()) {
      Cell is = row.cell(input);
      if (is.changedAt() == step.sequence() && (cell.latest() == null || differs(group, is))) {
        Version inputs = derivation.versionOfInputs(row);
        return inputs != null
            ? row.with(step.owingDerived(cell, inputs, derivation))
            : cell.latest() == null ? row : row.with(new Tombstones(step).floor(cell));
      }
    }
    return row;
  }

  private boolean differs(GroupSpec group, Cell is) {
    List<FieldRef> own = new ArrayList<>();
    for (FieldRef input : group.inputs()) {
      if (input.group() == is.group()) {
        own.add(input);
      }
    }
    return step.differ(
        own, step.inputFor(group, step.row().cell(is.group())), step.inputFor(group, is));
  }
}
