package io.freshet.sources.kafka.watch;

import static io.freshet.sources.kafka.client.KafkaClients.BROKER_PATIENCE;
import static io.freshet.sources.kafka.decode.Columns.text;
import static java.util.Objects.requireNonNullElse;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.Names;
import io.freshet.model.json.Json;
import io.freshet.sources.kafka.decode.ConnectValues;
import io.freshet.sources.kafka.decode.KafkaEvent;
import io.freshet.sources.kafka.decode.RowImage;
import io.freshet.sources.kafka.decode.RowValues;
import io.freshet.sources.rows.VanishedColumns;
import io.freshet.sources.stream.Source.Problem;
import io.freshet.sources.support.JsonPath;
import io.freshet.sources.values.ColumnType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Finds the columns that can never fill their fields, in the schema of a topic's newest event. */
record SchemaCheck(
    RowValues values, RowImage image, Function<ConsumerRecord<byte[], byte[]>, KafkaEvent> events) {
  /** A partition may end in a tombstone and a transaction's marker. */
  private static final int LAST_RECORDS = 3;

  /**
   * @param consumer outside any consumer group
   */
  List<Problem> misfits(KafkaConsumer<byte[], byte[]> consumer, String topic) {
    ConsumerRecord<byte[], byte[]> record = newest(consumer, topic);
    if (record == null) {
      return List.of();
    }
    KafkaEvent event = events.apply(record);
    if (event.flaw() != null) {
      return List.of(
          new Problem(
              "the newest event in " + topic + " cannot be read: " + event.flaw(),
              "name the registry that its producer uses under schema_registry"));
    }
    // A tombstone that Connect has written out still has its schema.
    JsonNode ofEvent = schemaOf(requireNonNullElse(event.value(), record.value()));
    List<Problem> problems = new ArrayList<>(absentColumns(event, topic));
    values
        .mapping()
        .places()
        .forEach((field, place) -> {
          JsonNode column = values.schemaAt(ofEvent, place);
          boolean isArray = column.has("items");
          JsonNode single = isArray ? column.path("items") : column;
          ColumnType type = ConnectValues.typeOf(single);
          if (type != null) {
            Problem.ofColumn(
                    place.text() + " in " + topic,
                    text(single.path(single.has("name") ? "name" : "type")) + (isArray ? "[]" : ""),
                    isArray ? type::arrayCanFill : type::canFill,
                    field)
                .ifPresent(problems::add);
          }
        });
    misfitOfDeleted(ofEvent, topic).ifPresent(problems::add);
    return problems;
  }

  private Optional<Problem> misfitOfDeleted(JsonNode ofEvent, String topic) {
    JsonPath deleted = values.mapping().deleted();
    ColumnType type =
        deleted == null
            ? null
            : ConnectValues.typeOf(RowValues.schemaAt(ofEvent, deleted.pointer()));
    return deleted == null || type == null || type.canFill(FieldType.BOOLEAN)
        ? Optional.empty()
        : Optional.of(
            new Problem(
                "paths.deleted is %s, which in %s is never true or false"
                    .formatted(deleted.text(), topic),
                "if it is the time of a soft delete, map it to a field, and name that under serve.until"));
  }

  private List<Problem> absentColumns(KafkaEvent event, String topic) {
    return image.absentIn(event).stream()
        .map(column ->
            new Problem(
                "the newest row in %s has no column %s".formatted(topic, Names.quote(column)),
                "if the column is new, have Debezium take a snapshot. " + VanishedColumns.REMEDY))
        .toList();
  }

  private static @Nullable ConsumerRecord<byte[], byte[]> newest(
      KafkaConsumer<byte[], byte[]> consumer, String topic) {
    List<TopicPartition> partitions =
        consumer.partitionsFor(topic, BROKER_PATIENCE).stream()
            .map(info -> new TopicPartition(topic, info.partition()))
            .toList();
    consumer.assign(partitions);
    Map<TopicPartition, Long> starts = consumer.beginningOffsets(partitions, BROKER_PATIENCE);
    Map<TopicPartition, Long> ends = consumer.endOffsets(partitions, BROKER_PATIENCE);
    ends.forEach((partition, end) ->
        consumer.seek(partition, Math.max(starts.getOrDefault(partition, 0L), end - LAST_RECORDS)));
    ConsumerRecord<byte[], byte[]> newest = null;
    long newestAt = Long.MIN_VALUE;
    long deadline = System.nanoTime() + BROKER_PATIENCE.toNanos();
    while (System.nanoTime() - deadline < 0
        && ends.entrySet().stream()
            .anyMatch(end -> consumer.position(end.getKey(), BROKER_PATIENCE) < end.getValue())) {
      for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofMillis(200))) {
        if (record.value() != null && record.timestamp() >= newestAt) {
          newest = record;
          newestAt = record.timestamp();
        }
      }
    }
    return newest;
  }

  private static JsonNode schemaOf(byte[] event) {
    try {
      return Json.readTree(event).path("schema");
    } catch (InvalidInputException notJson) {
      return MissingNode.getInstance();
    }
  }
}
