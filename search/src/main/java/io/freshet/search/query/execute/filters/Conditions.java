package io.freshet.search.query.execute.filters;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.docs.DocSets;
import io.freshet.search.query.execute.segments.Condition;
import io.freshet.search.query.execute.segments.KeptMatches;
import io.freshet.search.query.execute.segments.Matcher;
import io.freshet.search.query.execute.segments.Segment;
import io.freshet.search.query.execute.segments.ShardSet;
import io.freshet.search.query.execute.words.WordQuery;
import io.freshet.search.query.wire.Facet;
import io.freshet.search.query.wire.Filter;
import io.freshet.search.query.wire.IdSet;
import io.freshet.search.query.wire.Search;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a search asks of items, combined as each of its rankings and counts needs it. */
public final class Conditions {
  public final FilterConditions filters;
  public final Condition pinned;

  /** Null if the search has no tree. */
  public final QueryTree.@Nullable Node tree;

  private final boolean hasPins;
  private final Condition ofTree;
  private final @Nullable Condition postFilter;
  private final ShardSet shards;
  private final WordQuery words;

  /** The filter, and no unwanted word. */
  private final List<Condition> restrictions = new ArrayList<>();

  /** Those of the restrictions that a facet ignores. */
  private final Map<Facet, Condition> own = new LinkedHashMap<>();

  public Conditions(Search search, ShardSet shards, WordQuery words) {
    this.shards = shards;
    this.words = words;
    filters = new FilterConditions(search, shards, words.cache);
    words.scope = filters.of(search.getFilter());
    restrictions.add(words.scope);
    if (search.getWords().getUnwantedCount() > 0) {
      restrictions.add(segment -> DocSets.not(words.in(segment).unwanted()));
      restrictions.add(filters.knownText(search.getWords()));
    }
    QueryTree.Node root = search.hasQuery() ? filters.scoring(search.getQuery()) : null;
    tree = root;
    Condition matching = segment -> root == null ? DocSets.EVERY : root.in(segment).docs();
    int passes =
        (search.getDepth() > 0 ? 1 : 0)
            + (search.getCount() ? 1 : 0)
            + search.getAggregationsCount();
    // Words in the flat form are ranked without finding all their matches.
    boolean keeps =
        passes > 1 && search.getLevel() > 0 && words.wanted.isEmpty() && !search.hasVector();
    ofTree = keeps ? new KeptMatches(allowed(matching), shards) : matching;
    boolean needsFilterAlone =
        search.getPinsCount() > 0
            || search.hasProofread()
            || Iterables.any(
                search.getAggregationsList(), one -> one.getByFilter().getIgnoresQuery());
    if (keeps && !needsFilterAlone) {
      restrictions.clear();
    }

    postFilter = search.hasPostFilter() ? filters.of(search.getPostFilter()) : null;
    if (postFilter != null) {
      restrictions.add(postFilter);
    }
    for (Facet facet : search.getFacetsList()) {
      if (facet.hasOwn()) {
        own.put(facet, filters.of(facet.getOwn()));
      }
    }
    restrictions.addAll(own.values());
    hasPins = search.getPinsCount() > 0;
    pinned =
        !hasPins
            ? _ -> DocSets.NONE
            : filters.of(
                Filter.newBuilder()
                    .setIds(IdSet.newBuilder().addAllIds(search.getPinsList()))
                    .build());
  }

  /** The docs that have the words, or match the tree. */
  public DocSet wanted(Segment segment) {
    return words.wanted.isEmpty() ? ofTree.in(segment) : words.in(segment).wanted();
  }

  /** The items that meet these, and that the search may show. */
  public Matcher allowed(Condition... conditions) {
    return new Matcher(restricted(conditions), shards);
  }

  public Matcher unpinned(Condition... conditions) {
    List<Condition> all = restricted(conditions);
    if (hasPins) {
      all.add(segment -> DocSets.not(pinned.in(segment)));
    }
    return new Matcher(all, shards);
  }

  /** As {@link #allowed}, but without the part of the filter that a facet ignores. */
  public Matcher allowedFor(Facet facet, Condition... conditions) {
    List<Condition> all = restricted(conditions);
    all.remove(own.get(facet));
    return new Matcher(all, shards);
  }

  /** As {@link #allowed}, but without the filter that aggregations ignore. */
  public Matcher aggregated(Condition... conditions) {
    List<Condition> all = restricted(conditions);
    all.remove(postFilter);
    return new Matcher(all, shards);
  }

  /** The docs that the search's pages would list, but for its filters. */
  public DocSet wantedOrPinned(Segment segment) {
    return DocSets.any(List.of(wanted(segment), pinned.in(segment)));
  }

  private List<Condition> restricted(Condition... conditions) {
    List<Condition> all = Lists.newArrayList(conditions);
    all.addAll(restrictions);
    return all;
  }
}
