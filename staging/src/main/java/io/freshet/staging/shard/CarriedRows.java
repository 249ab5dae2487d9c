package io.freshet.staging.shard;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.LogEntry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;

/**
 * The rows that a leader had to read from its store for writes. They ride in its next entries, so
 * neither a follower nor a replay reads them again. They only fill the cache, and change no result.
 * See journal/carried-rows.md.
 */
public final class CarriedRows {
  private static final int MOST_BYTES_OF_AN_ENTRY = 1 << 20;
  private static final int BUDGET_PER_BYTE_OF_AN_ENTRY = 64;
  private static final int BUDGET_PER_WAITING_ID = 4096;

  /** An item whose row was read when the shard was at a sequence. */
  private record Read(ItemId id, long sequence) {}

  private final Rows rows;
  private final SplitState splits;
  private final LongSupplier budgetBytes;
  private final Deque<Read> live = new ArrayDeque<>();
  private final Deque<Read> bulk = new ArrayDeque<>();

  CarriedRows(Rows rows, SplitState splits, LongSupplier budgetBytes) {
    this.rows = rows;
    this.splits = splits;
    this.budgetBytes = budgetBytes;
  }

  void noteRead(ItemId id, boolean forBulk) {
    Deque<Read> waiting = forBulk ? bulk : live;
    waiting.add(new Read(id, rows.head()));
    if (waiting.size() > budgetBytes.getAsLong() / BUDGET_PER_WAITING_ID) {
      waiting.remove();
    }
  }

  /** Adds rows to an entry that has its batches, and room for so many more bytes. */
  public void addTo(LogEntry.Builder entry, long freeBytes) {
    long share = budgetBytes.getAsLong() / BUDGET_PER_BYTE_OF_AN_ENTRY;
    long room = Math.min(freeBytes, Math.min(share, MOST_BYTES_OF_AN_ENTRY));
    ByteWriter out = new ByteWriter(0);
    write(live, live.size(), room, out);
    // Bulk rows are read long before they are paced, and all at once would delay live writes.
    int paced =
        entry.getBatchesList().stream().filter(Batch::getBulk).mapToInt(Batch::getCount).sum();
    write(bulk, paced, room, out);
    if (out.size() > 0) {
      entry.setRows(out.toByteString()).setRowsAsOf(rows.head());
    }
  }

  private void write(Deque<Read> waiting, int most, long room, ByteWriter out) {
    for (int left = most; left > 0 && !waiting.isEmpty(); ) {
      Read read = waiting.remove();
      Row row = rows.cached(read.id());
      // Every replica has a row that has changed since. A dropped row vanishes without a sequence.
      if (row != null && row.sequence() <= read.sequence() && splits.owns(read.id())) {
        if (out.size() + RowCache.slotBytes(read.id(), row) > room) {
          return;
        }
        out.sized(read.id().utf8()).sized(row.bytes());
        left--;
      }
    }
  }

  /** Caches the rows of a committed entry. Earlier entries may still wait to be applied. */
  void takeFrom(LogEntry entry) {
    if (entry.getRows().isEmpty()) {
      return;
    }
    for (ByteReader in = new ByteReader(entry.getRows()); in.hasMore(); ) {
      ItemId id = ItemId.fromUtf8(in.sized());
      Row row = Row.wrap(in.sized());
      if (row.sequence() <= rows.head()) {
        rows.keepStored(id, row, entry.getRowsAsOf());
      }
    }
    rows.shrinkTo(budgetBytes.getAsLong());
  }
}
