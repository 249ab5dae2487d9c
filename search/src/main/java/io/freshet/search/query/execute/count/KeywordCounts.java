package io.freshet.search.query.execute.count;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.function.UnaryOperator;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.LongHeap;

/**
 * One shard's counts of keywords, by their numbers. Most are 0 or too low to matter. While few
 * keywords have been met it lists them, so that a search with few matches never passes over all.
 *
 * <p>It is added to, finished, read and released, in that order. A keyword's <em>place</em> is its
 * index in the list, or its number if there is no list.
 */
final class KeywordCounts {
  private static final VarHandle CHAR =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  /** The counts of one cache line. */
  private static final int BLOCK = 16;

  /** Passing over so many counts costs as much as keeping one keyword in the list. */
  private static final int COUNTS_PER_LISTED = 12;

  /** A thread keeps at most so many counts for its next search. */
  private static final int MOST_SPARE = 1 << 18;

  /** Arrays of zeros, the latest first. New ones would be most of a search's garbage. */
  private static final ThreadLocal<Deque<int[]>> SPARE = ThreadLocal.withInitial(ArrayDeque::new);

  private int[] counts = {};

  /**
   * While set, the first {@link #listed} of the list are all the numbers with a count, each once.
   */
  private boolean isListed = true;

  private int[] list = {};
  private int listed;

  /** Without a list: for each block, a number that none of its counts exceeds. */
  private int[] ceilings = {};

  /** Keeps the compiler from dropping reads that are made only to fill the cache. */
  @SuppressWarnings("unused")
  private int touched;

  /** Every number that it can count is below this. */
  int limit() {
    return counts.length;
  }

  void growTo(int limit) {
    if (counts.length < limit) {
      int[] before = counts;
      counts = zeros(limit);
      System.arraycopy(before, 0, counts, 0, before.length);
    }
  }

  private static int[] zeros(int length) {
    Deque<int[]> spare = SPARE.get();
    for (int[] one : spare) {
      if (one.length == length) {
        spare.remove(one);
        return one;
      }
    }
    return new int[length];
  }

  /** Gives up the list if so many more would make it long. */
  void expect(int more) {
    if (isListed && (long) (listed + more) * COUNTS_PER_LISTED > counts.length) {
      isListed = false;
      // Read in order, the counts reach the cache far sooner than as they are needed.
      int sum = 0;
      for (int number = 0; number < counts.length; number += BLOCK) {
        sum += counts[number];
      }
      touched = sum;
    }
  }

  /** Whether it goes on listing, with room for so many more. */
  private boolean lists(int more) {
    expect(more);
    if (isListed) {
      list = ArrayUtil.grow(list, listed + more);
    }
    return isListed;
  }

  /** Counts the first so many of these numbers. */
  void add(int[] numbers, int count) {
    int[] sums = counts;
    if (!lists(count)) {
      for (int i = 0; i < count; i++) {
        sums[numbers[i]]++;
      }
      return;
    }
    int size = listed;
    for (int i = 0; i < count; i++) {
      list[size] = numbers[i];
      size += (sums[numbers[i]]++ - 1) >>> (Integer.SIZE - 1);
    }
    listed = size;
  }

  /**
   * Adds a step to the counts of some packed numbers.
   *
   * @param width the bytes of each, which are those of a char or of an int
   */
  void add(byte[] numbers, int from, int to, int width, int step) {
    int[] sums = counts;
    isListed &= step == 1;
    if (lists((to - from) / width)) {
      int size = listed;
      for (int at = from; at < to; at += width) {
        int number =
            width == Character.BYTES ? (char) CHAR.get(numbers, at) : (int) INT.get(numbers, at);
        list[size] = number;
        size += (sums[number]++ - 1) >>> (Integer.SIZE - 1);
      }
      listed = size;
    } else if (width == Character.BYTES) {
      for (int at = from; at < to; at += Character.BYTES) {
        sums[(char) CHAR.get(numbers, at)] += step;
      }
    } else {
      for (int at = from; at < to; at += Integer.BYTES) {
        sums[(int) INT.get(numbers, at)] += step;
      }
    }
  }

  /**
   * Has the counts changed in any other way.
   *
   * @param change is given them by number, and returns that array or a longer one
   */
  void change(UnaryOperator<int[]> change) {
    isListed = false;
    counts = change.apply(counts);
  }

  /** By number. The array is its own until it is released. */
  int[] toArray() {
    return counts;
  }

  void finish() {
    if (isListed) {
      return;
    }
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

  /** Leaves its array to a later search. It must not be used after this. */
  void release() {
    if (counts.length > BLOCK * BLOCK && counts.length <= MOST_SPARE) {
      if (isListed) {
        for (int place = 0; place < listed; place++) {
          counts[list[place]] = 0;
        }
      } else {
        Arrays.fill(counts, 0);
      }
      Deque<int[]> spare = SPARE.get();
      int room = MOST_SPARE - counts.length;
      for (int[] one : spare) {
        room -= one.length;
      }
      while (room < 0) {
        room += spare.removeLast().length;
      }
      spare.addFirst(counts);
    }
  }

  long sum() {
    return isListed
        ? Arrays.stream(list, 0, listed).mapToLong(number -> counts[number]).sum()
        : Arrays.stream(counts).asLongStream().sum();
  }

  int numberAt(int place) {
    return isListed ? list[place] : place;
  }

  /** The first place from this one on that has at least a count, or -1. */
  int nextWith(long least, int from) {
    if (isListed) {
      for (int place = from; place < listed; place++) {
        if (counts[list[place]] >= least) {
          return place;
        }
      }
      return -1;
    }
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

  /** Before any count is taken. */
  boolean hasMoreThan(int keywords) {
    if (isListed) {
      return listed > keywords;
    }
    int seen = 0;
    for (int number = 0; number < counts.length && seen <= keywords; number++) {
      seen += -counts[number] >>> (Integer.SIZE - 1);
    }
    return seen > keywords;
  }

  /**
   * What so many of those keywords reach that have at least a count; that count if they are fewer.
   */
  long countOfTheFirst(int keywords, long atLeast) {
    LongHeap highest = new LongHeap(keywords);
    long least = atLeast;
    for (int at = nextWith(least, 0); at >= 0; at = nextWith(least, at + 1)) {
      highest.insertWithOverflow(counts[numberAt(at)]);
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
