package io.freshet.sources.kafka.rows;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Life;
import io.freshet.model.LogEvent;
import io.freshet.model.Row;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.kafka.decode.ReadEvent;
import io.freshet.sources.kafka.decode.ReadEvent.Trait;
import io.freshet.sources.kafka.decode.RecordKeys;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.rows.Commit;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.support.Target;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A database logs some updates as a delete and an insert: one of a key column, a move between the
 * partitions of a table, or MySQL's {@code REPLACE}. To stage that delete would end the item's
 * other groups. So a delete that may be such a half waits for its insert, with its item hidden, and
 * is dropped if that comes. So does the removal of a value that may hide its item. The two may be
 * read in either order.
 *
 * <p>They are one update if Debezium's headers pair them, if they name one life, or if they are of
 * one transaction and no id is ever used again. A row that changes its key also changes its
 * partition, so the halves of several such updates may come in any order. One thread uses it.
 */
public final class MovedRows {
  /** The insert has so long to reach its topic, from the last sign of its transaction. */
  static final Duration GRACE = Duration.ofSeconds(2);

  /** How much longer it has, if nothing shows that Debezium has come past the transaction. */
  static final Duration LONGEST_STALL = Duration.ofMinutes(5);

  private static final long PASSED_MILLIS = 60_000;
  private static final Duration LONGEST_PAUSE = Duration.ofMinutes(1);

  /**
   * @param life that of the item which it would end
   * @param mayBeAMove whether it ends an item whose table may be partitioned by another column
   * @param earlier the item's earlier changes that other partitions have brought since
   */
  private record Waiting(
      Reading delete, @Nullable Life life, boolean mayBeAMove, List<Reading> earlier) {
    Stream<Reading> inOrder() {
      return Stream.concat(earlier.stream(), Stream.of(delete));
    }

    ReadEvent event() {
      return (ReadEvent) delete.event();
    }
  }

  private final boolean namesLives;
  private final boolean neverReusesIds;
  private final long maxBytes;
  private final Map<Target, Waiting> deletes = new LinkedHashMap<>();

  /** For the transactions of those deletes, when their last event was read. */
  private final Map<String, Long> heardAt = new HashMap<>();

  /** The same for their first delete that waited. */
  private final Map<String, Long> beganAt = new HashMap<>();

  /** The same for the last time at which their marked end was still to come. */
  private final Map<String, Long> unendedAt = new HashMap<>();

  /** Those that found no room since they were last asked for, and each partition's first such. */
  private final List<Reading> overflow = new ArrayList<>();

  private final Map<Long, Reading> firstOverflown = new HashMap<>();
  private final Set<String> overflown = new HashSet<>();

  /** The transactions whose deletes had no room, and that are over. It outlasts this reader. */
  private final Set<String> ended;

  private final GroupSpec group;
  private final boolean removalMayReveal;
  private final boolean hidesOnlyByList;
  private boolean mustReadAgain;
  private long newestMillis;
  private long bytes;

  public MovedRows(KafkaSettings source, long maxBytes) {
    namesLives = source.namesLives;
    neverReusesIds = source.neverReusesIds;
    this.maxBytes = maxBytes;
    ended = source.endedTransactions;
    group = source.group;
    removalMayReveal = !source.liftedByRemoval.isEmpty();
    hidesOnlyByList = group.hideWhen().keySet().containsAll(source.liftedByRemoval);
  }

  /** Whether it is a delete that an insert may yet show to be half of an update. */
  public boolean mayBeHalf(Reading reading) {
    Change change = reading.change();
    return change != null
        && reading.event() instanceof ReadEvent read
        && read.is(Trait.PRECEDES_TOMBSTONE)
        && (read.is(Trait.KEEPS_ITS_ID)
            || (read.event().keyChanged() && read.is(Trait.ID_OUTSIDE_KEY))
            || (change instanceof Change.Remove && removalMayReveal)
            || (change.deletes() && (namesLives || neverReusesIds)));
  }

  /** Those whose rows {@link #passed} needs. Staging must have all that has passed before. */
  public List<Target> toRead(List<Reading> readings) {
    return readings.stream()
        .filter(this::mayBeHalf)
        .map(each -> requireNonNull(each.target()))
        .toList();
  }

