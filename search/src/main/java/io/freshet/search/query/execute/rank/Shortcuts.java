package io.freshet.search.query.execute.rank;

import static java.util.Objects.requireNonNull;

import io.freshet.model.config.FieldRef;
import io.freshet.search.index.ItemFilter;
import io.freshet.search.index.SearchView;
import io.freshet.search.index.StoredKeywords;
import io.freshet.search.index.docs.DocBits;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.docs.DocSets;
import io.freshet.search.index.terms.SegmentView;
import io.freshet.search.query.execute.filters.AreaCondition;
import io.freshet.search.query.execute.filters.FilterConditions;
import io.freshet.search.query.execute.segments.Condition;
import io.freshet.search.query.execute.segments.Contenders;
import io.freshet.search.query.execute.segments.MatchCollector;
import io.freshet.search.query.execute.segments.Matcher;
import io.freshet.search.query.execute.segments.Segment;
import io.freshet.search.query.execute.segments.SegmentCache;
import io.freshet.search.query.execute.segments.ShardSet;
import io.freshet.search.query.execute.segments.TopHits;
import io.freshet.search.query.tree.Earth;
import io.freshet.search.query.wire.Boost;
import io.freshet.search.query.wire.Search;
import io.freshet.search.query.wire.SortKey;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Ranks by a field without reading that field of every match. It looks only among the few items
 * that lead by it, which a filter finds, and keeps the result only if no other item could get in.
 */
final class Shortcuts {
  /** One item in so many leads. The filters become bit sets, so there are only two a field. */
  private static final int[] RARITIES = {512, 32};

  /** How many times the page the leading items should hold, for a try to be likely to fill it. */
  private static final int MARGIN = 2;

  /** With fewer matches for each that would be sampled, reading them all is as quick. */
  private static final int LEAST_MATCHES_PER_SAMPLE = 4;

  /** Measuring so many distances costs about as much as trying the circles. */
  private static final int FEWEST_MATCHES_FOR_CIRCLES = 4096;

  private static final double[] METERS_OF_CIRCLES = {
    500, 2e3, 8e3, 32e3, 128e3, 512e3, 2048e3, 8192e3
  };

  private static final long HASHES = 1L << Integer.SIZE;

  /**
   * The leading items.
   *
   * @param nextLead no other item has a better lead in {@link TopHits}
   */
  private record Leaders(ItemFilter filter, long nextLead) {}

  private record EdgesOf(Object segment) {}

  private final Search search;
  private final ShardSet shards;
  private final Matcher matcher;
  private final SegmentCache cache;
  private final Boosts boosts;
  private final Supplier<TopHits> rankings;
  private final BiFunction<Segment, TopHits, MatchCollector> collectors;

  Shortcuts(
      Search search,
      ShardSet shards,
      Matcher matcher,
      SegmentCache cache,
      Boosts boosts,
      Supplier<TopHits> rankings,
      BiFunction<Segment, TopHits, MatchCollector> collectors) {
    this.search = search;
    this.shards = shards;
    this.matcher = matcher;
    this.cache = cache;
    this.boosts = boosts;
    this.rankings = rankings;
    this.collectors = collectors;
  }

  /** The hits of a search that is sorted or has no words; null if every match must be ranked. */
  @Nullable TopHits rank() throws IOException {
    double matches = matcher.estimate(shards.segments());
    SortKey.Kind kind = search.getSortCount() == 0 ? null : search.getSort(0).getKind();
    if (kind == SortKey.Kind.KEYWORD) {
      return search.hasAfter() ? null : rankByKeyword(search.getSort(0), matches);
    }
    if (kind == SortKey.Kind.DISTANCE) {
      return matches < FEWEST_MATCHES_FOR_CIRCLES ? null : rankByDistance(search.getSort(0));
    }
    for (int rarity : RARITIES) {
      boolean fills = matches / rarity >= MARGIN * search.getDepth();
      if (kind != SortKey.Kind.SCORE && fills) {
        Leaders leaders = kind == null ? byBoost(rarity) : byNumber(search.getSort(0), rarity);
        Condition leading = passing(leaders.filter);
        if (shards.segments().stream().allMatch(segment -> leading.in(segment).isListed())) {
          TopHits top = rankAmong(leading);
          if (!top.admits(leaders.nextLead)) {
            return top;
          }
        }
      }
    }
    return null;
  }

