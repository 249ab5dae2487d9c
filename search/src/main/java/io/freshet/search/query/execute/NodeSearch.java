package io.freshet.search.query.execute;

import com.google.common.collect.Maps;
import io.freshet.search.IndexView;
import io.freshet.search.index.SearchView;
import io.freshet.search.query.execute.Condition.Way;
import io.freshet.search.query.wire.QueryReply;
import io.freshet.search.query.wire.Search;
import io.freshet.search.query.wire.SortKey;
import io.freshet.search.query.wire.WordStatistics;
import io.freshet.search.query.wire.Words;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.apache.lucene.util.IOFunction;

/**
 * One search over the shards that a node was asked for. It ranks and counts; it reads no record.
 */
public final class NodeSearch {
  private final Search search;
  private final Words words;
  private final Deadline deadline;
  private final Boosts boosts;
  private final ShardSet all;
  private final Batch batch = new Batch();

  /**
   * @param views by shard; the caller holds them until the answer is made
   */
  public NodeSearch(
      Search search, SortedMap<Integer, IndexView> views, SegmentCache cache, Deadline deadline)
      throws IOException {
    this.search = search;
    this.words = search.getWords();
    this.deadline = deadline;
    this.boosts = new Boosts(search.getBoostsList());
    this.all = new ShardSet(Maps.transformValues(views, SearchView.class::cast), cache, deadline);
  }

  public void answer(QueryReply.Builder reply) throws IOException {
    if (search.getDepth() > 0 && (!search.hasVector() || words.getWantedCount() > 0)) {
      rank(reply);
    }
    if (search.getDepth() > 0 && search.hasVector()) {
      reply.addAllNeighbours(new Neighbours(search, all, matcher(all, List.of()), deadline).find());
    }
    if (search.getCount() || search.getFacetsCount() > 0) {
      Counts counts = new Counts(search.getFacetsList());
      count(counts);
      counts.addTo(reply, deadline);
    }
  }

  /** Counts what the search's pages would list, were there no limit to their depth. */
  private void count(Counts counts) throws IOException {
    if (!search.hasVector()) {
      unscoredMatcher().search(all.segments(), counts::in);
      return;
    }
    matcher(all, List.of())
        .search(all.segments(), segment -> byVector(segment, true, counts.in(segment)));
    if (words.getWantedCount() > 0) {
      unscoredMatcher()
          .search(all.segments(), segment -> byVector(segment, false, counts.in(segment)));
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

  private void rank(QueryReply.Builder reply) throws IOException {
    TopHits top = new TopHits(search.getDepth(), search.getAfter());
    List<SortKey> sort = search.getSortList();
    if (!sort.isEmpty() && sort.stream().noneMatch(key -> key.getKind() == SortKey.Kind.SCORE)) {
      sort(all, unscoredMatcher(), top, List.of());
    } else {
      SortedMap<Integer, SearchView> unseen = new TreeMap<>(all.views());
      for (WordStatistics earlier : search.getAfter().getStatisticsList()) {
        SortedMap<Integer, SearchView> seen =
            new TreeMap<>(Maps.filterKeys(unseen, earlier.getShardsList()::contains));
        unseen.keySet().removeAll(seen.keySet());
        if (!seen.isEmpty()) {
          reply.addStatistics(score(some(seen), earlier, top));
        }
      }
      if (!unseen.isEmpty()) {
        ShardSet shards = some(unseen);
        reply.addStatistics(score(shards, Bm25.measure(shards, words), top));
      }
    }
    reply.addAllHits(top.inOrder());
  }

  /** Ranks some shards with these statistics, and gives them back under those shards' numbers. */
  private WordStatistics score(ShardSet shards, WordStatistics statistics, TopHits top)
      throws IOException {
    List<Condition> wanted =
        new WordConditions(words, shards).wanted(new Bm25(shards.reader(), words, statistics));
    List<Way> scored =
        wanted.stream()
            .flatMap(condition -> condition.ways().stream())
            .filter(way -> way.scored() != null)
            .toList();
    Matcher matcher = matcher(shards, wanted);
    IOFunction<Segment, MatchCollector> scorers =
        segment -> new ScoreCollector(segment, top, new WordScores(segment, scored), boosts, batch);
    if (search.getSortCount() > 0) {
      sort(shards, matcher, top, scored);
    } else if (matcher.requiresNothing()) {
      new Browsing(top, ScoreCollector.leadsWithoutWords(boosts, batch), deadline)
          .search(shards, matcher, scorers);
    } else {
      matcher.search(
          shards.segments(), scorers, () -> ScoreCollector.leastUseful(top, boosts.ceiling()));
    }
    return statistics.toBuilder().clearShards().addAllShards(shards.views().keySet()).build();
  }

  private void sort(ShardSet shards, Matcher matcher, TopHits top, List<Way> scored)
      throws IOException {
    IOFunction<Segment, MatchCollector> sorters =
        segment ->
            new SortCollector(
                segment, top, search.getSortList(), new WordScores(segment, scored), boosts, batch);
    SortKey first = search.getSort(0);
    if (matcher.requiresNothing() && first.getKind() == SortKey.Kind.NUMBER) {
      new Browsing(top, SortCollector.leadsOfNumber(first), deadline)
          .search(shards, matcher, sorters);
    } else {
      matcher.search(shards.segments(), sorters);
    }
  }

  /** It reads no score, but the statistics lead it to the digests that ranked searches use. */
  private Matcher unscoredMatcher() throws IOException {
    return matcher(
        all,
        new WordConditions(words, all)
            .wanted(new Bm25(all.reader(), words, Bm25.measure(all, words))));
  }

  /** Matches what meets these conditions and the filter, and has no unwanted word. */
  private Matcher matcher(ShardSet shards, List<Condition> wanted) throws IOException {
    List<Condition> conditions = new ArrayList<>(wanted);
    FilterConditions filters = new FilterConditions(shards, deadline);
    conditions.addAll(filters.of(search.getFilter()));
    conditions.add(filters.unknownText(words));
    conditions.add(new WordConditions(words, shards).unwanted());
    return new Matcher(conditions, deadline);
  }

  private ShardSet some(SortedMap<Integer, SearchView> views) throws IOException {
    return views.size() == all.views().size() ? all : new ShardSet(views, all.cache(), deadline);
  }
}
