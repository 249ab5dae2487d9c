package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Marks;
import io.freshet.model.Version;
import org.jspecify.annotations.Nullable;

/** Tells an old event from one of a row that its source has made anew, with its versions. */
public final class NewRows {
  private NewRows() {}

  /** Whether the event is of a newer row than the cell's, though its version is no higher. */
  public static boolean startsAgain(
      Cell cell, Change.Place place, Version version, boolean isCreation) {
    Marks marks = cell.marks();
    Version passed = Version.max(stated(cell), Version.max(marks.absentAt(), cell.owed()));
    if (version.isAfter(passed) || (!isCreation && version.equals(cell.owed()))) {
      return false;
    }
    if (wasRemovedWithoutAPlace(cell)) {
      return isCreation || place.hasSource();
    }
    Change.Place value = marks.valueAt();
    // A snapshot's log position may be the slot's old one, so as a version it shows nothing.
    boolean isNewer =
        value != null
            && (place.wasMadeAfter(value)
                || (isSnapshotAfter(place, value)
                    && requireNonNull(passed).part(0) != value.sourcePosition()));
    if (!cell.hasRow()) {
      Change.Place delete = marks.lastDelete();
      return (delete != null && !delete.isBefore(value))
          ? follows(place, delete, isCreation)
          : isNewer;
    }
    if (value == null || !isNewer) {
      return false;
    }
    // Compaction may have taken the delete and the insert. A fetched value may just be ahead.
    return isCreation
        || (!version.equals(cell.sourceVersion())
            && !marks.fetched()
            && place.table() == value.table()
            && !place.liesBefore(value));
  }

  /** A snapshot's row has a time, and no position in the log. */
  static boolean isSnapshotAfter(Change.Place row, Change.Place event) {
    return row.sourcePosition() == 0
        && event.hasSource()
        && event.liesBefore(row)
        && row.sourceMillis() > event.sourceMillis();
  }

  /** Up to release 0.3.0, only Debezium's delete left a version just above its source's. */
  static boolean wasRemovedWithoutAPlace(Cell cell) {
    Version stated = stated(cell);
    return stated != null
        && Tombstones.isJustAbove(stated)
        && cell.marks().valueAt() == null
        && cell.marks().lastDelete() == null;
  }

  private static @Nullable Version stated(Cell cell) {
    return cell.marks().given() != null ? cell.marks().given() : cell.version();
  }

  /**
   * A change of a row's key is a delete and an insert at one position. A snapshot's row has only a
   * time.
   */
  private static boolean follows(Change.Place place, Change.Place delete, boolean isCreation) {
    if (isCreation) {
      return place.wasMadeAfter(delete) || delete.liesBefore(place) || place.isCopyOf(delete);
    }
    return place.wasMadeAfter(delete)
        || (delete.hasSource()
            && delete.liesBefore(place)
            && place.sourceMillis() > delete.sourceMillis());
  }
}
