package io.freshet.testbed.simulate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Multimap;
import com.google.common.collect.TreeMultimap;
import com.google.common.hash.Hashing;
import com.google.protobuf.UnsafeByteOperations;
import io.freshet.model.Cell;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Disk;
import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.KeyValueStore.Write;
import io.freshet.search.IndexView;
import io.freshet.search.Progress;
import io.freshet.search.ShardIndex;
import io.freshet.search.replica.RecordBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A shard's records in a simulated store, in place of Lucene. It syncs now and then, so a crash
 * takes it back to an earlier progress, and it meets every fault of the node's disk.
 */
final class StoreIndex implements ShardIndex {
  /** Watches the indexes of a run. */
  interface Observer {
    void applied(int records);

    /** {@code digests} gives, for a hash, a number that is equal if the items up to there are. */
    void opened(int shard, Configuration index, IndexView view, IntToLongFunction digests);

    void broke(String contract);
  }

  private static final byte[] STATE_KEY = {};
  private static final int APPLIES_PER_SYNC = 20;

  private final KeyValueStore store;
  private final int shard;
  private final Configuration index;
  private final Observer observer;
  private Progress progress = Progress.EMPTY;
  private long digest;
  private int applies;

  private StoreIndex(KeyValueStore store, int shard, Configuration index, Observer observer) {
    this.index = index;
    this.store = store;
    this.shard = shard;
    this.observer = observer;
    byte[] stored = store.get(STATE_KEY);
    if (stored != null) {
      ByteBuffer state = ByteBuffer.wrap(stored);
      progress = new Progress(state.getLong(), state.getLong(), state.getLong());
      digest = state.getLong();
    }
  }

  static Factory factory(Disk disk, Observer observer) {
    return new Factory() {
      @Override
      public ShardIndex open(int shard, Configuration configuration) {
        return new StoreIndex(
            disk.openStore(name(shard, configuration.index())), shard, configuration, observer);
      }

      @Override
      public void delete(int shard, long index) {
        disk.delete(name(shard, index));
      }

      @Override
      public Multimap<Integer, Long> stored() {
        Multimap<Integer, Long> stored = TreeMultimap.create();
        for (String shard : disk.list("search")) {
          for (String index : disk.list("search/" + shard)) {
            stored.put(Integer.valueOf(shard), Long.valueOf(index));
          }
        }
        return stored;
      }
    };
  }

  /** The visible records of the items that {@link Traffic} writes again and again. */
  static List<ItemRecord> hotItems(IndexView view) {
    return ((View) view).hotItems();
  }

  static String name(int shard, long index) {
    return "search/" + shard + "/" + index;
  }

  @Override
  public Progress progress() {
    return progress;
  }

  @Override
  public void apply(Configuration configuration, List<ItemRecord> records, Progress next) {
    Map<ItemId, ItemRecord> newer = new LinkedHashMap<>();
    for (ItemRecord record : records) {
      ItemId id = record.id();
      ItemRecord held = newer.containsKey(id) ? newer.get(id) : decode(store.get(id.utf8()));
      if (held == null || record.row().sequence() > held.row().sequence()) {
        ItemRecord whole = withHeldValues(record, held == null ? Row.EMPTY : held.row());
        newer.put(id, whole);
        digest += hash(whole) - (held == null ? 0 : hash(held));
      }
    }
    List<Write> batch = new ArrayList<>();
    newer.forEach((id, record) -> batch.add(new Write(id.utf8(), encode(record))));
    ByteBuffer state =
        ByteBuffer.allocate(4 * Long.BYTES).putLong(next.oldest()).putLong(next.newest());
    batch.add(new Write(STATE_KEY, state.putLong(next.logHash()).putLong(digest).array()));
    store.write(batch);
    progress = next;
    observer.applied(records.size());
    if (++applies % APPLIES_PER_SYNC == 0) {
      store.sync();
    }
  }

  @Override
  public IndexView openView() {
    if (!progress.isExact()) {
      observer.broke("a view was opened at " + progress);
    }
    View view = new View(store.snapshot(), progress.oldest());
    observer.opened(shard, index, view, this::digestUpTo);
    return view;
  }

  void scan(KeyValueStore.Visitor everyEntry) {
    store.scan(STATE_KEY, null, everyEntry);
  }

  private long digestUpTo(int lastHash) {
    long[] sum = {digest};
    if (lastHash != -1) {
      store.scan(
          new byte[1],
          null,
          (key, value) -> {
            if (Integer.compareUnsigned(ItemId.fromUtf8(key).hash(), lastHash) > 0) {
              sum[0] -= hash(requireNonNull(decode(value)));
            }
            return true;
          });
    }
    return sum[0];
  }

  @Override
  public void close() {
    try (store) {
      store.sync();
    }
  }

  private ItemRecord withHeldValues(ItemRecord record, Row held) {
    Row row = record.row();
    for (Cell cell : record.row().cells()) {
      if (cell.isLeftOut()) {
        Cell source = held.cell(cell.group());
        if (source.changedAt() != cell.changedAt()) {
          observer.broke(record + " leaves out a value, but the replica holds " + source);
        }
        row = row.with(cell.withFields(source.fields()));
      }
    }
    return new ItemRecord(record.id(), record.visibility(), row);
  }

  private static long hash(ItemRecord record) {
    return Hashing.murmur3_128(record.id().hash()).hashBytes(encode(record)).asLong();
  }

  private static byte[] encode(ItemRecord record) {
    RecordBatch batch = new RecordBatch(256);
    batch.add(record);
    return batch.encoded().toByteArray();
  }

  private static @Nullable ItemRecord decode(byte @Nullable [] stored) {
    return stored == null
        ? null
        : RecordBatch.decode(UnsafeByteOperations.unsafeWrap(stored)).getFirst();
  }

  private final class View implements IndexView {
    private final KeyValueStore.Snapshot snapshot;
    private final long sequence;
    private int references = 1;
    private @Nullable List<ItemRecord> hot;

    View(KeyValueStore.Snapshot snapshot, long sequence) {
      this.snapshot = snapshot;
      this.sequence = sequence;
    }

    @Override
    public long sequence() {
      return sequence;
    }

    @Override
    public @Nullable ItemRecord get(ItemId id) {
      requireReference();
      return decode(snapshot.get(id.utf8()));
    }

    List<ItemRecord> hotItems() {
      requireReference();
      if (hot == null) {
        List<ItemRecord> found = new ArrayList<>();
        snapshot.scan(
            Traffic.HOT_PREFIX.getBytes(UTF_8),
            (Traffic.HOT_PREFIX + "~").getBytes(UTF_8),
            (_, value) -> found.add(requireNonNull(decode(value))));
        found.removeIf(record -> record.visibility() != ItemRecord.Visibility.VISIBLE);
        hot = found;
      }
      return hot;
    }

    private void requireReference() {
      if (references <= 0) {
        observer.broke("a view was read without a reference");
      }
    }

    @Override
    public boolean tryRetain() {
      return references > 0 && ++references > 0;
    }

    @Override
    public void release() {
      if (--references == 0) {
        snapshot.close();
      } else if (references < 0) {
        observer.broke("a view was released too often");
      }
    }
  }
}
