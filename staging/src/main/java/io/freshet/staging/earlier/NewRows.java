package io.freshet.staging.earlier;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Marks;
import io.freshet.model.Version;
import io.freshet.model.json.VersionJson;

/** How release 0.4.0 told an old event from one of a row that its source had made anew. */
public final class NewRows {
  private NewRows() {}

  /** Whether the event is of a newer row than the cell's, though its version is no higher. */
  public static boolean startsAgain(
      Cell cell, Change.Place place, Version version, boolean isCreation) {
    Marks marks = cell.marks();
    Version passed = Version.max(cell.statedVersion(), Version.max(marks.absentAt(), cell.owed()));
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
                || (place.isSnapshotAfter(value)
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

  /** Up to release 0.3.0, only Debezium's delete left a version just above its source's. */
  public static boolean wasRemovedWithoutAPlace(Cell cell) {
    Version stated = cell.statedVersion();
    return stated != null
        && stated.part(VersionJson.MAX_SOURCE_PARTS) != 0
        && cell.marks().valueAt() == null
        && cell.marks().lastDelete() == null;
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
