package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Marks;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.rules.WriteRules.Decision;

/**
 * The rules between two models of a derived group. Each has its own cell, and readers go from one
 * to the other under the same name. So the later cell's version is kept above the earlier one's.
 */
record Models(Step step) {
  /** The decision, with what it means for the other model of each group that has two. */
  Decision following(Decision decision) {
    Row decided = decision.row();
    if (decided == null || decided.isDeleted()) {
      return decision;
    }
    Configuration present = step.configuration();
    Configuration retiring = present.building() == null ? present.transition().second() : null;
    Row row = decided;
    for (GroupSpec group : present.dependents()) {
      if (group.isNextModel()) {
        row = keptAbove(row, group, requireNonNull(present.group(group.givenName())));
      } else if (retiring != null && group.derive() != null) {
        GroupSpec former = retiring.group(group.name());
        if (former != null && former.id() != group.id()) {
          // Gateways that have not heard of the switch still serve the former model's cell.
          Cell input = row.cell(former.inputs().getFirst().group());
          boolean isWritten = input.changedAt() == step.sequence() && input.version() != null;
          row = new SeveralInputs(step).owing(row, former);
          row =
              keptAbove(isWritten ? step.withDerivedOwed(row, former, input) : row, group, former);
        }
      }
    }
    return row.equals(decided)
        ? decision
        : step.changed(decision.outcome(), requireNonNull(decision.version()), row);
  }

  private Row keptAbove(Row row, GroupSpec later, GroupSpec earlier) {
    GroupSpec.Derivation derivation = requireNonNull(later.derive());
    Cell cell = row.cell(later.id());
    Version latest = cell.latest();
    Version input = derivation.versionOfInputs(row);
    Version shown = row.cell(earlier.id()).highestShown();
    if (latest == null || input == null || latest.isAfter(shown)) {
      return row;
    }
    Version owed = new JoinedVersions(input, Version.of(derivation.model())).above(shown);
    return row.with(step.owingDerived(cell, input, derivation).withOwed(owed));
  }

  /** Whether the group is a derived one that nothing will serve again. */
  boolean isDiscarded(int group) {
    return step.edition().isSince05()
        && step.configuration().discardedGroups().stream().anyMatch(gone -> gone.id() == group);
  }

  /** Frees such a group's value, and ends its debt. */
  Decision clear(int group) {
    Cell cell = step.row().cell(group);
    Version latest = cell.latest();
    return latest == null
        ? Decision.unchanged(Outcome.SUPERSEDED, null)
        : step.set(
            Outcome.APPLIED,
            latest,
            Cell.absent(group)
                .at(step.sequence())
                .withMarks(Marks.NONE.withVersions(null, cell.highestShown())));
  }
}
