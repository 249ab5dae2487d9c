package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.sources.DeadLetter;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** No event is dropped in silence or stops its source, and values arrive as they were sent. */
class EventsTest extends KafkaFixture {
  private static final String BY_REVISION =
      "group: catalog, format: debezium, paths: {version: after.rev}";
  private static final String BY_LSN = BY_REVISION.replace("after.rev", "source.lsn");
  private static final String DECIMAL =
      "'type':'bytes','name':'org.apache.kafka.connect.data.Decimal','parameters':{'scale':'%d'}";

  private void start(String settings, String fields) {
    rig = new Rig(yaml(settings).replace("title: text, body: text", fields), folder).start();
  }

  private void put(String id, Fields fields) {
    rig.write(new Change.Put(ItemId.of(id), rig.group("catalog"), Version.of(1), fields));
  }

  @Test
  void deleteAtTheStoredVersionDeletes() {
    start("group: catalog");
    send(0, "a", "{'version':7,'fields':{}}");
    send(0, "a", "{'version':7,'deleted':true}");
    rig.expect("a", "catalog", "deleted");
  }

  @Test
  void debeziumHeedsTheDeletedPath() {
    start(BY_REVISION.replace("{", "{deleted: after.is_deleted, "));
    change(0, "c", 1, "a", "'rev':1,'title':'x','is_deleted':false");
    change(0, "u", 2, "a", "'rev':2,'title':'x','is_deleted':true");
    rig.expect("a", "catalog", "deleted");
  }

  @Test
  void deleteWithAMadeUpIdFindsItsItemByItsKeyOrIsAGap() throws InterruptedException {
    start(BY_REVISION.replace("{", "{id: after.no, "));
    send(0, "{'pk':1}", "{'op':'c','after':{'pk':1,'no':4711,'rev':3,'title':null}}");
    send(0, "{'pk':1}", "{'op':'d','before':{'pk':1,'no':0,'rev':0}}");
    send(0, "{'pk':1}", "{'op':'c','after':{'pk':1,'no':4712,'rev':1,'title':null}}");
    send(0, "{'pk':2}", "{'op':'d','before':{'pk':2,'no':0,'rev':0}}");
    settle();

    assertThat(rig.shown("0", "catalog")).isEqualTo("absent");
    rig.expect("4711", "catalog", "deleted");
    assertThat(rig.gaps())
        .anyMatch(gap ->
            gap.closes(rig.node.configuration()) && gap.reason().contains("REPLICA IDENTITY FULL"));
    assertThat(rig.shown("4712", "catalog")).isEqualTo("{}");
  }

  @Test
  void lateCopyOfACreationRevivesNothingWithTheUpdateBehindIt() {
    start("group: catalog");
    send(0, "a", "{'version':2,'deleted':true}");
    settle();
    rig.stop();
    send(0, "a", "{'version':1,'create':true,'fields':{}}");
    send(0, "a", "{'version':3,'fields':{}}");
    producer.flush();
    rig.start();
    settle();

    assertThat(rig.shown("a", "catalog")).isEqualTo("deleted");
  }

  @Test
  void fieldThatIsNamedDeletedIsAField() {
    start("group: catalog, paths: {fields: .}", "deleted: boolean");
    send(0, "a", "{'version':1,'deleted':true}");
    settle();

    assertThat(rig.shown("a", "catalog")).isEqualTo("{'deleted':true}");
  }

  @Test
  void updateOfTheIdEndsTheOldItemAlsoInAReplay() {
    start(BY_REVISION);
    String moved =
        "{'op':'u','before':{'%1$s':'old %1$s','rev':4},'after':{'%1$s':'new %1$s','rev':5}}";
    put("old id", Fields.EMPTY);
    put("old slug", Fields.EMPTY);
    send(0, null, moved.formatted("id"));
    send(0, null, moved.formatted("slug"));
    settle();
    restart(yaml(BY_REVISION.replace("{", "{id: after.slug, ")));

    assertThat(rig.sources.replay("events", DeadLetter.Selection.ALL).join().replayed()).isOne();
    for (String column : List.of("id", "slug")) {
      assertThat(rig.shown("old " + column, "catalog")).isEqualTo("deleted");
      assertThat(rig.shown("new " + column, "catalog")).isEqualTo("{}");
    }
  }

