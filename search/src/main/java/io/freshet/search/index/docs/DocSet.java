package io.freshet.search.index.docs;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Some docs of one segment. It may be asked in any order, and is quickest when docs rise. */
public abstract class DocSet {
  public static final int WINDOW_BITS = 14;

  /** A window is a bit for each of so many docs, from a multiple of this on. */
  public static final int WINDOW = 1 << WINDOW_BITS;

  public static final int WINDOW_LONGS = WINDOW / Long.SIZE;

  /** About how many docs it has, or more. */
  public abstract long size();

  public abstract boolean contains(int doc);

  /**
   * Sets the bits of its docs in the window that starts at {@code base}. Bits past the segment's
   * end may be set too. Only for a set that {@link #isListed}.
   *
   * @return false only if it set none
   */
  public abstract boolean addTo(long[] window, int base);

  /**
   * Clears the bits of all other docs.
   *
   * @param scratch as long as the window
   * @return false only if none is left; the window then means nothing
   */
  public boolean keepIn(long[] window, int base, long[] scratch) {
    Arrays.fill(scratch, 0);
    if (!addTo(scratch, base)) {
      return false;
    }
    and(window, scratch);
    return true;
  }

  protected static void and(long[] window, long[] other) {
    for (int i = 0; i < WINDOW_LONGS; i++) {
      window[i] &= other[i];
    }
  }

  protected static void or(long[] window, long[] other) {
    for (int i = 0; i < WINDOW_LONGS; i++) {
      window[i] |= other[i];
    }
  }

  /** Closes up its own docs among those in [from, to), and returns where they end. */
  public int retain(int[] docs, int from, int to) {
    int kept = from;
    for (int i = from; i < to; i++) {
      int doc = docs[i];
      docs[kept] = doc;
      kept += contains(doc) ? 1 : 0;
    }
    return kept;
  }

  /**
   * Moves some of the 64 docs from {@code first} on to an index, and returns where they end. Tests
   * that only fill such bits write nothing, so their cache misses overlap.
   */
  protected static int closeUp(int[] docs, int first, long chosen, int to) {
    int next = to;
    for (long left = chosen; left != 0; left &= left - 1) {
      docs[next++] = docs[first + Long.numberOfTrailingZeros(left)];
    }
    return next;
  }

  /**
   * For each window, the most docs that it has there; none in those past the end. It must not be
   * changed, and is null if that is not known.
   */
  public int @Nullable [] sizesByWindow() {
    return null;
  }

  /** False if its docs can only be tested one by one, at some cost. */
  public boolean isListed() {
    return true;
  }

  /** A set that is listed, and holds this one. */
  public DocSet superset() {
    return isListed() ? this : DocSets.EVERY;
  }

  /** A set that is listed, and lies within this one. */
  public DocSet subset() {
    return isListed() ? this : DocSets.NONE;
  }

  /** How many docs {@link #addTo} takes one by one over the segment, for each list it reads. */
  public long walkCost() {
    return 0;
  }

  /** The same set, quickest when one thread asks it for one window after another. */
  public DocSet forWalking() {
    return this;
  }

  /** True only if it has all of the other's docs. */
  @SuppressWarnings("ReferenceEquality")
  public boolean includes(DocSet other) {
    return other == this;
  }

  /** The sets of which it is the intersection. */
  public List<DocSet> parts() {
    return List.of(this);
  }
}
