package io.freshet.search.query.execute;

import io.freshet.search.index.SearchView;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.MultiReader;
import org.apache.lucene.search.BulkScorer;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.IOFunction;

/** Several shards searched as one index, so that a query is prepared once for all of them. */
final class ShardSet {
  private static final int DOCS_BETWEEN_CHECKS = 1 << 16;

  private final SortedMap<Integer, SearchView> views;
  private final Deadline deadline;
  private final IndexReader reader;
  private final List<Segment> segments = new ArrayList<>();

  ShardSet(SortedMap<Integer, SearchView> views, Deadline deadline) throws IOException {
    this.views = views;
    this.deadline = deadline;
    // It takes no references and is never closed: the caller holds the views.
    this.reader =
        new MultiReader(
            views.values().stream().map(SearchView::reader).toArray(IndexReader[]::new));
    Iterator<LeafReaderContext> inAll = reader.leaves().iterator();
    views.forEach((shard, view) -> {
      for (LeafReaderContext inView : view.reader().leaves()) {
        segments.add(new Segment(shard, view, inView, inAll.next()));
      }
    });
  }

  SortedMap<Integer, SearchView> views() {
    return views;
  }

  /** Makes filters, which are not tied to the view that made them. */
  SearchView anyView() {
    return views.firstEntry().getValue();
  }

  IndexReader reader() {
    return reader;
  }

  /** Prepares a query whose scores nobody reads. */
  Weight matcher(Query query) throws IOException {
    IndexSearcher searcher = new IndexSearcher(reader);
    searcher.setQueryCache(null);
    return searcher.createWeight(searcher.rewrite(query), ScoreMode.COMPLETE_NO_SCORES, 1);
  }

  /**
   * Shows each segment's visible matches to a collector, which is made only if there may be any.
   */
  void collect(Weight weight, IOFunction<Segment, LeafCollector> collectors) throws IOException {
    for (Segment segment : segments) {
      BulkScorer scorer = weight.bulkScorer(segment.inAll());
      if (scorer != null) {
        LeafCollector collector = collectors.apply(segment);
        LeafReader leaf = segment.inAll().reader();
        for (int from = 0; from < leaf.maxDoc(); ) {
          deadline.check();
          int to = Math.min(leaf.maxDoc(), from + DOCS_BETWEEN_CHECKS);
          from = scorer.score(collector, leaf.getLiveDocs(), from, to);
        }
        collector.finish();
      }
    }
  }
}
