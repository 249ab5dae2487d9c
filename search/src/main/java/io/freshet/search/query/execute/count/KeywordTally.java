package io.freshet.search.query.execute.count;

import static java.util.Objects.requireNonNull;

import io.freshet.search.index.KeywordReader;
import io.freshet.search.index.docs.DocBits;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.query.execute.segments.Batch;
import io.freshet.search.query.execute.segments.Deadline;
import io.freshet.search.query.execute.segments.MatchCollector;
import io.freshet.search.query.execute.segments.Ordinals;
import io.freshet.search.query.execute.segments.Segment;
import io.freshet.search.query.execute.segments.SegmentCache;
import io.freshet.search.query.wire.Facet;
import io.freshet.search.query.wire.FacetCounts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Counts keywords by their numbers in each shard, and looks at the text of only the frequent ones.
 */
final class KeywordTally implements Counts.Tally {
  /** With fewer matches, reading each one's keywords costs less than passing over all. */
  private static final int MOST_ITEMS_PER_MATCH_IN_A_PASS = 32;

  /** A list of so many takes less room than a bit for each of a large shard's items. */
  private static final int MOST_MATCHES_LISTED = 8192;

  /** With fewer in a window, reading each one's keywords costs less than finding the window's. */
  private static final int LEAST_MATCHES_IN_A_WINDOW = 16;

  /** Where more of a window's docs match, the others are fewer to count. */
  private static final int MOST_MATCHES_COUNTED = (int) (0.55 * DocSet.WINDOW);

  /** About the share of counting all docs that their totals spare a search. */
  private static final double SHARE_SPARED_BY_TOTALS = 0.5;

  private static final int OFFERED_AT_ONCE = 128;

  private record Window(Object era, int base) {}

  private record Totals(List<Object> windows) {}

  private record Counted(KeywordReader keywords, KeywordCounts counts) {}

  private final Facet facet;
  private final SegmentCache cache;
  private final Deadline deadline;
  private final FrequentKeywords frequent;
  private final Map<Integer, ShardCounts> shards = new LinkedHashMap<>();

  KeywordTally(Facet facet, SegmentCache cache, Deadline deadline, FrequentKeywords frequent) {
    this.cache = cache;
    this.frequent = frequent;
    this.deadline = deadline;
    this.facet = facet;
  }

  private final class ShardCounts {
    final KeywordReader keywords;
    final long[] countsOfFew;

    // The ordinals of the matches whose keywords are still to be read.
    final IntsRefBuilder firstMatches = new IntsRefBuilder();
    final BitSet matches = new BitSet();

    final KeywordCounts counts = new KeywordCounts();

    ShardCounts(KeywordReader keywords) {
      this.keywords = keywords;
      countsOfFew = new long[keywords.fewValues()];
    }

    void add(Segment segment, DocBits docs) {
      KeywordReader.Era era =
          segment.contents().dictionary().identity() == null ? null : keywords.era();
      int[] sizes = docs.sizesByWindow();
      List<WindowKeywords> crowded = new ArrayList<>();
      DocBits changedDocs = era == null ? null : keywords.changedDocs(era, segment.leaf());
      for (int window = 0; window < sizes.length; window++) {
        int base = window * DocSet.WINDOW;
        WindowKeywords listed =
            era == null || sizes[window] < LEAST_MATCHES_IN_A_WINDOW
                ? null
                : listed(segment, base, sizes[window], era);
        if (listed == null || era == null) {
          docs.forEachIn(base, doc -> readLater(segment.ordinal(doc)));
        } else if (sizes[window] > MOST_MATCHES_COUNTED) {
          crowded.add(listed);
        } else {
          listed.add(select(listed, segment, docs, era, changedDocs), counts);
        }
      }
      if (era != null && !crowded.isEmpty()) {
        addCrowded(crowded, segment, docs, era, changedDocs);
      }
    }

    private void readLater(int ordinal) {
      if (firstMatches.length() < MOST_MATCHES_LISTED) {
        firstMatches.append(ordinal);
      } else {
        matches.set(ordinal);
      }
    }

