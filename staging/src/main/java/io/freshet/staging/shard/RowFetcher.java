package io.freshet.staging.shard;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.freshet.model.ByteWriter;
import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.RowKeys;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.memory.HeapShare;
import io.freshet.staging.rules.Parents;
import io.freshet.staging.wire.FetchReply;
import io.freshet.staging.wire.ShardState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the rows that changed after a sequence, as one fenced snapshot. */
public final class RowFetcher {

  private static final int MAX_ROWS_SEEN_BY_A_PAGE = 100_000;

  /** Reading one value by its key costs about as much as passing over those of so many rows. */
  private static final int ROWS_SCANNED_PER_VALUE = 8;

  /** Each holds the loop for some microseconds. */
  private static final int MAX_STORE_READS = 2000;

  /** One worker's reads of a disk would hardly outrun a busy shard's changes. */
  private static final int LISTS_AT_ONCE = 4;

  /** The rows of the listed changes in (from, through]. */
  private record Followed(long from, long through, ByteString rows) {}

  /** What a scan sends. */
  public enum Extent {
    /** Of the large values, only those that changed. */
    CHANGED_VALUES,
    WHOLE_ROWS,
    WHOLE_ROWS_AND_PARENTS,
    FOR_A_CHILD
  }

  private final Environment env;
  private final Executor scanner;
  private final List<Executor> listWorkers;
  private final int maxReplyBytes;

  public RowFetcher(Environment env) {
    this.env = env;
    this.scanner = env.workers().serial("staging-scan");
    this.listWorkers =
        Stream.generate(() -> env.workers().serial("staging-lists")).limit(LISTS_AT_ONCE).toList();
    this.maxReplyBytes = Math.clamp(env.bytesFor(HeapShare.FETCH_REPLY), 1024, 16 << 20);
  }

  /** Follows the notices. It runs in one task of the loop, so every row is as of one sequence. */
  public FetchReply noticedAfter(Shard shard, long after) {
    return noticedAfter(shard, after, Integer.MAX_VALUE, null);
  }

  /** The same, through at most this many sequences, once what it lacks has been read ahead. */
  public CompletableFuture<FetchReply> fetch(Shard shard, long after, int limit) {
    List<Need> lacking = new ArrayList<>();
    FetchReply reply = noticedAfter(shard, after, limit, lacking);
    if (lacking.isEmpty()) {
      return completedFuture(reply);
    }
    // Changes that come meanwhile have their rows in memory. Older ones beyond the reply may not.
    int read = reply.getThrough() < reply.getAsOf() ? (int) (reply.getThrough() - after) : limit;
    return shard.readAhead(lacking).thenApply(_ -> noticedAfter(shard, after, read, null));
  }

  /** The same for a replica that may be so far behind that only the store lists the changes. */
  public CompletableFuture<FetchReply> catchUp(Shard shard, long after, int limit) {
    if (after == 0
        || after >= shard.changes.tail()
        || !ListedChanges.isWorthFollowing(shard.changes.tail() - after, shard.livingRows())) {
      return fetch(shard, after, limit);
    }
    int[] sentWhole = groupsSentWhole(shard);
    return shard
        .writeBack()
        .thenCompose(_ -> followLists(shard.values, shard.store.snapshot(), after, sentWhole))
        .thenApply(read -> read.setConfiguration(shard.configurationVersion()).build());
  }

  /** Follows a list on each of their workers, and closes the snapshot. */
  private CompletableFuture<FetchReply.Builder> followLists(
      StoredValues values, KeyValueStore.Snapshot snapshot, long after, int[] sentWhole) {
    List<CompletableFuture<Followed>> lists = new ArrayList<>();
    long next = after;
    for (Executor worker : listWorkers) {
      long from = next;
      lists.add(
          Futures.supply(
              env.loop(), worker, () -> followList(values, snapshot, after, from, sentWhole)));
      next = ListedChanges.endOfListAfter(from);
    }
    return CompletableFuture.allOf(lists.toArray(CompletableFuture[]::new))
        .handle((_, _) -> Futures.supply(env.loop(), scanner, () -> join(snapshot, after, lists)))
        .thenCompose(joined -> joined);
  }

