package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.rules.WriteRules.Decision;

/**
 * How a derived or linked group is served depends on whether its input is owed or withdrawn. Search
 * replicas follow a row by its changed cells, so it counts as changed whenever that does.
 */
public final class Dependents {
  private Dependents() {}

  /** The decision, with all that it means for derived and linked groups. */
  public static Decision all(Step step, Change change, Decision decided) {
    return all(step, change.group(), Parents.isParent(change.id()), decided);
  }

  public static Decision all(Step step, int group, boolean isParent, Decision decided) {
    Configuration configuration = step.configuration();
    Decision decision = following(step, group, decided);
    if (configuration.dependents().isEmpty() && configuration.transition().second() == null) {
      return decision;
    }
    return new Models(step)
        .following(isParent ? decision : new SeveralInputs(step).following(decision));
  }

  private static Decision following(Step step, int input, Decision decision) {
    Row row = decision.row();
    if (!step.isSince04() || row == null || row.isDeleted()) {
      return decision;
    }
    Cell was = step.row().cell(input);
    Cell is = row.cell(input);
    boolean losesStaleValue =
        step.edition().isSince06()
            && is.owed() != null
            && (was.version() == null) != (is.version() == null);
    if (!losesStaleValue
        && (was.owed() == null) == (is.owed() == null)
        && !was.isWithdrawn()
        && !is.isWithdrawn()) {
      return decision;
    }
    for (Configuration index : step.configuration().indexes()) {
      for (GroupSpec group : index.dependents()) {
        GroupSpec firstHop = step.edition().isSince06() ? index.firstHopOf(group) : null;
        boolean follows = group.dependsOn(input) || (firstHop != null && firstHop.dependsOn(input));
        if (follows && row.cell(group.id()).version() != null) {
          row = row.with(row.cell(group.id()).at(step.sequence()));
        }
      }
    }
    return step.changed(decision.outcome(), requireNonNull(decision.version()), row);
  }
}
