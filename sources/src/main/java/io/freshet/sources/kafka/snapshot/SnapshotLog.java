package io.freshet.sources.kafka.snapshot;

import static java.util.Objects.requireNonNull;

import io.freshet.control.Metadata;
import io.freshet.model.Gap;
import io.freshet.sources.kafka.decode.ReadEvent;
import io.freshet.sources.kafka.decode.ReadEvent.Trait;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import io.freshet.sources.support.Task;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds where Debezium's snapshots begin and end, and keeps that in the control group. The first
 * and the last row may be in any partitions, so they are read in any order. The reader notes the
 * rows, and the {@code Sweeper} the rest.
 */
public final class SnapshotLog {
  private static final int PAGE = 500;
  private static final long JUST_NOW_MILLIS = 5000;

  /**
   * What has been read of a table's rows since its last snapshot was judged.
   *
   * @param oldest as in {@link Snapshot}
   * @param hasOthers whether any row was not a last one
   * @param earliest the earliest row of the newest snapshot; null if rows name no position
   * @param hasUnmarked whether any row was neither a first nor a last one; null if that is unknown
   */
  record Rows(
      long oldest,
      Snapshot.@Nullable Marker first,
      Snapshot.@Nullable Marker last,
      boolean hasOthers,
      Snapshot.@Nullable Marker earliest,
      @Nullable Boolean hasUnmarked) {
    static Rows with(
        @Nullable Rows known, ReadEvent row, Snapshot.Marker marker, LongSupplier oldestNow) {
      Rows rows =
          known != null ? known : new Rows(oldestNow.getAsLong(), null, null, false, null, false);
      boolean isFirst = row.is(Trait.FIRST_OF_SNAPSHOT);
      boolean isLast = row.is(Trait.LAST_OF_SNAPSHOT);
      // No row of a snapshot that has just begun is dropped yet, whatever became of an aborted one.
      boolean hasJustBegun = isFirst && marker.readAt() - marker.sentAt() < JUST_NOW_MILLIS;
      return new Rows(
          hasJustBegun ? oldestNow.getAsLong() : rows.oldest,
          isFirst ? later(rows.first, marker) : rows.first,
          isLast ? later(rows.last, marker) : rows.last,
          rows.hasOthers || !isLast,
          rows.earliestWith(marker),
          (isFirst || isLast) ? rows.hasUnmarked : Boolean.TRUE);
    }

    private static Snapshot.Marker later(Snapshot.@Nullable Marker known, Snapshot.Marker read) {
      return known == null || known.isBefore(read) ? read : known;
    }

    private Snapshot.@Nullable Marker earliestWith(Snapshot.Marker row) {
      if (row.position() == 0 || row.onDemand()) {
        return earliest;
      }
      if (earliest == null || earliest.position() != row.position()) {
        return later(earliest, row);
      }
      return row.isBefore(earliest) ? row : earliest;
    }

    Rows between(Snapshot.@Nullable Marker start, Snapshot.@Nullable Marker end) {
      return new Rows(oldest, start, end, hasOthers, earliest, hasUnmarked);
    }

    /** Whether the newest snapshot has shown rows, but not its first. An older one may have. */
    boolean lacksFirst() {
      return earliest != null
          && hasOthers
          && (first == null
              || (last != null
                  && first.position() != last.position()
                  && earliest.position() == last.position()
                  && earliest.isBefore(last)
                  && first.isBefore(earliest)));
    }

    boolean lacksLast() {
      return earliest != null && first != null && (last == null || last.isBefore(first));
    }

    /**
     * Null unless both its ends are known. The only row of a table is mostly marked as its last.
     */
    @Nullable Snapshot snapshot(String topic) {
      Snapshot.Marker start = hasOthers ? first : last;
      return start == null || last == null || last.isBefore(start) || lacksFirst()
          ? null
          : new Snapshot(topic, start, last, oldest);
    }
  }

