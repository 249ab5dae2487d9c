package io.freshet.search.query.execute.rank;

import io.freshet.search.index.SearchView;
import io.freshet.search.query.execute.segments.Batch;
import io.freshet.search.query.execute.segments.MatchCollector;
import io.freshet.search.query.execute.segments.Segment;
import io.freshet.search.query.execute.segments.TopHits;

/** Ranks one segment's matches of a search without words, in which a score is the boost. */
final class BoostCollector implements MatchCollector {
  private final Segment segment;
  private final TopHits top;
  private final Browsing.Leads leads;
  private final Batch batch;

  BoostCollector(Segment segment, TopHits top, Boosts boosts, Batch batch) {
    this.segment = segment;
    this.top = top;
    this.leads = leads(boosts, batch);
    this.batch = batch;
  }

  /** It leaves the scores in the batch. */
  static Browsing.Leads leads(Boosts boosts, Batch batch) {
    return (view, ordinals, count, leads) -> {
      boosts.read(view, ordinals, count, batch.scores());
      view.hashes().get(ordinals, count, leads);
      for (int i = 0; i < count; i++) {
        leads[i] = TopHits.leadOf(batch.scores()[i], (int) leads[i]);
      }
    };
  }

  @Override
  public void collect(int[] docs, int count) {
    SearchView view = segment.view();
    int[] ordinals = batch.ordinals();
    long[] found = batch.numbers();
    segment.ordinals(docs, count, ordinals);
    leads.read(view, ordinals, count, found);
    for (int i = 0; i < count; i++) {
      if (top.admitsExactly(found[i])) {
        top.offerScored(batch.scores()[i], (int) found[i], segment.shard(), view, ordinals[i]);
      }
    }
  }
}
