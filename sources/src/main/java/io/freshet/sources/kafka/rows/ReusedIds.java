package io.freshet.sources.kafka.rows;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Row;
import io.freshet.sources.kafka.decode.ReadEvent;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Target;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the inserts whose ids are in use, and which must therefore wait for nameless deletes. */
public final class ReusedIds {
  private ReusedIds() {}

  /** A row whose key changes is the same item still. */
  public static boolean isInsert(Reading reading) {
    return reading.event() instanceof ReadEvent read
        && read.isCreation()
        && !read.event().keyChanged()
        && reading.target() != null;
  }

  /** Gives their indexes. Staging must have every earlier event by now. */
  public static List<Integer> among(Context context, List<Reading> readings)
      throws InterruptedException {
    Map<Target, Row> rows =
        Target.read(
            context, readings.stream().filter(ReusedIds::isInsert).map(Reading::target).toList());
    Set<Target> seen = new HashSet<>();
    List<Integer> indexes = new ArrayList<>();
    for (int i = 0; i < readings.size(); i++) {
      Reading reading = readings.get(i);
      Target target = reading.target();
      boolean isRepeated = !seen.add(target);
      if (target != null && isInsert(reading)) {
        Cell cell = requireNonNull(rows.get(target)).cell(target.group());
        if ((isRepeated || cell.latest() != null) && !isReadAgain(reading, cell)) {
          indexes.add(i);
        }
      }
    }
    return indexes;
  }

  /**
   * Each wait costs a reading of a partition, so a second reading must not wait at every insert.
   */
  private static boolean isReadAgain(Reading insert, Cell cell) {
    Change.Place place = requireNonNull(insert.event().inStream());
    Change.Place value = cell.marks().valueAt();
    if (value == null && cell.latest() != null) {
      return insert.change() instanceof Change.Versioned row
          && !row.version().isAfter(cell.latest());
    }
    return place.isAtOrBefore(value) || place.isBefore(cell.marks().lastDelete());
  }
}
