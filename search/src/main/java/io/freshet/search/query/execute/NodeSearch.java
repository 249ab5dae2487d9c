package io.freshet.search.query.execute;

import com.google.common.collect.Maps;
import io.freshet.search.IndexView;
import io.freshet.search.index.SearchView;
import io.freshet.search.query.wire.QueryReply;
import io.freshet.search.query.wire.Search;
import io.freshet.search.query.wire.SortKey;
import io.freshet.search.query.wire.WordStatistics;
import io.freshet.search.query.wire.Words;
import java.io.IOException;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Weight;

/**
 * One search over the shards that a node was asked for. It ranks and counts; it reads no record.
 */
public final class NodeSearch {
  private final Search search;
  private final Words words;
  private final Deadline deadline;
  private final Boosts boosts;
  private final Scope all;

  /**
   * @param views by shard; the caller holds them until the answer is made
   */
  public NodeSearch(Search search, SortedMap<Integer, IndexView> views, Deadline deadline)
      throws IOException {
    this.search = search;
    this.words = search.getWords();
    this.deadline = deadline;
    this.boosts = new Boosts(search.getBoostsList());
    this.all = scope(Maps.transformValues(views, SearchView.class::cast));
  }

  public void answer(QueryReply.Builder reply) throws IOException {
    if (search.getDepth() > 0 && (!search.hasVector() || words.getWantedCount() > 0)) {
      rank(reply);
    }
    if (search.getDepth() > 0 && search.hasVector()) {
      boolean restricted = search.hasFilter() || words.getUnwantedCount() > 0;
      Weight filter =
          restricted ? all.shards.matcher(restrict(MatchAllDocsQuery.INSTANCE, all)) : null;
      reply.addAllNeighbours(new Neighbours(search, all.shards, deadline).find(filter));
    }
    if (search.getCount() || search.getFacetsCount() > 0) {
      Counts counts = new Counts(search.getFacetsList());
      all.shards.collect(all.shards.matcher(matches(all)), counts::in);
      counts.addTo(reply);
    }
  }

  private void rank(QueryReply.Builder reply) throws IOException {
    TopHits top = new TopHits(search.getDepth(), search.getAfter());
    List<SortKey> sort = search.getSortList();
    if (!sort.isEmpty() && sort.stream().noneMatch(key -> key.getKind() == SortKey.Kind.SCORE)) {
      all.shards.collect(
          all.shards.matcher(matches(all)),
          segment -> new SortCollector(segment, top, sort, boosts));
    } else {
      SortedMap<Integer, SearchView> unseen = new TreeMap<>(all.shards.views());
      for (WordStatistics earlier : search.getAfter().getStatisticsList()) {
        SortedMap<Integer, SearchView> seen =
            new TreeMap<>(Maps.filterKeys(unseen, earlier.getShardsList()::contains));
        unseen.keySet().removeAll(seen.keySet());
        if (!seen.isEmpty()) {
          reply.addStatistics(score(scopeOfSome(seen), earlier, top));
        }
      }
      if (!unseen.isEmpty()) {
        Scope scope = scopeOfSome(unseen);
        reply.addStatistics(
            score(scope, Bm25.measure(scope.shards.reader(), words, scope.lookups), top));
      }
    }
    reply.addAllHits(top.inOrder());
  }

  /** Ranks some shards with these statistics, and gives them back under those shards' numbers. */
  private WordStatistics score(Scope scope, WordStatistics statistics, TopHits top)
      throws IOException {
    Bm25 searcher = new Bm25(scope.shards.reader(), words, statistics);
    List<SortKey> sort = search.getSortList();
    ScoreMode mode = sort.isEmpty() ? ScoreMode.TOP_SCORES : ScoreMode.COMPLETE;
    scope.shards.collect(
        searcher.createWeight(searcher.rewrite(matches(scope)), mode, 1),
        segment ->
            sort.isEmpty()
                ? new ScoreCollector(segment, top, boosts)
                : new SortCollector(segment, top, sort, boosts));
    return statistics.toBuilder().clearShards().addAllShards(scope.shards.views().keySet()).build();
  }

  private Query matches(Scope scope) throws IOException {
    return restrict(new WordQueries(words, scope.lookups).wanted(), scope);
  }

  private Query restrict(Query scored, Scope scope) throws IOException {
    BooleanQuery.Builder query = new BooleanQuery.Builder().add(scored, Occur.MUST);
    new FilterQueries(scope.shards.anyView()).require(search.getFilter(), query);
    if (words.getUnwantedCount() > 0) {
      query.add(new WordQueries(words, scope.lookups).unwanted(), Occur.MUST_NOT);
    }
    return query.build();
  }

  /** Some shards, with the terms already found in them. */
  private record Scope(ShardSet shards, TermLookups lookups) {}

  private Scope scopeOfSome(SortedMap<Integer, SearchView> some) throws IOException {
    return some.size() == all.shards.views().size() ? all : scope(some);
  }

  private Scope scope(SortedMap<Integer, SearchView> views) throws IOException {
    ShardSet shards = new ShardSet(views, deadline);
    return new Scope(shards, new TermLookups(shards.reader()));
  }
}
