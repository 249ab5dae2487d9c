package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.freshet.control.Metadata;
import io.freshet.model.Change;
import io.freshet.model.Doubt;
import io.freshet.model.Fields;
import io.freshet.model.Gap;
import io.freshet.model.ItemId;
import io.freshet.model.Life;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.sources.Sources;
import io.freshet.staging.Origin;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which snapshots are swept, and what is served of the changes beside them. */
class DebeziumSnapshotsTest extends KafkaFixture {
  /** A snapshot that names the stream's last commit has paused the stream. */
  private static final String BLOCKING = "\\'7\\'";

  private final StandInConnect connect = new StandInConnect(topic);
  private final String owner =
      "group: catalog, format: debezium, reuses_ids: false" + connect.setting();

  /** Stands for the log's position, the transaction and the time. */
  private long at = 100;

  /** Connect's time in a snapshot's row, counted from the database's. */
  private long readAt = 20;

  /** Of a snapshot's rows. */
  private String state = "ok";

  @BeforeEach
  void haveEverySnapshotCommitted() {
    connect.commit("{'ts_usec':" + Long.MAX_VALUE + "}");
  }

  @AfterEach
  void stopConnect() {
    connect.close();
  }

  @Test
  void blockingSnapshotBeforeAnyCommitWithdrawsNothing() throws Exception {
    start(owner);
    snapshot("a", "b", "c");
    settle();
    rows("null", millis() + 50, "b:first", "c:last");
    settle();

    assertThat(rig.isServed("a")).isTrue();
    assertThat(rig.gaps()).isEmpty();
  }

  @Test
  void snapshotOfAConnectorThatCopiesNoRowsAtItsStartNeedsAYes() throws Exception {
    connect.settings = ",'snapshot.mode':'no_data'";
    start(owner);
    changeAt(0, "c", "a", "", millis());
    snapshot("b", "c");

    rig.expectState("events", "paused", "may be partial");
    assertThat(rig.isServed("a")).isTrue();
  }

  @Test
  void blockingSnapshotCancelsNoSweepOfTheSameBacklog() throws Exception {
    snapshot("a", "b", "c");
    snapshot("b", "c");
    rows(BLOCKING, millis() + 50, "b:first", "c:last");
    start(owner);

    expectOnlyAWithdrawn();
  }

  @ParameterizedTest
  @CsvSource({"b:true, c:last", "b:first, c:true"})
  void snapshotIsSweptThoughCompactionTookAMarkedRow(String one, String other) throws Exception {
    compact();
    start(owner);
    snapshot("a", "b", "c");
    settle();
    at += 10;
    rows("null", millis(), one, other);

    expectOnlyAWithdrawn();
  }

  @Test
  void rowsWithNeitherMarkCloseNothingWithoutConnect() throws Exception {
    compact();
    start("group: catalog, format: debezium, reuses_ids: false");
    changeAt(0, "c", "a", "", millis());
    at += 10;
    rows("null", millis(), "b:true");
    settle();

    assertThat(rig.gaps()).isEmpty();
    assertThat(rig.isServed("a")).isTrue();
  }

  @Test
  void firstRowThatAnEarlierReleaseReadIsFoundInTheTopic() throws Exception {
    start(owner);
    snapshot("a", "b", "c", "d");
    settle();
    at += 10;
    rows("null", millis(), "d:first");
    awaitCommit(5);
    rig.stop();
    for (String prefix : List.of("sources/snapshots/", Metadata.GAPS)) {
      rig.node
          .metadata()
          .list(prefix, "", 100)
          .join()
          .forEach(entry -> rig.node.metadata().delete(entry.key()).join());
    }
    rig.start();
    rows("null", millis(), "b:true", "c:last");

    expectOnlyAWithdrawn();
  }