  /** The readings to stage now, of these and of earlier ones. */
  public List<Reading> passed(List<Reading> readings, Map<Target, Row> stored, long nowNanos) {
    if (isEmpty() && stored.isEmpty()) {
      return readings;
    }
    List<Reading> passed = new ArrayList<>(readings.size());
    Map<Target, Life> lives = new HashMap<>();
    Map<Target, Boolean> hiding = new HashMap<>();
    Map<Target, ReadEvent> inserts = new HashMap<>();
    for (Reading reading : readings) {
      ReadEvent event = (ReadEvent) reading.event();
      Target target = reading.target();
      heardAt.replace(commitOf(event), nowNanos);
      newestMillis = Math.max(newestMillis, event.inStream().sourceMillis());
      Waiting known = deletes.get(target);
      if (known != null && isResent(event, known.event())) {
        continue;
      }
      boolean isHalf =
          target != null
              && mayBeHalf(reading)
              && followsItsInsert(
                  event,
                  requireNonNull(stored.get(target)).cell(target.group()),
                  inserts.get(target));
      if (known != null && wasOvertakenBy(known.event(), event)) {
        if (!isHalf && !event.is(Trait.KEEPS_ITS_ID)) {
          known.earlier().add(reading);
          bytes += event.bytes();
        }
        continue;
      }
      Waiting before = target == null ? null : remove(target);
      if (before != null) {
        passed.addAll(before.earlier());
      }
      if (target != null && reading.change() != null && isInsert(event)) {
        inserts.merge(
            target,
            event,
            (one, next) -> one.inStream().wasMadeAfter(next.inStream()) ? one : next);
      }
      if (target != null && event.life() != null) {
        lives.put(target, event.life());
      }
      Boolean hid = target == null ? null : hiding.put(target, mayLeaveHidden(reading));
      if (before != null && areOneUpdate(before, event)) {
        passed.add(reading.with(event.continuing(before.event())));
        continue;
      }
      if (before != null && !before.event().is(Trait.KEEPS_ITS_ID)) {
        passed.add(
            event.is(Trait.UNREAD) ? ReplayedDeletes.keptBack(before.delete()) : before.delete());
      }
      if (target == null || !mayBeHalf(reading)) {
        passed.add(reading);
        continue;
      }
      if (isHalf) {
        continue;
      }
      Cell cell = requireNonNull(stored.get(target)).cell(target.group());
      boolean mayBeStaged = !event.is(Trait.KEEPS_ITS_ID);
      if (mayBeStaged
          && (ended.contains(commitOf(event))
              || (bytes > maxBytes
                  && overflown.size() >= KafkaSettings.MOST_OVERFLOWN
                  && !overflown.contains(commitOf(event)))
              || revealsNothing(reading, hid != null ? hid : mayLeaveHidden(cell)))) {
        passed.add(reading);
      } else if (bytes > maxBytes) {
        if (mayBeStaged) {
          overflow.add(reading);
          firstOverflown.putIfAbsent(event.inStream().stream(), reading);
          overflown.add(commitOf(event));
          heardAt.put(commitOf(event), nowNanos);
          beganAt.putIfAbsent(commitOf(event), nowNanos);
        }
      } else {
        deletes.put(
            target,
            new Waiting(
                reading,
                lives.containsKey(target) ? lives.get(target) : cell.life(),
                mayBeAMove(reading),
                new ArrayList<>()));
        heardAt.put(commitOf(event), nowNanos);
        beganAt.putIfAbsent(commitOf(event), nowNanos);
        bytes += event.bytes();
      }
    }
    return passed;
  }

  /**
   * After a crash, Kafka Connect sends the delete again before its insert, and earlier changes too.
   */
  private static boolean isResent(ReadEvent event, ReadEvent delete) {
    Change.Place place = event.inStream();
    return delete.inStream().liesBefore(place)
        && place.sourcePosition() != 0
        // An insert that waited for the delete is lower too, but was committed later.
        && requireNonNull(event.log()).commit() < delete.inStream().sourcePosition()
        && (delete.inStream().wasMadeAfter(place)
            || (place.isCopyOf(delete.inStream()) && event.is(Trait.PRECEDES_TOMBSTONE)));
  }

  /** Such a change says nothing about the delete, and would end its hold if it were staged. */
  private static boolean wasOvertakenBy(ReadEvent delete, ReadEvent change) {
    Change.Place place = change.inStream();
    return !delete.is(Trait.KEEPS_ITS_ID)
        && place.sourcePosition() != 0
        && place.stream() != delete.inStream().stream()
        && delete.inStream().wasMadeAfter(place);
  }

