package io.freshet.search.index.column;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.lang.ref.Reference;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * One long for each item, 0 at first. Its memory follows the values that are not 0: each {@link
 * Page} of items is of the kind that is smallest for them.
 */
public final class Column {
  static final int PAGE_BITS = 12;
  static final int PAGE_SIZE = 1 << PAGE_BITS;
  static final int PAGE_MASK = PAGE_SIZE - 1;

  /** A page shrinks once it has this many longs for each of its values. */
  private static final int MOST_LONGS_PER_VALUE = 12;

  private final Columns owner;
  private final ItemMemory memory;
  private final int id;

  /** Readers take it anew in each epoch, since an older one may name arrays that were freed. */
  private volatile long[] pages = {};

  /** By page, how many of its values are not 0. */
  private short[] valueCounts = {};

  /** By sparse page, how many keys it has. A key stays when its value goes back to 0. */
  private short[] keyCounts = {};

  /** By narrow page, how many {@link Outliers} have ended since it was made. Their keys stay. */
  private short[] endedOutliers = {};

  private int pagesWithValues;

  private final BitSet rebuiltWhileRestoring = new BitSet(0);

  /** Hears of a change before it is made. */
  public interface Watch {
    void changing(int ordinal, long before, long after);
  }

  private @Nullable Watch watch;

  Column(Columns owner, int id) {
    this.owner = owner;
    this.memory = owner.memory();
    this.id = id;
  }

  /**
   * The latest value. To any thread but the writer, a value that is being changed may read as any.
   */
  public long get(int ordinal) {

    while (true) {
      long epoch = memory.epoch();
      long value = Page.get(pageOf(pages, ordinal), ordinal & PAGE_MASK);
      if (memory.isStill(epoch)) {
        return value;
      }
    }
  }

  /** Takes the values of so many items in a row. It may change those items in the column. */
  public interface Stretch {
    void accept(int first, long[] values, int count);
  }

  /** Gives the writer every item's latest value in order, far sooner than {@link #get} would. */
  public void forEachStretch(Stretch stretch) {
    forEachStretch(stretch, 0);
  }

  /** The same, but it leaves out stretches whose values are all 0. */
  public void forEachUsedStretch(Stretch stretch) {
    forEachStretch(stretch, 1);
  }

  private void forEachStretch(Stretch stretch, int leastValues) {
    long[] values = new long[PAGE_SIZE];
    for (int number = 0; number < pages.length; number++) {
      if (valueCounts[number] >= leastValues) {
        Page.readAll(pages[number], values);
        int first = number << PAGE_BITS;
        stretch.accept(first, values, Math.min(PAGE_SIZE, owner.items() - first));
      }
    }
  }

  int id() {
    return id;
  }

  private static long pageOf(long[] pages, int ordinal) {
    return pages[ordinal >>> PAGE_BITS];
  }

  /**
   * Brings the item's value into the cache, and returns a number that means nothing. It has no
   * branch on the kind of page, which would keep the misses of a loop from overlapping.
   */
  public long touch(int ordinal) {
    long page = pages[ordinal >>> PAGE_BITS];
    int index = ordinal & PAGE_MASK;
    int ifSparse = ((Longs.length(page) >>> PAGE_BITS) | (Longs.length(page) & 1)) - 1;
    return Longs.get(
        page,
        (SparsePage.firstPlaceOf(Longs.length(page), index) & ifSparse)
            | (((index * Longs.length(page)) >>> PAGE_BITS) & ~ifSparse));
  }

  /** Whether every item's latest value is 0, for the writer. */
  public boolean isEmpty() {
    return pagesWithValues == 0;
  }

  /** Returns the value that it had. */
  public long set(int ordinal, long value) {
    long old = isEmpty() ? 0 : Page.get(pageOf(pages, ordinal), ordinal & PAGE_MASK);
    if (old != value) {
      change(ordinal, old, value);
    }
    return old;
  }

