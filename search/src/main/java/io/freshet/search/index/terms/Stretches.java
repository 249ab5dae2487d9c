package io.freshet.search.index.terms;

import org.apache.lucene.util.ArrayUtil;

/**
 * Ranges of some sources' docs or postings, which come out by section and otherwise as they came.
 */
public final class Stretches {
  // The ints of one stretch.
  private static final int SOURCE = 0;
  private static final int FROM = 1;
  private static final int TO = 2;
  private static final int NEXT = 3;
  private static final int INTS = 4;

  /** Takes one stretch. */
  public interface Reader<E extends Exception> {
    void accept(int source, int from, int to) throws E;
  }

  private final int[] firsts = new int[DocOrder.SECTIONS];
  private final int[] lasts = new int[DocOrder.SECTIONS];
  private int[] ints = {};
  private int used;

  /** A bit for each that has a stretch. */
  private long sections;

  void clear() {
    used = 0;
    sections = 0;
  }

  void add(int section, int source, int from, int to) {
    ints = ArrayUtil.grow(ints, used + INTS);
    ints[used + SOURCE] = source;
    ints[used + FROM] = from;
    ints[used + TO] = to;
    ints[used + NEXT] = -1;
    if ((sections >>> section & 1) == 0) {
      firsts[section] = used;
    } else {
      ints[lasts[section] + NEXT] = used;
    }
    lasts[section] = used;
    sections |= 1L << section;
    used += INTS;
  }

  public <E extends Exception> void forEach(Reader<E> reader) throws E {
    for (long left = sections; left != 0; left &= left - 1) {
      for (int at = firsts[Long.numberOfTrailingZeros(left)]; at >= 0; at = ints[at + NEXT]) {
        reader.accept(ints[at + SOURCE], ints[at + FROM], ints[at + TO]);
      }
    }
  }
}
