package io.freshet.search.query;

import io.freshet.search.IndexView;
import io.freshet.search.index.SearchView;
import io.freshet.search.query.execute.Deadline;
import io.freshet.search.query.execute.NodeSearch;
import io.freshet.search.query.execute.SegmentCache;
import io.freshet.search.query.wire.QueryReply;
import io.freshet.search.query.wire.Search;
import io.freshet.search.query.wire.ShardCut;
import java.io.IOException;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Ranks in the views of the search index. */
public final class IndexRanker implements Ranker {
  private final SegmentCache cache;

  public IndexRanker(long heapBytes) {
    cache = new SegmentCache(heapBytes);
  }

  @Override
  public void rank(
      Search search,
      List<ShardCut> asked,
      SortedMap<Integer, IndexView> views,
      Deadline deadline,
      QueryReply.Builder reply)
      throws IOException {
    SortedMap<Integer, IndexView> own = new TreeMap<>(views);
    for (ShardCut cut : asked) {
      if (cut.hasLastHash()) {
        own.computeIfPresent(
            cut.getShard(), (_, view) -> ((SearchView) view).upTo(cut.getLastHash()));
      }
    }
    new NodeSearch(search, own, cache, deadline).answer(reply);
  }
}
