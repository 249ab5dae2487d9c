package io.freshet.search.query.execute;

import io.freshet.search.IndexView;
import io.freshet.search.query.aggregate.Aggregator;
import io.freshet.search.query.execute.count.Counts;
import io.freshet.search.query.execute.count.NodeMatches;
import io.freshet.search.query.execute.count.SpellingCounter;
import io.freshet.search.query.execute.count.WordCounter;
import io.freshet.search.query.execute.filters.Conditions;
import io.freshet.search.query.execute.rank.HitRanking;
import io.freshet.search.query.execute.rank.Neighbours;
import io.freshet.search.query.execute.segments.Deadline;
import io.freshet.search.query.execute.segments.MatchCollector;
import io.freshet.search.query.execute.segments.Matcher;
import io.freshet.search.query.execute.segments.SearchMemory;
import io.freshet.search.query.execute.segments.Segment;
import io.freshet.search.query.execute.segments.SegmentCache;
import io.freshet.search.query.execute.segments.ShardSet;
import io.freshet.search.query.execute.words.WordQuery;
import io.freshet.search.query.wire.Facet;
import io.freshet.search.query.wire.QueryReply;
import io.freshet.search.query.wire.Search;
import java.io.IOException;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/**
 * One search over the shards that a node was asked for. It ranks and counts; it reads no record.
 */
public final class NodeSearch {
  private final Search search;
  private final boolean hasWords;
  private final ShardSet shards;
  private final WordQuery words;
  private final Conditions conditions;
  private long lapNanos;

  /**
   * @param search with statistics, if its words are scored
   * @param views by shard; the caller holds them until the answer is made
   */
  public NodeSearch(
      Search search,
      SortedMap<Integer, IndexView> views,
      SegmentCache cache,
      SearchMemory.Claim memory,
      Deadline deadline) {
    this.search = search;
    lapNanos = search.getProfile() ? deadline.nanoTime() : 0;
    hasWords = search.getWords().getWantedCount() > 0;
    shards = new ShardSet(views, memory, deadline);
    words = new WordQuery(search, shards, cache);
    conditions = new Conditions(search, shards, words);
  }

  public void answer(QueryReply.Builder reply) throws IOException {
    if (search.getCountWords()) {
      reply.setWordCounts(WordCounter.count(shards));
    }
    if (search.getDepth() > 0 && (!search.hasVector() || hasWords)) {
      reply.addAllHits(new HitRanking(search, shards, words, conditions).run());
      reply.setCollapseLimit(search.getCollapse().getLimit());
    }
    int hitsMicros = lap();
    if (search.getDepth() > 0 && search.getVector().getValuesCount() > 0) {
      new Neighbours(search, shards, conditions, words.cache).addTo(reply);
    }
    int vectorMicros = lap();
    if (search.getCount() || search.getFacetsCount() > 0) {
      addCounts(reply);
    }
    if (search.getAggregationsCount() > 0) {
      Matcher matcher = conditions.aggregated(conditions::wantedOrPinned);
      reply.addTallies(
          Aggregator.run(
              search.getAggregationsList(),
              new NodeMatches(shards, words.cache, conditions, matcher)));
    }
    int countsMicros = lap();
    if (search.hasProofread()) {
      SpellingCounter spellings = new SpellingCounter(shards, words, conditions.allowed());
      reply.addAllSpellings(spellings.count(search.getProofread()));
    }
    if (search.getProfile()) {
      int suggestMicros = lap();
      reply
          .addProfilesBuilder()
          .addAllShards(shards.views().keySet())
          .setHitsMicros(hitsMicros)
          .setVectorMicros(vectorMicros)
          .setCountsMicros(countsMicros)
          .setSuggestMicros(suggestMicros);
    }
  }

  /** The microseconds since the last call. Only a profile reads the clock. */
  private int lap() {
    long began = lapNanos;
    lapNanos = search.getProfile() ? shards.deadline().nanoTime() : 0;
    return (int) TimeUnit.NANOSECONDS.toMicros(lapNanos - began);
  }

  /** A facet that ignores a part of the filter needs a pass of its own. */
  private void addCounts(QueryReply.Builder reply) throws IOException {
    List<Facet> facets = search.getFacetsList();
    Counts shared =
        new Counts(facets.stream().filter(facet -> !facet.hasOwn()).toList(), shards, words.cache);
    if (search.getCount() || !facets.stream().allMatch(Facet::hasOwn)) {
      count(Facet.getDefaultInstance(), shared);
    }
    shared.addTo(reply);
    for (int place = 0; place < facets.size(); place++) {
      if (facets.get(place).hasOwn()) {
        Counts own = new Counts(List.of(facets.get(place)), shards, words.cache);
        count(facets.get(place), own);
        QueryReply.Builder alone = QueryReply.newBuilder();
        own.addTo(alone);
        reply.addFacets(place, alone.getFacets(0));
      }
    }
  }

  /** Counts what the search's pages would list, were there no limit to their depth. */
  private void count(Facet facet, Counts counts) throws IOException {
    Matcher matcher = conditions.allowedFor(facet, conditions::wantedOrPinned);
    if (search.getVector().getValuesCount() == 0) {
      if (hasWords || !search.hasVector()) {
        matcher.search(shards.segments(), counts::in);
      }
      return;
    }
    conditions
        .allowedFor(facet)
        .search(shards.segments(), segment -> byVector(segment, true, counts.in(segment)));
    if (hasWords) {
      matcher.search(shards.segments(), segment -> byVector(segment, false, counts.in(segment)));
    }
  }

  /** Passes on only the docs that have a vector to compare, or only those that have none. */
  private MatchCollector byVector(Segment segment, boolean has, MatchCollector collector) {
    IntPredicate isComparable =
        segment
            .view()
            .vectors()
            .holders(
                Segment.ref(search.getVector().getField()), search.getVector().getValuesCount());
    return (docs, count) -> {
      int kept = 0;
      for (int i = 0; i < count; i++) {
        docs[kept] = docs[i];
        kept += isComparable.test(segment.ordinal(docs[i])) == has ? 1 : 0;
      }
      collector.collect(docs, kept);
    };
  }
}
