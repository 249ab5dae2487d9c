package io.freshet.testbed.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Doubt;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Life;
import io.freshet.model.Version;
import io.freshet.runtime.level.Release;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows whose keys, ids or tables change. The events are as PostgreSQL's connector sends them. */
class DebeziumKeysTest extends KafkaFixture {
  private static final String OWNER = "group: catalog, format: debezium";
  private static final String BY_SLUG = OWNER + ", paths: {id: after.slug}";
  private static final String CHILDREN =
      "group: tags, format: debezium, many: true, paths: {id: after.video}";
  private static final String KEPT = "{'tags':'kept'}";
  private static final String BEGUN = "'id':'a','title':'%s','start':'2026-01-01T09:00:00Z'";
  private static final String LIVING = BEGUN + ",'end':'2038-01-19T03:14:07.999999Z'";
  private static final String ENDED = BEGUN + ",'end':'2026-01-01T10:00:00.5Z'";

  private long lsn = 100;
  private long transaction = 1;
  private String into = topic;
  private String connector = "postgresql";
  private String table = "videos";

  @Test
  void updateOfAKeyColumnKeepsTheOtherGroupsHoweverLateItsInsertIs() {
    start(OWNER);
    post(event(0, "c", "{'channel':1,'id':'a'}", "'id':'a','title':'old','body':'long'"));
    tag("a");
    Set<String> served = rig.watchServed("catalog", "tags");
    var halves =
        keyChange(
            0,
            1,
            "{'channel':1,'id':'a'}",
            "{'channel':2,'id':'a'}",
            "'id':'a'",
            "'id':'a','title':'new','body':'__debezium_unavailable_value'");
    post(halves.getFirst());
    settle();
    post(halves.getLast());
    settle();

    assertThat(served).containsExactly("a {'title':'new','body':'long'} " + KEPT);
  }

