package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Lineage;
import io.freshet.model.LogEvent;
import io.freshet.model.Marks;
import io.freshet.model.Row;
import io.freshet.model.Sent;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.rules.WriteRules.Decision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Topics have no order among each other, so a group's row for an id's next item may come before
 * that item's creation, or before the old item's delete. A row that its database made after the
 * delete is not the old item's. It waits on the tombstone, and the next item starts with it.
 *
 * <p>A snapshot's row that its connector sent before the delete goes with the old item, since the
 * stream has yet to bring any row of the next. One that is staged already, and ahead of its stream,
 * stays until that stream shows whose it is.
 *
 * @param deleteSent that of the delete against which rows are judged
 */
public record EarlyRows(Step step, Sent deleteSent) {
  /** Staging gives this reason to an event that {@linkplain LogEvent#needsOrder needs an order}. */
  public static final String UNORDERED =
      "the database's log does not order an item's delete and its row of another table";

  EarlyRows(Step step) {
    this(step, step.row().cell(step.configuration().owner()).marks().lineage().sent());
  }

  /**
   * Whether the database made an event before it deleted the item, and the group, which is not the
   * owner, has had nothing since.
   *
   * @param change null if the event cannot be read
   */
  public static boolean wentWithItsItem(
      Configuration configuration,
      Row row,
      int group,
      Change.@Nullable Place made,
      Sent sent,
      @Nullable Change change) {
    Cell cell = row.cell(group);
    GroupSpec spec = configuration.group(group);
    if (cell.changedAt() == 0
        || cell.latest() != null
        || spec == null
        || (change == null && configuration.isJudged(spec))
        || (configuration.outlastsItsItem(spec)
            && !(change instanceof Change.Valued value && approves(spec, value.fields())))
        || group == configuration.owner()) {
      return false;
    }
    // A truncation sets that mark too, but only a delete leaves a cell that has nothing.
    Marks owner = row.cell(configuration.owner()).marks();
    return precedes(made, owner.lastDelete())
        || (made != null
            && made.sourcePosition() == 0
            && sent.isAtOrBefore(owner.lineage().sent()));
  }

  /**
   * Whether the cell has a snapshot's row that may be from after the owner's last delete, or one at
   * that very position.
   */
  public static boolean isUnordered(Cell cell, Cell owner) {
    Change.Place row = cell.marks().valueAt();
    Change.Place delete = owner.marks().lastDelete();
    if (delete == null || !cell.hasRow() || row == null || !row.hasSource()) {
      return false;
    }
    return row.sourcePosition() == 0
        ? Math.max(row.latestMillis(), LogOrder.aheadUntil(cell)) >= delete.sourceMillis()
        : row.sourcePosition() == delete.sourcePosition();
  }

  /** A takedown outlasts its item. What lets an item be served must not. */
  private static boolean approves(GroupSpec group, Fields value) {
    return group.required() && !group.hides(value);
  }

  private static boolean precedes(Change.@Nullable Place made, Change.@Nullable Place delete) {
    return delete != null
        && made != null
        && delete.followsInLogOrTime(made)
        && !mayFollow(made, delete);
  }

  /** Whether a tombstone's cell is known to have approved the deleted item, and no later one. */
  boolean approvedDeletedItem(Cell cell) {
    GroupSpec group = step.configuration().group(cell.group());
    return step.edition().isSince05()
        && group != null
        && cell.hasRow()
        && cell.owed() == null
        && isFromBefore(cell, lastDelete())
        && approves(group, step.valueOf(cell))
        && !step.hidAtLastChange(cell);
  }

  /** Whether this step's tombstone takes the change, for the sake of the next item. */
  boolean takes(Change change) {
    Cell cell = step.row().cell(change.group());
    // A line with no place is answered "deleted" for good, so it must not replace an early row.
    boolean mayChangeOne = step.place() != null || !(change instanceof Change.Versioned);
    return new Lives(step).isOfNextItem(cell)
        || (mayChangeOne && waits(cell))
        || (isStated(cell) && follows(step.place(), lastDelete()));
  }

  /** Whether a tombstone's cell is for the next item. */
  boolean waits(Cell cell) {
    return outlasts(cell, lastDelete());
  }

  /** The tombstone that this step's delete has made of its row, with the row's early cells. */
  Row keptOn(Row tombstone) {
    Row row = tombstone;
    for (Cell cell : step.row().cells()) {
      row = outlasts(cell, step.place()) ? row.with(step.carriedOver(cell)) : row;
    }
    return row;
  }

  /**
   * The row of an item whose creation has overtaken this step's delete. It is left as that delete
   * would have left it, so the old item's rows end, and those that are still on their way lose.
   */
  Row withoutEarlierRows() {
    Tombstones tombstones = new Tombstones(step);
    Row row = tombstones.withFloors();
    for (Cell cell : step.row().cells()) {
      if (isStated(cell)
          && !tombstones.isKept(cell)
          && isFromBefore(cell, step.place())
          && !outlasts(cell, step.place())) {
        row = new Inheritance(step).without(cell, row);
      }
    }
    return row;
  }

