package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import io.freshet.model.Change;
import io.freshet.model.Doubt;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.runtime.level.Release;
import io.freshet.sources.DeadLetter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The checks of rows, on orders of events that a real Debezium cannot be made to send. */
class DebeziumRowsTest extends KafkaFixture {
  private static final String OWNER = "group: catalog, format: debezium";
  private static final String VERDICTS = "group: verdict, format: debezium";
  private static final String DOWN = "'id':'a','state':'taken_down','reason':null";
  private static final String FINE = "'id':'a','state':'fine','reason':null";

  private long lsn = 100;
  private String into = topic;
  private String connector = "postgresql";

  @Test
  void columnThatIsAddedLaterLeavesOlderRowsEmptyAndOneThatVanishesDoesNot() {
    post(event(0, "c", "{'id':'old'}", "'id':'old','title':'a'"));
    post(event(1, "c", "{'id':'new'}", "'id':'new','title':'b','body':null"));
    start(OWNER);
    settle();
    readAgain(OWNER);
    assertThat(rig.shown("old", "catalog")).isEqualTo("{'title':'a'}");

    post(event(0, "c", "{'id':'next'}", "'id':'next','title':'c'"));
    rig.expect("next", "catalog", "pending");
    Rig.eventually(() -> assertThat(rig.letters("events").toString()).contains("'body'"));
    rig.sources.replay("events", DeadLetter.Selection.ALL).join();
    assertThat(rig.shown("next", "catalog")).isEqualTo("pending");

    restart(yaml(OWNER).replace(", body: text", ""));
    rig.sources.replay("events", DeadLetter.Selection.ALL).join();
    rig.expect("next", "catalog", "{'title':'c'}");
  }

  @Test
  void valueThatAnEarlierReleaseStoredShowsThatItsColumnHasVanished() {
    rig = new Rig(yaml(OWNER), folder);
    rig.level = Release.LEVEL_06;
    rig.start();
    post(event(0, "r", "{'id':'a'}", "'id':'a','title':'a','body':'generated'"));
    settle();
    rig.stop();
    rig.level = Release.LEVEL_07;
    rig.start();
    post(event(0, "u", "{'id':'a'}", "'id':'a','title':'b'"));

    rig.expect("a", "catalog", "pending");
  }