  @Test
  void garbledEnvelopeWithholdsTheItemThatItsKeyNames() {
    start(BY_REVISION);
    change(0, "c", 1, "a", "'rev':1");
    send(0, "{'id':'a'}", "{cut");
    settle();

    assertThat(rig.shown("a", "catalog")).isEqualTo("pending");
  }

  @Test
  void announcedCreationStartsANewItem() {
    Object item = Map.of("version", 3, "fields", Map.of("title", "new"));
    try (JsonServer service = new JsonServer(_ -> new JsonServer.Reply(200, item))) {
      String lookup = "catalog: {lookup: {url: '" + service.url() + "/{id}'}, ";
      String yaml = yaml("group: catalog, format: announcements");
      rig = new Rig(yaml.replace("catalog: {", lookup), folder).start();
      send(0, "a", "{'version':2,'deleted':true}");
      send(0, "a", "{'version':3,'create':true}");
      rig.expect("a", "catalog", "{'title':'new'}");
    }
  }

  @Test
  void placeholderTakesNothingFromAFormerRowOrFromAPartitionThatMayBeBehind() {
    String settings = BY_LSN.replace("catalog", "tags");
    String same = "'tags':['__debezium_unavailable_value']";
    start(settings);
    change(0, "c", 10, "moved", "'tags':['former']");
    change(0, "d", 20, "moved", "'tags':null");
    change(0, "c", 30, "moved", same);
    change(0, "c", 40, "split", "'tags':['first']");
    settle();
    rig.stop();
    change(1, "u", 60, "split", same);
    producer.flush();
    rig.start();
    settle();
    change(0, "u", 50, "split", "'tags':['second']");
    settle();
    assertThat(rig.shown("split", "tags")).isEqualTo("pending");

    rig.sources.replay("events", DeadLetter.Selection.ALL).join();

    assertThat(rig.shown("split", "tags")).isEqualTo("{'tags':['second']}");
    assertThat(rig.shown("moved", "tags")).isEqualTo("pending");
  }

  @Test
  void doubtfulNullIsCheckedUnderAReusedId() {
    change(0, "d", 1, "a", "'rev':0");
    change(0, "c", 2, "a", "'rev':1,'v':[1]");
    change(0, "u", 3, "a", "'rev':2,'v':null");
    producer.flush();
    start(BY_REVISION, "v: {type: vector, dimensions: 1}");
    settle();

    assertThat(rig.shown("a", "catalog")).isEqualTo("pending");
  }

  @Test
  void truncationWithdrawsWhatCameBeforeItAndAsksAboutOtherValues() {
    start(BY_REVISION);
    put("by hand", Fields.EMPTY);
    change(0, "c", 1, "here", "'rev':5,'title':'old'");
    change(1, "c", 2, "there", "'rev':5,'title':'old'");
    change(1, "c", 3, "again", "'rev':5,'title':'old'");
    producer.flush();
    send(0, null, "{'op':'t','source':{'lsn':4,'ts_ms':4}}");
    change(1, "c", 5, "again", "'rev':1,'title':'new'");
    settle();

    rig.expectState("events", "paused", "resume the source");
    assertThat(rig.shown("here", "catalog")).isEqualTo("withdrawn");
    assertThat(rig.shown("there", "catalog")).isEqualTo("withdrawn");
    assertThat(rig.shown("by hand", "catalog")).isEqualTo("pending");
    assertThat(rig.isServed("by hand")).isFalse();
    rig.sources.resume("events").join();
    rig.expectState("events", "running", "");
    assertThat(rig.shown("by hand", "catalog")).isEqualTo("withdrawn");
    assertThat(rig.shown("again", "catalog")).isEqualTo("{'title':'new'}");
    change(0, "c", 6, "here", "'rev':1,'title':'new'");
    rig.expect("here", "catalog", "{'title':'new'}");
  }

  @Test
  void pausedSourceHasNotCaughtUpUntilItsWithdrawalsAreDone() {
    start(BY_REVISION);
    put("by hand", Fields.EMPTY);
    send(0, null, "{'op':'t','source':{'lsn':1,'ts_ms':1}}");
    rig.expectState("events", "paused", "resume the source");
    awaitCaughtUp();

    CompletableFuture<Void> gate = rig.holdBack(Change.Withdraw.class::isInstance);
    change(0, "c", 2, "here", "'rev':5,'title':'old'");
    send(0, null, "{'op':'t','source':{'lsn':3,'ts_ms':3}}");
    Rig.eventually(() -> assertThat(gate.getNumberOfDependents()).isPositive());
    assertThat(catchingUp()).containsKey("events");
    gate.complete(null);
    awaitCaughtUp();
  }

