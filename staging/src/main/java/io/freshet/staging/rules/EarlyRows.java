package io.freshet.staging.rules;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Marks;
import io.freshet.model.Row;
import io.freshet.model.config.GroupSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Topics have no order among each other, so a group's row for an id's next item may come before
 * that item's creation, or before the old item's delete. A row that its database made after the
 * delete is not the old item's. It waits on the tombstone, and the next item starts with it.
 */
record EarlyRows(Step step) {
  /** Whether this step's tombstone takes the change, for the sake of the next item. */
  boolean takes(Change change) {
    Cell cell = step.row().cell(change.group());
    // A line with no place is answered "deleted" for good, so it must not replace an early row.
    boolean mayChangeOne = step.place() != null || !(change instanceof Change.Versioned);
    return (mayChangeOne && waits(cell)) || (isStated(cell) && follows(step.place(), lastDelete()));
  }

  /** Whether a tombstone's cell is for the next item. */
  boolean waits(Cell cell) {
    return outlasts(cell, lastDelete());
  }

  /** The tombstone that this step's delete has made of its row, with the row's early cells. */
  Row keptOn(Row tombstone) {
    Row row = tombstone;
    for (Cell cell : step.row().cells()) {
      row = outlasts(cell, step.place()) ? row.with(cell.at(step.sequence())) : row;
    }
    return row;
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
    return follows(cell.marks().valueAt(), delete)
        && (cell.hasRow() || cell.owed() != null)
        && isStated(cell);
  }

  private static boolean follows(Change.@Nullable Place event, Change.@Nullable Place delete) {
    return event != null && event.followsInLogOrTime(delete);
  }

  private Change.@Nullable Place lastDelete() {
    return step.row().cell(step.configuration().owner()).marks().lastDelete();
  }

  private boolean isStated(Cell cell) {
    GroupSpec group = step.configuration().group(cell.group());
    return group != null && new Tombstones(step).isStated(group);
  }
}
