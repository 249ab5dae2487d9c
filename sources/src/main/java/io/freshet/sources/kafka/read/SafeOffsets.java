package io.freshet.sources.kafka.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.freshet.sources.kafka.decode.KafkaEvent;
import io.freshet.sources.kafka.decode.ReadEvent;
import io.freshet.sources.stream.Reading;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * Keeps each partition's offset before its first event that waits in memory, and lets the other
 * partitions go on. The consumer's thread uses it.
 */
final class SafeOffsets {
  /** Where each fetch began, as long as one of its events may wait. */
  private final Map<TopicPartition, NavigableMap<Long, OffsetAndMetadata>> fetches =
      new HashMap<>();

  void noteFetch(TopicPartition partition, OffsetAndMetadata start) {
    fetches.computeIfAbsent(partition, _ -> new TreeMap<>()).put(start.offset(), start);
  }

  /** Says which of the events that were fetched so far are not yet on their way to staging. */
  void keepBefore(List<Reading> waiting) {
    SetMultimap<TopicPartition, Long> needed = HashMultimap.create();
    for (Reading reading : waiting) {
      KafkaEvent event = ((ReadEvent) reading.event()).event();
      TopicPartition partition = new TopicPartition(event.topic(), event.partition());
      needed.put(partition, requireNonNull(fetches.get(partition)).floorKey(event.offset()));
    }
    fetches.keySet().retainAll(needed.keySet());
    fetches.forEach((partition, starts) -> starts.keySet().retainAll(needed.get(partition)));
  }

  OffsetAndMetadata of(TopicPartition partition, OffsetAndMetadata reached) {
    NavigableMap<Long, OffsetAndMetadata> starts = fetches.get(partition);
    return starts == null ? reached : starts.firstEntry().getValue();
  }

  boolean holdsNoneBack() {
    return fetches.isEmpty();
  }
}