    private @Nullable WindowKeywords listed(
        Segment segment, int base, int matching, KeywordReader.Era era) {
      WindowKeywords listed =
          cache.onceItPays(
              requireNonNull(segment.contents().dictionary().identity()),
              new Window(era.key(), base),
              (double) matching / Math.min(DocSet.WINDOW, segment.maxDoc() - base),
              () -> new WindowKeywords(segment, base, keywords, era.changed(), deadline),
              WindowKeywords::bytes);
      makeRoomFor(listed == null ? 0 : listed.numberLimit);
      return listed;
    }

    private long[] select(
        WindowKeywords listed,
        Segment segment,
        DocBits docs,
        KeywordReader.Era era,
        @Nullable DocBits changedDocs) {
      long[] window = Batch.ofThisThread().window();
      listed.select(segment, docs, era.changed(), changedDocs, window, this::readLater);
      return window;
    }

    /** Starts from the totals of these windows, if the same ones are often crowded together. */
    private void addCrowded(
        List<WindowKeywords> windows,
        Segment segment,
        DocBits docs,
        KeywordReader.Era era,
        @Nullable DocBits changedDocs) {
      int[] totals =
          counts.limit() > windows.size() * DocSet.WINDOW
              ? null
              : cache.onceItPays(
                  era.key(),
                  new Totals(windows.stream().map(window -> window.identity).toList()),
                  SHARE_SPARED_BY_TOTALS,
                  () -> totals(windows),
                  all -> (long) Integer.BYTES * all.length);
      if (totals == null) {
        windows.forEach(
            listed -> listed.add(select(listed, segment, docs, era, changedDocs), counts));
        return;
      }
      counts.change(sums -> {
        for (int number = 0; number < totals.length; number++) {
          sums[number] += totals[number];
        }
        return sums;
      });
      windows.forEach(
          listed -> listed.subtractOthers(select(listed, segment, docs, era, changedDocs), counts));
    }

    private int[] totals(List<WindowKeywords> windows) {
      KeywordCounts totals = new KeywordCounts();
      totals.growTo(windows.stream().mapToInt(at -> at.numberLimit).max().orElse(0));
      long[] all = new long[DocSet.WINDOW_LONGS];
      Arrays.fill(all, -1);
      for (WindowKeywords listed : windows) {
        deadline.check();
        listed.add(all, totals);
      }
      return totals.toArray();
    }

    private void makeRoomFor(int numberLimit) {
      if (counts.limit() < numberLimit) {
        counts.growTo(Math.max(numberLimit, keywords.numberLimit()));
      }
    }

    Counted finish() throws IOException {
      if ((long) matches.cardinality() * MOST_ITEMS_PER_MATCH_IN_A_PASS > matches.length()) {
        counts.change(sums -> keywords.countAll(matches, sums, deadline::check));
      } else if (!matches.isEmpty()) {
        Ordinals.inBatches(matches, this::count);
      }
      for (int from = 0; from < firstMatches.length(); from += MatchCollector.BATCH) {
        int to = Math.min(firstMatches.length(), from + MatchCollector.BATCH);
        count(Arrays.copyOfRange(firstMatches.ints(), from, to));
      }
      makeRoomFor(keywords.numberLimit());
      if (countsOfFew.length > 0) {
        counts.change(this::addCountsOfFew);
      }
      counts.finish();
      return new Counted(keywords, counts);
    }

    private int[] addCountsOfFew(int[] sums) {
      for (int place = 0; place < countsOfFew.length; place++) {
        sums[keywords.numberOfFew(place)] += (int) countsOfFew[place];
      }
      return sums;
    }

    private void count(int[] ordinals) {
      deadline.check();
      keywords.read(ordinals, ordinals.length);
      int values = ordinals.length == 0 ? 0 : keywords.end(ordinals.length - 1);
      makeRoomFor(keywords.numberLimit());
      counts.add(keywords.numbers(), values);
    }
  }

