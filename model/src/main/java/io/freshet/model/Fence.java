package io.freshet.model;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * A sequence for each of some shards: a write's token, a bulk job's as-of fence, or the cut. As
 * text it is {@code shard.sequence} pairs joined by {@code _}.
 */
public record Fence(SortedMap<Integer, Long> sequences) {
  public static final Fence NONE = new Fence(new TreeMap<>());

  public Fence {
    sequences = com.google.common.collect.ImmutableSortedMap.copyOf(sequences);
  }

  public static Fence of(int shard, long sequence) {
    return new Fence(new TreeMap<>(Map.of(shard, sequence)));
  }

  /** Reads one fence, or the merge of several that were joined by {@code _}. */
  public static Fence parse(String text) {
    SortedMap<Integer, Long> sequences = new TreeMap<>();
    for (String pair : text.split("_", -1)) {
      if (!pair.matches("[0-9]{1,9}\\.[0-9]{1,18}")) {
        throw new InvalidInputException(
            "'"
                + com.google.common.base.Ascii.truncate(text, 60, "...")
                + "' is not a token or a fence that Freshet gave out");
      }
      int dot = pair.indexOf('.');
      sequences.merge(
          Integer.parseInt(pair.substring(0, dot)),
          Long.parseLong(pair.substring(dot + 1)),
          Math::max);
    }
    return new Fence(sequences);
  }

  /** The shard's sequence; 0 if the fence does not name the shard. */
  public long sequence(int shard) {
    return sequences.getOrDefault(shard, 0L);
  }

  /** The higher sequence of the two, for each shard. */
  public Fence merge(Fence other) {
    SortedMap<Integer, Long> merged = new TreeMap<>(sequences);
    other.sequences.forEach((shard, sequence) -> merged.merge(shard, sequence, Math::max));
    return new Fence(merged);
  }

  /** Whether this is at or past {@code other} in every shard. */
  public boolean covers(Fence other) {
    return other.sequences.entrySet().stream()
        .allMatch(at -> sequence(at.getKey()) >= at.getValue());
  }

  @Override
  public String toString() {
    return sequences.entrySet().stream()
        .map(at -> at.getKey() + "." + at.getValue())
        .collect(Collectors.joining("_"));
  }
}
