package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.freshet.model.json.Json;
import io.freshet.runtime.level.Release;
import io.freshet.sources.Sources;
import io.freshet.sources.support.Stored;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Debezium's first snapshot fills its topics one after another, in an order of its own. */
class KafkaFirstReadTest extends KafkaFixture {
  /** In which a connector that did not wait would have served the items. */
  private static final long WHILE_MILLIS = 2000;

  private final String verdicts = "db.public.verdicts_" + topic;

  private long snapshotAt = 1;

  private String both(String settings) {
    return yaml("group: catalog, format: debezium")
        + "  verdicts: {type: kafka, brokers: \"%s\", topic: %s, group: verdict, format: debezium%s}\n"
            .formatted(broker.address(), verdicts, settings);
  }

  private Set<String> startBoth(String settings) {
    rig = new Rig(both(settings), folder);
    Set<String> served = rig.watchServed();
    rig.start();
    return served;
  }

  private void row(String to, String id, String columns, String marker) {
    row(to, 0, id, columns, marker);
  }

  private void row(String to, int partition, String id, String columns, String marker) {
    String event =
        "{'op':'r','after':{'id':'%s',%s},'source':{'name':'db','lsn':%4$d,'ts_ms':%4$d,'snapshot':'%3$s'}}"
            .formatted(id, columns, marker, snapshotAt);
    var _ =
        producer.send(
            new ProducerRecord<>(
                to, partition, "{\"id\":\"" + id + "\"}", event.replace('\'', '"')));
    producer.flush();
  }

