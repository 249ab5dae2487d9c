package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.sources.DeadLetter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A real broker, and for each test a topic of two partitions with a connector on it. */
abstract class KafkaFixture {
  private static final AtomicInteger TOPICS = new AtomicInteger();
  static KafkaBroker broker;
  static KafkaProducer<String, String> producer;

  @TempDir Path folder;
  final String topic = "topic" + TOPICS.incrementAndGet();
  Rig rig;

  @BeforeAll
  static void startBroker() throws IOException {
    broker = new KafkaBroker();
    producer = broker.producer();
  }

  @AfterAll
  static void stopBroker() {
    producer.close(Duration.ZERO);
    broker.close();
  }

  @BeforeEach
  void createTopic() {
    broker.createTopic(topic, 2, topicSettings());
  }

  Map<String, String> topicSettings() {
    return Map.of();
  }

  @AfterEach
  void stopConnector() {
    if (rig != null) {
      rig.close();
    }
  }

  /**
   * Shows that other items pass one that is held back. Items have no order among each other, so it
   * says nothing of the events before: {@link #settle} does.
   */
  void expectOtherItemsToPass(String event) {
    for (String id : List.of("other", "other in a later batch")) {
      send(0, id, event.replace("ID", id));
      rig.expect(id, "catalog", "{}");
    }
  }

  /** Returns once the connector has committed this offset of partition 0, or a higher one. */
  void awaitCommit(long offset) {
    awaitCommit("freshet-" + rig.node.map().clusterId() + "-events", offset);
  }

  void awaitCommit(String group, long offset) {
    awaitCommit(broker, topic, group, offset);
  }

  static void awaitCommit(KafkaBroker broker, String topic, String group, long offset) {
    try (Admin admin = broker.admin()) {
      Rig.eventually(() ->
          assertThat(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get())
              .hasEntrySatisfying(
                  new TopicPartition(topic, 0),
                  at -> assertThat(at.offset()).isGreaterThanOrEqualTo(offset)));
    }
  }

  /** Returns once every event that was sent to the topic has had all its effects. */
  void settle() {
    settle("freshet-" + rig.node.map().clusterId() + "-events");
  }

  void settle(String group) {
    producer.flush();
    try (Admin admin = broker.admin()) {
      Rig.eventually(() -> {
        var committed = admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get();
        for (int number = 0; number < 2; number++) {
          TopicPartition partition = new TopicPartition(topic, number);
          long end =
              admin
                  .listOffsets(Map.of(partition, OffsetSpec.latest()))
                  .partitionResult(partition)
                  .get()
                  .offset();
          assertThat(committed)
              .hasEntrySatisfying(partition, at -> assertThat(at.offset()).isEqualTo(end));
        }
      });
    }
    // Truncations, nameless deletes and sweeps go on after their offsets are committed.
    awaitCaughtUp();
  }

  /** Returns once the connector has no work left beside its stream, such as that of its start. */
  void awaitCaughtUp() {
    Rig.eventually(() -> assertThat(catchingUp()).isEmpty());
  }

  Map<String, String> catchingUp() {
    return rig.sources.catchingUp(rig.node.map(), rig.node.configuration()).join();
  }

  /** Has a new consumer group read the topic from its start. */
  void readAgain(String settings) {
    rig.stop();
    rig.node.apply(yaml(settings + ", properties: {group.id: " + topic + "}"));
    rig.start();
    settle(topic);
  }

  /** Puts the settings in force, for a replay too. */
  void restart(String yaml) {
    rig.stop();
    rig.node.apply(yaml);
    rig.node.finishBuild();
    rig.start();
  }

  /** Sends an event of Debezium's for PostgreSQL, and after a delete its tombstone. */
  void change(int partition, String op, long lsn, String id, String columns) {
    String key = "{'id':'" + id + "'}";
    send(
        partition,
        key,
        "{'op':'%s','%s':{'id':'%s',%s},'source':{'lsn':%d,'ts_ms':%5$d}}"
            .formatted(op, op.equals("d") ? "before" : "after", id, columns, lsn));
    if (op.equals("d")) {
      send(partition, key, null);
    }
  }

  /** Sends an event of a database whose log gives no order. */
  void undatedChange(String op, String id, String columns) {
    send(0, "{'id':'" + id + "'}", "{'op':'%s','after':{'id':'%s',%s}}".formatted(op, id, columns));
  }

  void compact() throws Exception {
    try (Admin admin = broker.admin()) {
      var compact =
          new AlterConfigOp(new ConfigEntry("cleanup.policy", "compact"), AlterConfigOp.OpType.SET);
      admin
          .incrementalAlterConfigs(
              Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), List.of(compact)))
          .all()
          .get();
    }
  }

  void discard(DeadLetter letter) {
    rig.sources.discard("events", new DeadLetter.Selection(letter.position(), "", 1)).join();
  }

  void start(String settings) {
    rig = new Rig(yaml(settings), folder).start();
  }

  String yaml(String settings) {
    return """
    owner: catalog
    groups:
      catalog: {fields: {title: text, body: text}}
      tags: {fields: {tags: keyword}}
      verdict: {fields: {state: keyword, reason: keyword}, hide_when: {state: [taken_down]}}
    sources:
      events: {type: kafka, brokers: "%s", topic: %s, %s}
    """
        .formatted(broker.address(), topic, settings);
  }

  Future<RecordMetadata> send(int partition, String key, String value) {
    return producer.send(
        new ProducerRecord<>(
            topic,
            partition,
            key == null ? null : key.replace('\'', '"'),
            value == null ? null : value.replace('\'', '"')));
  }
}
