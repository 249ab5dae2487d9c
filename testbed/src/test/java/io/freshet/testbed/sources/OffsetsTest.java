package io.freshet.testbed.sources;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.control.Metadata;
import io.freshet.model.json.Json;
import io.freshet.sources.kafka.position.Checkpoint;
import io.freshet.sources.kafka.position.CheckpointStore;
import io.freshet.sources.support.Stored;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

/** Every partition of every topic is read, from an offset that this source has staged. */
class OffsetsTest extends KafkaFixture {
  private static final String EMPTY = "{\"version\":1,\"fields\":{}}";

  private final String other = topic + "-other";
  private final String named = "group: catalog, properties: {group.id: " + topic + "}";

  private String bothTopics() {
    return yaml("group: catalog").replace(topic, "[" + topic + ", " + other + "]");
  }

  @Test
  void topicThatIsAddedToTheSourceIsRead() {
    broker.createTopic(other, 1);
    start("group: catalog");
    settle();
    producer.send(new ProducerRecord<>(other, "a", EMPTY));

    rig.node.apply(bothTopics());

    rig.expect("a", "catalog", "{}");
  }

  @Test
  void partitionThatIsAddedDuringARestartIsRead() throws Exception {
    start("group: catalog");
    settle();
    rig.stop();
    try (Admin admin = broker.admin()) {
      admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(3))).all().get();
    }
    send(2, "a", EMPTY).get();

    rig.start().expect("a", "catalog", "{}");
    assertThat(rig.letters("events")).isEmpty();
  }

  @Test
  void eventsThatALaterPartitionDroppedUnreadAreReported() throws Exception {
    start("group: catalog");
    settle();
    Rig.eventually(() -> assertThat(rig.checkpoint("events")).isNotEmpty());
    rig.stop();
    try (Admin admin = broker.admin()) {
      admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(3))).all().get();
      send(2, "lost", EMPTY);
      send(2, "a", EMPTY).get();
      admin
          .deleteRecords(Map.of(new TopicPartition(topic, 2), RecordsToDelete.beforeOffset(1)))
          .all()
          .get();
    }

    rig.start().expect("a", "catalog", "{}");
    rig.expectState("events", "paused", "may have been missed");
  }

  @Test
  void offsetsOfAnyNumberOfPartitionsAreKeptInSmallPartsThatReplaceAnEarlierReleasesCopy()
      throws Exception {
    rig = new Rig(bothTopics(), folder);
    Metadata metadata = rig.node.metadata();
    ObjectNode whole = Json.MAPPER.createObjectNode().put("cluster", "earlier");
    for (int partition = 0; partition < 5000; partition++) {
      whole
          .withArray("/offsets")
          .addObject()
          .put("topic", topic)
          .put("partition", partition)
          .put("next", 7)
          .put("metadata", "m".repeat(300));
    }
    metadata.put("sources/checkpoint/events", Stored.encode(whole)).join();
    CheckpointStore store = new CheckpointStore(metadata, "events");
    Checkpoint.Saved earlier = store.load("this");

    store.save(earlier);

    assertThat(Json.MAPPER.valueToTree(earlier).path("offsets")).hasSize(5000);
    assertThat(new CheckpointStore(metadata, "events").load("this")).isEqualTo(earlier);
    assertThat(metadata.list("sources/checkpoint/", "", 1000).join())
        .allMatch(entry -> entry.value().size() < 32 << 10);
  }

  @Test
  void deletedTopicStopsNoOtherAndIsReportedWhenItIsMadeAgain() throws Exception {
    broker.createTopic(other, 1);
    // A producer that still knows the topic makes it again with its next look at the brokers.
    try (KafkaProducer<String, String> once = broker.producer()) {
      once.send(new ProducerRecord<>(other, "before", EMPTY)).get();
    }
    rig = new Rig(bothTopics(), folder).start();
    awaitCheckpoint(other + "\",\"partition\":0,\"next\":1");
    rig.stop();
    try (Admin admin = broker.admin()) {
      admin.deleteTopics(List.of(other)).all().get();
    }
    send(0, "a", EMPTY);

    rig.start().expect("a", "catalog", "{}");

    rig.expectState("events", "retrying", "there is no topic " + other);
    awaitCheckpoint(topic + "\",\"partition\":0,\"next\":1");
    rig.stop();
    broker.createTopic(other, 1);
    rig.start();
    Rig.eventually(() -> assertThat(rig.letters("events").toString()).contains("created again"));
  }

  @Test
  void offsetThatAStrangerCommittedSkipsNothing() throws Exception {
    start(named);
    settle(topic);
    rig.stop();
    send(0, "a", EMPTY).get();
    try (Admin admin = broker.admin()) {
      Map<TopicPartition, OffsetAndMetadata> past =
          Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(1));
      Rig.eventually(() ->
          assertThat(admin.alterConsumerGroupOffsets(topic, past).all().toCompletionStage())
              .succeedsWithin(Duration.ofSeconds(30)));
    }

    rig.start().expect("a", "catalog", "{}");
  }

  @Test
  void newClusterUnderAnOldGroupReadsEverything() {
    send(0, "a", EMPTY);
    start(named);
    settle(topic);
    rig.close();

    rig = new Rig(yaml(named), folder.resolve("new")).start();

    rig.expect("a", "catalog", "{}");
  }

  @Test
  void twoSourcesUnderOneGroupEachGetEveryEvent() {
    String first = yaml(named);
    String second = first.substring(first.indexOf("  events:")).replace("events:", "more:");
    rig = new Rig(first + second.replace("catalog", "tags"), folder).start();
    rig.expectState("events", "running", "");
    rig.expectState("more", "running", "");

    for (int partition = 0; partition < 2; partition++) {
      send(partition, "in " + partition, EMPTY);
      rig.expect("in " + partition, "catalog", "{}");
      rig.expect("in " + partition, "tags", "{}");
    }
  }

  @Test
  void fieldThatARollbackRestoresIsFilledFromTheEventsSince() {
    String whole = yaml("group: verdict");
    start("group: verdict");
    settle();
    restart(
        whole.replace("state: keyword, ", "").replace(", hide_when: {state: [taken_down]}", ""));
    send(0, "a", "{'version':5,'fields':{'state':'taken_down','reason':'spam'}}");
    settle();
    assertThat(rig.shown("a", "verdict")).isEqualTo("{'reason':'spam'}");

    restart(whole);

    rig.expect("a", "verdict", "{'state':'taken_down','reason':'spam'}");
  }

  @Test
  void backupHasNoOffsetOfEventsThatWentToAnotherGroup() throws Exception {
    send(0, "a", EMPTY);
    start("group: catalog");
    awaitCheckpoint("\"next\":1");
    // The connector finds no broker, and so leaves the stored copy as it is.
    restart(yaml("group: tags").replace(broker.address(), broker.saslAddress()));

    assertThat(rig.sources.backups().checkpoint("events").orElseThrow().toString())
        .doesNotContain("\"next\":1");
  }

  @Test
  void recordsThatFailTheirChecksumAreOneGapAndTheRestIsRead() throws Exception {
    send(0, "before", EMPTY).get();
    send(0, "damaged", EMPTY);
    send(0, "beside", EMPTY).get();
    send(0, "after", EMPTY).get();
    Path segment = broker.firstSegment(new TopicPartition(topic, 0));
    try (FileChannel file = FileChannel.open(segment, StandardOpenOption.WRITE)) {
      file.write(ByteBuffer.allocate(1), Files.readString(segment, ISO_8859_1).indexOf("damaged"));
    }

    start("group: catalog");

    rig.expect("after", "catalog", "{}");
    rig.expect("before", "catalog", "{}");
    assertThat(rig.letters("events")).singleElement().asString().contains("checksum");
    rig.expectState("events", "paused", "checksum");
  }

  @Test
  void compressedBacklogIsUnpackedALittleAtATime() {
    Map<String, Object> settings =
        Map.of("bootstrap.servers", broker.address(), "compression.type", "zstd");
    String large = "{\"version\":1,\"fields\":{},\"pad\":\"" + "0".repeat(400_000) + "\"}";
    try (KafkaProducer<String, String> packing =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      for (int n = 0; n < 100; n++) {
        packing.send(new ProducerRecord<>(topic, 0, "item" + n, large));
      }
    }

    start("group: catalog");

    settle();
    assertThat(rig.applied).hasSize(100);
    assertThat(rig.largestBatch).hasValueLessThan(20);
  }

  @Test
  void deleteAtAnOffsetThatTheBrokerHadLostDeletes() throws Exception {
    send(0, "first", EMPTY).get();
    Path segment = broker.firstSegment(new TopicPartition(topic, 0));
    long kept = Files.size(segment);
    for (String id : new String[] {"b", "c", "a"}) {
      send(0, id, "{'version':1,'create':true,'fields':{}}");
    }
    start("group: catalog");
    settle();
    loseEndOf(segment, kept);
    Rig.eventually(() -> assertThat(rig.letters("events").toString()).contains("missed"));

    try (KafkaProducer<String, String> fresh = broker.producer()) {
      fresh.send(new ProducerRecord<>(topic, 0, "a", "{\"version\":2,\"deleted\":true}")).get();
    }

    rig.expect("a", "catalog", "deleted");
  }

  @Test
  void partitionWithoutALeaderStopsNoOtherAndGoesOnWhereItWas() throws Exception {
    // The first commit makes the topic of offsets, which must not be on the second broker.
    start("group: catalog");
    settle();
    try (KafkaBroker second = broker.second();
        Admin admin = broker.admin()) {
      NewTopic split = new NewTopic(other, Map.of(0, List.of(1), 1, List.of(2)));
      Rig.eventually(() -> assertThat(admin.describeCluster().nodes().get()).hasSize(2));
      admin.createTopics(List.of(split)).all().get();
      producer.send(new ProducerRecord<>(other, 1, "before", EMPTY)).get();
      restart(bothTopics());
      awaitCheckpoint(other + "\",\"partition\":1,\"next\":1");
      rig.stop();
      dropBefore(new TopicPartition(other, 1), 1);
      second.kill();
      Rig.eventually(() -> assertThat(admin.describeCluster().nodes().get()).hasSize(1));

      producer.send(new ProducerRecord<>(other, 0, "a", EMPTY));
      rig.start().expect("a", "catalog", "{}");
      awaitCheckpoint(other + "\",\"partition\":0,\"next\":1");
      assertThat(rig.sources.wholeAsOfNanos()).isEmpty();

      second.restart();
      producer.send(new ProducerRecord<>(other, 1, "b", EMPTY));
      rig.expect("b", "catalog", "{}");
      assertThat(rig.gaps()).isEmpty();
    } finally {
      try (Admin admin = broker.admin()) {
        admin.unregisterBroker(2).all().get();
      }
    }
  }

  @Test
  void partitionWithoutALeaderHoldsUpNoRowOfASnapshot() throws Exception {
    String event =
        "{'op':'%s','after':{'id':'%s'},'source':{'snapshot':'%s','lsn':%d,'ts_ms':%4$d}}"
            .replace('\'', '"');
    String settings = "group: catalog, format: debezium";
    start(settings);
    settle();
    try (KafkaBroker second = broker.second();
        Admin admin = broker.admin()) {
      NewTopic split = new NewTopic(other, Map.of(0, List.of(1), 1, List.of(2)));
      Rig.eventually(() -> assertThat(admin.describeCluster().nodes().get()).hasSize(2));
      admin.createTopics(List.of(split)).all().get();
      producer.send(new ProducerRecord<>(other, 1, "a", event.formatted("c", "a", false, 1))).get();
      restart(yaml(settings).replace(topic, other));
      awaitCheckpoint(other + "\",\"partition\":1,\"next\":1");
      rig.stop();
      second.kill();
      Rig.eventually(() -> assertThat(admin.describeCluster().nodes().get()).hasSize(1));

      producer.send(new ProducerRecord<>(other, 0, "b", event.formatted("r", "b", "first", 2)));

      rig.start().expect("b", "catalog", "{}");
    } finally {
      try (Admin admin = broker.admin()) {
        admin.unregisterBroker(2).all().get();
      }
    }
  }

  @Test
  void eventsThatATopicDroppedWhileItWasUnlistedAreAGap() throws Exception {
    broker.createTopic(other, 1);
    producer.send(new ProducerRecord<>(other, "before", EMPTY));
    rig = new Rig(bothTopics(), folder).start();
    awaitCheckpoint(other + "\",\"partition\":0,\"next\":1");
    restart(yaml("group: catalog"));
    send(0, "a", EMPTY);
    awaitCheckpoint(topic + "\",\"partition\":0,\"next\":1");
    producer.send(new ProducerRecord<>(other, "before", null)).get();
    dropBefore(new TopicPartition(other, 0), 2);

    // A new consumer group stands for one whose offsets have expired.
    restart(bothTopics().replace("group: catalog}", named + "}"));

    rig.expectState("events", "paused", "may have been missed");
  }

  @Test
  void brokerThatLostItsEndAndTheLastCommitHasAGap() throws Exception {
    send(0, "first", EMPTY).get();
    Path segment = broker.firstSegment(new TopicPartition(topic, 0));
    long kept = Files.size(segment);
    start(named);
    settle(topic);
    try (Admin admin = broker.admin()) {
      var earlier = admin.listConsumerGroupOffsets(topic).partitionsToOffsetAndMetadata().get();
      send(0, "second", EMPTY);
      awaitCheckpoint("\"next\":2");
      rig.stop();
      admin.alterConsumerGroupOffsets(topic, earlier).all().get();
    }
    loseEndOf(segment, kept);

    rig.start().expectState("events", "paused", "may have been missed");
  }

  private static void loseEndOf(Path segment, long keptBytes) throws IOException {
    broker.kill();
    try (FileChannel file = FileChannel.open(segment, StandardOpenOption.WRITE)) {
      file.truncate(keptBytes);
    }
    broker.restart();
  }

  private static void dropBefore(TopicPartition partition, long offset) throws Exception {
    try (Admin admin = broker.admin()) {
      admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(offset))).all().get();
    }
  }

  private void awaitCheckpoint(String part) {
    Rig.eventually(() ->
        assertThat(rig.sources.backups().checkpoint("events").map(Object::toString).orElse(""))
            .contains(part));
  }
}
