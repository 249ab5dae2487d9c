package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.model.Change;
import io.freshet.model.Doubt;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.sources.DeadLetter;
import io.freshet.sources.Sources;
import io.freshet.staging.Origin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

/** The broker really compacts: each test waits until the records in question are gone. */
class CompactedTopicTest extends KafkaFixture {
  private static final String EMPTY = "{'version':1,'fields':{}}";

  private String filler = "{'id':'filler','version':1,'fields':{}}";

  @Override
  Map<String, String> topicSettings() {
    return Map.of(
        "cleanup.policy", "compact",
        "segment.ms", "100",
        "min.cleanable.dirty.ratio", "0",
        "delete.retention.ms", "100");
  }

  @Test
  void itemWhoseTombstoneExpiredUnreadIsWithdrawnAndAnImportedOneNeedsApproval() {
    start("group: catalog");
    Change imported =
        new Change.Put(ItemId.of("imported"), rig.group("catalog"), Version.of(1), Fields.EMPTY);
    rig.staging.write(rig.node.configuration(), Origin.bulk("import"), List.of(imported)).join();
    send(0, "gone", EMPTY);
    send(0, "kept", EMPTY);
    awaitCommit(2);
    rig.stop();
    send(0, "gone", null);
    compactUntil("gone", 0);

    rig.start().expect("gone", "catalog", "withdrawn");

    Rig.eventually(() ->
        assertThat(rig.letters("events")).singleElement().asString().contains("resume the source"));
    assertThat(rig.shown("imported", "catalog")).isEqualTo("{}");
    rig.sources.resume("events").join();
    rig.expect("imported", "catalog", "withdrawn");
    assertThat(rig.shown("kept", "catalog")).isEqualTo("{}");
    send(0, "gone", "{'version':2,'fields':{'title':'again'}}");
    rig.expect("gone", "catalog", "{'title':'again'}");
  }

  @Test
  void sweepKeepsAnItemWhoseEventCanNoLongerBeRead() {
    filler = "{'new':'filler','version':1,'fields':{}}";
    start("group: catalog, paths: {id: old}");
    send(0, "gone", "{'old':'gone','version':1,'fields':{}}");
    // Its key cannot stand in for its id.
    send(0, "{'key':1}", "{'old':'kept','version':1,'fields':{}}");
    awaitCommit(2);
    restart(yaml("group: catalog, paths: {id: new}"));
    settle();
    rig.stop();
    send(0, "gone", null);
    compactUntil("gone", 0);

    rig.start().expect("gone", "catalog", "withdrawn");

    settle();
    assertThat(rig.shown("kept", "catalog")).isEqualTo("{}");
  }

  @Test
  void approvedSweepIsMadeThoughItsLetterIsDiscardedAtOnce() throws Exception {
    start("group: catalog");
    Change imported =
        new Change.Put(ItemId.of("imported"), rig.group("catalog"), Version.of(1), Fields.EMPTY);
    rig.staging.write(rig.node.configuration(), Origin.bulk("import"), List.of(imported)).join();
    send(0, "kept", EMPTY);
    awaitCommit(1);
    rig.stop();
    send(0, "imported", null);
    compactUntil("imported", 0);
    rig.start().expectState("events", "paused", "resume the source");
    awaitCaughtUp();

    CompletableFuture<Void> gate = rig.holdBack(Change.Withdraw.class::isInstance);
    rig.sources.resume("events").join();
    discard(rig.letters("events").getFirst());

    Rig.eventually(() -> assertThat(gate.getNumberOfDependents()).isPositive());
    assertThat(rig.sources.backups().doubt("events")).contains("withdraw");
    gate.complete(null);
    rig.expect("imported", "catalog", "withdrawn");
    Rig.eventually(() -> assertThat(rig.sources.backups().doubt("events")).isNull());
  }