  /**
   * @param rows those of the snapshots with which its connector starts
   * @param demanded those of the snapshots that signals ask for
   * @param judged its last snapshot that was swept, asked about or found to lack rows
   * @param start the first row of the last snapshot with which its connector started
   * @param settled the first row of its last snapshot that was swept or left to an operator
   */
  public record Table(
      String topic,
      @Nullable Rows rows,
      @Nullable Rows demanded,
      @Nullable Snapshot judged,
      @Nullable Snapshot swept,
      Snapshot.@Nullable Marker start,
      Snapshot.@Nullable Marker settled) {
    static Table unread(String topic) {
      return new Table(topic, null, null, null, null, null, null);
    }

    boolean hasJudged(Snapshot.Marker row) {
      return judged != null && !judged.last().isBefore(row);
    }

    Table with(ReadEvent row, Snapshot.Marker marker, LongSupplier oldest) {
      if (hasJudged(marker)) {
        return this;
      }
      if (marker.onDemand() || repeatsAnOffset(row, marker)) {
        return new Table(
            topic,
            rows,
            Rows.with(demanded, row, marker.asOnDemand(), oldest),
            judged,
            swept,
            start,
            settled);
      }
      // A shared topic's second table follows other rows, in the connector's very first snapshot
      // too.
      boolean followsItsOwn =
          marker.position() != 0
              && row.event().offset() != 0
              && row.event().past().origin() == marker.position()
              && judged == null;
      return with(
          Rows.with(rows, row, marker, oldest),
          row.is(Trait.FIRST_OF_SNAPSHOT) && !followsItsOwn ? marker : null);
    }

    /**
     * @param first the row with which its connector has started; null if that is as it was
     */
    Table with(Rows other, Snapshot.@Nullable Marker first) {
      return new Table(
          topic,
          other,
          demanded,
          judged,
          swept,
          first == null ? start : Rows.later(start, first),
          settled);
    }

    private boolean repeatsAnOffset(ReadEvent row, Snapshot.Marker marker) {
      return row.log() != null
          && row.log().opensStream()
          && Stream.of(rows == null ? null : rows.last(), judged == null ? null : judged.last())
              .anyMatch(end -> end != null && end.isBefore(marker) && marker.repeatsOffsetOf(end));
    }

    /** One on demand that was of no use leaves an earlier one's question to that one. */
    Table withJudged(Snapshot snapshot) {
      boolean counts = !snapshot.isOnDemand() || judged == null || snapshot.first().equals(settled);
      return new Table(
          topic,
          without(snapshot, rows),
          without(snapshot, demanded),
          counts ? snapshot : judged,
          swept,
          start,
          settled);
    }

    private @Nullable Rows without(Snapshot snapshot, @Nullable Rows read) {
      return read == null || snapshot.equals(read.snapshot(topic)) ? null : read;
    }

    Table withSwept(Snapshot snapshot) {
      return new Table(topic, rows, demanded, judged, snapshot, start, settled);
    }

    Table withSettled(Snapshot snapshot) {
      return new Table(
          topic, rows, demanded, judged, swept, start, Rows.later(settled, snapshot.first()));
    }

    Stream<Rows> unjudged() {
      return Stream.concat(Stream.ofNullable(rows), Stream.ofNullable(demanded));
    }

    Stream<Snapshot.Marker> unjudgedEnds() {
      return unjudged().flatMap(each -> Stream.ofNullable(each.last()));
    }

    Stream<Snapshot> unjudgedSnapshots() {
      return unjudged().flatMap(each -> Stream.ofNullable(each.snapshot(topic)));
    }

    /** The last of which both ends were read. */
    public @Nullable Snapshot lastSnapshot() {
      Snapshot waiting = rows == null ? null : rows.snapshot(topic);
      return waiting != null ? waiting : judged;
    }

    /** Whether it has rows of a snapshot that no signal asked for, and so could have filtered. */
    public boolean wasCopiedUnasked() {
      return start != null
          || (judged != null && !judged.isOnDemand())
          || (rows != null
              && Stream.of(rows.first(), rows.last())
                  .noneMatch(row -> row != null && row.onDemand()));
    }

    public boolean lacksItsFirstEnd() {
      return judged == null && rows != null && rows.first() != null && rows.last() == null;
    }

    /** Whether a whole snapshot waits for the {@code Sweeper}, whose work names the source. */
    boolean awaitsJudgement() {
      return unjudgedSnapshots().findAny().isPresent();
    }

    /** The row with which its connector has started over, until a snapshot has made up for that. */
    Snapshot.@Nullable Marker unendedStart() {
      if (start == null || (settled != null && !settled.isBefore(start))) {
        return null;
      }
      boolean isRepeated =
          start.place().offset() != 0 || (judged != null && judged.first().isBefore(start));
      return isRepeated ? start : null;
    }
  }

