package io.freshet.search.index.column;

import static io.freshet.search.index.column.Column.PAGE_BITS;
import static io.freshet.search.index.column.Column.PAGE_SIZE;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.IOConsumer;

/**
 * Columns in a file: the {@link ChangedCells}, the count of columns, and then some pages, each with
 * its number and every column's part. A column's page starts with a number. {@link #NARROW} is
 * followed by its length and its longs. {@link #DENSE} is followed by its first value, a width, and
 * that many bytes of each value's difference from the first. {@link #SPARSE} is followed by
 * nothing. Then come a count of items, and the index and value of each, which replaces any before
 * it. After all columns come the cells that changed while the page was copied.
 *
 * <p>Going by pages lets an item's undo entries be walked once for all columns. A viral item has
 * thousands by the time that its page is written.
 */
public final class ColumnFormat {
  static final int SPARSE = 0;
  static final int NARROW = 1;
  static final int DENSE = 2;

  private ColumnFormat() {}

  /** Writes the count of items, and the names in the order of their ids. */
  public static void writeShape(Columns columns, ByteWriter out) {
    Set<String> names = columns.byName().keySet();
    out.varint(columns.items()).varint(names.size());
    names.forEach(name -> out.sized(name.getBytes(UTF_8)));
  }

  /** Gives new columns the shape that was written. {@link Columns#endRestoring} must follow. */
  public static void readShape(ByteReader in, Columns columns) {
    columns.isRestoring = true;
    for (int left = in.varint32(); left > 0; left--) {
      columns.addItem();
    }
    for (int left = in.varint32(); left > 0; left--) {
      columns.column(new String(in.sized(), UTF_8));
    }
  }

  /**
   * Gives a task, for any thread, that writes the cells that have changed since the last such task
   * was made, and some pages as they are at a snapshot that has just been taken.
   */
  public static IOConsumer<DataOutput> saver(
      Columns columns, Snapshot snapshot, List<Integer> pages, Runnable betweenPages) {
    List<Column> byId = List.copyOf(columns.byName().values());
    ChangedCells changed = columns.changed;
    columns.startNotingChanges();
    return out -> {
      changed.writeTo(out);
      out.writeVInt(byId.size());
      byte[] encoded = new byte[Long.BYTES * PAGE_SIZE];
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment room = arena.allocate(encoded.length, Long.BYTES);
        for (int number : pages) {
          int count = Math.min(PAGE_SIZE, snapshot.items() - (number << PAGE_BITS));
          out.writeVInt(number);
          out.writeVInt(count);
          for (Column column : byId) {
            writePage(column.copyPage(number, room), count, encoded, out);
          }
          replaced(columns, byId.size(), number, count, snapshot).writeTo(out);
          betweenPages.run();
        }
      }
    };
  }

  /**
   * What a page's cells were at the snapshot, if they have changed since. As {@link
   * Column.Reader#get(int)} does, this reads an item's stamp after its values.
   */
  private static ChangedCells replaced(
      Columns columns, int saved, int page, int count, Snapshot since) {
    VarHandle.loadLoadFence();
    ChangedCells replaced = new ChangedCells(page + 1, Long.MAX_VALUE);
    long stamps = columns.stamps()[page];
    for (int item = 0; item < count; item++) {
      long stamp = Longs.get(stamps, item);
      if (stamp > since.position) {
        VarHandle.loadLoadFence();
        // The oldest value of a column comes last, and it alone counts.
        Map<Integer, Long> oldest = new HashMap<>();
        columns.undo.forEach(stamp, since.position, oldest::put);
        int ordinal = (page << PAGE_BITS) + item;
        // A column that was made after the snapshot is not saved.
        oldest.keySet().removeIf(column -> column >= saved);
        oldest.forEach((column, old) -> replaced.add(column, ordinal, old));
      }
    }
    return replaced;
  }

  private static void writePage(long page, int count, byte[] encoded, DataOutput out)
      throws IOException {
    LongStream.Builder listed = LongStream.builder();
    if (Page.isSparse(page)) {
      out.writeVInt(SPARSE);
      SparsePage.forEach(page, (index, value) -> listed.add(index).add(value));
    } else if (NarrowPage.is(page)) {
      out.writeVInt(NARROW);
      int length = Outliers.start(page);
      out.writeVInt(length);
      for (int at = 0; at < length; at++) {
        BitUtil.VH_LE_LONG.set(encoded, at * Long.BYTES, Longs.get(page, at));
      }
      out.writeBytes(encoded, Long.BYTES * length);
      Outliers.forEach(page, (index, value) -> listed.add(index).add(value));
    } else {
      writeDense(page, count, encoded, out);
    }

    long[] pairs = listed.build().toArray();
    out.writeVInt(pairs.length / 2);
    for (int at = 0; at < pairs.length; at += 2) {
      out.writeVInt((int) pairs[at]);
      out.writeLong(pairs[at + 1]);
    }
  }

  private static void writeDense(long page, int count, byte[] encoded, DataOutput out)
      throws IOException {
    long first = Longs.get(page, 0);
    long differing = 0;
    for (int i = 0; i < count; i++) {
      differing |= Longs.get(page, i) ^ first;
    }
    int width = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(differing), Byte.SIZE);
    for (int i = 0; i < count; i++) {
      BitUtil.VH_LE_LONG.set(encoded, i * width, Longs.get(page, i) ^ first);
    }
    out.writeVInt(DENSE);
    out.writeLong(first);
    out.writeVInt(width);
    out.writeBytes(encoded, count * width);
  }

  /**
   * Reads what a {@link #saver} wrote, but only its first so many pages, and returns their numbers.
   *
   * @param filled the pages that earlier files gave, to which these are added
   */
  public static List<Integer> read(DataInput in, Columns columns, int pages, BitSet filled)
      throws IOException {
    List<Column> byId = List.copyOf(columns.byName().values());
    ChangedCells.replay(in, byId, filled);
    List<Column> written = byId.subList(0, in.readVInt());
    PageReader reader = new PageReader(in, columns.memory());
    List<Integer> numbers = new ArrayList<>();
    while (numbers.size() < pages) {
      int number = in.readVInt();
      int count = in.readVInt();
      for (Column column : written) {
        reader.read(column, number, count);
      }
      numbers.add(number);
      filled.set(number);
      ChangedCells.replay(in, byId, filled);
    }
    return numbers;
  }
}
