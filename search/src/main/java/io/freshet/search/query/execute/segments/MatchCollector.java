package io.freshet.search.query.execute.segments;

import io.freshet.search.index.terms.ListPostings;
import java.io.IOException;

/**
 * Takes one segment's matches in batches, so that their columns can be read in tight loops. A
 * ranking may also rule docs out before they are known to match.
 */
@FunctionalInterface
public interface MatchCollector {
  /** The most docs in a batch. */
  int BATCH = 512;

  /** Takes the first {@code count} docs, which rise. It may overwrite them. */
  void collect(int[] docs, int count) throws IOException;

  /** Closes up the docs that it could still want, and says how many they are. */
  default int keepHopeful(int[] docs, int count) {
    return count;
  }

  /** It wants no doc that has a lower code in this list. */
  default int leastCode(ListPostings list) {
    return 0;
  }

  /** It may take a window of sure matches as bits, and says whether it did. */
  default boolean takeWhole(long[] window, int base) {
    return false;
  }

  /** Clears bits of a window whose docs it does not want. */
  default void thin(long[] window, int base) {}
}