  private void change(int ordinal, long old, long value) {
    owner.remember(id, ordinal, old);
    owner.changed.add(id, ordinal, value);
    if (watch != null) {
      watch.changing(ordinal, old, value);
    }
    int number = ordinal >>> PAGE_BITS;
    int index = ordinal & PAGE_MASK;
    Page.put(pageWithRoom(number, index, value), index, value);
    if (old == 0) {
      pagesWithValues += valueCounts[number]++ == 0 ? 1 : 0;
    } else if (value == 0) {
      noteRemoval(number);
    }
    long page = pages[number];
    if (NarrowPage.is(page)
        && !NarrowPage.takes(page, old)
        && NarrowPage.takes(page, value)
        && Outliers.follow(page)
        && Outliers.areWorthShrinking(page, ++endedOutliers[number])) {
      replace(number, Outliers.shrunk(memory, page));
    }
  }

  private long pageWithRoom(int number, int index, long value) {
    long page = pages[number];
    if (NarrowPage.is(page) && !NarrowPage.takes(page, value) && !Outliers.take(page, index)) {
      page = rebuild(number, value);
    }
    if (Page.isSparse(page) && !SparsePage.hasKey(page, index)) {
      if (keyCounts[number] == SparsePage.room(Longs.length(page))) {
        page =
            isAppended(number, index) ? rebuild(number, 2 * index, value) : rebuild(number, value);
      }
      keyCounts[number]++;
    }
    return page;
  }

  /** Only one page at a time fills so, as new items come. It is a small part, so it may double. */
  private boolean isAppended(int number, int index) {
    return number >= 8 && valueCounts[number - 1] == PAGE_SIZE && valueCounts[number] == index;
  }

  private void noteRemoval(int number) {
    if (--valueCounts[number] == 0) {
      pagesWithValues--;
      replace(number, Longs.EMPTY);
    } else if (Longs.length(pages[number]) > MOST_LONGS_PER_VALUE * valueCounts[number]) {
      rebuild(number, 0);
    }
  }

  /**
   * Leaves room for a quarter more, so that copying costs a constant for each change. But a sparse
   * page grows by only one length at a time.
   */
  private long rebuild(int number, long coming) {
    long page = pages[number];
    int values = valueCounts[number];
    int most = Page.isSparse(page) ? SparsePage.room(Longs.length(page)) : PAGE_SIZE;
    return rebuild(number, Math.min(values + values / 4, most), coming);
  }

  private long rebuild(int number, int values, long coming) {
    if (owner.isRestoring) {
      rebuiltWhileRestoring.set(number);
    }
    return replace(
        number, Page.rebuilt(memory, pages[number], values + 1, coming, owner.isRestoring));
  }

  /** Takes back the room that outliers were given while the column was restored. */
  void endRestoring() {
    rebuiltWhileRestoring.stream()
        .filter(number -> NarrowPage.is(pages[number]) && Outliers.follow(pages[number]))
        .forEach(number -> replace(number, Outliers.shrunk(memory, pages[number])));
    rebuiltWhileRestoring.clear();
  }

  private long replace(int number, long page) {
    long old = pages[number];
    keyCounts[number] = valueCounts[number];
    endedOutliers[number] = 0;
    VarHandle.storeStoreFence();
    pages[number] = page;
    memory.free(old);
    return page;
  }

  /** Replaces the column's only watch. */
  public void watch(@Nullable Watch wanted) {
    watch = wanted;
  }

  public Reader at(Snapshot snapshot) {
    return new Reader(this, owner.stamps(), snapshot.position);
  }

  void growTo(int pageCount) {
    long[] grown = Arrays.copyOf(pages, pageCount);
    Arrays.fill(grown, pages.length, pageCount, Longs.EMPTY);
    valueCounts = Arrays.copyOf(valueCounts, pageCount);
    keyCounts = Arrays.copyOf(keyCounts, pageCount);
    endedOutliers = Arrays.copyOf(endedOutliers, pageCount);
    owner.charge((long) Long.BYTES * (pageCount - pages.length));
    pages = grown;
  }

