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

  /** Few entries are longer. */
  private static final int USUAL_LONGS = 3;

  /** Open addressing. A slot is a key's hash followed by the address of its entry, or 0. */
  private volatile long[] slots = new long[16];

  /** An entry is a key, with its value in the high half of the first long. */
  private volatile long[] entries = new long[16];

  private int used = 1;
  private int size;

  /** Keeps the compiler from dropping reads that are made only to fill the cache. */
  @SuppressWarnings("unused")
  private long touched;

  /** The key's value, or {@link #ABSENT}. */
  int find(long[] keys, int at, int hash) {
    long[] table = slots;
    for (int slot = hash; ; slot++) {
      long held = table[slot & (table.length - 1)];
      if (held == 0) {
        return ABSENT;
      }
      VarHandle.loadLoadFence();
      if ((int) (held >>> Integer.SIZE) == hash && Keys.equal(entries, (int) held, keys, at)) {
        return valueAt((int) held);
      }
    }
  }

  /**
   * Gives the value of each key, or {@link #ABSENT}, which it may also give for one that is there.
   * The reads of one loop do not depend on each other, so their cache misses overlap; made one key
   * at a time, they would take most of the time.
   */
  void findMost(KeyBatch batch, int[] values) {
    long[] table = slots;
    long[] held = entries;
    int mask = table.length - 1;
    long sum = 0;
    for (int i = 0; i < batch.count; i++) {
      sum += table[batch.hashes[i] & mask];
    }
    for (int i = 0; i < batch.count; i++) {
      int slot = batch.hashes[i] & mask;
      while ((int) (table[slot] >>> Integer.SIZE) != batch.hashes[i] && table[slot] != 0) {
        slot = (slot + 1) & mask;
      }
      values[i] = (int) table[slot];
    }
    for (int i = 0; i < batch.count; i++) {
      sum += held[values[i]] + held[Math.min(values[i] + USUAL_LONGS, held.length) - 1];
    }
    touched = sum;
    for (int i = 0; i < batch.count; i++) {
      boolean found = values[i] != 0 && Keys.equal(held, values[i], batch.keys, batch.starts[i]);
      values[i] = found ? (int) (held[values[i]] >> Integer.SIZE) : ABSENT;
    }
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
      long[] grown = new long[2 * slots.length];
      for (int entry = 1; entry < used; entry += Keys.size(Keys.length(held, entry))) {
        insert(grown, held, entry);
      }
      slots = grown;
    }
    return address;
  }

  private static void insert(long[] table, long[] held, int address) {
    int hash = Keys.hash(held, address);
    int slot = hash;
    while (table[slot & (table.length - 1)] != 0) {
      slot++;
    }
    table[slot & (table.length - 1)] = ((long) hash << Integer.SIZE) | address;
  }

  int valueAt(int address) {
    return (int) (entries[address] >> Integer.SIZE);
  }

  /** Holds every entry whose address was read before this call. */
  long[] entries() {
    return entries;
  }

  long bytes() {
    return Long.BYTES * ((long) entries.length + slots.length);
  }
}