  @Test
  void outageThatOutlastsTombstonesIsAGapUntilItsSweepHasEnded() throws Exception {
    start("group: catalog");
    send(0, "gone", EMPTY);
    settle();
    // Its bookmark then shows that the first reading has ended.
    send(0, "kept", EMPTY);
    settle();
    rig.stop();
    send(0, "gone", null);
    compactUntil("gone", 0);
    Thread.sleep(Duration.ofSeconds(10));
    CompletableFuture<Void> gate = rig.holdBack(Change.Withdraw.class::isInstance);
    rig.start();
    Rig.eventually(() -> assertThat(gate.getNumberOfDependents()).isPositive());

    assertThat(rig.gaps()).anyMatch(gap -> !gap.accepted());
    gate.complete(null);
    Rig.eventually(() ->
        assertThat(rig.gaps())
            .filteredOn(gap -> gap.kind() != Doubt.REUSED_IDS)
            .noneMatch(gap -> gap.closes(rig.node.configuration())));
    assertThat(rig.shown("gone", "catalog")).isEqualTo("withdrawn");
  }

  @Test
  void newCompactedTopicOfTheOwnerNeedsALifeOrIdsThatAreNeverUsedAgain() {
    Configuration plain = Configuration.parse(yaml("group: catalog"));
    assertThatThrownBy(Sources.admit(null, plain)::join).hasMessageContaining("paths.life");

    Sources.admit(plain, plain).join();
    Configuration alone = Configuration.parse(plain.yaml().replaceFirst("(?m)^  tags: .*\n", ""));
    Sources.admit(null, alone).join();
    assertThatThrownBy(Sources.admit(alone, plain)::join).hasMessageContaining("paths.life");
    for (String settings :
        List.of(
            "group: catalog, paths: {life: born}",
            "group: catalog, reuses_ids: false",
            "group: tags")) {
      Sources.admit(null, Configuration.parse(yaml(settings))).join();
    }
  }

  @Test
  void lifeEndsTheOldItemWhoseDeleteWasCompacted() throws InterruptedException {
    replaceAnItemUnread("group: catalog, paths: {life: born}");

    assertThat(rig.shown("a", "tags")).isEqualTo("absent");
    assertThat(rig.gaps()).noneMatch(gap -> gap.reason().contains("paths.life"));
  }

  @Test
  void sourceWithoutALifeIsNamedOnceCompactionHasTakenUnreadEvents() throws InterruptedException {
    replaceAnItemUnread("group: catalog");

    awaitCaughtUp();
    assertThat(rig.gaps())
        .anyMatch(
            gap -> gap.closes(rig.node.configuration()) && gap.reason().contains("paths.life"));
    restart(yaml("group: catalog, reuses_ids: false"));
    Rig.eventually(() -> assertThat(rig.gaps()).isEmpty());
  }

  private void replaceAnItemUnread(String settings) {
    start(settings);
    for (int version = 1; version <= 2; version++) {
      send(
          0,
          "a",
          "{'version':%d,'born':'2026-01-01T00:00:00Z','fields':{'title':'old'}}"
              .formatted(version));
      settle();
    }
    rig.write(new Change.Put(ItemId.of("a"), rig.group("tags"), Version.of(1), Fields.of("old")));
    rig.stop();
    send(0, "a", null);
    send(0, "a", "{'version':4,'born':'2026-02-01T00:00:00Z','fields':{'title':'new'}}");
    compactUntil("a", 1);
    rig.start().expect("a", "catalog", "{'title':'new'}");
  }

  @Test
  void sweepEmptiesAnotherGroupButLiftsNoTakedown() {
    start("group: verdict");
    send(0, "hidden", "{'version':1,'fields':{'state':'taken_down'}}");
    send(0, "limited", "{'version':1,'fields':{'state':'limited'}}");
    awaitCommit(2);
    rig.stop();
    send(0, "hidden", null);
    send(0, "limited", null);
    compactUntil("limited", 0);

    rig.start().expect("limited", "verdict", "{}");

    rig.expectState("events", "running", "");
    assertThat(rig.shown("hidden", "verdict")).isEqualTo("{'state':'taken_down'}");
    assertThat(rig.letters("events")).singleElement().asString().contains("hidden", "it stands");
  }