  /** Ends a row that outlasted a delete, once its stream has dated it before that. */
  Decision settled(int group, Decision streamed) {
    Cell before = step.row().cell(group);
    Row row = requireNonNull(streamed.row());
    Cell cell = row.cell(group);
    boolean wasTheOldItems =
        (LogOrder.aheadUntil(before) != 0 || precedes(before.marks().valueAt(), lastDelete()))
            && (wasSentAsDelete(lastDelete()) || precedesSentDelete(cell.marks().valueAt()))
            && isStated(cell)
            && cell.hasRow()
            && !new Tombstones(step).isKept(cell)
            && isFromBefore(cell, lastDelete())
            && !outlasts(cell, lastDelete());
    return wasTheOldItems
        ? step.changed(
            streamed.outcome(),
            requireNonNull(streamed.version()),
            new Inheritance(step).without(cell, row))
        : streamed;
  }

  /** A later truncation leaves the same mark, and ends no other table's row. */
  private boolean wasSentAsDelete(Change.@Nullable Place mark) {
    return mark != null
        && mark.sourcePosition() <= deleteSent.position()
        && mark.sourceMillis() <= deleteSent.millis() + LogOrder.CLOCKS_MILLIS;
  }

  /** This holds even if a truncation, or a delete that a life implied, has replaced the mark. */
  private boolean precedesSentDelete(Change.@Nullable Place change) {
    return change != null
        && change.sourcePosition() != 0
        && change.sourcePosition() < deleteSent.position()
        && change.sourceMillis() <= deleteSent.millis();
  }

  /** The row as this step's delete must see it: no early cell was inherited from the old item. */
  Row forDelete() {
    Row row = step.row();
    Cell owner = row.cell(step.configuration().owner());
    Marks marks = owner.marks();
    List<Marks.Inherited> old =
        marks.inherited().stream()
            .filter(value -> !outlasts(row.cell(value.group()), step.place()))
            .toList();
    return old.equals(marks.inherited())
        ? row
        : row.with(owner.withMarks(marks.withInherited(old)));
  }

  private boolean outlasts(Cell cell, Change.@Nullable Place delete) {
    // Even a removal, or a late copy of the value before it would pass for that life's first.
    if (step.edition().isSince06()
        && cell.version() != null
        && cell.namedLife() != null
        && new Lives(step).isOfNextItem(cell)) {
      return isStated(cell);
    }
    // It may have been served, and may be the next item's. To end it would let a read go back.
    boolean mayBeReadLater =
        delete != null
            && delete.sourcePosition() != 0
            && delete.sourceMillis() < LogOrder.aheadUntil(cell);
    return (mayBeReadLater
            || (follows(madeAt(cell, delete), delete) && !wasSentBefore(cell, delete))
            || new Lives(step).isOfNextItem(cell))
        && (cell.hasRow() || cell.owed() != null)
        && isStated(cell);
  }

  private boolean isFromBefore(Cell cell, Change.@Nullable Place delete) {
    return precedes(madeAt(cell, delete), delete) || wasSentBefore(cell, delete);
  }

  /** The delete may be a copy. The row's own stream has then passed it, and brings nothing new. */
  private boolean wasSentBefore(Cell cell, Change.@Nullable Place delete) {
    Change.Place row = cell.marks().valueAt();
    Lineage.Logged last = cell.marks().lineage().logged();
    return row != null
        && cell.marks().lineage().sent().isAtOrBefore(deleteSent)
        && !(last.position() != 0 && mayFollow(row.madeAt(last.millis(), last.position()), delete));
  }

  /** Where a time is in whole seconds, a snapshot's position shows that a delete came later. */
  private Change.@Nullable Place madeAt(Cell cell, Change.@Nullable Place delete) {
    Change.Place row = cell.marks().valueAt();
    long snapshot = cell.marks().lineage().logged().snapshot();
    return step.edition().isSince05()
            && row != null
            && delete != null
            && row.sourcePosition() == 0
            && (row.hasRoundedTime() || delete.hasRoundedTime())
            && snapshot != 0
            && snapshot < delete.sourcePosition()
        ? LogOrder.inLog(row, snapshot)
        : row;
  }

  private boolean follows(Change.@Nullable Place event, Change.@Nullable Place delete) {
    return (event != null && event.followsInLogOrTime(delete))
        || (step.edition().isSince05() && mayFollow(event, delete));
  }

  /** In doubt a row stays. If it was the old item's, its own delete will end it. */
  private static boolean mayFollow(Change.@Nullable Place row, Change.@Nullable Place delete) {
    if (row == null || delete == null || delete.sourceMillis() == 0) {
      return false;
    }
    long earlier = delete.sourceMillis() - row.sourceMillis();
    if (row.sourcePosition() == 0) {
      return earlier < (row.hasRoundedTime() ? 1000 : 1);
    }
    return row.sourcePosition() >= delete.sourcePosition()
        && earlier <= (row.hasRoundedTime() ? LogOrder.LONGEST_STATEMENT_MILLIS : 0);
  }

  private Change.@Nullable Place lastDelete() {
    return step.row().cell(step.configuration().owner()).marks().lastDelete();
  }

  private boolean isStated(Cell cell) {
    GroupSpec group = step.configuration().group(cell.group());
    return group != null && new Tombstones(step).isStated(group);
  }
}
