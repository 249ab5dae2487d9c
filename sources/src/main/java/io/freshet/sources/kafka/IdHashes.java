package io.freshet.sources.kafka;

import com.google.common.hash.Hashing;
import io.freshet.model.ItemId;
import java.util.Arrays;

/**
 * A set of ids in at most 32 MiB, as hashes. It covers a range of hashes, and gives up the upper
 * half of that whenever it is full.
 */
final class IdHashes {
  /** Above every hash. */
  static final long END = 1L << 62;

  private static final int MAX_IDS = 4 << 20;

  private final long first;
  private final int capacity;
  private long last = END - 1;
  private long[] hashes = new long[16];
  private int count;
  private boolean sorted;

  IdHashes(long first) {
    this(first, MAX_IDS);
  }

  IdHashes(long first, int capacity) {
    this.first = first;
    this.capacity = capacity;
  }

  long last() {
    return last;
  }

  void add(ItemId id) {
    if (count == hashes.length) {
      makeRoom();
    }
    if (covers(id)) {
      hashes[count++] = hash(id);
      sorted = false;
    }
  }

  boolean covers(ItemId id) {
    long hash = hash(id);
    return first <= hash && hash <= last;
  }

  boolean contains(ItemId id) {
    sort();
    return Arrays.binarySearch(hashes, 0, count, hash(id)) >= 0;
  }

  private void makeRoom() {
    sort();
    if (count > hashes.length / 2 && hashes.length < capacity) {
      hashes = Arrays.copyOf(hashes, Math.min(2 * hashes.length, capacity));
    } else if (count > hashes.length / 4 * 3) {
      count /= 2;
      last = hashes[count - 1];
    }
  }

  /** Also drops repeats. */
  private void sort() {
    if (sorted) {
      return;
    }
    Arrays.sort(hashes, 0, count);
    int distinct = 0;
    for (int i = 0; i < count; i++) {
      if (distinct == 0 || hashes[i] != hashes[distinct - 1]) {
        hashes[distinct++] = hashes[i];
      }
    }
    count = distinct;
    sorted = true;
  }

  private static long hash(ItemId id) {
    return Hashing.farmHashFingerprint64().hashBytes(id.utf8()).asLong() >>> 2;
  }
}