  private static boolean isInsert(ReadEvent event) {
    return event.log() != null && event.log().kind() == LogEvent.Kind.INSERT;
  }

  /** Without a GTID, the name of a transaction may be that of a connection which has made many. */
  private static String commitOf(ReadEvent event) {
    return event.gtid() != null
        ? event.transaction()
        : event.transaction() + "@" + event.inStream().sourceMillis();
  }

  /** The key of PostgreSQL's partitioned table has the columns that choose a row's partition. */
  private static boolean mayBeAMove(Reading delete) {
    ReadEvent event = (ReadEvent) delete.event();
    return requireNonNull(delete.change()).deletes()
        && requireNonNull(event.log()).images() == null
        && RecordKeys.columns(event.event().key()).size() > 1;
  }

  /** An event that cannot be used, or leaves out what hides, may leave its group pending. */
  private boolean mayLeaveHidden(Reading reading) {
    return !(reading.change() instanceof Change.Valued value)
        || value.fields().unstated() != null
        || mayHide(value.fields());
  }

  /** A value that only waits for its item is known, and that item may be served at any moment. */
  private boolean mayLeaveHidden(Cell cell) {
    return (cell.owed() != null && !cell.waitsForNextLife())
        || (cell.hasRow() && mayHide(cell.valueOrEmpty(_ -> Fields.EMPTY)));
  }

  private boolean mayHide(Fields value) {
    return !hidesOnlyByList || group.hides(value);
  }

  private static boolean revealsNothing(Reading delete, boolean mayHide) {
    return delete.change() instanceof Change.Remove
        && !((ReadEvent) delete.event()).is(Trait.ID_OUTSIDE_KEY)
        && !mayHide;
  }

  private boolean areOneUpdate(Waiting delete, ReadEvent insert) {
    ReadEvent first = delete.event();
    if (!isInsert(insert) || first.inStream().wasMadeAfter(insert.inStream())) {
      return false;
    }
    if (delete.life() != null && insert.life() != null) {
      return delete.life().equals(insert.life());
    }
    boolean isOneTransaction = first.transaction().equals(insert.transaction());
    if (neverReusesIds || removalMayReveal) {
      return isOneTransaction || mayHaveMovedBetween(first, insert);
    }
    return isOneTransaction
        && first.event().keyChanged()
        && insert.inStream().isCopyOf(first.inStream());
  }

  /** Whether the row may have had another key meanwhile, whose events are in another partition. */
  private static boolean mayHaveMovedBetween(ReadEvent delete, ReadEvent insert) {
    byte[] key = delete.event().key();
    return insert.inStream().wasMadeAfter(delete.inStream())
        && (!Arrays.equals(key, insert.event().key()) || RecordKeys.columns(key).size() > 1);
  }

  /**
   * Whether the same item's insert has overtaken the delete, through another partition.
   *
   * @param unstaged the newest insert that has passed since the cell was read
   */
  private boolean followsItsInsert(ReadEvent delete, Cell cell, @Nullable ReadEvent unstaged) {
    return (cell.latest() != null
            && followsItsInsert(delete, cell, cell.marks().lastCreation(), cell.life()))
        || (unstaged != null
            && followsItsInsert(delete, cell, unstaged.inStream(), unstaged.life()));
  }

  private boolean followsItsInsert(
      ReadEvent delete, Cell cell, Change.@Nullable Place insert, @Nullable Life life) {
    Change.Place place = delete.inStream();
    if (insert == null || (insert.liesBefore(place) && !insert.wasMadeAfter(place))) {
      return false;
    }
    // Without any delete, stated or implied by a newer life, the id has had only one item.
    // And if the same transaction's insert had a newer life, it has ended the old item itself.
    boolean isSameItem =
        (namesLives
                && (delete.life() != null
                    ? delete.life().equals(life)
                    : (cell.marks().lastDelete() == null
                        || insert.sourceMillis() == place.sourceMillis())))
            || neverReusesIds;
    return insert.wasMadeAfter(place)
        ? isSameItem
        : delete.event().keyChanged() && place.isCopyOf(insert);
  }

