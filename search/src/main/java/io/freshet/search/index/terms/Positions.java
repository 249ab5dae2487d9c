package io.freshet.search.index.terms;

import org.apache.lucene.util.IntsRefBuilder;

/**
 * A term's positions in one doc of an overlay, as one int. Most often that is its only position.
 * With the second highest bit set it is two or three low ones, each plus one, the newest lowest. A
 * negative one is the complement of a run's address in the {@link Repeats}.
 */
final class Positions {
  private static final int BITS = 10;
  private static final int MASK = (1 << BITS) - 1;
  private static final int PACKED = 1 << (3 * BITS);

  /** From {@link #with}. */
  static final int NO_ROOM = -1;

  /** No position at all. */
  static final int NONE = PACKED;

  private Positions() {}

  static boolean isOne(int held) {
    return (held & -PACKED) == 0;
  }

  /** These and a later position, if they fit without the repeats. */
  static int with(int held, int position) {
    int packed = isOne(held) ? held + 1 : held - PACKED;
    return held < 0 || position >= MASK || packed >>> (2 * BITS) != 0
        ? NO_ROOM
        : PACKED | (packed << BITS) | (position + 1);
  }

  static int newest(int held, byte[] repeats) {
    return held < 0 ? Repeats.newest(repeats, ~held) : isOne(held) ? held : (held & MASK) - 1;
  }

  /**
   * Those before the newest position, or before the newest run; {@link #NONE} if there are none.
   */
  static int older(int held, byte[] repeats) {
    if (held < 0) {
      return Repeats.older(repeats, ~held);
    }
    int packed = (held - PACKED) >>> BITS;
    return isOne(held) ? NONE : packed <= MASK ? packed - 1 : PACKED | packed;
  }

  /** Reads the first position, and then the gap before each further one. */
  static void readGaps(int held, byte[] repeats, IntsRefBuilder into) {
    int count = 0;
    for (int link = held; link != NONE; link = older(link, repeats)) {
      count += link < 0 ? Repeats.count(repeats, ~link) : 1;
    }
    into.grow(count);
    into.setLength(count);
    int[] gaps = into.ints();
    for (int link = held, before; link != NONE; link = before) {
      before = older(link, repeats);
      if (link < 0) {
        count = before == NONE ? 0 : count - Repeats.count(repeats, ~link);
        Repeats.readGaps(repeats, ~link, gaps, count);
      } else {
        gaps[--count] = newest(link, repeats) - (before == NONE ? 0 : newest(before, repeats));
      }
    }
  }
}