  @Test
  void sweepEmptiesWhatATombstoneKeepsForTheNextItem() {
    start("group: verdict");
    ItemId id = ItemId.of("a");
    send(0, "a", "{'version':1,'fields':{'state':'approved'}}");
    settle();
    rig.write(new Change.Delete(id, rig.group("catalog"), Version.of(1)));
    rig.stop();
    send(0, "a", null);
    compactUntil("a", 0);
    rig.start();
    settle();

    rig.write(new Change.Create(id, rig.group("catalog"), Version.of(2), Fields.EMPTY));
    assertThat(rig.shown("a", "verdict")).isEqualTo("{}");
  }

  @Test
  void debeziumsTombstoneDeletesWhenCompactionHasTakenItsDelete() throws Exception {
    set("delete.retention.ms", "86400000");
    filler = "{'op':'r','after':{'id':'filler','rev':1}}";
    start("group: catalog, format: debezium, paths: {version: after.rev}");
    send(0, "{'id':1}", "{'op':'c','after':{'id':1,'rev':1,'title':'x'}}");
    awaitCommit(1);
    rig.stop();
    send(0, "{'id':1}", "{'op':'d','before':{'id':1,'rev':1}}");
    send(0, "{'id':1}", null);
    compactUntil("{\"id\":1}", 1);

    rig.start().expect("1", "catalog", "deleted");
  }

