package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Doubt;
import io.freshet.model.Fields;
import io.freshet.model.Gap;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.sources.DeadLetter;
import io.freshet.testbed.sources.Encoding.Member;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An event that cannot be understood withholds its item, or has replies name its source. */
class UnreadEventsTest extends KafkaFixture {
  private static final DeadLetter.Selection ALL = new DeadLetter.Selection(null, "", 100);

  private final LaggingRegistry registry = new LaggingRegistry(broker, topic);
  private long position;

  @AfterEach
  void stopRegistry() {
    registry.close();
  }

  private void expectNamed() throws InterruptedException {
    rig.expectState("events", "paused", "any item's takedown");
    assertThat(rig.sources.wholeAsOfNanos()).isEmpty();
    assertThat(rig.gaps()).extracting(Gap::kind).contains(Doubt.QUESTION);
  }

  private void expectCurrent() {
    rig.expectState("events", "running", "");
    Rig.eventually(() -> assertThat(rig.gaps()).isEmpty());
    assertThat(rig.letters("events")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takedownWithoutAnIdNamesItsSourceUntilItIsSettled(boolean isReplayed) throws Exception {
    start("group: verdict");
    send(0, null, "{'video_id':'a','version':2,'fields':{'state':'taken_down'}}");
    settle();
    expectNamed();

    restart(yaml("group: verdict, paths: {id: video_id}"));
    expectNamed();
    if (isReplayed) {
      rig.sources.replay("events", ALL).join();
    } else {
      rig.sources.discard("events", ALL).join();
    }
    expectCurrent();
    assertThat(rig.shown("a", "verdict"))
        .isEqualTo(isReplayed ? "{'state':'taken_down'}" : "absent");
  }

  @Test
  void eventWithoutAnIdNamesNoSourceOfAGroupThatHidesNothing() throws Exception {
    start("group: tags");
    send(0, null, "not JSON");
    settle();

    rig.expectState("events", "running", "");
    assertThat(rig.letters("events")).hasSize(1);
    assertThat(rig.gaps()).isEmpty();
  }

  @Test
  void tombstoneOfAKeyThatIsNoIdDeletesNoStrangerAndWaitsForItsPattern() throws Exception {
    start("group: catalog");
    send(0, "17", "{'id':'7','version':1,'fields':{'title':'meant'}}");
    send(0, "117", "{'id':'17','version':1,'fields':{'title':'stranger'}}");
    settle();
    restart(yaml("group: catalog"));
    send(0, "17", null);
    settle();
    rig.sources.replay("events", ALL).join();
    expectNamed();

    restart(yaml("group: catalog, paths: {key_pattern: \"1{id}\"}"));
    rig.sources.replay("events", ALL).join();
    expectCurrent();
    assertThat(rig.shown("7", "catalog")).isEqualTo("deleted");
    assertThat(rig.isServed("17")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "not JSON",
        "{'version':2,'gone_at':'2026-01-01T00:00:00Z','fields':{'title':'a'}}"
      })
  void eventOfTheOwnerThatMayBeADeleteHidesItsItem(String event) {
    start("group: catalog, paths: {deleted: gone_at}");
    send(0, "a", "{'version':1,'gone_at':null,'fields':{'title':'a'}}");
    send(0, "a", event);
    settle();
    assertThat(rig.isServed("a")).isFalse();

    send(0, "a", "{'version':3,'gone_at':null,'fields':{'title':'a'}}");
    settle();
    assertThat(rig.isServed("a")).isTrue();
  }

  @Test
  void unknownBranchOfAOneofWithholdsItsItemAndAKnownOneDoesNot() {
    String schema =
        """
        syntax = "proto3";
        message Event {
          int64 version = 1; string unread = 2;
          oneof kind { string verdict = 3; string note = 4; string ruling = 5; }
        }
        """;
    int id = registry.idOf(Map.of("schemaType", "PROTOBUF", "schema", schema), true);
    start("group: verdict, paths: {fields: {state: verdict, reason: note}}, " + registry.setting());
    branch(id, "hidden", 1, 3, "taken_down");
    branch(id, "hidden", 2, 5, "upheld");
    branch(id, "ruled", 1, 5, "taken_down");
    branch(id, "noted", 1, 4, "fine");
    registry.flush();
    settle();

    assertThat(List.of("hidden", "ruled", "noted"))
        .map(item -> rig.shown(item, "verdict"))
        .containsExactly("pending", "pending", "{'reason':'fine'}");
    assertThat(rig.letters("events")).hasSize(2).allMatch(it -> it.reason().contains("ruling"));
  }

  private void branch(int schema, String item, long version, int number, String text) {
    List<Member> event =
        List.of(
            new Member("version", version),
            new Member("unread", "set"),
            new Member("verdict", number == 3 ? text : null),
            new Member("note", number == 4 ? text : null),
            new Member("ruling", number == 5 ? text : null));
    registry.send(0, item, Encoding.PROTOBUF.encode(event, schema));
  }

  private void change(String op, String id, String key, long txId, boolean isKnown) {
    List<Member> row =
        List.of(new Member("id", id), new Member("title", op), new Member("body", null));
    List<Member> source =
        List.of(new Member("lsn", ++position), new Member("ts_ms", txId), new Member("txId", txId));
    List<Member> event =
        List.of(
            new Member("op", op),
            new Member(op.equals("d") ? "before" : "after", row),
            new Member("source", source));
    registry.send(0, key, Encoding.AVRO, event, isKnown);
    registry.flush();
  }

  private void startDebezium() {
    start("group: catalog, format: debezium, reuses_ids: false, " + registry.setting());
  }

  private void replayUntilNoneIsLeft(int atOnce) {
    registry.catchUp();
    Rig.eventually(() -> {
      String after = "";
      while (after != null) {
        after =
            rig.sources
                .replay("events", new DeadLetter.Selection(null, after, atOnce))
                .join()
                .next();
      }
      assertThat(rig.letters("events")).isEmpty();
    });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unreadDeleteAndInsertAreOneUpdateThoughEachIsReplayedAlone(boolean hasKeys) {
    String key = hasKeys ? "{\"id\":\"a\"}" : null;
    startDebezium();
    change("r", "a", key, 1, true);
    rig.write(new Change.Put(ItemId.of("a"), rig.group("tags"), Version.of(1), Fields.of("kept")));
    change("d", "a", key, 2, false);
    if (hasKeys) {
      registry.send(0, key, null);
    }
    change("c", "a", key, 2, false);
    settle();
    assertThat(rig.isServed("a")).isEqualTo(!hasKeys);

    replayUntilNoneIsLeft(1);
    assertThat(rig.shown("a", "catalog") + rig.shown("a", "tags"))
        .isEqualTo("{'title':'c'}{'tags':'kept'}");
  }

  @Test
  void unreadUpdateOfAnIdOutsideTheKeyEndsTheFormerItem() throws Exception {
    startDebezium();
    change("c", "former", "{\"pk\":1}", 1, true);
    change("u", "renamed", "{\"pk\":1}", 2, false);
    settle();
    expectNamed();

    replayUntilNoneIsLeft(100);
    assertThat(rig.shown("former", "catalog")).isEqualTo("deleted");
    assertThat(rig.isServed("renamed")).isTrue();
  }

  @Test
  void unreadHistoryRowOfMariaDbIsSkippedByItsReplay() {
    startDebezium();
    versionedRow("living", "2106-02-07T06:28:15.999999Z", true);
    versionedRow("history", "2026-01-01T00:00:00Z", false);
    settle();

    replayUntilNoneIsLeft(100);
    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'living'}");
  }

  private void versionedRow(String title, String end, boolean isKnown) {
    List<Member> row =
        List.of(
            new Member("id", "a"),
            new Member("title", title),
            new Member("body", null),
            new Member("row_end", end));
    List<Member> source =
        List.of(
            new Member("connector", "mariadb"),
            new Member("file", "log.1"),
            new Member("pos", ++position),
            new Member("ts_ms", position));
    List<Member> event =
        List.of(new Member("op", "c"), new Member("after", row), new Member("source", source));
    registry.send(0, "{\"id\":\"a\",\"row_end\":\"" + end + "\"}", Encoding.AVRO, event, isKnown);
    registry.flush();
  }

  @Test
  void tombstoneOutlastsTheLetterOfItsDelete() {
    String key = "{\"id\":\"a\"}";
    startDebezium();
    change("c", "a", key, 1, true);
    change("d", "a", key, 2, false);
    registry.send(0, key, null);
    registry.flush();
    settle();
    discard(rig.letters("events").getFirst());
    assertThat(rig.isServed("a")).isFalse();

    rig.sources.replay("events", ALL).join();
    assertThat(rig.shown("a", "catalog")).isEqualTo("deleted");
  }

  @Test
  void unreadTruncationNamesItsSourceAndIsCarriedOutByItsReplay() throws Exception {
    startDebezium();
    change("c", "old", "{\"id\":\"old\"}", 1, true);
    change("c", "unread", "{\"id\":\"unread\"}", 2, false);
    change("t", "", null, 3, false);
    change("c", "new", "{\"id\":\"new\"}", 4, false);
    settle();
    expectNamed();

    replayUntilNoneIsLeft(100);
    expectCurrent();
    assertThat(List.of("old", "unread", "new")).filteredOn(rig::isServed).containsExactly("new");
  }

  private void verdict(String id, long version, String state, boolean isKnown) {
    List<Member> event = List.of(new Member("version", version), new Member("state", state));
    registry.send(0, id, Encoding.AVRO, event, isKnown);
    registry.flush();
  }

  @Test
  void takedownOfAKnownSchemaDoesNotWaitBehindAnUnknownOne() {
    start("group: verdict, paths: {fields: .}, " + registry.setting());
    rig.write(new Change.Put(ItemId.of("a"), 0, Version.of(1), Fields.of("item")));
    verdict("a", 1, "listed", true);
    settle();
    assertThat(rig.isServed("a")).isTrue();
    registry.isDown = true;
    verdict("b", 1, "listed", false);
    verdict("a", 2, "taken_down", true);
    Rig.eventually(() -> assertThat(rig.isServed("a")).isFalse());

    registry.catchUp();
    registry.isDown = false;
    rig.expect("a", "verdict", "{'state':'taken_down'}");
    rig.expect("b", "verdict", "{'state':'listed'}");
    assertThat(rig.letters("events")).isEmpty();
  }

  @Test
  void knownSchemasOutlastAChangeOfConfiguration() {
    String yaml = yaml("group: verdict, paths: {fields: .}, " + registry.setting());
    rig = new Rig(yaml, folder).start();
    verdict("a", 1, "listed", true);
    rig.expect("a", "verdict", "{'state':'listed'}");
    registry.isDown = true;
    rig.node.apply(
        yaml.replace(
            "sources:",
            "  added: {lookup: {url: \"http://localhost:1/{id}\"}, fields: {n: long}}\nsources:"));
    Rig.eventually(() -> assertThat(rig.sources.status().join()).hasSize(2));

    verdict("a", 2, "taken_down", true);
    rig.expect("a", "verdict", "{'state':'taken_down'}");
  }
}
