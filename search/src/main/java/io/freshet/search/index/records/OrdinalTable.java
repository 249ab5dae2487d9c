package io.freshet.search.index.records;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds ordinals by the hash of their id, which is all that it keeps of an id. One thread adds, and
 * any thread finds what was added before its view was opened.
 */
final class OrdinalTable {
  /** Open addressing. A slot is the hash followed by the ordinal plus one, or 0 if it is free. */
  private volatile long[] slots = new long[16];

  private int size;

  /** The first answer other than null that {@code check} gives for an ordinal with this hash. */
  <T> @Nullable T find(int hash, IntFunction<@Nullable T> check) {
    long[] table = slots;
    int mask = table.length - 1;
    for (int at = hash & mask; table[at] != 0; at = (at + 1) & mask) {
      long slot = table[at];
      T found = (int) (slot >>> 32) == hash ? check.apply((int) slot - 1) : null;
      if (found != null) {
        return found;
      }
    }
    return null;
  }

  /** Reads the slot at which a search starts. */
  long touch(int hash) {
    long[] table = slots;
    return table[hash & (table.length - 1)];
  }

  /** The first ordinal with this hash, or -1. */
  int guess(int hash) {
    long[] table = slots;
    int mask = table.length - 1;
    int at = hash & mask;
    while (table[at] != 0 && (int) (table[at] >>> 32) != hash) {
      at = (at + 1) & mask;
    }
    return (int) table[at] - 1;
  }

  long bytes() {
    return (long) Long.BYTES * slots.length;
  }

  void add(int hash, int ordinal) {
    if (++size > slots.length / 4 * 3) {
      long[] grown = new long[2 * slots.length];
      for (long slot : slots) {
        if (slot != 0) {
          insert(grown, slot);
        }
      }
      slots = grown;
    }
    insert(slots, ((long) hash << 32) | (ordinal + 1));
  }

  private static void insert(long[] table, long slot) {
    int mask = table.length - 1;
    int at = (int) (slot >>> 32) & mask;
    while (table[at] != 0) {
      at = (at + 1) & mask;
    }
    table[at] = slot;
  }
}
