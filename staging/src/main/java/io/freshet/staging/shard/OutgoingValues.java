package io.freshet.staging.shard;

import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.RowKeys;
import io.freshet.runtime.KeyValueStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;

/**
 * The writes of some large values that are in the {@link ChangeLog}. They are read and packed a few
 * at a time, so that their cache misses overlap and little is on the heap.
 */
final class OutgoingValues implements Iterator<KeyValueStore.Write> {
  private static final int MOST_AT_A_TIME = 48;
  private static final int BYTES_AT_A_TIME = 32 << 10;

  private final StoredValues storedValues;

  // By value.
  private final List<byte[]> keys = new ArrayList<>();
  private final List<ChangeLog.Entry> entries = new ArrayList<>();

  private int next;
  private Iterator<byte[]> packed = Collections.emptyIterator();

  /** Keeps the compiler from dropping reads that are made only to fill the cache. */
  @SuppressWarnings("unused")
  private long touched;

  OutgoingValues(StoredValues storedValues) {
    this.storedValues = storedValues;
  }

  void add(ItemId id, int group, ChangeLog.Entry change) {
    keys.add(RowKeys.largeValue(id, group));
    entries.add(change);
  }

  @Override
  public boolean hasNext() {
    return next < keys.size();
  }

  @Override
  public KeyValueStore.Write next() {
    if (!packed.hasNext()) {
      packed = storedValues.pack(readSome()).iterator();
    }
    byte[] value = packed.next();
    return new KeyValueStore.Write(keys.get(next++), value);
  }

  private List<Fields> readSome() {
    int end = Math.min(keys.size(), next + MOST_AT_A_TIME);
    touched = ChangeLog.Entry.touch(entries.subList(next, end));
    List<Fields> values = new ArrayList<>(end - next);
    for (int at = next, bytes = 0; at < end && bytes < BYTES_AT_A_TIME; at++) {
      values.add(entries.get(at).largeValue(RowKeys.groupOfLargeValue(keys.get(at))));
      bytes += values.getLast().bytes().length;
    }
    return values;
  }
}