  private void items(String lastMarker) {
    row(topic, "a", "'title':'A'", "first");
    row(topic, "b", "'title':'B'", lastMarker);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itemsWaitForTakedownsThatTheSnapshotHasYetToSend(boolean topicExists)
      throws InterruptedException {
    if (topicExists) {
      broker.createTopic(verdicts, 1);
    }
    items("last_in_data_collection");
    Set<String> served = startBoth("");
    Thread.sleep(WHILE_MILLIS);
    if (!topicExists) {
      broker.createTopic(verdicts, 1);
    }
    row(verdicts, "z", "'state':'fine'", "first_in_data_collection");
    rig.expect("z", "verdict", "{'state':'fine'}");
    rig.stop();
    rig.start();
    Thread.sleep(WHILE_MILLIS);
    row(verdicts, "a", "'state':'taken_down'", "last");

    rig.expect("a", "catalog", "{'title':'A'}");
    Rig.eventually(() -> assertThat(served).contains("b "));
    assertThat(served).containsExactly("b ");
  }

  @Test
  void itemsWaitForATakedownThatTheSnapshotsLastRowHasOvertaken() throws InterruptedException {
    broker.createTopic(verdicts, 2);
    items("last_in_data_collection");
    row(verdicts, "y", "'state':'fine'", "first_in_data_collection");
    row(verdicts, "z", "'state':'fine'", "last");
    Set<String> served = startBoth("");
    rig.expect("z", "verdict", "{'state':'fine'}");
    for (int late = 0; late < 3; late++) {
      row(verdicts, 1, "x" + late, "'state':'fine'", "true");
      Thread.sleep(WHILE_MILLIS);
    }
    row(verdicts, 1, "a", "'state':'taken_down'", "true");
    rig.sources.resume("verdicts").join();
    rig.expect("a", "catalog", "{'title':'A'}");
    Rig.eventually(() -> assertThat(served).contains("b "));
    assertThat(served).containsExactly("b ");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void emptyTopicCountsOnlyOnceConnectHasDeliveredTheSnapshot(boolean isTableEmpty) {
    broker.createTopic(verdicts, 2);
    items("last");
    try (StandInConnect connect = new StandInConnect(verdicts)) {
      Set<String> served = startBoth(connect.setting());
      connect.expectMoreQuestions();
      connect.commit("{'ts_usec':999}");
      connect.expectMoreQuestions();
      connect.commit("{'ts_usec':1000,'snapshot':'INITIAL','snapshot_completed':false}");
      connect.expectMoreQuestions();
      assertThat(served).isEmpty();
      if (!isTableEmpty) {
        row(verdicts, "a", "'state':'taken_down'", "last_in_data_collection");
      }
      connect.commit("{'ts_usec':1000}");

      rig.expect("a", "catalog", "{'title':'A'}");
      Rig.eventually(
          () -> assertThat(served).isEqualTo(isTableEmpty ? Set.of("a ", "b ") : Set.of("b ")));
    }
  }

  /** MariaDB dates all in whole seconds, and an idle database sends nothing later. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void changeOfTheSnapshotsOwnSecondShowsItsEndByItsPosition(boolean isInTheTopic) {
    broker.createTopic(verdicts, 2);
    String event =
        "{'op':'%s','after':{'id':'%s'},'source':{'name':'db','file':'log.1','ts_ms':5000,%s}}";
    String last = event.formatted("r", "y", "'pos':500,'snapshot':'last'");
    var _ = producer.send(new ProducerRecord<>(verdicts, 0, "y", last.replace('\'', '"')));
    items("last_in_data_collection");
    try (StandInConnect connect = new StandInConnect(verdicts)) {
      String offset = "{'ts_sec':5,'server_id':1,'file':'log.1','pos':%d,'event':%d}";
      connect.commit(offset.formatted(400, 2));
      Set<String> served = startBoth(connect.setting());
      connect.expectMoreQuestions();
      connect.commit(offset.formatted(500, 0));
      connect.expectMoreQuestions();
      assertThat(served).isEmpty();
      if (isInTheTopic) {
        String change = event.formatted("c", "z", "'pos':600,'server_id':1");
        var _ = producer.send(new ProducerRecord<>(verdicts, 1, "z", change.replace('\'', '"')));
      } else {
        connect.commit(offset.formatted(500, 2));
      }
      Rig.eventually(() -> assertThat(served).hasSize(2));
    }
  }

  @Test
  void topicThatShowsItsLastRowNeedsNoWordOfConnect() {
    broker.createTopic(verdicts, 1);
    row(verdicts, "a", "'state':'taken_down'", "last_in_data_collection");
    items("last");
    try (StandInConnect connect = new StandInConnect(verdicts)) {
      Set<String> served = startBoth(connect.setting());
      Rig.eventually(() -> assertThat(served).containsExactly("b "));
    }
  }

  @Test
  void itemsWaitForATopicThatStallsAmidItsRows() throws InterruptedException {
    broker.createTopic(verdicts, 1);
    row(verdicts, "z", "'state':'fine'", "first_in_data_collection");
    items("last");
    Set<String> served = startBoth("");
    rig.expectState("verdicts", "running", "");
    Thread.sleep(2 * WHILE_MILLIS);
    row(verdicts, "a", "'state':'taken_down'", "last_in_data_collection");

    rig.expect("a", "catalog", "{'title':'A'}");
    Rig.eventually(() -> assertThat(served).contains("b "));
    assertThat(served).containsExactly("b ");
  }

  /** The topic is empty, or its second partition is. */
  private void expectNamedBeforeAnyItem(boolean isEmpty) {
    broker.createTopic(verdicts, 2);
    if (!isEmpty) {
      row(verdicts, "z", "'state':'fine'", "last_in_data_collection");
    }
    items("last");
    startBoth("");
    expectClosedFor("`connect`");
    rig.stop();
    rig.start();
    rig.expectState("verdicts", "running", "");
    expectClosedFor("`connect`");
  }

  /** The reason shows that the source has looked, and has found no proof. */
  private void expectClosedFor(String reason) {
    Rig.eventually(() ->
        assertThat(rig.gaps())
            .anyMatch(gap ->
                gap.closes(rig.node.configuration())
                    && gap.reason().contains(reason)
                    && gap.reason().contains("`freshet sources resume verdicts`")));
    assertThat(rig.shown("a", "catalog")).isEqualTo("absent");
  }

  private void expectOpen() {
    rig.expect("a", "catalog", "{'title':'A'}");
    Rig.eventually(() -> assertThat(rig.gaps()).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void silentTopicIsNamedUntilEachPartitionShowsTheEnd(boolean isEmpty)
      throws InterruptedException {
    expectNamedBeforeAnyItem(isEmpty);
    row(verdicts, 1, "a", "'state':'taken_down'", "true");
    rig.expect("a", "verdict", "{'state':'taken_down'}");
    expectClosedFor("`connect`");

    for (int partition = 0; partition < 2; partition++) {
      String change =
          "{'op':'c','after':{'id':'n%d'},'source':{'name':'db','lsn':2,'ts_ms':2}}"
              .formatted(partition);
      var _ =
          producer.send(new ProducerRecord<>(verdicts, partition, "n", change.replace('\'', '"')));
    }
    Rig.eventually(() -> assertThat(rig.gaps()).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void silentTopicIsNamedUntilConnectOrTheOperatorSpeaks(boolean asksConnect)
      throws InterruptedException {
    expectNamedBeforeAnyItem(true);
    try (StandInConnect connect = new StandInConnect(verdicts)) {
      if (asksConnect) {
        connect.commit("{'ts_usec':1000}");
        restart(both(connect.setting()));
      } else {
        rig.sources.resume("verdicts").join();
      }
      Rig.eventually(() -> assertThat(rig.gaps()).isEmpty());
    }
  }

  private void streamVerdicts() {
    for (int i = 1; i <= 5; i++) {
      String change =
          "{'op':'c','after':{'id':'n%d'},'source':{'name':'db','lsn':%1$d,'ts_ms':%1$d}}"
              .formatted(i);
      var _ = producer.send(new ProducerRecord<>(verdicts, 0, "n" + i, change.replace('\'', '"')));
    }
    producer.flush();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void changesBesideAnIncrementalSnapshotShowNoEnd(boolean hasReachedTheTable)
      throws InterruptedException {
    broker.createTopic(verdicts, 1);
    row(topic, "a", "'title':'A'", "incremental");
    if (hasReachedTheTable) {
      row(verdicts, "z", "'state':'fine'", "incremental");
    }
    streamVerdicts();
    startBoth("");
    expectClosedFor("no row of an initial snapshot");
    rig.sources.resume("verdicts").join();
    expectOpen();
  }

  @Test
  void itemsWaitUntilConnectShowsNoIncrementalSnapshot() {
    broker.createTopic(verdicts, 1);
    row(topic, "a", "'title':'A'", "incremental");
    row(topic, "b", "'title':'B'", "incremental");
    streamVerdicts();
    try (StandInConnect connect = new StandInConnect(verdicts)) {
      // This offset is older than the topic's events, so it may be from before the signal.
      connect.commit("{'ts_usec':4000}");
      Set<String> served = startBoth(connect.setting());
      connect.expectMoreQuestions();
      connect.commit("{'ts_usec':5000,'incremental_snapshot_collections':'[{}]'}");
      connect.expectMoreQuestions();
      assertThat(served).isEmpty();
      row(verdicts, "a", "'state':'taken_down'", "incremental");
      connect.commit("{'ts_usec':5000}");
      // A signal may have filtered it.
      expectClosedFor("though its table had rows");
      rig.sources.resume("verdicts").join();

      rig.expect("a", "catalog", "{'title':'A'}");
      Rig.eventually(() -> assertThat(served).containsExactly("b "));
    }
  }

  @Test
  void topicThatAnEarlierReleaseHasReadIsNotNamed() throws InterruptedException {
    broker.createTopic(verdicts, 1);
    items("last");
    rig = new Rig(both(""), folder);
    rig.level = Release.LEVEL_06 - 1;
    String checkpoint =
        "{'cluster':'%s','offsets':[{'topic':'%s','partition':0,'next':0,'metadata':''}]}"
            .formatted(rig.node.map().clusterId(), verdicts);
    rig.node
        .metadata()
        .put("sources/checkpoint/verdicts", ByteString.copyFromUtf8(checkpoint.replace('\'', '"')))
        .join();
    rig.start().expect("a", "catalog", "{'title':'A'}");

    assertThat(rig.gaps()).isEmpty();
  }

  @Test
  void tableWithoutATopicIsEmptyOnlyIfItsConnectorListsIt() {
    items("last");
    try (StandInConnect connect = new StandInConnect(topic)) {
      connect.commit("{'ts_usec':1000}");
      startBoth(connect.setting());
      expectClosedFor("there is no topic");
      connect.settings = ",'table.include.list':'public.verdicts_%s'".formatted(topic);
      expectOpen();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void topicThatHasLostItsFirstEventsNeedsASnapshotOrAYes(boolean takesSnapshot) throws Exception {
    broker.createTopic(verdicts, 1);
    row(verdicts, "a", "'state':'taken_down'", "first");
    row(verdicts, "z", "'state':'fine'", "last");
    streamVerdicts();
    dropFirstVerdict();
    items("last");
    try (StandInConnect connect = new StandInConnect(verdicts)) {
      connect.commit("{'ts_usec':9000}");
      startBoth(connect.setting());
      expectClosedFor("dropped the first events");
      if (takesSnapshot) {
        row(verdicts, "a", "'state':'taken_down'", "first");
        Stream.of("n1", "n2", "n3", "n4", "n5")
            .forEach(id -> row(verdicts, id, "'state':null", "true"));
        row(verdicts, "z", "'state':'fine'", "last");
      } else {
        rig.sources.resume("verdicts").join();
      }
      expectOpen();
    }
  }

  private void dropFirstVerdict() throws Exception {
    try (Admin admin = broker.admin()) {
      admin
          .deleteRecords(Map.of(new TopicPartition(verdicts, 0), RecordsToDelete.beforeOffset(1)))
          .all()
          .get();
    }
  }

  @Test
  void onlyThePresentOffsetOfAConnectorThatCopiesTheTableShowsItEmpty() {
    broker.createTopic(verdicts, 1);
    items("last");
    try (StandInConnect connect = new StandInConnect(topic)) {
      connect.commit("{'ts_usec':9000}");
      connect.settings = ",'snapshot.mode':'no_data'";
      startBoth(connect.setting());
      expectClosedFor("do not copy the table");
      connect.settings = ",'table.include.list':'public.videos'";
      expectClosedFor("no Debezium connector that writes");

      // The topic is that of the longer prefix, whose connector has failed before its first row.
      connect.connectors =
          """
          {'db':{'info':{'config':{'topic.prefix':'db'}},'status':{'tasks':[{'state':'RUNNING'}]}},
           'own':{'info':{'config':{'topic.prefix':'db.public'}},'status':{'tasks':[{'state':'FAILED'}]}}}
          """;
      connect.expectMoreQuestions();
      expectClosedFor("Wait for Kafka Connect");
      assertThat(Sources.check(rig.node.configuration()).toString())
          .contains("'own' is not running");

      connect.commitUnder("trial", "{'ts_usec':9000}");
      connect.connectors = "";
      connect.settings = "";
      connect.expectMoreQuestions();
      expectClosedFor("Wait for Kafka Connect");
      connect.commit("{'ts_usec':9000}");
      expectOpen();
    }
  }

  @Test
  void changeOfARowThatTheTopicNeverHadShowsThatItsTableWasNotCopied() {
    broker.createTopic(verdicts, 1);
    String update = "{'op':'u','after':{'id':'z'},'source':{'name':'db','lsn':2,'ts_ms':2}}";
    var _ = producer.send(new ProducerRecord<>(verdicts, 0, "z", update.replace('\'', '"')));
    items("last");
    try (StandInConnect connect = new StandInConnect(verdicts)) {
      connect.commit("{'ts_usec':9000}");
      startBoth(connect.setting());
      expectClosedFor("though its table had rows");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void tableIsEmptyOnlyIfItWasCapturedBeforeItsConnectorStreamed(boolean wasSeenInTime) {
    broker.createTopic(verdicts, 1);
    items("last");
    String streamed = "{'ts_usec':9000,'lsn_proc':9}";
    try (StandInConnect connect = new StandInConnect(verdicts)) {
      connect.commit(wasSeenInTime ? "{'ts_usec':1000,'snapshot':'INITIAL'}" : streamed);
      startBoth(connect.setting());
      expectClosedFor(wasSeenInTime ? "Wait for Kafka Connect" : "added to the connector later");
      if (wasSeenInTime) {
        rig.stop();
        connect.commit(streamed);
        rig.start();
      } else {
        rig.sources.resume("verdicts").join();
      }
      expectOpen();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whatAnotherSourceSawOfTheConnectorTellsAnAddedTableFromAnEmptyOne(boolean wasAdded) {
    broker.createTopic(verdicts, 1);
    items("last");
    try (StandInConnect connect = new StandInConnect(topic)) {
      connect.commit("{'ts_usec':9000}");
      connect.settings = wasAdded ? ",'table.include.list':'public.videos'" : "";
      start("group: catalog, format: debezium" + connect.setting());
      connect.expectMoreQuestions();
      settle();

      connect.settings = "";
      connect.commit(wasAdded ? "{'ts_usec':9000}" : "{'ts_usec':9000,'lsn_proc':9}");
      restart(both(connect.setting()));

      if (wasAdded) {
        Rig.eventually(() ->
            assertThat(rig.gaps())
                .anyMatch(gap -> gap.reason().contains("added to the connector later")));
      } else {
        Rig.eventually(() -> assertThat(rig.sources.backups().firstRead("verdicts")).isPresent());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readThatRelease050NotedNeedsAProofOrAYesBeforeTheFinish(boolean hasAged) throws Exception {
    broker.createTopic(verdicts, 1);
    if (hasAged) {
      producer.send(new ProducerRecord<>(verdicts, "a", "{}")).get();
      dropFirstVerdict();
    }
    rig =
        new Rig(
            withPlainVerdicts().replace("group: catalog", "reuses_ids: false, group: catalog"),
            folder);
    rig.level = Release.LEVEL_06 - 1;
    rig.node
        .metadata()
        .put(
            "sources/read/" + rig.group("verdict"),
            Stored.encode(Map.of("sources", List.of("verdicts"))))
        .join();
    rig.start().expectState("verdicts", "running", "");

    if (hasAged) {
      Rig.eventually(() ->
          assertThat(rig.sources.obstaclesToNewDefaults().join())
              .singleElement()
              .asString()
              .contains("dropped the first events", "`freshet sources resume verdicts`"));
      assertThat(rig.gaps()).isEmpty();
      rig.sources.resume("verdicts").join();
    }
    Rig.eventually(() -> assertThat(rig.sources.obstaclesToNewDefaults().join()).isEmpty());
  }

  @Test
  void readInABackupOfRelease050NeedsAProofOrAYes() throws Exception {
    broker.createTopic(verdicts, 1);
    streamVerdicts();
    dropFirstVerdict();
    start("group: catalog, format: debezium");
    rig.sources
        .backups()
        .restoreFirstRead("verdicts", Json.MAPPER.readTree("{\"group\":\"verdict\"}"));

    restart(withPlainVerdicts());

    expectClosedFor("dropped the first events");
  }

  @Test
  void connectThatIsAwayHoldsUpTheFinish() {
    try (StandInConnect connect = new StandInConnect(topic)) {
      start("group: catalog, format: debezium, reuses_ids: false" + connect.setting());
    }

    assertThat(rig.sources.obstaclesToNewDefaults().join())
        .singleElement()
        .asString()
        .contains("no running connector");
  }

  @Test
  void tailOfAbortedRecordsShowsNoEnd() {
    broker.createTopic(verdicts, 1);
    row(verdicts, "z", "'state':'fine'", "first_in_data_collection");
    try (KafkaProducer<String, String> crashing = beginTransaction("{}")) {
      crashing.abortTransaction();
    }
    items("last_in_data_collection");
    startBoth("");
    expectClosedFor("nothing shows yet");
    row(verdicts, "a", "'state':'taken_down'", "last");
    try (KafkaProducer<String, String> crashing = beginTransaction("{}")) {
      crashing.abortTransaction();
    }
    expectOpen();
  }

  private KafkaProducer<String, String> beginTransaction(String event) {
    KafkaProducer<String, String> sender =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", broker.address(), "transactional.id", verdicts),
            new StringSerializer(),
            new StringSerializer());
    sender.initTransactions();
    sender.beginTransaction();
    for (int i = 0; i < 20; i++) {
      var _ = sender.send(new ProducerRecord<>(verdicts, "a", event.replace('\'', '"')));
    }
    sender.flush();
    return sender;
  }

  private String withPlainVerdicts() {
    return both("").replace("verdict, format: debezium", "verdict");
  }

  @Test
  void plainTopicCountsOnlyOnceItExistsAndHasNoOpenTransaction() throws InterruptedException {
    items("last");
    rig = new Rig(withPlainVerdicts(), folder);
    Set<String> served = rig.watchServed();
    rig.start();
    expectClosedFor("there is no topic");

    rig.stop();
    broker.createTopic(verdicts, 1);
    try (var open = beginTransaction("{'id':'a','version':1,'fields':{'state':'taken_down'}}")) {
      rig.start();
      Thread.sleep(2 * WHILE_MILLIS);
      assertThat(served).isEmpty();
      open.commitTransaction();
    }
    expectOpen();
    Rig.eventually(() -> assertThat(served).containsExactly("b "));
  }

  @Test
  void neitherAProofNorAYesPassesToTheSourcesNextTopic() throws Exception {
    broker.createTopic(verdicts, 1);
    streamVerdicts();
    dropFirstVerdict();
    rig = new Rig(withPlainVerdicts(), folder).start();
    expectClosedFor("dropped the first events");
    rig.sources.resume("verdicts").join();
    Rig.eventually(() -> assertThat(rig.gaps()).isEmpty());

    restart(withPlainVerdicts().replace(verdicts, verdicts + "s"));
    expectClosedFor("there is no topic");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void connectorThatStartsOverInOneTableHasSkippedChangesOfItsOthers(boolean isEmptied) {
    broker.createTopic(verdicts, 1);
    items("last_in_data_collection");
    row(verdicts, "a", "'state':'fine'", "last");
    try (StandInConnect connect = new StandInConnect(topic)) {
      connect.commit("{'ts_usec':1000}");
      rig =
          new Rig(
                  both(connect.setting())
                      .replace("group: catalog", "reuses_ids: false, group: catalog"),
                  folder)
              .start();
      expectOpen();

      snapshotAt = 5001;
      items("last_in_data_collection");
      Rig.eventually(() ->
          assertThat(rig.gaps())
              .singleElement()
              .matches(
                  gap -> gap.source().equals("verdicts") && gap.closes(rig.node.configuration())));
      if (isEmptied) {
        connect.commit("{'ts_usec':5001000}");
        rig.expectState("verdicts", "paused", "Most of the group's items");
        rig.sources.resume("verdicts").join();
      } else {
        row(verdicts, "a", "'state':'taken_down'", "last");
      }
      expectOpen();
      assertThat(rig.shown("a", "verdict")).isEqualTo(isEmptied ? "{}" : "{'state':'taken_down'}");
    }
  }

  @Test
  void sourceThatMayLackChangesHoldsUpNoItem() {
    items("last_in_data_collection");
    Set<String> served = startBoth(", on_gap: serve");
    Rig.eventually(() -> assertThat(served).hasSize(2));
  }

  @Test
  void emptyTopicOfBlocksForOtherWritersItemsNeedsTheOperatorsWord() throws InterruptedException {
    start("group: verdict, format: debezium, many: true, paths: {id: after.video_id}");
    Rig.eventually(() -> assertThat(rig.gaps()).anyMatch(gap -> gap.reason().contains("resume")));
    assertThat(rig.gaps()).anyMatch(gap -> gap.closes(rig.node.configuration()));

    rig.sources.acceptGaps("events").join();
    Rig.eventually(() -> assertThat(rig.gaps()).isEmpty());
  }
}