  /** Looks in ever wider circles, for as long as their items are few. */
  private @Nullable TopHits rankByDistance(SortKey by) throws IOException {
    for (double meters : METERS_OF_CIRCLES) {
      Condition near =
          new AreaCondition(
              Earth.circle(by.getOrigin(), meters).setField(by.getField()).build(), shards, cache);
      if (!shards.segments().stream().allMatch(segment -> near.in(segment).isListed())) {
        break;
      }
      TopHits top = rankAmong(near);
      if (!top.admits(SortCollector.leadOfDistance(meters, by))) {
        return top;
      }
    }
    return null;
  }

  private Leaders byNumber(SortKey by, int rarity) {
    Edge edge = Edge.of(Segment.ref(by.getField()), by.getDescending(), rarity, shards, cache);
    return new Leaders(edge.beyond(), SortCollector.leadOf(edge.value(), by));
  }

  private Leaders byBoost(int rarity) {
    Boost main =
        search.getBoostsList().stream()
            .max(Comparator.comparingDouble(Boost::getWeight))
            .orElse(null);
    if (main == null) {
      long edge = HASHES / rarity;
      return new Leaders(ItemFilter.hashBelow(edge), TopHits.leadOf(boosts.ceiling(), (int) edge));
    }
    Edge edge = boosts.edgeOf(main, rarity, cache);
    float most = boosts.ceilingWith(main, edge) / Contenders.SLACK;
    return new Leaders(edge.beyond(), TopHits.leadOf(most, 0));
  }

  private @Nullable TopHits rankByKeyword(SortKey by, double matches) throws IOException {
    long items = shards.views().values().stream().mapToLong(SearchView::size).sum();
    double share = MARGIN * search.getDepth() / matches;
    Map.Entry<Double, String> edge = share * items < matches ? keywordEdge(by, share) : null;
    TopHits top =
        edge != null && edge.getKey() * items < matches ? rankUpTo(by, edge.getValue()) : null;
    return top != null && top.last() != null ? top : rankBySample(by, matches, items);
  }

  private Map.@Nullable Entry<Double, String> keywordEdge(SortKey by, double share) {
    StoredKeywords field =
        shards.views().firstEntry().getValue().storedKeywords(Segment.ref(by.getField()));
    SegmentView largest = field == null ? null : field.largestSegment().orElse(null);
    if (largest == null) {
      return null;
    }
    return cache
        .answer(
            new EdgesOf(requireNonNull(largest.dictionary().identity())),
            () -> new KeywordEdges(largest, shards.deadline()),
            KeywordEdges::bytes)
        .covering(share, by.getDescending());
  }

  /**
   * Ranks a sample first. The last of its hits bounds the range in which the true ones lie, and the
   * sample is so large that both steps cost about the same.
   */
  private @Nullable TopHits rankBySample(SortKey by, double matches, long items)
      throws IOException {
    double share = Math.sqrt((double) search.getDepth() * items) / matches;
    if (!(share * LEAST_MATCHES_PER_SAMPLE < 1)) {
      return null;
    }
    TopHits.Candidate last = rankAmong(segment -> sample(segment, share)).last();
    String keyword = last == null ? null : SortCollector.firstKeyword(last.key(), by);
    return keyword == null ? null : rankUpTo(by, keyword);
  }

  private TopHits rankUpTo(SortKey by, String keyword) throws IOException {
    ItemFilter.Bound bound = new ItemFilter.Bound(keyword, /* inclusive= */ true);
    FieldRef field = Segment.ref(by.getField());
    return rankAmong(
        passing(
            by.getDescending()
                ? ItemFilter.keywordRange(field, bound, null)
                : ItemFilter.keywordRange(field, null, bound)));
  }

  /** It is spread over the segment, whose sections may differ in every way. */
  private static DocSet sample(Segment segment, double share) {
    DocBits.Builder sample = new DocBits.Builder();
    for (double doc = 0; doc < segment.maxDoc(); doc += Long.SIZE / share) {
      sample.setWord((int) doc, -1);
    }
    return sample.freeze();
  }

  private Condition passing(ItemFilter filter) {
    return FilterConditions.passing(filter, shards.deadline());
  }

  private TopHits rankAmong(Condition among) throws IOException {
    TopHits top = rankings.get();
    for (Segment segment : shards.segments()) {
      matcher.search(
          segment,
          DocSets.all(List.of(matcher.matches(segment), among.in(segment))),
          () -> collectors.apply(segment, top));
    }
    return top;
  }
}