  @Test
  void topicThatAlsoDropsOldEventsIsSweptAsFarAsItReachesAndAsksAboutTheRest() throws Exception {
    set("cleanup.policy", "compact,delete");
    start("group: catalog, reuses_ids: false");
    send(0, "expired", EMPTY);
    send(0, "gone", EMPTY);
    awaitCommit(2);
    rig.stop();
    try (Admin admin = broker.admin()) {
      admin
          .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(1)))
          .all()
          .get();
    }
    send(0, "gone", null);
    compactUntil("gone", 0);

    rig.start();

    Rig.eventually(() -> assertThat(rig.letters("events").toString()).contains("cannot find them"));
    assertThat(rig.shown("gone", "catalog")).isEqualTo("withdrawn");
    assertThat(rig.shown("expired", "catalog")).isEqualTo("{}");

    // The source stays named, across a restart too, until an operator has answered.
    rig.stop();
    rig.start();
    send(0, "later", EMPTY);
    rig.expect("later", "catalog", "{}");
    assertThat(rig.letters("events").toString()).contains("cannot find them");
    assertThat(rig.gaps()).anyMatch(gap -> gap.isNamed(rig.node.configuration()));
    assertThat(rig.gaps()).noneMatch(gap -> gap.closes(rig.node.configuration()));
  }

  @Test
  void sweepKeepsWhatARequestWrote() {
    start("group: catalog");
    rig.write(new Change.Put(ItemId.of("sent"), rig.group("catalog"), Version.of(1), Fields.EMPTY));
    send(0, "gone", EMPTY);
    awaitCommit(1);
    rig.stop();
    send(0, "gone", null);
    compactUntil("gone", 0);

    rig.start().expect("gone", "catalog", "withdrawn");

    rig.expectState("events", "paused", "resume the source");
    assertThat(rig.shown("sent", "catalog")).isEqualTo("{}");
  }

  @Test
  void placeholderKeepsNoValueThatACompactedUpdateMayHaveReplaced() throws Exception {
    set("delete.retention.ms", "86400000");
    filler = "{'op':'r','after':{'id':'filler','rev':1}}";
    String sameBody = "'title':'edited','body':'__debezium_unavailable_value'";
    start("group: catalog, format: debezium, paths: {version: after.rev}");
    change(0, "c", 1, "a", "'rev':1,'body':'old'");
    change(0, "c", 2, "next", "'rev':1,'body':'old'");
    settle();
    rig.stop();
    change(0, "u", 3, "a", "'rev':2,'body':'new'");
    change(0, "u", 4, "a", "'rev':3," + sameBody);
    change(0, "u", 5, "next", "'rev':2," + sameBody);
    compactUntil("{\"id\":\"a\"}", 1);

    rig.start();

    settle();
    assertThat(rig.sources.replay("events", DeadLetter.Selection.ALL).join().remaining()).isOne();
    assertThat(rig.shown("a", "catalog")).isEqualTo("pending");
    assertThat(rig.shown("next", "catalog")).isEqualTo("{'title':'edited','body':'old'}");
  }

  @Test
  void markersAfterAnOutageRaiseNoAlarm() throws Exception {
    set("cleanup.policy", "compact,delete");
    set("delete.retention.ms", "0");
    set("min.compaction.lag.ms", "86400000");
    start("group: catalog, format: debezium, reuses_ids: false");
    Map<String, Object> settings =
        Map.of("bootstrap.servers", broker.address(), "transactional.id", topic);
    try (KafkaProducer<String, String> writer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      writer.initTransactions();
      commit(writer, 10, "a", "'body':'one'");
      settle();
      rig.stop();
      commit(writer, 20, "b", "'body':'two'");
    }
    rig.start();
    settle();

    assertThat(rig.letters("events")).isEmpty();
  }

  @Test
  void abortedTransactionIsNoCompaction() throws Exception {
    set("delete.retention.ms", "86400000");
    set("min.compaction.lag.ms", "86400000");
    start("group: catalog, format: debezium, paths: {version: source.lsn}");
    Map<String, Object> settings =
        Map.of("bootstrap.servers", broker.address(), "transactional.id", topic);
    try (KafkaProducer<String, String> writer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      writer.initTransactions();
      commit(writer, 10, "a", "'body':'old'");
      settle();
      rig.stop();
      writer.beginTransaction();
      writer.send(update(20, "a", "'body':'aborted'")).get();
      writer.abortTransaction();
      commit(writer, 30, "a", "'title':'edited','body':'__debezium_unavailable_value'");
    }

    rig.start();
    settle();

    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'edited','body':'old'}");
    assertThat(rig.gaps()).isEmpty();
  }

  @Test
  void holeOfOneOffsetIsNoMarkerIfCompactionHasTakenTheStoredValuesEvent() throws Exception {
    set("delete.retention.ms", "86400000");
    set("min.compaction.lag.ms", "86400000");
    filler = "{'op':'r','after':{'id':'filler'},'source':{'lsn':1}}";
    String sameBody = "'title':'edited','body':'__debezium_unavailable_value'";
    start("group: catalog, format: debezium, paths: {version: source.lsn}");
    Map<String, Object> settings =
        Map.of("bootstrap.servers", broker.address(), "transactional.id", topic);
    try (KafkaProducer<String, String> writer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      writer.initTransactions();
      commit(writer, 10, "a", "'body':'old'");
      commit(writer, 20, "sound", "'body':'old'");
      settle();
      rig.stop();
      commit(writer, 30, "sound", sameBody);
      rig.start().expect("sound", "catalog", "{'title':'edited','body':'old'}");
      settle();
      rig.stop();
      writer.beginTransaction();
      writer.send(update(40, "b", "'body':'short'"));
      writer.send(update(50, "a", "'body':'new'"));
      writer.send(update(60, "a", sameBody));
      writer.commitTransaction();
      set("min.compaction.lag.ms", "0");
      // Fillers with one key would leave holes that no marker explains.
      AtomicInteger fillers = new AtomicInteger();
      compactUntil("{\"id\":\"a\"}", 1, () -> "filler" + fillers.incrementAndGet());

      rig.start();
      settle();
    }

    assertThat(rig.sources.replay("events", DeadLetter.Selection.ALL).join().remaining()).isOne();
    assertThat(rig.shown("a", "catalog")).isEqualTo("pending");
  }

  private void commit(KafkaProducer<String, String> writer, int lsn, String id, String columns) {
    writer.beginTransaction();
    writer.send(update(lsn, id, columns));
    writer.commitTransaction();
  }

  private ProducerRecord<String, String> update(int lsn, String id, String columns) {
    String event =
        "{'op':'u','after':{'id':'%s',%s},'source':{'lsn':%d}}".formatted(id, columns, lsn);
    return new ProducerRecord<>(topic, 0, "{\"id\":\"" + id + "\"}", event.replace('\'', '"'));
  }

  @Test
  void noLetterBringsBackARowWhoseDeleteWasCompactedAway() {
    start("group: catalog");
    send(0, "gone", EMPTY);
    for (String id : List.of("gone", "never served", "kept")) {
      send(0, id, "{'rev':2,'fields':{'title':'new'}}");
    }
    settle();
    rig.stop();
    send(0, "never served", null);
    send(0, "gone", null);
    compactUntil("never served", 0);
    compactUntil("gone", 0);
    rig.start();
    settle();
    restart(yaml("group: catalog, paths: {version: rev}"));

    assertThat(rig.sources.replay("events", DeadLetter.Selection.ALL).join().remaining()).isZero();
    assertThat(Stream.of("gone", "never served", "kept").map(id -> rig.shown(id, "catalog")))
        .containsExactly("withdrawn", "withdrawn", "{'title':'new'}");
  }

  @Test
  void loneTombstoneFromBeforeTheFirstReadingEmptiesAnotherGroup() throws Exception {
    set("delete.retention.ms", "86400000");
    set("min.compaction.lag.ms", "86400000");
    change(0, "c", 1, "a", "'tags':'x'");
    send(0, "{'id':'a'}", null).get();

    start("group: tags, format: debezium, paths: {version: source.lsn}");

    rig.expect("a", "tags", "{}");
  }

  @Test
  void idThatACompactedUpdateChangedIsWithdrawn() throws Exception {
    set("delete.retention.ms", "86400000");
    filler = "{'op':'r','after':{'slug':'filler','rev':1}}";
    start("group: catalog, format: debezium, paths: {id: after.slug, version: after.rev}");
    String update = "{'op':'u','before':{'slug':'%s'},'after':{'slug':'new','rev':%d}}";
    send(0, "{'pk':1}", "{'op':'c','after':{'slug':'old','rev':1}}");
    settle();
    rig.stop();
    send(0, "{'pk':1}", update.formatted("old", 2));
    send(0, "{'pk':1}", update.formatted("new", 3));
    compactUntil("{\"pk\":1}", 1);

    rig.start().expect("old", "catalog", "withdrawn");
  }

  @Test
  void insertAfterACompactedUpdateEndsNoOtherGroup() throws Exception {
    set("delete.retention.ms", "86400000");
    filler = "{'op':'r','after':{'id':'filler','rev':1}}";
    start("group: catalog, format: debezium, paths: {version: after.rev}");
    change(0, "c", 1, "a", "'rev':1,'title':'old'");
    settle();
    rig.write(new Change.Put(ItemId.of("a"), rig.group("tags"), Version.of(1), Fields.of("old")));
    rig.stop();
    change(0, "u", 2, "a", "'rev':2,'title':'edited'");
    // By default Debezium sends nothing for the TRUNCATE with which a reload begins.
    change(0, "c", 3, "a", "'rev':3,'title':'new'");
    compactUntil("{\"id\":\"a\"}", 1);

    rig.start().expect("a", "catalog", "{'title':'new'}");
    assertThat(rig.shown("a", "tags")).isEqualTo("{'tags':'old'}");
  }

  private void set(String name, String value) throws Exception {
    try (Admin admin = broker.admin()) {
      AlterConfigOp change =
          new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET);
      admin
          .incrementalAlterConfigs(
              Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), List.of(change)))
          .all()
          .get();
      // The controller answers before the broker has the setting.
      ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
      Rig.eventually(() ->
          assertThat(admin.describeConfigs(List.of(resource)).all().get().get(resource).get(name))
              .extracting(ConfigEntry::value)
              .isEqualTo(value));
    }
  }

  /** Rolls segments until only so many records with this key are left. */
  private void compactUntil(String key, int left) {
    compactUntil(key, left, () -> "filler");
  }

  private void compactUntil(String key, int left, Supplier<String> fillerKeys) {
    List<TopicPartition> first = List.of(new TopicPartition(topic, 0));
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(
            Map.of("bootstrap.servers", broker.address(), "fetch.max.wait.ms", 10),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.assign(first);
      Rig.eventually(() -> {
        long last = send(0, fillerKeys.get(), filler).get().offset();
        consumer.seekToBeginning(first);
        List<String> keys = new ArrayList<>();
        while (consumer.position(first.getFirst()) <= last) {
          consumer.poll(Duration.ofMillis(50)).forEach(record -> keys.add(record.key()));
        }
        assertThat(keys).filteredOn(key::equals).hasSize(left);
      });
    }
  }
}
