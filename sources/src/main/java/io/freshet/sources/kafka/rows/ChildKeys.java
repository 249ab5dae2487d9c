package io.freshet.sources.kafka.rows;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.freshet.model.Change;
import io.freshet.model.Doubt;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.LogEvent;
import io.freshet.sources.children.OwnRow;
import io.freshet.sources.kafka.client.Topics;
import io.freshet.sources.kafka.decode.ChildEvents;
import io.freshet.sources.kafka.decode.KafkaEvent;
import io.freshet.sources.kafka.decode.KeyShape;
import io.freshet.sources.kafka.decode.ReadEvent;
import io.freshet.sources.kafka.position.Bookmark;
import io.freshet.sources.kafka.scan.TopicScan;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Secrets;
import io.freshet.staging.rules.ChildRows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Finds the own row of each child. Rows of different {@linkplain ChildTables tables or keys} are
 * different rows, but one that was stored by an earlier release, before its table was renamed or
 * before that got another key, is still found by its events. One thread uses it.
 */
public final class ChildKeys {
  /** The column that Debezium's router adds to keys, so that they name their table. */
  private static final String TABLE_IN_KEY = "__dbz__physicalTableIdentifier";

  /** How many of a partition's last offsets are read to see whether a table still has events. */
  private static final int TAIL = 16;

  /**
   * @param others the keys under which its row may be stored, by their tables' places
   */
  private record Claim(ReadEvent event, int index, ItemId key, Map<Integer, ItemId> others) {}

  private final KafkaSettings source;
  private final Context context;
  private final Secrets secrets;

  /** Those of all the group's sources. */
  private final List<String> topics = new ArrayList<>();

  /** The topics whose stored rows have keys that no event shows any more. */
  private final Set<String> forgotten = new HashSet<>();

  private ChildTables known = ChildTables.NONE;

  private ChildKeys(KafkaSettings source, Context context, Secrets secrets) {
    this.source = source;
    this.context = context;
    this.secrets = secrets;
    for (String name : context.configuration().sourcesOf(source.group)) {
      topics.addAll(Topics.namedIn(requireNonNull(context.configuration().sources().get(name))));
    }
  }

  /** Null unless the source reads a child table. */
  public static @Nullable ChildKeys of(KafkaSettings source, Context context, Secrets secrets) {
    return source.reader.children == null ? null : new ChildKeys(source, context, secrets);
  }

  /**
   * Release 0.5.0 noted no tables. So the last events that were read show which columns the stored
   * keys are made of, before the next event can pass off a new key for those.
   */
  public void recall(Map<TopicPartition, OffsetAndMetadata> starts) throws InterruptedException {
    Map<TopicPartition, Long> read = new HashMap<>();
    starts.forEach((partition, start) -> {
      if (start.offset() > 0 && Bookmark.parse(start.metadata()).trail().eventAt() > 0) {
        read.put(partition, start.offset());
      }
    });
    if (read.isEmpty() || ChildTables.stored(context, source.group.id()).get() != null) {
      return;
    }
    Map<String, ReadEvent> newest = new TreeMap<>();
    try (TopicScan scan = new TopicScan(source, secrets)) {
      Map<TopicPartition, Long> oldest = scan.oldest(read.keySet());
      for (Map.Entry<TopicPartition, Long> end : read.entrySet()) {
        long from = Math.max(requireNonNull(oldest.get(end.getKey())), end.getValue() - TAIL);
        AtomicBoolean wasRead = new AtomicBoolean(true);
        scan.readWhile(
            Map.of(end.getKey(), from),
            wasRead::get,
            event -> {
              wasRead.set(event.offset() < end.getValue());
              Reading reading = source.reader.read(event);
              if (wasRead.get() && reading.target() != null) {
                newest.merge(
                    event.topic(),
                    (ReadEvent) reading.event(),
                    (one, other) -> one.event().sentAt() > other.event().sentAt() ? one : other);
              }
            });
      }
    }
    read.keySet().forEach(partition -> forgotten.add(partition.topic()));
    forgotten.removeAll(newest.keySet());
    for (ReadEvent event : newest.values()) {
      var _ = indexOf(event);
    }
  }

  /** Whether each names its own row already. Until an upgrade is finished, all do. */
  public boolean arePlain(List<Reading> readings) throws InterruptedException {
    if (!context.isSince06()) {
      return true;
    }
    for (Reading reading : readings) {
      if (reading.target() != null && reading.event() instanceof ReadEvent event) {
        var _ = indexOf(event);
      }
    }
    return known.tables().size() <= 1;
  }

