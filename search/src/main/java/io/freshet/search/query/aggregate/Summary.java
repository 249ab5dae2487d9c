package io.freshet.search.query.aggregate;

import io.freshet.model.InvalidInputException;
import io.freshet.search.index.IndexFields;
import io.freshet.search.query.wire.Aggregation;
import io.freshet.search.query.wire.BucketOrder;
import io.freshet.search.query.wire.Figures;
import io.freshet.search.query.wire.Tally;
import io.freshet.search.query.wire.TallyBucket;
import io.freshet.search.query.wire.ValueType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/**
 * Makes a merged tally into the one to show: each aggregation in each bucket, with just the buckets
 * that were asked for, in their order.
 */
public final class Summary {
  /** The most buckets in one reply. */
  public static final int MOST_BUCKETS = 65_535;

  /** The most results of aggregations in one reply, counting those in every bucket. */
  private static final int MOST_TALLIES = 2 * MOST_BUCKETS;

  private int buckets;
  private int tallies;

  private Summary() {}

  /**
   * @throws InvalidInputException if it has too many buckets
   */
  public static TallyBucket of(List<Aggregation> aggregations, List<TallyBucket> parts) {
    return new Summary().finish(aggregations, Tallies.merge(parts));
  }

  /** About the heap that a summary takes, until it has been written. */
  public static long bytesOf(TallyBucket summary) {
    long bytes = (long) Room.MESSAGE_BYTES + summary.getKeyword().length();
    for (Tally tally : summary.getInnerList()) {
      bytes +=
          Room.MESSAGE_BYTES
              + tally.getName().length()
              + tally.getBucketsList().stream().mapToLong(Summary::bytesOf).sum();
    }
    return bytes;
  }

  public static boolean isExact(TallyBucket summary) {
    return summary.getInnerList().stream()
        .allMatch(tally ->
            !tally.getIsInexact() && tally.getBucketsList().stream().allMatch(Summary::isExact));
  }

  /** How many items a bucket may lack. */
  public static long errorOf(Tally tally, TallyBucket bucket) {
    return tally.getMostLeftOut() - bucket.getRuledOut();
  }

  /** Of no values, the lowest is infinity, the highest its opposite, and the mean is NaN. */
  public static double figure(Aggregation aggregation, Figures figures, BucketOrder.By which) {
    if (figures.getCount() == 0) {
      return switch (which) {
        case MIN -> Double.POSITIVE_INFINITY;
        case MAX -> Double.NEGATIVE_INFINITY;
        case AVG -> Double.NaN;
        default -> 0;
      };
    }
    return switch (which) {
      case MIN -> numberOf(aggregation, figures.getMin());
      case MAX -> numberOf(aggregation, figures.getMax());
      case SUM -> Sum.of(figures).rounded();
      case AVG -> Sum.of(figures).dividedBy(figures.getCount());
      default -> (double) figures.getCount();
    };
  }

  private static double numberOf(Aggregation aggregation, long encoded) {
    return aggregation.getSource().getType() == ValueType.DOUBLE
        ? IndexFields.toDouble(encoded)
        : (double) encoded;
  }

  private TallyBucket finish(List<Aggregation> aggregations, TallyBucket bucket) {
    if (aggregations.isEmpty()) {
      return bucket;
    }
    TallyBucket.Builder finished = bucket.toBuilder().clearInner();
    for (Aggregation aggregation : aggregations) {
      finished.addInner(finish(aggregation, Tallies.named(bucket, aggregation.getName())));
    }
    return finished.build();
  }

  private Tally finish(Aggregation aggregation, Tally merged) {
    Tally.Builder tally = merged.toBuilder().setName(aggregation.getName()).clearBuckets();
    List<TallyBucket> shown = new ArrayList<>(withEmptyOnes(aggregation, merged.getBucketsList()));
    shown.removeIf(bucket -> bucket.getCount() < aggregation.getLeastCount());
    shown.sort(Orders.of(aggregation));
    if (aggregation.hasByValue()) {
      List<TallyBucket> rest =
          shown.subList(Math.min(shown.size(), aggregation.getByValue().getSize()), shown.size());
      tally.setOthers(merged.getOthers() + rest.stream().mapToLong(TallyBucket::getCount).sum());
      rest.clear();
      tally.setIsInexact(!areTheFirst(aggregation, merged, shown));
    }
    count(shown.size());
    shown.forEach(bucket -> tally.addBuckets(finish(aggregation.getInnerList(), bucket)));
    return tally.build();
  }

  private void count(int more) {
    buckets += more;
    if (buckets > MOST_BUCKETS || ++tallies > MOST_TALLIES) {
      throw tooMany();
    }
  }

  private static InvalidInputException tooMany() {
    return new InvalidInputException(
        "the aggregations have more than %d buckets, or twice as many results within them; choose wider intervals or smaller sizes, or narrow the search"
            .formatted(MOST_BUCKETS));
  }

  /** Whether nothing that a node left out could change the buckets that are shown. */
  private static boolean areTheFirst(
      Aggregation aggregation, Tally merged, List<TallyBucket> shown) {
    if (merged.getMostLeftOut() == 0) {
      return true;
    }
    boolean isFull = shown.size() == aggregation.getByValue().getSize();
    if (isFull
        && (merged.getParts() == 1
            || (Orders.isByKey(aggregation) && aggregation.getLeastCount() <= 1))) {
      return true;
    }
    long needed = isFull ? shown.getLast().getCount() : aggregation.getLeastCount();
    return Orders.startsWithCommonest(aggregation)
        && merged.getMostLeftOut() < needed
        && merged.getBucketsList().stream()
            .allMatch(
                at -> errorOf(merged, at) == 0 || at.getCount() + errorOf(merged, at) < needed);
  }

  private static Collection<TallyBucket> withEmptyOnes(
      Aggregation aggregation, List<TallyBucket> found) {
    if (aggregation.hasByValue() || aggregation.hasFigures() || aggregation.getLeastCount() > 0) {
      return found;
    }
    NavigableMap<Long, TallyBucket> all = new TreeMap<>();
    found.forEach(bucket -> all.put(bucket.getNumber(), bucket));
    LongConsumer fill =
        key -> all.putIfAbsent(key, TallyBucket.newBuilder().setNumber(key).build());
    LongStream.range(
            0,
            aggregation.getByRange().getMinsCount() + aggregation.getByFilter().getFiltersCount())
        .forEach(fill);
    if (aggregation.hasFirstKey()
        && (all.isEmpty()
            ? aggregation.hasLastKey()
            : aggregation.getFirstKey() < all.firstKey())) {
      fill.accept(aggregation.getFirstKey());
    }
    if (aggregation.hasLastKey() && !all.isEmpty() && aggregation.getLastKey() > all.lastKey()) {
      fill.accept(aggregation.getLastKey());
    }
    LongUnaryOperator next =
        aggregation.hasByTime() ? new Periods(aggregation.getByTime())::next : key -> key + 1;
    for (long key = all.isEmpty() ? 0 : all.firstKey(), last = all.isEmpty() ? 0 : all.lastKey();
        key < last;
        key = next.applyAsLong(key)) {
      fill.accept(key);
      if (all.size() > MOST_BUCKETS) {
        throw tooMany();
      }
    }
    return all.values();
  }
}
