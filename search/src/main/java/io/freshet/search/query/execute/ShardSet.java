package io.freshet.search.query.execute;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.freshet.search.index.SearchView;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.MultiReader;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;

/** Several shards searched as one index, so that a query is prepared once for all of them. */
final class ShardSet {
  private final SortedMap<Integer, SearchView> views;
  private final IndexSearcher searcher;
  private final SegmentCache cache;
  private final Deadline deadline;
  private final TermLookups terms = new TermLookups(this);
  private final ListMultimap<Integer, Segment> byShard = ArrayListMultimap.create();
  private final List<Segment> segments = new ArrayList<>();

  ShardSet(SortedMap<Integer, SearchView> views, SegmentCache cache, Deadline deadline)
      throws IOException {
    this.deadline = deadline;
    this.cache = cache;
    this.views = views;
    // It takes no references and is never closed: the caller holds the views.
    IndexReader reader =
        new MultiReader(
            views.values().stream().map(SearchView::reader).toArray(IndexReader[]::new));
    searcher = new IndexSearcher(reader);
    searcher.setQueryCache(null);

    Iterator<LeafReaderContext> inAll = reader.leaves().iterator();
    views.forEach((shard, view) -> {
      for (LeafReaderContext inView : view.reader().leaves()) {
        segments.add(new Segment(shard, view, inView, inAll.next()));
        byShard.put(shard, segments.getLast());
      }
    });
  }

  SortedMap<Integer, SearchView> views() {
    return views;
  }

  IndexReader reader() {
    return searcher.getIndexReader();
  }

  Deadline deadline() {
    return deadline;
  }

  SegmentCache cache() {
    return cache;
  }

  List<Segment> segmentsOf(int shard) {
    return byShard.get(shard);
  }

  TermLookups terms() {
    return terms;
  }

  List<Segment> segments() {
    return segments;
  }

  /** The matches of a query whose scores nobody reads. */
  Part part(Query query) throws IOException {
    return Part.of(searcher.createWeight(searcher.rewrite(query), ScoreMode.COMPLETE_NO_SCORES, 1));
  }
}
