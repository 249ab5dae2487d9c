package io.freshet.sources.kafka;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.LogEvent;
import io.freshet.model.Row;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.stream.Target;
import io.freshet.staging.rules.FieldEdits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A blocking snapshot is ahead of the stream that it has paused, so the changes that follow its
 * rows may be older than those. No event says which. They wait here until the stream has reached
 * the row's content, and then lose to it. None is dropped: if that content does not come, they are
 * staged in their order. So a wrong guess costs time, and never a change. One thread uses it.
 */
final class BehindSnapshot {
  /** MySQL rounds a snapshot's time down to a second, and the rows are read just after it. */
  static final long DOUBT_MILLIS = 1500;

  /** For a change that is dated before the snapshot. It outlasts a restart of Kafka Connect. */
  private static final long LONG_WAIT_MILLIS = 20_000;

  private static final long SHORT_WAIT_MILLIS = 1500;
  private static final long MAX_BYTES = 16 << 20;

  /** A snapshot's row, and the changes that wait behind it. */
  private static final class Ahead {
    final List<Reading> waiting = new ArrayList<>();
    Fields fields = Fields.EMPTY;
    long madeAt;
    long deadline;
    long bytes;
  }

  private final Map<Target, Ahead> rows = new LinkedHashMap<>();

  /** By partition, the time of the last change that was read. */
  private final Map<Long, Long> reached = new HashMap<>();

  private long bytes;

  /** Those whose rows {@link #passed} needs. Staging must have all that has passed before. */
  static List<Target> toRead(List<Reading> readings) {
    return readings.stream()
        .filter(BehindSnapshot::mayBeBehind)
        .map(reading -> requireNonNull(reading.target()))
        .toList();
  }

  private static boolean mayBeBehind(Reading reading) {
    return reading.change() != null
        && reading.event() instanceof ReadEvent read
        && isChange(reading)
        && read.event().past().snapshot() != 0
        && read.inStream().sourceMillis() < read.event().past().snapshot() + DOUBT_MILLIS;
  }

  private static boolean isChange(Reading reading) {
    LogEvent log = reading.event().log();
    return log != null && !log.isOfSnapshot();
  }

  /** Whether every event has passed, so that its offset may be committed. */
  boolean isEmpty() {
    return rows.isEmpty();
  }

  /** The readings to stage now, these and earlier ones. */
  List<Reading> passed(List<Reading> readings, Map<Target, Row> stored, long nowMillis) {
    if (stored.isEmpty() && rows.isEmpty()) {
      return readings;
    }
    stored.forEach((target, row) -> noteStored(target, row.cell(target.group())));
    List<Reading> passed = new ArrayList<>();
    for (Reading reading : readings) {
      Target target = reading.target();
      Change.Place place = requireNonNull(reading.event().inStream());
      if (isChange(reading)) {
        reached.put(place.stream(), place.sourceMillis());
      }
      if (reading.event().log() != null
          && !isChange(reading)
          && reading.change() instanceof Change.Put row) {
        note(Target.of(row), row.fields(), place);
        passed.add(reading);
      } else if (target != null && rows.containsKey(target)) {
        take(reading, target, stored.get(target), nowMillis, passed);
      } else {
        passed.add(reading);
      }
    }
    boolean isFull = bytes > MAX_BYTES;
    for (Map.Entry<Target, Ahead> row : List.copyOf(rows.entrySet())) {
      if (isFull || hasWaitedEnough(row.getValue(), nowMillis)) {
        passed.addAll(release(row.getKey()));
      }
    }
    return passed;
  }

  private void noteStored(Target target, Cell cell) {
    Change.Place value = cell.marks().valueAt();
    if (value != null && value.sourcePosition() == 0 && cell.hasRow()) {
      note(target, requireNonNull(cell.fields()), value);
    }
  }

  private void note(Target target, Fields fields, Change.Place place) {
    Ahead row = rows.computeIfAbsent(target, _ -> new Ahead());
    row.fields = fields;
    row.madeAt = place.sourceMillis();
  }

  private void take(
      Reading reading, Target target, @Nullable Row stored, long nowMillis, List<Reading> passed) {
    Ahead row = requireNonNull(rows.get(target));
    long madeAt = requireNonNull(reading.event().inStream()).sourceMillis();
    if (stored != null && mayBeBehind(reading) && isCopy(reading, stored.cell(target.group()))) {
      passed.add(reading);
    } else if (mayBeBehind(reading)
        && madeAt < row.madeAt + DOUBT_MILLIS
        && !reaches(reading, row)) {
      row.waiting.add(reading);
      row.deadline = nowMillis + (madeAt < row.madeAt ? LONG_WAIT_MILLIS : SHORT_WAIT_MILLIS);
      long held = reading.event().bytes() + (long) row.fields.bytes().length;
      row.bytes += held;
      bytes += held;
    } else {
      List<Reading> earlier = release(target);
      if (!earlier.isEmpty() && mayBeBehind(reading) && reaches(reading, row)) {
        passed.add(inFrontOf(earlier, reading));
      }
      // They keep their order too, for the case that staging cannot tell that they are older.
      passed.addAll(earlier);
      passed.add(reading);
    }
  }

  private static boolean isCopy(Reading reading, Cell cell) {
    return requireNonNull(reading.event().orderIn(cell)).wasSeen();
  }

  private static boolean reaches(Reading reading, Ahead row) {
    return reading.change() instanceof Change.Amend amend
        ? row.waiting.stream().noneMatch(BehindSnapshot::isWhole)
            && FieldEdits.amend(row.fields, amend.fields()).equals(row.fields)
        : isWhole(reading)
            && reading.change() instanceof Change.Valued value
            && value.fields().equals(row.fields);
  }

  private static boolean isWhole(Reading reading) {
    return reading.change() instanceof Change.Put || reading.change() instanceof Change.Create;
  }

  /** A delete that comes after the next creation ends only the earlier item's other groups. */
  private static Reading inFrontOf(List<Reading> earlier, Reading last) {
    return last.change() instanceof Change.Put put
            && earlier.stream().anyMatch(each -> each.event().isCreation())
        ? Reading.of(last.event(), put.asCreation(null))
        : last;
  }

  private boolean hasWaitedEnough(Ahead row, long nowMillis) {
    if (row.waiting.isEmpty() || nowMillis >= row.deadline) {
      return true;
    }
    long stream = requireNonNull(row.waiting.getLast().event().inStream()).stream();
    return reached.getOrDefault(stream, 0L) >= row.madeAt + DOUBT_MILLIS;
  }

  private List<Reading> release(Target target) {
    Ahead row = requireNonNull(rows.remove(target));
    bytes -= row.bytes;
    return row.waiting;
  }
}
