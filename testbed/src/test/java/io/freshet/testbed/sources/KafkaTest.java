package io.freshet.testbed.sources;

import static io.freshet.sources.DeadLetter.Selection.ALL;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.freshet.model.config.Configuration;
import io.freshet.sources.DeadLetter;
import io.freshet.sources.Finding;
import io.freshet.sources.Sources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.RemoveMembersFromConsumerGroupOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KafkaTest {
  private static final AtomicInteger TOPICS = new AtomicInteger();
  private static KafkaBroker broker;
  private static KafkaProducer<String, String> producer;

  @TempDir Path folder;
  private final String topic = "topic" + TOPICS.incrementAndGet();
  private Rig rig;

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
    broker.createTopic(topic, 2);
  }

  @AfterEach
  void stopConnector() {
    if (rig != null) {
      rig.close();
    }
  }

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
    send(0, "a", null);
    send(0, "k", "{'op':'u','after':{'id':'c','rev':2,'body':'__debezium_unavailable_value'}}");
    send(0, "k", "{'op':'t'}");
    Rig.eventually(() -> assertThat(rig.letters("events")).hasSize(2));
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
    Rig.eventually(() ->
        assertThat(
                rig.node
                    .metadata()
                    .get("sources/checkpoint/events")
                    .join()
                    .map(entry -> entry.value().toStringUtf8())
                    .orElse(""))
            .contains("\"next\":1"));
    rig.stop();
    send(0, "lost", "{'version':1,'fields':{}}");
    send(0, "b", "{'version':1,'fields':{}}");
    producer.flush();
    try (Admin admin = broker.admin()) {
      admin
          .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(2)))
          .all()
          .get();
      admin
          .removeMembersFromConsumerGroup(topic, new RemoveMembersFromConsumerGroupOptions())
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
  void deadLetterWithholdsTheOlderValueAndReplaysUnderANewMapping() {
    start("group: catalog");
    send(0, "a", "{'version':1,'fields':{'title':'old'}}");
    send(0, "a", "{'version':2,'data':{'title':'new'}}");
    send(0, null, "not json");
    send(0, "b", "{'version':1,'fields':{'title':'not blocked'}}");
    rig.expect("b", "catalog", "{'title':'not blocked'}");
    Rig.eventually(() -> assertThat(rig.status("events").deadLetters()).isEqualTo(2));
    assertThat(rig.shown("a", "catalog")).isEqualTo("pending");
    DeadLetter letter = rig.letters("events").getFirst();
    assertThat(letter.item()).isEqualTo("a");
    assertThat(letter.position()).isEqualTo(topic + "-0-000000000001");
    assertThat(letter.reason()).isEqualTo("there is no object of fields at 'fields'");
    assertThat(rig.sources.replay("events", ALL).join())
        .isEqualTo(new DeadLetter.Replay(0, 2, null));

    rig.node.apply(yaml("group: catalog, paths: {fields: data}"));
    Rig.eventually(() ->
        assertThat(
                rig.sources
                    .replay("events", new DeadLetter.Selection(letter.position(), "", 1))
                    .join()
                    .replayed())
            .isEqualTo(1));
    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'new'}");
    assertThat(rig.sources.discard("events", ALL).join().discarded()).isEqualTo(1);
    assertThat(rig.letters("events")).isEmpty();
  }

  @Test
  void eventWithoutAVersionWithholdsOnlyWhatCameBeforeIt() {
    send(0, "a", "{'version':1,'fields':{'title':'old'}}");
    send(0, "a", "{broken");
    send(0, "a", "{'version':2,'fields':{'title':'newer'}}");
    send(0, "b", "{'version':1,'fields':{'title':'old'}}");
    send(0, "b", "{broken");
    start("group: catalog");
    rig.expect("b", "catalog", "pending");
    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'newer'}");

    // Another consumer group reads the topic from its start, as after a lost commit.
    rig.node.apply(yaml("group: catalog, properties: {group.id: again-" + topic + "}"));
    Rig.eventually(() -> assertThat(rig.status("events").changes()).isGreaterThanOrEqualTo(9));
    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'newer'}");
    assertThat(rig.sources.discard("events", ALL).join().discarded()).isEqualTo(2);
    assertThat(rig.shown("b", "catalog")).isEqualTo("{'title':'old'}");
  }

  @Test
  void replayOfAnEarlierLetterKeepsWithholdingForALaterOneThatNamesNoVersion() {
    start("group: catalog");
    for (String id : List.of("a", "b")) {
      send(0, id, "{'version':1,'fields':{'title':'oldest'}}");
      send(0, id, "{'rev':2,'fields':{'title':'older'}}");
    }
    send(0, "a", "{broken");
    Rig.eventually(() -> assertThat(rig.letters("events")).hasSize(3));
    catchUp();

    rig.node.apply(yaml("group: catalog, paths: {version: rev}"));
    Rig.eventually(
        () -> assertThat(rig.sources.replay("events", ALL).join().replayed()).isEqualTo(2));

    assertThat(rig.shown("b", "catalog")).isEqualTo("{'title':'older'}");
    assertThat(rig.shown("a", "catalog")).isEqualTo("pending");
    assertThat(rig.sources.discard("events", ALL).join().discarded()).isEqualTo(1);
    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'older'}");
  }

  @Test
  void discardOfAnEarlierLetterKeepsWithholdingForALaterOneOfTheSameBatch() {
    send(0, "a", "{'version':1,'fields':{'title':'old'}}");
    send(0, "a", "{broken");
    send(0, "a", "{broken again");
    producer.flush();
    start("group: catalog");
    rig.expect("a", "catalog", "pending");

    discard(rig.letters("events").getFirst());
    assertThat(rig.shown("a", "catalog")).isEqualTo("pending");
    discard(rig.letters("events").getFirst());
    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'old'}");
  }

  @Test
  void letterThatWasDiscardedDoesNotWithholdAnEarlierOneThatIsReplayed() {
    start("group: catalog");
    send(0, "a", "{'version':2,'data':{'title':'new'}}");
    send(0, "a", "{broken");
    catchUp();
    discard(rig.letters("events").getLast());
    assertThat(rig.shown("a", "catalog")).isEqualTo("pending");

    rig.node.apply(yaml("group: catalog, paths: {fields: data}"));
    Rig.eventually(
        () -> assertThat(rig.sources.replay("events", ALL).join().replayed()).isEqualTo(1));

    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'new'}");
  }

  @Test
  void offsetFromAnEarlierLifeOfTheTopicDoesNotStallTheReaderWithItsLeaderEpoch() throws Exception {
    try (Admin admin = broker.admin()) {
      // What a reader commits just after a topic whose leader had changed 5 times was replaced.
      OffsetAndMetadata stale = new OffsetAndMetadata(40, Optional.of(5), "freshet-topic:earlier");
      admin
          .alterConsumerGroupOffsets(topic, Map.of(new TopicPartition(topic, 0), stale))
          .all()
          .get();
    }
    send(0, "a", "{'version':1,'fields':{}}");

    start("group: catalog, properties: {group.id: " + topic + "}");

    rig.expect("a", "catalog", "{}");
    assertThat(rig.letters("events")).singleElement().asString().contains("created again");
  }

  @Test
  void sourceThatHasNoRoomForLettersWaitsAndDropsNone() {
    for (int n = 0; n < 3000; n++) {
      send(0, "item" + n, "{'version':1,'fields':{'title':5}}");
    }
    producer.flush();
    rig = new Rig(yaml("group: catalog"), folder);
    rig.upgraded = false;
    rig.start().expectState("events", "retrying", "no room for more dead letters");

    rig.upgraded = true;

    Rig.eventually(() -> assertThat(rig.node.metadata().count("sources/dead/").join()).isZero());
    Rig.eventually(() -> assertThat(rig.status("events").deadLetters()).isEqualTo(3000));
    rig.expect("item2999", "catalog", "pending");
  }

  @Test
  void letterThatTheFirstReleaseStoredIsCountedListedAndReplayed() {
    start("group: catalog");
    String stored =
        """
        {"format":1,"value":{"position":"videos-0-000000000001","item":"a","group":0,"withheld":[2],
        "reason":"why","event":"{\\"key\\":\\"a\\",\\"version\\":null,\\"value\\":\\"{\\\\\\"version\\\\\\":2,\\\\\\"fields\\\\\\":{}}\\"}",
        "whole":true,"atMillis":1}}
        """;
    rig.node
        .metadata()
        .put("sources/dead/events/videos-0-000000000001", ByteString.copyFromUtf8(stored))
        .join();

    assertThat(rig.status("events").deadLetters()).isEqualTo(1);
    assertThat(rig.letters("events")).extracting(DeadLetter::reason).containsExactly("why");
    assertThat(rig.sources.replay("events", ALL).join().replayed()).isEqualTo(1);
    assertThat(rig.shown("a", "catalog")).isEqualTo("{}");
    assertThat(rig.status("events").deadLetters()).isZero();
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
  void eventsThatTheBrokerDroppedUnreadAreReported() throws Exception {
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
    assertThat(rig.letters("events").getFirst().reason()).contains("some changes were missed");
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
  void checkNamesAMissingTopic() {
    assertThat(Sources.check(Configuration.parse(yaml("group: catalog").replace(topic, "nowhere"))))
        .extracting(Finding::problem)
        .containsExactly("there is no topic nowhere");
  }

  /** Returns once the events sent so far to partition 0 have had all their effects. */
  private void catchUp() {
    for (String marker : List.of("marker", "marker in a later batch")) {
      send(0, marker, "{'version':1,'fields':{}}");
      rig.expect(marker, "catalog", "{}");
    }
  }

  private void discard(DeadLetter letter) {
    rig.sources.discard("events", new DeadLetter.Selection(letter.position(), "", 1)).join();
  }

  private void start(String settings) {
    rig = new Rig(yaml(settings), folder).start();
  }

  private String yaml(String settings) {
    return """
    owner: catalog
    groups:
      catalog: {fields: {title: text, body: text}}
      tags: {fields: {tags: keyword}}
    sources:
      events: {type: kafka, brokers: "%s", topic: %s, %s}
    """
        .formatted(broker.address(), topic, settings);
  }

  private void send(int partition, String key, String value) {
    producer.send(
        new ProducerRecord<>(
            topic,
            partition,
            key == null ? null : key.replace('\'', '"'),
            value == null ? null : value.replace('\'', '"')));
  }
}