  /** Takes a page with so many values that are not 0, in place of an empty one. */
  void restore(int number, long page, int values) {
    valueCounts[number] = (short) values;
    if (valueCounts[number] > 0) {
      pagesWithValues++;
      replace(number, page);
    } else {
      memory.free(page);
    }
  }

  /** Copies a page's latest values into room for any page, and names the copy. For any thread. */
  long copyPage(int number, MemorySegment room) {
    while (true) {
      long epoch = memory.epoch();
      long page = pageOf(pages, number << PAGE_BITS);
      room.copyFrom(Longs.first(page, Longs.length(page)));
      if (memory.isStill(epoch)) {
        return Longs.at(room.address(), Longs.length(page));
      }
    }
  }

  /** The memory that its pages take. */
  public long bytes() {
    return Arrays.stream(pages).map(Longs::bytes).sum();
  }

  /** The column as it was at a snapshot, for any thread. */
  public static final class Reader {
    private static final int LEAST_IN_A_STRETCH = 32;

    private final Column column;
    private final long[] stamps;
    private final long position;

    private Reader(Column column, long[] stamps, long position) {
      this.column = column;
      this.stamps = stamps;
      this.position = position;
    }

    public long get(int ordinal) {
      // The writer stamps an item before it changes it, so a later value comes with a later stamp.
      long value = column.get(ordinal);
      long stamp = stampOf(ordinal, column.owner.highestStamps());
      if (stamp <= position) {
        return value;
      }
      VarHandle.loadLoadFence();
      return column.owner.undo.rewind(column.id, value, stamp, position);
    }

    /** As {@link Column#touch}. */
    public long touch(int ordinal) {
      return column.touch(ordinal);
    }

    /** Reads the first so many items, in loops whose cache misses overlap. */
    public void get(int[] ordinals, int count, long[] values) {
      if (count >= LEAST_IN_A_STRETCH
          && Math.abs(ordinals[count - 1] - ordinals[0])
              < count * (PAGE_SIZE / LEAST_IN_A_STRETCH)) {
        getByPage(ordinals, count, values);
        return;
      }
      for (int i = 0; i < count; i++) {
        values[i] = column.touch(ordinals[i]);
      }
      long epoch = column.memory.epoch();
      long[] pages = column.pages;
      for (int i = 0; i < count; i++) {
        values[i] = Page.get(pageOf(pages, ordinals[i]), ordinals[i] & PAGE_MASK);
      }
      rewind(ordinals, 0, count, values, !column.memory.isStill(epoch));
    }

    /** For items that lie close together, and so share what is read of their pages' heads. */
    private void getByPage(int[] ordinals, int count, long[] values) {
      for (int from = 0, to = 0; from < count; from = to) {
        int number = ordinals[from] >>> PAGE_BITS;
        while (to < count && ordinals[to] >>> PAGE_BITS == number) {
          to++;
        }
        long epoch = column.memory.epoch();
        Page.get(column.pages[number], ordinals, from, to, values);
        boolean isDoubtful = !column.memory.isStill(epoch);
        if (isDoubtful || column.owner.highestStamps()[number] > position) {
          rewind(ordinals, from, to, values, isDoubtful);
        }
      }
    }

    /** Reads those items again that have changed since the snapshot, or all. */
    private void rewind(int[] ordinals, int from, int to, long[] values, boolean all) {
      long[] highestStamps = column.owner.highestStamps();
      for (int i = from; i < to; i++) {
        if (all || stampOf(ordinals[i], highestStamps) > position) {
          values[i] = get(ordinals[i]);
        }
      }
    }

    /** It may be 0 in place of a stamp that the snapshot covers. */
    private long stampOf(int ordinal, long[] highestStamps) {
      if (highestStamps[ordinal >>> PAGE_BITS] <= position) {
        return 0;
      }
      try {
        return Longs.get(pageOf(stamps, ordinal), ordinal & PAGE_MASK);
      } finally {
        Reference.reachabilityFence(this);
      }
    }
  }
}