  @ParameterizedTest
  @CsvSource({
    "reuses_ids: false, false, 5, true",
    "reuses_ids: false, true, 5, true",
    "paths: {life: after.born}, false, 5, true",
    "paths: {life: after.born}, true, 5, true",
    "paths: {life: after.born}, false, 6, false"
  })
  void rowThatMovesBetweenPartitionsIsTheSameItem(
      String setting, boolean overtakes, int born, boolean isSame) {
    start(OWNER + ", " + setting);
    post(event(0, "c", "{'part':1,'id':'a'}", "'id':'a','born':5,'title':'old'"));
    tag("a");
    var delete = event(0, "d", "{'part':1,'id':'a'}", "'id':'a','born':0");
    var insert = event(1, "c", "{'part':2,'id':'a'}", "'id':'a','title':'new','born':" + born);
    post(overtakes ? insert : delete);
    Rig.eventually(() -> assertThat(rig.shown("a", "catalog")).doesNotContain("old"));
    assertThat(rig.isServed("a")).isEqualTo(overtakes);
    post(overtakes ? delete : insert);
    settle();

    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'new'}");
    assertThat(rig.shown("a", "tags")).isEqualTo(isSame ? KEPT : "absent");
  }

  @Test
  void deleteWaitsForItsInsertWhileTheConnectorIsDown() {
    try (StandInConnect connect = new StandInConnect(topic)) {
      connect.connectors =
          "{'db':{'info':{'config':{'topic.prefix':'db'}},'status':{'tasks':[{'state':'RUNNING'}]},'topics':['%s']}}"
              .formatted(topic);
      start(OWNER + ", reuses_ids: false" + connect.setting());
      post(event(0, "c", "{'part':1,'id':'a'}", "'id':'a','title':'old'"));
      // The gap about its settings shows that the connector was seen running.
      Rig.eventually(() -> assertThat(rig.gaps()).isNotEmpty());
      tag("a");
      connect.connectors = connect.connectors.replace("RUNNING", "FAILED");
      var delete = event(0, "d", "{'part':1,'id':'a'}", "'id':'a'");
      post(delete);
      rig.expect("a", "catalog", "pending");
      await()
          .during(Duration.ofSeconds(5))
          .atMost(Duration.ofSeconds(30))
          .until(() -> rig.shown("a", "catalog").equals("pending"));
      post(delete);
      post(event(0, "c", "{'part':2,'id':'a'}", "'id':'a','title':'new'"));

      rig.expect("a", "catalog", "{'title':'new'}");
      assertThat(rig.shown("a", "tags")).isEqualTo(KEPT);
    }
  }

  @Test
  void deleteThatWaitsForAnInsertOutlastsARestart() {
    start(OWNER + ", reuses_ids: false");
    post(event(0, "c", "{'id':'a'}", "'id':'a','title':'old'"));
    tag("a");
    post(event(0, "d", "{'id':'a'}", "'id':'a'"));
    Rig.eventually(() -> assertThat(rig.isServed("a")).isFalse());
    rig.stop();
    Set<String> served = rig.watchServed("catalog");
    rig.start();

    rig.expect("a", "catalog", "deleted");
    assertThat(served).isEmpty();
  }

  @Test
  void changedIdEndsTheOldItemWithoutAnOldRow() throws InterruptedException {
    start(BY_SLUG);
    post(event(0, "c", "{'pk':1}", "'slug':'a','title':'one'"));
    post(event(0, "c", "{'pk':2}", "'slug':'b','title':'two'"));
    tag("a");
    post(event(0, "u", "{'pk':1}", "'slug':'c','title':'one'"));
    post(event(0, "u", "{'pk':2}", "'slug':'a','title':'two'"));
    settle();

    assertThat(Stream.of("a", "b", "c").map(id -> rig.shown(id, "catalog")))
        .containsExactly("{'title':'two'}", "deleted", "{'title':'one'}");
    assertThat(rig.shown("a", "tags")).isEqualTo("absent");
    assertThat(rig.gaps()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"u", "d"})
  void formerIdIsFoundAfterTheKeyIsWidened(String op) throws InterruptedException {
    start(BY_SLUG);
    post(event(0, "c", typedKey("'type':'int32'", 1), "'slug':'a','title':'one'"));
    table = "films";
    post(event(0, "c", typedKey("'type':'int16'", 1), "'slug':'other','title':'two'"));
    table = "videos";
    settle();
    post(event(0, op, typedKey("'type':'int64'", 1), op.equals("u") ? "'slug':'c'" : "'slug':''"));
    settle();

    assertThat(Stream.of("a", "other").map(id -> rig.shown(id, "catalog")))
        .containsExactly("deleted", "{'title':'two'}");
    assertThat(rig.gaps()).isEmpty();
  }

  @Test
  void newIdUnderOtherKeyColumnsIsAGap() throws InterruptedException {
    start(BY_SLUG);
    post(event(0, "c", "{'pk':1}", "'slug':'a','title':'one'"));
    settle();
    post(event(0, "u", "{'number':1}", "'slug':'c','title':'one'"));
    settle();

    assertThat(rig.gaps()).anyMatch(gap -> gap.kind() == Doubt.LOSS);
  }

  @ParameterizedTest
  @CsvSource({"MicroTimestamp, 1000, true", "Unheard, 7, false"})
  void childrenAreFoundAfterTheirKeysTimeGetsAnotherUnitOrAreAGap(
      String type, long factor, boolean areFound) throws InterruptedException {
    String time = "'type':'int64','name':'io.debezium.time.%s'";
    start(CHILDREN);
    post(event(0, "c", typedKey(time.formatted("Timestamp"), 1), "'video':'a','tags':'de'"));
    post(event(0, "c", typedKey(time.formatted("Timestamp"), 1000), "'video':'a','tags':'fr'"));
    settle();
    post(event(0, "d", typedKey(time.formatted(type), factor), "'video':'a'"));
    post(event(0, "u", typedKey(time.formatted(type), 1000 * factor), "'video':'a','tags':'it'"));
    settle();

    assertThat(rig.gaps().isEmpty()).isEqualTo(areFound);
    assertThat(rig.shown("a", "tags").equals("{'tags':['it']}")).isEqualTo(areFound);
  }

  private static String typedKey(String type, long value) {
    return "{'schema':{'type':'struct','fields':[{%s,'field':'pk'}]},'payload':{'pk':%d}}"
        .formatted(type, value);
  }

  @Test
  void changedKeyThatLacksTheIdKeepsTheOtherGroups() {
    start(BY_SLUG);
    post(event(0, "c", "{'pk':1}", "'slug':'a','title':'old'"));
    tag("a");
    rig.stop();
    keyChange(0, 0, "{'pk':1}", "{'pk':2}", "'slug':''", "'slug':'a','title':'new'")
        .forEach(this::post);
    rig.start();
    settle();

    assertThat(rig.shown("a", "catalog") + rig.shown("a", "tags"))
        .isEqualTo("{'title':'new'}" + KEPT);
  }

  @ParameterizedTest
  @CsvSource({"d, ''", "u, b"})
  void rowWhoseIdTheTopicNoLongerShowsClosesSearches(String op, String slug) throws Exception {
    start(BY_SLUG);
    post(event(0, "c", "{'pk':1}", "'slug':'a','title':'one'"));
    settle();
    dropFirstEvent();
    post(event(0, op, "{'pk':1}", "'title':'one','slug':'" + slug + "'"));

    Rig.eventually(
        () -> assertThat(rig.gaps()).anyMatch(gap -> gap.closes(rig.node.configuration())));
  }

  @ParameterizedTest
  @ValueSource(strings = {"topics", "tables", "later topic"})
  void childrenOfTwoTablesWithEqualKeysStayApart(String how) {
    String other = topic + "-us";
    broker.createTopic(other, 1);
    String both =
        how.equals("tables") ? yaml(CHILDREN + ", tables: [videos, us]") : withTopics(topic, other);
    rig = new Rig(how.equals("later topic") ? yaml(CHILDREN) : both, folder).start();
    post(event(0, "c", "{'id':3}", "'video':'a','tags':'eu'"));
    rig.expect("a", "tags", "{'tags':['eu']}");
    restart(both);
    into = how.equals("tables") ? topic : other;
    table = "us";
    post(event(0, "c", "{'id':3}", "'video':'b','tags':'us'"));
    rig.expect("b", "tags", "{'tags':['us']}");
    post(event(0, "d", "{'id':3}", "'id':3"));
    rig.expect("b", "tags", "{}");

    assertThat(rig.shown("a", "tags")).isEqualTo("{'tags':['eu']}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void childrenOfARenamedTableAreStillFound(boolean listsBoth) throws InterruptedException {
    start(CHILDREN);
    post(event(0, "c", "{'id':1}", "'video':'a','tags':'one'"));
    post(event(0, "c", "{'id':2}", "'video':'a','tags':'two'"));
    settle();
    into = topic + "-renamed";
    table = "renamed";
    broker.createTopic(into, 1);
    restart(listsBoth ? withTopics(topic, into) : withTopics(into));
    transaction++;
    post(event(0, "d", "{'id':1}", "'id':1"));
    post(event(0, "u", "{'id':2}", "'video':'a','tags':'edited'"));

    rig.expect("a", "tags", listsBoth ? "{'tags':['one','edited']}" : "{'tags':['edited']}");
    // Beside its former topic, it may be another table whose row 1 was never read.
    assertThat(rig.gaps().stream().anyMatch(gap -> gap.kind() == Doubt.LOSS)).isEqualTo(listsBoth);
  }

  @Test
  void childrenMoveToTheirTablesNewKeyOrAreAGap() throws InterruptedException {
    start(CHILDREN);
    for (String tag : List.of("de", "fr", "it")) {
      post(
          event(
              0,
              "c",
              "{'video':'a','land':'%s'}".formatted(tag),
              "'video':'a','land':'%s','tags':'%1$s'".formatted(tag)));
    }
    settle();
    post(event(1, "u", "{'id':1}", "'id':1,'video':'a','land':'de','tags':'edited'"));
    post(event(1, "d", "{'id':2}", "'id':2,'video':'a','land':'fr','tags':'fr'"));
    settle();
    assertThat(rig.shown("a", "tags")).isEqualTo("{'tags':['edited','it']}");
    assertThat(rig.gaps()).isEmpty();

    post(event(1, "d", "{'id':3}", "'id':3,'video':'','land':''"));
    Rig.eventually(() -> assertThat(rig.gaps()).anyMatch(gap -> gap.reason().contains("new key")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keyOfChildrenThatAnEarlierReleaseStoredIsFoundOrIsAGap(boolean hasExpired) throws Exception {
    start(CHILDREN);
    post(event(0, "c", "{'land':'de'}", "'video':'a','land':'de','tags':'de'"));
    settle();
    rig.stop();
    for (var tables : rig.node.metadata().list("sources/child-tables/", "", 10).join()) {
      rig.node.metadata().delete(tables.key()).join();
    }
    if (hasExpired) {
      dropFirstEvent();
    }

    post(event(1, "d", "{'id':1}", "'id':1,'video':'a','land':'de','tags':'de'"));
    rig.start();
    settle();

    assertThat(rig.shown("a", "tags")).isEqualTo(hasExpired ? "{'tags':['de']}" : "{}");
    assertThat(rig.gaps().stream().anyMatch(gap -> gap.kind() == Doubt.LOSS)).isEqualTo(hasExpired);
  }

  @Test
  void childrenAreReadBeforeAnUpgradeIsFinished() {
    rig = new Rig(yaml(CHILDREN), folder);
    rig.sources = rig.node.start(rig.staging, Release.FIRST_LEVEL);

    post(event(0, "c", "{'id':1}", "'video':'a','tags':'one'"));
    settle();

    assertThat(rig.shown("a", "tags")).isEqualTo("{'tags':['one']}");
  }

  @Test
  void childrenOfEachTableAreFoundUnderTheirKeysFromBeforeTheUpgrade() {
    rig = new Rig(yaml(CHILDREN + ", tables: [tag, label]"), folder);
    rig.sources = rig.node.start(rig.staging, Release.FIRST_LEVEL);
    for (String op : List.of("c", "d")) {
      for (String name : List.of("tag", "label")) {
        table = name;
        post(event(0, op, "{'%s_id':'%1$s'}".formatted(name), "'video':'a','tags':'x'"));
      }
      settle();
      assertThat(rig.shown("a", "tags")).isEqualTo(op.equals("c") ? "{'tags':['x','x']}" : "{}");
      rig.stop();
      rig.start();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void historyRowIsNoChangeThoughItsKeyLacksItsEnd(boolean restartsBetween) {
    connector = "mariadb";
    start(OWNER);
    post(event(0, "c", "{'id':'a'}", LIVING.formatted("old")));
    update(LIVING.formatted("old"), LIVING.formatted("new"));
    if (restartsBetween) {
      settle();
      restart(yaml(OWNER));
    }
    post(event(0, "c", "{'id':'a'}", ENDED.formatted("old")));
    post(event(0, "d", "{'id':'a'}", ENDED.formatted("old")));
    settle();
    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'new'}");

    update(LIVING.formatted("new"), ENDED.formatted("new"));
    settle();
    assertThat(rig.shown("a", "catalog")).isEqualTo("deleted");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void historyRowOfAChangedKeyBringsNoItemBack(boolean restartsBetween) {
    connector = "mariadb";
    start(OWNER);
    String living = LIVING.formatted("old");
    post(event(0, "c", "{'id':'a'}", living));
    keyChange(0, 0, "{'id':'a'}", "{'id':'b'}", living, living.replace("'a'", "'b'"))
        .forEach(this::post);
    if (restartsBetween) {
      settle();
      restart(yaml(OWNER));
    }
    post(event(0, "c", "{'id':'a'}", ENDED.formatted("old")));
    settle();

    assertThat(Stream.of("a", "b").filter(rig::isServed)).containsExactly("b");
  }

  @Test
  void endOfAPeriodWithholdsItsRowUntilTheTableIsKnownToBeVersioned() {
    connector = "mariadb";
    start(OWNER);
    post(event(0, "c", "{'id':'a'}", LIVING.formatted("old")));
    update(LIVING.formatted("old"), ENDED.formatted("old"));
    settle();

    assertThat(rig.shown("a", "catalog")).isEqualTo("pending");
    assertThat(rig.letters("events")).hasSize(1);
  }

  @Test
  void purgeOfHistoryDeletesNothingAfterARestore() throws Exception {
    connector = "mariadb";
    start(OWNER);
    post(event(0, "c", "{'id':'a','end':'2038-01-19T03:14:07.999999Z'}", LIVING.formatted("new")));
    settle();
    rig.stop();
    var saved = rig.sources.backups().snapshots("events").orElseThrow();
    rig.node.metadata().delete("sources/period-ends/" + rig.group("catalog")).join();
    rig.sources.backups().restoreSnapshots("events", saved);
    rig.start();

    post(event(1, "d", "{'id':'a','end':'2026-01-01T10:00:00.5Z'}", ENDED.formatted("old")));
    settle();
    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'new'}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowTakesAKeyThatWasFreedInTheSameSecond(boolean isChild) {
    String event =
        "{'op':'%s','%s':{'id':'%s','video':'b','title':'%4$s','tags':'%4$s'},"
            + "'source':{'connector':'mariadb','file':'b.1','pos':%5$d,'row':0,'ts_ms':1000}}";
    start(isChild ? CHILDREN : OWNER);
    send(0, "{'id':'a'}", event.formatted("c", "after", "a", "moved", 100));
    send(0, "{'id':'b'}", event.formatted("c", "after", "b", "old", 200));
    send(0, "{'id':'b'}", event.formatted("d", "before", "b", "old", 300));
    send(0, "{'id':'a'}", event.formatted("d", "before", "a", "moved", 400));
    send(0, "{'id':'b'}", event.formatted("c", "after", "b", "moved", 400));
    settle();

    assertThat(rig.shown("b", isChild ? "tags" : "catalog")).containsOnlyOnce("moved");
  }

  @Test
  void childReturnsToItsFormerItemAfterAMoveToALowerLog() {
    start(CHILDREN);
    for (String step : List.of("c a", "d a", "c b", "r b", "d b", "c c", "d c", "c a")) {
      transaction += 5000;
      lsn = step.startsWith("r") ? 0 : lsn;
      post(
          event(
              0,
              step.substring(0, 1),
              "{'id':1}",
              "'tags':'x','video':'" + step.substring(2) + "'"));
    }
    settle();

    assertThat(rig.shown("a", "tags")).isEqualTo("{'tags':['x']}");
  }

  @Test
  void historyOfAVersionedTableIsNoChangeOfItsRows() {
    String living = "{'id':'%s','end':'2038-01-19T03:14:07.999999Z'}";
    String ended = "{'id':'%s','end':'2026-01-01T10:00:00.5Z'}";
    connector = "mariadb";
    start(OWNER);
    post(event(0, "c", living.formatted("a"), "'id':'a','title':'old'"));
    post(event(0, "c", living.formatted("b"), "'id':'b','title':'old'"));
    post(event(0, "u", living.formatted("a"), "'id':'a','title':'new'"));
    settle();
    restart(yaml(OWNER));

    post(event(1, "c", ended.formatted("a"), "'id':'a','title':'old'"));
    post(event(1, "d", ended.formatted("a"), "'id':'a','title':'old'"));
    settle();
    keyChange(
            0, 1, living.formatted("b"), ended.formatted("b"), "'id':'b'", "'id':'b','title':'old'")
        .forEach(this::post);
    settle();

    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'new'}");
    assertThat(rig.shown("b", "catalog")).isEqualTo("deleted");
  }

  @Test
  void halvesOfAMoveWaitThroughAStall() {
    start(OWNER + ", reuses_ids: false");
    post(event(0, "c", "{'part':1,'id':'a'}", "'id':'a','title':'old'"));
    post(event(0, "c", "{'part':1,'id':'b'}", "'id':'b','title':'old'"));
    tag("a");

    post(event(0, "d", "{'part':1,'id':'b'}", "'id':'b'"));
    post(event(0, "d", "{'part':1,'id':'a'}", "'id':'a'"));
    stall(() -> assertThat(rig.shown("a", "tags")).isEqualTo(KEPT));
    post(event(1, "c", "{'part':2,'id':'a'}", "'id':'a','title':'new'"));
    transaction++;
    post(event(1, "c", "{'part':2,'id':'c'}", "'id':'c','title':'later'"));

    rig.expect("b", "catalog", "deleted");
    assertThat(rig.shown("a", "catalog") + rig.shown("a", "tags"))
        .isEqualTo("{'title':'new'}" + KEPT);
  }

  @Test
  void insertUnderATakenKeyWaitsThroughAStall() {
    String row = "'video':'a','tags':'t%d'";
    start(CHILDREN);
    post(event(0, "c", "{'n':1}", row.formatted(1)));
    post(event(0, "c", "{'n':2}", row.formatted(2)));
    settle();
    transaction++;

    keyChange(0, 0, "{'n':1}", "{'n':2}", row.formatted(1), row.formatted(1)).forEach(this::post);
    stall(() -> assertThat(rig.shown("a", "tags")).contains("t2"));
    keyChange(0, 0, "{'n':2}", "{'n':3}", row.formatted(2), row.formatted(2)).forEach(this::post);

    rig.expect("a", "tags", "{'tags':['t1','t2']}");
  }

  @Test
  void deleteOfARowThatNeverHadAnIdIsNoGap() throws Exception {
    start(BY_SLUG);
    post(event(0, "c", "{'pk':1}", "'slug':null,'title':'draft'"));
    post(event(0, "d", "{'pk':1}", "'slug':null"));
    settle();

    assertThat(rig.gaps()).isEmpty();
  }

  @Test
  void renumberingUnderADeferrableKeyLosesNoChildNorDoesItsCopy() {
    start(CHILDREN);
    String row = "'video':'a','tags':'t%d'";
    IntStream.rangeClosed(1, 3)
        .forEach(n -> post(event(n % 2, "c", "{'n':%d}".formatted(n), row.formatted(n))));
    settle();
    transaction++;
    var renumbering =
        IntStream.rangeClosed(1, 3)
            .boxed()
            .flatMap(n ->
                keyChange(
                    n % 2,
                    (n + 1) % 2,
                    "{'n':%d}".formatted(n),
                    "{'n':%d}".formatted(n + 1),
                    row.formatted(n),
                    row.formatted(n))
                    .stream())
            .toList();
    for (int sending = 0; sending < 2; sending++) {
      renumbering.forEach(this::post);
      settle();
      assertThat(rig.shown("a", "tags")).isEqualTo("{'tags':['t1','t2','t3']}");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void loneTombstoneEndsItsRowInAnotherPartition(boolean isReadFirst) throws Exception {
    compact();
    start("group: tags, format: debezium");
    var row = event(0, "c", "{'id':'a'}", "'id':'a','tags':'old'");
    long now = System.currentTimeMillis();
    List<ProducerRecord<String, String>> records =
        List.of(
            new ProducerRecord<>(topic, 0, now - 9000, row.key(), row.value()),
            new ProducerRecord<String, String>(topic, 1, now, row.key(), null));
    for (var record : isReadFirst ? records.reversed() : records) {
      producer.send(record).get();
    }

    rig.expect("a", "tags", "{}");
  }

  @Test
  void placeholderForAFieldThatWasAddedLaterIsNotServedAsEmpty() {
    rig = new Rig(yaml(OWNER).replace(", body: text", ""), folder).start();
    post(event(0, "c", "{'id':'a'}", "'id':'a','title':'old','body':'long'"));
    settle();
    restart(yaml(OWNER));
    post(
        event(
            0, "u", "{'id':'a'}", "'id':'a','title':'new','body':'__debezium_unavailable_value'"));

    rig.expect("a", "catalog", "pending");
  }

  @Test
  void updateInAnAddedTableLeavesTheOtherTablesChild() {
    start(CHILDREN);
    post(event(0, "c", "{'id':1}", "'video':'a','tags':'eu'"));
    settle();
    into = topic + "-us";
    table = "us";
    broker.createTopic(into, 1);
    restart(withTopics(topic, into));
    post(event(0, "u", "{'id':1}", "'video':'b','tags':'us'"));

    rig.expect("b", "tags", "{'tags':['us']}");
    assertThat(rig.shown("a", "tags")).isEqualTo("{'tags':['eu']}");
  }

  @Test
  void takedownThatOneTransactionWritesAnewIsNeverLifted() {
    start("group: verdict, format: debezium");
    rig.write(new Change.Put(ItemId.of("a"), rig.group("catalog"), Version.of(1), Fields.EMPTY));
    post(event(0, "c", "{'id':'a'}", "'id':'a','state':'taken_down'"));
    tag("a");
    Set<String> served = rig.watchServed("verdict");
    post(event(0, "d", "{'id':'a'}", "'id':'a'"));
    post(event(0, "c", "{'id':'a'}", "'id':'a','state':'taken_down'"));
    settle();

    assertThat(served).isEmpty();
  }

  @Test
  void moveOfAnIdsSecondItemKeepsItsOtherGroups() {
    start(OWNER + ", paths: {life: after.born}");
    post(event(0, "c", "{'part':1,'id':'a'}", "'id':'a','born':5,'title':'first'"));
    post(event(0, "d", "{'part':1,'id':'a'}", "'id':'a'"));
    post(event(0, "c", "{'part':1,'id':'a'}", "'id':'a','born':6,'title':'second'"));
    tag("a");
    var delete = event(0, "d", "{'part':1,'id':'a'}", "'id':'a'");
    post(event(1, "c", "{'part':2,'id':'a'}", "'id':'a','born':6,'title':'moved'"));
    settle();
    post(delete);
    settle();

    assertThat(rig.shown("a", "tags")).isEqualTo(KEPT);
  }

  @Test
  void deletesThatFindNoRoomAreJudgedInASecondReading() {
    start(OWNER + ", reuses_ids: false");
    List<String> ids = IntStream.range(0, 30).mapToObj(n -> "v" + n).toList();
    ids.forEach(id -> post(event(0, "c", id, "'title':'old','id':'" + id + "'")));
    tag("v28");
    ids.forEach(
        id -> post(event(0, "d", id, "'id':'%s','large':'%s'".formatted(id, "x".repeat(800_000)))));
    post(event(0, "c", "v28", "'title':'new','id':'v28'"));
    settle();

    assertThat(rig.shown("v28", "catalog") + rig.shown("v28", "tags"))
        .isEqualTo("{'title':'new'}" + KEPT);
    assertThat(rig.shown("v29", "catalog")).isEqualTo("deleted");
  }

  @Test
  void laterCommitsOfItsConnectionKeepNoDeleteWaiting() {
    start(OWNER + ", reuses_ids: false");
    String event =
        "{'op':'%s','%s':{'id':'%s','title':null},'source':{'file':'log.1','thread':7,'pos':%d,'ts_ms':%4$d}}";
    send(0, "a", event.formatted("d", "before", "a", ++lsn));

    Rig.eventually(() -> {
      send(0, "b", event.formatted("u", "after", "b", ++lsn));
      assertThat(rig.shown("a", "catalog")).isEqualTo("deleted");
    });
  }

  @Test
  void valueThatWasHeldWhenItsLifeEndedGoesWithItsHold() {
    start(OWNER);
    ItemId id = ItemId.of("a");
    Life first = new Life(Version.of(5));
    Change item = new Change.Put(id, rig.group("catalog"), Version.of(1), Fields.EMPTY);
    rig.write(item.in(first));
    rig.write(new Change.Put(id, rig.group("verdict"), Version.of(1), Fields.of("ok")).in(first));
    rig.write(new Change.Withhold(id, rig.group("verdict"), Version.of(1), Cell.CHANGE_IN_DOUBT));
    rig.write(item.in(new Life(Version.of(6))));
    rig.write(new Change.Release(id, rig.group("verdict"), Cell.CHANGE_IN_DOUBT));

    assertThat(rig.shown("a", "verdict")).isEqualTo("absent");
  }

  @Test
  void deleteOfAHarmlessVerdictThatWaitedForItsItemDoesNotHideThat() {
    start("group: verdict, format: debezium, paths: {life: after.born}");
    Change item = new Change.Put(ItemId.of("a"), rig.group("catalog"), Version.of(1), Fields.EMPTY);
    rig.write(item.in(new Life(Version.of(5))));
    post(event(0, "c", "{'id':'a'}", "'id':'a','born':6,'state':'fine'"));
    settle();
    assertThat(rig.cell("a", "verdict").waitsForNextLife()).isTrue();

    // The next item comes after the reader has judged the delete, and before it writes anything.
    CompletableFuture<Void> judged = new CompletableFuture<>();
    CompletableFuture<Void> gate =
        rig.holdBack(change -> change.group() == rig.group("verdict") && judged.complete(null));
    transaction++;
    post(event(0, "d", "{'id':'a'}", "'id':'a'"));
    Rig.eventually(() -> assertThat(judged).isDone());
    Set<Boolean> isServed = ConcurrentHashMap.newKeySet();
    rig.afterEachChange = _ -> isServed.add(rig.isServed("a"));
    rig.write(item.in(new Life(Version.of(6))));
    gate.complete(null);
    settle();

    assertThat(isServed).containsExactly(true);
    assertThat(rig.shown("a", "verdict")).isEqualTo("{}");
  }

  @Test
  void deleteOfTheNextItemsVerdictDoesNotShowTheEarlierItem() {
    start("group: verdict, format: debezium, paths: {life: after.born}");
    Change item = new Change.Put(ItemId.of("a"), rig.group("catalog"), Version.of(1), Fields.EMPTY);
    rig.write(item.in(new Life(Version.of(5))));
    post(event(0, "c", "{'id':'a'}", "'id':'a','born':6,'state':'fine'"));
    settle();
    Set<String> served = rig.watchServed("catalog");
    transaction++;
    post(event(0, "d", "{'id':'a'}", "'id':'a'"));
    settle();
    assertThat(served).isEmpty();

    rig.write(item.in(new Life(Version.of(6))));
    assertThat(rig.isServed("a")).isTrue();
  }

  @Test
  void earlierEventsThatAreReadAgainLiftNoHoldOfALaterDelete() {
    post(event(0, "d", "{'id':'a'}", "'id':'a'"));
    transaction++;
    post(event(0, "c", "{'id':'a'}", "'id':'a','title':'old'"));
    transaction++;
    post(event(0, "d", "{'id':'a'}", "'id':'a'"));
    start(OWNER + ", reuses_ids: false");
    Rig.eventually(
        () -> assertThat(rig.appliedTo("a")).anyMatch(Change.Withhold.class::isInstance));
    rig.stop();
    Set<String> served = rig.watchServed("catalog");
    rig.start();

    rig.expect("a", "catalog", "deleted");
    assertThat(served).isEmpty();
  }

  private void dropFirstEvent() throws Exception {
    try (Admin admin = broker.admin()) {
      admin
          .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(1)))
          .all()
          .get();
    }
  }

  /** Debezium sends nothing for longer than a transaction's events usually lie apart. */
  private static void stall(ThrowingRunnable holdsMeanwhile) {
    await()
        .during(Duration.ofSeconds(5))
        .atMost(Duration.ofSeconds(20))
        .untilAsserted(holdsMeanwhile);
  }

  private String withTopics(String... names) {
    return yaml(CHILDREN).replace("topic: " + topic, "topic: " + List.of(names));
  }

  /** Another writer gives the item a value, between two transactions. */
  private void tag(String id) {
    settle();
    rig.write(new Change.Put(ItemId.of(id), rig.group("tags"), Version.of(1), Fields.of("kept")));
    transaction++;
  }

  private List<ProducerRecord<String, String>> keyChange(
      int from, int to, String oldKey, String newKey, String before, String after) {
    var delete = event(from, "d", oldKey, before);
    lsn -= 10;
    var insert = event(to, "c", newKey, after);
    delete.headers().add("__debezium.newkey", insert.key().getBytes(UTF_8));
    insert.headers().add("__debezium.oldkey", delete.key().getBytes(UTF_8));
    return List.of(delete, insert);
  }

  private ProducerRecord<String, String> event(
      int partition, String op, String key, String columns) {
    lsn += 10;
    String value =
        "{'op':'%s','%s':{%s},'source':{'table':'%s','lsn':%d,'txId':%d,'ts_ms':%6$d,'connector':'%7$s'}}"
            .formatted(
                op,
                op.equals("d") ? "before" : "after",
                columns,
                table,
                lsn,
                transaction,
                connector);
    return new ProducerRecord<>(into, partition, key.replace('\'', '"'), value.replace('\'', '"'));
  }

  private void update(String before, String after) {
    var event = event(0, "u", "{'id':'a'}", after);
    send(0, event.key(), "{'before':{" + before + "}," + event.value().substring(1));
  }

  /** Sends it, and after a delete its tombstone. */
  private void post(ProducerRecord<String, String> event) {
    var _ = producer.send(event);
    if (event.value().contains("before")) {
      var _ =
          producer.send(
              new ProducerRecord<>(
                  event.topic(), event.partition(), event.key(), (String) null, event.headers()));
    }
    producer.flush();
  }
}
