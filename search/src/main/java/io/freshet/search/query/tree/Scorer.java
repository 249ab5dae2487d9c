package io.freshet.search.query.tree;

import io.freshet.search.index.docs.DocSet;

/** One node of a query tree in one segment. Scores are never negative. */
public interface Scorer {
  /** The docs that match. */
  DocSet docs();

  /** Only for a doc that matches. */
  float score(int doc);

  /**
   * Gives each of the first so many docs, which rise, a number that its score does not exceed by
   * more than rounding does. That costs far less than the score. A doc that does not match may get
   * any number that is not negative.
   */
  void bound(int[] docs, int count, float[] bounds);

  /** The same for each 64 docs of a window together. */
  void boundBlocks(int base, float[] bounds);
}
