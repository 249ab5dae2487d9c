package io.freshet.sources.kafka.rows;

import io.freshet.model.Change;
import io.freshet.sources.kafka.client.Topics;
import io.freshet.sources.kafka.decode.ReadEvent;
import io.freshet.sources.kafka.decode.RecordKeys;
import io.freshet.sources.kafka.scan.TopicScan;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.rows.RowHistory;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.support.Activity;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;

/** A Kafka source's topics, as a {@link RowHistory} reads them. */
public record RowTopics(KafkaSettings source, Activity activity) implements RowHistory.Topics {
  @Override
  public void read(RowHistory.Visitor visitor) throws InterruptedException {
    try (Topics topics = source.topics(activity);
        TopicScan scan = new TopicScan(source, activity.secrets())) {
      Map<TopicPartition, Long> streams =
          topics.streams(_ -> true).entrySet().stream()
              .collect(Collectors.toMap(Map.Entry::getValue, Map.Entry::getKey));
      scan.read(
          scan.oldest(streams.keySet()),
          event -> {
            TopicPartition partition = new TopicPartition(event.topic(), event.partition());
            String key = RecordKeys.columns(event.key()).toString();
            for (Reading reading :
                source.reader.read(event.in(streams.getOrDefault(partition, 0L))).parts()) {
              visitor.visit(
                  reading, key, ((ReadEvent) reading.event()).is(ReadEvent.Trait.TRUNCATION));
            }
          });
    }
  }

  @Override
  public Set<Change.Place> droppedAmong(List<Change.Place> places) {
    try (Topics topics = source.topics(activity);
        TopicScan scan = new TopicScan(source, activity.secrets())) {
      Map<Long, TopicPartition> streams = topics.streams(topic -> !topics.isCompacted(topic));
      Map<TopicPartition, Long> oldest = scan.oldest(streams.values());
      return places.stream()
          .filter(place -> place.offset() < oldest.getOrDefault(streams.get(place.stream()), 0L))
          .collect(Collectors.toSet());
    }
  }
}
