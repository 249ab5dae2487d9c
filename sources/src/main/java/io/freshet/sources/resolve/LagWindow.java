package io.freshet.sources.resolve;

import com.google.common.collect.Iterables;
import io.freshet.model.Cell;
import io.freshet.sources.support.Task;
import io.freshet.staging.Staging;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Tells whether a lookup's copy may still lack what staging knows. A withdrawal and a correction
 * downwards raise no version, so only time shows that a reply is from after them.
 */
final class LagWindow {
  private final Staging staging;
  private final long lagNanos;

  /** By shard, a moment by which each of a few sequences had been applied. */
  private final Map<Integer, NavigableMap<Long, Long>> seenAt = new HashMap<>();

  LagWindow(Staging staging, Duration longestLag) {
    this.staging = staging;
    lagNanos = longestLag.toNanos();
  }

  /** Whether the cell was surely withdrawn or corrected downwards after a sequence. */
  static boolean isSetBackAfter(long sequence, Cell cell) {
    return setBackAt(cell) > sequence && (cell.isWithdrawn() || cell.writtenAt() > sequence);
  }

  /** The sequence by which the cell was withdrawn or corrected downwards; 0 if it is neither. */
  private static long setBackAt(Cell cell) {
    if (cell.isWithdrawn()) {
      return cell.marks().withdrawnAt();
    }
    return cell.marks().replaced().isEmpty() ? 0 : cell.changedAt();
  }

  /** Whether a reply that was asked for at that moment may be from before the cell was set back. */
  boolean mayPredate(long askedAtNanos, int shard, Cell cell) throws InterruptedException {
    long sequence = setBackAt(cell);
    if (sequence == 0 || lagNanos == 0 || askedAtNanos - firstSeen(shard, sequence) >= lagNanos) {
      return false;
    }
    Duration age = Task.await(staging.age(shard, sequence)).orElse(Duration.ZERO);
    return age.toNanos() - (System.nanoTime() - askedAtNanos) < lagNanos;
  }

  private synchronized long firstSeen(int shard, long sequence) {
    long now = System.nanoTime();
    NavigableMap<Long, Long> moments = seenAt.computeIfAbsent(shard, _ -> new TreeMap<>());
    while (moments.size() > 1 && now - Iterables.get(moments.values(), 1) > 2 * lagNanos) {
      moments.pollFirstEntry();
    }
    Map.Entry<Long, Long> later = moments.ceilingEntry(sequence);
    return later != null ? later.getValue() : moments.computeIfAbsent(sequence, _ -> now);
  }
}
