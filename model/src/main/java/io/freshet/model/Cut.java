package io.freshet.model;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The sequence of every shard, in the order of their numbers, at which a query is answered. */
public final class Cut {
  private final long[] sequences;

  private Cut(long[] sequences) {
    this.sequences = sequences;
  }

  public static Cut of(long... sequences) {
    return new Cut(sequences.clone());
  }

  public static Cut of(Collection<Long> sequences) {
    return new Cut(Longs.toArray(sequences));
  }

  public int shards() {
    return sequences.length;
  }

  /** 0 for a shard that a later split has made. */
  public long sequence(int shard) {
    return shard < sequences.length ? sequences[shard] : 0;
  }

  public List<Long> sequences() {
    return Collections.unmodifiableList(Longs.asList(sequences));
  }

  /** How many changes all shards have applied. */
  public long sum() {
    long sum = 0;
    for (long sequence : sequences) {
      sum += sequence;
    }
    return sum;
  }

  public boolean covers(Fence fence) {
    for (var at : fence.sequences().entrySet()) {
      if (sequence(at.getKey()) < at.getValue()) {
        return false;
      }
    }
    return true;
  }

  public Fence toFence() {
    SortedMap<Integer, Long> byShard = new TreeMap<>();
    for (long sequence : sequences) {
      byShard.put(byShard.size(), sequence);
    }
    return new Fence(byShard);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Cut cut && Arrays.equals(sequences, cut.sequences);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(sequences);
  }

  @Override
  public String toString() {
    return toString(0);
  }

  /** The text of the same {@link Fence}. */
  public String toString(long epoch) {
    String prefix = Fence.prefix(epoch);
    StringBuilder text = new StringBuilder(12 * sequences.length);
    for (int shard = 0; shard < sequences.length; shard++) {
      Fence.appendPair(text, prefix, shard, sequences[shard]);
    }
    return text.toString();
  }
}
