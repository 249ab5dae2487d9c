package io.freshet.model;

import com.google.common.base.Ascii;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A sequence for each of some shards: a write's token, or a bulk job's as-of fence. As text it is
 * {@code shard.sequence} pairs joined by {@code _}.
 *
 * <p>Sequences begin again in a restored cluster, so there each pair is {@code
 * epoch-shard.sequence}. The epoch is added and checked where a fence leaves or enters the cluster.
 */
public record Fence(SortedMap<Integer, Long> sequences) {
  public static final Fence NONE = new Fence(new TreeMap<>());

  /** What a cursor of the feed's records ends in, before a number. As a fence it means nothing. */
  public static final String INDEX_MARK = "~i";

  /** What a dated fence ends in, before the milliseconds since 1970 at which it was taken. */
  public static final String DATE_MARK = "@";

  private static final Pattern PAIR =
      Pattern.compile(
          "([0-9a-f]{1,16}-|)([0-9]{1,9})\\.([0-9]{1,18})(?:%s[0-9]{1,18}|%s([0-9]{1,18}))?"
              .formatted(INDEX_MARK, DATE_MARK));

  public Fence {
    sequences = com.google.common.collect.ImmutableSortedMap.copyOf(sequences);
  }

  public static Fence of(int shard, long sequence) {
    return new Fence(new TreeMap<>(Map.of(shard, sequence)));
  }

  /** Reads what {@link #toString()} wrote. */
  public static Fence parse(String text) {
    return parse(text, 0);
  }

  /**
   * Reads one fence, or the merge of several that were joined by {@code _}.
   *
   * @throws InvalidInputException also if it was given out in another epoch
   */
  public static Fence parse(String text, long epoch) {
    SortedMap<Integer, Long> sequences = new TreeMap<>();
    for (String part : text.split("_", -1)) {
      Matcher pair = PAIR.matcher(part);
      if (!pair.matches()) {
        throw refusal(text, "is not a token or a fence that Freshet gave out");
      }
      if (!pair.group(1).equals(prefix(epoch))) {
        throw refusal(
            text,
            "is from another cluster, or from before this one was restored. Take a new token or"
                + " fence, or read the feed again without a cursor");
      }
      sequences.merge(Integer.parseInt(pair.group(2)), Long.parseLong(pair.group(3)), Math::max);
    }
    return new Fence(sequences);
  }

  /** When a fence was taken; 0 if its text does not say. */
  public static long takenAtMillis(String text) {
    return PAIR.matcher(text)
        .results()
        .filter(pair -> pair.group(4) != null)
        .mapToLong(pair -> Long.parseLong(pair.group(4)))
        .min()
        .orElse(0);
  }

  /** What stands before each pair in an epoch. */
  public static String prefix(long epoch) {
    return epoch == 0 ? "" : Long.toHexString(epoch) + "-";
  }

  private static InvalidInputException refusal(String text, String why) {
    return new InvalidInputException("'" + Ascii.truncate(text, 60, "...") + "' " + why);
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
    return toString(0);
  }

  /** The text that users get in an epoch. */
  public String toString(long epoch) {
    String prefix = prefix(epoch);
    StringBuilder text = new StringBuilder();
    sequences.forEach((shard, sequence) -> appendPair(text, prefix, shard, sequence));
    return text.toString();
  }

  static void appendPair(StringBuilder text, String prefix, int shard, long sequence) {
    text.append(text.isEmpty() ? "" : "_")
        .append(prefix)
        .append(shard)
        .append('.')
        .append(sequence);
  }
}
