package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Doubt;
import io.freshet.model.Fields;
import io.freshet.model.Gap;
import io.freshet.model.ItemId;
import io.freshet.model.Life;
import io.freshet.model.Version;
import io.freshet.runtime.level.Release;
import io.freshet.sources.DeadLetter;
import io.freshet.sources.support.SourceGaps;
import io.freshet.staging.Origin;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Debezium's snapshots and a group's lookup make up for lost events, if they are known to be whole.
 */
class KafkaReloadTest extends KafkaFixture {
  private static final String WITHOUT_CONNECT =
      "group: catalog, format: debezium, paths: {version: after.rev}";
  private static final String SOUND =
      ",'skipped.operations':'none','value.converter.replace.null.with.default':'false'"
          + ",'value.converter':'org.apache.kafka.connect.json.JsonConverter'";
  private static final String BLOCKING = ",'sequence':'[\\'5\\',\\'5\\']'";

  private long clock = 1000;
  private String origin = "'table':'videos'";
  private String columns = "'rev':1,'title':null";
  private final StandInConnect connect = new StandInConnect(topic);
  private final String catalog = WITHOUT_CONNECT + connect.setting();

  @BeforeEach
  void haveEverySnapshotCommitted() {
    connect.commit("{'ts_usec':9000000}");
  }

  @AfterEach
  void stopConnect() {
    connect.close();
  }