  @Test
  void insertThatOvertakesTheDeleteOfItsIdsLastRowIsNoSecondRow() throws InterruptedException {
    startWithItem(VERDICTS);
    post(event(0, "c", "{'n':1,'id':'a'}", DOWN));
    var delete = event(0, "d", "{'n':1,'id':'a'}", "'id':'a'");
    post(event(1, "c", "{'n':2,'id':'a'}", FINE));
    post(event(1, "c", "{'n':3,'id':'b'}", FINE.replace("'a'", "'b'")));
    rig.expect("b", "verdict", "{'state':'fine'}");
    post(delete);
    settle();

    assertThat(rig.shown("a", "verdict")).isEqualTo("{'state':'fine'}");
    assertThat(rig.gaps()).noneMatch(gap -> gap.kind() == Doubt.SECOND_ROWS);
    assertThat(rig.letters("events")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"d", "t"})
  void rowThatHasEndedWithoutNamingItsIdIsNoFirstRow(String end) throws InterruptedException {
    startWithItem(VERDICTS);
    post(event(0, "c", "{'n':1}", DOWN));
    settle();
    CompletableFuture<Void> sweeps = new CompletableFuture<>();
    rig.beforeListingLetters = _ -> sweeps;
    post(event(0, end, "{'n':1}", "'n':1,'id':''"));
    post(event(1, "c", "{'n':2}", FINE));
    rig.expect("a", "verdict", "{'state':'fine'}");
    sweeps.complete(null);
    settle();

    assertThat(rig.gaps()).noneMatch(gap -> gap.kind() == Doubt.SECOND_ROWS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondRowLiftsNoTakedownThroughARestart(boolean hasLostTheFirst) throws Exception {
    startWithItem(VERDICTS);
    post(event(0, "c", "{'n':1}", DOWN));
    settle();
    if (hasLostTheFirst) {
      try (Admin admin = broker.admin()) {
        var first = Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(1));
        admin.deleteRecords(first).all().get();
      }
    }
    Set<String> served = rig.watchServed("verdict");
    post(event(1, "c", "{'n':2}", FINE));
    post(event(1, "c", "{'n':3}", FINE.replace("'a'", "'b'")));
    rig.expect("b", "verdict", "{'state':'fine'}");
    rig.stop();
    rig.start();

    Rig.eventually(() -> assertThat(rig.letters("events")).hasSize(1));
    assertThat(rig.gaps()).anyMatch(gap -> gap.kind() == Doubt.SECOND_ROWS);
    assertThat(served).isEmpty();

    rig.sources.resume("events").join();
    post(event(1, "u", "{'n':2}", FINE));
    rig.expect("a", "verdict", "{'state':'fine'}");
    assertThat(rig.gaps()).noneMatch(gap -> gap.kind() == Doubt.SECOND_ROWS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void twoRowsOfOneSnapshotAreASecondRowUnlessOneIsACopy(int key) throws InterruptedException {
    startWithItem(VERDICTS);
    post(event(0, "r", "{'n':1}", DOWN));
    lsn -= 10;
    post(event(0, "r", "{'n':" + key + "}", key == 1 ? DOWN : FINE));
    settle();

    assertThat(rig.isServed("a")).isFalse();
    assertThat(rig.gaps().stream().anyMatch(gap -> gap.kind() == Doubt.SECOND_ROWS))
        .isEqualTo(key != 1);
  }

  @Test
  void blockInAnotherCaseHidesItsItemUnlessIdsAreExact() {
    String blocks = VERDICTS + ", many: true, paths: {id: after.id}";
    startWithItem(blocks);
    post(event(0, "c", "{'n':1}", DOWN.replace("'a'", "'A'")));
    Rig.eventually(() -> assertThat(rig.isServed("a")).isFalse());

    restart(yaml(blocks + ", exact_ids: true"));
    Rig.eventually(() -> assertThat(rig.isServed("a")).isTrue());
  }

  @Test
  void itemThatFollowsATakedownInAnotherCaseIsHidden() {
    startWithItem(VERDICTS);
    post(event(0, "c", "{'id':'A'}", DOWN.replace("'a'", "'A'")));
    post(event(0, "c", "{'id':'b'}", DOWN.replace("'a'", "'b'")));
    rig.expect("a", "verdict", "pending");
    rig.write(item("B"));

    rig.expect("B", "verdict", "pending");
  }

  @Test
  void copyThatAnEarlierReleaseKeptUnderAShiftedUuidGoesWithItsRowsNextChange() {
    String id = "7c9e6679-7425-40de-944b-e07fc1f90a00";
    String shifted = "007c9e66-7974-2540-de94-4be07fc1f90a";
    String row = "'id':'%s','title':'%s','body':null";
    start(OWNER);
    post(event(0, "c", "{'id':'" + id + "'}", row.formatted(id, "old")));
    post(event(0, "u", "{'id':'" + shifted + "'}", row.formatted(shifted, "copy")));
    connector = "mariadb";
    post(event(0, "u", "{'id':'" + shifted + "'}", row.formatted(shifted, "new")));

    rig.expect(id, "catalog", "{'title':'new'}");
    rig.expect(shifted, "catalog", "deleted");
  }

  /** Another collection or cluster may share the consumer group, and be further ahead. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newItemWaitsForTheSourceOfItsTakedownsWhileOtherItemsGoOn(boolean anotherHasCommitted)
      throws Exception {
    String videos = topic + ".videos";
    String verdicts = topic + ".verdicts";
    broker.createTopic(videos, 1);
    broker.createTopic(verdicts, 1);
    String source = "  %s: {type: kafka, brokers: '%s', topic: %s, on_gap: serve, %s}\n";
    String yaml =
        yaml(OWNER).replaceFirst("(?m)^  events: .*\n", "")
            + source.formatted("videos", broker.address(), videos, OWNER)
            + source.formatted(
                "verdicts",
                broker.address(),
                verdicts,
                VERDICTS + ", properties: {group.id: " + topic + "}");
    rig = new Rig(yaml, folder).start();
    String row = "'id':'%s','title':'%s','body':null";
    into = videos;
    post(event(0, "c", "{'id':'b'}", row.formatted("b", "old")));
    rig.expect("b", "catalog", "{'title':'old'}");
    Set<String> served = rig.watchServed("catalog");

    CompletableFuture<Void> slow = rig.holdBack(change -> change.group() == rig.group("verdict"));
    into = verdicts;
    post(event(0, "c", "{'id':'a'}", DOWN));
    into = videos;
    post(event(0, "c", "{'id':'a'}", row.formatted("a", "secret")));
    post(event(0, "u", "{'id':'b'}", row.formatted("b", "new")));
    rig.expect("b", "catalog", "{'title':'new'}");
    if (anotherHasCommitted) {
      OffsetAndMetadata ahead = new OffsetAndMetadata(1, "freshet-topic:any v1 reader=7");
      try (Admin admin = broker.admin()) {
        for (Stopwatch watch = Stopwatch.createStarted(); watch.elapsed().toSeconds() < 1; ) {
          admin
              .alterConsumerGroupOffsets(topic, Map.of(new TopicPartition(verdicts, 0), ahead))
              .all()
              .get();
        }
      }
    }
    rig.stop();
    slow.complete(null);
    rig.start();

    rig.expect("a", "catalog", "{'title':'secret'}");
    assertThat(served).containsExactly("b {'title':'new'}");
  }

  @Test
  void deleteWaitsThroughAStallForTheMarkedEndOfItsTransaction() {
    into = topic + ".videos";
    broker.createTopic(into, 1);
    broker.createTopic(topic + ".transaction", 1);
    String owner = OWNER + ", reuses_ids: false";
    rig = new Rig(yaml(owner).replace("topic: " + topic, "topic: " + into), folder).start();
    String row = "'id':'%s','title':'%s','body':null";
    for (String id : List.of("moved", "ended")) {
      post(event(0, "c", "{'id':'" + id + "'}", row.formatted(id, "old")));
      rig.expect(id, "catalog", "{'title':'old'}");
    }
    rig.write(
        new Change.Put(ItemId.of("moved"), rig.group("tags"), Version.of(1), Fields.of("kept")));

    mark("BEGIN");
    post(marked(event(0, "d", "{'id':'moved'}", "'id':'moved'")));
    post(marked(event(0, "d", "{'id':'ended'}", "'id':'ended'")));
    rig.expect("moved", "catalog", "pending");
    await()
        .during(Duration.ofSeconds(5))
        .atMost(Duration.ofSeconds(30))
        .until(() -> rig.shown("moved", "catalog").equals("pending"));
    post(marked(event(0, "c", "{'id':'moved'}", row.formatted("moved", "new"))));
    mark("END");

    rig.expect("ended", "catalog", "deleted");
    assertThat(rig.shown("moved", "catalog")).isEqualTo("{'title':'new'}");
    assertThat(rig.shown("moved", "tags")).isEqualTo("{'tags':'kept'}");
  }

  /** The event as one of the transaction 900, whose connector marks its ends. */
  private ProducerRecord<String, String> marked(ProducerRecord<String, String> event) {
    String value =
        "{\"transaction\":{\"id\":\"900:%d\"},".formatted(lsn)
            + event.value().substring(1).replaceAll("(txId|ts_ms)\":\\d+", "$1\":900");
    return new ProducerRecord<>(event.topic(), event.partition(), event.key(), value);
  }

  private void mark(String status) {
    String value = "{'status':'%s','id':'900:%d','ts_ms':900}".formatted(status, lsn);
    post(new ProducerRecord<>(topic + ".transaction", value.replace('\'', '"')));
  }

  private void startWithItem(String settings) {
    start(settings);
    rig.write(item("a"));
  }

  private Change item(String id) {
    return new Change.Put(ItemId.of(id), rig.group("catalog"), Version.of(1), Fields.of("x"));
  }

  /** Each event is a transaction of its own. */
  private ProducerRecord<String, String> event(
      int partition, String op, String key, String columns) {
    lsn += 10;
    String value =
        "{'op':'%s','%s':{%s},'source':{'name':'db','table':'t','connector':'%s','lsn':%d,'txId':%5$d,'ts_ms':%5$d}}"
            .formatted(op, op.equals("d") ? "before" : "after", columns, connector, lsn);
    return new ProducerRecord<>(into, partition, key.replace('\'', '"'), value.replace('\'', '"'));
  }

  private void post(ProducerRecord<String, String> event) {
    var _ = producer.send(event);
    producer.flush();
  }
}
