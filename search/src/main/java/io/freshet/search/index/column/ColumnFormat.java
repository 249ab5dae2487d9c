package io.freshet.search.index.column;

import static io.freshet.search.index.column.Column.PAGE_BITS;
import static io.freshet.search.index.column.Column.PAGE_SIZE;

import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.IOConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Columns in a checkpoint: the count of items, the names, and then page by page every column. A
 * page with few values is their count and then each one's index and value. Any other is {@link
 * #DENSE}, its first value, a width, and that many bytes of each value's difference from the first.
 *
 * <p>Going by pages lets an item's undo entries be walked once for all columns. A viral item has
 * thousands by the time that its page is written.
 */
public final class ColumnFormat {
  private static final int DENSE = PAGE_SIZE;
  private static final int MOST_LISTED_VALUES = PAGE_SIZE / 16;

  private ColumnFormat() {}

  /** Gives a task, for any thread, that writes the columns as they are at the snapshot. */
  public static IOConsumer<DataOutput> saver(Columns columns, Snapshot snapshot) {
    Map<String, Column> saved = columns.byName();
    return out -> {
      out.writeVInt(snapshot.items());
      out.writeVInt(saved.size());
      for (String name : saved.keySet()) {
        out.writeString(name);
      }
      List<Column> byId = List.copyOf(saved.values());
      long[] values = new long[PAGE_SIZE];
      byte[] encoded = new byte[Long.BYTES * PAGE_SIZE];
      for (int from = 0; from < snapshot.items(); from += PAGE_SIZE) {
        int number = from >>> PAGE_BITS;
        int count = Math.min(PAGE_SIZE, snapshot.items() - from);
        List<long[]> latest = byId.stream().map(column -> column.copyOfPage(number)).toList();
        Map<Integer, LongStream.Builder> replaced = replaced(columns, number, count, snapshot);
        for (int id = 0; id < latest.size(); id++) {
          writePage(rewound(latest.get(id), replaced.get(id), values), count, encoded, out);
        }
      }
    };
  }

  /**
   * By column id, pairs of an index in the page and a value that it had, the newest first. As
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
        int index = item;
        columns.undo.forEach(
            stamp,
            since.position,
            (column, old) -> {
              replaced.computeIfAbsent(column, _ -> LongStream.builder()).add(index).add(old);
            });
      }
    }
    return replaced;
  }

  /** The page as a dense one, which is the scratch array unless it was dense already. */
  private static long[] rewound(
      long[] page, LongStream.@Nullable Builder replaced, long[] scratch) {
    long[] values = page;
    if (page.length != PAGE_SIZE) {
      values = scratch;
      Arrays.fill(scratch, 0);
      Page.forEach(page, (index, value) -> scratch[index] = value);
    }
    long[] pairs = replaced == null ? new long[0] : replaced.build().toArray();
    for (int at = 0; at < pairs.length; at += 2) {
      values[(int) pairs[at]] = pairs[at + 1];
    }
    return values;
  }

  private static void writePage(long[] page, int count, byte[] encoded, DataOutput out)
      throws IOException {
    long differing = 0;
    int held = 0;
    for (int i = 0; i < count; i++) {
      differing |= page[i] ^ page[0];
      held += page[i] == 0 ? 0 : 1;
    }
    if (held <= MOST_LISTED_VALUES) {
      out.writeVInt(held);
      for (int i = 0; held > 0; i++) {
        if (page[i] != 0) {
          out.writeVInt(i);
          out.writeLong(page[i]);
          held--;
        }
      }
      return;
    }
    out.writeVInt(DENSE);
    int width = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(differing), Byte.SIZE);
    for (int i = 0; width > 0 && i < count; i++) {
      BitUtil.VH_LE_LONG.set(encoded, i * width, page[i] ^ page[0]);
    }
    out.writeLong(page[0]);
    out.writeVInt(width);
    out.writeBytes(encoded, count * width);
  }

  /** Reads what a {@link #saver} wrote. */
  public static Columns read(DataInput in) throws IOException {
    Columns columns = withItems(in.readVInt());
    List<Column> byId = new ArrayList<>();
    for (int left = in.readVInt(); left > 0; left--) {
      byId.add(columns.column(in.readString()));
    }
    byte[] encoded = new byte[Long.BYTES * PAGE_SIZE];
    for (int from = 0; from < columns.items(); from += PAGE_SIZE) {
      int count = Math.min(PAGE_SIZE, columns.items() - from);
      for (Column column : byId) {
        readPage(in, column, from, count, encoded);
      }
    }
    return columns;
  }

  private static void readPage(DataInput in, Column column, int from, int count, byte[] encoded)
      throws IOException {
    int listed = in.readVInt();
    if (listed != DENSE) {
      for (int left = listed; left > 0; left--) {
        column.set(from + in.readVInt(), in.readLong());
      }
      return;
    }
    long first = in.readLong();
    int width = in.readVInt();
    in.readBytes(encoded, 0, count * width);
    long mask = width == 0 ? 0 : -1L >>> (Long.SIZE - Byte.SIZE * width);
    for (int i = 0; i < count; i++) {
      column.set(from + i, first ^ ((long) BitUtil.VH_LE_LONG.get(encoded, i * width) & mask));
    }
  }

  private static Columns withItems(int items) {
    Columns columns = new Columns();
    for (int left = items; left > 0; left--) {
      columns.addItem();
    }
    return columns;
  }
}
