package io.freshet.search.query.execute.rank;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.freshet.model.Fields;
import io.freshet.model.config.FieldRef;
import io.freshet.search.index.ItemFilter;
import io.freshet.search.index.SearchView;
import io.freshet.search.query.execute.fetch.Cosines;
import io.freshet.search.query.execute.fetch.RecordFetcher;
import io.freshet.search.query.execute.filters.Conditions;
import io.freshet.search.query.execute.segments.Condition;
import io.freshet.search.query.execute.segments.Deadline;
import io.freshet.search.query.execute.segments.MatchCollector;
import io.freshet.search.query.execute.segments.Matcher;
import io.freshet.search.query.execute.segments.Segment;
import io.freshet.search.query.execute.segments.SegmentCache;
import io.freshet.search.query.execute.segments.ShardSet;
import io.freshet.search.query.execute.segments.TopHits;
import io.freshet.search.query.wire.Filter;
import io.freshet.search.query.wire.NearVector;
import io.freshet.search.query.wire.PageCursor;
import io.freshet.search.query.wire.QueryReply;
import io.freshet.search.query.wire.RankedItem;
import io.freshet.search.query.wire.Search;
import io.freshet.search.vector.Boosting;
import io.freshet.search.vector.VectorScan;
import io.freshet.search.vector.VectorScan.Candidate;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the visible items nearest to a vector, and ranks them by their exact cosines, times any
 * boosts, or else by their codes if the search says so.
 */
public final class Neighbours {
  /** With this margin, a node is asked again in about one search in three hundred. */
  private static final double DEVIATIONS = 3;

  private final Search search;
  private final ShardSet shards;
  private final Conditions conditions;
  private final SegmentCache cache;
  private final Deadline deadline;
  private final FieldRef field;
  private final float[] target;
  private final NearVector near;
  private final int wanted;
  private final boolean isFused;
  private final TopHits top;

  /** Null if there are none, or they act on the words. */
  private final @Nullable Boosts boosts;

  /** Of all that were offered, where an explanation or a second stage needs them. */
  private final Table<Integer, Integer, Float> cosines = HashBasedTable.create();

  public Neighbours(Search search, ShardSet shards, Conditions conditions, SegmentCache cache) {
    this.cache = cache;
    this.search = search;
    this.conditions = conditions;
    this.shards = shards;
    this.deadline = shards.deadline();
    this.near = search.getVector();
    this.field = Segment.ref(near.getField());
    this.target = Cosines.valuesOf(near);
    this.wanted = search.getDepth();
    this.isFused = search.getWords().getWantedCount() > 0;
    this.top = new TopHits(wanted, PageCursor.getDefaultInstance(), shards.memory());
    boolean isBoosted = !isFused && search.getBoostsCount() + search.getFilterBoostsCount() > 0;
    this.boosts = isBoosted ? new Boosts(search, shards, conditions.filters) : null;
  }

  public void addTo(QueryReply.Builder reply) throws IOException {
    if (boosts == null) {
      float floor = rank(conditions.allowed(), Boosting.NONE);
      if (floor > Float.NEGATIVE_INFINITY) {
        reply.setLeastCosine(floor);
      }
    } else {
      Boosting.Factors factors = (shard, ordinal) -> boosts.of(view(shard), ordinal);
      for (Boosts.Band band : boosts.bands()) {
        Matcher members = conditions.allowed(band.conditions().toArray(Condition[]::new));
        rank(members, new Boosting(factors, band.ceiling()));
      }
    }
    top.bestFirst().forEach(hit -> reply.addNeighbours(toWire(hit)));
  }

  /** Offers the best of these items, and returns the cosine below which it has not looked. */
  private float rank(Matcher filter, Boosting boosting) throws IOException {
    VectorScan scan = new VectorScan(field, target, wanted, boosting);
    scan.keepCopiesOn(new SketchShelf(cache, deadline));
    if (isFused) {
      // One missed neighbour would shift every later rank, so that pages repeat and skip items.
      scan.missNone();
    }
    shards
        .views()
        .forEach((shard, view) -> {
          deadline.check();
          scan.add(
              shard,
              view.vectors(),
              sections(search.getFilter(), view),
              new Passing(filter, view, shards.segmentsOf(shard)));
        });

    scan.startFrom(top.worstScore());
    if (boosts == null && near.getShown() > 0 && filter.isListed(shards.segments())) {
      double accepted = filter.estimate(shards.segments());
      scan.stayWithin(slots -> reach(accepted / slots));
    }
    if (near.getByCodes()) {
      scan.bestFirst().forEach(this::offerByCode);
    } else {
      offer(scan.bestFirst(), boosting);
    }
    return scan.floor();
  }

