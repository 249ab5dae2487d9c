package io.freshet.search.query.execute.rank;

import static java.util.Objects.requireNonNull;

import io.freshet.model.config.FieldRef;
import io.freshet.search.index.IndexFields;
import io.freshet.search.index.SearchView;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.docs.DocSets;
import io.freshet.search.query.execute.filters.FilterConditions;
import io.freshet.search.query.execute.segments.Batch;
import io.freshet.search.query.execute.segments.Condition;
import io.freshet.search.query.execute.segments.Segment;
import io.freshet.search.query.execute.segments.SegmentCache;
import io.freshet.search.query.execute.segments.ShardSet;
import io.freshet.search.query.wire.Boost;
import io.freshet.search.query.wire.Explanation;
import io.freshet.search.query.wire.FilterBoost;
import io.freshet.search.query.wire.Search;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The factor by which an item's own values change its score. It has a ceiling, so a hit whose words
 * score less than the threshold over that ceiling can be skipped unseen.
 */
final class Boosts {
  private static final double LOG_OF_TWO = StrictMath.log(2);

  /** No double is stored as this, and as a long it lies below any {@code min} that is accepted. */
  private static final long ABSENT = Long.MIN_VALUE;

  /** One item in so many leads by a field. */
  private static final int[] RARITIES = {32, 4};

  /** Where the other items reach further, the leading ones are not worth a bit set. */
  private static final float MOST_REACH_OF_THE_OTHERS = 0.85f;

  /**
   * @param passing the docs to which it applies, for each leaf of each view
   */
  private record Factor(
      float value, Condition passes, IdentityHashMap<SearchView, List<DocSet>> passing) {
    DocSet in(Segment segment) {
      return requireNonNull(passing.get(segment.view())).get(segment.leaf());
    }

    void apply(SearchView view, long[] places, float[] products) {
      List<DocSet> leaves = passing.getOrDefault(view, List.of());
      for (int i = 0; i < places.length; i++) {
        if (places[i] >= 0
            && leaves.get(SearchView.leafAt(places[i])).contains(SearchView.docAt(places[i]))) {
          products[i] *= value;
        }
      }
    }
  }

  /** The items that meet these conditions, none of which has a factor above the ceiling. */
  record Band(List<Condition> conditions, float ceiling) {}

  /** The items beyond an {@link Edge} of a boost's field, as for a {@link Lifts.Lift}. */
  private record Leading(Condition items, float without, float beyond) {}

  private final ShardSet shards;
  private @Nullable List<Leading> leading;
  private @Nullable Lifts[] lifts = {};
  private final List<Factor> factors = new ArrayList<>();
  private final float sumOfWeights;
  private final List<Boost> boosts;
  private final long[] values = Batch.ofThisThread().boostValues();
  private final float ceiling;

  Boosts(Search search, ShardSet shards, FilterConditions filters) {
    this.shards = shards;
    boosts = search.getBoostsList();
    double sum = 0;
    for (int i = 0; i < boosts.size(); i++) {
      sum += boosts.get(i).getWeight();
    }
    sumOfWeights = (float) (1 + sum);
    for (FilterBoost boost : search.getFilterBoostsList()) {
      Condition passes = filters.of(boost.getFilter());
      IdentityHashMap<SearchView, List<DocSet>> byLeaf = new IdentityHashMap<>();
      for (Segment segment : shards.segments()) {
        byLeaf.computeIfAbsent(segment.view(), _ -> new ArrayList<>()).add(passes.in(segment));
      }
      factors.add(new Factor(boost.getFactor(), passes, byLeaf));
    }
    ceiling = timesHighest(factors, sumOfWeights);
  }

  /** It multiplies as {@link #read} does, so that no rounding lifts an item above it. */
  private static float timesHighest(List<Factor> factors, float sum) {
    float product = sum;
    for (Factor factor : factors) {
      product *= Math.max(1, factor.value);
    }
    return product;
  }

  /** False if every item's factor is 1. */
  boolean vary() {
    return !boosts.isEmpty() || !factors.isEmpty();
  }

  float ceiling() {
    return ceiling;
  }

  /**
   * Divides all items by the first filter that raises their score. A large factor for a few items
   * then does not keep a search from ruling out the others.
   */
  List<Band> bands() {
    List<Band> bands = new ArrayList<>();
    List<Factor> raising =
        factors.stream()
            .filter(factor -> factor.value > 1)
            .sorted(Comparator.comparingDouble(Factor::value).reversed())
            .toList();
    List<Condition> inNoEarlier = new ArrayList<>();
    List<Factor> possible = new ArrayList<>(factors);
    for (Factor factor : raising) {
      List<Condition> own = new ArrayList<>(inNoEarlier);
      own.add(factor.passes);
      bands.add(new Band(own, timesHighest(possible, sumOfWeights)));
      inNoEarlier.add(segment -> DocSets.not(factor.passes.in(segment)));
      possible.remove(factor);
    }
    bands.add(new Band(inNoEarlier, sumOfWeights));
    return bands;
  }

  /** The ceiling for the items whose value for one of the boosts is not beyond an edge. */
  float ceilingWith(Boost boost, Edge edge) {
    long value = edge.value();
    long peak = boost.getDecays() ? (long) boost.getMin() : Long.MAX_VALUE;
    long best = edge.highest() ? Math.min(value, peak) : Math.max(value, peak);
    return timesHighest(
        factors,
        (float)
            (sumOfWeights - boost.getWeight() * (1 - (best == ABSENT ? 0 : share(boost, best)))));
  }

