package io.freshet.sources.kafka.rows;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Row;
import io.freshet.sources.kafka.decode.ReadEvent;
import io.freshet.sources.kafka.decode.ReadEvent.Trait;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.support.Target;
import io.freshet.staging.rules.LogOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Under PostgreSQL's deferrable keys, two rows may share a key within a transaction. A renumbering
 * then sends a row's insert under its new key before the delete of the row that had that key. So an
 * insert that finds its key taken waits for that delete, and is staged in its place. One thread
 * uses it.
 */
public final class SharedKeys {
  /** After lost changes the key may be a stale row's, whose sweep waits for this insert. */
  private static final Duration LONGEST_STALL = Duration.ofSeconds(15);

  private record Waiting(Reading insert, long sinceNanos) {}

  private final Map<Target, Waiting> inserts = new LinkedHashMap<>();
  private long newestMillis;

  private static boolean takesAKey(Reading reading) {
    return reading.change() != null
        && reading.event() instanceof ReadEvent read
        && read.event().keyChanged()
        && read.isCreation()
        && !read.is(Trait.ID_OUTSIDE_KEY)
        && read.log() != null
        && read.log().images() == null;
  }

  /** Those whose rows {@link #passed} needs. Staging must have all that has passed before. */
  public static List<Target> toRead(List<Reading> readings) {
    return readings.stream()
        .filter(SharedKeys::takesAKey)
        .map(each -> requireNonNull(each.target()))
        .toList();
  }

  /** The readings to stage now, of these and of earlier ones. */
  public List<Reading> passed(List<Reading> readings, Map<Target, Row> stored, long nowNanos) {
    if (inserts.isEmpty() && stored.isEmpty()) {
      return readings;
    }
    List<Reading> passed = new ArrayList<>(readings.size());
    Map<Target, Boolean> taken = new HashMap<>();
    for (Reading reading : readings) {
      Target target = reading.target();
      ReadEvent event = (ReadEvent) reading.event();
      newestMillis = Math.max(newestMillis, event.inStream().sourceMillis());
      if (target == null) {
        passed.add(reading);
        continue;
      }
      Waiting before = inserts.remove(target);
      if (before != null && freesTheKeyFor(event, (ReadEvent) before.insert().event())) {
        passed.add(before.insert().with(((ReadEvent) before.insert().event()).justAfter(event)));
        taken.put(target, true);
        continue;
      }
      if (before != null) {
        passed.add(before.insert());
      }
      Boolean wasTaken =
          taken.put(target, !event.is(Trait.PRECEDES_TOMBSTONE) && !event.is(Trait.LONE_TOMBSTONE));
      if (takesAKey(reading)
          && (wasTaken != null
              ? wasTaken
              : hasEarlierRow(
                  requireNonNull(stored.get(target)).cell(target.group()), event.inStream()))) {
        inserts.put(target, new Waiting(reading, nowNanos));
      } else {
        passed.add(reading);
      }
    }
    return passed;
  }

  private static boolean freesTheKeyFor(ReadEvent delete, ReadEvent insert) {
    return delete.is(Trait.PRECEDES_TOMBSTONE)
        && delete.event().keyChanged()
        && delete.transaction().equals(insert.transaction())
        && delete.inStream().wasMadeAfter(insert.inStream());
  }

  private static boolean hasEarlierRow(Cell cell, Change.Place insert) {
    return cell.hasRow()
        && cell.owed() == null
        && insert.wasMadeAfter(cell.marks().valueAt())
        && insert.sourceMillis() >= LogOrder.aheadUntil(cell);
  }

  /**
   * The inserts whose keys no delete has freed in time.
   *
   * @param readUpToNanos all that the topics held at this time has been given to {@link #passed}
   */
  public List<Reading> overdue(long readUpToNanos) {
    List<Waiting> overdue =
        inserts.values().stream()
            .filter(each -> readUpToNanos - each.sinceNanos() >= patienceFor(each).toNanos())
            .toList();
    overdue.forEach(each -> inserts.remove(each.insert().target()));
    return overdue.stream().map(Waiting::insert).toList();
  }

  /** The delete must come, unless it was lost. Only a later change shows that. */
  private Duration patienceFor(Waiting waiting) {
    ReadEvent insert = (ReadEvent) waiting.insert().event();
    return newestMillis > insert.inStream().sourceMillis() || insert.event().followsAHole()
        ? MovedRows.GRACE
        : LONGEST_STALL;
  }

  public boolean hasWaiting(Target row) {
    return inserts.containsKey(row);
  }

  public List<Reading> waiting() {
    return inserts.values().stream().map(Waiting::insert).toList();
  }
}
