package io.freshet.search.query.aggregate;

import io.freshet.search.query.wire.Aggregation;
import io.freshet.search.query.wire.Filter;
import io.freshet.search.query.wire.Tally;
import io.freshet.search.query.wire.TallyBucket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.FixedBitSet;

/**
 * Works out a search's aggregations on one node. At the top, and below filters there, the items of
 * a bucket are a set of their own. Below other buckets, {@link Collector}s sort them out in a few
 * passes over all.
 */
public final class Aggregator {
  private final Room room;

  private Aggregator(Matches matches) {
    room = new Room(matches);
  }

  public static TallyBucket run(List<Aggregation> aggregations, Matches matches) {
    return TallyBucket.newBuilder()
        .addAllInner(new Aggregator(matches).tallies(aggregations, matches))
        .build();
  }

  private List<Tally> tallies(List<Aggregation> aggregations, Matches matches) {
    List<Tally> tallies = new ArrayList<>();
    List<Collector> collectors = new ArrayList<>();
    for (Aggregation aggregation : aggregations) {
      if (aggregation.hasByFilter()) {
        tallies.add(byFilter(aggregation, matches));
      }
    }
    for (Aggregation aggregation : aggregations) {
      if (!aggregation.hasByFilter()) {
        collectors.add(Buckets.atTheTop(aggregation, matches, room));
      }
    }
    passOver(matches, collectors);
    collectors.forEach(collector -> tallies.add(collector.tally(0)));
    room.endWork();
    return tallies;
  }

  private Tally byFilter(Aggregation aggregation, Matches matches) {
    Matches among = aggregation.getByFilter().getIgnoresQuery() ? matches.withoutQuery() : matches;
    Tally.Builder tally = Tally.newBuilder().setName(aggregation.getName()).setParts(1);
    for (Filter filter : aggregation.getByFilter().getFiltersList()) {
      Matches passing = filter.equals(Filter.getDefaultInstance()) ? among : among.passing(filter);
      room.takeForAnswer(Room.MESSAGE_BYTES);
      int place = tally.getBucketsCount();
      tally
          .addBucketsBuilder()
          .setNumber(place)
          .setCount(passing.count())
          .addAllInner(tallies(aggregation.getInnerList(), passing));
    }
    return tally.build();
  }

  private void passOver(Matches matches, List<Collector> collectors) {
    List<Collector> open = new ArrayList<>(collectors);
    Map<Integer, FixedBitSet> byShard = new HashMap<>();
    int[] ordinals = new int[Collector.BATCH];
    int[] owners = new int[Collector.BATCH];
    open.removeIf(Collector::isDone);
    while (!open.isEmpty()) {
      for (int shard : matches.views().keySet()) {
        long[] words =
            byShard.computeIfAbsent(shard, _ -> counted(matches.ordinals(shard))).getBits();
        open.forEach(collector -> collector.enter(matches, shard));
        for (int next = 0; next < words.length; ) {
          int count = 0;
          for (; next < words.length && count <= Collector.BATCH - Long.SIZE; next++) {
            for (long word = words[next]; word != 0; word &= word - 1) {
              ordinals[count++] = next * Long.SIZE + Long.numberOfTrailingZeros(word);
            }
          }
          matches.checkTime();
          for (Collector collector : count == 0 ? List.<Collector>of() : open) {
            collector.collect(ordinals, owners, count);
          }
        }
      }
      open.forEach(Collector::endPass);
      open.removeIf(Collector::isDone);
    }
  }

  private FixedBitSet counted(FixedBitSet bits) {
    room.take(bits.ramBytesUsed());
    return bits;
  }
}
