package io.freshet.search.index.column;

import static io.freshet.search.index.column.Column.PAGE_BITS;
import static io.freshet.search.index.column.Column.PAGE_SIZE;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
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
import org.jspecify.annotations.Nullable;

/**
 * Columns in a file: the {@link ChangedCells}, the count of columns, and then some pages, each with
 * its number and every column's part. A column's page starts with a number. {@link #NARROW} is
 * followed by its length and its longs. {@link #DENSE} is followed by its first value, a width, and
 * that many bytes of each value's difference from the first. {@link #SPARSE} is followed by
 * nothing. Then come a count of items, and the index and value of each, which replaces any before
 * it.
 *
 * <p>Going by pages lets an item's undo entries be walked once for all columns. A viral item has
 * thousands by the time that its page is written.
 */
public final class ColumnFormat {
  private static final int SPARSE = 0;
  private static final int NARROW = 1;
  private static final int DENSE = 2;

  private ColumnFormat() {}

  /** Writes the count of items, and the names in the order of their ids. */
  public static void writeShape(Columns columns, ByteWriter out) {
    Set<String> names = columns.byName().keySet();
    out.varint(columns.items()).varint(names.size());
    names.forEach(name -> out.sized(name.getBytes(UTF_8)));
  }

  /** Gives new columns the shape that was written. */
  public static void readShape(ByteReader in, Columns columns) {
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
      Columns columns, Snapshot snapshot, List<Integer> pages) {
    List<Column> byId = List.copyOf(columns.byName().values());
    ChangedCells changed = columns.changed;
    columns.startNotingChanges();
    return out -> {
      changed.writeTo(out);
      out.writeVInt(byId.size());
      byte[] encoded = new byte[Long.BYTES * PAGE_SIZE];
      for (int number : pages) {
        int count = Math.min(PAGE_SIZE, snapshot.items() - (number << PAGE_BITS));
        out.writeVInt(number);
        out.writeVInt(count);
        List<long[]> latest = byId.stream().map(column -> column.copyOfPage(number)).toList();
        Map<Integer, LongStream.Builder> replaced = replaced(columns, number, count, snapshot);
        for (int id = 0; id < latest.size(); id++) {
          writePage(latest.get(id), replaced.get(id), count, encoded, out);
        }
      }
    };
  }

  /**
   * By column id, pairs of an index in the page and the value that it had at the snapshot. As
   * {@link Column.Reader#get(int)} does, this reads an item's stamp after its values.
   */
  private static Map<Integer, LongStream.Builder> replaced(
      Columns columns, int page, int count, Snapshot since) {
    VarHandle.loadLoadFence();
    Map<Integer, LongStream.Builder> replaced = new HashMap<>();
    long[] stamps = columns.stamps()[page];
    for (int item = 0; item < count; item++) {
      long stamp = stamps[item];
      if (stamp > since.position) {
        VarHandle.loadLoadFence();
        // The oldest value of a column comes last, and it alone counts.
        Map<Integer, Long> oldest = new HashMap<>();
        columns.undo.forEach(stamp, since.position, oldest::put);
        int index = item;
        oldest.forEach((column, old) ->
            replaced.computeIfAbsent(column, _ -> LongStream.builder()).add(index).add(old));
      }
    }
    return replaced;
  }

  private static void writePage(
      long[] page, LongStream.@Nullable Builder replaced, int count, byte[] encoded, DataOutput out)
      throws IOException {
    LongStream.Builder listed = LongStream.builder();
    if (Page.isSparse(page)) {
      out.writeVInt(SPARSE);
      SparsePage.forEach(page, (index, value) -> listed.add(index).add(value));
    } else if (NarrowPage.is(page)) {
      out.writeVInt(NARROW);
      int length = Outliers.start(page);
      out.writeVInt(length);
      ByteBuffer.wrap(encoded).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().put(page, 0, length);
      out.writeBytes(encoded, Long.BYTES * length);
      Outliers.forEach(page, (index, value) -> listed.add(index).add(value));
    } else {
      writeDense(page, count, encoded, out);
    }
    if (replaced != null) {
      replaced.build().forEach(listed);
    }
    long[] pairs = listed.build().toArray();
    out.writeVInt(pairs.length / 2);
    for (int at = 0; at < pairs.length; at += 2) {
      out.writeVInt((int) pairs[at]);
      out.writeLong(pairs[at + 1]);
    }
  }

  private static void writeDense(long[] page, int count, byte[] encoded, DataOutput out)
      throws IOException {
    long first = page[0];
    long differing = 0;
    for (int i = 0; i < count; i++) {
      differing |= page[i] ^ first;
    }
    int width = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(differing), Byte.SIZE);
    for (int i = 0; i < count; i++) {
      BitUtil.VH_LE_LONG.set(encoded, i * width, page[i] ^ first);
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
    byte[] encoded = new byte[Long.BYTES * PAGE_SIZE];
    List<Integer> numbers = new ArrayList<>();
    while (numbers.size() < pages) {
      int number = in.readVInt();
      int count = in.readVInt();
      for (Column column : written) {
        readPage(in, column, number << PAGE_BITS, count, encoded);
      }
      numbers.add(number);
      filled.set(number);
    }
    return numbers;
  }

  private static void readPage(DataInput in, Column column, int from, int count, byte[] encoded)
      throws IOException {
    int kind = in.readVInt();
    if (kind != SPARSE) {
      long[] page = kind == NARROW ? readNarrow(in, count, encoded) : readDense(in, count, encoded);
      column.restore(from >>> PAGE_BITS, page);
    }
    long[] values = new long[in.readVInt()];
    long[] order = new long[values.length];
    for (int at = 0; at < values.length; at++) {
      order[at] = ((long) in.readVInt() << Integer.SIZE) | at;
      values[at] = in.readLong();
    }

    // In the order of their hashes, keys would crowd one end of the page while it grows.
    Arrays.sort(order);
    for (long listed : order) {
      int index = (int) (listed >>> Integer.SIZE);
      // A page may have been copied with items that came after the snapshot.
      if (index < count) {
        column.set(from + index, values[(int) listed]);
      }
    }
  }

  private static long[] readNarrow(DataInput in, int count, byte[] encoded) throws IOException {
    long[] page = new long[in.readVInt()];
    in.readBytes(encoded, 0, Long.BYTES * page.length);
    ByteBuffer.wrap(encoded).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().get(page);
    for (int index = count; index < PAGE_SIZE; index++) {
      NarrowPage.put(page, index, 0);
    }
    return page;
  }

  private static long[] readDense(DataInput in, int count, byte[] encoded) throws IOException {
    long[] page = new long[PAGE_SIZE];
    long first = in.readLong();
    int width = in.readVInt();
    in.readBytes(encoded, 0, count * width);
    long mask = width == 0 ? 0 : -1L >>> (Long.SIZE - Byte.SIZE * width);
    for (int i = 0; i < count; i++) {
      page[i] = first ^ ((long) BitUtil.VH_LE_LONG.get(encoded, i * width) & mask);
    }
    return page;
  }
}
