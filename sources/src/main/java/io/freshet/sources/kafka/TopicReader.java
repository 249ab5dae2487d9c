package io.freshet.sources.kafka;

import io.freshet.model.Change;
import io.freshet.model.InvalidInputException;
import io.freshet.model.json.Json;
import io.freshet.sources.stream.Event;
import io.freshet.sources.stream.Rejection;
import io.freshet.sources.stream.Sink;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.staging.Origin;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.NoOffsetForPartitionException;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.header.Header;
import tools.jackson.databind.JsonNode;

/**
 * One consumer's life. All that a poll returned is durable before the next, so at any poll, and in
 * any rebalance, the consumer's position is safe to commit and harmless to lose.
 */
final class TopicReader {
  private static final Duration POLL = Duration.ofSeconds(1);
  private static final long COMMIT_GAP_NANOS = Duration.ofMillis(500).toNanos();
  private static final int IDLE_POLLS_BETWEEN_PINGS = 3;

  /** Offsets that the broker no longer has. */
  private record Gap(TopicPartition partition, long offset) implements Event {
    @Override
    public String position() {
      return KafkaEvent.position(partition.topic(), partition.partition(), offset) + "-gap";
    }

    @Override
    public JsonNode content() {
      return Json.MAPPER.createObjectNode();
    }

    @Override
    public boolean canBeReadAgain() {
      return false;
    }
  }

  private final KafkaSource source;
  private final Activity activity;
  private final Sink sink;
  private final KafkaConsumer<byte[], byte[]> consumer;

  TopicReader(KafkaSource source, Context context, Activity activity) {
    this.source = source;
    this.activity = activity;
    sink = new Sink(context, Origin.live(activity.name()), activity);
    // As a static member, a successor replaces a dead node at once, not after its session ends.
    consumer =
        source.connect(
            activity.secrets(),
            Map.of(
                "group.id", "freshet-" + context.clusterId() + "-" + activity.name(),
                "group.instance.id", "connector",
                "client.id", "freshet-" + activity.name()));
  }

  void run() throws InterruptedException {
    try {
      consumer.subscribe(source.topics);
      long committedAt = System.nanoTime();
      boolean uncommitted = false;
      int idlePolls = 0;
      while (true) {
        ConsumerRecords<byte[], byte[]> records = poll();
        for (ConsumerRecord<byte[], byte[]> record : records) {
          stage(record);
        }
        sink.flush();
        uncommitted |= !records.isEmpty();
        if (uncommitted && System.nanoTime() - committedAt > COMMIT_GAP_NANOS) {
          consumer.commitAsync();
          committedAt = System.nanoTime();
          uncommitted = false;
        }
        if (!consumer.assignment().isEmpty()) {
          activity.enter("running", "");
        }
        idlePolls = records.isEmpty() ? idlePolls + 1 : 0;
        if (idlePolls == IDLE_POLLS_BETWEEN_PINGS) {
          idlePolls = 0;
          ping();
        }
      }
    } finally {
      KafkaSource.close(consumer);
    }
  }

  private ConsumerRecords<byte[], byte[]> poll() throws InterruptedException {
    try {
      return consumer.poll(POLL);
    } catch (NoOffsetForPartitionException e) {
      consumer.seekToBeginning(e.partitions());
    } catch (OffsetOutOfRangeException e) {
      for (Map.Entry<TopicPartition, Long> lost : e.offsetOutOfRangePartitions().entrySet()) {
        sink.reject(
            new Gap(lost.getKey(), lost.getValue()),
            new Rejection(
                null,
                source.group.id(),
                null,
                "the broker no longer has the events from here on, so some changes were missed;"
                    + " reading goes on from its oldest. Load the group again with an import"));
      }
      consumer.seekToBeginning(e.partitions());
    }
    return ConsumerRecords.empty();
  }

  private void stage(ConsumerRecord<byte[], byte[]> record) throws InterruptedException {
    Header version = record.headers().lastHeader("version");
    KafkaEvent event =
        new KafkaEvent(
            record.topic(),
            record.partition(),
            record.offset(),
            record.key(),
            version == null ? null : version.value(),
            record.value(),
            source.group.lookup() != null);
    Change change;
    try {
      change = source.reader.read(event);
    } catch (InvalidInputException e) {
      sink.reject(event, source.reader.reject(event, String.valueOf(e.getMessage())));
      return;
    }
    if (change != null) {
      sink.add(change, event);
    }
  }

  /** A poll is as quiet when the brokers are gone as when there is nothing to read. */
  private void ping() {
    try {
      for (String topic : source.topics) {
        if (consumer.partitionsFor(topic, POLL).isEmpty()) {
          activity.problem("there is no topic " + topic);
        }
      }
      consumer.endOffsets(consumer.assignment(), POLL);
    } catch (TimeoutException e) {
      activity.problem("the brokers do not answer");
    }
  }
}
