package io.freshet.sources.kafka.proof;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import com.google.common.primitives.Bytes;
import io.freshet.model.Change;
import io.freshet.model.json.Json;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.capture.ConnectorSettings;
import io.freshet.sources.capture.SourceTables;
import io.freshet.sources.compare.Feed;
import io.freshet.sources.kafka.client.Topics;
import io.freshet.sources.kafka.connect.ConnectCheck;
import io.freshet.sources.kafka.decode.KafkaEvent;
import io.freshet.sources.kafka.decode.KeyShape;
import io.freshet.sources.kafka.decode.KnownSchemas;
import io.freshet.sources.kafka.decode.LogPosition;
import io.freshet.sources.kafka.rows.ChildKeys;
import io.freshet.sources.kafka.rows.ChildTables;
import io.freshet.sources.kafka.scan.TopicScan;
import io.freshet.sources.kafka.scan.TopicTails;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.kafka.sweep.Sweeper;
import io.freshet.sources.kafka.sweep.TopicReload;
import io.freshet.sources.sql.Dialect;
import io.freshet.sources.sql.TableName;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.JsonMapping;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Gives a comparison what it needs of a Debezium source's topics, and of Kafka Connect. */
final class ComparedTopics implements Feed {
  /** Enough to reach past a tombstone and a transaction's marker. */
  private static final int TAIL = 4;

  private static final String ROW = "after";

  private final KafkaSettings source;
  private final Context context;
  private final Activity activity;
  private final Sweeper sweeper;
  private final ConnectCheck connect;
  private final TopicScan scan;
  private final KnownSchemas schemas = new KnownSchemas();
  private final Map<TopicPartition, KafkaEvent> newest = new HashMap<>();
  private Map<TopicPartition, Long> ends = Map.of();

  ComparedTopics(KafkaSettings source, Context context, Activity activity, Sweeper sweeper) {
    this.source = source;
    this.context = context;
    this.activity = activity;
    this.sweeper = sweeper;
    connect = requireNonNull(source.connectCheck);
    scan = new TopicScan(source, activity.secrets());
  }

  @Override
  public Columns columns() {
    JsonMapping mapping = source.reader.values.mapping();
    Map<Integer, String> byField = new HashMap<>();
    mapping
        .places()
        .forEach((field, place) ->
            columnAt(mapping.container().pointer().append(place.pointer()))
                .forEach(column -> byField.put(field.id(), column)));
    Set<String> others =
        Stream.of(mapping.version(), mapping.life(), mapping.deleted())
            .filter(Objects::nonNull)
            .flatMap(path -> columnAt(path.pointer()))
            .collect(Collectors.toSet());
    return new Columns(
        columnAt(mapping.id().pointer()).findAny().orElse(mapping.id().text()), byField, others);
  }

  private static Stream<String> columnAt(JsonPointer path) {
    return path.matchesProperty(ROW) && !path.tail().matches()
        ? Stream.of(path.tail().getMatchingProperty())
        : Stream.empty();
  }

  @Override
  public List<Captured> tables(Connection connection)
      throws SQLException, IOException, InterruptedException {
    Map<String, List<ConnectorSettings>> writers =
        connect.settingsOf(activity.secrets(), source.topics);
    Map<String, List<TableName>> tables = SourceTables.find(connection, writers, source.tables);
    readTails();
    List<Captured> all = new ArrayList<>();
    for (String topic : source.topics) {
      List<ConnectorSettings> its = requireNonNull(writers.get(topic));
      if (its.isEmpty()) {
        throw new UnavailableException(
            "Kafka Connect has no Debezium connector that writes " + topic);
      }
      if (its.stream().map(ComparedTopics::databaseOf).distinct().count() > 1) {
        throw new UnavailableException(
            "connectors of several databases write %s, and one login cannot see all their rows. Stop those that are no longer needed, or give each database a topic and a source of its own"
                .formatted(topic));
      }
      if (requireNonNull(tables.get(topic)).isEmpty()) {
        throw new UnavailableException(
            "the login sees no table for the topic %s; check the url, and let the user read the table"
                .formatted(topic));
      }
      for (TableName table : requireNonNull(tables.get(topic))) {
        all.add(
            captured(
                topic,
                table,
                its.stream().filter(it -> it.reads(table)).findFirst().orElse(its.getFirst())));
      }
    }
    return all;
  }

  private static List<String> databaseOf(ConnectorSettings writer) {
    return Stream.of("hostname", "port", "dbname")
        .map(key -> writer.get("database." + key, ""))
        .toList();
  }

  /** The worker's own converters are not among a connector's settings, so an event knows better. */
  private Captured captured(String topic, TableName table, ConnectorSettings writer) {
    KafkaEvent last =
        newest.values().stream()
            .filter(event ->
                event.topic().equals(topic)
                    && event.flaw() == null
                    && TopicTails.payloadOf(event).isObject())
            .max(Comparator.comparingLong(KafkaEvent::sentAt))
            .orElse(null);
    if (last == null) {
      return new Captured(
          topic,
          table,
          writer,
          sendsSchemas(writer, "value"),
          sendsSchemas(writer, "key"),
          List.of());
    }
    List<String> keyColumns = KeyShape.of(last.key()).columns();
    return new Captured(
        topic,
        table,
        writer,
        last.parse().has("schema"),
        !keyColumns.isEmpty() && Json.readTree(requireNonNull(last.key())).has("schema"),
        keyColumns);
  }

  private static boolean sendsSchemas(ConnectorSettings writer, String part) {
    return !writer.get(part + ".converter.schemas.enable", "").equalsIgnoreCase("false");
  }