  /** The readings, each for its own row. Staging must have every earlier event by now. */
  public List<Reading> found(List<Reading> readings) throws InterruptedException {
    return arePlain(readings) ? readings : find(readings, new ArrayList<>());
  }

  /** The same for the stream, in {@link Reading#parts}. A row that cannot be found is a gap. */
  public List<Reading> passed(List<Reading> readings) throws InterruptedException {
    List<ReadEvent> lost = new ArrayList<>();
    List<Reading> found = find(readings, lost);
    if (!lost.isEmpty()) {
      String position = lost.getLast().position();
      context
          .gaps()
          .open(
              Doubt.LOSS,
              source.name,
              source.group.id(),
              "former-key:" + position,
              "the event at %s may be of a row that was stored before its table got a new key or name. If the table was renamed, take its former topic out of the source. Have Debezium take a snapshot"
                  .formatted(position));
    }
    return found.stream().flatMap(reading -> reading.parts().stream()).toList();
  }

  private List<Reading> find(List<Reading> readings, List<ReadEvent> lost)
      throws InterruptedException {
    Map<Integer, Claim> claims = new HashMap<>();
    for (int i = 0; i < readings.size(); i++) {
      if (readings.get(i).target() != null && readings.get(i).event() instanceof ReadEvent event) {
        claims.put(i, claimOf(event));
      }
    }
    Map<ItemId, OwnRow> rows = new HashMap<>(read(claims.values().stream().map(Claim::key)));
    rows.putAll(
        read(
            claims.values().stream()
                .filter(claim -> !requireNonNull(rows.get(claim.key())).cell().hasRow())
                .flatMap(claim -> claim.others().values().stream())));
    Search search = new Search(rows, lost);
    List<Reading> found = new ArrayList<>(readings.size());
    for (int i = 0; i < readings.size(); i++) {
      Claim claim = claims.get(i);
      found.add(claim == null ? readings.get(i) : search.resolve(readings.get(i), claim));
    }
    return found;
  }

  private Map<ItemId, OwnRow> read(Stream<ItemId> keys) throws InterruptedException {
    return OwnRow.read(context, source.group.id(), keys.toList());
  }

  private int indexOf(ReadEvent read) throws InterruptedException {
    KafkaEvent event = read.event();
    KeyShape key = KeyShape.of(event.key());
    int table =
        source.tables.size() > 1 && !key.columns().contains(TABLE_IN_KEY)
            ? read.inStream().table()
            : 0;
    String owner = Collections.frequency(topics, event.topic()) > 1 ? source.name : "";
    ChildTables.Table own =
        new ChildTables.Table(
            new ChildTables.Name(owner, event.topic(), table), key, read.inStream().sourceMillis());
    if (known.indexOf(own) < 0) {
      known =
          ChildTables.stored(context, source.group.id())
              .update(now -> {
                ChildTables all =
                    requireNonNullElse(now, ChildTables.NONE)
                        .with(own, topics.size() == 1 && table == 0);
                return forgotten.contains(event.topic()) ? all.withUnknownKeyOf(own.name()) : all;
              });
    }
    return known.indexOf(own);
  }

  private Claim claimOf(ReadEvent event) throws InterruptedException {
    int index = indexOf(event);
    ChildTables.Table own = known.tables().get(index);
    ItemId plain = ChildEvents.keyOf(event.event());
    Map<Integer, ItemId> others = new TreeMap<>();
    for (int i = 0; i < known.tables().size(); i++) {
      ChildTables.Table other = known.at(i, own);
      if (i != index
          && !other.columns().isEmpty()
          && (i == 0 || hasAPast(event) || isRetired(other) || other.name().equals(own.name()))) {
        ItemId key =
            other.key().equals(own.key())
                ? plain
                : ChildEvents.keyOf(event.event(), own.key(), other.key());
        if (key != null) {
          others.put(i, ChildTables.keyOf(key, i));
        }
      }
    }
    return new Claim(event, index, ChildTables.keyOf(plain, index), others);
  }

  private boolean isRetired(ChildTables.Table table) {
    return !table.name().equals(ChildTables.Name.ANY) && !topics.contains(table.name().topic());
  }

  /** Whether the row was there before the event, and compaction has not taken what made it. */
  private static boolean hasAPast(ReadEvent event) {
    LogEvent log = event.log();
    return log != null
        && !log.isOfSnapshot()
        && !event.isCreation()
        && !event.event().followsAHole();
  }

