package io.freshet.sources.kafka.scan;

import com.google.common.collect.Maps;
import io.freshet.sources.kafka.client.KafkaClients;
import io.freshet.sources.kafka.client.ProvenEnds;
import io.freshet.sources.kafka.decode.KafkaEvent;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.support.Secrets;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.TopicAuthorizationException;

/** Reads a source's topics beside its stream. It joins no consumer group, and commits nothing. */
public final class TopicScan implements AutoCloseable {
  private final KafkaSettings source;
  private final Secrets secrets;
  private final KafkaConsumer<byte[], byte[]> consumer;

  public TopicScan(KafkaSettings source, Secrets secrets) {
    this.source = source;
    this.secrets = secrets;
    consumer = source.clients.connectAlone(secrets, Map.of());
  }

  public interface Visitor {
    void visit(KafkaEvent event) throws InterruptedException;
  }

  public Map<TopicPartition, Long> oldest(Collection<TopicPartition> partitions) {
    return consumer.beginningOffsets(partitions);
  }

  /** It throws if the consumer may be reading from a deposed broker, whose log ends too early. */
  public Map<TopicPartition, Long> ends(Collection<TopicPartition> partitions) {
    Map<TopicPartition, Long> proven = provenEnds(partitions);
    Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
    ends.forEach((partition, end) -> {
      if (end < proven.getOrDefault(partition, Long.MAX_VALUE)) {
        throw new KafkaException("the replicas of " + partition + " do not confirm its leader");
      }
    });
    return ends;
  }

  private Map<TopicPartition, Long> provenEnds(Collection<TopicPartition> partitions) {
    try (ProvenEnds brokers = new ProvenEnds(source.clients.expand(secrets))) {
      return brokers
          .find(
              partitions.stream()
                  .map(TopicPartition::topic)
                  .distinct()
                  .flatMap(topic -> consumer.partitionsFor(topic).stream())
                  .toList())
          .ends();
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }

  /** Each partition's first offset with this timestamp or a later one, or else its end. */
  public Map<TopicPartition, Long> offsetsAt(Collection<TopicPartition> partitions, long millis) {
    Map<TopicPartition, Long> offsets = new HashMap<>(ends(partitions));
    consumer
        .offsetsForTimes(Maps.toMap(partitions, _ -> Math.max(0, millis)))
        .forEach((partition, first) -> {
          if (first != null) {
            offsets.merge(partition, first.offset(), Math::min);
          }
        });
    return offsets;
  }

  /** Those of the topics that exist. */
  public List<TopicPartition> partitions() {
    return source.partitions(consumer);
  }

  public List<TopicPartition> partitionsOf(String topic) {
    return partitions().stream().filter(partition -> partition.topic().equals(topic)).toList();
  }

  /** The same for any topic. One that the source's user may not see has none. */
  public List<TopicPartition> partitionsOfAny(String topic) {
    try {
      return consumer.partitionsFor(topic, KafkaClients.BROKER_PATIENCE).stream()
          .map(each -> new TopicPartition(topic, each.partition()))
          .toList();
    } catch (TopicAuthorizationException _) {
      return List.of();
    }
  }

  /** As {@link #read}, for the last so many offsets of each partition. */
  public void readTails(Collection<TopicPartition> partitions, int offsets, Visitor visitor)
      throws InterruptedException {
    Map<TopicPartition, Long> from = new HashMap<>(oldest(partitions));
    ends(partitions).forEach((partition, end) -> from.merge(partition, end - offsets, Math::max));
    read(from, visitor);
  }

  /** Visits each event that is no tombstone, from these offsets up to the present ends. */
  public void read(Map<TopicPartition, Long> from, Visitor visitor) throws InterruptedException {
    readWhile(from, () -> true, visitor);
  }

  public void readWhile(Map<TopicPartition, Long> from, BooleanSupplier goesOn, Visitor visitor)
      throws InterruptedException {
    readAll(
        from,
        goesOn,
        event -> {
          if (!event.isTombstone()) {
            visitor.visit(event);
          }
        });
  }

  /** The same, with the tombstones. */
  public void readAll(Map<TopicPartition, Long> from, BooleanSupplier goesOn, Visitor visitor)
      throws InterruptedException {
    consumer.assign(from.keySet());
    from.forEach(consumer::seek);
    Map<TopicPartition, Long> left = new HashMap<>(ends(from.keySet()));
    while (goesOn.getAsBoolean()) {
      left.entrySet().removeIf(end -> consumer.position(end.getKey()) >= end.getValue());
      if (left.isEmpty()) {
        return;
      }
      for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofSeconds(1))) {
        visitor.visit(source.eventOf(record, secrets));
      }
    }
  }

  @Override
  public void close() {
    KafkaClients.close(consumer);
  }
}