  private final KafkaSettings source;
  private final Context context;
  private final Runnable onMarker;
  private final String prefix;

  /** By key. It spares all but a few rows a call to the control group. */
  private final Map<String, Table> known = new HashMap<>();

  public SnapshotLog(KafkaSettings source, Context context, Runnable onMarker) {
    this.source = source;
    this.context = context;
    this.onMarker = onMarker;
    prefix = prefixOf(source.name, source.group.id());
  }

  public static String prefixOf(String source, int group) {
    return "sources/snapshots/" + source + "/" + group + "/";
  }

  /**
   * Call it before the row is staged. It returns once what the row shows is durable.
   *
   * @param oldest gives the sum of the topic's oldest offsets
   */
  public synchronized void note(ReadEvent row, long sentAt, LongSupplier oldest)
      throws InterruptedException {
    String topic = row.event().topic();
    String key = keyOf(topic, row.inStream().table());
    Snapshot.Marker marker = markerOf(row, sentAt);
    UnaryOperator<Table> noting = table -> table.with(row, marker, oldest);
    Table before = known.get(key);
    if (before == null || !noting.apply(before).equals(before)) {
      var _ = update(topic, key, noting);
      onMarker.run();
    }
  }

  /** Whether the row needs no {@link #note}, by what was stored when this was first asked. */
  public synchronized boolean knowsAllOf(ReadEvent row, long sentAt) throws InterruptedException {
    if (row.is(Trait.FIRST_OF_SNAPSHOT) || row.is(Trait.LAST_OF_SNAPSHOT)) {
      return false;
    }
    String key = keyOf(row.event().topic(), row.inStream().table());
    if (!known.containsKey(key)) {
      Table stored = new Stored<>(context.metadata(), key, Table.class).get();
      known.put(key, stored != null ? stored : Table.unread(row.event().topic()));
    }
    Table table = requireNonNull(known.get(key));
    return table.with(row, markerOf(row, sentAt), () -> 0).equals(table);
  }

  static Snapshot.Marker markerOf(ReadEvent row, long sentAt) {
    return new Snapshot.Marker(
        row.inStream(),
        sentAt,
        System.currentTimeMillis(),
        row.is(Trait.ON_DEMAND),
        row.log() == null ? 0 : row.log().position(),
        row.transaction());
  }

  /** The first row of the newest repeated snapshot that nothing has made up for; null if none. */
  public Snapshot.@Nullable Marker unendedStart() throws InterruptedException {
    return tables().stream()
        .flatMap(table -> Stream.ofNullable(table.unendedStart()))
        .max(Comparator.comparingLong(Snapshot.Marker::sentAt))
        .orElse(null);
  }

  /**
   * Whether a snapshot that was read from this time on is settled, and none has shown its end in
   * vain or still waits. Markers that are absent show nothing.
   */
  public boolean isSettledSince(long millis) throws InterruptedException {
    boolean any = false;
    for (Table table : tables()) {
      if (table.awaitsJudgement() || table.unjudgedEnds().anyMatch(end -> end.readAt() >= millis)) {
        return false;
      }
      any |= table.settled() != null && table.settled().readAt() >= millis;
    }
    return any;
  }

  public List<Table> tablesOf(String topic) throws InterruptedException {
    return tables().stream().filter(table -> table.topic().equals(topic)).toList();
  }

  public boolean hasCopiedEveryListedTable() throws InterruptedException {
    return tables().stream()
            .filter(table -> source.topics.contains(table.topic()) && table.wasCopiedUnasked())
            .count()
        >= source.tables.size();
  }

  public Set<Snapshot.Marker> unjudgedEnds() throws InterruptedException {
    return tables().stream().flatMap(Table::unjudgedEnds).collect(Collectors.toSet());
  }

  /** The tables whose newest snapshot has not shown both its ends. */
  List<Table> lackingAnEnd() throws InterruptedException {
    return tables().stream()
        .filter(table ->
            table.rows() != null && (table.rows().lacksFirst() || table.rows().lacksLast()))
        .toList();
  }

