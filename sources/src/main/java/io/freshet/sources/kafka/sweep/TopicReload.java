package io.freshet.sources.kafka.sweep;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Life;
import io.freshet.model.Row;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.kafka.client.Topics;
import io.freshet.sources.kafka.decode.KafkaEvent;
import io.freshet.sources.kafka.decode.ReadEvent;
import io.freshet.sources.kafka.rows.ChildKeys;
import io.freshet.sources.kafka.rows.OutdatedLetters;
import io.freshet.sources.kafka.scan.TopicScan;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.kafka.snapshot.Snapshot;
import io.freshet.sources.reload.Evidence;
import io.freshet.sources.reload.Evidence.Verdict;
import io.freshet.sources.reload.Reload;
import io.freshet.sources.reload.Sweep;
import io.freshet.sources.stream.DeadLetters;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Target;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Reads a source's topics once more, beside the stream, and marks each id in staging. Its fence
 * comes before its look at the topics' ends, so it meets every event that was staged by then.
 */
public final class TopicReload implements AutoCloseable {
  private static final int MARKS_AT_ONCE = 4000;
  private static final int BYTES_AT_ONCE = 4 << 20;
  private static final int MAX_SUSPECTS = 100_000;
  private static final int MAX_TOMBSTONES = 250_000;
  private static final int MAX_UNREADABLE = 100_000;

  /** Debezium dates a snapshot a moment after it has taken its position. */
  private static final long TAKING_MILLIS = 500;

  /** Brokers that stamp the records themselves may do so out of order, by so much. */
  private static final long SKEW_MILLIS = Duration.ofMinutes(1).toMillis();

  /**
   * Where a snapshot begins in each partition of its topic.
   *
   * @param isKnownWhole whether the offsets alone show that the brokers have dropped none of it
   */
  public record Extent(Map<TopicPartition, Long> starts, boolean isKnownWhole) {
    boolean beginsTheTopic() {
      return starts.values().stream().allMatch(start -> start == 0);
    }
  }

  private record Spot(TopicPartition partition, long offset) {}

  /** The events in which no id can be read now, as when their schemas are lost. */
  private final Set<Spot> unreadable = new HashSet<>();

  private final KafkaSettings source;
  private final Context context;
  private final Activity activity;
  private final Reload reload;
  private final OutdatedLetters letters;
  private final Topics topics;
  private final TopicScan scan;

  public TopicReload(KafkaSettings source, Context context, Activity activity)
      throws InterruptedException {
    this.source = source;
    this.context = context;
    this.activity = activity;
    reload = Reload.ofEvents(context, source.group.id());
    letters = new OutdatedLetters(source, context, new DeadLetters(context, activity));
    topics = source.topics(activity);
    scan = new TopicScan(source, activity.secrets());
  }

