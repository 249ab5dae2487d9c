package io.freshet.search.query.execute.segments;

import static java.util.Objects.requireNonNull;

import io.freshet.model.config.FieldRef;
import io.freshet.search.IndexView;
import io.freshet.search.index.SearchView;
import io.freshet.search.index.StoredKeywords;
import io.freshet.search.index.terms.SegmentView;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;

/** Several shards searched as one index, so that a query is prepared once for all of them. */
public final class ShardSet {
  private final SortedMap<Integer, SearchView> views;
  private final Deadline deadline;
  private final SearchMemory.Claim memory;
  private final List<Segment> segments = new ArrayList<>();

  /**
   * @param views all are {@link SearchView}s
   */
  @SuppressWarnings("unchecked")
  public ShardSet(
      SortedMap<Integer, IndexView> views, SearchMemory.Claim memory, Deadline deadline) {
    this.memory = memory;
    this.views = (SortedMap<Integer, SearchView>) (SortedMap<Integer, ?>) views;
    this.deadline = deadline;
    this.views.forEach((shard, view) -> {
      List<SegmentView> leaves = view.segments();
      for (int leaf = 0; leaf < leaves.size(); leaf++) {
        segments.add(new Segment(segments.size(), shard, view, leaf, leaves.get(leaf)));
      }
    });
  }

  public SortedMap<Integer, SearchView> views() {
    return views;
  }

  /** Of all its segments, also those that do not count. */
  public long docs() {
    long docs = 0;
    for (int i = 0; i < segments.size(); i++) {
      docs += segments.get(i).maxDoc();
    }
    return docs;
  }

  public SearchMemory.Claim memory() {
    return memory;
  }

  /** Whether the heap has room for what {@link SearchView#keywords} builds. */
  public boolean mayUseTable(SearchView view, FieldRef field) {
    StoredKeywords keywords = view.storedKeywords(field);
    return keywords == null || memory.mayUseTable(keywords, deadline);
  }

  public Deadline deadline() {
    return deadline;
  }

  /** In the order of its view's leaves. */
  public List<Segment> segmentsOf(int shard) {
    int first = 0;
    while (first < segments.size() && segments.get(first).shard() < shard) {
      first++;
    }
    return segments.subList(first, first + requireNonNull(views.get(shard)).segments().size());
  }

  public List<Segment> segments() {
    return segments;
  }
}