  @Override
  public @Nullable BitTally byBits(Segment segment) {
    ShardCounts shard = shardOf(segment);
    return shard == null
        ? null
        : BitTally.of(
            shard.countsOfFew,
            new BitTally.Shelf(cache, segment, facet),
            place -> shard.keywords.docsOfFew(place, segment.leaf()));
  }

  @Override
  public void add(Segment segment, DocBits matches) {
    ShardCounts shard = shardOf(segment);
    if (shard != null) {
      shard.add(segment, matches);
    }
  }

  /** Null if the field is newer than the segment's view. */
  private @Nullable ShardCounts shardOf(Segment segment) {
    return shards.computeIfAbsent(
        segment.shard(),
        _ -> {
          KeywordReader keywords = segment.view().keywords(Segment.ref(facet.getField()));
          return keywords == null ? null : new ShardCounts(keywords);
        });
  }

  @Override
  public FacetCounts result() throws IOException {
    List<Counted> all = new ArrayList<>();
    for (ShardCounts shard : shards.values()) {
      all.add(shard.finish());
    }
    long total = facet.getAsksTotal() ? all.stream().mapToLong(one -> one.counts.sum()).sum() : 0;
    Leaders leaders = new Leaders(facet.getDepth() + 1, frequent);
    if (!all.isEmpty() && all.getFirst().counts.hasMoreThan(facet.getDepth())) {
      // One shard's commonest go first, since they lift the least count above most of the others.
      KeywordCounts first = all.getFirst().counts;
      long least = frequent.expectTooMany(first.countOfTheFirst(frequent.shown(), 1));
      leaders.needAtLeast(least);
      offer(all.getFirst(), all, first.countOfTheFirst(facet.getDepth() + 1, least), leaders);
    }
    all.forEach(shard -> offer(shard, all, 1, leaders));
    leaders.passOn();
    all.forEach(shard -> shard.counts.release());
    return frequent.result(total);
  }

  private void offer(Counted shard, List<Counted> all, long leastInShard, Leaders leaders) {
    Counted[] others = all.stream().filter(other -> !other.equals(shard)).toArray(Counted[]::new);
    int[][] known =
        Arrays.stream(others).map(other -> translations(shard, other)).toArray(int[][]::new);
    int[] numbers = Batch.ofThisThread().docs();
    for (int place = 0; place >= 0; ) {
      deadline.check();
      // A keyword that reaches a total has at least an equal share of it in some shard.
      long least = Math.max(leastInShard, Math.ceilDiv(leaders.leastCount(), shards.size()));
      int count = 0;
      while (count < OFFERED_AT_ONCE && (place = shard.counts.nextWith(least, place)) >= 0) {
        numbers[count++] = shard.counts.numberAt(place++);
      }
      shard.keywords.touchLeads(numbers, count);
      for (int i = 0; i < count; i++) {
        leaders.offer(shard.keywords, numbers[i], takeTotal(shard, numbers[i], others, known));
      }
    }
  }

  /**
   * By a keyword's number in one shard, one more than that in another; 0 until it is known. A
   * number never changes, so threads may race.
   */
  private int[] translations(Counted from, Counted to) {
    int length = from.keywords.numberLimit();
    int[] known =
        cache.hasRoomFor((long) Integer.BYTES * length * shards.size() * shards.size())
            ? cache.onceItPays(
                from.keywords.numbering(),
                List.of(to.keywords.numbering(), length),
                1,
                () -> new int[length],
                _ -> (long) Integer.BYTES * length)
            : null;
    return known == null ? new int[0] : known;
  }

  private static long takeTotal(Counted shard, int number, Counted[] others, int[][] known) {
    long total = shard.counts.take(number);
    for (int i = 0; i < others.length; i++) {
      int own = number < known[i].length ? known[i][number] - 1 : -1;
      if (own < 0) {
        own = others[i].keywords.find(shard.keywords.value(number));
        if (number < known[i].length) {
          known[i][number] = own + 1;
        }
      }
      total += others[i].counts.take(own);
    }
    return total;
  }
}
