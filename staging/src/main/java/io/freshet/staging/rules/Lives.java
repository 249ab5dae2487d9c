package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Life;
import io.freshet.model.Marks;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.rules.WriteRules.Decision;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Which of an id's items a write is for. An older life loses, unless it makes or lifts its own
 * takedown. The owner's row of a newer life ends the present item and starts the next, and another
 * group's row of a newer life waits for that. Within one life the other rules decide.
 */
record Lives(Step step) {
  Decision decide(Change change) {
    GroupSpec group = step.configuration().group(change.group());
    if (group == null || change instanceof Change.RestoreCell) {
      return withinOneLife(change.lifeless());
    }
    if (group.id() == step.configuration().owner()) {
      return ofOwner(change.lifeless(), change.life());
    }
    return new Tombstones(step).isStated(group)
        ? ofOtherGroup(change.lifeless(), change.life())
        : withinOneLife(change.lifeless());
  }

  /** Whether the cell's write has quoted a life that has not begun. */
  boolean isOfNextItem(Cell cell) {
    Life quoted = cell.life();
    if (quoted == null || cell.group() == step.configuration().owner()) {
      return false;
    }
    return step.row().isDeleted()
        ? quoted.equals(Life.ANY) || quoted.isAfter(life())
        : isKnown(life()) && !quoted.equals(Life.ANY) && quoted.isAfter(life());
  }

  /** That of the item, or of the deleted one. */
  private @Nullable Life life() {
    return owner().life();
  }

  private Cell owner() {
    return step.row().cell(step.configuration().owner());
  }

  /** An item whose creation named no life has one just above its predecessor's. */
  private static boolean isKnown(@Nullable Life life) {
    return life != null && !Tombstones.isJustAbove(life.start());
  }

  private Decision ofOwner(Change change, @Nullable Life named) {
    if (named == null && !step.row().isDeleted()) {
      return withinOneLife(change);
    }
    Life life = life();
    if (named != null && life != null) {
      if (life.isAfter(named)) {
        return ofEarlierItem(change);
      }
      if (named.isAfter(life) && (isKnown(life) || step.row().isDeleted())) {
        return begin(change, named);
      }
    }
    Decision decision = withinOneLife(change);
    Row row = rowAfter(decision);
    if (named != null && !named.equals(life) && row.isDeleted() && !step.row().isDeleted()) {
      // Only the delete's life shows which values are a later item's, and so outlast it.
      return new Lives(step.on(withLife(step.row(), change.group(), named))).withinOneLife(change);
    }
    boolean isCreated = step.row().isDeleted() && !row.isDeleted();
    if (named == null) {
      return isCreated ? inUnnamedLife(decision) : decision;
    }
    boolean isLearnt = !named.equals(life) && isPresent(change, decision);
    return isCreated || isLearnt ? inLife(named, decision) : decision;
  }

  /** It loses. But the log's delete still ends the rows that other tables had for that item. */
  private Decision ofEarlierItem(Change change) {
    Decision lost = Decision.unchanged(Outcome.SUPERSEDED, owner().latest());
    boolean isLogged = change instanceof Change.Placed placed && placed.log() != null;
    Row row = isLogged && change.stated().deletes() ? withinOneLife(change).row() : null;
    return row == null || row.isDeleted() ? lost : with(lost, row);
  }

  private Decision begin(Change change, Life named) {
    Row tombstone = step.row().isDeleted() ? step.row() : ended();
    Version over = tombstone.deletedAt();
    Change stated = change.stated();
    if (!(stated instanceof Change.Versioned || stated.deletes())
        || stated instanceof Change.Withhold) {
      return withinOneLife(change);
    }
    Change first =
        switch (stated) {
          case Change.Amend amend ->
              new Change.AnnounceCreation(amend.id(), amend.group(), amend.version(), over);
          case Change.Versioned other -> other.asCreation(over);
          default -> stated;
        };
    Decision decision = new Lives(step.on(tombstone)).withinOneLife(change.around(first));
    if (decision.outcome() == Outcome.APPLIED && stated instanceof Change.Amend) {
      return step.conflict(owner(), "the item is new, so it has no unchanged fields");
    }
    if (stated.deletes() && !decision.outcome().isFailure()) {
      Row row = requireNonNullElse(decision.row(), tombstone);
      return inLife(named, step.changed(Outcome.APPLIED, requireNonNull(row.deletedAt()), row));
    }
    return decision.outcome() == Outcome.APPLIED ? inLife(named, decision) : decision;
  }

