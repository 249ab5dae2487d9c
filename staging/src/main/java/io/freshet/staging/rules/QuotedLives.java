package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ChildList;
import io.freshet.model.Life;
import io.freshet.model.LogEvent;
import io.freshet.model.Marks;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.staging.rules.WriteRules.Decision;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Lives} of a write to a group other than the owner. An older life loses, unless it
 * makes or lifts its own takedown. A newer one starts the group's versions again, and waits for its
 * item. A write that names none belongs to the life that its item has.
 */
public record QuotedLives(Step step) {
  Decision decide(Change change, @Nullable Life quoted) {
    Cell cell = step.row().cell(change.group());
    if (quoted == null) {
      // A database's delete may not name the life, and then ends whatever row came before it.
      Change.Place value = cell.marks().valueAt();
      boolean endsWaitingRow =
          change instanceof Change.Placed
              && change.stated() instanceof Change.Remove
              && value != null
              && value.hasSource()
              && lives().isOfNextItem(cell);
      return endsWaitingRow ? decide(change, cell.life()) : unquoted(change, cell);
    }
    if (quoted.equals(Life.NEXT) && !step.row().isDeleted()) {
      return lives().withinOneLife(change);
    }
    if (quoted.equals(Life.NEXT) || quoted.equals(Life.ANY)) {
      return quoting(Life.ANY, cell, change);
    }
    Life life = lives().life();
    Life written = lifeOf(cell, quoted);
    boolean isOver = isOver(quoted);
    boolean isOlder = written != null && written.isAfter(quoted);
    boolean isLater = written != null && quoted.isAfter(written);
    if (isSince06() && (isOlder || isLater) && change.stated() instanceof Change.Withhold hold) {
      return keepingLife(change.around(ofWhatIsStored(hold, cell)));
    }
    if (isSince06() && isOlder && quoted.equals(life) && !isOver && mendsItsLife(change, cell)) {
      return quoting(
          quoted,
          change instanceof Change.Correct ? withoutBar(cell, change, cell.marks()) : cell,
          change);
    }
    boolean isReplaced = cell.latest() != null && isOlder;
    // A takedown outlasts its life, so its own source's later word on it must count too.
    boolean mayLift =
        isOver && written != null && cell.latest() != null && lives().mayBeATakedown(cell);
    boolean loses = (isOver || isReplaced) && !lives().mayHide(change) && (isReplaced || !mayLift);
    EndedLives ended = new EndedLives(step, cell, written);
    Cell mended =
        (isSince06() && change instanceof Change.Correct correct)
            ? ended.without(correct, quoted)
            : null;
    if (mended != null) {
      return decideOn(step.row().with(mended), change, quoted);
    }
    if (isSince06()
        && (isOlder || (isOver && Holds.stampOf(cell) == 0))
        && change.unplaced() instanceof Change.Replay replay) {
      Change event =
          change instanceof Change.Placed placed
              ? new Change.Placed(replay.change(), placed.place(), placed.log())
              : replay.change();
      Row released =
          keepingLife(new Change.Release(change.id(), cell.group(), replay.stamp())).row();
      return released == null ? decide(event, quoted) : decideOn(released, event, quoted);
    }
    Decision aside =
        ended.decide(change, quoted, loses || (isOver && lives().holdsChildren(cell)), lost(cell));
    if (aside != null || loses) {
      return requireNonNullElse(aside, lost(cell));
    }
    if (isReplaced || (isOver && written == null && cell.latest() != null)) {
      // No word of the older life may lift a later takedown.
      return keepingLife(change);
    }
    // Each life may start its versions again, but only once.
    boolean hasWritten = isSince06() && quoted.equals(written);
    boolean isFirst = isLater || (cell.latest() == null && life != null && !isOver && !hasWritten);
    Marks kept =
        isFirst && !replacesItsOwnRow(change, cell) ? ended.setAside(quoted) : cell.marks();
    Cell found = isFirst ? withoutBar(cell, change, notingBar(cell, change, kept)) : cell;
    Decision decision = quoting(quoted, found, change);
    Row row = decision.row();
    if (row == null) {
      return decision;
    }
    Cell stored = row.cell(cell.group());
    // An edit takes over what still hides, and so empties no such link.
    boolean isWhole = change.stated() instanceof Change.Valued && !lives().holdsChildren(cell);
    if (isSince06() && isFirst && isWhole && cell.version() != null) {
      row = followingEmptied(row, stored);
    }
    Lives after = new Lives(step.on(row));
    Outcome outcome = after.isOfNextItem(stored) ? Outcome.APPLIED : decision.outcome();
    Version version =
        outcome == Outcome.DELETED || !row.isDeleted() || stored.latest() == null
            ? decision.version()
            : stored.latest();
    return step.changed(outcome, requireNonNull(version), after.settled(stored));
  }

