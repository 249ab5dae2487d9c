package io.freshet.search.query.request;

import io.freshet.search.query.wire.Branches;
import io.freshet.search.query.wire.Filter;
import io.freshet.search.query.wire.Filters;
import io.freshet.search.query.wire.Query;
import io.freshet.search.query.wire.Search;
import java.util.ArrayList;
import java.util.List;

/**
 * Puts a tree into a search. A tree of filters and at most one leaf of words goes into the flat
 * form, whose ranking skips most matches unseen.
 */
final class Flattening {
  private final List<Filter> filters = new ArrayList<>();
  private final List<Query> scored = new ArrayList<>();

  private Flattening() {}

  /** Leaves the search's filter as it is. */
  static void putWhole(Query tree, Search.Builder search) {
    Flattening parts = new Flattening();
    parts.add(tree, 1);
    search.setQuery(parts.scored.isEmpty() ? scoringOne(tree) : tree);
  }

  /** The search has its aggregations. */
  static void put(Query tree, Search.Builder search) {
    // Such an aggregation heeds the search's filter, and so must find no part of the tree there.
    if (search.getAggregationsList().stream()
        .anyMatch(one -> one.getByFilter().getIgnoresQuery())) {
      putWhole(tree, search);
      return;
    }
    Flattening parts = new Flattening();
    parts.add(tree, 1);
    if (!parts.filters.isEmpty()) {
      SearchRequest.restrict(
          search,
          Filter.newBuilder().setAll(Filters.newBuilder().addAllFilters(parts.filters)).build());
    }
    if (parts.scored.size() == 1 && isFlat(parts.scored.getFirst())) {
      Query only = parts.scored.getFirst();
      if (only.hasWords()) {
        search.setWords(only.getWords());
      } else {
        SearchRequest.restrict(search, only.getFilter());
      }
    } else if (!parts.scored.isEmpty()) {
      search.getQueryBuilder().setWeight(1).getBranchesBuilder().addAllAll(parts.scored);
    }
  }

  private static boolean isFlat(Query query) {
    return query.getWeight() == 1 && (query.hasWords() || query.hasFilter());
  }

  private static Query scoringOne(Query tree) {
    return Query.newBuilder().setWeight(1).setFilter(asFilter(tree)).build();
  }

  private static Filter asFilter(Query query) {
    return query.hasFilter()
        ? query.getFilter()
        : Filter.newBuilder().setQuery(query.toBuilder().clearWeight()).build();
  }

  private void add(Query query, float outer) {
    float weight = (float) Math.min(Float.MAX_VALUE, (double) outer * query.getWeight());
    Branches branches = query.getBranches();
    if (query.hasBranches() && branches.getAnyCount() == 0 && branches.getLeast() == 0) {
      branches.getAllList().forEach(branch -> add(branch, weight));
      branches
          .getNoneList()
          .forEach(branch -> filters.add(Filter.newBuilder().setNot(asFilter(branch)).build()));
    } else if (weight == 0) {
      filters.add(asFilter(query));
    } else {
      scored.add(query.toBuilder().setWeight(weight).build());
    }
  }
}
