package io.freshet.search.query.execute;

import com.google.common.base.Utf8;
import io.freshet.search.query.wire.FacetCounts;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.LongConsumer;
import org.apache.lucene.util.BytesRef;

/** The most frequent of the keywords that it is offered, for one facet. */
final class FrequentKeywords {
  private final int depth;
  private final LongConsumer holds;
  private final PriorityQueue<Map.Entry<String, Long>> worstFirst =
      new PriorityQueue<>(Counts.MOST_FREQUENT_FIRST.reversed());
  private long least = 1;
  private long bytes;

  /**
   * @param holds hears how many bytes the keywords that it keeps come to
   */
  FrequentKeywords(int depth, LongConsumer holds) {
    this.depth = depth;
    this.holds = holds;
  }

  /** No keyword with a lower count can get in. */
  long least() {
    return least;
  }

  void offer(BytesRef keyword, long count) {
    if (count < least) {
      return;
    }
    worstFirst.add(Map.entry(keyword.utf8ToString(), count));
    bytes += keyword.length;
    // One more is kept than is sent, to tell whether any was left out.
    if (worstFirst.size() > depth + 1) {
      bytes -= Utf8.encodedLength(worstFirst.remove().getKey());
      least = worstFirst.element().getValue();
    }
    holds.accept(bytes);
  }

  FacetCounts result() {
    FacetCounts.Builder result = FacetCounts.newBuilder().setTruncated(worstFirst.size() > depth);
    worstFirst.stream()
        .sorted(Counts.MOST_FREQUENT_FIRST)
        .limit(depth)
        .forEach(count -> result.addKeywords(count.getKey()).addCounts(count.getValue()));
    return result.build();
  }
}