  /** What staging holds of one row, or will once the events so far are staged. */
  private record Held(Change.@Nullable Place place, @Nullable ItemId item, boolean hides) {}

  /** One pass over some events, in their order. */
  private final class Search {
    private final Map<ItemId, Held> held = new HashMap<>();
    private final List<ReadEvent> lost;

    /** By table, the database's time of its newest event; null until it is needed. */
    private @Nullable Map<Integer, Long> newest;

    Search(Map<ItemId, OwnRow> rows, List<ReadEvent> lost) {
      this.lost = lost;
      rows.values().stream()
          .filter(row -> row.cell().latest() != null)
          .forEach(row ->
              held.put(
                  row.key(),
                  new Held(
                      row.cell().marks().valueAt(),
                      row.item(),
                      source.group.hides(row.cell().valueOrEmpty(_ -> Fields.EMPTY)))));
    }

    Reading resolve(Reading reading, Claim claim) throws InterruptedException {
      KafkaEvent event = claim.event().event();
      ItemId item =
          reading.change() instanceof Change.Valued value ? ChildRows.itemIn(value.fields()) : null;
      ChildTables.Table own = known.tables().get(claim.index());
      Held stored = held.get(claim.key());
      Integer home =
          stored != null && stored.item() != null ? null : homeOf(claim, item, stored == null);
      ItemId former = home == null ? null : claim.others().get(home);
      // A row moves to its new key, since a later delete may name no other.
      boolean moves = home != null && !known.at(home, own).columns().equals(own.columns());
      ItemId key = former == null || moves ? claim.key() : former;
      if (stored == null
          && home == null
          && hasAPast(claim.event())
          && known.tables().stream().filter(each -> each.name().equals(own.name())).count() > 1) {
        lost.add(claim.event());
      }
      held.put(
          key,
          new Held(
              claim.event().inStream(),
              item,
              reading.change() instanceof Change.Valued value
                  && source.group.hides(value.fields())));
      Reading found = source.reader.read(event, key);
      if (former == null || !moves) {
        return found;
      }
      held.put(former, new Held(claim.event().inStream(), null, false));
      return source.reader.readAsDelete(event, former).after(found);
    }

    /** The place of the table under whose key the row is stored; null if it is under no other. */
    private @Nullable Integer homeOf(Claim claim, @Nullable ItemId item, boolean isNew)
        throws InterruptedException {
      ChildTables.Table own = known.tables().get(claim.index());
      for (Map.Entry<Integer, ItemId> other : claim.others().entrySet()) {
        ChildTables.Table table = known.at(other.getKey(), own);
        Held row = held.get(other.getValue());
        boolean mayBeIt =
            table.columns().equals(own.columns()) ? isNew : !claim.event().isCreation();
        if (row != null && mayBeIt && isSameRow(claim.event(), own, item, table, row)) {
          return other.getKey();
        }
      }
      return null;
    }

    private boolean isSameRow(
        ReadEvent event,
        ChildTables.Table own,
        @Nullable ItemId item,
        ChildTables.Table other,
        Held row)
        throws InterruptedException {
      Change.Place place = row.place();
      if (place == null) {
        return other.name().equals(own.name());
      }
      if (place.table() == event.inStream().table()
          || (own.name().table() == 0 && place.stream() == event.inStream().stream())) {
        return true;
      }
      if (isRetired(other)) {
        return !event.isCreation() && (hasAPast(event) || item == null || item.equals(row.item()));
      }
      // A table that changes a row which it never inserted may have that from its former name.
      boolean mayBeRenamed =
          hasAPast(event)
              && row.item() != null
              && (item == null || item.equals(row.item()))
              && source.isOnlyWriter
              && place.sourceMillis() <= own.sinceMillis()
              && newest().getOrDefault(place.table(), 0L) <= own.sinceMillis();
      // It may as well be another table that awaits its snapshot, so it ends no row, and lifts no
      // block.
      boolean isInDoubt = mayBeRenamed && (item == null || row.hides());
      if (isInDoubt) {
        lost.add(event);
      }
      return mayBeRenamed && !isInDoubt;
    }

    private Map<Integer, Long> newest() throws InterruptedException {
      if (newest == null) {
        Map<Integer, Long> times = new HashMap<>();
        try (TopicScan scan = new TopicScan(source, secrets)) {
          scan.readTails(
              scan.partitions(),
              TAIL,
              event -> {
                Change.Place place = requireNonNull(source.reader.read(event).event().inStream());
                times.merge(place.table(), place.sourceMillis(), Math::max);
              });
        }
        newest = times;
      }
      return newest;
    }
  }
}
