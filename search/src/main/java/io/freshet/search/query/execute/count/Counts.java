package io.freshet.search.query.execute.count;

import io.freshet.model.config.FieldRef;
import io.freshet.search.index.docs.DocBits;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.query.execute.segments.MatchCollector;
import io.freshet.search.query.execute.segments.Segment;
import io.freshet.search.query.execute.segments.SegmentCache;
import io.freshet.search.query.execute.segments.ShardSet;
import io.freshet.search.query.wire.Facet;
import io.freshet.search.query.wire.FacetCounts;
import io.freshet.search.query.wire.QueryReply;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Counts a query's matches and their facets. It is a pass of its own, so ranking still prunes. */
public final class Counts {
  interface Tally {
    /** What counts a segment's matches as they come, in place of {@link #add}; often null. */
    default @Nullable BitTally byBits(Segment segment) {
      return null;
    }

    void add(Segment segment, DocBits matches);

    FacetCounts result() throws IOException;
  }

  /** A facet, and the segments whose matches it counts at the end. */
  private record Pending(Tally tally, List<SegmentCounts> segments) {}

  private final Queue<Pending> facets = new ArrayDeque<>();
  private final ShardSet shards;
  private final SegmentCache cache;
  private final Map<Integer, SegmentCounts> bySegment = new HashMap<>();
  private long total;
  private long answeredBytes;

  public Counts(List<Facet> asked, ShardSet shards, SegmentCache cache) {
    this.cache = cache;
    this.shards = shards;
    for (Facet facet : asked) {
      Tally tally =
          facet.getEdgesCount() == 0
              ? keywordTally(facet)
              : new RangeTally(facet, cache, shards.deadline());
      facets.add(new Pending(tally, new ArrayList<>()));
    }
  }

  public MatchCollector in(Segment segment) {
    return bySegment.computeIfAbsent(segment.number(), _ -> new SegmentCounts(segment));
  }

  private final class SegmentCounts implements MatchCollector {
    final Segment segment;
    final DocBits.Builder kept = new DocBits.Builder();
    private final List<BitTally> atOnce = new ArrayList<>();

    SegmentCounts(Segment segment) {
      this.segment = segment;
      for (Pending facet : facets) {
        BitTally bits = facet.tally.byBits(segment);
        if (bits == null) {
          facet.segments.add(this);
        } else {
          atOnce.add(bits);
        }
      }
    }

    private boolean keepsMatches() {
      return atOnce.size() < facets.size();
    }

    @Override
    public void collect(int[] docs, int count) {
      total += count;
      atOnce.forEach(facet -> facet.count(docs, count));
      for (int i = keepsMatches() ? 0 : count; i < count; i++) {
        kept.set(docs[i], true);
      }
    }

    @Override
    public boolean takeWhole(long[] window, int base) {
      int size = 0;
      for (int i = 0; i < DocSet.WINDOW_LONGS; i++) {
        size += Long.bitCount(window[i]);
      }
      if (size > 0) {
        total += size;
        for (BitTally facet : atOnce) {
          facet.count(window, base, size);
        }
        if (keepsMatches()) {
          kept.addWindow(base, window);
        }
      }
      return true;
    }
  }

  long total() {
    return total;
  }

  public void addTo(QueryReply.Builder reply) throws IOException {
    reply.setTotal(total);
    // Only one facet at a time holds counts for all its keywords.
    for (Pending facet = facets.poll(); facet != null; facet = facets.poll()) {
      for (SegmentCounts matches : facet.segments) {
        DocBits docs = matches.kept.freeze();
        if (docs.size() > 0) {
          shards.deadline().check();
          facet.tally.add(matches.segment, docs);
        }
      }
      FacetCounts counts = facet.tally.result();
      answeredBytes += counts.getSerializedSize();
      reply.addFacets(counts);
    }
  }

  private Tally keywordTally(Facet facet) {
    FrequentKeywords frequent =
        new FrequentKeywords(facet, bytes -> shards.memory().rankingHolds(answeredBytes + bytes));
    FieldRef field = Segment.ref(facet.getField());
    return shards.views().values().stream().allMatch(view -> shards.mayUseTable(view, field))
        ? new KeywordTally(facet, cache, shards.deadline(), frequent)
        : new KeywordWalk(facet, shards, frequent);
  }
}
