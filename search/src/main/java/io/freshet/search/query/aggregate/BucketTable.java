package io.freshet.search.query.aggregate;

import java.util.stream.IntStream;

/** Numbers the buckets of one aggregation from 0, by their owners and keys, and counts in them. */
final class BucketTable {
  static final int NONE = -1;

  private static final int MOST_DIRECT = 1 << 16;

  private final Room room;

  // By bucket.
  long[] keys = {};
  long[] counts = {};
  private int[] owners = {};
  private int[] earlier = {};

  /** By owner, one more than its last bucket. */
  private int[] latest = {};

  /** Each is one more than a bucket, or 0. At most half are used. */
  private int[] slots = new int[64];

  private int size;

  /**
   * While the keys lie close together, it has the same as the slots, by the owner and then by so
   * many bits of the key above a base. Otherwise it is empty.
   */
  private int[] direct = {};

  private int keyBits;
  private long base;
  private long lowestKey = Long.MAX_VALUE;
  private long highestKey = Long.MIN_VALUE;
  private boolean areKeysApart;

  BucketTable(Room room) {
    this.room = room;
  }

  int size() {
    return size;
  }

  /** Every owner that has a bucket is below this. */
  int ownerLimit() {
    return latest.length;
  }

  int find(int owner, long key) {
    long place = directPlace(owner, key);
    return (place < direct.length ? direct[(int) place] : slots[slotOf(owner, key)]) - 1;
  }

  private long directPlace(int owner, long key) {
    return (key - base) >>> keyBits == 0 ? (long) owner << keyBits | (key - base) : Long.MAX_VALUE;
  }

  /** Enters the newest bucket. Where it does not fit, the array grows to twice what is needed. */
  private void addDirect(int owner, long key) {
    lowestKey = Math.min(lowestKey, key);
    highestKey = Math.max(highestKey, key);
    if (areKeysApart) {
      return;
    }
    if (directPlace(owner, key) < direct.length) {
      direct[(int) directPlace(owner, key)] = size;
      return;
    }
    long span = highestKey - lowestKey;
    keyBits =
        span < 0 || span > MOST_DIRECT
            ? Integer.SIZE - 1
            : Long.SIZE - Long.numberOfLeadingZeros(span) + 1;
    base = lowestKey - ((1L << keyBits) - span) / 2;
    long length = (long) latest.length << keyBits;
    areKeysApart = length > MOST_DIRECT;
    room.take(Integer.BYTES * ((areKeysApart ? 0 : length) - direct.length));
    direct = new int[areKeysApart ? 0 : (int) length];
    for (int bucket = 0; !areKeysApart && bucket < size; bucket++) {
      direct[(int) directPlace(owners[bucket], keys[bucket])] = bucket + 1;
    }
  }

  private int slotOf(int owner, long key) {
    int mask = slots.length - 1;
    long mixed = (key ^ (key >>> 32)) + 0x632BE59BD9B4E019L * owner;
    int slot = (int) ((mixed * 0x9E3779B97F4A7C15L) >>> Long.numberOfLeadingZeros(mask));
    for (int held = slots[slot] - 1;
        held != NONE && (keys[held] != key || owners[held] != owner);
        held = slots[slot] - 1) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  /**
   * Finds the buckets of a column's keys in [from, to), in a loop that calls nothing.
   *
   * @param ownersOfItems by the place of an item in its batch
   * @param buckets gets them from index 0 on; NONE for one that must be looked for again
   */
  private void findDirectly(int[] ownersOfItems, Column column, int from, int to, int[] buckets) {
    for (int i = from; i < to; i++) {
      long place = directPlace(ownersOfItems[column.items[i]], column.values[i]);
      buckets[i - from] = place < direct.length ? direct[(int) place] - 1 : NONE;
    }
  }

  /** As {@link #find(int, long)} for each key of a column in [from, to). */
  void find(int[] ownersOfItems, Column column, int from, int to, int[] buckets) {
    findDirectly(ownersOfItems, column, from, to, buckets);
    for (int i = from; areKeysApart && i < to; i++) {
      buckets[i - from] = find(ownersOfItems[column.items[i]], column.values[i]);
    }
  }

  /** The same, but it counts each item in its bucket, which it makes if need be. */
  void count(int[] ownersOfItems, Column column, int from, int to, int[] buckets) {
    findDirectly(ownersOfItems, column, from, to, buckets);
    int lowest = 0;
    for (int i = 0; i < to - from; i++) {
      lowest |= buckets[i];
    }
    for (int i = from; lowest < 0 && i < to; i++) {
      buckets[i - from] = count(ownersOfItems[column.items[i]], column.values[i], 0);
    }
    for (int i = 0; i < to - from; i++) {
      counts[buckets[i]]++;
    }
  }

  /** Adds to a bucket's count, and gives the bucket. */
  int count(int owner, long key, long items) {
    int bucket = find(owner, key);
    if (bucket == NONE) {
      bucket = add(owner, key);
    }
    counts[bucket] += items;
    return bucket;
  }

  private int add(int owner, long key) {
    keys = room.grow(keys, size + 1);
    counts = room.grow(counts, size + 1);
    owners = room.grow(owners, size + 1);
    earlier = room.grow(earlier, size + 1);
    latest = room.grow(latest, owner + 1);
    keys[size] = key;
    owners[size] = owner;
    earlier[size] = latest[owner] - 1;
    latest[owner] = size + 1;
    slots[slotOf(owner, key)] = size + 1;
    if (2 * ++size > slots.length) {
      room.take((long) Integer.BYTES * slots.length);
      slots = new int[2 * slots.length];
      for (int bucket = 0; bucket < size; bucket++) {
        slots[slotOf(owners[bucket], keys[bucket])] = bucket + 1;
      }
    }
    addDirect(owner, key);
    return size - 1;
  }

  IntStream bucketsOf(int owner) {
    int last = owner < latest.length ? latest[owner] - 1 : NONE;
    return IntStream.iterate(last, bucket -> bucket != NONE, bucket -> earlier[bucket]);
  }
}
