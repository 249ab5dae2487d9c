package io.freshet.search.query.aggregate;

import io.freshet.search.query.wire.Aggregation;
import io.freshet.search.query.wire.Search;
import io.freshet.search.query.wire.TallyBucket;
import java.util.List;
import java.util.Optional;

/**
 * Nodes first send only a few more buckets than are shown. That mostly proves which come first.
 * Where it does not, they are asked once more, for as many as a gateway can merge.
 */
public final class SecondRound {
  private static final int MOST_DEPTH = 10_000;

  /** So many buckets of one aggregation may come from all nodes together. */
  private static final int BUCKETS_OF_ALL_NODES = 100_000;

  private SecondRound() {}

  /** The search for just the aggregations, or nothing if another round would not help. */
  public static Optional<Search> after(Search first, List<TallyBucket> parts) {
    if (parts.isEmpty() || !Tallies.areSmall(parts)) {
      return Optional.empty();
    }
    if (parts.stream().noneMatch(SecondRound::leavesOut)
        || Summary.isExact(Summary.of(withoutEmptyOnes(first.getAggregationsList()), parts))) {
      return Optional.empty();
    }
    int nodes = parts.stream().mapToInt(part -> part.getInner(0).getParts()).sum();
    Search.Builder second =
        first.toBuilder().clearDepth().clearCount().clearFacets().clearProofread().clearResume();
    int depth = Math.min(MOST_DEPTH, BUCKETS_OF_ALL_NODES / nodes);
    second.getAggregationsBuilderList().forEach(one -> deepen(one, depth));
    return second.getAggregationsList().equals(first.getAggregationsList())
        ? Optional.empty()
        : Optional.of(second.build());
  }

  private static boolean leavesOut(TallyBucket bucket) {
    return bucket.getInnerList().stream()
        .anyMatch(tally ->
            tally.getMostLeftOut() > 0
                || tally.getBucketsList().stream().anyMatch(SecondRound::leavesOut));
  }

  private static List<Aggregation> withoutEmptyOnes(List<Aggregation> aggregations) {
    return aggregations.stream()
        .map(one ->
            one.toBuilder()
                .setLeastCount(Math.max(1, one.getLeastCount()))
                .clearInner()
                .addAllInner(withoutEmptyOnes(one.getInnerList()))
                .build())
        .toList();
  }

  private static void deepen(Aggregation.Builder aggregation, int depth) {
    if (aggregation.hasByValue()) {
      aggregation
          .getByValueBuilder()
          .setDepth(Math.max(depth, aggregation.getByValue().getDepth()));
    }
    aggregation.getInnerBuilderList().forEach(inner -> deepen(inner, depth));
  }
}
