package io.freshet.search.query.execute;

import io.freshet.search.index.docs.DocBits;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.docs.DocSets;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;

/** The docs that a matcher finds, as bits, for a search that passes over them several times. */
final class KeptMatches implements Condition {
  private final Matcher matcher;
  private final DocBits[] bySegment;

  /** It finds them at once, since a matcher cannot run inside another. */
  KeptMatches(Matcher matcher, ShardSet shards) {
    this.matcher = matcher;
    bySegment = shards.segments().stream().map(this::find).toArray(DocBits[]::new);
  }

  @Override
  public DocSet in(Segment segment) {
    return bitsIn(segment).size() == 0 ? DocSets.NONE : bitsIn(segment);
  }

  DocBits bitsIn(Segment segment) {
    return bySegment[segment.number()];
  }

  long count() {
    return Arrays.stream(bySegment).mapToLong(DocBits::size).sum();
  }

  private DocBits find(Segment segment) {
    DocBits.Builder bits = new DocBits.Builder();
    MatchCollector keeping =
        new MatchCollector() {
          @Override
          public void collect(int[] docs, int count) {
            for (int i = 0; i < count; i++) {
              bits.set(docs[i], true);
            }
          }

          @Override
          public boolean takeWhole(long[] window, int base) {
            bits.addWindow(base, window);
            return true;
          }
        };
    try {
      matcher.search(List.of(segment), _ -> keeping);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bits.freeze();
  }
}
