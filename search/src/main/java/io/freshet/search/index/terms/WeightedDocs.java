package io.freshet.search.index.terms;

import io.freshet.search.index.docs.DocSet;

/** Docs, each with a {@link Yardstick}'s code, for any thread. */
public abstract class WeightedDocs extends DocSet {
  /** No code is higher. */
  public abstract int ceiling();

  /** Adds each doc's code, times the scale, to its bound. The docs rise. */
  public abstract void addBounds(int[] docs, int count, float scale, float[] bounds);

  /** The same for the highest code among each 64 docs of a window. */
  public abstract void addBlockBounds(int base, float scale, float[] bounds);
}