  @Test
  void letterOfATruncationIsEnoughForResume() {
    start(BY_REVISION);
    put("by hand", Fields.EMPTY);
    send(0, null, "{'op':'t','source':{'lsn':1,'ts_ms':1}}");
    awaitCommit(1);
    rig.expectState("events", "paused", "resume the source");
    awaitCaughtUp();
    rig.stop();
    // A restore brings back the letter alone.
    rig.node.metadata().delete("sources/sweep/events").join();
    rig.start();
    awaitCaughtUp();

    rig.sources.resume("events").join();
    rig.expect("by hand", "catalog", "withdrawn");
  }

  @Test
  void changeThatStraddlesTheSnapshotWinsAlsoAfterARestart() {
    start(BY_LSN);
    change(0, "r", 500, "a", "'title':'snapshot'");
    change(0, "r", 500, "b", "'title':'snapshot'");
    settle();
    restart(yaml(BY_LSN));
    change(0, "u", 400, "a", "'title':'committed later'");
    change(0, "d", 401, "b", "'title':null");

    rig.expect("a", "catalog", "{'title':'committed later'}");
    rig.expect("b", "catalog", "deleted");
  }

  @Test
  void incrementalSnapshotMendsTheRowsThatDiffer() {
    start(BY_LSN);
    change(0, "c", 1, "same", "'title':'x'");
    change(0, "c", 2, "differs", "'title':'other'");
    for (String id : List.of("same", "differs", "new")) {
      send(
          0,
          null,
          "{'op':'r','after':{'id':'%s','title':'x'},'source':{'lsn':null,'snapshot':'incremental'}}"
              .formatted(id));
    }
    settle();

    assertThat(rig.shown("same", "catalog")).isEqualTo("{'title':'x'}");
    assertThat(rig.shown("new", "catalog")).isEqualTo("{'title':'x'}");
    assertThat(rig.letters("events")).isEmpty();
    assertThat(rig.shown("differs", "catalog")).isEqualTo("{'title':'x'}");
  }

  @Test
  void everyFormOfPlaceholderKeepsTheStoredValue() {
    String word = "__debezium_unavailable_value";
    String map = "{'" + word + "':'" + word + "'}";
    List<String> forms =
        List.of(
            map,
            "'" + map.replace("'", "\\'") + "'",
            "['X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==']",
            word.chars().asDoubleStream().boxed().toList().toString());
    start(BY_REVISION, "extra: json");
    for (int n = 0; n < forms.size(); n++) {
      change(0, "c", 1, "v" + n, "'rev':1,'extra':[1]");
      change(0, "u", 2, "v" + n, "'rev':2,'extra':" + forms.get(n));
      settle();
      assertThat(rig.shown("v" + n, "catalog")).as(forms.get(n)).isEqualTo("{'extra':[1]}");
    }
  }

  @Test
  void decimalsAreDecodedInArraysAndInKeys() {
    start(BY_REVISION, "rates: keyword, prices: json");
    String array = "{'field':'%s','type':'array','items':{" + DECIMAL.formatted(1) + "}}";
    send(
        0,
        null,
        "{'schema':{'fields':[{'field':'after','fields':[%s,%s]}]},'payload':{'op':'c','after':{'id':4711,'rev':1,'rates':['ASs='],'prices':['ASs=',null]}}}"
            .formatted(array.formatted("rates"), array.formatted("prices")));
    rig.expect("4711", "catalog", "{'rates':['29.9'],'prices':[29.9,null]}");

    send(
        0,
        "{'schema':{'fields':[{'field':'id',%s}]},'payload':{'id':'Emc='}}"
            .formatted(DECIMAL.formatted(0)),
        null);

    rig.expect("4711", "catalog", "deleted");
  }

