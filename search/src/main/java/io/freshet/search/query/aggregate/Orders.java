package io.freshet.search.query.aggregate;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.freshet.search.query.wire.Aggregation;
import io.freshet.search.query.wire.BucketOrder;
import io.freshet.search.query.wire.Tally;
import io.freshet.search.query.wire.TallyBucket;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleBiFunction;
import java.util.function.ToLongFunction;

/** The order of an aggregation's buckets. Nodes choose by it, and so does the gateway. */
final class Orders {
  private static final BucketOrder COMMONEST = BucketOrder.newBuilder().setDescending(true).build();
  private static final BucketOrder BY_KEY =
      BucketOrder.newBuilder().setBy(BucketOrder.By.KEY).build();

  static final Comparator<TallyBucket> KEYS =
      Comparator.comparingLong(TallyBucket::getNumber)
          .thenComparing(
              TallyBucket::getKeywordBytes, ByteString.unsignedLexicographicalComparator());

  private Orders() {}

  static boolean readsInner(Aggregation aggregation) {
    return aggregation.getOrderList().stream().anyMatch(order -> order.getPathCount() > 0);
  }

  static boolean isCommonestFirst(Aggregation aggregation) {
    List<BucketOrder> order = aggregation.getOrderList();
    return order.equals(List.of(COMMONEST)) || order.equals(List.of(COMMONEST, BY_KEY));
  }

  static boolean startsWithCommonest(Aggregation aggregation) {
    return aggregation.getOrderCount() > 0 && aggregation.getOrder(0).equals(COMMONEST);
  }

  static boolean isByKey(Aggregation aggregation) {
    return aggregation.getOrderCount() == 0
        || aggregation.getOrder(0).getBy() == BucketOrder.By.KEY;
  }

  static Comparator<TallyBucket> of(Aggregation aggregation) {
    Map<BucketOrder, IdentityHashMap<TallyBucket, Double>> known = new HashMap<>();
    return of(
        aggregation,
        TallyBucket::getCount,
        KEYS,
        (bucket, order) ->
            known
                .computeIfAbsent(order, _ -> new IdentityHashMap<>())
                .computeIfAbsent(bucket, _ -> figure(aggregation, bucket, order, 0)));
  }

  /**
   * @param figures gives NaN for a bucket without the figure, which comes last in either direction
   */
  static <B> Comparator<B> of(
      Aggregation aggregation,
      ToLongFunction<B> counts,
      Comparator<B> keys,
      ToDoubleBiFunction<B, BucketOrder> figures) {
    Comparator<B> all = keys;
    for (BucketOrder order : aggregation.getOrderList().reversed()) {
      int sign = order.getDescending() ? -1 : 1;
      Comparator<B> own;
      if (order.getPathCount() > 0) {
        own = Comparator.comparingDouble(bucket -> sign * figures.applyAsDouble(bucket, order));
      } else if (order.getBy() == BucketOrder.By.KEY) {
        own = order.getDescending() ? keys.reversed() : keys;
      } else {
        own = Comparator.comparingLong(bucket -> sign * counts.applyAsLong(bucket));
      }
      all = own.thenComparing(all);
    }
    return all;
  }

  private static double figure(Aggregation outer, TallyBucket bucket, BucketOrder order, int step) {
    if (step == order.getPathCount()) {
      return (double) bucket.getCount();
    }
    String name = order.getPath(step);
    Aggregation inner = Tallies.named(outer.getInnerList(), name);
    Tally tally = Tallies.named(bucket, name);
    if (order.getBy() == BucketOrder.By.COUNT || step < order.getPathCount() - 1) {
      TallyBucket first =
          Iterables.getFirst(tally.getBucketsList(), TallyBucket.getDefaultInstance());
      return figure(inner, first, order, step + 1);
    }
    return Summary.figure(inner, tally.getFigures(), order.getBy());
  }
}
