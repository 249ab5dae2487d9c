package io.freshet.control;

import io.freshet.control.wire.Split;
import io.freshet.model.Fence;
import java.util.Comparator;
import java.util.List;

/**
 * Which shard holds which hashes, and which came from which. It is immutable.
 *
 * <p>A split gives the upper half of a shard's range to a new shard with the next number. So
 * numbers have no gaps, a child's is above its parent's, and they say nothing about the order of
 * the ranges.
 */
public final class Sharding {
  private final List<Placement> placements;
  private final List<Placement> serving;
  private final int[] firstHashes;
  private final int[] numbers;
  private final int[] lastHashes;
  private final int[] splits;
  private final long[] lastSeals;

  /**
   * @param placements by number, and those that serve first
   */
  public Sharding(List<Placement> placements) {
    this.placements = placements;
    serving = placements.stream().takeWhile(Placement::serves).toList();
    List<Placement> byHash =
        serving.stream()
            .sorted(Comparator.comparing(Placement::firstHash, Integer::compareUnsigned))
            .toList();
    firstHashes = byHash.stream().mapToInt(Placement::firstHash).toArray();
    numbers = byHash.stream().mapToInt(Placement::shard).toArray();
    lastHashes = new int[numbers.length];
    splits = new int[placements.size()];
    lastSeals = new long[placements.size()];
    for (int at = 0; at < numbers.length; at++) {
      lastHashes[numbers[at]] = at + 1 < numbers.length ? firstHashes[at + 1] - 1 : -1;
      Split split = byHash.get(at).split();
      if (split != null) {
        splits[split.getParent()]++;
        lastSeals[split.getParent()] = Math.max(lastSeals[split.getParent()], split.getSealedAt());
      }
    }
  }

  public List<Placement> placements() {
    return placements;
  }

  List<Placement> serving() {
    return serving;
  }

  public int shardOf(int hash) {
    int low = 0;
    int high = firstHashes.length - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (Integer.compareUnsigned(firstHashes[middle], hash) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return numbers[low];
  }

  int lastHash(int shard) {
    return lastHashes[shard];
  }

  /**
   * How many children of a shard serve. A request carries it, to show which range its sender means.
   */
  public int splitsOf(int shard) {
    return shard >= 0 && shard < splits.length ? splits[shard] : 0;
  }

  /** A shard's sequence when it was last split; 0 if it never was. */
  public long lastSealOf(int shard) {
    return lastSeals[shard];
  }

  /**
   * What a fence that was taken over all the shards of its time means for a shard of today: its own
   * sequence, or else that of the shard that held its items then. A child's later changes have
   * sequences above those.
   */
  public long sequenceOf(Fence fence, int shard) {
    Split split = placements.get(shard).split();
    return split == null || fence.sequences().containsKey(shard)
        ? fence.sequence(shard)
        : Math.min(split.getSealedAt(), sequenceOf(fence, split.getParent()));
  }

  /** Whether a fence names exactly the shards that served at some time. */
  public boolean isWhole(Fence fence) {
    int count = fence.sequences().size();
    return count > 0
        && fence.sequences().lastKey() == count - 1
        && count <= serving.size()
        && (count == serving.size() || serving.get(count).split() != null);
  }

  /**
   * Whether a fence names a shard that is being filled, so that this map is about to be replaced.
   */
  public boolean isBehind(Fence fence) {
    return !fence.sequences().subMap(serving.size(), placements.size()).isEmpty();
  }
}