  /** Joins them as far as none is missing or cut short, and closes the snapshot. */
  private static FetchReply.Builder join(
      KeyValueStore.Snapshot opened, long after, List<CompletableFuture<Followed>> lists) {
    try (KeyValueStore.Snapshot snapshot = opened) {
      ByteString rows = ByteString.EMPTY;
      long through = after;
      for (Followed list : Lists.transform(lists, CompletableFuture::join)) {
        if (list.from() == through) {
          rows = rows.concat(list.rows());
          through = list.through();
        }
      }
      return FetchReply.newBuilder()
          .setAsOf(ShardFormat.stateOf(snapshot.get(ShardFormat.STATE_KEY)).getSequence())
          .setTooOld(through == after)
          .setThrough(through)
          .setRows(rows);
    }
  }

  /**
   * Follows the list that goes on at {@code from}, for a replica that has all up to {@code after}.
   */
  private Followed followList(
      StoredValues values,
      KeyValueStore.Snapshot snapshot,
      long after,
      long from,
      int[] sentWhole) {
    ByteWriter out = new ByteWriter(1 << 12);
    long through = from;
    for (ListedChanges.Listed change : ListedChanges.after(snapshot, from)) {
      ItemId id = change.previous() <= after ? change.id() : null;
      // A row that a split has taken is gone from the store.
      byte[] row = id == null || Parents.isParent(id) ? null : snapshot.get(RowKeys.row(id));
      if (id != null && row != null) {
        write(
            out,
            id,
            Row.wrap(row),
            after,
            sentWhole,
            group -> values.unpack(requireNonNull(snapshot.get(RowKeys.largeValue(id, group)))));
      }
      through = change.sequence();
      if (out.size() > maxReplyBytes / 8) {
        break;
      }
    }
    return new Followed(from, through, out.toByteString());
  }

  /**
   * @param lacking if given, it takes what would have to be read, and the reply is then of no use
   */
  private FetchReply noticedAfter(
      Shard shard, long after, int limit, @Nullable List<Need> lacking) {
    FetchReply.Builder reply =
        FetchReply.newBuilder()
            .setAsOf(shard.sequence())
            .setConfiguration(shard.configurationVersion());
    if (after < shard.changes.tail()) {
      return reply.setTooOld(true).build();
    }
    long last = Math.min(after + limit, shard.sequence());
    int[] sentWhole = groupsSentWhole(shard);
    ByteWriter out = new ByteWriter(Math.clamp(300 * (last - after), 64, maxReplyBytes));
    long through = after;
    int storeReads = 0;
    @Nullable ItemId[] coming = new ItemId[Rows.WARMED_AT_ONCE];
    while (through < last && out.size() < maxReplyBytes && storeReads < MAX_STORE_READS) {
      int place = (int) ((through - after) % coming.length);
      if (place == 0) {
        listItems(shard, after, through, last, coming);
      }
      through++;
      ItemId id = coming[place];
      if (id != null) {
        Row row = shard.rows.cached(id);
        storeReads += row == null ? 1 : 0;
        if (row != null && !lacksAny(shard, row, sentWhole)) {
          write(
              out,
              id,
              row,
              after,
              sentWhole,
              group -> requireNonNull(shard.rows.valueAtHand(row.cell(group))));
        } else if (lacking != null) {
          lacking.add(Need.row(id));
          Arrays.stream(sentWhole).forEach(group -> lacking.add(Need.value(id, group)));
        } else {
          Rows.Held held = shard.rows.get(id);
          write(out, id, held.row, after, sentWhole, held);
        }
      }
    }
    return reply.setThrough(through).setRows(out.toByteString()).build();
  }

