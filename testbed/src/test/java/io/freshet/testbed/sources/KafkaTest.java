package io.freshet.testbed.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Proof;
import io.freshet.model.config.Configuration;
import io.freshet.sources.Finding;
import io.freshet.sources.Sources;
import io.freshet.sources.support.SourceGaps;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KafkaTest extends KafkaFixture {
  @Test
  void versionsDecideAndOffsetsDoNot() {
    start("group: catalog");
    send(0, "a", "{'id':'a','version':9,'fields':{'title':'newest','ignored':1}}");
    send(1, "a", "{'id':'a','version':3,'fields':{'title':'late'}}");
    send(0, "a", "{'id':'a','version':8,'fields':{'title':'later offset'}}");
    send(0, "b", "{'version':[2,1],'fields':{'title':'id from the key'}}");
    send(1, null, "{'id':7,'version':1,'fields':{'title':'a number'}}");
    rig.expect("b", "catalog", "{'title':'id from the key'}");
    rig.expect("7", "catalog", "{'title':'a number'}");
    settle();
    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'newest'}");
  }

  @Test
  void pathsFindTheIdTheVersionAndEachField() {
    start(
        "group: catalog, paths: {id: video.id, version: meta.rev, fields: {title: video.names.0}}");
    send(0, null, "{'meta':{'rev':4},'body':'top','video':{'id':'a','names':['first','second']}}");
    rig.expect("a", "catalog", "{'title':'first','body':'top'}");
  }

  @Test
  void tombstoneDeletesAnItemOfTheOwnerGroup() {
    start("group: catalog, paths: {key: video}");
    send(0, null, "{'id':'a','version':5,'fields':{'title':'x'}}");
    send(0, "{'video':'a'}", null);
    send(0, null, "{'id':'b','version':5,'deleted':true}");
    rig.expect("a", "catalog", "deleted");
    rig.expect("b", "catalog", "deleted");
  }

  @Test
  void tombstoneEmptiesAnotherGroupOnlyWithAVersion() {
    start("group: tags");
    send(0, "a", "{'version':5,'fields':{'tags':['x']}}");
    send(0, "b", "{'version':5,'fields':{'tags':['x']}}");
    ProducerRecord<String, String> versioned = new ProducerRecord<>(topic, 0, "a", null);
    versioned.headers().add("version", "6".getBytes(UTF_8));
    producer.send(versioned);
    send(0, "b", null);
    rig.expect("a", "tags", "{}");
    rig.expect("b", "tags", "pending");
    assertThat(rig.letters("events").getFirst().reason()).contains("'version' header");
  }

  @Test
  void announcementIsLookedUp() {
    Object item = Map.of("version", 7, "fields", Map.of("tags", "found"));
    try (JsonServer service = new JsonServer(_ -> new JsonServer.Reply(200, item))) {
      String lookup = "lookup: {url: '" + service.url() + "/{id}'}, fields: {tags";
      rig =
          new Rig(
                  yaml("group: tags, format: announcements").replace("fields: {tags", lookup),
                  folder)
              .start();
      send(0, null, "{'id':'a','version':7}");
      send(0, null, "{'id':'b','version':8}");
      rig.expect("a", "tags", "{'tags':'found'}");
      rig.expect("b", "tags", "pending");
    }
  }

  @Test
  void debeziumEnvelopeIsReadWithOrWithoutItsSchema() {
    start("group: catalog, format: debezium, paths: {version: after.rev}");
    send(0, "k", "{'op':'r','after':{'id':'a','rev':1,'title':'one','body':'long'}}");
    send(0, "k", "{'schema':{},'payload':{'op':'c','after':{'id':'b','rev':1,'title':'one'}}}");
    rig.expect("b", "catalog", "{'title':'one'}");
    send(
        0,
        "k",
        "{'op':'u','after':{'id':'a','rev':2,'title':'two','body':'__debezium_unavailable_value'}}");
    send(0, "k", "{'op':'d','before':{'id':'b','rev':1},'after':null}");
    send(0, "k", null);
    send(0, "k", "{'op':'u','after':{'id':'c','rev':2,'body':'__debezium_unavailable_value'}}");
    send(0, "k", "{'op':'m'}");
    settle();
    assertThat(rig.letters("events")).hasSize(2);
    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'two','body':'long'}");
    assertThat(rig.shown("b", "catalog")).isEqualTo("deleted");
    assertThat(rig.shown("c", "catalog")).isEqualTo("pending");
  }

  @Test
  void keyThatIsNotAPlainIdIsADeadLetterAndDeletesNoOtherItem() {
    start("group: catalog");
    send(0, "{'id':'a'}", null);
    send(0, "\0\0\0\7", null);

    Rig.eventually(() ->
        assertThat(rig.letters("events").toString())
            .contains("with paths.key", "its key is binary"));
    assertThat(rig.applied).isEmpty();
  }

  @Test
  void recreatedTopicIsReadFromItsStartThoughItHasPassedTheOldOffset() throws Exception {
    start("group: catalog");
    send(0, "a", "{'version':1,'fields':{}}");
    send(0, "a", "{broken before");
    rig.expect("a", "catalog", "pending");
    // The connector stops polling, and so misses the moment at which the topic is empty.
    rig.throttle = _ -> true;
    send(0, "held", "{'version':1,'fields':{}}");
    Rig.eventually(() -> assertThat(rig.throttledBatches).hasValueGreaterThan(15));
    try (Admin admin = broker.admin()) {
      admin.deleteTopics(List.of(topic)).all().get();
    }
    broker.createTopic(topic, 2);
    try (KafkaProducer<String, String> fresh = broker.producer()) {
      for (int n = 0; n < 10; n++) {
        fresh
            .send(
                new ProducerRecord<>(
                    topic,
                    0,
                    "new" + n,
                    n == 1 ? "{broken after" : "{\"version\":1,\"fields\":{}}"))
            .get();
      }
    }
    rig.throttle = _ -> false;

    rig.expect("new0", "catalog", "{}");
    rig.expect("new1", "catalog", "pending");
    assertThat(rig.letters("events").toString())
        .contains("broken before", "broken after", "created again");
  }

  @Test
  void eventsDroppedAfterTheGroupsOffsetsExpiredAreReported() throws Exception {
    start("group: catalog, properties: {group.id: " + topic + "}");
    send(0, "a", "{'version':1,'fields':{}}");
    Rig.eventually(
        () -> assertThat(rig.checkpoint("events")).contains("\"next\":1", "\"leaderEpoch\":0"));
    // The group exists only from its first commit.
    awaitCommit(topic, 1);
    rig.stop();
    send(0, "lost", "{'version':1,'fields':{}}");
    send(0, "b", "{'version':1,'fields':{}}");
    producer.flush();
    try (Admin admin = broker.admin()) {
      admin
          .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(2)))
          .all()
          .get();
      admin.deleteConsumerGroups(List.of(topic)).all().get();
    }

    rig.start().expect("b", "catalog", "{}");

    assertThat(rig.letters("events")).singleElement().asString().contains("may have been missed");
  }

  @Test
  void abortedTransactionsAreSkippedAndEveryCompressionIsRead() throws Exception {
    start("group: catalog");
    List<String> codecs = List.of("gzip", "snappy", "lz4", "zstd");
    for (String codec : codecs) {
      Map<String, Object> settings =
          Map.of(
              "bootstrap.servers",
              broker.address(),
              "transactional.id",
              topic,
              "compression.type",
              codec);
      try (KafkaProducer<String, String> writer =
          new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
        writer.initTransactions();
        writer.beginTransaction();
        writer
            .send(new ProducerRecord<>(topic, 0, codec, "{\"version\":2,\"deleted\":true}"))
            .get();
        writer.abortTransaction();
        writer.beginTransaction();
        writer.send(new ProducerRecord<>(topic, 0, codec, "{\"version\":1,\"fields\":{}}")).get();
        writer.commitTransaction();
      }
    }

    codecs.forEach(codec -> rig.expect(codec, "catalog", "{}"));
  }

  @Test
  void eventsThatUnpackToTooMuchForOnePollAreAllRead() {
    String event =
        "{\"version\":1,\"fields\":{\"title\":\"big\"},\"pad\":\"" + " ".repeat(500_000) + "\"}";
    Map<String, Object> settings =
        Map.of("bootstrap.servers", broker.address(), "compression.type", "zstd");
    try (var writer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      for (int id = 0; id < 100; id++) {
        writer.send(new ProducerRecord<>(topic, 0, "i" + id, event));
      }
    }
    start("group: catalog");

    settle();
    for (int id = 0; id < 100; id++) {
      assertThat(rig.shown("i" + id, "catalog")).isEqualTo("{'title':'big'}");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void offsetFromAnEarlierLifeOfTheTopicDoesNotStallTheReaderWithItsLeaderEpoch(boolean isNamed)
      throws Exception {
    rig =
        new Rig(
            yaml("group: catalog" + (isNamed ? ", properties: {group.id: " + topic + "}" : "")),
            folder);
    String group = isNamed ? topic : "freshet-" + rig.node.map().clusterId() + "-events";
    try (Admin admin = broker.admin()) {
      // What a reader commits just after a topic whose leader had changed 5 times was replaced.
      OffsetAndMetadata stale = new OffsetAndMetadata(40, Optional.of(5), "freshet-topic:earlier");
      admin
          .alterConsumerGroupOffsets(group, Map.of(new TopicPartition(topic, 0), stale))
          .all()
          .get();
    }
    send(0, "a", "{'version':1,'fields':{}}");

    rig.start().expect("a", "catalog", "{}");
    if (isNamed) {
      // Nothing shows that the offset was this cluster's, so it has missed nothing.
      assertThat(rig.letters("events")).isEmpty();
    } else {
      assertThat(rig.letters("events")).singleElement().asString().contains("created again");
    }
  }

  @Test
  void offsetsAreNotCommittedPastWhatStagingAcknowledged() {
    start("group: catalog");
    rig.throttle = _ -> true;
    send(0, "a", "{'version':1,'fields':{'title':'unacknowledged'}}");
    Rig.eventually(() -> assertThat(rig.throttledBatches).hasValueGreaterThan(15));
    rig.stop();
    rig.throttle = _ -> false;
    rig.start().expect("a", "catalog", "{'title':'unacknowledged'}");
  }

  @Test
  void rebalancesAndNewPartitionsLoseNothing() throws Exception {
    start(
        "group: catalog, properties: {group.id: "
            + topic
            + ", heartbeat.interval.ms: 100, metadata.max.age.ms: 200}");
    rig.expectState("events", "running", "");
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers", broker.address(), "group.id", topic, "enable.auto.commit", false);
    int sent = 0;
    try (KafkaConsumer<String, String> guest =
            new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
        Admin admin = broker.admin()) {
      guest.subscribe(List.of(topic));
      while (guest.assignment().isEmpty() || sent < 50) {
        send(sent % 2, "item" + sent++, "{'version':1,'fields':{}}");
        guest.poll(Duration.ofMillis(10));
      }
      admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(3))).all().get();
    }
    send(2, "item" + sent++, "{'version':1,'fields':{}}");
    IntStream.range(0, sent).forEach(n -> rig.expect("item" + n, "catalog", "{}"));
  }

  @Test
  void eventsThatTheBrokerDroppedUnreadPauseTheSourceUntilTheirGapHasEnded() throws Exception {
    start("group: catalog, properties: {group.id: " + topic + "}");
    send(0, "a", "{'version':1,'fields':{}}");
    try (Admin admin = broker.admin()) {
      Rig.eventually(() ->
          assertThat(
                  admin
                      .listConsumerGroupOffsets(topic)
                      .partitionsToOffsetAndMetadata()
                      .get()
                      .values())
              .anyMatch(at -> at.offset() == 1));
      rig.stop();
      send(0, "lost", "{'version':1,'fields':{}}");
      send(0, "b", "{'version':1,'fields':{}}");
      producer.flush();
      admin
          .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(2)))
          .all()
          .get();
    }
    rig.start().expect("b", "catalog", "{}");
    assertThat(rig.letters("events").getFirst().reason()).contains("may have been missed");
    rig.expectState("events", "paused", "may have been missed");
    rig.stop();
    rig.start().expectState("events", "paused", "may have been missed");
    SourceGaps gaps = new SourceGaps(rig.node.metadata());
    gaps.end(Proof.RELOAD, gaps.all().getFirst().group(), gaps.ofSource("events"));
    rig.expectState("events", "running", "");
    assertThat(rig.letters("events")).isEmpty();
  }

  @Test
  void saslSettingsPassThroughAndTheirSecretsAreNeverReported() throws IOException {
    Path secret = Files.writeString(folder.resolve("secret"), "two secretwords");
    String yaml =
        yaml("group: catalog, properties: {security.protocol: SASL_PLAINTEXT, sasl.mechanism: PLAIN,"
                + " sasl.jaas.config: 'org.apache.kafka.common.security.plain.PlainLoginModule"
                + " required username=freshet password=${file:"
                + secret
                + "};'}")
            .replace(broker.address(), broker.saslAddress());
    rig = new Rig(yaml, folder).start();
    rig.expectState("events", "retrying", "[hidden]");
    assertThat(rig.status("events").detail()).doesNotContain("secretwords");
    Files.writeString(secret, '"' + broker.password() + '"');
    send(0, "a", "{'version':1,'fields':{}}");
    rig.expect("a", "catalog", "{}");
  }

  @Test
  void sourceThatIsPointedAtAnotherGroupReadsItsTopicAgain() {
    start("group: tags, paths: {fields: {tags: state}}");
    send(0, "a", "{'version':1,'state':'taken_down'}");
    rig.expect("a", "tags", "{'tags':'taken_down'}");
    awaitCommit(1);

    rig.node.apply(yaml("group: verdict, paths: {fields: .}"));

    rig.expect("a", "verdict", "{'state':'taken_down'}");
  }

  @Test
  void checkNamesAMissingTopic() {
    assertThat(Sources.check(Configuration.parse(yaml("group: catalog").replace(topic, "nowhere"))))
        .extracting(Finding::problem)
        .containsExactly("there is no topic nowhere");
  }
}