  private void offerByCode(Candidate candidate) {
    if (candidate.score() >= top.worstScore()) {
      SearchView view = view(candidate.source());
      int hash = (int) view.hashes().get(candidate.ordinal());
      top.offerScored(candidate.score(), hash, candidate.source(), view, candidate.ordinal());
    }
  }

  private void offer(List<Candidate> candidates, Boosting boosting) {
    // An exact value is in a record, which may be on the disk. The likely ones are read together.
    float likely = candidates.size() < wanted ? -1 : candidates.get(wanted - 1).score();
    List<Supplier<Fields>> values = new ArrayList<>();
    for (int at = 0;
        at < candidates.size() && candidates.get(at).highestScore() >= top.worstScore();
        at++) {
      while (values.size() < Math.min(candidates.size(), at + RecordFetcher.MOST_READS_AHEAD)
          && (values.size() == at || candidates.get(values.size()).highestScore() >= likely)) {
        values.add(request(candidates.get(values.size())));
      }
      deadline.check();
      int shard = candidates.get(at).source();
      int ordinal = candidates.get(at).ordinal();
      SearchView view = view(shard);
      float cosine = Cosines.of(values.get(at).get(), field, target);
      if (search.getExplain() || search.hasRerank()) {
        cosines.put(shard, ordinal, cosine);
      }
      float score = Boosting.score(cosine, boosting.factors().of(shard, ordinal));
      top.offerScored(score, (int) view.hashes().get(ordinal), shard, view, ordinal);
    }
  }

  private RankedItem.Builder toWire(TopHits.Candidate hit) {
    RankedItem.Builder wire = hit.toWire();
    if (search.hasRerank()) {
      RerankInputs.add(search, hit, wire).setCosine(cosineOf(hit));
    }
    if (search.getExplain()) {
      wire.getExplanationBuilder().setCosine(cosineOf(hit));
      if (boosts != null) {
        boosts.explain(hit.view(), hit.ordinal(), wire.getExplanationBuilder());
      }
    }
    return wire;
  }

  private float cosineOf(TopHits.Candidate hit) {
    return requireNonNull(cosines.get(hit.shard(), hit.ordinal()));
  }

  private SearchView view(int shard) {
    return requireNonNull(shards.views().get(shard));
  }

  private Supplier<Fields> request(Candidate candidate) {
    return view(candidate.source())
        .requestValue(candidate.ordinal(), field.group(), Float.BYTES * target.length);
  }

  /** The sections of a view's vectors outside which no item passes a filter. */
  private static long sections(Filter filter, SearchView view) {
    return switch (filter.getKindCase()) {
      case ALL ->
          filter.getAll().getFiltersList().stream()
              .mapToLong(part -> sections(part, view))
              .reduce(-1, (one, other) -> one & other);
      case ANY ->
          filter.getAny().getFiltersList().stream()
              .mapToLong(part -> sections(part, view))
              .reduce(0, (one, other) -> one | other);
      case KEYWORDS ->
          view.vectorSections(
              ItemFilter.keywordIn(
                  Segment.ref(filter.getKeywords().getField()),
                  filter.getKeywords().getValuesList()));
      default -> -1;
    };
  }

  /**
   * How many of this node's vectors, accepted or not, are at most likely to be nearer than the last
   * hit of the merged page. Their count varies by chance, and so does where the page ends.
   *
   * @param accepted the share of the vectors that pass the filter
   */
  private double reach(double accepted) {
    double expected = near.getShown() * near.getShare() / Math.min(1, accepted);
    double variance = expected + expected * expected * Math.max(0, 1 - accepted) / near.getShown();
    return expected + DEVIATIONS * Math.sqrt(variance) + 2;
  }

  /** Accepts the items of one shard that are visible and pass the filter. */
  private record Passing(Matcher filter, SearchView view, List<Segment> segments)
      implements VectorScan.Sieve {
    @Override
    public IntPredicate among(int[] ordinals) throws IOException {
      Set<Integer> accepted = HashSet.newHashSet(ordinals.length);
      filter.searchAmong(view, segments, ordinals, segment -> ordinalsTo(accepted::add, segment));
      return accepted::contains;
    }

    @Override
    public void forEachAccepted(IntConsumer action) throws IOException {
      filter.search(segments, segment -> ordinalsTo(action, segment));
    }

    private static MatchCollector ordinalsTo(IntConsumer action, Segment segment) {
      return (docs, count) -> {
        for (int i = 0; i < count; i++) {
          action.accept(segment.ordinal(docs[i]));
        }
      };
    }

    @Override
    public long mostAccepted() {
      long most = 0;
      for (Segment segment : segments) {
        most += filter.matches(segment).size();
      }
      return most;
    }
  }
}