  /** Takes the ends that were found for a table's rows, unless more of those were noted since. */
  void noteEnds(Table seen, Rows completed) throws InterruptedException {
    String key = keyOf(seen.topic(), requireNonNull(completed.earliest()).place().table());
    var _ =
        update(
            seen.topic(),
            key,
            now ->
                Objects.equals(now.rows(), seen.rows())
                    ? now.with(
                        completed,
                        requireNonNull(seen.rows()).lacksFirst() ? completed.first() : null)
                    : now);
    onMarker.run();
  }

  /** Call it once every partition is read past those ends, since their first rows may come late. */
  public List<Snapshot> endingAt(Set<Snapshot.Marker> ends) throws InterruptedException {
    return tables().stream()
        .flatMap(Table::unjudgedSnapshots)
        .filter(snapshot -> ends.contains(snapshot.last()))
        .sorted(Comparator.comparingLong(snapshot -> snapshot.last().sentAt()))
        .toList();
  }

  /** Those that were judged, and have withdrawn nothing yet. */
  public List<Snapshot> unswept() throws InterruptedException {
    return each(table -> Objects.equals(table.judged(), table.swept()) ? null : table.judged());
  }

  public List<Snapshot> judged() throws InterruptedException {
    return each(Table::judged);
  }

  /** Whether it is a last row alone, which may have followed rows of which no marker is kept. */
  public boolean mayBeATail(Snapshot snapshot) throws InterruptedException {
    String key = keyOf(snapshot.topic(), snapshot.table());
    Table table = new Stored<>(context.metadata(), key, Table.class).get();
    return snapshot.first().equals(snapshot.last()) && (table == null || table.judged() == null);
  }

  public void noteJudged(Snapshot snapshot) throws InterruptedException {
    update(snapshot, table -> table.withJudged(snapshot));
  }

  public void noteSwept(Snapshot snapshot) throws InterruptedException {
    update(snapshot, table -> table.withSwept(snapshot));
  }

  /** Call it once the rows that it lacks are withdrawn, or an operator has been asked. */
  public void noteSettled(Snapshot snapshot) throws InterruptedException {
    update(snapshot, table -> table.withSettled(snapshot));
  }

  /** A gap names no table, so each of the source's needs a snapshot that makes up for it. */
  public List<Gap> mendedAmong(List<Gap> gaps) throws InterruptedException {
    List<Snapshot> swept = each(Table::swept);
    return gaps.stream()
        .filter(gap -> {
          List<String> topics =
              swept.stream().filter(each -> each.mends(gap)).map(Snapshot::topic).toList();
          return topics.containsAll(source.topics) && topics.size() >= source.tables.size();
        })
        .toList();
  }

  private List<Snapshot> each(Function<Table, @Nullable Snapshot> which)
      throws InterruptedException {
    return tables().stream().flatMap(table -> Stream.ofNullable(which.apply(table))).toList();
  }

  private List<Table> tables() throws InterruptedException {
    return List.copyOf(tablesUnder(context.metadata(), prefix).values());
  }

  /** By the rest of their keys. */
  public static Map<String, Table> tablesUnder(Metadata metadata, String prefix)
      throws InterruptedException {
    Map<String, Table> tables = new LinkedHashMap<>();
    for (String after = prefix; ; ) {
      List<Metadata.Entry> page = Task.await(metadata.list(prefix, after, PAGE));
      if (page.isEmpty()) {
        return tables;
      }
      for (Metadata.Entry entry : page) {
        tables.put(entry.key().substring(prefix.length()), Stored.decode(entry, Table.class));
      }
      after = page.getLast().key();
    }
  }

  private void update(Snapshot snapshot, UnaryOperator<Table> change) throws InterruptedException {
    var _ = update(snapshot.topic(), keyOf(snapshot.topic(), snapshot.table()), change);
  }

  private synchronized Table update(String topic, String key, UnaryOperator<Table> change)
      throws InterruptedException {
    Table table =
        new Stored<>(context.metadata(), key, Table.class)
            .update(now -> change.apply(now != null ? now : Table.unread(topic)));
    known.put(key, table);
    return table;
  }

  private String keyOf(String topic, int table) {
    return prefix + topic + (source.tables.isEmpty() ? "" : "/" + table);
  }
}