  /**
   * Names the item of each change after {@code through}, and has its row brought into the
   * processor's cache. An item is named once, with the first of its changes after {@code after}.
   */
  private static void listItems(
      Shard shard, long after, long through, long last, @Nullable ItemId[] into) {
    List<ItemId> named = new ArrayList<>(into.length);
    for (int i = 0; i < into.length && through + i < last; i++) {
      ChangeLog.Entry change = shard.changes.entry(through + i + 1);
      ItemId id = change.previous() <= after ? change.id() : null;
      into[i] = null;
      if (id != null && !Parents.isParent(id)) {
        into[i] = id;
        named.add(id);
      }
    }
    shard.rows.warm(named, id -> id);
  }

  /**
   * One page of a scan, from a snapshot of the store that is at least as new as the shard is now.
   */
  public CompletableFuture<FetchReply> scan(
      Shard shard, long after, ByteString from, int limit, Extent extent) {
    return scan(shard, after, keyOf(from, 0), limit, extent);
  }

  /**
   * The same for a search replica, whose pages need only reflect a sequence. Storing the rows for
   * each page would store a hot row again and again, just when the shard is busiest.
   */
  public CompletableFuture<FetchReply> scanChanges(
      Shard shard, long after, ByteString from, int limit, long fence) {
    return shard.rows.storedThrough() < fence
        ? scan(shard, after, from, limit, Extent.CHANGED_VALUES)
        : scan(shard, shard.store.snapshot(), after, from, limit, Extent.CHANGED_VALUES);
  }

  /** The same, of the rows from a hash upwards, whether or not they have been handed over. */
  public CompletableFuture<FetchReply> scanUpwards(
      Shard shard, long after, int firstHash, ByteString from, int limit) {
    return scan(shard, after, keyOf(from, firstHash), limit, Extent.FOR_A_CHILD);
  }

  /** The same, of all rows and parents, with only one group's cell and without its large value. */
  public CompletableFuture<FetchReply> scanGroup(
      Shard shard, int group, ByteString from, int limit) {
    Page page = new Page(shard.values, 0, Extent.WHOLE_ROWS_AND_PARENTS, new int[0], limit);
    page.onlyGroups = id -> id == group;
    return shard
        .writeBack()
        .thenCompose(_ -> read(shard, shard.store.snapshot(), keyOf(from, 0), page));
  }

  private static byte[] keyOf(ByteString id, int firstHash) {
    return id.isEmpty()
        ? RowKeys.firstWithHash(RowKeys.firstRow(), firstHash)
        : RowKeys.row(ItemId.fromUtf8(id.toByteArray()));
  }

  private CompletableFuture<FetchReply> scan(
      Shard shard, long after, byte[] from, int limit, Extent extent) {
    return shard
        .writeBack()
        .thenCompose(_ -> read(shard, shard.store.snapshot(), after, from, limit, extent));
  }

  /** One page of a scan of the given snapshot, which it closes. */
  CompletableFuture<FetchReply> scan(
      Shard shard,
      KeyValueStore.Snapshot snapshot,
      long after,
      ByteString from,
      int limit,
      Extent extent) {
    return read(shard, snapshot, after, keyOf(from, 0), limit, extent);
  }

  private CompletableFuture<FetchReply> read(
      Shard shard,
      KeyValueStore.Snapshot snapshot,
      long after,
      byte[] from,
      int limit,
      Extent extent) {
    return read(
        shard,
        snapshot,
        from,
        new Page(shard.values, after, extent, groupsSentWhole(shard), limit));
  }

  private CompletableFuture<FetchReply> read(
      Shard shard, KeyValueStore.Snapshot snapshot, byte[] from, Page page) {
    return Futures.supply(env.loop(), scanner, () -> page.read(snapshot, from))
        .thenApply(read -> read.setConfiguration(shard.configurationVersion()).build());
  }

