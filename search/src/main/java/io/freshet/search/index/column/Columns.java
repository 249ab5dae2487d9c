package io.freshet.search.index.column;

import static com.google.common.base.Verify.verify;
import static io.freshet.search.index.column.Column.PAGE_BITS;
import static io.freshet.search.index.column.Column.PAGE_MASK;
import static io.freshet.search.index.column.Column.PAGE_SIZE;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.IOConsumer;

/** A shard's columns, by name. Only the writer calls it. */
public final class Columns {
  final UndoLog undo = new UndoLog();
  private final Map<String, Column> byName = new LinkedHashMap<>();
  private final ArrayDeque<Snapshot> snapshots = new ArrayDeque<>();

  /** For each item, the position of its latest undo entry. */
  private volatile long[][] stamps = new long[0][];

  private int items;
  private long pageCount;
  private int itemsInSnapshots;
  private long nextSnapshot;

  /** The column of this name, which is made if there is none. */
  public Column column(String name) {
    Column column = byName.get(name);
    if (column == null) {
      verify(byName.size() < UndoLog.MAX_COLUMNS, "too many columns");
      column = new Column(this, byName.size());
      column.growTo(stamps.length);
      byName.put(name, column);
    }
    return column;
  }

  public int items() {
    return items;
  }

  /** Gives out the next ordinal. */
  public int addItem() {
    if ((items & PAGE_MASK) == 0) {
      long[][] grown = Arrays.copyOf(stamps, stamps.length + 1);
      grown[grown.length - 1] = newPage();
      stamps = grown;
      byName.values().forEach(column -> column.growTo(grown.length));
    }
    return items++;
  }

  public Snapshot snapshot() {
    long[] changes = byName.values().stream().mapToLong(column -> column.changes.count()).toArray();
    Snapshot snapshot = new Snapshot(nextSnapshot++, undo.last(), items, changes);
    snapshots.add(snapshot);
    itemsInSnapshots = items;
    return snapshot;
  }

  /** The number that the next snapshot will have. */
  public long nextSnapshot() {
    return nextSnapshot;
  }

  /**
   * Frees what only released snapshots needed, and returns the lowest number that may be in use.
   */
  public long forgetReleased() {
    snapshots.removeIf(Snapshot::isReleased);
    Snapshot oldest = snapshots.peekFirst();
    if (oldest == null) {
      itemsInSnapshots = 0;
    }
    undo.dropThrough(oldest == null ? undo.last() : oldest.position);
    return oldest == null ? nextSnapshot : oldest.number();
  }

  /** Reads what any change of the item will read, and returns a number that means nothing. */
  public long touch(int ordinal) {
    return stamps[ordinal >>> PAGE_BITS][ordinal & PAGE_MASK];
  }

  /** The heap that the columns take. */
  public long bytes() {
    return pageCount * PAGE_SIZE * Long.BYTES;
  }

  long[] newPage() {
    pageCount++;
    return new long[PAGE_SIZE];
  }

  long[][] stamps() {
    return stamps;
  }

  /** Keeps a value that is about to be replaced, if a snapshot may read it. */
  void remember(int column, int ordinal, long oldValue) {
    if (ordinal < itemsInSnapshots) {
      long[] page = stamps[ordinal >>> PAGE_BITS];
      long stamp = undo.append(column, oldValue, page[ordinal & PAGE_MASK]);
      VarHandle.storeStoreFence();
      page[ordinal & PAGE_MASK] = stamp;
      VarHandle.storeStoreFence();
    }
  }

  /** Gives a task, for any thread, that writes the columns as they are at the snapshot. */
  public IOConsumer<DataOutput> saver(Snapshot snapshot) {
    Map<String, Column> saved = new LinkedHashMap<>(byName);
    return out -> {
      out.writeVInt(snapshot.items());
      out.writeVInt(saved.size());
      for (Map.Entry<String, Column> column : saved.entrySet()) {
        out.writeString(column.getKey());
        for (int from = 0; from < snapshot.items(); from += PAGE_SIZE) {
          byte[] page = encodePage(column.getValue(), snapshot, from);
          out.writeVInt(page.length);
          out.writeBytes(page, page.length);
        }
      }
    };
  }

  private static byte[] encodePage(Column column, Snapshot snapshot, int from) {
    if (column.isBlank(from >>> PAGE_BITS)) {
      return new byte[0];
    }
    Column.Reader values = column.at(snapshot);
    ByteWriter page = new ByteWriter(6 * PAGE_SIZE);
    long previous = 0;
    for (int ordinal = from; ordinal < Math.min(from + PAGE_SIZE, snapshot.items()); ordinal++) {
      long value = values.get(ordinal);
      page.varint(value ^ previous);
      previous = value;
    }
    return page.toByteArray();
  }

  /** Reads what a {@link #saver} wrote. */
  public static Columns read(DataInput in) throws IOException {
    Columns columns = new Columns();
    for (int left = in.readVInt(); left > 0; left--) {
      columns.addItem();
    }
    for (int left = in.readVInt(); left > 0; left--) {
      Column column = columns.column(in.readString());
      for (int from = 0; from < columns.items; from += PAGE_SIZE) {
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
}
