package io.freshet.sources.kafka.rows;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.LogEvent;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.sources.kafka.decode.EventReader;
import io.freshet.sources.kafka.decode.ReadEvent;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.support.Target;
import io.freshet.staging.rules.LogOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A snapshot may be ahead of the stream, so the changes that follow one of its rows may be older.
 * They wait here until the stream shows which they are. If it reaches the row's content, they lose
 * to that. If it passes the time of the row's reading, they are staged in their order.
 *
 * <p>The topic is their store: no offset is committed past them, and what finds no room here is
 * read again. One thread uses it.
 */
public final class BehindSnapshot {
  public static final String WORK =
      "changes that may be older than a snapshot's rows wait until Debezium sends a later one to their partition."
          + " If it has sent every change, resume the source";

  /** After a change that is only narrowly later, the stream has so long to bring more. */
  private static final Duration GRACE = Duration.ofSeconds(20);

  private static final Duration USUAL_WAIT = Duration.ofSeconds(3);

  private record TableInStream(int table, long stream) {
    static TableInStream of(Change.Place place) {
      return new TableInStream(place.table(), place.stream());
    }
  }

  private final EventReader reader;
  private final long maxBytes;
  private final Predicate<Reading> hides;
  private final Map<Target, WaitingChanges> rows = new LinkedHashMap<>();

  /** The latest time of the changes since the last snapshot. */
  private final Map<TableInStream, Long> reached = new HashMap<>();

  /** When its partition was first seen narrowly past the row's reading. */
  private final Map<Target, Long> seemedPassedAt = new HashMap<>();

  /** When each row's changes were first found waiting. */
  private final Map<Target, Long> waitingSince = new HashMap<>();

  /** The stream has reached these rows, by changes that staging may not have yet. */
  private final Set<Target> overtaken = new HashSet<>();

  private final List<Reading> skipped = new ArrayList<>();
  private long bytes;
  private boolean skipsOtherRows;

  public BehindSnapshot(EventReader reader, long maxBytes, Predicate<Reading> hides) {
    this.hides = hides;
    this.reader = reader;
    this.maxBytes = maxBytes;
  }

  /** Splits them where staging must first say whether a snapshot has changed a row. */
  public static List<List<Reading>> parts(List<Reading> readings) {
    List<List<Reading>> parts = new ArrayList<>();
    Set<Target> copied = new HashSet<>();
    int from = 0;
    for (int i = 0; i < readings.size(); i++) {
      Reading reading = readings.get(i);
      if (aheadUntil(reading) != 0) {
        copied.add(reading.target());
      } else if (mayBeBehind(reading) && copied.contains(reading.target())) {
        parts.add(readings.subList(from, i));
        from = i;
        copied.clear();
      }
    }
    parts.add(readings.subList(from, readings.size()));
    return parts;
  }

  /** Says that staging has all that has passed, except for some changes of these rows. */
  public void noteStagedBut(Predicate<Target> isKeptBack) {
    overtaken.removeIf(isKeptBack.negate());
  }

  /** Those whose rows {@link #passed} needs. Staging must have all that has passed before. */
  public List<Target> toRead(List<Reading> readings) {
    return readings.stream()
        .filter(BehindSnapshot::mayBeBehind)
        .map(reading -> requireNonNull(reading.target()))
        .filter(target -> !skipsOtherRows || rows.containsKey(target))
        .toList();
  }

  /** Whether it is ahead of the stream, or may be behind a row that is. */
  public static boolean concerns(Reading reading) {
    return aheadUntil(reading) != 0 || mayBeBehind(reading);
  }

  private static long aheadUntil(Reading reading) {
    LogEvent log = reading.event().log();
    return log == null ? 0 : log.aheadUntil();
  }

  private static boolean mayBeBehind(Reading reading) {
    return reading.event() instanceof ReadEvent read
        && read.inStream().sourceMillis() < read.event().past().snapshot()
        && read.inStream().sourcePosition() != 0
        && reading.target() != null;
  }

  /** Whether every event has passed, so that its offset may be committed. */
  public boolean isEmpty() {
    return rows.isEmpty() && !skipsOtherRows;
  }

  public boolean hasWaiting(Target row) {
    return rows.containsKey(row);
  }

  public List<Reading> waiting() {
    return rows.values().stream().flatMap(row -> row.inOrder().stream()).toList();
  }

  /**
   * Whether the wait of its row has outlasted the usual one, which ends with the next few polls.
   */
  public boolean isLate(Reading waiting, long nowNanos) {
    return nowNanos - waitingSince.computeIfAbsent(requireNonNull(waiting.target()), _ -> nowNanos)
        >= USUAL_WAIT.toNanos();
  }

  /** What has found no room since the last call. */
  public List<Reading> takeSkipped() {
    List<Reading> taken = List.copyOf(skipped);
    skipped.clear();
    return taken;
  }

  /** Whether there is room again for what was skipped. */
  public boolean mustReadAgain() {
    return rows.isEmpty() && skipsOtherRows;
  }

