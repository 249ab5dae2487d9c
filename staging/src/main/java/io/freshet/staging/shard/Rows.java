package io.freshet.staging.shard;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.RowKeys;
import io.freshet.model.Version;
import io.freshet.runtime.KeyValueStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A shard's rows: those in use from the {@link RowCache}, and the rest from the store. The Raft log
 * makes a change durable, so a hot row can change a thousand times and be stored once.
 *
 * <p>A row is always given without its large values. Each is in the {@link ChangeLog}'s entry for
 * its cell's last change. Neither a row nor an entry is dropped before the store has it.
 */
public final class Rows {
  /** So many cache misses overlap well, and what they fetch is still there when it is used. */
  static final int WARMED_AT_ONCE = 64;

  /** An item's row now. It is valid until the next change to the shard. */
  public final class Held implements IntFunction<Fields> {
    final ItemId id;
    public final Row row;
    private final int place;

    private Held(ItemId id, Row row, int place) {
      this.id = id;
      this.row = row;
      this.place = place;
    }

    /** A group's large value. */
    @Override
    public Fields apply(int group) {
      long changedAt = row.cell(group).changedAt();
      return changedAt > log.tail()
          ? log.entry(changedAt).largeValue(group)
          : Fields.wrap(
              requireNonNull(
                  store.get(RowKeys.largeValue(id, group)),
                  "a row names a value that is not stored"));
    }

    Row whole() {
      return row.withValuesAfter(-1, this);
    }

    boolean isCached() {
      return place != RowCache.ABSENT;
    }
  }

  private final KeyValueStore store;
  private final ChangeLog log;
  private final RowCache cache;

  // What has changed since the last write-back took its rows.
  private long takenThrough;
  private long logBytesWhenTaken;
  private IntStream.Builder changedHashes = IntStream.builder();
  private long changedRowBytes;

  private long storedThrough;
  private @Nullable OutgoingRows outgoing;
  private long outgoingRowBytes;

  Rows(KeyValueStore store, ChangeLog log, RowCache cache) {
    this.store = store;
    this.log = log;
    this.cache = cache;
    this.takenThrough = log.head();
    this.storedThrough = log.head();
  }

  public Held get(ItemId id) {
    int place = cache.find(id);
    if (place != RowCache.ABSENT) {
      return new Held(id, cache.row(place), place);
    }
    byte[] stored = store.get(RowKeys.row(id));
    return new Held(id, stored == null ? Row.EMPTY : Row.wrap(stored), place);
  }

  /** Readies the processor's cache for changes that are about to be applied. */
  void warm(List<Change> changes) {
    int[] hashes = new int[changes.size()];
    Arrays.setAll(hashes, i -> changes.get(i).id().hash());
    cache.warm(hashes);
  }

  /**
   * Logs a row's change under the next sequence.
   *
   * @param cells those that the change touched
   */
  void set(Held before, Row after, List<Cell> cells, int group, Version version, long nowNanos) {
    List<Cell> large = new ArrayList<>();
    for (Cell cell : cells) {
      if (cell.isLeftOut()) {
        large.add(cell.withFields(before.apply(cell.group())));
      } else if (cell.carriesLargeValue()) {
        large.add(cell);
      }
    }
    Row row = large.isEmpty() ? after : after.withoutLargeValues();
    long previous = before.row.sequence();
    log.append(before.id.utf8(), previous, group, version, large, nowNanos);
    cache.put(before.place, before.id, row);
    if (previous <= takenThrough) {
      if (outgoing != null) {
        outgoing.beforeChange(before.id, before.row);
      }
      changedHashes.add(before.id.hash());
      changedRowBytes += RowCache.slotBytes(before.id, row);
    } else {
      changedRowBytes += row.bytes().length - before.row.bytes().length;
    }
  }

  /** The memory that only the next write-back can free. */
  long changedBytes() {
    return log.appendedBytes() - logBytesWhenTaken + changedRowBytes;
  }

  boolean isDueForWriteBack(long budgetBytes) {
    return changedBytes() > budgetBytes * 2 / 3;
  }

  OutgoingRows takeChanged() {
    OutgoingRows taken =
        new OutgoingRows(cache, log, takenThrough, changedHashes.build().toArray());
    outgoing = taken;
    takenThrough = log.head();
    logBytesWhenTaken = log.appendedBytes();
    outgoingRowBytes = changedRowBytes;
    changedHashes = IntStream.builder();
    changedRowBytes = 0;
    return taken;
  }

  void markStored() {
    storedThrough = takenThrough;
    outgoing = null;
    outgoingRowBytes = 0;
  }

  /** Forgets the oldest of what the store has, until the rest fits. */
  void shrinkTo(long budgetBytes) {
    log.shrinkTo(budgetBytes / 4, storedThrough);
    cache.shrink(budgetBytes * 3 / 4, storedThrough, changedRowBytes + outgoingRowBytes);
  }
}
