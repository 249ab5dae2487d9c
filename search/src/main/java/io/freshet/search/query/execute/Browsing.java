package io.freshet.search.query.execute;

import io.freshet.search.index.SearchView;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IntsRefBuilder;

/**
 * Ranks when nearly every item matches. Docs lead to ordinals at random, so it reads the columns in
 * the order of the ordinals instead, and looks for the docs of only the items that could get in.
 */
final class Browsing {
  /** Samples go first, to set the bar even where values rise with the ordinals, as dates do. */
  private static final int[] STRIDES = {1024, 32, 1};

  /** For each item, its lead in {@link TopHits} or a lower one. */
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
        matcher.searchAmong(
            view,
            shards.segmentsOf(shard.getKey()),
            hopeful(view, round, shards.deadline()),
            collectors);
      }
    }
  }

  /** The items of a round that the hits so far do not rule out. */
  private int[] hopeful(SearchView view, int round, Deadline deadline) {
    IntsRefBuilder hopeful = new IntsRefBuilder();
    int stride = STRIDES[round];
    int items = view.ordinalLimit();
    for (int first = 0; first < items; first += stride * MatchCollector.BATCH) {
      if (first % (STRIDES[1] * MatchCollector.BATCH) == 0) {
        deadline.check();
      }
      int[] ordinals = new int[Math.min(MatchCollector.BATCH, Math.ceilDiv(items - first, stride))];
      for (int i = 0; i < ordinals.length; i++) {
        ordinals[i] = first + i * stride;
      }
      leads.read(view, ordinals, ordinals.length, batchLeads);
      for (int i = 0; i < ordinals.length; i++) {
        if (top.admits(batchLeads[i]) && (round == 0 || ordinals[i] % STRIDES[round - 1] != 0)) {
          hopeful.append(ordinals[i]);
        }
      }
    }
    return Arrays.copyOf(hopeful.ints(), hopeful.length());
  }
}
