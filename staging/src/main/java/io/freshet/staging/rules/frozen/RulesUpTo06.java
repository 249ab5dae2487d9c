package io.freshet.staging.rules.frozen;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.InvalidInputException;
import io.freshet.model.Outcome;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.rules.ChildRows;
import io.freshet.staging.rules.ChildRules;
import io.freshet.staging.rules.Dependents;
import io.freshet.staging.rules.Lives;
import io.freshet.staging.rules.OneLife;
import io.freshet.staging.rules.Step;
import io.freshet.staging.rules.TableRows;
import io.freshet.staging.rules.TableVersions;
import io.freshet.staging.rules.VersionUnits;
import io.freshet.staging.rules.WriteRules;
import io.freshet.staging.rules.WriteRules.Decision;
import java.util.function.Function;

/**
 * How the editions up to that of release 0.6.0 put the rules together. Their logs and a cluster
 * that still has such a node need the very same rows, so nothing here may change.
 */
public record RulesUpTo06(Step step) {
  public Decision decide(Change change) {
    GroupSpec group = step.configuration().group(change.group());
    return group == null || !step.edition().isSince06()
        ? decideInOneUnit(change)
        : TableRows.owing(step, change, withoutFormerTable(group, change));
  }

  /** A remnant that release 0.6.0 has left loses its harmless links so under every later one. */
  public Decision afterReadingParent(int groupWithLink) {
    Cell cell = step.row().cell(groupWithLink);
    GroupSpec group = step.configuration().group(cell.group());
    return step.edition().isSince06() && group != null && (cell.isRemnant() || group.many())
        ? new Remnants(step, false).withoutHarmlessLinks(cell)
        : Decision.unchanged(Outcome.DUPLICATE, cell.version());
  }

  private Decision withoutFormerTable(GroupSpec group, Change change) {
    TableVersions versions = new TableVersions(step, group);
    if (!(change.stated() instanceof Change.Versioned sent)
        || sent instanceof Change.Withhold
        || !versions.mayBeLeftByTable(change, sent.version())) {
      return inOneUnit(step, group, change);
    }
    String refusal = versions.whyUnordered(change, sent.version());
    return refusal != null
        ? Decision.invalid(refusal)
        : inOneUnit(step.on(versions.withLoweredVersions(change)), group, change);
  }

  private static Decision inOneUnit(Step step, GroupSpec group, Change sent) {
    VersionUnits units = new VersionUnits(step, group).counting();
    Change change = new VersionUnits(step, group).counted(sent);
    Decision refusal = units.refusalOfLife(change);
    return refusal != null
        ? refusal
        : units.unlessMixed(change, new RulesUpTo06(units.step()).decideInOneUnit(change));
  }

  private Decision decideInOneUnit(Change change) {
    GroupSpec group = step.configuration().group(change.group());
    if (group != null && group.many()) {
      if (change.id().isApart()) {
        return ChildRows.decide(step, group, change);
      }
      boolean hasLives =
          step.edition().isSince06() && step.configuration().connectorOf(group) == null;
      if (!hasLives && !(change instanceof Change.RestoreCell)) {
        return decide(change, new ChildRules(step, group)::decide);
      }
    }
    return step.edition().isSince05()
        ? decide(
            change, _ -> new LeftDebts(step).decide(change, seen -> new Lives(seen).decide(change)))
        : new OneLife(step).decide(change);
  }

  private Decision decide(Change change, Function<Change, Decision> rules) {
    try {
      return Dependents.all(step, change, rules.apply(change));
    } catch (InvalidInputException e) {
      return WriteRules.refusal(e);
    }
  }
}