  @Test
  void numbersKeepEveryDigitAndWhatWasStoredRoundedIsNoConflict() {
    start("group: catalog", "extra: json, count: long");
    put("rounded", Fields.of("[1.5]"));
    send(0, "rounded", "{'version':1,'fields':{'extra':[1.50]}}");
    send(
        0,
        "a",
        "{'version':1,'fields':{'extra':[1234567890.123456789,1.50,1e999],'count':9007199254740993.0}}");
    settle();

    assertThat(rig.shown("a", "catalog"))
        .isEqualTo("{'extra':[1234567890.123456789,1.50,1E+999],'count':9007199254740993}");
    assertThat(rig.letters("events")).isEmpty();
  }

  @Test
  void lookedUpNumbersKeepEveryDigit() {
    Object extra = List.of(new BigDecimal("12345678901234567.89"));
    Object item = Map.of("version", 7, "fields", Map.of("extra", extra));
    try (JsonServer service = new JsonServer(_ -> new JsonServer.Reply(200, item))) {
      String lookup = "lookup: {url: '" + service.url() + "/{id}'}, fields: {extra: json";
      String yaml = yaml("group: tags, format: announcements");
      rig = new Rig(yaml.replace("fields: {tags: keyword", lookup), folder).start();
      send(0, null, "{'id':'a','version':7}");
      rig.expect("a", "tags", "{'extra':[12345678901234567.89]}");
    }
  }

  @Test
  void hidingKeyThatHasMovedOutOfTheFieldsLiftsNoTakedown() {
    start("group: verdict");
    send(0, "a", "{'version':1,'fields':{'state':'taken_down'}}");
    send(0, "a", "{'version':2,'state':'taken_down','fields':{'reason':'spam'}}");
    settle();

    assertThat(rig.shown("a", "verdict")).isEqualTo("pending");
  }

  @Test
  void editsThatTheirItemHasNoRoomForAreLettersAndHoldUpNothing() {
    start("group: verdict");
    rig.tooLarge = change -> change instanceof Change.Put && change.id().toString().equals("big");
    for (int version = 1; version <= 10; version++) {
      send(0, "big", "{'version':%d,'fields':{'state':'ok'}}".formatted(version));
    }
    send(0, "a", "{'version':1,'fields':{'state':'taken_down'}}");
    settle();

    assertThat(rig.shown("big", "verdict")).isEqualTo("pending");
    assertThat(rig.sources.replay("events", DeadLetter.Selection.ALL).join().replayed()).isZero();
    rig.tooLarge = _ -> false;
    assertThat(rig.sources.replay("events", DeadLetter.Selection.ALL).join().remaining()).isZero();
    assertThat(rig.shown("big", "verdict")).isEqualTo("{'state':'ok'}");
  }

  @Test
  void noMalformedEventHoldsUpTheOneBehindIt() {
    List<String> values =
        List.of(
            "9".repeat(350),
            "[" + "9".repeat(350) + "]",
            "1e999999999",
            "1e-999999999",
            "1e99999999999",
            "''",
            "'x'",
            "null",
            "true",
            "[]",
            "{}",
            "[[]]",
            "-1",
            "0.5",
            "'\\ud800'");
    String template =
        "{'schema':{'fields':[{'field':'after','fields':[{'field':'j','name':'io.debezium.data.Json'},"
            + "{'field':'k','name':'org.apache.kafka.connect.data.Decimal','parameters':{'scale':<2>}}]}]},"
            + "'payload':{'op':<'c'>,'source':{'lsn':<1>,'ts_ms':<1>},'after':{'id':<'ID'>,'rev':<1>,"
            + "'d':<1.5>,'v':<[1]>,'j':<'1'>,'k':<'AQ=='>,'t':<0>,'n':<1>}}}";
    String[] parts = template.split("[<>]", -1);
    start(
        BY_REVISION,
        "d: double, v: {type: vector, dimensions: 1}, j: json, k: keyword, t: timestamp, n: long");
    int sent = 0;
    for (int spot = 1; spot < parts.length; spot += 2) {
      for (String value : values) {
        String[] event = parts.clone();
        event[spot] = value;
        send(0, null, String.join("", event).replace("ID", "bad" + sent));
        change(0, "c", 1, "behind" + sent++, "'rev':1");
      }
    }
    settle();

    for (int n = 0; n < sent; n++) {
      assertThat(rig.shown("behind" + n, "catalog")).isEqualTo("{}");
    }
    assertThat(rig.sources.replay("events", DeadLetter.Selection.ALL).join().remaining())
        .isPositive();
  }

