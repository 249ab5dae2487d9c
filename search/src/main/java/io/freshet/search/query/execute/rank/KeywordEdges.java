package io.freshet.search.query.execute.rank;

import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.terms.SegmentView;
import io.freshet.search.index.terms.TermCursor;
import io.freshet.search.query.execute.segments.Deadline;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A few keywords near each end of a stored segment's order, by the share of its docs that lie
 * between that end and them. It only decides what a sort tries first. Any thread may use it.
 */
final class KeywordEdges {
  private final NavigableMap<Double, String> fromLowest = new TreeMap<>();
  private final NavigableMap<Double, String> fromHighest = new TreeMap<>();
  private long bytes;

  KeywordEdges(SegmentView keywords, Deadline deadline) {
    long total = 0;
    TermCursor terms = keywords.dictionary().terms();
    for (int seen = 0; advance(terms, seen, deadline); seen++) {
      total += terms.docFreq();
    }
    long before = 0;
    terms = keywords.dictionary().terms();
    for (int seen = 0; advance(terms, seen, deadline); seen++) {
      note(fromLowest, before, terms, keywords.maxDoc());
      before += terms.docFreq();
      note(fromHighest, total - before, terms, keywords.maxDoc());
    }
  }

  private static boolean advance(TermCursor terms, int seen, Deadline deadline) {
    if (seen % DocSet.WINDOW == 0) {
      deadline.check();
    }
    return terms.next() != null;
  }

  /** Keeps the keywords with which the count passes a power of two. */
  private void note(Map<Double, String> edges, long nearerTheEnd, TermCursor term, int maxDoc) {
    long withIt = nearerTheEnd + term.docFreq();
    if (Long.highestOneBit(withIt) > nearerTheEnd) {
      edges.put((double) withIt / maxDoc, term.term().utf8ToString());
      bytes += 100 + 2L * term.term().length;
    }
  }

  /** The first that has at least this share, with its own share; null if none has. */
  Map.@Nullable Entry<Double, String> covering(double share, boolean descending) {
    return (descending ? fromHighest : fromLowest).ceilingEntry(share);
  }

  long bytes() {
    return bytes;
  }
}
