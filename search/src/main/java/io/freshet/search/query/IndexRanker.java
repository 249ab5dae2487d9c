package io.freshet.search.query;

import com.google.common.collect.Iterables;
import io.freshet.runtime.memory.MemoryBudget;
import io.freshet.search.IndexView;
import io.freshet.search.index.SearchView;
import io.freshet.search.query.execute.NodeSearch;
import io.freshet.search.query.execute.segments.Deadline;
import io.freshet.search.query.execute.segments.SearchMemory;
import io.freshet.search.query.execute.segments.SegmentCache;
import io.freshet.search.query.wire.QueryReply;
import io.freshet.search.query.wire.Search;
import io.freshet.search.query.wire.ShardCut;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Ranks in the views of the search index. */
public final class IndexRanker implements Ranker {
  private final SegmentCache cache;
  private final SearchMemory memory;

  public IndexRanker(MemoryBudget budget) {
    cache = new SegmentCache(budget.heapBytes());
    memory = new SearchMemory(budget);
  }

  @Override
  public void rank(
      Search search,
      List<ShardCut> asked,
      SortedMap<Integer, IndexView> views,
      Deadline deadline,
      QueryReply.Builder reply)
      throws IOException {
    boolean areAsHeld = !search.getIncludeHidden() && !Iterables.any(asked, ShardCut::hasLastHash);
    SortedMap<Integer, IndexView> own = areAsHeld ? views : asAsked(search, asked, views);
    try {
      answer(search, own, deadline, reply);
    } catch (InternalError fault) {
      // A read of a mapped file has failed. Only the shards in which it fails again are given up.
      for (Map.Entry<Integer, IndexView> shard : own.entrySet()) {
        reportIfUnreadable(search, shard.getKey(), shard.getValue(), deadline);
      }
      throw new IOException("a file of the index cannot be read", fault);
    }
  }

  private static SortedMap<Integer, IndexView> asAsked(
      Search search, List<ShardCut> asked, SortedMap<Integer, IndexView> views) {
    SortedMap<Integer, IndexView> own = new TreeMap<>(views);
    if (search.getIncludeHidden()) {
      own.replaceAll((_, view) -> ((SearchView) view).withHidden());
    }
    for (ShardCut cut : asked) {
      if (cut.hasLastHash()) {
        own.computeIfPresent(
            cut.getShard(), (_, view) -> ((SearchView) view).upTo(cut.getLastHash()));
      }
    }
    return own;
  }

  private void answer(
      Search search,
      SortedMap<Integer, IndexView> views,
      Deadline deadline,
      QueryReply.Builder reply)
      throws IOException {
    try (SearchMemory.Claim claim = memory.open()) {
      new NodeSearch(search, views, cache, claim, deadline).answer(reply);
    }
  }

  private void reportIfUnreadable(Search search, int shard, IndexView view, Deadline deadline)
      throws IOException {
    try {
      answer(search, new TreeMap<>(Map.of(shard, view)), deadline, QueryReply.newBuilder());
    } catch (InternalError fault) {
      ((SearchView) view).reportUnreadable(fault);
    }
  }
}