  @Test
  void deleteWithAnEmptyOrNullIdFindsItsItemBeforeANewRowTakesTheId() {
    start(BY_LSN.replace("{", "{id: after.slug, "));
    String row = "{'op':'%s','%s':{'pk':%d,'slug':%s,'title':null},'source':{'lsn':%d}}";
    send(0, "{'pk':1}", row.formatted("c", "after", 1, "'a'", 1));
    send(0, "{'pk':2}", row.formatted("c", "after", 2, "'b'", 2));
    settle();
    rig.write(new Change.Put(ItemId.of("a"), rig.group("tags"), Version.of(1), Fields.of("old")));
    rig.stop();
    send(0, "{'pk':1}", row.formatted("d", "before", 1, "''", 3));
    send(0, "{'pk':2}", row.formatted("d", "before", 2, "null", 4));
    send(0, "{'pk':3}", row.formatted("c", "after", 3, "'a'", 5));
    producer.flush();
    rig.applied.clear();
    rig.start();
    settle();

    assertThat(rig.appliedTo("a")).extracting(Change::deletes).containsExactly(true, false);
    assertThat(rig.shown("a", "catalog")).isEqualTo("{}");
    assertThat(rig.shown("a", "tags")).isEqualTo("absent");
    rig.expect("b", "catalog", "deleted");
  }

  @Test
  void missingTopicHoldsUpNoTruncation() {
    rig = new Rig(yaml(BY_REVISION).replace(topic, "[nowhere, " + topic + "]"), folder).start();
    change(0, "c", 1, "a", "'rev':1,'title':'old'");
    send(0, null, "{'op':'t','source':{'lsn':2,'ts_ms':2}}");

    rig.expect("a", "catalog", "withdrawn");
  }

  @Test
  void letterThatNamedNoItemBringsBackOnlyATruncatedTakedown() {
    String settings = BY_REVISION.replace("catalog", "verdict");
    start(settings.replace("{", "{id: after.no, "));
    change(0, "c", 1, "limited", "'rev':1,'state':'limited'");
    change(0, "c", 2, "hidden", "'rev':1,'state':'taken_down'");
    send(0, null, "{'op':'t','source':{'lsn':3,'ts_ms':3}}");
    change(0, "c", 4, "later", "'rev':1,'state':'limited'");
    settle();
    restart(yaml(settings));

    assertThat(rig.sources.replay("events", DeadLetter.Selection.ALL).join().remaining()).isZero();
    assertThat(Stream.of("limited", "hidden", "later").map(id -> rig.shown(id, "verdict")))
        .containsExactly("{}", "{'state':'taken_down'}", "{'state':'limited'}");
  }

  @Test
  void truncationReachesARowThatWaitsForItsItem() {
    start(BY_REVISION.replace("catalog", "tags"));
    ItemId id = ItemId.of("a");
    rig.write(new Change.DeleteLatest(id, rig.group("catalog"), new Change.Place(1, 1, 1, 1)));
    change(0, "c", 2, "a", "'rev':1,'tags':'early'");
    settle();
    assertThat(rig.cell("a", "tags").hasRow()).isTrue();
    send(0, null, "{'op':'t','source':{'lsn':3,'ts_ms':3}}");
    settle();

    rig.write(new Change.Create(id, rig.group("catalog"), Version.of(2), Fields.EMPTY));
    assertThat(rig.shown("a", "tags")).isEqualTo("absent");
  }

  @Test
  void rowWhoseInsertWasCompactedStartsAgainAfterALoneTombstone() {
    start(BY_REVISION.replace("catalog", "verdict"));
    change(0, "c", 10, "a", "'rev':2,'state':'ok'");
    change(0, "u", 20, "a", "'rev':3,'state':'limited'");
    send(0, "{'id':'filler'}", "{'op':'r','after':{'id':'filler','rev':1,'state':'ok'}}");
    send(0, "{'id':'a'}", null);
    // A copy of the old row's last event.
    change(0, "u", 20, "a", "'rev':3,'state':'limited'");
    settle();
    assertThat(rig.shown("a", "verdict")).isEqualTo("{}");

    change(0, "u", 50, "a", "'rev':2,'state':'taken_down'");
    settle();
    assertThat(rig.shown("a", "verdict")).isEqualTo("{'state':'taken_down'}");
  }

