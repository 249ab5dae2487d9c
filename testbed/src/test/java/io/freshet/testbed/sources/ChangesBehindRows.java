package io.freshet.testbed.sources;

import io.freshet.model.json.Json;
import io.freshet.testbed.sources.JudgedReads.Doubt;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import tools.jackson.databind.JsonNode;

/**
 * Reads Debezium's topics itself, and finds the changes that may withhold their rows: those that
 * follow their row's copy in a blocking or a repeated snapshot, and are dated before that was read.
 */
final class ChangesBehindRows implements JudgedReads.Doubts, AutoCloseable {
  /** No unmarked reply lacks an event that is so old. */
  private static final long READ_BY_MILLIS = 10_000;

  private record Event(String op, long stamp, long madeAt, long sentAt) {
    boolean mayBeOlderThan(Event copy) {
      // MySQL rounds a snapshot's time down.
      long roundedUp = copy.madeAt + (copy.madeAt % 1000 == 0 ? 999 : 0);
      return !op.equals("r")
          && copy.op.equals("r")
          && sentAt >= copy.sentAt
          && madeAt <= Math.max(copy.sentAt, roundedUp);
    }
  }

  private final List<String> topics;
  private final KafkaConsumer<String, String> consumer;
  private final Map<List<String>, List<Event>> byTableAndId = new HashMap<>();
  private String firstSnapshot;
  private long settledUpTo;
  private long newestStamp;
  private long heardAt;

  ChangesBehindRows(KafkaBroker broker, List<String> topics, int partitions) {
    this.topics = topics;
    consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers",
                broker.address(),
                "auto.offset.reset",
                "earliest",
                "fetch.max.wait.ms",
                10),
            new StringDeserializer(),
            new StringDeserializer());
    follow(partitions);
  }

  synchronized void follow(int partitions) {
    List<TopicPartition> all = new ArrayList<>();
    for (String topic : topics) {
      for (int partition = 0; partition < partitions; partition++) {
        all.add(new TopicPartition(topic, partition));
      }
    }
    consumer.assign(all);
  }

  /** Whether the topics have the newest row and are quiet since, as an operator would check. */
  synchronized boolean haveAllOf(RowHistories histories) {
    catchUp();
    return newestStamp >= histories.newestStamp() && System.currentTimeMillis() - heardAt > 2000;
  }

  /** Says that no source is behind, so that no older change waits any more. */
  synchronized void noteCurrent() {
    settledUpTo = System.currentTimeMillis() - READ_BY_MILLIS;
  }

  @Override
  public synchronized Optional<Doubt> of(String table, String id) {
    List<Event> events = byTableAndId.getOrDefault(List.of(table, id), List.of());
    return events.stream()
        .filter(change -> change.sentAt > settledUpTo)
        .flatMap(change ->
            events.stream()
                .filter(change::mayBeOlderThan)
                .map(copy ->
                    new Doubt(
                        Math.max(change.stamp, copy.stamp), change.op.equals("d"), change.sentAt)))
        .reduce(Doubt::and);
  }

  @Override
  public synchronized void catchUp() {
    Map<TopicPartition, Long> ends = consumer.endOffsets(consumer.assignment());
    while (ends.entrySet().stream()
        .anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
      for (var record : consumer.poll(Duration.ofMillis(20))) {
        if (record.value() != null && record.key() != null) {
          note(Json.MAPPER.readTree(record.value()).path("payload"));
        }
      }
    }
  }

  private void note(JsonNode event) {
    JsonNode source = event.path("source");
    String op = event.path("op").asString();
    String position = source.path("lsn") + " " + source.path("file") + " " + source.path("pos");
    heardAt = System.currentTimeMillis();
    if (RowHistories.TABLES.contains(source.path("table").asString())) {
      newestStamp = Math.max(newestStamp, event.at("/after/stamp").asLong(0));
    }
    firstSnapshot = firstSnapshot == null ? position : firstSnapshot;
    boolean isInOrder =
        position.equals(firstSnapshot)
            || source.path("snapshot").asString("").equals("incremental");
    if (!(op.equals("r") && isInOrder)) {
      String id = event.path(op.equals("d") ? "before" : "after").path("id").asString();
      byTableAndId
          .computeIfAbsent(List.of(source.path("table").asString(), id), _ -> new ArrayList<>())
          .add(
              new Event(
                  op,
                  event.at("/after/stamp").asLong(0),
                  source.path("ts_ms").asLong(),
                  event.path("ts_ms").asLong()));
    }
  }

  @Override
  public synchronized void close() {
    consumer.close();
  }
}