  /** A life's first value was compared with none, so what it has left empty seemed unchanged. */
  private Row followingEmptied(Row row, Cell stored) {
    if (row.isDeleted() || stored.version() == null) {
      return row;
    }
    Row followed = step.withDependentsOwed(row, stored);
    for (Cell decided : row.cellsChangedAfter(step.sequence() - 1)) {
      followed = followed.with(decided);
    }
    return followed;
  }

  /**
   * A table has one row for the id, so the next life's ends a takedown there. No version says so if
   * positions stand for them, since a snapshot's or a new server's may be lower.
   */
  private boolean replacesItsOwnRow(Change change, Cell cell) {
    Change.Place stored = cell.marks().valueAt();
    return isSince06()
        && change instanceof Change.Placed placed
        && placed.log() != null
        && placed.log().numbering() != LogEvent.Numbering.COLUMN
        && (change.stated() instanceof Change.Put || change.stated() instanceof Change.Create)
        && stored != null
        && stored.table() == placed.place().table();
  }

  /** Decides a change on the row that its first effect has left. */
  private Decision decideOn(Row begun, Change change, Life quoted) {
    Decision rest = new QuotedLives(step.on(begun)).decide(change, quoted);
    return rest.outcome().isFailure()
        ? rest
        : step.changed(
            begun.isDeleted() ? rest.outcome() : Outcome.APPLIED,
            requireNonNullElse(rest.version(), Version.of(0)),
            requireNonNullElse(rest.row(), begun));
  }

  /**
   * Whether its sender has seen the value, and so may replace one that waits for a mistyped life.
   */
  private boolean mendsItsLife(Change change, Cell cell) {
    return change instanceof Change.Expect expect
        ? Objects.equals(expect.expected(), cell.version())
        : new Corrections(step, cell).replacesAnything(change);
  }

  private boolean isOver(Life quoted) {
    Life life = lives().life();
    return life != null && (step.row().isDeleted() ? !quoted.isAfter(life) : life.isAfter(quoted));
  }

  /** The life in which the cell's versions count, for a write that quotes one; null if unknown. */
  private @Nullable Life lifeOf(Cell cell, Life quoted) {
    // An item's floor is of some earlier life, which release 0.5.0 did not note.
    boolean isUntold =
        cell.latest() == null
            && cell.life() == null
            && (cell.statedVersion() == null || !step.row().isDeleted());
    if (!isSince06() || isUntold || Life.ANY.equals(cell.life())) {
      return cell.life();
    }
    Life life = cell.lifeBeside(step.row().cell(step.configuration().owner()));
    if (life == null || Life.isNamed(life) || life.isAfter(quoted)) {
      return life;
    }
    // Its item never named its life, and so may have had the quoted one, unless it has ended first.
    boolean hasEnded = cell.life() != null || step.row().isDeleted();
    return hasEnded && !isOver(quoted) ? life : quoted;
  }

  /** An unreadable event of another life says nothing of the cell's versions, or of its life. */
  private Change ofWhatIsStored(Change.Withhold hold, Cell cell) {
    Version reached = Version.max(new SourceRules(step, cell).bar(), Holds.announcedIn(cell));
    return new Change.Withhold(
        hold.id(), hold.group(), requireNonNullElse(reached, Version.of(0)), hold.stamp());
  }

  /** Decides a change by versions alone. A value that waited for its item goes on waiting. */
  private Decision keepingLife(Change change) {
    Decision decision = lives().withinOneLife(change);
    Row row = decision.row();
    if (row == null || !isSince06()) {
      return decision;
    }
    Lives after = new Lives(step.on(row));
    Cell cell = row.cell(change.group());
    return after.isOfNextItem(cell) ? lives().with(decision, after.settled(cell)) : decision;
  }

  private Decision quoting(Life quoted, Cell cell, Change change) {
    Cell open = cell.waitsForNextLife() ? cell.withOwed(null) : cell;
    Decision decision =
        new Lives(step.on(step.row().with(open.withLife(quoted)))).withinOneLife(change);
    Row row = decision.row();
    return row == null
        ? decision
        : lives().with(decision, lives().withLife(row, cell.group(), quoted));
  }

