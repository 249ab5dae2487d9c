package io.freshet.search.query;

import io.freshet.search.IndexView;
import io.freshet.search.query.execute.segments.Deadline;
import io.freshet.search.query.wire.QueryReply;
import io.freshet.search.query.wire.Search;
import io.freshet.search.query.wire.ShardCut;
import java.io.IOException;
import java.util.List;
import java.util.SortedMap;

/** Ranks and counts in the views of one kind of index. Query threads call it. */
public interface Ranker {
  /**
   * @param asked says which part of a split shard counts
   * @param views those of the asked shards that the node holds
   */
  void rank(
      Search search,
      List<ShardCut> asked,
      SortedMap<Integer, IndexView> views,
      Deadline deadline,
      QueryReply.Builder reply)
      throws IOException;
}
