package io.freshet.staging.rules.frozen;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Life;
import io.freshet.model.LifeVersion;
import io.freshet.model.Lineage.LastWrite;
import io.freshet.model.Marks;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.rules.Absences;
import io.freshet.staging.rules.EndedLives;
import io.freshet.staging.rules.Erasures;
import io.freshet.staging.rules.FieldEdits;
import io.freshet.staging.rules.Hiding;
import io.freshet.staging.rules.Inheritance;
import io.freshet.staging.rules.Lives;
import io.freshet.staging.rules.QuotedLives;
import io.freshet.staging.rules.SourceRules;
import io.freshet.staging.rules.Step;
import io.freshet.staging.rules.Tombstones;
import io.freshet.staging.rules.WriteRules.Decision;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A time of {@code serve} outlasts its item as a takedown does, and so does a link to a parent that
 * hides. Where the other rules leave only a floor, this one keeps those fields on it, as a
 * withdrawn value. The other rules see just the floor, so a remnant never makes a write lose.
 *
 * <p>The order of arrival does not matter: an ended item's last word counts after its delete, and
 * after its successor has begun, until that has a value of its own. Nobody has read the parents
 * that it names, so its links stay until those are found to be harmless.
 *
 * <p>A verdict's inputs do not stay. They are the deleted item's content, and the next item's own
 * is judged before it is served.
 *
 * @param paysLeftDebt whether the change brings what a deleted item {@linkplain LeftDebts owed}
 */
record Remnants(Step step, boolean paysLeftDebt) {
  Decision decide(Change change, Function<Step, Decision> rules) {
    List<Cell> unseen = unseenBy(change);
    Row seen = step.row();
    for (Cell remnant : unseen) {
      seen = seen.with(remnant.isRemnant() ? floorOf(remnant) : withLastValue(remnant, null));
    }
    Decision decision = rules.apply(step.on(seen));
    if (decision.outcome().isFailure()) {
      return decision;
    }
    Row decided = requireNonNullElse(decision.row(), step.row());
    Row row = decided;
    for (Cell remnant : unseen) {
      row = row.cell(remnant.group()).changedAt() == step.sequence() ? row : row.with(remnant);
    }
    for (Cell cell : decision.touched()) {
      if (cell.version() == null && cell.group() != change.group()) {
        row = keeping(row, cell.group(), null);
      }
    }
    row = keeping(row, change.group(), change);
    return row.equals(decided)
        ? decision
        : step.changed(
            decision.outcome(), requireNonNullElse(decision.version(), Version.of(0)), row);
  }

  private List<Cell> unseenBy(Change change) {
    boolean isOwners = change.group() == step.configuration().owner();
    List<Cell> unseen = new ArrayList<>(0);
    for (Cell cell :
        isOwners ? step.row().markedCells() : List.of(step.row().cell(change.group()))) {
      if (cell.marks().remnantOf() != null
          && (isOwners || !cell.isRemnant() || !buildsOnIt(change.stated()))) {
        unseen.add(cell);
      }
    }
    return unseen;
  }

  private static boolean buildsOnIt(Change change) {
    return switch (change) {
      case Change.Withdraw _ -> true;
      case Change.Expect expect -> expect.expected() != null;
      default -> false;
    };
  }

  /**
   * @param change the group's own change. Though it has lost, it may be its source's last word
   */
  private Row keeping(Row row, int id, @Nullable Change change) {
    GroupSpec group = Erasures.specOf(step.configuration(), id);
    if (group == null || !(areLeftBy(group) || step.row().cell(id).isRemnant())) {
      return row;
    }
    Cell before = step.row().cell(id);
    Cell after = row.cell(id);
    if (after.version() != null && !after.isRemnant()) {
      if (!before.isRemnant() && Objects.equals(before.life(), after.life())) {
        return row;
      }
      Cell written = change == null ? after : withUnstated(change.stated(), before, after);
      return before.isRemnant() || !written.equals(after)
          ? following(row.with(written), before, written)
          : row;
    }
    Cell floor = after.isRemnant() ? floorOf(after) : after;
    Version lastValue = lastValueOf(before);
    Version version = lastValue != null ? lastValue : before.sourceVersion();
    Fields kept;
    if (change != null
        && (row.isDeleted() || before.marks().remnantOf() != null || isOfEarlierItem(change))
        && isLastWord(change, before)) {
      Change.Versioned word = (Change.Versioned) change.stated();
      version = word.version();
      Fields value = step.asSent(id, valueAfter(word, before));
      kept = only(group, value, Hiding.boundsAndLinks(step.on(Row.EMPTY), group));
      floor = noting(floor, change, word);
      lastValue =
          change.life() == null || Objects.equals(change.life(), before.life()) ? lastValue : null;
    } else if (version == null || after.isRemnant()) {
      return row;
    } else {
      // As it is stored, since a rollback may bring back a field that is no longer configured.
      kept =
          only(group, before.valueOrEmpty(step.largeValues()), Hiding.boundsAndLinks(step, group));
    }

    Cell remnant =
        remnant(
            group, floor, Version.max(before.highestShown(), floor.highestShown()), version, kept);
    if (floor.owed() != null && floor.statedVersion() == null) {
      // Else the version at which it is served would count as its source's, and pass the debt.
      remnant =
          remnant.withMarks(remnant.marks().withVersions(Version.of(0), remnant.marks().shown()));
    }
    // A debt must be above its cell's value. One that is not hides the item by itself.
    if (kept.equals(Fields.EMPTY)
        || (floor.owed() != null && !floor.owed().isAfter(remnant.sourceVersion()))) {
      Version reached = floor.statedVersion();
      floor =
          withLastValue(
              floor,
              lastValue != null && reached != null && reached.isAfter(version) ? version : null);
      Row left = floor.equals(after) ? row : row.with(floor.at(step.sequence()));
      return before.isRemnant() ? new Inheritance(step).withoutDependents(floor, left) : left;
    }
    // Only a live read of its parent drops a harmless link.
    return new Remnants(step.asBulkWork(false), paysLeftDebt)
        .following(row.with(remnant), before, remnant);
  }

