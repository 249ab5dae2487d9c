package io.freshet.search.index.column;

/**
 * The values for which a {@link NarrowPage} has no code. They are kept apart while that is smaller
 * than widening the page, so that its heap grows with each edit, and not by 64 times with one.
 *
 * <p>They follow the page's codes in its array: a table like a {@link SparsePage}, its count of
 * keys, and the page's width. Between changes, an item has a code or a value here, but not both.
 */
final class Outliers {
  private static final int TRAILER = 2;

  /** So many keys take an eighth of what the codes do. */
  private static final int KEYS_PER_BIT_OF_WIDTH = 3;

  private Outliers() {}

  /** Whether a narrow page has such a table, which its length tells. */
  static boolean follow(long page) {
    return !NarrowPage.isBare(Longs.length(page));
  }

  static int widthOf(long page) {
    return (int) Longs.get(page, Longs.length(page) - 1);
  }

  static long get(long page, int index) {
    int at = placeOf(page, index);
    return Longs.get(page, at) == index + 1 ? Longs.get(page, at + 1) : 0;
  }

  static boolean take(long page, int index) {
    return follow(page)
        && (Longs.get(page, end(page)) < room(page) || Longs.get(page, placeOf(page, index)) != 0);
  }

  /** The value is 0, or the table {@link #take}s it. */
  static void put(long page, int index, long value) {
    int at = placeOf(page, index);
    boolean isNew = Longs.get(page, at) == 0;
    if (value != 0 || !isNew) {
      Longs.set(page, end(page), Longs.get(page, end(page)) + (isNew ? 1 : 0));
      SparsePage.putAt(page, at, index, value);
    }
  }

  static void forEach(long page, Page.Values values) {
    if (follow(page)) {
      SparsePage.forEach(page, start(page), end(page), values);
    }
  }

  /** The length of a narrow page with room for more outliers, which is about an eighth longer. */
  static int nextLength(long page) {
    int held = held(page);
    return lengthFor(page, Math.min(held + held / 4, follow(page) ? room(page) : 0) + step(page));
  }

  /**
   * The length with room for four times its outliers, or for as many as stay below a limit. It is
   * at least {@link #nextLength}.
   */
  static int ampleLength(long page, int limit) {
    int keys = 4 * held(page) + step(page);
    while (keys > 0 && lengthFor(page, keys) >= limit) {
      keys = keys * 7 / 8;
    }
    return Math.max(lengthFor(page, keys), nextLength(page));
  }

  /** Whether so many have ended that a copy costs a constant for each. */
  static boolean areWorthShrinking(long page, int ended) {
    return ended > step(page) + room(page) / 8;
  }

  /** A copy of a narrow page that is no longer, and has no key of an outlier that has ended. */
  static long shrunk(ItemMemory memory, long page) {
    return copy(
        memory, page, Math.min(Longs.length(page), lengthFor(page, held(page) + step(page))));
  }

  private static int held(long page) {
    int[] held = {0};
    forEach(page, (_, _) -> held[0]++);
    return held[0];
  }

  private static int step(long page) {
    return KEYS_PER_BIT_OF_WIDTH * NarrowPage.widthOf(page);
  }

  /** An empty page with codes of this length, and room for so many outliers. */
  static long allocate(ItemMemory memory, int codes, int keys) {
    long page = memory.allocate(lengthAfter(codes, keys));
    Longs.set(page, Longs.length(page) - 1, NarrowPage.widthOfCodes(codes));
    return page;
  }

  private static int lengthFor(long page, int keys) {
    return lengthAfter(start(page), keys);
  }

  private static int lengthAfter(int codes, int keys) {
    int length = codes + SparsePage.lengthFor(keys) + TRAILER;
    return NarrowPage.isBare(length) ? length + 2 : length;
  }

  /** A copy of a narrow page, of a length that has room for its outliers. */
  static long copy(ItemMemory memory, long page, int length) {
    long copy = memory.allocate(length);
    Longs.first(copy, length).copyFrom(Longs.first(page, start(page)));
    Longs.set(copy, length - 1, NarrowPage.widthOf(page));
    forEach(page, (index, value) -> put(copy, index, value));
    return copy;
  }

  private static int placeOf(long page, int index) {
    return SparsePage.placeOf(page, start(page), end(page), index);
  }

  private static int room(long page) {
    return SparsePage.room(end(page) - start(page));
  }

  /** Where the codes end. */
  static int start(long page) {
    return NarrowPage.lengthFor(NarrowPage.widthOf(page));
  }

  private static int end(long page) {
    return Longs.length(page) - TRAILER;
  }
}
