package io.freshet.search.index.records;

import static com.google.common.base.Verify.verify;

import io.freshet.search.index.column.Column;
import io.freshet.search.index.column.ItemMemory;
import io.freshet.search.index.column.Longs;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds ordinals by the hash of their id, which is all that it keeps of an id. One thread adds and
 * removes, and any thread finds the items that its view holds. It is in many parts, so that growing
 * never copies much at once.
 */
final class OrdinalTable {
  private static final int PARTS = 1 << 10;

  /** A search goes on past such a slot. */
  private static final long REMOVED = -1;

  private static final int LEAST_SLOTS = 4;

  /** A shard's hashes all start alike. */
  private static final int SPREAD = 0x9E3779B1;

  private final ItemMemory memory;

  /** Open addressing. A slot is the hash followed by the ordinal plus one, or 0 if it is free. */
  private final AtomicLongArray parts = new AtomicLongArray(PARTS);

  private final int[] sizes = new int[PARTS];

  /** By part, the slots that are not free. */
  private final int[] used = new int[PARTS];

  OrdinalTable(ItemMemory memory) {
    this.memory = memory;
  }

  /** The first answer other than null that {@code check} gives for an ordinal with this hash. */
  <T> @Nullable T find(int hash, IntFunction<@Nullable T> check) {
    while (true) {
      long epoch = memory.epoch();
      long table = parts.get(partOf(hash));
      for (int at = start(table, hash); ; at = after(table, at)) {
        long slot = Longs.get(table, at);
        if (!memory.isStill(epoch)) {
          break;
        }
        T found = isOf(slot, hash) ? check.apply((int) slot - 1) : null;
        if (found != null || slot == 0) {
          return found;
        }
      }
    }
  }

  private static int partOf(int hash) {
    return hash & (PARTS - 1);
  }

  private static int start(long table, int hash) {
    return startIn(Longs.length(table), hash);
  }

  private static int startIn(int length, int hash) {
    return (int) ((Integer.toUnsignedLong(hash * SPREAD) * length) >>> Integer.SIZE);
  }

  private static int after(long table, int at) {
    return at + 1 == Longs.length(table) ? 0 : at + 1;
  }

  private static boolean isOf(long slot, int hash) {
    return (int) (slot >>> 32) == hash && (int) slot > 0;
  }

  /** Reads the slot at which a search starts. */
  long touch(int hash) {
    long table = parts.getPlain(partOf(hash));
    return Longs.get(table, start(table, hash));
  }

  /** The first ordinal with this hash, or -1. */
  int guess(int hash) {
    long table = parts.getPlain(partOf(hash));
    for (int at = start(table, hash); ; at = after(table, at)) {
      long slot = Longs.get(table, at);
      if (slot == 0 || isOf(slot, hash)) {
        return (int) slot - 1;
      }
    }
  }

  /**
   * Fills an empty table. It sorts the items by part first, and then makes each part within the
   * processor's cache, since adding them one by one would miss that each time.
   *
   * @param hashes by ordinal
   */
  void fill(Column hashes, BitSet leftOut) {
    hashes.forEachStretch((first, values, count) -> {
      for (int i = 0; i < count; i++) {
        sizes[partOf((int) values[i])] += leftOut.get(first + i) ? 0 : 1;
      }
    });
    long[][] slots = new long[PARTS][];
    Arrays.setAll(slots, part -> new long[sizes[part]]);
    hashes.forEachStretch((first, values, count) -> {
      for (int i = 0; i < count; i++) {
        int part = partOf((int) values[i]);
        if (!leftOut.get(first + i)) {
          slots[part][used[part]++] = slotOf((int) values[i], first + i);
        }
      }
    });
    for (int part = 0; part < PARTS; part++) {
      parts.set(part, sizes[part] == 0 ? Longs.EMPTY : partWith(slots[part]));
    }
  }

  private long partWith(long[] slots) {
    long[] table = new long[lengthFor(slots.length)];
    for (long slot : slots) {
      int at = startIn(table.length, (int) (slot >>> 32));
      while (table[at] != 0) {
        at = at + 1 == table.length ? 0 : at + 1;
      }
      table[at] = slot;
    }
    long part = memory.allocate(table.length);
    Longs.write(part, table, table.length);
    return part;
  }

  /** Such a part is at most four sevenths full. */
  private static int lengthFor(int size) {
    return size * 7 / 4 + LEAST_SLOTS;
  }

  void add(int hash, int ordinal) {
    int part = partOf(hash);
    sizes[part]++;
    if (++used[part] > Longs.length(parts.get(part)) * 3 / 4) {
      rebuild(part);
    }
    insert(parts.get(part), slotOf(hash, ordinal));
  }

  void remove(int hash, int ordinal) {
    int part = partOf(hash);
    long table = parts.get(part);
    int at = start(table, hash);
    while (Longs.get(table, at) != slotOf(hash, ordinal)) {
      verify(Longs.get(table, at) != 0, "an ordinal is missing from its table");
      at = after(table, at);
    }
    Longs.set(table, at, REMOVED);
    if (--sizes[part] < Longs.length(table) / 16) {
      rebuild(part);
    }
  }

  private static long slotOf(int hash, int ordinal) {
    return ((long) hash << 32) | (ordinal + 1);
  }

  private void rebuild(int part) {
    long old = parts.get(part);
    long rebuilt = memory.allocate(lengthFor(sizes[part]));
    for (int at = 0; at < Longs.length(old); at++) {
      long slot = Longs.get(old, at);
      if (slot != 0 && slot != REMOVED) {
        insert(rebuilt, slot);
      }
    }
    parts.set(part, rebuilt);
    memory.free(old);
    used[part] = sizes[part];
  }

  private static void insert(long table, long slot) {
    int at = start(table, (int) (slot >>> 32));
    while (Longs.get(table, at) != 0) {
      at = after(table, at);
    }
    Longs.set(table, at, slot);
  }
}