  @Test
  void repeatedSnapshotWithdrawsOnlyTheRowsThatWentBeforeIt() throws Exception {
    snapshot("a", "b", "c", "gone");
    insert(1, "gone too");
    snapshot("a", "b", "c");
    insert(1, "later");
    start(catalog);
    settle();

    assertThat(shown("gone", "gone too")).containsOnly("withdrawn");
    assertThat(shown("a", "b", "c", "later")).containsOnly("{}");
    assertThat(rig.letters("events")).isEmpty();
    readAgain(catalog);
    assertThat(shown("gone", "a", "later")).containsExactly("withdrawn", "{}", "{}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a later change", "yes", "yes after a restart", "no"})
  void rowOfAStalledPartitionIsNeverWithdrawn(String word) throws Exception {
    start(WITHOUT_CONNECT);
    snapshot("a", "late", "b", "c", "d", "gone");
    settle();
    snapshot("a", "b", "c", "e", "d");
    rig.expectState("events", "paused", "quiet partition");
    assertThat(rig.sources.wholeAsOfNanos()).isEmpty();
    assertThat(shown("gone", "late")).containsOnly("{}");
    row(1, "true", "late");
    producer.flush();
    if (word.contains("restart")) {
      restart(yaml(WITHOUT_CONNECT));
    }
    switch (word) {
      case "a later change" -> insert(1, "later");
      case "no" -> discard(rig.letters("events").getFirst());
      default -> rig.sources.resume("events").join();
    }
    settle();

    rig.expectState("events", "running", "");
    assertThat(rig.letters("events")).isEmpty();
    assertThat(shown("gone", "late")).containsExactly(word.equals("no") ? "{}" : "withdrawn", "{}");
    assertThat(rig.appliedTo("late")).noneMatch(Change.Withdraw.class::isInstance);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sweepThatCanAskConnectWaitsForItsOffsetOrALaterChange(boolean commits) throws Exception {
    connect.commit("{'ts_usec':1001000}");
    start(catalog);
    snapshot("a", "late", "b", "c", "d", "gone");
    settle();
    snapshot("a", "b", "c", "e", "d");
    // For longer than the silence after which a source without Connect's address asks.
    for (int round = 0; round < 4; round++) {
      connect.expectMoreQuestions();
    }
    connect.commit("{'ts_usec':1002000,'snapshot':'INITIAL','snapshot_completed':false}");
    connect.expectMoreQuestions();
    // The signal that asks for a snapshot is often of the snapshot's own second.
    connect.commit("{'ts_sec':1,'server_id':7}");
    connect.expectMoreQuestions();
    assertThat(rig.sources.wholeAsOfNanos()).isEmpty();
    assertThat(rig.letters("events")).isEmpty();
    row(1, "true", "late");
    producer.flush();
    if (commits) {
      connect.commit("{'ts_usec':1002000}");
    } else {
      insert(1, "later");
    }
    settle();

    assertThat(shown("gone", "late")).containsExactly("withdrawn", "{}");
    assertThat(rig.appliedTo("late")).noneMatch(Change.Withdraw.class::isInstance);
  }

  @Test
  void rowThatComesAfterTheSweepIsServedAgain() throws Exception {
    start(catalog);
    snapshot("a", "late", "b", "c");
    settle();
    snapshot("a", "c", "b");
    rig.expect("late", "catalog", "withdrawn");
    row(1, "true", "late");

    rig.expect("late", "catalog", "{}");
  }

  @Test
  void valueThatOutlivesItsItemDuringTheSweepIsStillWithdrawn() throws Exception {
    String yaml =
        yaml(catalog.replace("catalog", "verdict"))
            .replace("state:", "title:")
            .replace("reason: keyword", "rev: long");
    rig = new Rig(yaml, folder).start();
    snapshot("a", "b", "gone");
    settle();
    assertThat(rig.cell("gone", "verdict").hasRow()).isTrue();
    AtomicLong versions = new AtomicLong();
    ItemId id = ItemId.of("gone");
    int owner = rig.group("catalog");
    rig.afterEachFence =
        () -> {
          List<Change> anew =
              List.of(
                  new Change.Delete(id, owner, Version.of(versions.incrementAndGet())),
                  new Change.Create(
                      id, owner, Version.of(versions.incrementAndGet()), Fields.EMPTY));
          rig.staging.write(rig.node.configuration(), Origin.live("test"), anew).join();
        };
    snapshot("a", "b");
    settle();

    assertThat(rig.cell("gone", "verdict"))
        .as("%s", rig.letters("events"))
        .doesNotMatch(Cell::hasRow);
    assertThat(rig.cell("a", "verdict").hasRow()).isTrue();
  }

  @Test
  void firstSnapshotAsksNothingAboutOtherWritersValues() throws Exception {
    start(catalog);
    writeByHand("by hand");
    snapshot("a", "b");
    settle();

    rig.expectState("events", "running", "");
    assertThat(shown("by hand")).containsOnly("{}");
  }

  @Test
  void snapshotThatMayBePartialWithdrawsNothing() throws Exception {
    start(catalog);
    snapshot("a", "b", "c", "d");
    settle();
    Stream.of("a", "b", "c").forEach(id -> row(0, "incremental", id));
    settle();
    origin += BLOCKING;
    snapshot("a", "b", "c");
    settle();
    origin = "'table':'videos'";
    nextMoment();
    row(0, "first", "a");
    row(1, "true", "b");
    row(0, "true", "c");
    settle();

    assertThat(shown("d")).containsOnly("{}");
    assertThat(rig.letters("events")).isEmpty();
    expectOnlyADoubt("last row");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void repeatedSnapshotNamesItsSourceUntilItIsSweptOrGivenUp(boolean ends) throws Exception {
    start(catalog);
    snapshot("a", "b", "gone");
    settle();
    nextMoment();
    row(0, "first", "a");
    settle();
    expectOnlyADoubt("last row");
    restart(yaml(catalog));
    settle();
    expectOnlyADoubt("last row");
    if (ends) {
      row(1, "last", "b");
    } else {
      rig.sources.resume("events").join();
      restart(yaml(catalog));
    }
    settle();

    assertThat(rig.gaps()).isEmpty();
    assertThat(shown("gone")).containsOnly(ends ? "withdrawn" : "{}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"lost markers", "a blocking snapshot", "dropped rows"})
  void repeatedSnapshotThatWasNotSweptNamesItsSourceUntilAnotherIs(String why) throws Exception {
    start(catalog);
    snapshot("a", "b", "gone");
    settle();
    nextMoment();
    row(0, "first", "a");
    settle();
    switch (why) {
      case "lost markers" -> {
        restartWithoutMarkers();
        row(0, "true", "c");
        settle();
        row(1, "last", "b");
      }
      case "a blocking snapshot" -> {
        origin += BLOCKING;
        snapshot("a", "b");
        origin = "'table':'videos'";
      }
      default -> {
        row(0, "true", "c");
        settle();
        dropEventsBefore(0, 4);
        row(1, "last", "b");
      }
    }
    settle();
    restart(yaml(catalog));
    settle();
    assertThat(shown("gone")).containsOnly("{}");
    expectOnlyADoubt("last row");

    snapshot("a", "c", "b");
    expectNoGap();
    assertThat(shown("gone", "a")).containsExactly("withdrawn", "{}");
  }

  @Test
  void lastRowAloneIsNoWholeSnapshotWhereMarkersAreLost() throws Exception {
    start(catalog);
    snapshot("a", "b");
    settle();
    nextMoment();
    row(0, "first", "a");
    settle();
    restartWithoutMarkers();
    row(0, "last", "b");
    settle();

    assertThat(shown("a", "b")).containsOnly("{}");
    rig.expectState("events", "paused", "may be partial");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void yesToASnapshotWhoseRowsAreDroppedLeavesItsSourceNamed(boolean takesAnother)
      throws Exception {
    start(catalog);
    snapshot("a", "b", "gone", "gone2", "gone3");
    settle();
    snapshot("a", "b");
    rig.expectState("events", "paused", "Most of the group's items");
    dropEventsBefore(0, 4);
    dropEventsBefore(1, 3);
    rig.sources.resume("events").join();
    rig.expectState("events", "running", "");
    restart(yaml(catalog));
    settle();
    assertThat(shown("gone")).containsOnly("{}");
    expectOnlyADoubt("could not be swept");

    if (takesAnother) {
      snapshot("a", "b", "gone2", "gone3");
    } else {
      rig.sources.resume("events").join();
    }
    expectNoGap();
    assertThat(shown("gone", "a")).containsExactly(takesAnother ? "withdrawn" : "{}", "{}");
  }

  /** As after the restore of an earlier release's backup. */
  private void restartWithoutMarkers() {
    rig.stop();
    for (var entry : rig.node.metadata().list("sources/snapshots/", "", 10).join()) {
      rig.node.metadata().delete(entry.key()).join();
    }
    rig.start();
  }

  @Test
  void unendedSnapshotOfOneGroupOutlastsItsSourcesTurnToAnother() throws Exception {
    start(catalog);
    snapshot("a", "b", "gone");
    settle();
    nextMoment();
    row(0, "first", "a");
    settle();
    restart(yaml(catalog.replace("group: catalog", "group: tags")));
    snapshot("a", "b");
    settle();

    assertThat(shown("gone")).containsOnly("{}");
    expectOnlyADoubt("last row");
    rig.sources.resume("events").join();
    assertThat(rig.gaps()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"in the snapshot", "before it", "after it", "with an equal row"})
  void otherWritersValueNamesTheSourceIfItsIdMayBeUsedAgain(String when) throws Exception {
    start(catalog);
    snapshotInLog("a", "b", "c");
    settle();
    rig.write(new Change.Put(ItemId.of("c"), rig.group("tags"), Version.of(1), Fields.EMPTY));
    switch (when) {
      case "with an equal row" -> snapshotInLog("a", "b", "c");
      case "in the snapshot" -> {
        columns = "'rev':2,'title':'another item'";
        snapshotInLog("a", "b", "c");
      }
      case "before it" -> {
        columns = "'rev':2,'title':'another item'";
        insert(0, "c");
        snapshotInLog("a", "b", "c");
      }
      default -> snapshotInLog("a", "b");
    }
    settle();
    expectOnlyADoubt("paths.life");

    restart(yaml(catalog + ", reuses_ids: false"));
    expectNoGap();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void snapshotWithLivesEndsAnEarlierItemsValueThatWasStoredWithoutOne(boolean isOwnerFirst)
      throws Exception {
    String tags = "group: tags, format: debezium" + connect.setting();
    columns = "'tags':'old','born':100";
    start(tags);
    writeByHand("a");
    snapshotInLog("a", "b", "c");
    settle();

    restart(yaml(tags + ", paths: {life: after.born}"));
    Change next =
        new Change.Put(ItemId.of("a"), rig.group("catalog"), Version.of(2), Fields.EMPTY)
            .in(new Life(Version.of(200)));
    if (isOwnerFirst) {
      rig.write(next);
    }
    snapshotInLog("a", "b", "c");
    settle();
    rig.write(next);
    assertThat(rig.shown("a", "tags")).isIn("{}", "absent");
    assertThat(rig.shown("b", "tags")).isEqualTo("{'tags':'old'}");
  }

  private void snapshotInLog(String... ids) throws InterruptedException {
    origin = "'table':'videos','lsn':" + (clock + 1);
    snapshot(ids);
    origin = "'table':'videos'";
  }

  private void expectOnlyADoubt(String reason) throws InterruptedException {
    assertThat(rig.gaps())
        .singleElement()
        .matches(
            gap -> gap.kind() != Doubt.LOSS && !gap.accepted() && gap.reason().contains(reason));
  }

  @Test
  void snapshotOutlastsARestart() throws Exception {
    start(catalog);
    snapshot("a", "b", "gone");
    nextMoment();
    row(0, "first_in_data_collection", "a");
    settle();
    restart(yaml(catalog));
    row(1, "last_in_data_collection", "b");
    settle();

    assertThat(shown("a", "b", "gone")).containsExactly("{}", "{}", "withdrawn");
  }

  @Test
  void gapOfTakedownsEndsOnlyOnceEveryPartitionHasItsRows() throws Exception {
    String yaml = yaml(catalog.replace("catalog", "verdict")).replace("reason:", "title:");
    rig = new Rig(yaml, folder).start();
    snapshot("a", "b", "c");
    settle();
    Rig.eventually(() ->
        assertThat(rig.node.metadata().get("sources/read/" + rig.group("verdict")).join())
            .isPresent());
    loseEvents();
    connect.commit("{'ts_usec':1001000}");
    snapshot("a", "b", "c");
    connect.expectMoreQuestions();
    assertThat(rig.gaps())
        .filteredOn(gap -> gap.kind() == Doubt.LOSS)
        .isNotEmpty()
        .noneMatch(Gap::accepted);

    row(1, "true", "taken down in the gap");
    producer.flush();
    connect.commit("{'ts_usec':1002000}");
    expectNoGap();
    assertThat(rig.cell("taken down in the gap", "verdict").hasRow()).isTrue();
  }

  @Test
  void repeatedSnapshotOfTakedownsClosesUntilEveryPartitionHasItsRows() throws Exception {
    rig =
        new Rig(yaml(catalog.replace("catalog", "verdict")).replace("reason:", "title:"), folder)
            .start();
    snapshot("a", "b", "c");
    settle();
    expectNoGap();

    connect.commit("{'ts_usec':1001000}");
    snapshot("a", "b", "c");
    rig.expectState("events", "snapshot", "quiet partition");
    assertThat(rig.gaps())
        .anyMatch(gap -> gap.kind() == Doubt.STARTED_OVER && gap.closes(rig.node.configuration()));
    connect.commit("{'ts_usec':1002000}");
    expectNoGap();
  }

  @Test
  void questionOnARepeatedSnapshotClosesAndOutlastsTheDiscardOfAllLetters() throws Exception {
    start(catalog + ", reuses_ids: false");
    snapshot("a", "b", "gone", "gone2", "gone3");
    settle();
    snapshot("a", "b");
    rig.expectState("events", "paused", "Most of the group's items");
    assertThat(rig.sources.discard("events", new DeadLetter.Selection(null, "", 100)).join())
        .isEqualTo(new DeadLetter.Discard(0, null));
    settle();
    assertThat(rig.gaps())
        .anyMatch(gap -> gap.kind() == Doubt.QUESTION)
        .filteredOn(gap -> gap.kind() != Doubt.QUESTION)
        .singleElement()
        .matches(gap -> gap.closes(rig.node.configuration()));
    connect.connectors = runningWith(SOUND);
    assertThat(rig.sources.obstaclesToNewDefaults().join())
        .singleElement()
        .asString()
        .contains("accept-gap events");

    rig.sources.resume("events").join();
    expectNoGap();
    assertThat(shown("gone")).containsOnly("withdrawn");
    assertThat(rig.sources.obstaclesToNewDefaults().join()).isEmpty();
    connect.connectors = runningWith(SOUND + ",'snapshot.mode':'always'");
    assertThat(rig.sources.obstaclesToNewDefaults().join())
        .singleElement()
        .asString()
        .contains("snapshot.mode=initial");
  }

  /** Nothing older than the snapshot was ever staged, so no skipped change can be missing. */
  @Test
  void ownersTopicThatBeginsAmidASnapshotClosesNothing() throws Exception {
    origin = "'table':'videos','lsn':1";
    snapshot("a", "b", "c", "d", "e");
    origin = "'table':'videos'";
    insert(0, "later");
    insert(1, "later too");
    producer.flush();
    dropEventsBefore(0, 1);
    start(catalog + ", reuses_ids: false");
    settle();

    assertThat(shown("c", "later")).containsOnly("{}");
    assertThat(rig.gaps()).noneMatch(gap -> gap.closes(rig.node.configuration()));
  }

  @Test
  void snapshotEndsNoGapThatLiesAmidItsOwnRows() throws Exception {
    start(catalog);
    row(0, "first", "a");
    settle();
    new SourceGaps(rig.node.metadata())
        .open(Doubt.LOSS, "events", rig.group("catalog"), "amid:here", "the log was cut");
    row(0, "last", "b");
    settle();

    assertThat(rig.gaps())
        .anyMatch(gap -> gap.kind() == Doubt.QUESTION)
        .filteredOn(gap -> gap.kind() != Doubt.QUESTION)
        .singleElement()
        .matches(gap -> gap.closes(rig.node.configuration()));
    rig.expectState("events", "paused", "may be partial");
  }

  @Test
  void wholeSnapshotEndsAGapAndAsksAboutOtherWritersValues() throws Exception {
    start(catalog);
    snapshot("a", "b", "c", "gone");
    writeByHand("by hand");
    loseEvents();
    snapshot("a", "b", "c");
    settle();

    assertThat(shown("a", "gone", "by hand")).containsExactly("{}", "withdrawn", "{}");
    assertThat(rig.gaps())
        .anyMatch(gap -> gap.kind() == Doubt.QUESTION)
        .filteredOn(gap -> gap.kind() != Doubt.QUESTION)
        .singleElement()
        .matches(gap -> !gap.closes(rig.node.configuration()));
    rig.sources.resume("events").join();
    rig.expect("by hand", "catalog", "withdrawn");
    expectNoGap();
    assertThat(shown("a", "b", "c")).containsOnly("{}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void snapshotThatIsBlockingOrLacksMostRowsEndsAGapOnlyWithAYes(boolean isBlocking)
      throws Exception {
    start(catalog);
    snapshot("a", "b", "c", "gone");
    loseEvents();
    if (isBlocking) {
      origin += BLOCKING;
      snapshot("a", "b", "c");
    } else {
      snapshot("a");
    }
    settle();

    assertThat(shown("gone")).containsOnly("{}");
    assertThat(rig.gaps()).isNotEmpty().noneMatch(Gap::accepted);
    rig.sources.resume("events").join();
    expectNoGap();
    assertThat(shown("a", "gone")).containsExactly("{}", "withdrawn");
  }

  @Test
  void snapshotWhoseOwnRowsWereDroppedEndsNoGap() throws Exception {
    start(catalog);
    snapshot("a", "b", "c");
    settle();
    rig.stop();
    snapshot("a", "b", "c");
    dropEvents(1);
    rig.start();
    settle();

    assertThat(shown("b")).containsOnly("{}");
    assertThat(rig.gaps()).isNotEmpty().noneMatch(Gap::accepted);
  }

  @Test
  void gapOfListedTablesNeedsASnapshotOfEach() throws Exception {
    start(catalog + ", tables: [videos, films]");
    snapshot("a", "b", "gone");
    origin = "'table':'films'";
    snapshot("x", "y");
    loseEvents();
    snapshot("x", "y");
    settle();
    assertThat(shown("a", "gone")).containsOnly("{}");
    assertThat(rig.gaps()).isNotEmpty();

    origin = "'table':'videos'";
    snapshot("a", "b");
    expectNoGap();
    assertThat(shown("x", "a", "gone")).containsExactly("{}", "{}", "withdrawn");
  }

  @Test
  void lookupBringsALostTakedownAndLiftsNone() throws Exception {
    Map<String, Object> rows = new ConcurrentHashMap<>();
    List.of("a", "b", "c", "gone").forEach(id -> rows.put(id, verdict(1, "ok")));
    rows.put("banned", verdict(1, "taken_down"));
    try (JsonServer service =
        new JsonServer(request -> {
          Object row = rows.get(request.uri().substring(1));
          return new JsonServer.Reply(row == null ? 404 : 200, row == null ? Map.of() : row);
        })) {
      String lookup =
          "lookup: {url: '"
              + service.url()
              + "/{id}', lag_ms: 2000, audit_per_second: 0}, fields: {state";
      rig =
          new Rig(
                  yaml("group: verdict, format: announcements").replace("fields: {state", lookup),
                  folder)
              .start();
      writeByHand("unjudged");
      rows.keySet().forEach(id -> send(0, id, "{'version':1}"));
      settle();
      Rig.eventually(() ->
          assertThat(rows.keySet()).noneMatch(id -> rig.shown(id, "verdict").equals("pending")));
      rows.put("a", verdict(2, "taken_down"));
      rows.put("unjudged", verdict(1, "taken_down"));
      rows.keySet().removeAll(Set.of("gone", "banned"));
      rows.put("c", Map.of("version", 2, "fields", Map.of("state", Map.of("is", "unfit"))));
      rows.put("queued", verdict(1, "taken_down"));
      loseEvents();
      Rig.eventually(
          () -> assertThat(rig.gaps()).noneMatch(gap -> gap.isNamed(rig.node.configuration())));
      assertThat(rig.shown("c", "verdict")).isEqualTo("pending");
      assertThat(rig.letters("events")).anyMatch(letter -> letter.position().equals("lookup:c"));
      writeByHand("queued");

      Stream.of("a", "unjudged", "banned", "queued")
          .forEach(id -> rig.expect(id, "verdict", "{'state':'taken_down'}"));
      assertThat(rig.shown("gone", "verdict")).isEqualTo("{}");
      assertThat(rig.shown("b", "verdict")).isEqualTo("{'state':'ok'}");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itemThatComesAfterALookupsReloadIsNotServedUnasked(boolean isLinked) throws Exception {
    dropEvents(0);
    AtomicBoolean isDown = new AtomicBoolean();
    try (JsonServer service =
        new JsonServer(request ->
            isDown.get()
                ? new JsonServer.Reply(503, Map.of())
                : request.uri().startsWith("/bad")
                    ? new JsonServer.Reply(200, verdict(1, "taken_down"))
                    : new JsonServer.Reply(404, Map.of()))) {
      String lookup =
          "%slookup: {url: '%s/{id}', lag_ms: 1, audit_per_second: 0}, fields: {state"
              .formatted(isLinked ? "link: catalog.title, " : "", service.url());
      rig =
          new Rig(
                  yaml("group: verdict, format: announcements")
                      .replace("fields: {state", lookup)
                      .replace("title: text", "title: keyword"),
                  folder)
              .start();
      Rig.eventually(
          () -> assertThat(rig.gaps()).map(Gap::kind).containsExactly(Doubt.LATER_ITEMS));
      Function<String, Cell> verdict =
          id ->
              isLinked
                  ? rig.staging
                      .readParent(rig.group("verdict"), ItemId.of(id))
                      .join()
                      .cell(rig.group("verdict"))
                  : rig.cell(id, "verdict");
      Set<String> unguarded = ConcurrentHashMap.newKeySet();
      rig.afterEachChange =
          change -> {
            String row = change.id().toString().replace("by ", "");
            if (change.group() == rig.group("catalog") && verdict.apply(row).latest() == null) {
              unguarded.add(row);
            }
          };

      for (String id : List.of("bad", "good", "bad-later", "good-later")) {
        isDown.set(id.endsWith("later"));
        rig.write(
            new Change.Put(
                    ItemId.of(isLinked ? "by " + id : id),
                    rig.group("catalog"),
                    Version.of(1),
                    Fields.of(id))
                .in(new Life(Version.of(7))));
      }
      assertThat(unguarded).isSubsetOf("good");
      assertThat(verdict.apply("good-later").owed()).isNotNull();

      isDown.set(false);
      Rig.eventually(() -> {
        assertThat(Stream.of("good", "good-later").map(verdict))
            .allMatch(cell -> cell.latest() == null);
        assertThat(Stream.of("bad", "bad-later").map(verdict))
            .allMatch(cell -> cell.owed() == null && cell.hasRow());
      });
    }
  }

  @Test
  void lookupEndsTheFirstReadOfAnAgedTopicOnlyAfterTheOwnersBacklog() throws Exception {
    String videos = topic + "-videos";
    broker.createTopic(videos, 1);
    producer
        .send(new ProducerRecord<>(videos, "a", "{\"id\":\"a\",\"version\":1,\"fields\":{}}"))
        .get();
    dropEvents(0);
    try (JsonServer service =
        new JsonServer(_ -> new JsonServer.Reply(200, verdict(1, "taken_down")))) {
      String lookup =
          "lookup: {url: '%s/{id}', lag_ms: 1, audit_per_second: 0}, fields: {state"
              .formatted(service.url());
      rig =
          new Rig(
              yaml("group: verdict, format: announcements").replace("fields: {state", lookup)
                  + "  videos: {type: kafka, brokers: '%s', topic: %s, group: catalog}\n"
                      .formatted(broker.address(), videos),
              folder);
      CompletableFuture<Void> backlog =
          rig.holdBack(change -> change.group() == rig.group("catalog"));
      rig.start();
      Rig.eventually(() ->
          assertThat(rig.gaps())
              .map(Gap::kind)
              .containsExactly(Doubt.FIRST_READ, Doubt.CATCHING_UP));

      backlog.complete(null);
      Rig.eventually(
          () -> assertThat(rig.gaps()).map(Gap::kind).containsExactly(Doubt.LATER_ITEMS));
      assertThat(rig.shown("a", "verdict")).isIn("pending", "{'state':'taken_down'}");
    }
  }

  @Test
  void snapshotRightAfterMendedSettingsEndsTheirGap() throws Exception {
    connect.connectors = runningWith("");
    start(catalog);
    snapshot("a", "b");
    settle();
    Rig.eventually(() -> assertThat(rig.gaps()).map(Gap::kind).contains(Doubt.LOSSY_SETTINGS));

    connect.connectors = "{}";
    snapshot("a", "b");
    insert(0, "c");
    insert(1, "d");
    settle();
    connect.connectors = runningWith(SOUND);

    expectNoGap();
  }

  @Test
  void lossySettingsHoldUpTheFinishAndLeaveNoGapForRelease050() throws Exception {
    connect.connectors = runningWith("");
    rig = new Rig(yaml(catalog + ", reuses_ids: false"), folder);
    rig.level = Release.LEVEL_06 - 1;
    rig.start();
    settle();

    assertThat(rig.sources.obstaclesToNewDefaults().join())
        .singleElement()
        .asString()
        .contains("sources resume");
    assertThat(rig.gaps()).isEmpty();
    rig.sources.resume("events").join();
    assertThat(rig.sources.obstaclesToNewDefaults().join()).isEmpty();
  }

  private String runningWith(String settings) {
    return "{'db':{'info':{'config':{'topic.prefix':'db'%s}},'topics':['%s'],'status':{'tasks':[{'state':'RUNNING'}]}}}"
        .formatted(settings, topic);
  }

  private static Object verdict(int version, String state) {
    return Map.of("version", version, "fields", Map.of("state", state));
  }

  /** Its rows take turns in the partitions, and keep their versions. */
  private void snapshot(String... ids) throws InterruptedException {
    nextMoment();
    for (int i = 0; i < ids.length; i++) {
      // The stand-in's offset says that every row before the last is with the broker.
      producer.flush();
      row(i % 2, i == ids.length - 1 ? "last" : i == 0 ? "first" : "true", ids[i]);
    }
  }

  private void nextMoment() throws InterruptedException {
    clock++;
    Thread.sleep(2);
  }

  private void row(int partition, String marker, String id) {
    send(
        partition,
        id,
        "{'op':'r','after':{'id':'%s',%s},'source':{%s,'snapshot':'%s','ts_ms':%d}}"
            .formatted(id, columns, origin, marker, clock));
  }

  private void insert(int partition, String id) {
    send(
        partition,
        id,
        "{'op':'c','after':{'id':'%s',%s},'source':{%s,'lsn':%d,'ts_ms':%4$d}}"
            .formatted(id, columns, origin, ++clock));
  }

  private void writeByHand(String id) {
    rig.write(new Change.Put(ItemId.of(id), rig.group("catalog"), Version.of(1), Fields.EMPTY));
  }

  /** The broker drops every event, and one of each partition unread. */
  private void loseEvents() throws Exception {
    settle();
    rig.stop();
    dropEvents(0);
    dropEvents(1);
    rig.start();
    Rig.eventually(
        () -> assertThat(rig.gaps()).filteredOn(gap -> gap.kind() == Doubt.LOSS).hasSize(2));
  }

  private void dropEvents(int partition) throws Exception {
    dropEventsBefore(partition, send(partition, "lost", "{}").get().offset() + 1);
  }

  private void dropEventsBefore(int partition, long end) throws Exception {
    try (Admin admin = broker.admin()) {
      admin
          .deleteRecords(
              Map.of(new TopicPartition(topic, partition), RecordsToDelete.beforeOffset(end)))
          .all()
          .get();
    }
  }

  private void expectNoGap() {
    Rig.eventually(() -> assertThat(rig.gaps()).isEmpty());
  }

  private List<String> shown(String... ids) {
    return Stream.of(ids).map(id -> rig.shown(id, "catalog")).toList();
  }
}