  /** The items beyond it gain most by one of the boosts. A decay may start before most values. */
  Edge edgeOf(Boost boost, int rarity, SegmentCache cache) {
    FieldRef field = Segment.ref(boost.getField());
    Edge high = Edge.of(field, /* highest= */ true, rarity, shards, cache);
    Edge low =
        boost.getDecays() ? Edge.of(field, /* highest= */ false, rarity, shards, cache) : high;
    return ceilingWith(boost, low) < ceilingWith(boost, high) ? low : high;
  }

  float of(SearchView view, int ordinal) {
    float[] product = new float[1];
    read(view, new int[] {ordinal}, 1, product);
    return product[0];
  }

  void read(SearchView view, int[] ordinals, int count, float[] products) {
    readSums(view, ordinals, count, products);
    if (!factors.isEmpty() && count > 0) {
      long[] places = view.places(Arrays.copyOf(ordinals, count));
      factors.forEach(factor -> factor.apply(view, places, products));
    }
  }

  /** As {@link #read}, for docs of a segment, with room for their ordinals. */
  void read(Segment segment, int[] docs, int count, int[] ordinals, float[] products) {
    segment.ordinals(docs, boosts.isEmpty() ? 0 : count, ordinals);
    readSums(segment.view(), ordinals, count, products);
    applyFactors(segment, docs, count, products);
  }

  /** What its filters and the items that lead by its fields say of a segment's docs. */
  Lifts liftsIn(Segment segment, SegmentCache cache) {
    lifts = lifts.length == 0 ? new Lifts[shards.segments().size()] : lifts;
    Lifts known = lifts[segment.number()];
    if (known == null) {
      known = findLifts(segment, cache);
      lifts[segment.number()] = known;
    }
    return known;
  }

  private Lifts findLifts(Segment segment, SegmentCache cache) {
    List<Lifts.Lift> found = new ArrayList<>();
    for (Factor factor : factors) {
      DocSet passing = factor.in(segment);
      found.add(
          factor.value > 1
              ? new Lifts.Lift(passing, 1 / factor.value)
              : new Lifts.Lift(DocSets.not(passing), factor.value));
    }
    // Boosts are added up, so a doc that lacks several loses at least what their product says.
    for (Leading few : leading(cache)) {
      found.add(new Lifts.Lift(few.items.in(segment), few.without, few.beyond));
    }
    found.removeIf(lift -> !lift.docs().isListed());
    return new Lifts(found);
  }

  private List<Leading> leading(SegmentCache cache) {
    if (leading == null) {
      leading = new ArrayList<>();
      for (Boost boost : boosts) {
        addLeading(boost, cache, leading);
      }
    }
    return leading;
  }

  private void addLeading(Boost boost, SegmentCache cache, List<Leading> into) {
    float before = 1;
    for (int rarity : RARITIES) {
      Edge edge = edgeOf(boost, rarity, cache);
      float reach = ceilingWith(boost, edge) / ceiling;
      if (reach <= MOST_REACH_OF_THE_OTHERS && reach < before) {
        Condition items = FilterConditions.passing(edge.beyond(), shards.deadline());
        into.add(new Leading(items, reach / before, reach));
        before = reach;
      }
    }
  }

  private void applyFactors(Segment segment, int[] docs, int count, float[] products) {
    for (int next = 0; next < factors.size(); next++) {
      Factor factor = factors.get(next);
      DocSet passing = factor.in(segment);
      for (int i = 0; i < count; i++) {
        products[i] *= passing.contains(docs[i]) ? factor.value : 1;
      }
    }
  }

  private void readSums(SearchView view, int[] ordinals, int count, float[] sums) {
    Arrays.fill(sums, 0, count, 1);
    for (int i = 0; i < boosts.size() && count > 0; i++) {
      view.numbers(Segment.ref(boosts.get(i).getField())).get(ordinals, count, values);
      add(boosts.get(i), count, sums);
    }
  }

  void explain(SearchView view, int ordinal, Explanation.Builder into) {
    int[] ordinals = {ordinal};
    float[] factor = new float[1];
    readSums(view, ordinals, 1, factor);
    into.setBoost(factor[0]);
    for (Boost boost : boosts) {
      factor[0] = 0;
      view.numbers(Segment.ref(boost.getField())).get(ordinals, 1, values);
      add(boost, 1, factor);
      into.addBoostsBuilder().setField(boost.getField()).setScore(factor[0]);
    }
    for (Factor one : factors) {
      factor[0] = 1;
      one.apply(view, view.places(ordinals), factor);
      into.addFilterBoosts(factor[0]);
    }
  }

  private void add(Boost boost, int count, float[] sums) {
    for (int i = 0; i < count; i++) {
      if (values[i] != ABSENT) {
        sums[i] += (float) (boost.getWeight() * share(boost, values[i]));
      }
    }
  }

  private static double share(Boost boost, long stored) {
    double value = boost.getIsDouble() ? IndexFields.toDouble(stored) : (double) stored;
    if (boost.getDecays()) {
      return StrictMath.exp(-LOG_OF_TWO * Math.abs(value - boost.getMin()) / boost.getSpan());
    }
    double spans = Math.max(0, value - boost.getMin()) / boost.getSpan();
    return boost.getSaturates() ? 1 - 1 / (1 + spans) : Math.min(1, spans);
  }
}
