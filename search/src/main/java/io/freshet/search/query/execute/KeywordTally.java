package io.freshet.search.query.execute;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.freshet.search.index.ItemFilter;
import io.freshet.search.index.KeywordReader;
import io.freshet.search.index.docs.DocBits;
import io.freshet.search.query.wire.Facet;
import io.freshet.search.query.wire.FacetCounts;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRefBuilder;
import org.apache.lucene.util.LongHeap;

/**
 * Counts keywords by their numbers in each shard, and looks at the text of only the frequent ones.
 */
final class KeywordTally implements Counts.Tally {
  /** With fewer matches, reading each one's keywords costs less than passing over all. */
  private static final int MOST_ITEMS_PER_MATCH_IN_A_PASS = 32;

  private final Facet facet;
  private final Deadline deadline;
  private final FrequentKeywords frequent;
  private final Map<Integer, ShardCounts> shards = new LinkedHashMap<>();

  KeywordTally(Facet facet, Deadline deadline, FrequentKeywords frequent) {
    this.frequent = frequent;
    this.deadline = deadline;
    this.facet = facet;
  }

  private final class ShardCounts {
    final KeywordReader keywords;
    final long[] countsOfFew;
    final BitTally byBits;

    /** The ordinals of the matches that were not counted by bits. */
    final BitSet matches = new BitSet();

    /** The numbers that were counted. */
    final IntsRefBuilder seen = new IntsRefBuilder();

    int[] counts = {};

    ShardCounts(KeywordReader keywords) {
      this.keywords = keywords;
      List<ItemFilter> buckets =
          Lists.transform(
              keywords.fewValues(),
              value -> ItemFilter.keywordIn(Segment.ref(facet.getField()), List.of(value)));
      countsOfFew = new long[buckets.size()];
      byBits = new BitTally(buckets, countsOfFew, deadline);
    }

    void add(Segment segment, DocBits docs) {
      if (countsOfFew.length == 0 || !byBits.count(segment, docs)) {
        docs.forEach(doc -> matches.set(segment.ordinal(doc)));
      }
    }

    void finish() throws IOException {
      if ((long) matches.cardinality() * MOST_ITEMS_PER_MATCH_IN_A_PASS > matches.length()) {
        counts = keywords.countAll(matches, deadline::check);
        IntStream.range(0, counts.length)
            .filter(number -> counts[number] > 0)
            .forEach(seen::append);
      } else {
        Ordinals.inBatches(matches, this::count);
      }
      for (int place = 0; place < countsOfFew.length; place++) {
        if (countsOfFew[place] > 0) {
          count(keywords.numberOfFew(place), (int) countsOfFew[place]);
        }
      }
    }

    private void count(int number, int times) {
      if (counts[number] == 0) {
        seen.append(number);
      }
      counts[number] += times;
    }

    private void count(int[] ordinals) {
      deadline.check();
      keywords.read(ordinals, ordinals.length);
      int values = ordinals.length == 0 ? 0 : keywords.end(ordinals.length - 1);
      if (counts.length < keywords.numberLimit()) {
        counts = Arrays.copyOf(counts, keywords.numberLimit());
      }
      for (int i = 0; i < values; i++) {
        count(keywords.number(i), 1);
      }
    }

    /** What so many of its keywords reach, or all of them. */
    long countOfTheFirst(int keywords) {
      LongHeap highest = new LongHeap(keywords);
      for (int i = 0; i < seen.length(); i++) {
        highest.insertWithOverflow(counts[seen.intAt(i)]);
      }
      return highest.size() == 0 ? 0 : highest.top();
    }

    /** Gives a keyword's count, and leaves 0 in its place. */
    int take(BytesRef keyword) {
      int number = keywords.find(keyword);
      if (number < 0 || number >= counts.length) {
        return 0;
      }
      int count = counts[number];
      counts[number] = 0;
      return count;
    }
  }

  @Override
  public void add(Segment segment, DocBits matches) {
    if (!shards.containsKey(segment.shard())) {
      KeywordReader keywords = segment.view().keywords(Segment.ref(facet.getField()));
      if (keywords == null) {
        return;
      }
      shards.put(segment.shard(), new ShardCounts(keywords));
    }
    requireNonNull(shards.get(segment.shard())).add(segment, matches);
  }

  @Override
  public FacetCounts result() throws IOException {
    for (ShardCounts shard : shards.values()) {
      shard.finish();
    }
    // One shard's commonest go first, since they lift the least count above most of the others.
    shards.values().stream()
        .findFirst()
        .ifPresent(first -> offer(first, first.countOfTheFirst(facet.getDepth() + 1)));
    shards.values().forEach(shard -> offer(shard, 0));
    return frequent.result();
  }

  private void offer(ShardCounts shard, long leastInShard) {
    for (int i = 0; i < shard.seen.length(); i++) {
      if (i % MatchCollector.BATCH == 0) {
        deadline.check();
      }
      int number = shard.seen.intAt(i);
      long count = shard.counts[number];
      // A keyword that reaches a total has at least an equal share of it in some shard.
      if (count >= leastInShard && count * shards.size() >= frequent.least()) {
        BytesRef keyword = shard.keywords.value(number);
        frequent.offer(keyword, takeTotal(keyword));
      }
    }
  }

  private long takeTotal(BytesRef keyword) {
    long total = 0;
    for (ShardCounts shard : shards.values()) {
      total += shard.take(keyword);
    }
    return total;
  }
}
