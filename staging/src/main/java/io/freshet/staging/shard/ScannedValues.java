package io.freshet.staging.shard;

import static java.util.Objects.requireNonNull;

import io.freshet.model.RowKeys;
import io.freshet.runtime.KeyValueStore;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * The large values for a scan that needs many of them. It asks in about the order of their keys, so
 * they are read in ranges, which the disk reads ahead.
 */
final class ScannedValues {
  private static final int FIRST_RANGE_BYTES = 8 << 10;
  private static final int MOST_RANGE_BYTES = 256 << 10;

  private final KeyValueStore.Snapshot snapshot;
  private final Deque<KeyValueStore.Write> ahead = new ArrayDeque<>();
  private int rangeBytes = FIRST_RANGE_BYTES;

  ScannedValues(KeyValueStore.Snapshot snapshot) {
    this.snapshot = snapshot;
  }

  byte[] get(byte[] key) {
    while (!ahead.isEmpty() && Arrays.compareUnsigned(ahead.getFirst().key(), key) < 0) {
      ahead.removeFirst();
    }
    if (ahead.isEmpty()) {
      readFrom(key);
    }
    boolean isNext = !ahead.isEmpty() && Arrays.equals(ahead.getFirst().key(), key);
    return requireNonNull(isNext ? ahead.removeFirst().value() : snapshot.get(key));
  }

  private void readFrom(byte[] first) {
    long[] room = {rangeBytes};
    snapshot.scan(
        first,
        RowKeys.pastLastLargeValue(),
        (key, value) -> {
          ahead.add(new KeyValueStore.Write(key, value));
          room[0] -= key.length + value.length;
          return room[0] > 0;
        });
    rangeBytes = Math.min(4 * rangeBytes, MOST_RANGE_BYTES);
  }
}
