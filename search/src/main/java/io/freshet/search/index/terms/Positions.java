package io.freshet.search.index.terms;

/**
 * A term's positions in one doc of an overlay, as one int. Most often that is its only position.
 * With the second highest bit set it is two or three low ones, each plus one, the newest lowest. A
 * negative one is the complement of an index into the <em>repeats</em>, which hold the newest
 * position there, and then such an int for the others.
 */
final class Positions {
  private static final int BITS = 10;
  private static final int MASK = (1 << BITS) - 1;
  private static final int PACKED = 1 << (3 * BITS);

  /** From {@link #with}. */
  static final int NO_ROOM = -1;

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

  static int newest(int held, int[] repeats) {
    return held < 0 ? repeats[~held] : isOne(held) ? held : (held & MASK) - 1;
  }

  /** All but the newest, of more than one. */
  static int older(int held, int[] repeats) {
    if (held < 0) {
      return repeats[~held + 1];
    }
    int packed = (held - PACKED) >>> BITS;
    return packed <= MASK ? packed - 1 : PACKED | packed;
  }
}
