package io.freshet.sources.kafka;

import io.freshet.model.ItemId;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.stream.Target;
import io.freshet.sources.support.Secrets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/** Reads which ids a source's topics hold. It joins no consumer group, and commits nothing. */
final class TopicScan implements AutoCloseable {
  private final KafkaSource source;
  private final KafkaConsumer<byte[], byte[]> consumer;

  TopicScan(KafkaSource source, Secrets secrets) {
    this.source = source;
    consumer = source.connectAlone(secrets, Map.of());
  }

  /**
   * Visits the id of each event that is no tombstone, up to the present end.
   *
   * @param from a partition that is not in it is read from its oldest event
   * @return the offsets at which to go on
   */
  Map<TopicPartition, Long> read(Map<TopicPartition, Long> from, Consumer<ItemId> visitor) {
    return readAll(
        from,
        event -> {
          Target target = source.reader.read(event).target();
          if (target != null) {
            visitor.accept(target.id());
          }
        });
  }

  /** The same for the events themselves. */
  Map<TopicPartition, Long> readAll(Map<TopicPartition, Long> from, Consumer<KafkaEvent> visitor) {
    List<TopicPartition> partitions = partitions();
    if (!partitions.stream().map(TopicPartition::topic).toList().containsAll(source.topics)) {
      throw new UnavailableException("a topic is missing");
    }
    return readEvents(partitions, from, visitor);
  }

  /** Those of the topics that exist. */
  List<TopicPartition> partitions() {
    return source.partitions(consumer);
  }

  /** The same in these partitions. */
  Map<TopicPartition, Long> readEvents(
      List<TopicPartition> partitions,
      Map<TopicPartition, Long> from,
      Consumer<KafkaEvent> visitor) {
    consumer.assign(partitions);
    consumer
        .beginningOffsets(partitions)
        .forEach(
            (partition, oldest) -> consumer.seek(partition, from.getOrDefault(partition, oldest)));
    Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
    Map<TopicPartition, Long> left = new HashMap<>(ends);
    while (true) {
      left.entrySet().removeIf(end -> consumer.position(end.getKey()) >= end.getValue());
      if (left.isEmpty()) {
        return ends;
      }
      for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofSeconds(1))) {
        if (record.value() != null) {
          visitor.accept(KafkaEvent.of(record, KafkaEvent.Past.UNKNOWN, false));
        }
      }
    }
  }

  @Override
  public void close() {
    KafkaSource.close(consumer);
  }
}
