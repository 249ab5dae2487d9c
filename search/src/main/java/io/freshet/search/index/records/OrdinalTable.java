package io.freshet.search.index.records;

import static com.google.common.base.Verify.verify;

import com.google.common.math.IntMath;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds ordinals by the hash of their id, which is all that it keeps of an id. One thread adds and
 * removes, and any thread finds the items that its view holds.
 */
final class OrdinalTable {
  /** Open addressing. A slot is the hash followed by the ordinal plus one, or 0 if it is free. */
  private volatile long[] slots = new long[16];

  /** A search goes on past such a slot. */
  private static final long REMOVED = -1;

  private static final int LEAST_SLOTS = 16;

  private int size;

  /** The slots that are not free. */
  private int used;

  /** The first answer other than null that {@code check} gives for an ordinal with this hash. */
  <T> @Nullable T find(int hash, IntFunction<@Nullable T> check) {
    long[] table = slots;
    int mask = table.length - 1;
    for (int at = hash & mask; table[at] != 0; at = (at + 1) & mask) {
      long slot = table[at];
      T found = isOf(slot, hash) ? check.apply((int) slot - 1) : null;
      if (found != null) {
        return found;
      }
    }
    return null;
  }

  private static boolean isOf(long slot, int hash) {
    return (int) (slot >>> 32) == hash && (int) slot > 0;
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
    while (table[at] != 0 && !isOf(table[at], hash)) {
      at = (at + 1) & mask;
    }
    return (int) table[at] - 1;
  }

  long bytes() {
    return (long) Long.BYTES * slots.length;
  }

  void add(int hash, int ordinal) {
    size++;
    if (++used > slots.length / 4 * 3) {
      rebuild();
    }
    insert(slots, slotOf(hash, ordinal));
  }

  void remove(int hash, int ordinal) {
    long[] table = slots;
    int at = hash & (table.length - 1);
    while (table[at] != slotOf(hash, ordinal)) {
      verify(table[at] != 0, "an ordinal is missing from its table");
      at = (at + 1) & (table.length - 1);
    }
    table[at] = REMOVED;
    if (--size < table.length / 16 && table.length > LEAST_SLOTS) {
      rebuild();
    }
  }

  private static long slotOf(int hash, int ordinal) {
    return ((long) hash << 32) | (ordinal + 1);
  }

  /** Makes a table that is at most five eighths full. */
  private void rebuild() {
    long[] rebuilt = new long[Math.max(LEAST_SLOTS, IntMath.ceilingPowerOfTwo(size / 5 * 8 + 8))];
    for (long slot : slots) {
      if (slot != 0 && slot != REMOVED) {
        insert(rebuilt, slot);
      }
    }
    slots = rebuilt;
    used = size;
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
