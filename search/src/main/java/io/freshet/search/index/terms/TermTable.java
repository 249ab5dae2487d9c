package io.freshet.search.index.terms;

import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * The terms and postings of one field of an overlay, in two flat arrays that cost the collector
 * nothing. One thread adds. Others read the documents that were complete when their view was
 * opened, whose postings never change.
 *
 * <p>Each term has a block in the pool: one int of state, its {@link TermKeys key}, and room for a
 * power of two of postings. The state is the low bits of the last doc followed by the count of
 * postings. A full block is copied to one of twice the size, and its state becomes the complement
 * of the new address. A posting is one int, the doc followed by the frequency, and one more if the
 * field has positions.
 */
final class TermTable {
  private static final int DOC_BITS = 17;
  static final int MAX_DOCS = 1 << DOC_BITS;
  static final int FREQUENCY_BITS = Integer.SIZE - DOC_BITS;
  static final int MAX_FREQUENCY = (1 << FREQUENCY_BITS) - 1;
  static final int COUNT_MASK = 2 * MAX_DOCS - 1;
  private static final int FIRST_ROOM = 2;

  /** Ints in a posting. */
  final int stride;

  /** Open addressing. A slot is the term's hash followed by its block's address, or 0. */
  private volatile long[] slots;

  private volatile int[] pool;

  /** Address 0 stays empty, and stands for a term that is not there. */
  private int used = 1;

  /** The first block of each term, in the order in which the terms came. */
  private int[] firstBlocks = {};

  private int terms;
  private long postings;

  /** Keeps the compiler from dropping reads that are made only to fill the cache. */
  @SuppressWarnings("unused")
  private long touched;

  /** Starts at the size that the same field reached in the previous overlay. */
  TermTable(boolean positions, @Nullable TermTable previous) {
    stride = positions ? 2 : 1;
    slots = new long[previous == null ? 16 : Integer.highestOneBit(previous.terms + 4) * 4];
    pool = new int[previous == null ? 64 : previous.used + previous.used / 8];
  }

  /**
   * Reads what adding these terms will read. The reads of one loop do not depend on each other, so
   * their cache misses overlap; made one term at a time, they would take most of the time.
   */
  void prefetch(int[] hashes, int count) {
    long[] table = slots;
    int[] blocks = pool;
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += table[hashes[i] & (table.length - 1)];
    }
    for (int i = 0; i < count; i++) {
      sum += blocks[(int) table[hashes[i] & (table.length - 1)]];
    }
    touched = sum;
  }

  /**
   * Adds an occurrence.
   *
   * @return 0 if it is the doc's first, and otherwise the address of the doc's posting
   */
  int add(int[] keys, int at, int hash, int doc, int position) {
    long[] table = slots;
    int slot = slotOf(table, keys, at, hash);
    int block = (int) table[slot];
    int state = pool[block];
    int count = state & COUNT_MASK;
    int header = 1 + TermKeys.size(keys[at]);
    int last = block + header + (count - 1) * stride;
    int docTag = (doc << (DOC_BITS + 1)) & Integer.MAX_VALUE;
    // The tag spares a read of the last posting, which is seldom in the cache.
    if (count > 0 && state - count == docTag && pool[last] >>> FREQUENCY_BITS == doc) {
      pool[last] += (pool[last] & MAX_FREQUENCY) < MAX_FREQUENCY ? 1 : 0;
      return last;
    }
    boolean moves = count == 0 || (count >= FIRST_ROOM && Integer.bitCount(count) == 1);
    int target = moves ? allocate(header + Math.max(FIRST_ROOM, 2 * count) * stride) : block;
    int[] blocks = pool;
    if (count == 0) {
      System.arraycopy(keys, at, blocks, target + 1, header - 1);
    } else if (moves) {
      System.arraycopy(blocks, block, blocks, target, header + count * stride);
    }
    int posting = target + header + count * stride;
    blocks[posting] = (doc << FREQUENCY_BITS) | 1;
    if (stride == 2) {
      blocks[posting + 1] = position;
    }
    VarHandle.storeStoreFence();
    blocks[target] = docTag | (count + 1);
    postings++;
    if (moves) {
      VarHandle.storeStoreFence();
      table[slot] = ((long) hash << 32) | target;
      if (count == 0) {
        listTerm(target);
      } else {
        blocks[block] = ~target;
      }
    }
    return 0;
  }

  /** The term's slot, or the free one where it belongs. */
  private int slotOf(long[] table, int[] keys, int at, int hash) {
    for (int slot = hash & (table.length - 1); ; slot = (slot + 1) & (table.length - 1)) {
      long held = table[slot];
      VarHandle.loadLoadFence();
      if (held == 0
          || ((int) (held >>> 32) == hash
              && TermKeys.compare(pool, (int) held + 1, keys, at) == 0)) {
        return slot;
      }
    }
  }

  private int allocate(int ints) {
    if (ints > pool.length - used) {
      pool = Arrays.copyOf(pool, Math.addExact(used + ints, used / 2));
    }
    used += ints;
    return used - ints;
  }

  private void listTerm(int block) {
    firstBlocks = ArrayUtil.grow(firstBlocks, terms + 1);
    firstBlocks[terms++] = block;
    if (terms > slots.length / 2) {
      long[] grown = new long[2 * slots.length];
      for (long held : slots) {
        int slot = (int) (held >>> 32) & (grown.length - 1);
        while (held != 0 && grown[slot] != 0) {
          slot = (slot + 1) & (grown.length - 1);
        }
        grown[slot] |= held;
      }
      slots = grown;
    }
  }

  /** The address of the term's block, or 0. Any thread may call. */
  int find(int[] key) {
    long[] table = slots;
    long held = table[slotOf(table, key, 0, TermKeys.hash(key, 0))];
    VarHandle.loadLoadFence();
    // The writer may have given the free slot to another term meanwhile.
    return held != 0 && TermKeys.compare(pool, (int) held + 1, key, 0) == 0 ? (int) held : 0;
  }

  /** Holds every block whose address was read before this call. */
  int[] pool() {
    return pool;
  }

  /** The terms so far: the first {@code count} of these blocks. */
  record Listing(int[] blocks, int count) {}

  Listing listing() {
    return new Listing(firstBlocks, terms);
  }

  long postings() {
    return postings;
  }

  long bytes() {
    return (long) Integer.BYTES * used + 4L * Long.BYTES * terms;
  }
}