  /** Drops the links that were kept or taken over for parents that have turned out not to hide. */
  Decision withoutHarmlessLinks(Cell cell) {
    GroupSpec group = step.groupOf(cell);
    Decision none = Decision.unchanged(Outcome.DUPLICATE, cell.version());
    if (cell.version() == null || cell.owed() != null || !areLeftBy(group)) {
      return none;
    }
    Fields value = cell.valueOrEmpty(step.largeValues());
    if (!cell.isRemnant() && !LinkingChildren.hasTakenOver(value)) {
      return none;
    }
    Set<Integer> hiding = Hiding.boundsAndLinks(step, group);
    if (!cell.isRemnant()) {
      Fields own = new LinkingChildren(group).withoutTakenOver(value, hiding);
      return own.equals(value)
          ? none
          : step.store(
              new SourceRules(step, cell)
                  .valued(
                      requireNonNull(cell.sourceVersion()),
                      own,
                      null,
                      cell.bulk(),
                      cell.writtenAt(),
                      cell.marks()));
    }
    Fields kept = only(group, value, hiding);
    if (kept.equals(value)) {
      return none;
    }
    Cell floor = floorOf(cell).at(step.sequence());
    Cell left =
        remnant(group, floor, cell.highestShown(), requireNonNull(cell.marks().remnantOf()), kept);
    return kept.equals(Fields.EMPTY)
        ? step.changed(
            Outcome.APPLIED,
            requireNonNull(cell.version()),
            new Inheritance(step).withoutDependents(floor, step.row().with(floor)))
        : step.changed(
            Outcome.APPLIED,
            requireNonNull(left.version()),
            following(step.row().with(left), cell, left));
  }

  /** The version that a late value must pass, where that may lie below the cell's own. */
  private @Nullable Version lastValueOf(Cell cell) {
    return cell.marks().remnantOf() != null || step.configuration().group(cell.group()) == null
        ? cell.marks().remnantOf()
        : new Absences(step, cell).lastValueBeforeNotFound();
  }

  /** A floor that a 404 has raised remembers the last value's version, though nothing is kept. */
  static Cell withLastValue(Cell floor, @Nullable Version version) {
    return floor.withMarks(floor.marks().withRemnantOf(version));
  }

  private boolean isOfEarlierItem(Change change) {
    Life life = new Lives(step).life();
    return life != null && Life.isNamed(change.life()) && life.isAfter(change.life());
  }

  /**
   * The floor, with a note of a whole value that names its life, so that an older one loses to it
   * even if it leaves nothing. {@link EndedLives} notes those of a group with a {@code hide_when}.
   */
  private Cell noting(Cell floor, Change change, Change.Versioned word) {
    GroupSpec group = step.groupOf(floor);
    Change.Children line = childrenIn(word, group);
    if (!Life.isNamed(change.life())
        || new Tombstones(step).takesWrites(group)
        || (line != null && line.extent() != Change.Children.Extent.ALL)) {
      return floor;
    }
    List<LastWrite> ended = new ArrayList<>(floor.marks().lineage().ended());
    ended.removeIf(write -> !write.hides());
    ended.add(new LastWrite(requireNonNull(change.life()), word.version(), false));
    return floor.withMarks(
        floor.marks().withLineage(floor.marks().lineage().withEnded(List.copyOf(ended))));
  }

