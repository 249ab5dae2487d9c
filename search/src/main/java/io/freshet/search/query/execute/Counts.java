package io.freshet.search.query.execute;

import com.google.common.collect.Comparators;
import io.freshet.model.config.FieldRef;
import io.freshet.search.index.docs.DocBits;
import io.freshet.search.query.wire.Facet;
import io.freshet.search.query.wire.FacetCounts;
import io.freshet.search.query.wire.QueryReply;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Counts a query's matches and their facets. It is a pass of its own, so ranking still prunes. */
public final class Counts {
  /** The highest counts, and among equal ones the lowest keywords. */
  static final Comparator<Map.Entry<String, Long>> MOST_FREQUENT_FIRST =
      Map.Entry.<String, Long>comparingByValue()
          .reversed()
          .thenComparing(Map.Entry.comparingByKey());

  interface Tally {
    void add(Segment segment, DocBits matches);

    FacetCounts result() throws IOException;
  }

  private final List<Facet> facets;
  private final ShardSet shards;
  private final SegmentCache cache;

  /** By the number of the segment. They are kept only for facets. */
  private final List<DocBits.Builder> matches = new ArrayList<>();

  private long total;
  private long answeredBytes;

  Counts(List<Facet> facets, ShardSet shards, SegmentCache cache) {
    this.cache = cache;
    this.facets = facets;
    this.shards = shards;
    shards.segments().forEach(_ -> matches.add(new DocBits.Builder()));
  }

  public static List<Map.Entry<String, Long>> mostFrequent(Map<String, Long> counts, int most) {
    return counts.entrySet().stream().collect(Comparators.least(most, MOST_FREQUENT_FIRST));
  }

  MatchCollector in(Segment segment) {
    DocBits.Builder kept = matches.get(segment.number());
    return new MatchCollector() {
      @Override
      public void collect(int[] docs, int count) {
        total += count;
        for (int i = 0; i < count && !facets.isEmpty(); i++) {
          kept.set(docs[i], true);
        }
      }

      @Override
      public boolean takeWhole(long[] window, int base) {
        if (facets.isEmpty()) {
          for (long word : window) {
            total += Long.bitCount(word);
          }
        } else {
          total += kept.addWindow(base, window);
        }
        return true;
      }
    };
  }

  void addTo(QueryReply.Builder reply) throws IOException {
    reply.setTotal(total);
    for (Facet facet : facets) {
      Tally tally =
          facet.getEdgesCount() == 0
              ? keywordTally(facet)
              : new RangeTally(facet, shards.deadline());
      for (Segment segment : shards.segments()) {
        DocBits docs = matches.get(segment.number()).freeze();
        if (docs.size() > 0) {
          shards.deadline().check();
          tally.add(segment, docs);
        }
      }
      FacetCounts counts = tally.result();
      answeredBytes += counts.getSerializedSize();
      reply.addFacets(counts);
    }
  }

  private Tally keywordTally(Facet facet) {
    FrequentKeywords frequent =
        new FrequentKeywords(
            facet.getDepth(), bytes -> shards.memory().rankingHolds(answeredBytes + bytes));
    FieldRef field = Segment.ref(facet.getField());
    return shards.views().values().stream().allMatch(view -> shards.mayUseTable(view, field))
        ? new KeywordTally(facet, cache, shards.deadline(), frequent)
        : new KeywordWalk(facet, shards, frequent);
  }
}