  /**
   * A transaction whose marked end has not come may still bring an insert, however long it has been
   * silent.
   *
   * @param awaitsMarker takes a transaction, and the time at which its first delete was read
   */
  public void noteUnended(BiPredicate<Commit, Long> awaitsMarker, long nowNanos) {
    Set<String> asked = new HashSet<>();
    for (Waiting waiting : deletes.values()) {
      Commit commit = waiting.event().row().commit();
      String name = commitOf(waiting.event());
      if (commit != null
          && asked.add(name)
          && awaitsMarker.test(commit, requireNonNull(beganAt.get(name)))) {
        unendedAt.put(name, nowNanos);
      }
    }
    unendedAt.keySet().retainAll(heardAt.keySet());
  }

  /**
   * The deletes whose inserts are overdue.
   *
   * @param readUpToNanos all that the topics held at this time has been given to {@link #passed}
   */
  public List<Target> overdue(long readUpToNanos) {
    List<Target> overdue = new ArrayList<>();
    if (!overflown.isEmpty()
        && overflown.stream().allMatch(commit -> isOver(commit, readUpToNanos))) {
      ended.addAll(overflown);
      mustReadAgain = true;
    }
    for (Map.Entry<Target, Waiting> delete : deletes.entrySet()) {
      ReadEvent event = delete.getValue().event();
      // A backlog of small transactions must not wait for its end.
      boolean makesRoom =
          bytes > maxBytes / 2 && newestMillis - event.inStream().sourceMillis() > PASSED_MILLIS;
      // Until a later change shows, silence may as well be a stall between the two halves.
      boolean mayHaveStalled =
          delete.getValue().mayBeAMove() && newestMillis <= event.inStream().sourceMillis();
      long patience = mayHaveStalled ? LONGEST_STALL.toNanos() : 0;
      if (makesRoom || isOver(commitOf(event), readUpToNanos - patience)) {
        overdue.add(delete.getKey());
      }
    }
    return overdue;
  }

  /** A transaction that took long to arrive may pause for as long again. */
  private boolean isOver(String commit, long readUpToNanos) {
    long last = requireNonNull(heardAt.get(commit));
    long lasted = Math.min(last - requireNonNull(beganAt.get(commit)), LONGEST_PAUSE.toNanos());
    return readUpToNanos - last >= GRACE.toNanos() + lasted
        && readUpToNanos - unendedAt.getOrDefault(commit, last) > 0;
  }

  /** The deletes that wait only in the topic, behind holds, since the last call. */
  public List<Reading> takeOverflow() {
    List<Reading> taken = List.copyOf(overflow);
    overflow.clear();
    return taken;
  }

  /** Where each partition must be read again for their sake. */
  public Collection<Reading> firstOverflown() {
    return firstOverflown.values();
  }

  /** Whether their inserts have all been staged, so that a second reading can judge them. */
  public boolean mustReadAgain() {
    return mustReadAgain;
  }

  /** Ends the wait of these rows' deletes, and gives those to stage. */
  public List<Reading> release(Map<Target, Row> stored) {
    List<Reading> passed = new ArrayList<>();
    stored.forEach((target, row) -> {
      Waiting waiting = requireNonNull(remove(target));
      passed.addAll(waiting.earlier());
      if (!waiting.event().is(Trait.KEEPS_ITS_ID)
          && !followsItsInsert(waiting.event(), row.cell(target.group()), null)) {
        passed.add(waiting.delete());
      }
    });
    heardAt
        .keySet()
        .retainAll(
            Stream.concat(
                    overflown.stream(),
                    deletes.values().stream().map(each -> commitOf(each.event())))
                .collect(Collectors.toSet()));
    beganAt.keySet().retainAll(heardAt.keySet());
    return passed;
  }

  public boolean hasWaiting(Target row) {
    return deletes.containsKey(row);
  }

  public boolean isEmpty() {
    return deletes.isEmpty() && heardAt.isEmpty();
  }

  /** The deletes that may yet be staged, each after the changes that wait with it. */
  public List<Reading> waiting() {
    return deletes.values().stream()
        .filter(each -> !each.event().is(Trait.KEEPS_ITS_ID))
        .flatMap(Waiting::inOrder)
        .toList();
  }

  private @Nullable Waiting remove(Target target) {
    Waiting waiting = deletes.remove(target);
    bytes -= waiting == null ? 0 : waiting.inOrder().mapToLong(each -> each.event().bytes()).sum();
    return waiting;
  }
}