  private static boolean lacksAny(Shard shard, Row row, int[] groups) {
    for (int group : groups) {
      Cell cell = row.cell(group);
      if (cell.isLeftOut() && shard.rows.valueAtHand(cell) == null) {
        return true;
      }
    }
    return false;
  }

  private static int[] groupsSentWhole(Shard shard) {
    Configuration configuration = shard.configuration();
    return configuration == null ? new int[0] : configuration.groupsSentWhole();
  }

  private static void write(
      ByteWriter out,
      ItemId id,
      Row held,
      long after,
      int[] sentWhole,
      IntFunction<Fields> largeValues) {
    Row row = held.withValuesAfter(after, largeValues);
    for (int group : sentWhole) {
      Cell cell = row.cell(group);
      if (cell.isLeftOut()) {
        row = row.with(cell.withFields(largeValues.apply(group)));
      }
    }
    out.sized(id.utf8()).sized(row.bytes());
  }

  /** Fills one page, on the scanning worker. */
  private final class Page {
    private final FetchReply.Builder reply = FetchReply.newBuilder();
    private final ByteWriter out = new ByteWriter(1 << 12);
    private final StoredValues values;
    private final long after;
    private final Extent extent;
    private final long valuesAfter;
    private final int[] sentWhole;
    private @Nullable IntPredicate onlyGroups;
    private int room;
    private int seen;
    private int valuesRead;

    Page(StoredValues values, long after, Extent extent, int[] sentWhole, int limit) {
      this.values = values;
      this.after = after;
      this.extent = extent;
      this.valuesAfter = extent == Extent.CHANGED_VALUES ? after : -1;
      this.sentWhole = sentWhole;
      this.room = limit;
    }

    FetchReply.Builder read(KeyValueStore.Snapshot opened, byte[] first) {
      try (KeyValueStore.Snapshot snapshot = opened) {
        ShardState state = ShardFormat.stateOf(snapshot.get(ShardFormat.STATE_KEY));
        // Until the switch, the search replicas still serve what was handed over.
        byte[] end =
            extent == Extent.CHANGED_VALUES || extent == Extent.FOR_A_CHILD
                ? RowKeys.pastLastRow()
                : new SplitState(state.getLineage()).pastOwnRows();
        ScannedValues ranges = new ScannedValues(snapshot);
        UnaryOperator<byte[]> stored =
            key -> needsManyValues() ? ranges.get(key) : requireNonNull(snapshot.get(key));
        snapshot.scan(first, end, (key, value) -> visit(stored, key, Row.wrap(value)));
        return reply.setAsOf(state.getSequence()).setRows(out.toByteString());
      }
    }

    /** Counts one more, and says whether the page's values are cheaper to read in ranges. */
    private boolean needsManyValues() {
      valuesRead++;
      return after == 0 || valuesRead > ROWS_SCANNED_PER_VALUE + seen / ROWS_SCANNED_PER_VALUE;
    }

    private boolean visit(UnaryOperator<byte[]> stored, byte[] key, Row row) {
      if (room == 0 || seen++ == MAX_ROWS_SEEN_BY_A_PAGE || out.size() > maxReplyBytes / 8) {
        reply.setNext(ByteString.copyFrom(RowKeys.idOfRow(key).utf8()));
        return false;
      }
      ItemId id = row.sequence() > after ? RowKeys.idOfRow(key) : null;
      if (id != null && onlyGroups != null) {
        ByteWriter some = new ByteWriter(64);
        var _ = row.writeSome(onlyGroups, some);
        out.sized(id.utf8()).sized(some.toByteArray());
        room--;
      } else if (id != null
          && (extent == Extent.WHOLE_ROWS_AND_PARENTS
              || extent == Extent.FOR_A_CHILD
              || !Parents.isParent(id))) {
        write(
            out,
            id,
            row,
            valuesAfter,
            sentWhole,
            group -> values.unpack(stored.apply(RowKeys.largeValue(id, group))));
        room--;
      }
      return true;
    }
  }
}