  /** The cell as a later life finds it. A takedown in it goes on binding, from beside it. */
  private Cell withoutBar(Cell cell, Change change, Marks setAside) {
    boolean hides = lives().hides(cell);
    if (change.stated() instanceof Change.Withhold
        || (hides && !(change.stated() instanceof Change.Versioned))) {
      return cell;
    }
    Marks marks =
        setAside.lasting().withVersions(null, isSince06() ? cell.noticed() : cell.highestShown());
    return new Cell(cell.group(), cell.changedAt(), null, null, false, 0, null, marks);
  }

  /** The marks with the version that a later life goes back from, for {@link #mayBeACopy}. */
  private Marks notingBar(Cell cell, Change change, Marks marks) {
    Version reached = cell.statedVersion();
    boolean goesOn =
        change.stated() instanceof Change.Versioned first
            && first.version().isAfter(reached)
            && !lives().holdsChildren(cell);
    return !isSince06() || reached == null || goesOn || step.groupOf(cell).numberedByStaging()
        ? marks
        : marks.withLineage(
            marks.lineage().withRefused(Version.max(reached, marks.lineage().refused())));
  }

  /**
   * Whether a line without a life may have been sent for an earlier item. Where versions have
   * started again, a lookup or a fence still vouches for its own value, and a takedown is in doubt
   * only at the very version that the earlier item had.
   */
  private boolean mayBeACopy(Change change, Version line, Cell cell) {
    Version refused = cell.marks().lineage().refused();
    if (refused == null || line.isAfter(refused)) {
      return false;
    }
    if (!isSince06() || !hasGoneBack(cell)) {
      return true;
    }
    boolean isTakedown =
        new Tombstones(step).takesWrites(step.groupOf(cell)) && lives().mayHide(change);
    return switch (change.stated()) {
      case Change.Put _, Change.Amend _, Change.Remove _ -> !isTakedown || line.equals(refused);
      case Change.Children children ->
          children.extent() != Change.Children.Extent.ALL_FOUND
              && (!isTakedown || line.equals(refused));
      default -> false;
    };
  }

  /** Whether its refused version is an earlier life's value. A tombstone's was never shown. */
  public static boolean hasGoneBack(Cell cell) {
    Version refused = cell.marks().lineage().refused();
    return refused != null && !refused.isAfter(cell.highestShown());
  }

  private Decision unquoted(Change change, Cell cell) {
    Version line = versionOfLine(change);
    if (mayBeOfNextItem(change, cell)) {
      return quoting(Life.NEXT, cell, change);
    }
    if (isSince06()
        && step.row().isDeleted()
        && Life.ANY.equals(cell.life())
        && change instanceof Change.Withdraw) {
      // The row waits for whichever item comes next, which must not get one that its table has
      // lost.
      return quoting(Life.ANY, cell, change);
    }
    if (sweepsWaitingRow(change, cell)) {
      return quoting(requireNonNull(cell.life()), cell, change);
    }
    boolean waits =
        lives().isOfNextItem(cell)
            && !(change.stated() instanceof Change.Correct)
            && (step.row().isDeleted() || !(change instanceof Change.Expect));
    boolean mayHide = waits && lives().mayHide(change);
    if (waits && !mayHide && step.row().isDeleted()) {
      return refused(lost(cell), cell, line);
    }
    if (waits && !mayHide && (line != null || isBlindEdit(change))) {
      return Decision.invalid(
          "the group waits for life "
              + requireNonNull(cell.life()).start()
              + "; give this write a \"life\" too");
    }
    Version refused = cell.marks().lineage().refused();
    if (line != null
        && refused != null
        && couldApply(line, cell)
        && mayBeACopy(change, line, cell)) {
      return step.row().isDeleted()
          ? lost(cell)
          : Decision.invalid(
              "version %s was %s before this id was used again. If this write is for the new item, give it the item's \"life\", or a higher version"
                  .formatted(
                      refused,
                      (isSince06() && hasGoneBack(cell)) ? "written" : "answered \"deleted\""));
    }
    Version removal = versionOfRemoval(change);
    if (removal != null
        && !removal.isAfter(refused)
        && cell.version() == null
        && (cell.owed() == null || cell.owed().isAfter(removal))) {
      return lost(cell);
    }
    Decision decision = waits ? keepingLife(change) : lives().withinOneLife(change);
    if (decision.outcome() == Outcome.DELETED && decision.row() == null) {
      return refused(decision, cell, line != null ? line : removal);
    }
    Row row = decision.row();
    if (isSince06()
        && row != null
        && change instanceof Change.Release
        && cell.namedLife() != null) {
      // Only its hold may have kept the value when its life ended.
      return lives().with(decision, new Lives(step.on(row)).settled(row.cell(cell.group())));
    }
    return row == null
            || cell.life() == null
            || waits
            || !isWrittenAnew(change, cell, row.cell(cell.group()))
        ? decision
        : lives().with(decision, lives().withLife(row, cell.group(), null));
  }

