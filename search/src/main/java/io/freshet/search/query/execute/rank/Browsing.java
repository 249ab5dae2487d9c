package io.freshet.search.query.execute.rank;

import io.freshet.search.index.SearchView;
import io.freshet.search.query.execute.segments.Deadline;
import io.freshet.search.query.execute.segments.MatchCollector;
import io.freshet.search.query.execute.segments.Matcher;
import io.freshet.search.query.execute.segments.Segment;
import io.freshet.search.query.execute.segments.ShardSet;
import io.freshet.search.query.execute.segments.TopHits;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IntsRefBuilder;

/**
 * Ranks when nearly every item matches. Docs lead to ordinals at random, so it reads the columns in
 * the order of the ordinals instead, and looks for the docs of only the items that could get in.
 */
final class Browsing {
  /** Samples go first, to set the bar even where values rise with the ordinals, as dates do. */
  private static final int[] STRIDES = {1024, 32, 1};

  /** For each item, its lead in {@link TopHits}. */
  interface Leads {
    void read(SearchView view, int[] ordinals, int count, long[] leads);
  }

  private final TopHits top;
  private final Leads leads;
  private final long[] batchLeads = new long[MatchCollector.BATCH];

  Browsing(TopHits top, Leads leads) {
    this.top = top;
    this.leads = leads;
  }

  void search(ShardSet shards, Matcher matcher, IOFunction<Segment, MatchCollector> collectors)
      throws IOException {
    for (int round = 0; round < STRIDES.length; round++) {
      for (Map.Entry<Integer, SearchView> shard : shards.views().entrySet()) {
        SearchView view = shard.getValue();
        List<Segment> segments = shards.segmentsOf(shard.getKey());
        forEachHopeful(
            view,
            round,
            shards.deadline(),
            ordinals -> matcher.searchAmong(view, segments, ordinals, collectors));
      }
    }
  }

  /** Gives the items of a round that the hits so far do not rule out, a few at a time. */
  private void forEachHopeful(SearchView view, int round, Deadline deadline, IOConsumer<int[]> each)
      throws IOException {
    IntsRefBuilder hopeful = new IntsRefBuilder();
    int[] ordinals = new int[MatchCollector.BATCH];
    int stride = STRIDES[round];
    int items = view.ordinalLimit();
    for (int first = 0; first < items; first += stride * MatchCollector.BATCH) {
      if (first % (STRIDES[1] * MatchCollector.BATCH) == 0) {
        deadline.check();
      }
      int count = Math.min(MatchCollector.BATCH, Math.ceilDiv(items - first, stride));
      for (int i = 0; i < count; i++) {
        ordinals[i] = first + i * stride;
      }
      leads.read(view, ordinals, count, batchLeads);
      for (int i = 0; i < count; i++) {
        if (top.admitsExactly(batchLeads[i])
            && (round == 0 || ordinals[i] % STRIDES[round - 1] != 0)) {
          hopeful.append(ordinals[i]);
        }
      }
      if (hopeful.length() >= MatchCollector.BATCH || first + stride * count >= items) {
        each.accept(Arrays.copyOf(hopeful.ints(), hopeful.length()));
        hopeful.clear();
      }
    }
  }
}
