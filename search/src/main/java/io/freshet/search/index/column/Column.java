package io.freshet.search.index.column;

import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One long for each item, 0 at first. A page that holds only zeros takes no memory. */
public final class Column {
  static final int PAGE_BITS = 12;
  static final int PAGE_SIZE = 1 << PAGE_BITS;
  static final int PAGE_MASK = PAGE_SIZE - 1;
  private static final long[] ZEROS = new long[PAGE_SIZE];

  final ChangeRing changes = new ChangeRing();
  private final Columns owner;
  private final int id;
  private volatile long[][] pages = new long[0][];

  Column(Columns owner, int id) {
    this.owner = owner;
    this.id = id;
  }

  /** The latest value, for the writer. */
  public long get(int ordinal) {
    return pages[ordinal >>> PAGE_BITS][ordinal & PAGE_MASK];
  }

  public void set(int ordinal, long value) {
    long[] page = pages[ordinal >>> PAGE_BITS];
    long old = page[ordinal & PAGE_MASK];
    if (old != value) {
      owner.remember(id, ordinal, old);
      changes.add(ordinal);
      if (isBlank(ordinal >>> PAGE_BITS)) {
        page = owner.newPage();
        pages[ordinal >>> PAGE_BITS] = page;
      }
      page[ordinal & PAGE_MASK] = value;
    }
  }

  public Reader at(Snapshot snapshot) {
    return new Reader(pages, owner.stamps(), owner.undo, id, snapshot.position);
  }

  /**
   * The items whose value changed from one snapshot, which may be released, to a later one; null if
   * that is no longer known. Any thread may call.
   */
  public int @Nullable [] changedBetween(Snapshot from, Snapshot to) {
    return changes.between(from.changes[id], to.changes[id]);
  }

  void growTo(int pageCount) {
    long[][] grown = Arrays.copyOf(pages, pageCount);
    Arrays.fill(grown, pages.length, pageCount, ZEROS);
    pages = grown;
  }

  /** The latest values, for any thread. */
  void copyPage(int page, long[] into) {
    System.arraycopy(pages[page], 0, into, 0, PAGE_SIZE);
  }

  @SuppressWarnings("ReferenceEquality") // every blank page is the same array
  private boolean isBlank(int page) {
    return pages[page] == ZEROS;
  }

  /** The column as it was at a snapshot, for any thread. */
  public static final class Reader {
    private final long[][] pages;
    private final long[][] stamps;
    private final UndoLog undo;
    private final int id;
    private final long position;

    private Reader(long[][] pages, long[][] stamps, UndoLog undo, int id, long position) {
      this.pages = pages;
      this.stamps = stamps;
      this.undo = undo;
      this.id = id;
      this.position = position;
    }

    public long get(int ordinal) {
      long value = pages[ordinal >>> PAGE_BITS][ordinal & PAGE_MASK];
      // The writer stamps an item before it changes it, so a later value comes with a later stamp.
      VarHandle.loadLoadFence();
      long stamp = stamps[ordinal >>> PAGE_BITS][ordinal & PAGE_MASK];
      if (stamp <= position) {
        return value;
      }
      VarHandle.loadLoadFence();
      return undo.rewind(id, value, stamp, position);
    }

    /**
     * Reads many items in loops whose cache misses overlap, into {@code values} from an offset on.
     */
    public void get(int[] ordinals, long[] values, int offset) {
      for (int i = 0; i < ordinals.length; i++) {
        values[offset + i] = pages[ordinals[i] >>> PAGE_BITS][ordinals[i] & PAGE_MASK];
      }
      VarHandle.loadLoadFence();
      for (int i = 0; i < ordinals.length; i++) {
        if (stamps[ordinals[i] >>> PAGE_BITS][ordinals[i] & PAGE_MASK] > position) {
          values[offset + i] = get(ordinals[i]);
        }
      }
    }
  }
}
