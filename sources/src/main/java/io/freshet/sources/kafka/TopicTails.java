package io.freshet.sources.kafka;

import static java.util.Objects.requireNonNull;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Setting;
import io.freshet.model.json.Json;
import io.freshet.sources.support.Secrets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** What the newest events of a configuration's Kafka sources say of Debezium's first snapshot. */
final class TopicTails implements AutoCloseable {
  /** Enough to reach past a tombstone and a transaction's marker. */
  private static final int OFFSETS = 4;

  /**
   * @param connector Debezium's name for the one that sent the event
   * @param mark its place in a snapshot, in Debezium's words
   */
  private record Tail(
      TopicPartition partition,
      String connector,
      String mark,
      Snapshot.Taken taken,
      boolean isInBinaryLog) {
    /** MySQL's offsets are in whole seconds, and count as past only the second before their own. */
    Snapshot.Taken reachedByOffset() {
      return new Snapshot.Taken(Math.max(0, taken.millis() - (isInBinaryLog ? 1000 : 0)), 0);
    }

    /** A snapshot's very first row may be its table's last. */
    boolean promisesMoreOfItsTable() {
      return mark.equals("true") || mark.equals("first_in_data_collection");
    }

    boolean isWithinItsTable() {
      return promisesMoreOfItsTable() || mark.equals("first");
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

  TopicTails(Configuration configuration, Secrets secrets) {
    this.configuration = configuration;
    this.secrets = secrets;
  }

  boolean isDebezium(String source) {
    JsonNode settings = requireNonNull(configuration.sources().get(source));
    return settings.path("format").asString("").equals("debezium");
  }

  /** Whether none of its topics has ever had an event. */
  boolean isEmpty(String source) {
    TopicScan scan = scanOf(source);
    return TopicReload.sum(scan.ends(scan.partitions())) == 0;
  }

  /** Whether the source has events, and their connectors have ended a snapshot in any topic. */
  boolean isPastSnapshot(String source) {
    if (isEmpty(source)) {
      return false;
    }
    Set<String> busy = new HashSet<>();
    tailsOf(source).stream().filter(Tail::isWithinSnapshot).map(Tail::connector).forEach(busy::add);
    for (String other : configuration.sources().keySet()) {
      if (!busy.isEmpty() && isDebezium(other)) {
        tailsOf(other).stream()
            .filter(tail -> !tail.isWithinSnapshot())
            .map(Tail::connector)
            .forEach(busy::remove);
      }
    }
    return busy.isEmpty();
  }

  /** Whether each partition of each of its topics shows the end of a snapshot, or a later event. */
  boolean isEveryPartitionPastSnapshot(KafkaSource source) {
    TopicScan scan = scanOf(source.name);
    Map<TopicPartition, Long> ends = scan.ends(scan.partitions());
    Map<TopicPartition, Tail> newest = new HashMap<>();
    tailsOf(source.name).forEach(tail -> newest.put(tail.partition(), tail));
    return ends.keySet().stream().map(TopicPartition::topic).toList().containsAll(source.topics)
        && !ends.containsValue(0L)
        // Such a snapshot marks no last row.
        && newest.values().stream().noneMatch(tail -> tail.mark().equals("incremental"))
        && newest.values().stream()
            .noneMatch(source.tables.size() > 1 ? Tail::isWithinSnapshot : Tail::isWithinItsTable);
  }

  /** Whether its newest events are all of a snapshot that has more rows of their table. */
  boolean endsAmidRows(String source) {
    List<Tail> tails = tailsOf(source);
    return tails.stream().allMatch(Tail::isWithinItsTable)
        && tails.stream().anyMatch(Tail::promisesMoreOfItsTable);
  }

  /** When each connector took the newest snapshot whose rows end a partition of any source. */
  Map<String, Snapshot.Taken> snapshotTimes() {
    return allTails()
        .filter(Tail::isOfSnapshot)
        .collect(Collectors.toMap(Tail::connector, Tail::taken, Snapshot.Taken::later));
  }

  /** For each connector, a time that its offset reaches with its newest event in any source. */
  Map<String, Snapshot.Taken> newestTimes() {
    return allTails()
        .collect(Collectors.toMap(Tail::connector, Tail::reachedByOffset, Snapshot.Taken::later));
  }

  private Stream<Tail> allTails() {
    return configuration.sources().keySet().stream()
        .filter(this::isDebezium)
        .flatMap(source -> tailsOf(source).stream());
  }

  private List<Tail> tailsOf(String source) {
    TopicScan scan = scanOf(source);
    List<TopicPartition> partitions = scan.partitions();
    Map<TopicPartition, Long> from = new HashMap<>(scan.oldest(partitions));
    scan.ends(partitions)
        .forEach((partition, end) -> from.merge(partition, end - OFFSETS, Math::max));
    List<Tail> tails = new ArrayList<>();
    try {
      scan.read(from, event -> addTo(tails, event));
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
    return tails;
  }

  private static void addTo(List<Tail> tails, KafkaEvent event) {
    try {
      JsonNode origin =
          Columns.payload(Json.readExactTree(requireNonNull(event.value()))).path("source");
      LogPosition inLog = LogPosition.of(origin);
      tails.add(
          new Tail(
              new TopicPartition(event.topic(), event.partition()),
              Columns.text(origin.path("name")),
              Columns.text(origin.path("snapshot")),
              new Snapshot.Taken(
                  LogPosition.count(origin, "ts_ms"), inLog.showsStream() ? 0 : inLog.position()),
              inLog.isInBinaryLog()));
    } catch (InvalidInputException | JacksonException e) {
      // It says nothing, and its own source keeps it as a dead letter.
    }
  }

  private TopicScan scanOf(String source) {
    return scans.computeIfAbsent(
        source,
        name -> {
          Setting block = Setting.root(configuration.yaml()).get("sources").get(name);
          return new TopicScan(new KafkaSource(name, block, configuration), secrets);
        });
  }

  @Override
  public void close() {
    scans.values().forEach(TopicScan::close);
  }
}
