package io.freshet.search.index.column;

import static com.google.common.base.Verify.verify;
import static io.freshet.search.index.column.Column.PAGE_BITS;
import static io.freshet.search.index.column.Column.PAGE_MASK;
import static io.freshet.search.index.column.Column.PAGE_SIZE;

import com.google.common.collect.Iterables;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/** A shard's columns, by name. Only the writer calls it. */
public final class Columns {
  /** So the changed cells that a start reads are at most a third of the pages. */
  private static final int LEAST_BYTES_SAVED_AGAIN_PER_CHANGED = 3;

  /**
   * And at most about so many bytes. Setting a cell costs what copying a kilobyte of pages does.
   */
  private static final long MOST_CHANGED_BYTES_AT_A_START = 32 << 20;

  /** Every page is saved again within so many checkpoints, which bounds their files. */
  private static final int MOST_CHECKPOINTS_A_ROUND = 256;

  final UndoLog undo = new UndoLog();
  ChangedCells changed = new ChangedCells(0, 0);

  /** While saved cells are set again, pages grow in few and large steps. */
  boolean isRestoring;

  private final ItemMemory memory = new ItemMemory();
  private final Map<String, Column> byName = new LinkedHashMap<>();
  private final ArrayDeque<Snapshot> snapshots = new ArrayDeque<>();

  /** For each item, the position of its latest undo entry. */
  private volatile long[] stamps = {};

  /** By page, the highest of its stamps. Most reads need look at no other. */
  private volatile long[] highestStamps = {};

  private int items;
  private long tableBytes;
  private int itemsInSnapshots;
  private long nextSnapshot;
  private boolean isClosed;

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

  public ItemMemory memory() {
    return memory;
  }

  /** Gives the memory back, as soon as every snapshot has been released too. */
  public void close() {
    if (!isClosed) {
      isClosed = true;
      memory.release();
    }
  }

  public boolean has(String name) {
    return byName.containsKey(name);
  }

  public String nameOf(Column column) {
    return Iterables.get(byName.keySet(), column.id());
  }

  public int items() {
    return items;
  }

  public int pages() {
    return stamps.length;
  }

  /** All that was saved has been read. */
  public void endRestoring() {
    isRestoring = false;
    byName.values().forEach(Column::endRestoring);
    startNotingChanges();
  }

  /** The columns have been saved as they are. */
  public void startNotingChanges() {
    changed = new ChangedCells(pages(), (long) (bytes() / (2 * bytesSavedAgainPerChanged())));
  }

  private double bytesSavedAgainPerChanged() {
    return Math.max(
        LEAST_BYTES_SAVED_AGAIN_PER_CHANGED, (double) bytes() / MOST_CHANGED_BYTES_AT_A_START);
  }

  /** How many old pages go with the changed cells. It is all, if those were too many to note. */
  public int pagesWorthSavingAgain() {
    if (changed.pages() == 0) {
      return pages();
    }
    double share = bytesSavedAgainPerChanged() * changed.bytes() / bytes();
    return (int) Math.ceil(pages() * Math.clamp(share, 1.0 / MOST_CHECKPOINTS_A_ROUND, 1));
  }

  /** Gives out the next ordinal. */
  public int addItem() {
    if ((items & PAGE_MASK) == 0) {
      long[] grown = Arrays.copyOf(stamps, stamps.length + 1);
      grown[grown.length - 1] = memory.allocate(PAGE_SIZE);
      highestStamps = Arrays.copyOf(highestStamps, grown.length);
      stamps = grown;
      byName.values().forEach(column -> column.growTo(grown.length));
    }
    return items++;
  }

  public Snapshot snapshot() {
    verify(!isClosed, "the columns have been closed");
    Snapshot snapshot = new Snapshot(memory, nextSnapshot++, undo.last(), items);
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
    return Longs.get(stamps[ordinal >>> PAGE_BITS], ordinal & PAGE_MASK);
  }

  /** What the columns take, with all else that is in their {@link #memory}. */
  public long bytes() {
    return tableBytes + memory.usedBytes();
  }

  /** The heap that the replaced values take, which snapshots may still read. */
  public long undoBytes() {
    return undo.bytes();
  }

  void charge(long bytes) {
    tableBytes += bytes;
  }

  /** A reader takes it anew after it has read a value, since the writer leaves old arrays alone. */
  long[] highestStamps() {
    return highestStamps;
  }

  long[] stamps() {
    return stamps;
  }

  /** Keeps a value that is about to be replaced, if a snapshot may read it. */
  void remember(int column, int ordinal, long oldValue) {
    if (ordinal < itemsInSnapshots) {
      long page = stamps[ordinal >>> PAGE_BITS];
      long stamp = undo.append(column, oldValue, Longs.get(page, ordinal & PAGE_MASK));
      VarHandle.storeStoreFence();
      Longs.set(page, ordinal & PAGE_MASK, stamp);
      highestStamps[ordinal >>> PAGE_BITS] = stamp;
      VarHandle.storeStoreFence();
    }
  }

  /** In the order of their ids. */
  Map<String, Column> byName() {
    return new LinkedHashMap<>(byName);
  }
}
