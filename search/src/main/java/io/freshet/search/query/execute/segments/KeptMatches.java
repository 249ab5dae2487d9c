package io.freshet.search.query.execute.segments;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.freshet.search.index.docs.DocBits;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.docs.DocSets;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The docs that a matcher finds, as bits, for a search that passes over them several times. */
public final class KeptMatches implements Condition {
  private final Matcher matcher;
  private final DocBits[] bySegment;

  /** It finds them at once, since a matcher cannot run inside another. */
  public KeptMatches(Matcher matcher, ShardSet shards) {
    this.matcher = matcher;
    bySegment = shards.segments().stream().map(this::find).toArray(DocBits[]::new);
  }

  @Override
  public DocSet in(Segment segment) {
    return bitsIn(segment).size() == 0 ? DocSets.NONE : bitsIn(segment);
  }

  public DocBits bitsIn(Segment segment) {
    return bySegment[segment.number()];
  }

  public long count() {
    return Arrays.stream(bySegment).mapToLong(DocBits::size).sum();
  }

  private DocBits find(Segment segment) {
    DocBits.Builder bits = new DocBits.Builder();
    MatchCollector keeping =
        new MatchCollector() {
          @Override
          public void collect(int[] docs, int count) {
            for (int i = 0; i < count; ) {
              int first = docs[i] & -Long.SIZE;
              long word = 0;
              for (; i < count && (docs[i] & -Long.SIZE) == first; i++) {
                word |= 1L << docs[i];
              }
              bits.add(first, word);
            }
          }

          @Override
          public boolean takeWhole(long[] window, int base) {
            bits.addWindow(base, window);
            return true;
          }
        };
    try {
      // Most docs of a union are in one of its lists, and need none of its costly tests.
      DocSet all = matcher.matches(segment);
      List<DocSet> lists = new ArrayList<>();
      List<DocSet> others = new ArrayList<>();
      for (DocSet part : all.parts()) {
        DocSet listed = part.isListed() ? DocSets.NONE : part.subset();
        if (listed.equals(DocSets.NONE)) {
          others.add(part);
        } else {
          lists.add(listed);
        }
      }
      matcher.search(
          segment, DocSets.all(Lists.newArrayList(Iterables.concat(lists, others))), () -> keeping);
      if (!lists.isEmpty()) {
        // Without other tests the bits say as much as the lists do, and are quicker to read.
        DocSet settled =
            Iterables.all(others, DocSet::isListed) ? bits.freeze() : DocSets.all(lists);
        matcher.search(segment, DocSets.all(List.of(all, DocSets.not(settled))), () -> keeping);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bits.freeze();
  }
}
