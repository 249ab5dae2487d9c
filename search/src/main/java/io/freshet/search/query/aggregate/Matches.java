package io.freshet.search.query.aggregate;

import io.freshet.model.config.FieldRef;
import io.freshet.search.index.SearchView;
import io.freshet.search.query.wire.FacetCounts;
import io.freshet.search.query.wire.FieldId;
import io.freshet.search.query.wire.Filter;
import java.util.SortedMap;
import org.apache.lucene.util.FixedBitSet;

/** Some of the items that a search may show on one node, and the search's means. */
public interface Matches {
  /** By shard. */
  SortedMap<Integer, SearchView> views();

  long count();

  /** Those of them that pass a filter. */
  Matches passing(Filter filter);

  /** All items that pass the search's filter, whatever its words or its query. */
  Matches withoutQuery();

  /** A new set of those in one shard. */
  FixedBitSet ordinals(int shard);

  /** As a facet counts them, with the total. */
  FacetCounts frequentKeywords(FieldId field, int depth);

  /** Whether the heap has room for what {@link SearchView#keywords} builds. */
  boolean mayUseTable(SearchView view, FieldRef field);

  /** Throws if the search's time is up. */
  void checkTime();

  /** Notes how much heap the aggregations hold now, and throws if that is too much. */
  void holds(long bytes);
}
