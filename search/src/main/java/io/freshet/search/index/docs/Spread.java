package io.freshet.search.index.docs;

import static io.freshet.search.index.docs.DocSet.WINDOW;
import static io.freshet.search.index.docs.DocSet.WINDOW_BITS;

import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRefBuilder;

/**
 * Where in its segment a {@link DocBits} has its docs: in some stretches, and as strays between
 * them. A segment is ordered by a keyword, so a filter on that has one stretch. Its arrays must not
 * be changed.
 */
public final class Spread {
  /** In a window with no more, asking about each doc costs less than reading all its bits. */
  public static final int MOST_STRAYS = 16;

  private final int[] stretches;
  private final int[] strays;
  private final int covered;

  Spread(DocBits docs) {
    IntsRefBuilder edges = new IntsRefBuilder();
    IntsRefBuilder apart = new IntsRefBuilder();
    int[] sizes = docs.sizesByWindow();
    int sum = 0;
    for (int first = 0, end = 0; first < sizes.length; first = ++end) {
      while (end < sizes.length && sizes[end] > MOST_STRAYS) {
        end++;
      }
      if (end > first) {
        edges.append(firstFrom(docs, first << WINDOW_BITS));
        edges.append(lastBefore(docs, end << WINDOW_BITS) + 1);
        sum += edges.intAt(edges.length() - 1) - edges.intAt(edges.length() - 2);
      }
      docs.forEachIn(end * WINDOW, apart::append);
    }
    stretches = ArrayUtil.copyOfSubArray(edges.ints(), 0, edges.length());
    strays = ArrayUtil.copyOfSubArray(apart.ints(), 0, apart.length());
    covered = sum;
  }

  private static int firstFrom(DocBits docs, int start) {
    int base = start;
    while (docs.word(base) == 0) {
      base += Long.SIZE;
    }
    return base + Long.numberOfTrailingZeros(docs.word(base));
  }

  private static int lastBefore(DocBits docs, int end) {
    int last = end - 1;
    while (docs.word(last) == 0) {
      last -= Long.SIZE;
    }
    return last - Long.numberOfLeadingZeros(docs.word(last));
  }

  /** Each one's first doc and the one after it, rising. */
  public int[] stretches() {
    return stretches;
  }

  /** Its docs outside the stretches, rising. */
  public int[] strays() {
    return strays;
  }

  /** How long the stretches are together. */
  public int covered() {
    return covered;
  }
}
