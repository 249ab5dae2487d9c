package io.freshet.search.query.execute.segments;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import org.apache.lucene.util.IOConsumer;

/** Matches as a set of ordinals, in whose order columns are read with few cache misses. */
public final class Ordinals {
  private Ordinals() {}

  static MatchCollector into(BitSet ordinals, Segment segment) {
    return (docs, count) -> {
      for (int i = 0; i < count; i++) {
        ordinals.set(segment.ordinal(docs[i]));
      }
    };
  }

  public static void inBatches(BitSet ordinals, IOConsumer<int[]> reader) throws IOException {
    int[] batch = new int[MatchCollector.BATCH];
    int count = 0;
    long[] words = ordinals.toLongArray();
    for (int i = 0; i < words.length; i++) {
      for (long word = words[i]; word != 0; word &= word - 1) {
        batch[count++] = i * Long.SIZE + Long.numberOfTrailingZeros(word);
        if (count == batch.length) {
          reader.accept(batch);
          count = 0;
        }
      }
    }
    reader.accept(Arrays.copyOf(batch, count));
  }
}
