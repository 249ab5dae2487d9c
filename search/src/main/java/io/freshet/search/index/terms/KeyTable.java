package io.freshet.search.index.terms;

import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * An int for each of some {@link Keys}. One thread adds, and any thread finds.
 *
 * <p>Entries lie in the order in which they came. So the commonest words share a few cache lines,
 * and sit in the first slot that is tried.
 */
final class KeyTable {
  static final int ABSENT = Integer.MIN_VALUE;

  /** Open addressing. A slot is an entry's address, or 0. */
  private volatile int[] slots = new int[16];

  /** An entry is a key, with its value in the high half of the first long. */
  private volatile long[] entries = new long[16];

  private int used = 1;
  private int size;

  /** Keeps the compiler from dropping reads that are made only to fill the cache. */
  @SuppressWarnings("unused")
  private long touched;

  /** The key's value, or {@link #ABSENT}. */
  int find(long[] keys, int at, int hash) {
    int[] table = slots;
    for (int slot = hash; ; slot++) {
      int address = table[slot & (table.length - 1)];
      if (address == 0) {
        return ABSENT;
      }
      VarHandle.loadLoadFence();
      long[] held = entries;
      if (Keys.equal(held, address, keys, at)) {
        return (int) (held[address] >> Integer.SIZE);
      }
    }
  }

  /**
   * Reads what finding these keys will read. The reads of one loop do not depend on each other, so
   * their cache misses overlap; made one key at a time, they would take most of the time.
   */
  void prefetch(KeyBatch batch) {
    int[] table = slots;
    long[] held = entries;
    long sum = 0;
    for (int i = 0; i < batch.count; i++) {
      sum += table[batch.hashes[i] & (table.length - 1)];
    }
    for (int i = 0; i < batch.count; i++) {
      sum += held[table[batch.hashes[i] & (table.length - 1)]];
    }
    touched = sum;
  }

  /** Adds a key that is absent, and returns the address of its entry. */
  int add(long[] keys, int at, int value) {
    int longs = Keys.size(Keys.length(keys, at));
    if (longs > entries.length - used) {
      entries = Arrays.copyOf(entries, Math.addExact(used + longs, used / 2));
    }
    long[] held = entries;
    int address = used;
    System.arraycopy(keys, at, held, address, longs);
    held[address] |= (long) value << Integer.SIZE;
    used += longs;
    VarHandle.storeStoreFence();
    if (++size <= slots.length / 2) {
      insert(slots, held, address);
    } else {
      int[] grown = new int[2 * slots.length];
      for (int entry = 1; entry < used; entry += Keys.size(Keys.length(held, entry))) {
        insert(grown, held, entry);
      }
      slots = grown;
    }
    return address;
  }

  private static void insert(int[] table, long[] held, int address) {
    int slot = Keys.hash(held, address);
    while (table[slot & (table.length - 1)] != 0) {
      slot++;
    }
    table[slot & (table.length - 1)] = address;
  }

  /** Holds every entry whose address was read before this call. */
  long[] entries() {
    return entries;
  }

  long bytes() {
    return (long) Long.BYTES * used + (long) Integer.BYTES * slots.length;
  }
}
