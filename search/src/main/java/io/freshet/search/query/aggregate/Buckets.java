package io.freshet.search.query.aggregate;

import com.google.common.collect.Comparators;
import io.freshet.search.query.wire.Aggregation;
import io.freshet.search.query.wire.ByValue;
import io.freshet.search.query.wire.FacetCounts;
import io.freshet.search.query.wire.Tally;
import io.freshet.search.query.wire.TallyBucket;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.util.BytesRef;

/**
 * Sorts items into buckets, and hands them on to the aggregations within. Buckets by value may be
 * millions. So the first pass only counts them, and later ones hand on just the items of those that
 * will be sent, unless their order needs what is within.
 */
final class Buckets implements Collector {
  private final Aggregation aggregation;
  private final Column keys;
  private final Room room;
  private final BucketTable table;
  private final List<Collector> inner;
  private final boolean choosesFirst;

  /** Those of the inner ones that take part in this pass. */
  private List<Collector> open;

  private boolean isCounted;

  /**
   * If it chooses first: by bucket, one more than its number as an owner, or 0 if it is left out.
   */
  private int[] chosen = {};

  /** What the table lacks, where a facet has filled it. */
  private final Tally.Builder unlisted = Tally.newBuilder();

  private final int[] handedOrdinals = new int[BATCH];
  private final int[] handedOwners = new int[BATCH];

  Buckets(Aggregation aggregation, Column keys, Room room) {
    this.aggregation = aggregation;
    this.keys = keys;
    this.room = room;
    table = new BucketTable(room);
    inner = aggregation.getInnerList().stream().map(one -> Collector.of(one, room)).toList();
    choosesFirst = aggregation.hasByValue() && !Orders.readsInner(aggregation);
    open = choosesFirst ? List.of() : inner;
  }

  /** As {@link Collector#of}, for one owner. A facet finds the commonest keywords far sooner. */
  static Collector atTheTop(Aggregation aggregation, Matches matches, Room room) {
    Collector collector = Collector.of(aggregation, room);
    ByValue choice = aggregation.getByValue();
    if (collector instanceof Buckets buckets
        && buckets.keys instanceof KeywordColumn keywords
        && Orders.isCommonestFirst(aggregation)
        && !(choice.hasInclude()
            || choice.hasExclude()
            || aggregation.getSource().hasLacksValue())) {
      buckets.fill(
          keywords,
          matches.frequentKeywords(aggregation.getSource().getField(), choice.getDepth()));
    }
    return collector;
  }

  private void fill(KeywordColumn keywords, FacetCounts facet) {
    long others = facet.getTotal();
    for (int i = 0; i < facet.getKeywordsCount(); i++) {
      table.count(
          0,
          keywords.numberOf(new BytesRef(facet.getKeywords(i).toByteArray())),
          facet.getCounts(i));
      others -= facet.getCounts(i);
    }
    if (facet.getTruncated()) {
      unlisted.setOthers(others).setMostLeftOut(Math.min(others, facet.getCountsList().getLast()));
    }
    endPass();
  }

  @Override
  public void enter(Matches matches, int shard) {
    keys.enter(matches, shard);
    open.forEach(collector -> collector.enter(matches, shard));
  }

  @Override
  public void collect(int[] ordinals, int[] owners, int count) {
    keys.read(ordinals, count);
    for (int from = 0; from < keys.size; from += BATCH) {
      int to = Math.min(keys.size, from + BATCH);
      if (isCounted) {
        table.find(owners, keys, from, to, handedOwners);
      } else {
        table.count(owners, keys, from, to, handedOwners);
      }
      if (!open.isEmpty()) {
        handOn(ordinals, from, to);
      }
    }
  }

  /** The buckets of these keys are in {@link #handedOwners}. */
  private void handOn(int[] ordinals, int from, int to) {
    int waiting = 0;
    for (int i = from; i < to; i++) {
      int owner = asOwner(handedOwners[i - from]);
      handedOrdinals[waiting] = ordinals[keys.items[i]];
      handedOwners[waiting] = owner;
      waiting += ~owner >>> (Integer.SIZE - 1);
    }
    room.checkTime();
    for (Collector collector : waiting == 0 ? List.<Collector>of() : open) {
      collector.collect(handedOrdinals, handedOwners, waiting);
    }
  }

  private int asOwner(int bucket) {
    return choosesFirst && bucket != BucketTable.NONE ? chosen[bucket] - 1 : bucket;
  }

  @Override
  public void endPass() {
    open.forEach(Collector::endPass);
    if (!isCounted && choosesFirst) {
      choose();
    }
    if (keys instanceof KeywordColumn keywords) {
      keywords.close();
    }
    isCounted = true;
    open = inner.stream().filter(collector -> !collector.isDone()).toList();
  }

  private void choose() {
    chosen = room.grow(chosen, table.size());
    Comparator<Integer> order =
        Orders.of(aggregation, bucket -> table.counts[bucket], this::compareKeys, (_, _) -> 0);
    int depth = aggregation.getByValue().getDepth();
    for (int owner = 0, taken = 0; owner < table.ownerLimit(); owner++) {
      room.checkTime();
      for (int bucket : table.bucketsOf(owner).boxed().collect(Comparators.least(depth, order))) {
        chosen[bucket] = ++taken;
      }
    }
  }

  private int compareKeys(int one, int other) {
    return keys instanceof KeywordColumn keywords
        ? keywords.keyword(table.keys[one]).compareTo(keywords.keyword(table.keys[other]))
        : Long.compare(table.keys[one], table.keys[other]);
  }

  @Override
  public boolean isDone() {
    return isCounted && open.isEmpty();
  }

  @Override
  public Tally tally(int owner) {
    room.takeForAnswer(Room.MESSAGE_BYTES);
    Tally.Builder tally = unlisted.clone().setName(aggregation.getName()).setParts(1);
    List<TallyBucket> sent = new ArrayList<>();
    table
        .bucketsOf(owner)
        .forEach(bucket -> {
          if (asOwner(bucket) == BucketTable.NONE) {
            leaveOut(table.counts[bucket], tally);
          } else {
            sent.add(toWire(bucket));
          }
        });
    if (aggregation.hasByValue() && sent.size() > aggregation.getByValue().getDepth()) {
      sent.sort(Orders.of(aggregation));
      while (sent.size() > aggregation.getByValue().getDepth()) {
        leaveOut(sent.removeLast().getCount(), tally);
      }
    }
    long most = tally.getMostLeftOut();
    sent.forEach(bucket ->
        tally.addBuckets(most == 0 ? bucket : bucket.toBuilder().setRuledOut(most).build()));
    return tally.build();
  }

  private static void leaveOut(long count, Tally.Builder tally) {
    tally
        .setOthers(tally.getOthers() + count)
        .setMostLeftOut(Math.max(tally.getMostLeftOut(), count));
  }

  private TallyBucket toWire(int bucket) {
    TallyBucket.Builder wire = TallyBucket.newBuilder().setCount(table.counts[bucket]);
    if (keys instanceof KeywordColumn keywords) {
      wire.setKeyword(keywords.keyword(table.keys[bucket]).utf8ToString());
    } else {
      wire.setNumber(keys.onTheWire(table.keys[bucket]));
    }
    room.takeForAnswer(Room.MESSAGE_BYTES + wire.getKeyword().length());
    inner.forEach(collector -> wire.addInner(collector.tally(asOwner(bucket))));
    return wire.build();
  }
}
