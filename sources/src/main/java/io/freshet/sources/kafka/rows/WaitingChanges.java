package io.freshet.sources.kafka.rows;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.sources.kafka.decode.ReadEvent;
import io.freshet.sources.stream.Reading;
import io.freshet.staging.rules.FieldEdits;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One row's changes that wait {@linkplain BehindSnapshot behind a snapshot}. Those that a later one
 * replaces whole are left out, so a row that changes often takes no more room than another.
 */
final class WaitingChanges {
  private final List<Reading> readings = new ArrayList<>();
  private long until;

  /** Whether they wait on, however long Debezium is silent. */
  final boolean needsProof;

  WaitingChanges(boolean needsProof) {
    this.needsProof = needsProof;
  }

  /** Whether a row is the one that the cell holds, or is missing like it. */
  static boolean isContentOf(Cell cell, @Nullable Change row) {
    if (row == null || isRemoval(row)) {
      return row != null && !cell.hasRow();
    }
    return cell.hasRow() && row instanceof Change.Put put && put.fields().equals(cell.fields());
  }

  /** Gives the bytes by which they have grown. */
  long add(Reading reading, long aheadUntil) {
    long before = bytes();
    // Staging must learn the row's latest time and position, or a copy would pass for new.
    readings.removeIf(earlier ->
        placeOf(reading).wasMadeAfter(placeOf(earlier))
            && replaces(reading, requireNonNull(earlier.change())));
    readings.add(reading);
    until = aheadUntil;
    return bytes() - before;
  }

  private static boolean replaces(Reading later, Change earlier) {
    if (isRemoval(requireNonNull(later.change()))) {
      return true;
    }
    return (earlier instanceof Change.Put || earlier instanceof Change.Amend)
        && later.change() instanceof Change.Valued value
        && ((ReadEvent) later.event()).unsure().fields().isEmpty()
        && keptBy(earlier).containsAll(keptBy(value));
  }

  /** The fields that it leaves as they were. */
  private static List<Integer> keptBy(Change change) {
    if (!(change instanceof Change.Amend amend)) {
      return List.of();
    }
    @Nullable Object[] values = amend.fields().toArray(0);
    return IntStream.range(0, values.length)
        .filter(field -> values[field] == Fields.Marker.KEEP)
        .boxed()
        .toList();
  }

  private static boolean isRemoval(Change change) {
    return change.deletes() || change instanceof Change.Remove;
  }

  /** Whether they have brought the row to what the cell holds. */
  boolean endIn(Cell cell) {
    return isContentOf(cell, outcomeOn(cell));
  }

  /** The last of them, as a change that needs none of the others. */
  private Change outcomeOn(Cell cell) {
    Fields fields = cell.valueOrEmpty(_ -> Fields.EMPTY);
    for (Reading reading : readings) {
      if (reading.change() instanceof Change.Valued value) {
        fields = FieldEdits.amend(fields, value.fields());
      }
    }
    Change last = requireNonNull(readings.getLast().change());
    return last instanceof Change.Valued value && !isRemoval(last)
        ? new Change.Put(last.id(), last.group(), value.version(), fields)
        : last;
  }

  /**
   * What to stage before them, so that they lose. A delete that comes after the next creation ends
   * only the earlier item's other groups.
   */
  List<Reading> overtakingThem(Cell cell) {
    if (readings.size() == 1 || !(outcomeOn(cell) instanceof Change.Put last)) {
      return List.of();
    }
    boolean isNewRow = readings.stream().anyMatch(each -> each.event().isCreation());
    return List.of(Reading.of(readings.getLast().event(), isNewRow ? last.asCreation(null) : last));
  }

  List<Reading> inOrder() {
    return readings;
  }

  /** A change of this time, or a later one, is newer than the snapshot's row. */
  long until() {
    return until;
  }

  Change.Place place() {
    return placeOf(readings.getLast());
  }

  private static Change.Place placeOf(Reading reading) {
    return requireNonNull(reading.event().inStream());
  }

  /** An event is held as it came, and as its change. */
  long bytes() {
    return readings.stream().mapToLong(reading -> 2L * reading.event().bytes()).sum();
  }
}
