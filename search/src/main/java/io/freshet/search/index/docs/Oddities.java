package io.freshet.search.index.docs;

import static io.freshet.search.index.docs.DocSet.WINDOW;
import static io.freshet.search.index.docs.DocSet.WINDOW_BITS;

/**
 * The few docs by which a set's nearly empty and nearly full windows differ from empty and full
 * ones. They take far fewer bytes to read than the bits. Any thread may call.
 */
public final class Oddities {
  private static final int MOST_IN_A_WINDOW = 256;

  private final DocBits source;

  /** By window, and then where the last one's docs end. */
  private final int[] starts;

  /** Counted from the start of their window. */
  private final char[] docs;

  public Oddities(DocBits source) {
    this.source = source;
    int[] sizes = source.sizesByWindow();
    starts = new int[sizes.length + 1];
    for (int window = 0; window < sizes.length; window++) {
      int odd = Math.min(sizes[window], WINDOW - sizes[window]);
      starts[window + 1] = starts[window] + (odd <= MOST_IN_A_WINDOW ? odd : 0);
    }
    docs = new char[starts[sizes.length]];
    for (int window = 0; window < sizes.length; window++) {
      long usual = sizes[window] > MOST_IN_A_WINDOW ? -1 : 0;
      for (int at = starts[window], first = 0; at < starts[window + 1]; first += Long.SIZE) {
        for (long odd = source.word(window * WINDOW + first) ^ usual; odd != 0; odd &= odd - 1) {
          docs[at++] = (char) (first + Long.numberOfTrailingZeros(odd));
        }
      }
    }
  }

  /** Whether so many windows of another state of the set differ that it is worth listing anew. */
  @SuppressWarnings("ReferenceEquality")
  public boolean isOutdatedBy(DocBits set) {
    int windows = set == source ? 0 : set.sizesByWindow().length;
    int changed = 0;
    int mixed = 0;
    for (int window = 0; window < windows; window++) {
      changed += set.sharesPage(source, window * WINDOW) ? 0 : 1;
      mixed += set.sizesByWindow()[window] % WINDOW == 0 ? 0 : 1;
    }
    return 4 * changed > mixed;
  }

  /** As {@link DocBits#countAmong(long[], int, int)} of any set. */
  public int countAmong(DocBits set, long[] window, int base, int size) {
    int number = base >>> WINDOW_BITS;
    if (number + 1 >= starts.length
        || starts[number] == starts[number + 1]
        || !set.sharesPage(source, base)) {
      return set.countAmong(window, base, size);
    }
    int odd = 0;
    for (int at = starts[number], end = starts[number + 1]; at < end; at++) {
      odd += (int) (window[docs[at] >>> 6] >>> docs[at]) & 1;
    }
    return source.sizesByWindow()[number] > MOST_IN_A_WINDOW ? size - odd : odd;
  }

  /** About the most that it keeps on the heap, once all of a set's pages have been replaced. */
  public static long bytes(DocBits set) {
    long bytes = 0;
    for (int size : set.sizesByWindow()) {
      bytes += 3 * Integer.BYTES;
      bytes += size % WINDOW == 0 ? 0 : WINDOW / Byte.SIZE + Character.BYTES * MOST_IN_A_WINDOW;
    }
    return bytes;
  }
}