  public static long sum(Map<TopicPartition, Long> offsets) {
    return offsets.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Compaction leaves each key its last event. So a key that has none was deleted. */
  Evidence ofAllEvents() throws InterruptedException {
    if (source.topics.stream().anyMatch(topics::isMissing)) {
      throw new UnavailableException("a topic is missing");
    }
    Predicate<ReadEvent> isLive = source.isDebezium ? deletedElsewhere().negate() : _ -> true;
    mark(
        scan.oldest(topics.partitions()),
        letters.keys(before(scan.ends(topics.partitions()))),
        isLive,
        _ -> true);
    return sparingUnreadable(reload);
  }

  /** A value whose own event is still there has lost no delete, even if that cannot be read. */
  private Evidence sparingUnreadable(Evidence evidence) {
    Map<Long, TopicPartition> streams = topics.streams(_ -> true);
    return (id, cell, shard) -> {
      Change.Place value = cell.marks().rowAt();
      TopicPartition partition = value == null ? null : streams.get(value.stream());
      if (value != null
          && partition != null
          && unreadable.contains(new Spot(partition, value.offset()))) {
        return Verdict.KEPT;
      }
      Verdict verdict = evidence.judge(id, cell, shard);
      return verdict == Verdict.GONE && unreadable.size() == MAX_UNREADABLE
          ? Verdict.UNSURE
          : verdict;
    };
  }

  /**
   * The same for topics that may have dropped keys, and so show no letter to be outdated.
   * Compaction takes an event only for a later one. So a row is gone if no event shows it, though
   * its partition still reaches back to that of its value.
   *
   * @param untraced hears of each other value that no event shows, which is kept
   */
  Evidence ofStoredValues(Runnable untraced) throws InterruptedException {
    mark(
        scan.oldest(topics.partitions()),
        letters.keys(_ -> false),
        deletedElsewhere().negate(),
        _ -> true);
    Map<TopicPartition, Long> oldest = scan.oldest(topics.partitions());
    Map<Long, TopicPartition> streams = topics.streams(_ -> true);
    // The broker may have lost a value's event with the end of its partition.
    boolean mayHaveLost =
        context.gaps().ofSource(source.name).stream()
            .anyMatch(gap -> gap.cause().startsWith(Gaps.AMID));
    return sparingUnreadable((id, cell, shard) -> {
      if (reload.judge(id, cell, shard) == Evidence.Verdict.KEPT) {
        return Evidence.Verdict.KEPT;
      }
      Change.Place value = cell.marks().rowAt();
      TopicPartition partition = value == null ? null : streams.get(value.stream());
      if (!mayHaveLost
          && value != null
          && partition != null
          && value.offset() >= requireNonNull(oldest.get(partition))) {
        return Evidence.Verdict.GONE;
      }
      untraced.run();
      return Evidence.Verdict.KEPT;
    });
  }

  /** When a topic grows, a key's old partition keeps its last row there for ever. */
  private Predicate<ReadEvent> deletedElsewhere() throws InterruptedException {
    record Key(String topic, long hash) {
      static Key of(KafkaEvent event) {
        byte[] key = event.key();
        return new Key(
            event.topic(),
            key == null ? 0 : Hashing.farmHashFingerprint64().hashBytes(key).asLong());
      }
    }
    record Tombstone(int partition, long sentAt) {}
    Map<Key, Tombstone> newest = new HashMap<>();
    if (topics.partitions().size() > source.topics.size()) {
      scan.readAll(
          scan.oldest(topics.partitions()),
          () -> true,
          event -> {
            if (event.isTombstone() && newest.size() < MAX_TOMBSTONES) {
              newest.merge(
                  Key.of(event),
                  new Tombstone(event.partition(), event.sentAt()),
                  (one, other) -> one.sentAt() > other.sentAt() ? one : other);
            }
          });
    }
    return row -> {
      Tombstone end = newest.get(Key.of(row.event()));
      return end != null
          && end.partition() != row.event().partition()
          && end.sentAt() > row.event().sentAt();
    };
  }

  /**
   * Null if the brokers may have dropped rows that the stream has read, which no reload would mark.
   */
  public @Nullable Extent extentOf(Snapshot snapshot) {
    Map<Long, TopicPartition> streams = topics.streams(snapshot.topic()::equals);
    Change.Place first = snapshot.first().place();
    TopicPartition home = streams.get(first.stream());
    if (home == null) {
      return null;
    }
    Map<TopicPartition, Long> starts = scan.offsetsAt(streams.values(), snapshot.first().sentAt());
    starts.put(home, first.offset());
    Map<TopicPartition, Long> oldest = scan.oldest(streams.values());
    // A last row that stands alone may be all that is left of many.
    boolean hasFirstRow = !snapshot.first().equals(snapshot.last());
    boolean isKnownWhole =
        oldest.entrySet().stream()
            .allMatch(kept -> {
              long start = requireNonNull(starts.get(kept.getKey()));
              return kept.getValue() == 0
                  || kept.getValue() < start
                  || (hasFirstRow && kept.getKey().equals(home) && kept.getValue() == start);
            });
    return isKnownWhole || sum(oldest) == snapshot.oldest()
        ? new Extent(starts, isKnownWhole)
        : null;
  }

  /**
   * A value that was written from the snapshot's start on is marked by its place. Only if others
   * are left is the topic read again.
   *
   * @param sparesOtherWriters whether their values are kept without a question
   */
  Evidence ofSnapshot(Snapshot snapshot, Extent extent, boolean sparesOtherWriters)
      throws InterruptedException {
    Map<Long, TopicPartition> own = topics.streams(snapshot.topic()::equals);
    Set<Long> ofSource = topics.streams(_ -> true).keySet();

    Map<TopicPartition, Integer> epochs =
        Maps.toMap(
            own.values(), partition -> topics.epochSince(partition, snapshot.first().sentAt()));
    Map<TopicPartition, Long> sentSince =
        scan.offsetsAt(own.values(), snapshot.first().place().sourceMillis());
    Evidence evidence =
        (id, cell, shard) -> {
          Change.Place value = cell.marks().rowAt();
          // A cell also changes with its item's delete, so an event's value goes by its place.
          boolean isAnEvents =
              cell.marks().valueAt() != null && cell.owed() == null && !cell.marks().fetched();
          if (isAnEvents
              ? reload.hasMarked(cell, shard)
              : reload.judge(id, cell, shard) == Verdict.KEPT) {
            return Verdict.KEPT;
          }
          if (value == null) {
            return sparesOtherWriters || !cell.hasRow() ? Verdict.KEPT : Verdict.UNSURE;
          }
          TopicPartition partition = own.get(value.stream());
          boolean isLaterOrElsewhere =
              partition == null
                  ? ofSource.contains(value.stream())
                  : isFrom(
                      value,
                      requireNonNull(extent.starts().get(partition)),
                      requireNonNull(epochs.get(partition)));
          if (isLaterOrElsewhere
              || (partition != null
                  && isNewer(cell, snapshot, requireNonNull(sentSince.get(partition))))) {
            return Verdict.KEPT;
          }
          boolean isOfSource = partition != null || source.isOnlyWriter;
          if (value.table() == snapshot.table()) {
            return isOfSource ? Verdict.GONE : Verdict.UNSURE;
          }
          return isOfSource && source.tables.isEmpty() && !isInOtherTableOf(snapshot, cell)
              ? Verdict.UNSURE
              : Verdict.KEPT;
        };
    Set<ItemId> suspects = suspectsOf(evidence);
    OutdatedLetters.Keys keys =
        letters.keys(
            before(extent.starts()).and(event -> event.inStream().table() == snapshot.table()));
    if (!suspects.isEmpty() || !keys.isEmpty()) {
      Map<TopicPartition, Long> from =
          scan.offsetsAt(own.values(), snapshot.first().sentAt() - SKEW_MILLIS);
      extent.starts().forEach((partition, start) -> from.merge(partition, start, Math::min));
      Change.Place first = snapshot.first().place();
      from.put(requireNonNull(own.get(first.stream())), first.offset());
      mark(
          from,
          keys,
          reading ->
              !before(extent.starts()).test(reading)
                  || (first.sourceMillis() != 0
                      && reading.inStream().sourceMillis() >= first.sourceMillis()),
          id -> suspects.size() == MAX_SUSPECTS || suspects.contains(id));
    }
    return evidence;
  }

  /** All tables of one snapshot, such as a table's partitions, have its position in the log. */
  private static boolean isInOtherTableOf(Snapshot snapshot, Cell cell) {
    long position = snapshot.first().position();
    return position != 0 && cell.marks().lineage().logged().snapshot() == position;
  }

  /**
   * Whether a change was made after the snapshot was taken, though it lies before its rows, as when
   * another connector streams on. The database's time may be by another clock than the snapshot's,
   * so the position or the time of sending must agree.
   */
  private static boolean isNewer(Cell cell, Snapshot snapshot, long firstSentSince) {
    Change.Place change = requireNonNull(cell.marks().rowAt());
    Snapshot.Marker taken = snapshot.first();
    long reached = Math.max(change.sourcePosition(), cell.marks().lineage().logged().commit());
    boolean isHigher = taken.position() != 0 && reached >= taken.position();
    return change.sourcePosition() != 0
        && !snapshot.isOnDemand()
        && (isHigher
            ? change.latestMillis() >= taken.place().sourceMillis() - TAKING_MILLIS
            : change.sourceMillis() > taken.place().latestMillis()
                && change.offset() >= firstSentSince);
  }

  /** A higher offset of an earlier epoch is from an end that the partition has lost. */
  public static boolean isFrom(Change.Place value, long offset, int epoch) {
    return value.offset() >= offset && (value.epoch() == 0 || value.epoch() >= epoch);
  }

  /** The first of the ids that a sweep would not keep. */
  private Set<ItemId> suspectsOf(Evidence evidence) throws InterruptedException {
    Set<ItemId> suspects = new HashSet<>();
    Evidence collecting =
        (id, cell, shard) -> {
          if (suspects.size() < MAX_SUSPECTS && evidence.judge(id, cell, shard) != Verdict.KEPT) {
            suspects.add(id);
          }
          return Verdict.KEPT;
        };
    var _ =
        new Sweep(context, activity, source.group, collecting, _ -> List.of())
            .run(Sweep.Scope.NOTHING);
    return suspects;
  }

  private void mark(
      Map<TopicPartition, Long> from,
      OutdatedLetters.Keys keys,
      Predicate<ReadEvent> counts,
      Predicate<ItemId> needsMark)
      throws InterruptedException {
    Marking marking = new Marking(needsMark);
    scan.read(
        from,
        event -> {
          Reading reading = source.reader.read(event);
          if (counts.test((ReadEvent) reading.event())) {
            keys.note(event);
            marking.add(reading);
            if (reading.rejection() != null
                && reading.target() == null
                && !event.isTombstone()
                && unreadable.size() < MAX_UNREADABLE) {
              unreadable.add(
                  new Spot(new TopicPartition(event.topic(), event.partition()), event.offset()));
            }
          }
        });
    marking.flush();
    keys.markThoseNotFound();
  }

  /** Marks the rows of events, some at a time. */
  private final class Marking {
    private final @Nullable ChildKeys childKeys = ChildKeys.of(source, context, activity.secrets());
    private final List<Reading> seen = new ArrayList<>();
    private final Predicate<ItemId> needsMark;
    private long bytes;

    Marking(Predicate<ItemId> needsMark) {
      this.needsMark = needsMark;
    }

    void add(Reading reading) throws InterruptedException {
      seen.add(reading);
      bytes += reading.event().bytes();
      if (seen.size() == MARKS_AT_ONCE || bytes >= BYTES_AT_ONCE) {
        flush();
      }
    }

    void flush() throws InterruptedException {
      List<Reading> due =
          (childKeys == null ? seen : childKeys.found(seen))
              .stream()
                  .filter(
                      reading -> reading.target() != null && needsMark.test(reading.target().id()))
                  .toList();
      Map<Target, Row> rows =
          Target.read(
              context,
              due.stream()
                  .filter(reading -> reading.event().life() != null)
                  .map(reading -> requireNonNull(reading.target()))
                  .distinct()
                  .toList());
      reload.markSeen(
          due.stream()
              .filter(reading ->
                  !isOfEarlierItem(reading, rows.getOrDefault(reading.target(), Row.EMPTY)))
              .map(reading -> requireNonNull(reading.target()).id())
              .distinct()
              .toList(),
          activity);
      seen.clear();
      bytes = 0;
    }
  }

  /** Such a row does not vouch for a value that was stored without a life. */
  private boolean isOfEarlierItem(Reading reading, Row row) {
    Life present = row.cell(context.configuration().owner()).life();
    return row.cell(source.group.id()).life() == null
        && present != null
        && present.isAfter(reading.event().life());
  }

  private static Predicate<ReadEvent> before(Map<TopicPartition, Long> offsets) {
    return read ->
        read.event().offset()
            < offsets.getOrDefault(
                new TopicPartition(read.event().topic(), read.event().partition()), 0L);
  }

  @Override
  public void close() {
    topics.close();
    scan.close();
  }
}
