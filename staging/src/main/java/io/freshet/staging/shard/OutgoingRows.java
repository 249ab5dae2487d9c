package io.freshet.staging.shard;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import com.google.common.primitives.UnsignedInts;
import com.google.protobuf.ByteString;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Cell;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.RowKeys;
import io.freshet.runtime.KeyValueStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows that changed in (after, through], as they were at its end, on their way to the store.
 * The loop copies them a page at a time, in the order of their keys, while changes go on: a row
 * that changes before its turn is copied at once.
 */
final class OutgoingRows {
  /** Copying so much holds the loop for under a millisecond. */
  private static final int PAGE_BYTES = 512 << 10;

  private static final long PAST_ALL_HASHES = 1L << Integer.SIZE;

  private final long through;
  private final long after;
  private final RowCache cache;
  private final ChangeLog.Range changes;
  private final StoredValues storedValues;
  private final @Nullable ListedChanges listed;
  private final int[] hashes;
  private final Consumer<List<ItemId>> onPage;
  private boolean sorted;
  private int next;

  /** Rows with a lower hash than this, unsigned, have been copied. */
  private long copiedBelow;

  private ByteWriter page = new ByteWriter(0);
  private StoredValues.@Nullable Lessons lessons;

  /**
   * @param listed null if the changes are too many to be worth listing
   * @param hashes of the changed rows' ids, in any order
   * @param onPage is given the ids of each page on the worker, before the store has any of the rows
   */
  OutgoingRows(
      RowCache cache,
      ChangeLog log,
      StoredValues storedValues,
      @Nullable ListedChanges listed,
      long after,
      int[] hashes,
      Consumer<List<ItemId>> onPage) {
    this.onPage = onPage;
    this.listed = listed;
    this.cache = cache;
    this.changes = log.after(after);
    this.storedValues = storedValues;
    this.after = after;
    this.through = log.head();
    this.hashes = hashes;
  }

  int count() {
    return hashes.length;
  }

  /** Call it before a row's first change after {@link #through}. */
  void beforeChange(ItemId id, Row row) {
    if (row.sequence() > after && Integer.toUnsignedLong(id.hash()) >= copiedBelow) {
      page.sized(id.utf8()).sized(row.bytes());
    }
  }

  /** See {@link WriteBack.Changes#nextPiece}. */
  @Nullable Supplier<Stream<KeyValueStore.Write>> nextPiece() {
    if (!sorted) {
      sorted = true;
      return () -> {
        UnsignedInts.sort(hashes);
        return listed == null ? Stream.empty() : listed.add(changes, after, through);
      };
    }
    if (copiedBelow == PAST_ALL_HASHES) {
      return lessons == null ? this::lastPiece : null;
    }
    page.reserve(
        Math.clamp((long) (hashes.length - next) * RowCache.USUAL_SLOT_BYTES, 0, PAGE_BYTES));
    do {
      copyNextRows();
    } while (next < hashes.length && page.size() < PAGE_BYTES * 15 / 16);
    copiedBelow = next == hashes.length ? PAST_ALL_HASHES : Integer.toUnsignedLong(hashes[next]);
    ByteString copied = page.toByteString();
    page = new ByteWriter(0);
    return () -> writesOf(new ByteReader(copied));
  }

  private Stream<KeyValueStore.Write> lastPiece() {
    lessons = storedValues.lessons();
    return lessons.writes().stream();
  }

  void markStored() {
    storedValues.markStored(requireNonNull(lessons));
  }

  /** Rows that share a hash are copied together, and only once. */
  private void copyNextRows() {
    int end = Math.min(hashes.length, next + Rows.WARMED_AT_ONCE);
    cache.warm(Arrays.copyOfRange(hashes, next, end));
    while (next < end) {
      int hash = hashes[next];
      cache.copyChanged(hash, after, through, page);
      while (next < hashes.length && hashes[next] == hash) {
        next++;
      }
    }
  }

  /** The rows, then their new large values, which are read only when their turn comes. */
  private Stream<KeyValueStore.Write> writesOf(ByteReader in) {
    List<KeyValueStore.Write> rows = new ArrayList<>();
    List<ItemId> ids = new ArrayList<>();
    OutgoingValues values = new OutgoingValues(storedValues);
    while (in.hasMore()) {
      ItemId id = ItemId.fromUtf8(in.sized());
      Row row = Row.wrap(in.sized());
      ids.add(id);
      rows.add(new KeyValueStore.Write(RowKeys.row(id), row.bytes()));
      for (Cell cell : row.cellsLeftOutAfter(after)) {
        values.add(id, cell.group(), changes.entry(cell.changedAt()));
      }
    }
    onPage.accept(ids);
    return Stream.concat(rows.stream(), Streams.stream(values));
  }
}