  /**
   * A sweep names the value that it has examined, and no life. If that waits on a tombstone, the
   * next item must not start with it. A lookup's 404 has a version, which may be an earlier item's.
   */
  private boolean sweepsWaitingRow(Change change, Cell cell) {
    return step.edition().isSince07()
        && step.row().isDeleted()
        && change.stated() instanceof Change.Withdraw withdrawal
        && withdrawal.absentAt() == null
        && cell.hasRow()
        && lives().isOfNextItem(cell);
  }

  /**
   * Topics have no order among each other. An event above the floor would count for the id's next
   * item if it were read after that item's creation, so it must count if it is read before it.
   */
  private boolean mayBeOfNextItem(Change change, Cell cell) {
    Version line =
        change.stated() instanceof Change.Remove remove ? remove.version() : versionOfLine(change);
    return isSince06()
        && step.row().isDeleted()
        && change instanceof Change.Placed placed
        && !placed.place().hasSource()
        && line != null
        && !mayBeACopy(change, line, cell)
        && (lives().isOfNextItem(cell) ? Life.NEXT.equals(cell.life()) : isAboveFloor(line, cell));
  }

  /** Whether a source has stated something new. An inference or a hold changes no value's life. */
  private boolean isWrittenAnew(Change change, Cell was, Cell is) {
    boolean hasNewValue = !Objects.equals(is.version(), was.version());
    return !isSince06()
        ? hasNewValue
        : switch (change.stated()) {
          case Change.Withdraw _, Change.Withhold _, Change.Release _ -> false;
          default -> hasNewValue || !Objects.equals(is.owed(), was.owed());
        };
  }

  /** A late copy of the write could not be told from one for the next item, so it is remembered. */
  private Decision refused(Decision deleted, Cell cell, @Nullable Version line) {
    Tombstones tombstones = new Tombstones(step);
    if (line == null
        || !isAboveFloor(line, cell)
        || !line.isAfter(cell.marks().lineage().refused())
        || tombstones.takesWrites(step.groupOf(cell))) {
      return deleted;
    }
    Row row = tombstones.withFloors();
    Cell floor = row.cell(cell.group());
    Marks marks = floor.marks().withLineage(floor.marks().lineage().withRefused(line));
    return lives().with(deleted, row.with(floor.withMarks(marks).at(step.sequence())));
  }

  /** That of a write that may come late, and that nothing but its version orders; else null. */
  private @Nullable Version versionOfLine(Change change) {
    if (change instanceof Change.Placed placed && placed.place().hasSource()) {
      return null;
    }
    return switch (change.stated()) {
      case Change.Fetched reply -> reply.announced();
      case Change.Put _, Change.Amend _, Change.Announce _ ->
          ((Change.Versioned) change.stated()).version();
      case Change.Found _, Change.Correct _, Change.Children _ ->
          isSince06() ? ((Change.Versioned) change.stated()).version() : null;
      default -> null;
    };
  }

  /** The same for the delete of a group's row. One that is late has nothing to tell its sender. */
  private @Nullable Version versionOfRemoval(Change change) {
    return step.edition().isSince07()
            && change.stated() instanceof Change.Remove remove
            && !(change instanceof Change.Placed placed && placed.place().hasSource())
        ? remove.version()
        : null;
  }

  private static boolean isBlindEdit(Change change) {
    return change instanceof Change.Add
        || change instanceof Change.Patch
        || change instanceof Change.AsOf;
  }

  /** A child needs no version above those of its item's other children. */
  private boolean couldApply(Version line, Cell cell) {
    return (isSince06() && lives().holdsChildren(cell) && cell.version() != null)
        ? line.isAfter(new ChildList.Cursor(step.valueOf(cell)).header().floor())
        : line.isAfter(
            Version.max(
                new SourceRules(step, cell).bar(),
                step.edition().isSince07() ? null : cell.owed()));
  }

  private boolean isAboveFloor(Version version, Cell cell) {
    return version.isAfter(Version.max(new SourceRules(step, cell).bar(), cell.owed()));
  }

  private Decision lost(Cell cell) {
    return step.row().isDeleted()
        ? Decision.unchanged(Outcome.DELETED, step.row().deletedAt())
        : Decision.unchanged(
            Outcome.SUPERSEDED, cell.waitsForNextLife() ? cell.sourceVersion() : cell.latest());
  }

  private boolean isSince06() {
    return step.edition().isSince06();
  }

  private Lives lives() {
    return new Lives(step);
  }
}