  /** The delete was not seen. It came after the item's last event, and what came later stays. */
  private Row ended() {
    Cell owner = owner();
    Change.Place last =
        Places.dated(
            requireNonNullElse(owner.marks().valueAt(), new Change.Place(0, 0)), owner.marks());
    Version latest = Version.max(new SourceRules(step, owner).bar(), owner.owed());
    Version version = Tombstones.justAbove(requireNonNullElse(latest, Version.of(0)));
    Cell marked = owner.withMarks(owner.marks().withLastDelete(last));
    Row tombstone = requireNonNull(new Tombstones(step).bury(marked, version).row());
    for (Cell cell : step.row().cells()) {
      tombstone = Life.ANY.equals(cell.life()) ? tombstone.with(step.carriedOver(cell)) : tombstone;
    }
    return new EarlyRows(step.at(last)).keptOn(tombstone);
  }

  /** If neither item has named its life, nothing shows that a quoted one is the new item's. */
  private Decision inUnnamedLife(Decision created) {
    Life ended = life();
    if (ended != null) {
      return inLife(new Life(Tombstones.justAbove(ended.start())), created);
    }
    Row row = rowAfter(created);
    for (Cell cell : row.cells()) {
      if (cell.life() != null && !Life.ANY.equals(cell.life()) && !mayBeATakedown(cell)) {
        row = new Inheritance(step).without(cell, row);
      }
    }
    return with(created, row);
  }

  /** Gives the item its life, and brings the values that have quoted one into line with it. */
  private Decision inLife(Life life, Decision decision) {
    Row row = withLife(rowAfter(decision), step.configuration().owner(), life);
    for (Cell cell : row.cells()) {
      if (cell.life() != null && cell.group() != step.configuration().owner()) {
        row = new Lives(step.on(row)).settled(cell);
      }
    }
    return with(decision, row);
  }

  private Row settled(Cell cell) {
    Row row = step.row();
    Life quoted = requireNonNull(cell.life());
    Life life = life();
    if (row.isDeleted() || quoted.equals(Life.ANY)) {
      return row;
    }
    if (isOfNextItem(cell)) {
      Version version = cell.sourceVersion();
      return version == null || cell.owed() != null
          ? row
          : row.with(cell.at(step.sequence()).withOwed(Holds.stamped(version, Cell.NEXT_LIFE)));
    }

    if (life != null && life.isAfter(quoted) && !mayBeATakedown(cell)) {
      return new Inheritance(step).without(cell, row);
    }
    return cell.waitsForNextLife() ? row.with(cell.at(step.sequence()).withOwed(null)) : row;
  }

  private boolean mayBeATakedown(Cell cell) {
    GroupSpec group = step.configuration().group(cell.group());
    return new Tombstones(step).isKept(cell)
        && (group == null
            || !group.hasHideWhen()
            || (cell.owed() != null && !cell.waitsForNextLife())
            || group.hides(step.valueOf(cell))
            || step.hidAtLastChange(cell));
  }

  private Decision ofOtherGroup(Change change, @Nullable Life quoted) {
    Cell cell = step.row().cell(change.group());
    if (quoted == null) {
      // A database's delete may not name the life, and then ends whatever row came before it.
      Change.Place value = cell.marks().valueAt();
      boolean endsWaitingRow =
          change instanceof Change.Placed
              && change.stated() instanceof Change.Remove
              && value != null
              && value.hasSource()
              && isOfNextItem(cell);
      return endsWaitingRow ? ofOtherGroup(change, cell.life()) : unquoted(change, cell);
    }
    if (quoted.equals(Life.NEXT) && !step.row().isDeleted()) {
      return withinOneLife(change);
    }
    if (quoted.equals(Life.NEXT) || quoted.equals(Life.ANY)) {
      return quoting(Life.ANY, cell, change);
    }
    Life life = life();
    boolean isOver =
        life != null && (step.row().isDeleted() ? !quoted.isAfter(life) : life.isAfter(quoted));
    boolean isReplaced =
        cell.latest() != null && cell.life() != null && cell.life().isAfter(quoted);
    // A takedown outlasts its life, so its own source's later word on it must count too.
    boolean mayLift = cell.life() != null && cell.latest() != null && mayBeATakedown(cell);
    boolean mayHide = Overtaking.isUrgent(step.configuration(), change.stated());
    boolean loses = (isOver || isReplaced) && !mayHide && (isReplaced || !mayLift);
    Decision aside = new EndedLives(step, cell).decide(change, quoted, loses, lost(cell));
    if (aside != null || loses) {
      return requireNonNullElse(aside, lost(cell));
    }
    if (isReplaced || (isOver && cell.life() == null && cell.latest() != null)) {
      // The cell keeps its life, so that no word of the older one lifts a later takedown.
      return withinOneLife(change);
    }
    // Each life may start its versions again.
    boolean isLater = cell.life() != null && quoted.isAfter(cell.life());
    boolean isFirst = isLater || (cell.latest() == null && life != null && !isOver);
    Decision decision = quoting(quoted, isFirst ? withoutBar(cell, change, quoted) : cell, change);
    Row row = decision.row();
    if (row == null) {
      return decision;
    }
    Lives after = new Lives(step.on(row));
    Cell written = row.cell(cell.group());
    Outcome outcome = after.isOfNextItem(written) ? Outcome.APPLIED : decision.outcome();
    Version version =
        outcome == Outcome.DELETED || !row.isDeleted() || written.latest() == null
            ? decision.version()
            : written.latest();
    return step.changed(outcome, requireNonNull(version), after.settled(written));
  }