  @Override
  public List<Reading> read(
      Captured table, Dialect dialect, Map<String, JsonNode> columns, List<Spelled> rows)
      throws InterruptedException {
    if (rows.isEmpty()) {
      return List.of();
    }
    // As a row of an incremental snapshot, it needs no position in the log.
    ObjectNode origin =
        Json.MAPPER
            .createObjectNode()
            .put("connector", Ascii.toLowerCase(dialect.name()))
            .put("name", table.connector().get("topic.prefix", ""))
            .put("snapshot", "incremental")
            .put("table", table.table().name())
            .put("ts_ms", 0)
            .put("lsn", 0);
    if (dialect == Dialect.POSTGRESQL) {
      origin
          .put("db", table.connector().get("database.dbname", ""))
          .put("schema", table.table().schema());
    } else {
      origin.put("db", table.table().schema());
    }
    ObjectNode ofRow = struct(rows.getFirst().row().propertyNames(), columns);
    ObjectNode ofValue = struct(List.of(ROW), Map.of(ROW, ofRow));
    byte[] valueHead = headOf(table.hasSchemas(), ofValue);
    byte[] keyHead =
        headOf(table.hasKeySchemas(), struct(rows.getFirst().key().propertyNames(), columns));
    List<Reading> readings = new ArrayList<>(rows.size());
    for (Spelled row : rows) {
      ObjectNode payload =
          Json.MAPPER.createObjectNode().put("op", "r").set(ROW, row.row()).set("source", origin);
      byte[] key = row.key().isEmpty() ? null : bytesOf(keyHead, row.key());
      ConsumerRecord<byte[], byte[]> record =
          new ConsumerRecord<>(table.topic(), 0, 0, key, bytesOf(valueHead, payload));
      readings.add(
          source.reader.read(
              KafkaEvent.of(record, KafkaEvent.Past.UNKNOWN, false).sharing(schemas)));
    }
    ChildKeys childKeys = ChildKeys.of(source, context, activity.secrets());
    return childKeys == null || hasPlainKeys() ? readings : childKeys.found(readings);
  }

  /** The only table of a group of children is noted by its events alone. */
  private boolean hasPlainKeys() throws InterruptedException {
    ChildTables known = ChildTables.stored(context, source.group.id()).get();
    return known != null
        ? known.tables().size() <= 1 && source.topics.size() == 1 && source.isOnlyWriter
        : source.topics.size() == 1 && source.tables.size() <= 1 && source.isOnlyWriter;
  }

  private static ObjectNode struct(Collection<String> names, Map<String, JsonNode> members) {
    ObjectNode struct = Json.MAPPER.createObjectNode().put("type", "struct");
    ArrayNode fields = struct.putArray("fields");
    for (String name : names) {
      JsonNode member = members.get(name);
      (member == null ? fields.addObject() : fields.addObject().setAll(member.asObject()))
          .put("field", name);
    }
    return struct;
  }

  /** What Kafka Connect writes before a payload. */
  private static byte[] headOf(boolean hasSchema, JsonNode schema) {
    return (hasSchema ? "{\"schema\":" + schema + ",\"payload\":" : "").getBytes(UTF_8);
  }

  private static byte[] bytesOf(byte[] head, JsonNode payload) {
    byte[] json = Json.MAPPER.writeValueAsBytes(payload);
    return head.length == 0 ? json : Bytes.concat(head, json, new byte[] {'}'});
  }

  @Override
  public Reached reached() throws IOException, InterruptedException {
    List<JsonNode> committed = new ArrayList<>();
    for (String topic : source.topics) {
      committed.addAll(connect.offsetsOf(activity.secrets(), topic));
    }
    readTails();
    List<JsonNode> events = newest.values().stream().map(TopicTails::payloadOf).toList();
    boolean showsAll =
        newest.size() == ends.size()
            && ends.keySet().stream().map(TopicPartition::topic).distinct().count()
                == Set.copyOf(source.topics).size();
    return new Reached(
        events.stream().map(event -> event.path("source")).filter(JsonNode::isObject).toList(),
        showsAll ? events.stream().mapToLong(ComparedTopics::changedAt).min().orElse(0) : 0,
        committed);
  }

  /** A snapshot's row may be ahead of the stream. */
  private static long changedAt(JsonNode event) {
    return event.path("op").asString("r").equals("r")
        ? 0
        : LogPosition.count(event.path("source"), "ts_ms");
  }

  private void readTails() throws InterruptedException {
    Map<TopicPartition, Long> before = ends;
    ends = scan.ends(scan.partitions());
    newest.keySet().retainAll(ends.keySet());
    Set<TopicPartition> moved =
        Sets.filter(ends.keySet(), each -> !Objects.equals(before.get(each), ends.get(each)));
    if (!moved.isEmpty()) {
      scan.readTails(
          List.copyOf(moved),
          TAIL,
          event -> newest.put(new TopicPartition(event.topic(), event.partition()), event));
    }
  }

  @Override
  public long written() throws IOException {
    List<TopicPartition> partitions =
        connect.topicsOfChanges(activity.secrets(), source.topics).stream()
            .flatMap(topic -> scan.partitionsOfAny(topic).stream())
            .toList();
    return TopicReload.sum(scan.ends(partitions));
  }

  @Override
  public void awaitStaged() throws InterruptedException {
    sweeper.awaitOtherPartitions();
  }

  @Override
  public Predicate<Change.Place> ownPlaces() {
    try (Topics topics = source.topics(activity)) {
      Set<Long> streams = Set.copyOf(topics.streams(_ -> true).keySet());
      return place -> streams.contains(place.stream());
    }
  }

  @Override
  public void close() {
    scan.close();
  }
}