  @Test
  void deleteWithAnUnreadableVersionStillEndsItsItem() {
    start(BY_REVISION);
    change(0, "c", 1, "a", "'rev':1,'title':'old'");
    settle();
    rig.write(new Change.Put(ItemId.of("a"), rig.group("tags"), Version.of(1), Fields.of("old")));
    change(0, "d", 2, "a", "'rev':''");
    change(0, "c", 3, "a", "'rev':2,'title':'new'");
    settle();

    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'new'}");
    assertThat(rig.shown("a", "tags")).isEqualTo("absent");
  }

  @Test
  void noLetterBringsBackATruncatedRow() {
    start(BY_REVISION, "price: long");
    change(0, "c", 1, "unfit", "'rev':1,'price':1.5");
    change(0, "c", 2, "refused", "'rev':5,'price':1");
    change(0, "d", 3, "refused", "'rev':0");
    undatedChange("c", "refused", "'rev':1,'price':1");
    send(0, null, "{'op':'t','source':{'lsn':5,'ts_ms':5}}");
    settle();
    Rig.eventually(() -> assertThat(rig.letters("events").toString()).doesNotContain("truncated"));
    restart(yaml(BY_REVISION).replace("title: text, body: text", "price: double"));

    assertThat(rig.sources.replay("events", DeadLetter.Selection.ALL, true).join().remaining())
        .isZero();
    assertThat(rig.shown("unfit", "catalog")).isEqualTo("withdrawn");
    assertThat(rig.shown("refused", "catalog")).isEqualTo("deleted");
  }

  @Test
  void discardOfAllLettersSparesATruncationThatIsUnderWay() {
    start(BY_REVISION);
    CompletableFuture<Void> gate = rig.holdBack(Change.Withdraw.class::isInstance);
    change(0, "c", 1, "a", "'rev':1");
    send(0, null, "{'op':'t','source':{'lsn':2,'ts_ms':2}}");
    Rig.eventually(() -> assertThat(gate.getNumberOfDependents()).isPositive());

    assertThat(rig.sources.discard("events", DeadLetter.Selection.ALL).join().discarded()).isZero();
  }

  @Test
  void rowThatIsInsertedAgainPassesTheFloorOfItsDeletedItem() {
    start(BY_REVISION.replace("catalog", "tags"));
    int catalog = rig.group("catalog");
    List<String> ids = List.of("row first", "item first");
    ids.forEach(id -> change(0, "c", 1, id, "'rev':3,'tags':'old'"));
    change(0, "d", 2, "row first", "'rev':3");
    settle();
    ids.forEach(id -> rig.write(new Change.Delete(ItemId.of(id), catalog, Version.of(1))));
    change(0, "d", 2, "item first", "'rev':3");
    settle();
    for (String id : ids) {
      rig.write(new Change.Create(ItemId.of(id), catalog, Version.of(2), Fields.EMPTY));
      change(0, "c", 3, id, "'rev':1,'tags':'new'");
    }
    settle();

    ids.forEach(id -> assertThat(rig.shown(id, "tags")).as(id).isEqualTo("{'tags':'new'}"));
  }

  @Test
  void newerUpdateWithALowerVersionWithholdsItsItemUntilItIsReplayed() {
    start(BY_REVISION, "title: text, v: {type: vector, dimensions: 1}");
    List<String> ids = List.of("whole", "placeholder", "unsure");
    ids.forEach(id -> change(0, "c", 1, id, "'rev':5,'title':'old','v':[1]"));
    settle();
    change(0, "u", 2, "whole", "'rev':2,'title':'new','v':[2]");
    change(0, "u", 2, "placeholder", "'rev':2,'title':'__debezium_unavailable_value','v':[2]");
    change(0, "u", 2, "unsure", "'rev':2,'title':'new','v':null");
    settle();
    ids.forEach(id -> assertThat(rig.shown(id, "catalog")).as(id).isEqualTo("pending"));

    assertThat(rig.sources.replay("events", DeadLetter.Selection.ALL).join().replayed()).isOne();
    assertThat(rig.shown("whole", "catalog")).isEqualTo("{'title':'new','v':[2.0]}");
    assertThat(rig.shown("placeholder", "catalog")).isEqualTo("pending");
    assertThat(rig.shown("unsure", "catalog")).isEqualTo("pending");
  }
}