  private Decision quoting(Life quoted, Cell cell, Change change) {
    Cell open = cell.waitsForNextLife() ? cell.withOwed(null) : cell;
    Decision decision =
        new Lives(step.on(step.row().with(open.withLife(quoted)))).withinOneLife(change);
    Row row = decision.row();
    return row == null ? decision : with(decision, withLife(row, cell.group(), quoted));
  }

  /** The cell as a later life finds it. A takedown in it goes on binding, from beside it. */
  private Cell withoutBar(Cell cell, Change change, Life quoted) {
    boolean hides = step.groupOf(cell).hides(step.valueOf(cell));
    if (change.stated() instanceof Change.Withhold
        || (hides && !(change.stated() instanceof Change.Versioned))) {
      return cell;
    }
    Marks marks =
        new EndedLives(step, cell)
            .setAside(quoted)
            .lasting()
            .withVersions(null, cell.highestShown());
    return new Cell(cell.group(), cell.changedAt(), null, null, false, 0, null, marks);
  }

  private Decision unquoted(Change change, Cell cell) {
    Version line = versionOfLine(change);
    boolean waits =
        isOfNextItem(cell)
            && !(change.stated() instanceof Change.Correct)
            && (step.row().isDeleted() || !(change instanceof Change.Expect));
    boolean mayHide = waits && Overtaking.isUrgent(step.configuration(), change.stated());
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
    if (line != null && refused != null && isAboveFloor(line, cell) && !line.isAfter(refused)) {
      return step.row().isDeleted()
          ? lost(cell)
          : Decision.invalid(
              "version "
                  + refused
                  + " was answered \"deleted\" before this id was used again. If this write is for"
                  + " the new item, give it the item's \"life\", or a higher version");
    }
    Decision decision = withinOneLife(change);
    if (decision.outcome() == Outcome.DELETED && decision.row() == null) {
      return refused(decision, cell, line);
    }
    Row row = decision.row();
    return row == null || cell.life() == null || waits || row.cell(cell.group()).life() == null
        ? decision
        : Objects.equals(row.cell(cell.group()).version(), cell.version())
            ? decision
            : with(decision, withLife(row, cell.group(), null));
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
    return with(deleted, row.with(floor.withMarks(marks).at(step.sequence())));
  }

  /** That of a write that may come late, and that nothing but its version orders; else null. */
  private static @Nullable Version versionOfLine(Change change) {
    if (change instanceof Change.Placed placed && placed.place().hasSource()) {
      return null;
    }
    return switch (change.stated()) {
      case Change.Fetched reply -> reply.announced();
      case Change.Put _, Change.Amend _, Change.Announce _ ->
          ((Change.Versioned) change.stated()).version();
      default -> null;
    };
  }

  private static boolean isBlindEdit(Change change) {
    return change instanceof Change.Add
        || change instanceof Change.Patch
        || change instanceof Change.AsOf;
  }

  private boolean isAboveFloor(Version version, Cell cell) {
    return version.isAfter(Version.max(new SourceRules(step, cell).bar(), cell.owed()));
  }

  private Decision lost(Cell cell) {
    return step.row().isDeleted()
        ? Decision.unchanged(Outcome.DELETED, step.row().deletedAt())
        : Decision.unchanged(Outcome.SUPERSEDED, cell.latest());
  }

  private Decision withinOneLife(Change change) {
    return EndedLives.afterWrite(step, change.group(), new WriteRules(step).decideInPlace(change));
  }

  /** Whether the owner's cell is now at the change's version. */
  private static boolean isPresent(Change change, Decision decision) {
    return switch (decision.outcome()) {
      case APPLIED -> !change.deletes() || requireNonNull(decision.row()).isDeleted();
      case DUPLICATE -> !change.deletes();
      case SUPERSEDED ->
          change instanceof Change.Put row && row.version().equals(decision.version());
      default -> false;
    };
  }

  private Row rowAfter(Decision decision) {
    return requireNonNullElse(decision.row(), step.row());
  }

  private Row withLife(Row row, int group, @Nullable Life life) {
    Cell cell = row.cell(group);
    if (Objects.equals(cell.life(), life)) {
      return row;
    }
    Cell touched =
        cell.changedAt() == step.sequence() ? cell : new SourceRules(step, cell).touched();
    return row.with(touched.withLife(life));
  }

  private Decision with(Decision decision, Row row) {
    return step.changed(
        decision.outcome(), requireNonNullElse(decision.version(), Version.of(0)), row);
  }
}
