package io.freshet.search.index;

import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.terms.Postings;
import io.freshet.search.index.terms.SegmentView;
import io.freshet.search.index.terms.Term;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.lucene.util.IntsRefBuilder;

/** Counts a view's visible items, doc by doc. */
final class Counting {
  private Counting() {}

  static int count(SearchView view, ItemFilter filter) {
    DocSet[] docs = view.passing(filter, () -> {});
    int count = 0;
    for (int leaf = 0; leaf < docs.length; leaf++) {
      count += (int) visible(view.segments().get(leaf)).filter(docs[leaf]::contains).count();
    }
    return count;
  }

  /** Those whose text has these words in a row. */
  static int count(SearchView view, String... words) {
    int count = 0;
    for (SegmentView segment : view.segments()) {
      Postings[] terms = new Postings[words.length];
      Arrays.setAll(terms, i -> segment.dictionary().find(new Term(words[i])));
      count += (int) visible(segment).filter(doc -> followEachOther(terms, doc)).count();
    }
    return count;
  }

  private static boolean followEachOther(Postings[] terms, int doc) {
    int[] ends = positions(terms[0], doc).toArray();
    for (int i = 1; i < terms.length; i++) {
      int[] before = ends;
      ends =
          positions(terms[i], doc).filter(at -> Arrays.binarySearch(before, at - 1) >= 0).toArray();
    }
    return ends.length > 0;
  }

  private static IntStream positions(Postings term, int doc) {
    IntsRefBuilder positions = new IntsRefBuilder();
    return term != null && term.positions(doc, positions)
        ? Arrays.stream(positions.ints(), 0, positions.length())
        : IntStream.empty();
  }

  private static IntStream visible(SegmentView segment) {
    return IntStream.range(0, segment.maxDoc()).filter(segment.docs()::contains);
  }
}
