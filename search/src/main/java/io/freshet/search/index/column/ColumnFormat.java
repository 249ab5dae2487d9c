package io.freshet.search.index.column;

import static io.freshet.search.index.column.Column.PAGE_BITS;
import static io.freshet.search.index.column.Column.PAGE_SIZE;

import io.freshet.model.ByteReader;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.IOConsumer;

/**
 * Columns in a checkpoint: the count of items, the names, and then page by page every column. A
 * page is its first value, a width, and that many bytes of each value's difference from the first.
 *
 * <p>Going by pages lets an item's undo entries be walked once for all columns. A viral item has
 * thousands by the time that its page is written.
 */
public final class ColumnFormat {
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
      long[][] values = new long[byId.size()][PAGE_SIZE];
      byte[] encoded = new byte[Long.BYTES * PAGE_SIZE];
      for (int from = 0; from < snapshot.items(); from += PAGE_SIZE) {
        int count = Math.min(PAGE_SIZE, snapshot.items() - from);
        for (int id = 0; id < values.length; id++) {
          byId.get(id).copyPage(from >>> PAGE_BITS, values[id]);
        }
        rewind(columns, from >>> PAGE_BITS, count, values, snapshot);
        for (long[] page : values) {
          writePage(page, count, encoded, out);
        }
      }
    };
  }

  /** As {@link Column.Reader#get(int)}, it reads an item's stamp after its values. */
  private static void rewind(Columns columns, int page, int count, long[][] values, Snapshot to) {
    VarHandle.loadLoadFence();
    long[] stamps = columns.stamps()[page];
    for (int item = 0; item < count; item++) {
      long stamp = stamps[item];
      if (stamp > to.position) {
        VarHandle.loadLoadFence();
        columns.undo.rewindAll(values, item, stamp, to.position);
      }
    }
  }

  private static void writePage(long[] page, int count, byte[] encoded, DataOutput out)
      throws IOException {
    long differing = 0;
    for (int i = 0; i < count; i++) {
      differing |= page[i] ^ page[0];
    }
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
        long first = in.readLong();
        int width = in.readVInt();
        in.readBytes(encoded, 0, count * width);
        long mask = width == 0 ? 0 : -1L >>> (Long.SIZE - Byte.SIZE * width);
        for (int i = 0; i < count; i++) {
          column.set(from + i, first ^ ((long) BitUtil.VH_LE_LONG.get(encoded, i * width) & mask));
        }
      }
    }
    return columns;
  }

  /** Reads the format of 0.1.0: column by column, each value a varint against the one before. */
  public static Columns readByColumn(DataInput in) throws IOException {
    Columns columns = withItems(in.readVInt());
    for (int left = in.readVInt(); left > 0; left--) {
      Column column = columns.column(in.readString());
      for (int from = 0; from < columns.items(); from += PAGE_SIZE) {
        byte[] encoded = new byte[in.readVInt()];
        in.readBytes(encoded, 0, encoded.length);
        ByteReader page = new ByteReader(encoded);
        long value = 0;
        for (int ordinal = from; page.hasMore(); ordinal++) {
          value ^= page.varint();
          column.set(ordinal, value);
        }
      }
    }
    return columns;
  }

  private static Columns withItems(int items) {
    Columns columns = new Columns();
    for (int left = items; left > 0; left--) {
      columns.addItem();
    }
    return columns;
  }
}
