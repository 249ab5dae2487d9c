package io.freshet.search.query.execute;

import java.io.IOException;

/** Takes one segment's matches in batches, so that their columns can be read in tight loops. */
@FunctionalInterface
interface MatchCollector {
  /** The most docs in a batch. */
  int BATCH = 256;

  /** Takes the first {@code count} docs, which rise throughout. A ranking may overwrite them. */
  void collect(int[] docs, int count) throws IOException;
}
