package io.freshet.search.index.terms;

import io.freshet.search.index.docs.DocSet;
import java.util.List;

/** Docs, each with a {@link Yardstick}'s code, for any thread. */
public abstract class WeightedDocs extends DocSet {
  /** No code is higher. */
  public abstract int ceiling();

  /** Reads each doc's code, which is 0 for a doc that it lacks. The docs rise. */
  public abstract void codes(int[] docs, int count, int[] codes);

  /** Its best docs again, the very best first; often none. */
  public List<Tier> tiers() {
    return List.of();
  }

  /** For each 64 docs of a window, adds their highest code times the scale to their bound. */
  public abstract void addBlockBounds(int base, float scale, float[] bounds);
}
