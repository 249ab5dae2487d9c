package io.freshet.search.query.aggregate;

import com.google.common.collect.Iterables;
import io.freshet.search.query.wire.Aggregation;
import io.freshet.search.query.wire.Figures;
import io.freshet.search.query.wire.Tally;
import io.freshet.search.query.wire.TallyBucket;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Merges the tallies of several nodes or collections. Any grouping gives the same result. */
public final class Tallies {
  private record Key(long number, String keyword) {}

  /** Larger tallies would hold up a node's loop. */
  private static final int MOST_BYTES_ON_THE_LOOP = 256 << 10;

  private Tallies() {}

  /** Whether a node's loop may merge them. */
  public static boolean areSmall(List<TallyBucket> parts) {
    return parts.stream().mapToLong(TallyBucket::getSerializedSize).sum() <= MOST_BYTES_ON_THE_LOOP;
  }

  /** As one, if they are small. */
  public static List<TallyBucket> joined(List<TallyBucket> parts) {
    return parts.size() > 1 && areSmall(parts) ? List.of(merge(parts)) : parts;
  }

  /**
   * @param parts of one bucket, or of whole searches
   */
  public static TallyBucket merge(List<TallyBucket> parts) {
    if (parts.size() <= 1) {
      return Iterables.getFirst(parts, TallyBucket.getDefaultInstance());
    }
    TallyBucket.Builder merged =
        parts.getFirst().toBuilder().clearCount().clearRuledOut().clearInner();
    Map<String, List<Tally>> inner = new TreeMap<>();
    for (TallyBucket part : parts) {
      merged.setCount(merged.getCount() + part.getCount());
      merged.setRuledOut(merged.getRuledOut() + part.getRuledOut());
      for (Tally tally : part.getInnerList()) {
        inner.computeIfAbsent(tally.getName(), _ -> new ArrayList<>()).add(tally);
      }
    }
    inner.forEach((name, same) -> merged.addInner(mergeTallies(name, same)));
    return merged.build();
  }

  private static Tally mergeTallies(String name, List<Tally> parts) {
    Tally.Builder merged = Tally.newBuilder().setName(name);
    Map<Key, List<TallyBucket>> buckets = new LinkedHashMap<>();
    for (Tally part : parts) {
      merged
          .setParts(merged.getParts() + part.getParts())
          .setOthers(merged.getOthers() + part.getOthers())
          .setMostLeftOut(merged.getMostLeftOut() + part.getMostLeftOut());
      if (part.getFigures().getCount() > 0) {
        add(part.getFigures(), merged.getFiguresBuilder());
      }
      for (TallyBucket bucket : part.getBucketsList()) {
        buckets
            .computeIfAbsent(
                new Key(bucket.getNumber(), bucket.getKeyword()), _ -> new ArrayList<>())
            .add(bucket);
      }
    }
    buckets.values().forEach(same -> merged.addBuckets(merge(same)));
    return merged.build();
  }

  private static void add(Figures part, Figures.Builder to) {
    boolean isFirst = to.getCount() == 0;
    to.setCount(to.getCount() + part.getCount())
        .setMin(isFirst ? part.getMin() : Math.min(to.getMin(), part.getMin()))
        .setMax(isFirst ? part.getMax() : Math.max(to.getMax(), part.getMax()));
    Sum.of(to).plus(Sum.of(part)).writeTo(to);
  }

  /** It is empty if the bucket has none of that name. */
  public static Tally named(TallyBucket bucket, String name) {
    for (Tally tally : bucket.getInnerList()) {
      if (tally.getName().equals(name)) {
        return tally;
      }
    }
    return Tally.getDefaultInstance();
  }

  /** It is empty if none has that name. */
  public static Aggregation named(List<Aggregation> aggregations, String name) {
    return aggregations.stream()
        .filter(one -> one.getName().equals(name))
        .findFirst()
        .orElse(Aggregation.getDefaultInstance());
  }
}
