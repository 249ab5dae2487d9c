package io.freshet.search.index.column;

import static io.freshet.search.index.column.Column.PAGE_MASK;
import static io.freshet.search.index.column.Column.PAGE_SIZE;

import java.util.Arrays;

/**
 * The values of {@link Column#PAGE_SIZE} items, in an array of {@link Longs} whose length tells its
 * kind: a long for each item, a {@link NarrowPage} or a {@link SparsePage}.
 */
final class Page {
  /** Takes an item's value, which is not 0. */
  interface Values {
    void accept(int index, long value);
  }

  /** Of unsigned values. */
  private static final class Range {
    long lowest = -1;
    long highest;

    void add(long value) {
      lowest = Long.compareUnsigned(value, lowest) < 0 ? value : lowest;
      highest = Long.compareUnsigned(value, highest) > 0 ? value : highest;
    }
  }

  private Page() {}

  static boolean isSparse(long page) {
    return Longs.length(page) != PAGE_SIZE && !NarrowPage.is(page);
  }

  static long get(long page, int index) {
    if (Longs.length(page) == PAGE_SIZE) {
      return Longs.get(page, index);
    }
    if (!NarrowPage.is(page)) {
      return SparsePage.get(page, index);
    }
    long value = NarrowPage.get(page, index);
    return Outliers.follow(page) && value == 0 ? Outliers.get(page, index) : value;
  }

  /** Reads the items in [from, to) of a batch, which all lie in this page. */
  static void get(long page, int[] ordinals, int from, int to, long[] values) {
    if (NarrowPage.is(page)) {
      NarrowPage.get(page, ordinals, from, to, values);
      for (int i = from; i < to && Outliers.follow(page); i++) {
        values[i] = values[i] == 0 ? Outliers.get(page, ordinals[i] & PAGE_MASK) : values[i];
      }
    } else {
      for (int i = from; i < to; i++) {
        values[i] = get(page, ordinals[i] & PAGE_MASK);
      }
    }
  }

  /** The page has room for the value. */
  static void put(long page, int index, long value) {
    if (Longs.length(page) == PAGE_SIZE) {
      Longs.set(page, index, value);
    } else if (NarrowPage.is(page)) {
      boolean hasCode = NarrowPage.takes(page, value);
      NarrowPage.put(page, index, hasCode ? value : 0);
      if (Outliers.follow(page)) {
        Outliers.put(page, index, hasCode ? 0 : value);
      }
    } else {
      SparsePage.put(page, index, value);
    }
  }

  static void forEach(long page, Values values) {
    if (isSparse(page)) {
      SparsePage.forEach(page, values);
      return;
    }
    for (int index = 0; index < PAGE_SIZE; index++) {
      long value = get(page, index);
      if (value != 0) {
        values.accept(index, value);
      }
    }
  }

  /** Fills an array of {@link Column#PAGE_SIZE} with its values, for the writer. */
  static void readAll(long page, long[] values) {
    if (Longs.length(page) == PAGE_SIZE) {
      Longs.read(page, values, PAGE_SIZE);
    } else if (NarrowPage.is(page)) {
      NarrowPage.readAll(page, values);
      Outliers.forEach(page, (index, value) -> values[index] = value);
    } else {
      Arrays.fill(values, 0);
      SparsePage.forEach(page, (index, value) -> values[index] = value);
    }
  }

  /**
   * A copy of a page, of the kind that is smallest.
   *
   * @param values how many it must have room for
   * @param coming a value that it must take too, or 0
   * @param isRestoring whether outliers get far more room, which is taken back later
   */
  static long rebuilt(ItemMemory memory, long page, int values, long coming, boolean isRestoring) {
    boolean isOutlier = NarrowPage.is(page) && !NarrowPage.takes(page, coming);
    if (isOutlier) {
      int length = Outliers.nextLength(page);
      int ofOtherKind = Math.min(SparsePage.lengthFor(values), widenedLength(page, coming));
      if (length < ofOtherKind) {
        return Outliers.copy(
            memory, page, isRestoring ? Outliers.ampleLength(page, ofOtherKind) : length);
      }
    }

    Range range = new Range();
    forEach(page, (_, value) -> range.add(value));
    if (coming != 0) {
      range.add(coming);
    }
    int width = NarrowPage.widthFor(range.lowest, range.highest);
    if (isOutlier) {
      // Values that drift would otherwise have it copied again and again.
      width = Math.max(width, 2 * NarrowPage.widthOf(page));
    }
    int denseLength = denseLengthFor(width);
    int length = Math.min(SparsePage.lengthFor(values), denseLength);
    long copy =
        length == denseLength && width < Long.SIZE
            ? NarrowPage.create(memory, width, range.lowest, range.highest)
            : memory.allocate(length);
    forEach(page, (index, value) -> put(copy, index, value));
    return copy;
  }

  /** The most that a narrow page would take with a code for each value. It reads no code. */
  private static int widenedLength(long page, long coming) {
    Range range = new Range();
    range.add(coming);
    range.add(NarrowPage.lowestOf(page));
    range.add(NarrowPage.highestOf(page));
    Outliers.forEach(page, (_, value) -> range.add(value));
    return denseLengthFor(NarrowPage.widthFor(range.lowest, range.highest));
  }

  private static int denseLengthFor(int width) {
    return width == Long.SIZE ? PAGE_SIZE : NarrowPage.lengthFor(width);
  }
}