  private Fields valueAfter(Change.Versioned word, Cell before) {
    GroupSpec group = step.groupOf(before);
    Change.Children line = childrenIn(word, group);
    return line != null
        ? new LinkingChildren(group).after(step.valueOf(before), line)
        : FieldEdits.amend(step.valueOf(before), ((Change.Valued) word).fields());
  }

  private static Change.@Nullable Children childrenIn(Change change, GroupSpec group) {
    return switch (change) {
      case Change.Children line -> line;
      case Change.Correct correct when group.many() -> Change.Children.of(correct);
      default -> null;
    };
  }

  private static Fields only(GroupSpec group, Fields value, Set<Integer> fields) {
    return group.many()
        ? new LinkingChildren(group).only(value, fields)
        : FieldEdits.only(value, fields);
  }

  /** An edit lifts only what it states. The rest of what still hides becomes the item's own. */
  private Cell withUnstated(Change change, Cell remnant, Cell written) {
    GroupSpec group = step.groupOf(remnant);
    Change.Children line = childrenIn(change, group);
    boolean editsChildren =
        group.many() && (line == null || line.extent() != Change.Children.Extent.ALL);
    if (!(editsChildren || change instanceof Change.Add || change instanceof Change.Patch)) {
      return written;
    }
    Fields left = only(group, step.valueOf(remnant), Hiding.boundsAndLinks(step, group));
    if (editsChildren) {
      return written.withFields(new LinkingChildren(group).takingOver(step.valueOf(written), left));
    }
    Fields unstated =
        change instanceof Change.Patch patch ? FieldEdits.patch(left, patch.fields()) : left;
    return written.withFields(FieldEdits.patch(unstated, step.valueOf(written)));
  }

  /** Where an absence hides, a floor does too. */
  boolean areLeftBy(GroupSpec group) {
    Configuration present = step.configuration();
    Configuration previous = present.transition().previous();
    return new Tombstones(step).isStated(group)
        && !(group.many() && present.connectorOf(group) != null)
        && (present.valueCanHide(group) || (previous != null && previous.valueCanHide(group)))
        && !present.absenceHides(group);
  }

  private boolean isLastWord(Change change, Cell cell) {
    Life life = cell.life();
    GroupSpec group = step.groupOf(cell);
    if (!(change.stated() instanceof Change.Versioned word)
        || (group.many() ? childrenIn(word, group) == null : !(word instanceof Change.Valued))
        || (change.life() != null && life != null && life.isAfter(change.life()))) {
      return false;
    }
    Life named = change.life();
    if (Life.isNamed(named)) {
      LifeVersion line = new LifeVersion(named, word.version());
      Life ofLastWord = cell.namedLife();
      for (LastWrite write : cell.marks().lineage().ended()) {
        if (write.child() == 0
            && !paysLeftDebt
            && !line.isAfter(new LifeVersion(write.life(), write.version()))) {
          return false;
        }
        ofLastWord = write.version().equals(cell.marks().remnantOf()) ? write.life() : ofLastWord;
      }
      if (ofLastWord != null && requireNonNull(named).isAfter(ofLastWord)) {
        return true;
      }
    }
    boolean countsAnew = paysLeftDebt || (change.life() != null && QuotedLives.hasGoneBack(cell));
    Version last =
        Version.max(
            cell.marks().remnantOf() != null ? cell.marks().remnantOf() : cell.statedVersion(),
            countsAnew ? null : cell.marks().lineage().refused());
    // A row's delete may name the version of its last value, and so may a dead letter.
    return word.version().isAfter(last)
        || ((paysLeftDebt || word instanceof Change.Remove) && word.version().equals(last));
  }

  private Row following(Row row, Cell before, Cell after) {
    return row.isDeleted() ? row : step.on(row.with(before)).withDependentsOwed(row, after);
  }

  Cell remnant(GroupSpec group, Cell floor, @Nullable Version shown, Version stated, Fields kept) {
    Version last = requireNonNullElse(shown, Version.of(0));
    int part = group.numberedByStaging() ? 0 : Math.max(1, last.size() - 1);
    return new Cell(
        floor.group(),
        step.sequence(),
        last.withPart(part, last.part(part) + 1),
        floor.owed(),
        false,
        floor.precedence(),
        kept,
        floor.marks().withdrawn(step.sequence(), null).withRemnantOf(stated));
  }

  static Cell floorOf(Cell remnant) {
    Marks marks = remnant.marks();
    Marks floor =
        marks
            .withVersions(
                Version.max(marks.given(), marks.absentAt()),
                Version.max(marks.shown(), requireNonNull(remnant.version())))
            .withdrawn(0, null)
            .withRemnantOf(null);
    return new Cell(
        remnant.group(),
        remnant.changedAt(),
        null,
        remnant.owed(),
        false,
        remnant.precedence(),
        null,
        floor);
  }
}