  /** The readings to stage now, of one of the {@link #parts} and of earlier ones. */
  public List<Reading> passed(List<Reading> readings, Map<Target, Row> stored) {
    List<Reading> passed = new ArrayList<>(readings.size());
    for (Reading reading : readings) {
      noteTime(reading);
      Target target =
          stored.isEmpty() && overtaken.isEmpty() && isEmpty() ? null : reading.target();
      if (skipsOtherRows && !rows.containsKey(target)) {
        skipped.add(reading);
        continue;
      }
      Row row = mayBeBehind(reading) && !overtaken.contains(target) ? stored.get(target) : null;
      if (target == null) {
        passed.add(reading);
      } else if (row == null) {
        pass(reading, target, passed);
      } else if (take(reading, target, row.cell(target.group()), passed)) {
        overtaken.add(target);
      }
    }
    return passed;
  }

  /**
   * Says whether it has just run out of room. From then on it takes only the events of rows that
   * wait, so the reader must come back to where it is now.
   */
  public boolean beginsToSkip() {
    boolean begins = !skipsOtherRows && bytes > maxBytes;
    skipsOtherRows |= begins;
    return begins;
  }

  private void noteTime(Reading reading) {
    Change.Place place = requireNonNull(reading.event().inStream());
    if (place.sourcePosition() != 0) {
      reached.merge(TableInStream.of(place), place.sourceMillis(), Math::max);
    } else if (aheadUntil(reading) != 0) {
      reached.remove(TableInStream.of(place));
    }
  }

  /** Says whether the stream has reached or passed the cell. */
  private boolean take(Reading reading, Target target, Cell cell, List<Reading> passed) {
    ReadEvent event = (ReadEvent) reading.event();
    long until = LogOrder.aheadUntil(cell);
    if (requireNonNull(event.orderIn(cell)).wasSeen()
        || (event.inStream().sourceMillis() < until && reading.change() == null)) {
      passed.add(reading);
      return false;
    }
    boolean isLater = event.inStream().sourceMillis() >= until;
    Change oldRow = isLater || rows.containsKey(target) ? null : reader.oldRowOf(event.event());
    if (isLater || WaitingChanges.isContentOf(cell, oldRow)) {
      pass(reading, target, passed);
      return true;
    }
    WaitingChanges waiting =
        rows.computeIfAbsent(
            target, _ -> new WaitingChanges(needsProof(event, oldRow != null, target, cell)));
    bytes += waiting.add(reading, until);
    seemedPassedAt.remove(target);
    if (!waiting.endIn(cell)) {
      return false;
    }
    passed.addAll(waiting.overtakingThem(cell));
    passed.addAll(release(target));
    return true;
  }

  /**
   * Whether silence must not end the wait that this change begins. If the change found another row
   * than the snapshot's, the stream still owes that. And a guess never lifts a takedown.
   */
  private boolean needsProof(ReadEvent first, boolean showsOldRow, Target target, Cell cell) {
    Fields copied = cell.valueOrEmpty(_ -> Fields.EMPTY);
    return ((showsOldRow || first.isCreation()) && !first.event().followsAHole())
        || !cell.hasRow()
        || hides.test(
            Reading.of(first, new Change.Put(target.id(), target.group(), Version.of(1), copied)));
  }

  /** What waits goes first, unless this is another row that is ahead of it. */
  private void pass(Reading reading, Target target, List<Reading> passed) {
    if (aheadUntil(reading) != 0) {
      overtaken.remove(target);
    } else if (rows.containsKey(target)) {
      passed.addAll(release(target));
    }
    passed.add(reading);
  }

  /**
   * The changes whose row's content can no longer come, since the stream has passed its reading.
   * Only the row's own partition shows that: Connect may have crashed between two partitions.
   *
   * @param readUpToNanos all that the topics held at this time has been given to {@link #passed}
   * @param isSilent whether Debezium seems to have sent every change of its database
   */
  public List<Reading> overdue(long nowNanos, long readUpToNanos, boolean isSilent) {
    List<Reading> passed = new ArrayList<>();
    for (Target target : List.copyOf(rows.keySet())) {
      WaitingChanges waiting = requireNonNull(rows.get(target));
      long millis = reached.getOrDefault(TableInStream.of(waiting.place()), 0L);
      if (millis >= waiting.until() + LogOrder.CLOCKS_MILLIS
          || (isSilent && !waiting.needsProof)
          || (millis >= waiting.until()
              && readUpToNanos - seemedPassedAt.computeIfAbsent(target, _ -> nowNanos)
                  >= GRACE.toNanos())) {
        passed.addAll(release(target));
      }
    }
    return passed;
  }

  /** The time of the database's that ends every wait. */
  public long nextEnd() {
    return rows.values().stream().mapToLong(WaitingChanges::until).max().orElse(0)
        + LogOrder.CLOCKS_MILLIS;
  }

  /** Says that every partition has brought its changes up to this time. */
  public void noteReached(long millis) {
    rows.values().forEach(row -> reached.merge(TableInStream.of(row.place()), millis, Math::max));
  }

  private List<Reading> release(Target target) {
    WaitingChanges waiting = requireNonNull(rows.remove(target));
    seemedPassedAt.remove(target);
    waitingSince.remove(target);
    bytes -= waiting.bytes();
    return waiting.inOrder();
  }
}
