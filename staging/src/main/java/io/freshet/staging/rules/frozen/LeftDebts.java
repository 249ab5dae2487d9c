package io.freshet.staging.rules.frozen;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Change.Children.Extent;
import io.freshet.model.Fields;
import io.freshet.model.Life;
import io.freshet.model.Marks;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.rules.Absences;
import io.freshet.staging.rules.Erasures;
import io.freshet.staging.rules.Holds;
import io.freshet.staging.rules.SourceRules;
import io.freshet.staging.rules.Step;
import io.freshet.staging.rules.Tombstones;
import io.freshet.staging.rules.WriteRules.Decision;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A debt that hid its item, for the sake of a time or a link that was never read, outlasts that
 * item as a part of its {@link Remnants}. The other rules see only the floor that it has left. So
 * its payment loses, and leaves no more than it would have if it had come before the delete.
 */
record LeftDebts(Step step) {
  private static final Version LOWEST = Version.of(0);

  Decision decide(Change change, Function<Step, Decision> rules) {
    if (!step.edition().isSince06()
        || change.id().isApart()
        || step.configuration().group(change.group()) == null
        || change instanceof Change.RestoreCell) {
      return rules.apply(step);
    }
    return change.group() == step.configuration().owner()
        ? ofOwner(change, rules)
        : ofGroup(change, step.row().cell(change.group()), rules);
  }

  private Decision ofOwner(Change change, Function<Step, Decision> rules) {
    List<Cell> owed = step.row().owedCells();
    Row seen = step.row();
    for (Cell cell : owed) {
      seen = cell.hasLeftDebt() ? seen.with(withoutDebt(cell)) : seen;
    }
    Decision decision = new Remnants(step.on(seen), false).decide(change, rules);
    Row row = decision.row();
    if (row == null || owed.isEmpty()) {
      return decision;
    }
    for (Cell cell : owed) {
      if (hasNothingOfItsOwn(row.cell(cell.group())) && (cell.hasLeftDebt() || hides(cell))) {
        row = owing(row, cell, requireNonNull(cell.owed()));
      }
    }
    return with(decision, row);
  }

  private Decision ofGroup(Change change, Cell cell, Function<Step, Decision> rules) {
    Version unpaid = cell.hasLeftDebt() ? unpaid(cell, change) : null;
    Version debt = Version.max(unpaid, late(cell, change));
    boolean pays = cell.hasLeftDebt() && debt == null;
    Row seen = cell.hasLeftDebt() ? step.row().with(withoutDebt(cell)) : step.row();
    Decision decision = new Remnants(step.on(seen), pays).decide(change, rules);
    if (decision.outcome().isFailure() || (debt == null && !pays)) {
      return decision;
    }
    Row row = requireNonNullElse(decision.row(), seen);
    Cell after = row.cell(cell.group());
    if (!hasNothingOfItsOwn(after)) {
      return unpaid == null ? decision : with(decision, row.with(passingOver(after, unpaid)));
    }
    if (debt == null) {
      return with(decision, row.with(paid(after)));
    }
    Row owing = owing(row, cell, debt);
    return with(
        decision,
        unpaid == null ? owing : owing.with(passingOver(owing.cell(cell.group()), unpaid)));
  }

  /** A debt that takes the place of a left one does not say that its version was read. */
  private Cell passingOver(Cell cell, Version unread) {
    Version debt = cell.owed();
    return debt == null || debt.equals(unread) || !new SourceRules(step, cell).notesUnread()
        ? cell
        : cell.withMarks(cell.marks().withPassedOver(debt.isAfter(unread) ? unread : LOWEST));
  }

  private static boolean hasNothingOfItsOwn(Cell cell) {
    return cell.owed() == null && (cell.version() == null || cell.isRemnant());
  }

  /** A connector's own hold stands for a change that it has yet to send. */
  private static boolean isLettersHold(Cell cell) {
    return Holds.stampOf(cell) > Cell.NEXT_LIFE;
  }

  /** Whether the cell's debt hides its item, now or after a rollback. */
  private boolean hides(Cell owed) {
    GroupSpec group = Erasures.specOf(step.configuration(), owed.group());
    return group != null
        && new Remnants(step, false).areLeftBy(group)
        && (Holds.stampOf(owed) == 0 || Holds.owesLastValue(owed) || isLettersHold(owed))
        && step.configuration().withRollback().anyMatch(rules -> hides(rules, group, owed));
  }

  private static boolean hides(Configuration rules, GroupSpec group, Cell owed) {
    boolean hasNothingToGoBy = owed.version() == null || group.many();
    return Stream.concat(
            Stream.of(group),
            rules.dependents().stream()
                .filter(other -> other.link() != null && rules.follows(other, group.id())))
        .anyMatch(judged ->
            hasNothingToGoBy
                ? rules.isJudged(judged)
                : (rules.schedule().reads(judged.id()) && !group.serveStale()));
  }