  @Test
  void snapshotWhoseOnlyRowIsMarkedAsFirstEndsWithConnectsCommit() throws Exception {
    start(owner);
    snapshot("a", "b");
    settle();
    connect.commit("{'ts_usec':1}");
    at += 10;
    rows("null", millis(), "b:first");
    Rig.eventually(() -> assertThat(rig.gaps()).isNotEmpty());
    connect.expectMoreQuestions();
    assertThat(rig.isServed("a")).isTrue();
    haveEverySnapshotCommitted();

    expectOnlyAWithdrawn();
  }

  @Test
  void sweepSparesARowThatWasInsertedAfterItsSnapshotWasTaken() throws Exception {
    start(owner);
    snapshot("a", "b", "c");
    settle();
    at += 20;
    changeAt(0, "c", "new", "", millis());
    at -= 20;
    snapshot("b", "c");

    expectOnlyAWithdrawn();
    assertThat(rig.isServed("new")).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"verdict, u", "catalog, d"})
  void takedownOrDeleteThatWaitsBehindASnapshotHidesItsItem(String group, String op)
      throws Exception {
    start(owner.replace("catalog", group));
    rig.write(new Change.Put(ItemId.of("a"), rig.group("catalog"), Version.of(1), Fields.EMPTY));
    snapshot("b", "c");
    settle();
    snapshot("a", "b", "c");
    settle();
    assertThat(rig.isServed("a")).isTrue();
    connect.commit("{'ts_usec':" + millis() * 1000 + "}");
    changeAt(0, op, "a", "taken_down", millis() + 1);
    Rig.eventually(() -> assertThat(rig.isServed("a")).isFalse());
    Set<String> served = rig.watchServed(group);
    connect.stopTask();

    changeAt(1, "c", "elsewhere", "", millis() + 5000);
    Rig.eventually(() ->
        assertThat(rig.checkpoint("events"))
            .contains("\"partition\":1,\"next\":1,", "\"partition\":0,\"next\":5,"));
    rig.stop();
    rig.start();
    changeAt(0, "c", "later", "", millis() + 5000);
    rig.expect("a", group, op.equals("d") ? "deleted" : "{'state':'taken_down'}");
    assertThat(served).noneMatch(shown -> shown.startsWith("a "));
  }

  @Test
  void rowThatWasDeletedBeforeASweptMoveOpensNoGap() throws Exception {
    start(owner);
    at = 900;
    changeAt(0, "c", "a", "", 1001);
    at++;
    changeAt(0, "d", "a", "", 1002);
    at = 100;
    snapshot("b", "c");
    settle();
    changeAt(0, "c", "a", "", millis() + 5000);
    settle();

    assertThat(rig.isServed("a")).isTrue();
    assertThat(rig.gaps()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, 7", "9, 7", "1, 6", "9, 6"})
  void failoverIsAGapOnlyIfTheNewServerLacksATransaction(int file, int replicated)
      throws Exception {
    String primary = new UUID(0, 1).toString();
    String event =
        "{'op':'u','after':{'id':'a','title':'%s'},'source':{'file':'log.%d','pos':4,'gtid':'%s','ts_ms':%d}}";
    connect.commit("{'ts_sec':1,'gtids':'" + primary + ":1-7'}");
    start(owner);
    send(0, "a", event.formatted("old", 5, primary + ":7", 1001));
    settle();
    restart(yaml(owner));
    send(0, "a", event.formatted("new", file, new UUID(0, 2) + ":1", 9001));
    rig.expect("a", "catalog", "{'title':'new'}");
    assertThat(rig.gaps()).noneMatch(gap -> gap.closes(rig.node.configuration()));
    connect.commit("{'ts_sec':9,'gtids':'" + primary + ":1-5'}");
    connect.expectMoreQuestions();
    connect.commit(
        "{'ts_sec':9,'gtids':'%s:1-%d,%s:1'}".formatted(primary, replicated, new UUID(0, 2)));

    Rig.eventually(() ->
        assertThat(rig.gaps())
            .map(Gap::kind)
            .isEqualTo(replicated == 7 ? List.of() : List.of(Doubt.LOSS)));
  }

  /** The replica resends what Connect had not committed, and goes on within the same second. */
  @ParameterizedTest
  @ValueSource(ints = {1, 9})
  void anotherServersCopiesTakeNothingBackAndItsNextChangesCount(int file) throws Exception {
    String event =
        "{'op':'u','after':{'id':'%s','title':'t%d'},'source':{'file':'log.%d','pos':%2$d,'gtid':'0-1-%2$d','ts_ms':5000}}";
    start(owner);
    send(0, "b", event.formatted("b", 1, 5));
    send(0, "a", event.formatted("a", 2, 5));
    send(0, "a", event.formatted("a", 3, 5));
    send(0, "a", event.formatted("a", 2, file));
    settle();
    assertThat(rig.shown("a", "catalog")).contains("t3");

    send(0, "a", event.formatted("a", 3, file));
    send(0, "a", event.formatted("a", 4, file));
    send(0, "b", event.formatted("b", 5, file));
    settle();

    assertThat(rig.shown("a", "catalog") + rig.shown("b", "catalog")).contains("t4", "t5");
    assertThat(rig.gaps()).map(Gap::kind).doesNotContain(Doubt.LOSS);
  }

  @Test
  void nextLifesRowLiftsItsTablesTakedownAtALowerPosition() {
    String event =
        "{'op':'%s','after':{'id':'a','born':%d,'state':'%s'},'source':{'lsn':%d,'ts_ms':%d,'snapshot':'%s'}}";
    start("group: verdict, format: debezium, paths: {life: after.born}");
    send(0, "a", event.formatted("c", 5, "taken_down", 900, 1001, "false"));
    send(0, "a", event.formatted("r", 6, "fine", 100, 9001, "incremental"));
    settle();

    Change item = new Change.Put(ItemId.of("a"), rig.group("catalog"), Version.of(1), Fields.EMPTY);
    rig.write(item.in(new Life(Version.of(6))));

    assertThat(rig.isServed("a")).isTrue();
  }

  @Test
  void higherNumberOfAnotherMariaDbServerProvesNothing() throws Exception {
    String event =
        "{'op':'%s','after':{'id':'%s','title':null},'source':{'file':'log.1','pos':%d,'ts_ms':%3$d,%s}}";
    connect.commit("{'ts_sec':99,'gtids':'0-2-12'}");
    start(owner);
    send(0, "a", event.formatted("c", "a", 1001, "'gtid':'0-1-7'"));
    send(0, "a", event.formatted("u", "a", 9001, "'gtid':'0-2-12'"));
    settle();

    connect.expectMoreQuestions();
    assertThat(rig.gaps()).map(Gap::kind).contains(Doubt.FAILOVER);

    send(0, "a", event.formatted("r", "a", 20_001, "'snapshot':'first'"));
    send(0, "b", event.formatted("r", "b", 20_001, "'snapshot':'last'"));
    Rig.eventually(() -> assertThat(rig.gaps()).isEmpty());
  }

  @Test
  void moveWithASnapshotIsNoFailover() throws Exception {
    String event =
        "{'op':'%s','after':{'id':'a','title':null},'source':{'file':'log.1','pos':%d,'ts_ms':%2$d,%s}}";
    send(0, "a", event.formatted("c", 1001, "'gtid':'" + new UUID(0, 1) + ":7'"));
    send(0, "a", event.formatted("r", 5001, "'snapshot':'last'"));
    send(0, "a", event.formatted("u", 9001, "'gtid':'" + new UUID(0, 2) + ":1'")).get();
    start(owner);
    settle();

    assertThat(rig.gaps()).isEmpty();
  }

  @Test
  void ownerThatCannotTellAnIdsItemsApartIsRefusedUnlessItIsInForce() {
    Configuration unguarded = Configuration.parse(yaml("group: catalog, format: debezium"));

    assertThatThrownBy(Sources.admit(null, unguarded)::join)
        .hasMessageContaining("reuses_ids: false");
    assertThat(Sources.refusalAsFirst(unguarded, false)).isPresent();
    Sources.admit(unguarded, unguarded).join();
    Sources.admit(unguarded, Configuration.parse(yaml(owner))).join();
  }

  @Test
  void lossySettingsAreRefusedAndCloseASourceInForceUntilItIsVouchedFor() throws Exception {
    connect.connectors =
        "{'db':{'info':{'config':{'topic.prefix':'db'}},'status':{'tasks':[{'state':'RUNNING'}]},'topics':['%s']}}"
            .formatted(topic);
    assertThatThrownBy(Sources.admit(null, Configuration.parse(yaml(owner)))::join)
        .hasMessageContaining("skipped.operations=none");
    start(owner);
    Rig.eventually(
        () -> assertThat(rig.gaps()).anyMatch(gap -> gap.closes(rig.node.configuration())));

    rig.sources.resume("events").join();
    assertThat(rig.gaps()).isEmpty();
  }

  @Test
  void changeBehindTheSnapshotOfAnAddedPartitionWaitsUntilConnectHasCommitted() throws Exception {
    connect.commit("{'ts_usec':1}");
    start(owner);
    changeAt(1, "c", "b", "", millis());
    settle();
    restart(yaml(owner));
    snapshot("a", "b");
    changeAt(0, "u", "a", "", millis() + 1, "'later'");
    rig.expect("a", "catalog", "pending");
    connect.stopTask();
    haveEverySnapshotCommitted();

    rig.expect("a", "catalog", "{'title':'later'}");
  }

  /** The delete waits for its insert, so staging still has the snapshot's row when that comes. */
  @Test
  void insertFollowsTheDeleteThatHasReachedTheSnapshotsRow() throws Exception {
    String event =
        "{'op':'%s','ts_ms':9000,'%s':{'id':'a','title':'%s'},'source':{'file':'log.1','pos':%d,'ts_ms':%4$d}}";
    connect.commit("{'ts_sec':1}");
    start(owner);
    send(0, "a", event.formatted("c", "after", "first", 1001));
    send(0, "a", event.formatted("r", "after", "copied", 5001));
    send(0, "a", event.formatted("d", "before", "copied", 5002));
    Rig.eventually(() -> assertThat(rig.shown("a", "catalog")).isIn("pending", "deleted"));

    send(0, "a", event.formatted("c", "after", "again", 5003));

    rig.expect("a", "catalog", "{'title':'again'}");
  }

  @Test
  void silenceOfARunningDebeziumEndsTheWaitOfAllButAPardon() throws Exception {
    start(owner.replace("catalog", "verdict"));
    snapshot("y", "z");
    settle();
    Rig.eventually(() -> assertThat(rig.gaps()).isEmpty());
    connect.commit("{'ts_usec':1}");
    rows(BLOCKING, millis() + 50, "a:first");
    state = "taken_down";
    rows(BLOCKING, millis() + 50, "b:last");

    changeAt(0, "u", "b", "pardoned", millis() + 60);
    changeAt(0, "u", "a", "praised", millis() + 60);

    rig.expect("a", "verdict", "{'state':'praised'}");
    assertThat(rig.shown("b", "verdict")).isEqualTo("pending");
    rig.sources.resume("events").join();
    rig.expect("b", "verdict", "{'state':'pardoned'}");
  }

  @Test
  void withoutConnectAYesEndsOnlyTheWaitThatItIsGivenIn() throws Exception {
    start("group: catalog, format: debezium, reuses_ids: false");
    snapshot("y", "z");

    for (String id : List.of("a", "b")) {
      at += 10;
      rows(BLOCKING, millis(), id + ":first", "z:last");
      changeAt(0, "u", id, "", millis() + 1, "'later'");
      rig.expect(id, "catalog", "pending");
      rig.expectState("events", "snapshot", "resume the source");

      rig.sources.resume("events").join();
      rig.expect(id, "catalog", "{'title':'later'}");
    }
  }

  /** The database is a minute ahead, and the table is read some time after the snapshot's start. */
  @ParameterizedTest
  @ValueSource(longs = {5_000, 120_000})
  void olderChangeWaitsThoughTheDatabasesClockIsAhead(long readAfter) throws Exception {
    connect.commit("{'ts_usec':1}");
    start(owner);
    readAt = -60_000;
    snapshot("b", "c");
    awaitCommit(2);
    restart(yaml(owner));
    readAt += readAfter;
    rows(BLOCKING, millis() + 50, "a:first", "b:last");
    rig.expect("a", "catalog", "{}");

    changeAt(0, "u", "a", "", millis() + readAfter - 2000, "'older than the snapshot'");
    Rig.eventually(() -> assertThat(rig.shown("a", "catalog")).isNotEqualTo("{}"));
    assertThat(rig.shown("a", "catalog")).isEqualTo("pending");

    at++;
    changeAt(0, "u", "a", "", millis() + readAfter - 2000);
    rig.expect("a", "catalog", "{}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"taken_down  ", "Taken_Down", "spam,taken_down", "[\"taken_down\"]"})
  void takedownInAnEarlierReleasesSpellingHidesItsItem(String spelling) throws Exception {
    rig = new Rig(yaml(owner.replace("catalog", "verdict")), folder);
    List<Change> stored =
        List.of(
            new Change.Put(ItemId.of("a"), rig.group("catalog"), Version.of(1), Fields.EMPTY),
            new Change.Put(
                ItemId.of("a"), rig.group("verdict"), Version.of(1), Fields.of(spelling)));
    rig.staging.write(rig.node.configuration(), Origin.live("events"), stored).join();
    assertThat(rig.isServed("a")).isTrue();
    rig.start();
    Rig.eventually(() -> assertThat(rig.isServed("a")).isFalse());

    changeAt(0, "u", "a", "ok", millis());
    Rig.eventually(() -> assertThat(rig.isServed("a")).isTrue());
  }

  private void expectOnlyAWithdrawn() {
    rig.expect("a", "catalog", "withdrawn");
    Rig.eventually(() -> assertThat(rig.gaps()).isEmpty());
    settle();
    assertThat(rig.isServed("b")).isTrue();
  }

  private long millis() {
    return at * 1000 + 1;
  }

  /** One with which a connector starts. */
  private void snapshot(String... ids) throws Exception {
    at += 10;
    for (int i = 0; i < ids.length; i++) {
      rows(
          "null", millis(), ids[i] + (i == 0 ? ":first" : i == ids.length - 1 ? ":last" : ":true"));
    }
  }

  /** Each is an id and its mark, and is read a moment after the snapshot has begun. */
  private void rows(String lastCommit, long millis, String... rows) throws Exception {
    for (String row : rows) {
      List<String> parts = Splitter.on(':').splitToList(row);
      send(
              0,
              "{'id':'" + parts.getFirst() + "'}",
              ("{'op':'r','ts_ms':%d,'after':{'id':'%s','title':null,'state':'%7$s'},'source':{'snapshot':'%s',"
                      + "'ts_ms':%d,'lsn':%d,'txId':%5$d,'sequence':'[%6$s,\\'%5$d\\']'}}")
                  .formatted(
                      millis + readAt,
                      parts.getFirst(),
                      parts.getLast(),
                      millis,
                      at,
                      lastCommit,
                      state))
          .get();
    }
  }

  private void changeAt(int partition, String op, String id, String state, long millis)
      throws Exception {
    changeAt(partition, op, id, state, millis, "null");
  }

  private void changeAt(
      int partition, String op, String id, String state, long millis, String title)
      throws Exception {
    send(
            partition,
            "{'id':'" + id + "'}",
            "{'op':'%s','%s':{'id':'%s','title':%s,'state':'%s'},'source':{'ts_ms':%d,'lsn':%d}}"
                .formatted(
                    op, op.equals("d") ? "before" : "after", id, title, state, millis, at + 1))
        .get();
  }
}
