package io.freshet.sources.kafka.client;

import io.freshet.sources.support.Activity;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Tells records that fail their checksum on the broker's disk from those damaged on the way. */
public final class Damage {
  /** The client has no type for this failure. */
  private static final Pattern INVALID =
      Pattern.compile("Record (?:batch )?for partition (\\S+) at offset (\\d+) is invalid");

  private static final int TRIES = 3;

  /** A batch of records, by its first offset. */
  public record Spot(TopicPartition partition, long offset) {}

  private final Map<Spot, Integer> failures = new HashMap<>();

  /** Null if the failure is of another kind. */
  public static @Nullable Spot spotOf(KafkaException failure, Set<TopicPartition> partitions) {
    Matcher invalid = INVALID.matcher(Activity.describe(failure));
    if (!invalid.find()) {
      return null;
    }
    return partitions.stream()
        .filter(partition -> partition.toString().equals(invalid.group(1)))
        .map(partition -> new Spot(partition, Long.parseLong(invalid.group(2))))
        .findFirst()
        .orElse(null);
  }

  /** Counts a failure, and says whether it has come too often to be the network's. */
  public boolean isLasting(Spot spot) {
    failures.keySet().removeIf(old -> old.partition.equals(spot.partition) && !old.equals(spot));
    return failures.merge(spot, 1, Integer::sum) >= TRIES;
  }
}
