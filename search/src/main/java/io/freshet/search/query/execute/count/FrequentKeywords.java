package io.freshet.search.query.execute.count;

import com.google.protobuf.ByteString;
import io.freshet.search.index.StoredKeywords;
import io.freshet.search.query.wire.Facet;
import io.freshet.search.query.wire.FacetCounts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongConsumer;
import org.apache.lucene.util.BytesRef;

/**
 * The most frequent of the keywords that it is offered, for one facet. If they are more than its
 * depth, it also leaves out those that are far behind the last one that is shown. Items are spread
 * by their hashes, so such a keyword is not among the first of all nodes together.
 */
final class FrequentKeywords {
  private static final int MOST_BYTES_UNTRIMMED = 64 << 10;

  /** A keyword is far behind another if it has less than this part of its count, rounded down. */
  private static final int FAR_BEHIND = 4;

  /** The highest counts go first, and then the lowest keywords. Its rank mostly decides that. */
  private record Keyword(long rank, long count, ByteString text) implements Comparable<Keyword> {
    @Override
    public int compareTo(Keyword other) {
      return count != other.count
          ? Long.compare(other.count, count)
          : rank != other.rank
              ? Long.compare(other.rank, rank)
              : KeywordOrder.compare(text, other.text);
    }
  }

  private final int depth;
  private final int shown;
  private final LongConsumer holds;
  private final List<Keyword> kept = new ArrayList<>();

  /** No keyword with a lower count can get in. */
  private long least = 1;

  private long bytes;
  private long trimmedBytes;
  private boolean areTooMany;

  /**
   * @param holds hears how many bytes the keywords that it keeps come to
   */
  FrequentKeywords(Facet facet, LongConsumer holds) {
    depth = facet.getDepth();
    shown = facet.getShown() == 0 ? depth : facet.getShown();
    this.holds = holds;
  }

  /**
   * A keyword with a lower rank comes later. That spares reading the text of most.
   *
   * @param lead as {@link StoredKeywords#leadOf} gives it
   */
  static long rank(long count, long lead) {
    if (count >= Integer.MAX_VALUE) {
      return Long.MAX_VALUE;
    }
    long rank = count;
    for (int i = 1; i <= Integer.BYTES; i++) {
      byte next = (byte) (lead >>> (Long.SIZE - i * Byte.SIZE));
      rank = rank << Byte.SIZE | (0xFF - KeywordOrder.placeOf(next));
    }
    return rank;
  }

  static long countOf(long rank) {
    return rank >>> Integer.SIZE;
  }

  int shown() {
    return shown;
  }

  /**
   * Notes that there are more keywords than its depth, and gives the least count that is worth
   * offering.
   *
   * @param ofLastShown so many keywords as are shown have at least this count
   */
  long expectTooMany(long ofLastShown) {
    areTooMany = true;
    return Math.max(1, ofLastShown / FAR_BEHIND);
  }

  void offer(BytesRef keyword, long count) {
    if (count < least) {
      return;
    }
    kept.add(
        new Keyword(
            rank(count, StoredKeywords.leadOf(keyword)),
            count,
            ByteString.copyFrom(keyword.bytes, keyword.offset, keyword.length)));
    bytes += keyword.length;
    if (kept.size() > 2 * depth || bytes > trimmedBytes + MOST_BYTES_UNTRIMMED) {
      trim();
    }
  }

  /** One more is kept than is sent, to tell whether any was left out. */
  private void trim() {
    Collections.sort(kept);
    while (kept.size() > depth + 1) {
      bytes -= kept.removeLast().text.size();
      least = kept.getLast().count;
    }
    trimmedBytes = bytes;
    holds.accept(bytes);
  }

  FacetCounts result(long total) {
    trim();
    if (areTooMany || kept.size() > depth) {
      long enough = expectTooMany(kept.get(shown - 1).count);
      kept.removeIf(keyword -> keyword.count < enough);
    }
    FacetCounts.Builder result = FacetCounts.newBuilder().setTotal(total).setTruncated(areTooMany);
    for (Keyword keyword : kept.subList(0, Math.min(depth, kept.size()))) {
      result.addKeywords(keyword.text).addCounts(keyword.count);
    }
    return result.build();
  }
}
