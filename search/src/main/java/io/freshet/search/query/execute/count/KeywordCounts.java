package io.freshet.search.query.execute.count;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.apache.lucene.util.LongHeap;

/** One shard's finished counts of keywords, by their numbers. Most are 0 or too low to matter. */
final class KeywordCounts {
  /** The counts of one cache line. */
  private static final int BLOCK = 16;

  /** A thread keeps at most so many counts for its next search. */
  private static final int MOST_SPARE = 1 << 18;

  /** Arrays of zeros, the latest first. New ones would be most of a search's garbage. */
  private static final ThreadLocal<Deque<int[]>> SPARE = ThreadLocal.withInitial(ArrayDeque::new);

  private final int[] counts;

  /** For each block, a number that none of its counts exceeds. */
  private final int[] ceilings;

  /** Takes the array over. */
  KeywordCounts(int[] counts) {
    this.counts = counts;
    ceilings = new int[Math.ceilDiv(counts.length, BLOCK)];
    int whole = counts.length / BLOCK;
    for (int block = 0; block < whole; block++) {
      int any = 0;
      for (int i = 0; i < BLOCK; i++) {
        any |= counts[block * BLOCK + i];
      }
      ceilings[block] = any;
    }
    Arrays.fill(ceilings, whole, ceilings.length, Integer.MAX_VALUE);
  }

  /** An array to count in. */
  static int[] zeros(int length) {
    Deque<int[]> spare = SPARE.get();
    for (int[] one : spare) {
      if (one.length == length) {
        spare.remove(one);
        return one;
      }
    }
    return new int[length];
  }

  /** Leaves its array to a later search. It must not be used after this. */
  void release() {
    if (counts.length > BLOCK * BLOCK && counts.length <= MOST_SPARE) {
      Arrays.fill(counts, 0);
      Deque<int[]> spare = SPARE.get();
      spare.addFirst(counts);
      while (spare.stream().mapToInt(one -> one.length).sum() > MOST_SPARE) {
        spare.removeLast();
      }
    }
  }

  long sum() {
    return Arrays.stream(counts).asLongStream().sum();
  }

  /** The first number from this one on that has at least a count, or -1. */
  int nextWith(long least, int from) {
    for (int block = from / BLOCK; block < ceilings.length; block++) {
      if (ceilings[block] >= least) {
        int end = Math.min(counts.length, (block + 1) * BLOCK);
        for (int number = Math.max(from, block * BLOCK); number < end; number++) {
          if (counts[number] >= least) {
            return number;
          }
        }
      }
    }
    return -1;
  }

  boolean hasMoreThan(int keywords) {
    int at = nextWith(1, 0);
    for (int seen = 0; at >= 0 && seen < keywords; seen++) {
      at = nextWith(1, at + 1);
    }
    return at >= 0;
  }

  /**
   * What so many of those keywords reach that have at least a count; that count if they are fewer.
   */
  long countOfTheFirst(int keywords, long atLeast) {
    LongHeap highest = new LongHeap(keywords);
    long least = atLeast;
    for (int at = nextWith(least, 0); at >= 0; at = nextWith(least, at + 1)) {
      highest.insertWithOverflow(counts[at]);
      least = highest.size() < keywords ? atLeast : highest.top() + 1;
    }
    return highest.size() < keywords ? atLeast : highest.top();
  }

  /** Gives a keyword's count, and leaves 0 in its place. */
  int take(int number) {
    if (number < 0 || number >= counts.length) {
      return 0;
    }
    int count = counts[number];
    counts[number] = 0;
    return count;
  }
}
