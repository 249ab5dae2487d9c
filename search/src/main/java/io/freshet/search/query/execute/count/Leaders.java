package io.freshet.search.query.execute.count;

import io.freshet.search.index.KeywordReader;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.LongHeap;

/**
 * The numbered keywords that may be a facet's most frequent. Their text is read only if they still
 * lead in the end.
 */
final class Leaders {
  private static final int MOST_WAITING = 8192;

  private record Leader(long rank, long count, KeywordReader keywords, int number) {}

  private final int wanted;
  private final FrequentKeywords frequent;
  private final LongHeap highestRanks;
  private final List<Leader> waiting = new ArrayList<>();
  private long leastRank;
  private long floor = 1;

  Leaders(int wanted, FrequentKeywords frequent) {
    this.wanted = wanted;
    this.frequent = frequent;
    this.highestRanks = new LongHeap(wanted);
  }

  void needAtLeast(long count) {
    floor = count;
  }

  /** No keyword with a lower count can lead. */
  long leastCount() {
    return Math.max(floor, FrequentKeywords.countOf(leastRank));
  }

  /** No keyword may be offered twice. */
  void offer(KeywordReader keywords, int number, long count) {
    long rank = count < leastCount() ? -1 : FrequentKeywords.rank(count, keywords.lead(number));
    if (rank >= leastRank) {
      highestRanks.insertWithOverflow(rank);
      leastRank = highestRanks.size() < wanted ? 0 : highestRanks.top();
      waiting.add(new Leader(rank, count, keywords, number));
      if (waiting.size() == MOST_WAITING) {
        passOn();
      }
    }
  }

  /** One shard's texts are read together, so that their cache misses overlap. */
  void passOn() {
    waiting.removeIf(one -> one.rank < leastRank);
    int[] numbers = new int[waiting.size()];
    for (int from = 0, to = 0; from < numbers.length; from = to) {
      KeywordReader keywords = waiting.get(from).keywords;
      for (; to < numbers.length && waiting.get(to).keywords.equals(keywords); to++) {
        numbers[to - from] = waiting.get(to).number;
      }
      BytesRef[] texts = keywords.values(numbers, to - from);
      for (int i = from; i < to; i++) {
        frequent.offer(texts[i - from], waiting.get(i).count);
      }
    }
    waiting.clear();
  }
}
