package io.freshet.sources.kafka.scan;

import static java.util.Objects.requireNonNull;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Setting;
import io.freshet.model.json.Json;
import io.freshet.sources.kafka.decode.Columns;
import io.freshet.sources.kafka.decode.KafkaEvent;
import io.freshet.sources.kafka.decode.LogPosition;
import io.freshet.sources.kafka.decode.SnapshotTime;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.support.Secrets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** What the newest events of a configuration's Kafka sources say of Debezium's first snapshot. */
public final class TopicTails implements AutoCloseable {
  /** Enough to reach past a tombstone and a transaction's marker. */
  private static final int OFFSETS = 4;

  /** How far back a partition is searched, as behind an aborted transaction. */
  private static final int MOST_OFFSETS = OFFSETS << 16;

  /**
   * @param connector Debezium's name for the one that sent the event
   * @param mark its place in a snapshot, in Debezium's words
   */
  private record Tail(
      TopicPartition partition,
      String connector,
      String mark,
      SnapshotTime taken,
      boolean isInBinaryLog) {
    /** MySQL's offsets are in whole seconds, and count as past only the second before their own. */
    SnapshotTime reachedByOffset() {
      return new SnapshotTime(Math.max(0, taken.millis() - (isInBinaryLog ? 1000 : 0)), 0);
    }

    boolean isWithinItsTable() {
      return mark.equals("true") || mark.equals("first_in_data_collection") || mark.equals("first");
    }

    boolean isWithinSnapshot() {
      return isWithinItsTable() || mark.equals("last_in_data_collection");
    }

    boolean isOfSnapshot() {
      return isWithinSnapshot() || mark.equals("last");
    }
  }

  private final Configuration configuration;
  private final Secrets secrets;
  private final Map<String, TopicScan> scans = new HashMap<>();

  public TopicTails(KafkaSettings own, Configuration configuration, Secrets secrets) {
    scans.put(own.name, new TopicScan(own, secrets));
    this.configuration = configuration;
    this.secrets = secrets;
  }

  private boolean isDebezium(String source) {
    JsonNode settings = requireNonNull(configuration.sources().get(source));
    return settings.path("format").asString("").equals("debezium");
  }

  /** Whether each partition of the topic shows the end of a snapshot, or a later event. */
  public boolean isEveryPartitionPastSnapshot(KafkaSettings source, String topic) {
    Map<TopicPartition, Tail> newest = new HashMap<>();
    tailsOf(source.name).forEach(tail -> newest.put(tail.partition(), tail));
    List<TopicPartition> partitions = scanOf(source.name).partitionsOf(topic);
    return !partitions.isEmpty()
        && partitions.stream()
            .map(newest::get)
            .allMatch(tail ->
                tail != null
                    && !(source.tables.size() > 1
                        ? tail.isWithinSnapshot()
                        : tail.isWithinItsTable()));
  }

  /** When each connector took the newest snapshot whose rows end a partition of any source. */
  public Map<String, SnapshotTime> snapshotTimes() {
    return allTails()
        .filter(Tail::isOfSnapshot)
        .collect(Collectors.toMap(Tail::connector, Tail::taken, SnapshotTime::later));
  }

  /** For each connector, a time that its offset reaches with its newest event in any source. */
  public Map<String, SnapshotTime> newestTimes() {
    return allTails()
        .collect(Collectors.toMap(Tail::connector, Tail::reachedByOffset, SnapshotTime::later));
  }

  /** Debezium's names for the connectors that sent the topic's newest events. */
  public Set<String> connectorsOf(String source, String topic) {
    return tailsOf(source).stream()
        .filter(tail -> tail.partition().topic().equals(topic))
        .map(Tail::connector)
        .collect(Collectors.toSet());
  }

  private Stream<Tail> allTails() {
    return configuration.sources().keySet().stream()
        .filter(this::isDebezium)
        .flatMap(source -> tailsOf(source).stream());
  }

  private List<Tail> tailsOf(String source) {
    TopicScan scan = scanOf(source);
    Map<TopicPartition, Long> oldest = new HashMap<>(scan.oldest(scan.partitions()));
    Map<TopicPartition, Long> ends = scan.ends(oldest.keySet());
    List<Tail> tails = new ArrayList<>();
    for (long back = OFFSETS; back <= MOST_OFFSETS && !oldest.isEmpty(); back <<= 4) {
      Map<TopicPartition, Long> from = new HashMap<>(oldest);
      for (TopicPartition partition : oldest.keySet()) {
        from.merge(partition, requireNonNull(ends.get(partition)) - back, Math::max);
      }
      try {
        scan.read(from, event -> addTo(tails, event));
      } catch (InterruptedException e) {
        throw new InterruptException(e);
      }
      oldest.entrySet().removeAll(from.entrySet());
      tails.forEach(tail -> oldest.remove(tail.partition()));
    }
    return tails;
  }

  /** Missing if the event cannot be read. Its own source keeps it as a dead letter. */
  public static JsonNode payloadOf(KafkaEvent event) {
    try {
      return Columns.payload(Json.readExactTree(requireNonNull(event.value())));
    } catch (InvalidInputException | JacksonException e) {
      return MissingNode.getInstance();
    }
  }

  private static void addTo(List<Tail> tails, KafkaEvent event) {
    JsonNode origin = payloadOf(event).path("source");
    if (origin.isObject()) {
      LogPosition inLog = LogPosition.of(origin);
      tails.add(
          new Tail(
              new TopicPartition(event.topic(), event.partition()),
              Columns.text(origin.path("name")),
              Columns.text(origin.path("snapshot")),
              new SnapshotTime(
                  LogPosition.count(origin, "ts_ms"), inLog.showsStream() ? 0 : inLog.position()),
              inLog.isInBinaryLog()));
    }
  }

  public TopicScan scanOf(String source) {
    return scans.computeIfAbsent(
        source,
        name -> {
          Setting block = Setting.root(configuration.yaml()).get("sources").get(name);
          return new TopicScan(new KafkaSettings(name, block, configuration, () -> true), secrets);
        });
  }

  @Override
  public void close() {
    scans.values().forEach(TopicScan::close);
  }
}
