package io.freshet.search.query.execute;

import java.io.IOException;
import org.apache.lucene.util.FixedBitSet;

/** Takes one segment's matches, in rising order. */
@FunctionalInterface
interface MatchCollector {
  void collect(int doc) throws IOException;

  /** Takes the docs {@code base} plus each set bit. */
  default void collect(FixedBitSet window, int base) throws IOException {
    long[] words = window.getBits();
    for (int i = 0; i < words.length; i++) {
      for (long word = words[i]; word != 0; word &= word - 1) {
        collect(base + i * Long.SIZE + Long.numberOfTrailingZeros(word));
      }
    }
  }
}