  /**
   * The debt for a time that its item's delete has overtaken, and that no writer will send; or
   * null.
   */
  private @Nullable Version late(Cell cell, Change change) {
    GroupSpec group = step.groupOf(cell);
    boolean counts =
        cell.hasLeftDebt()
            || (step.row().isDeleted()
                && hasNothingOfItsOwn(cell)
                && step.configuration().schedule().reads(group.id())
                && !new Tombstones(step).takesWrites(group)
                && new Remnants(step, false).areLeftBy(group));
    if (!counts || isOfEarlierLife(change, cell)) {
      return null;
    }
    Version debt =
        switch (change.stated()) {
          case Change.Announce(_, _, Version version) when group.lookup() != null -> version;
          case Change.Withhold(_, _, Version version, long stamp) when stamp > Cell.NEXT_LIFE ->
              Holds.stamped(version, stamp);
          default -> null;
        };
    Version known = Version.max(cell.statedVersion(), cell.marks().remnantOf());
    return debt != null && debt.isAfter(known) ? debt : null;
  }

  /** What a change leaves of the cell's debt. */
  private @Nullable Version unpaid(Cell cell, Change change) {
    long hold = Holds.stampOf(cell);
    boolean lifts =
        switch (change.unplaced()) {
          case Change.Release release -> release.stamp() == hold;
          case Change.Replay replay -> replay.stamp() == hold;
          default -> false;
        };
    Version debt = lifts ? Holds.announcedIn(cell) : cell.owed();
    if (lifts && debt != null && debt.isAfter(cell.marks().floorOfLeftDebt())) {
      // Only the letter named it, after the delete.
      return null;
    }
    Version read =
        switch (change.stated()) {
          case Change _ when isOfEarlierLife(change, cell) -> null;
          case Change.Amend _ -> null;
          case Change.Valued value -> value.version();
          case Change.Children list when list.extent() != Extent.SOME -> list.version();
          case Change.Withdraw(_, _, Version examined, Version absentAt, _) when hold == 0 ->
              requireNonNull(cell.owed()).equals(examined) ? examined : absentAt;
          default -> null;
        };
    if (read != null
        && change.stated() instanceof Change.Withdraw
        && new Absences(step, cell).skipsUnread(read)) {
      return Version.max(debt, Tombstones.justAbove(read));
    }
    return debt != null && debt.isAfter(Version.max(read, cell.statedVersion())) ? debt : null;
  }

  private static boolean isOfEarlierLife(Change change, Cell cell) {
    Life life = cell.namedLife();
    return life != null && Life.isNamed(change.life()) && life.isAfter(change.life());
  }

  /** Like any debt it lies above its cell's value, so the floor is kept beside them. */
  private Row owing(Row row, Cell before, Version debt) {
    Cell after = row.cell(before.group());
    if (before.hasLeftDebt()
        && debt.equals(before.owed())
        && isUnchanged(withoutDebt(before), after)) {
      return row.with(before);
    }
    GroupSpec group = Erasures.specOf(step.configuration(), before.group());
    if (group == null) {
      return row;
    }
    Version stated = before.statedVersion();
    Version read = stated != null && debt.isAfter(stated) ? stated : LOWEST;
    Cell remnant =
        after.isRemnant()
            ? after.at(step.sequence())
            : new Remnants(step, false)
                .remnant(group, after, after.highestShown(), read, Fields.EMPTY);
    Marks marks = remnant.marks().withPassedOver(before.marks().passedOver());
    boolean isHold = isLettersHold(remnant.withOwed(debt));
    Version floor = Version.max(marks.given(), isHold ? LOWEST : debt);
    return row.with(
        remnant
            .withOwed(debt)
            .withMarks(marks.withVersions(read, marks.shown()).withFloorOfLeftDebt(floor)));
  }

  /** A remnant that has no fields stands only for its debt, and is otherwise a floor. */
  private boolean isUnchanged(Cell seen, Cell after) {
    return after.equals(seen)
        || (Fields.EMPTY.equals(seen.fields())
            && Remnants.withLastValue(after, null)
                .equals(Remnants.floorOf(seen).at(step.sequence())));
  }

  private static Cell withoutDebt(Cell cell) {
    Marks marks = cell.marks();
    return cell.withOwed(null)
        .withMarks(
            marks
                .withVersions(marks.floorOfLeftDebt(), cell.highestShown())
                .withFloorOfLeftDebt(null));
  }

  /** It is served above the version at which it was pending. */
  private Cell paid(Cell cell) {
    if (!cell.isRemnant()) {
      return cell.at(step.sequence());
    }
    Cell floor = Remnants.floorOf(cell).at(step.sequence());
    Fields kept = cell.valueOrEmpty(step.largeValues());
    return kept.equals(Fields.EMPTY)
        ? floor
        : new Remnants(step, false)
            .remnant(
                step.groupOf(cell),
                floor,
                cell.highestShown(),
                requireNonNull(cell.marks().remnantOf()),
                kept);
  }

  private Decision with(Decision decision, Row row) {
    if (row.sequence() == step.sequence() && row.cellsChangedAfter(step.sequence() - 1).isEmpty()) {
      return Decision.unchanged(decision.outcome(), decision.version());
    }
    return row.equals(requireNonNullElse(decision.row(), step.row()))
        ? decision
        : step.changed(decision.outcome(), requireNonNullElse(decision.version(), LOWEST), row);
  }
}
