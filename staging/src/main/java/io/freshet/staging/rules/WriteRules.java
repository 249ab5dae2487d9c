package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.KnownFields;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.rules.frozen.RulesUpTo06;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The compare-and-swap of every write, as a pure function of the row and the change.
 *
 * <p>Puts, announcements and bulk rows with versions commute: in any order, and however often each
 * arrives, they leave the same values. The higher version wins, and the stream wins a tie with a
 * bulk row. A tombstone outlasts everything but a stated creation.
 */
public final class WriteRules {
  /**
   * What a change does.
   *
   * @param row the new row, or null if the change leaves it as it is
   * @param touched the cells of the new row that the change set
   * @param current on a conflict, the stored value
   */
  public record Decision(
      Outcome outcome,
      @Nullable Version version,
      @Nullable Row row,
      List<Cell> touched,
      @Nullable Fields current,
      @Nullable String reason) {
    public static Decision unchanged(Outcome outcome, @Nullable Version version) {
      return new Decision(outcome, version, null, List.of(), null, null);
    }

    public static Decision invalid(String reason) {
      return new Decision(Outcome.INVALID, null, null, List.of(), null, reason);
    }
  }

  private final Step step;

  /**
   * @param largeValues gives, by group, a value that the row left out
   * @param bulk whether the change comes from a bulk job
   * @param sequence the one that the change takes if it applies
   */
  public WriteRules(
      Configuration configuration,
      Row row,
      IntFunction<Fields> largeValues,
      boolean bulk,
      long sequence) {
    this(configuration, row, largeValues, bulk, sequence, Edition.CURRENT);
  }

  public WriteRules(
      Configuration configuration,
      Row row,
      IntFunction<Fields> largeValues,
      boolean bulk,
      long sequence,
      Edition edition) {
    this(new Step(configuration, row, largeValues, bulk, sequence, edition, null));
  }

  WriteRules(Step step) {
    this.step = step;
  }

  /** Whether a tombstone takes the group's writes, for the sake of a takedown. */
  public static boolean tombstoneTakes(Configuration configuration, GroupSpec group) {
    Step step =
        new Step(configuration, Row.EMPTY, _ -> Fields.EMPTY, false, 0, Edition.CURRENT, null);
    return new Tombstones(step).takesWrites(group);
  }

  /** The same rules, for a change whose sender knew these fields of its group. */
  public WriteRules sentWith(@Nullable KnownFields known) {
    return new WriteRules(step.sentWith(known));
  }

  /** The same rules, for a change whose derivations and links are bulk work, or are not. */
  public WriteRules asBulkWork(boolean is) {
    return is == step.bulkWork() ? this : new WriteRules(step.asBulkWork(is));
  }

  /** The same rules, for a change whose sender had a PostgreSQL source fill its group. */
  public WriteRules byTable(boolean is) {
    return is ? new WriteRules(step.fromTable()) : this;
  }

  /** Decides a change that is not a known resend of a (writer, seq). */
  public Decision decide(Change change) {
    Decision decision =
        Omissions.areIn(change) ? Omissions.decide(step, change) : decideAsStated(change);
    return decision.outcome() == Outcome.SUPERSEDED || decision.outcome() == Outcome.DELETED
        ? LateStatements.after(step, change, decision)
        : decision;
  }

  Decision decideAsStated(Change change) {
    if (!step.edition().isSince07()) {
      return new RulesUpTo06(step).decide(change);
    }
    GroupSpec group = step.configuration().group(change.group());
    if (group == null) {
      return new OneLife(step).decide(change.lifeless());
    }
    try {
      return TableRows.owing(step, change, inOneCount(group, change));
    } catch (InvalidInputException e) {
      return refusal(e);
    }
  }

  /** The entry is committed, so a throw would stop every replica at every start. */
  public static Decision refusal(InvalidInputException cause) {
    return Decision.invalid(requireNonNull(cause.getMessage()));
  }

  /** Brings the stored versions and the change's into one count, and then compares them. */
  private Decision inOneCount(GroupSpec group, Change sent) {
    FormerTables tables = new FormerTables(step, group);
    VersionUnits units = new VersionUnits(tables.comparable(sent), group).counting();
    Change change = new VersionUnits(step, group).counted(tables.holding(sent));
    Decision refusal = units.refusalOfLife(change);
    return refusal != null
        ? refusal
        : units.unlessMixed(change, raise(units.step(), group, change));
  }

  private static Decision raise(Step step, GroupSpec group, Change change) {
    if (group.many() && change.id().isApart()) {
      return ChildRows.decide(step, group, change);
    }
    EarlierItems earlier = new EarlierItems(step);
    if (EarlierItems.isOperatorsRelease(change)) {
      return Dependents.all(step, change, earlier.release(group.id()));
    }
    Step present = earlier.ofPresentItem(change);
    Decision decision =
        ChildRules.areOfConnector(step, group, change)
            ? new ChildRules(present, group).decide(change)
            : new Lives(present).decide(change);
    return Dependents.all(step, change, earlier.after(change, decision));
  }

  /** Decides what a group loses of a deleted item's links, once a parent has been read. */
  public Decision afterReadingParent(int groupWithLink) {
    Decision decision =
        step.row().cell(groupWithLink).marks().earlier().isEmpty()
            ? new RulesUpTo06(step).afterReadingParent(groupWithLink)
            : new EarlierItems(step).afterReadingParent(groupWithLink);
    return decision.row() == null ? decision : Dependents.all(step, groupWithLink, false, decision);
  }

  /** Whether an {@code expect} that conflicts now could match later: a new item has no version. */
  public boolean mayComeTrue(Change.Expect expect) {
    return expect.expected() == null
        || expect.expected().isAfter(step.row().cell(expect.group()).highestShown());
  }

  /** The answer to a copy of an {@code expect} whose sender may have been told that it failed. */
  public Decision conflictAgain(Change.Expect expect) {
    return step.conflict(
        step.row().cell(expect.group()),
        "this write has already conflicted under this seq; to try it again, use a new seq");
  }
}
