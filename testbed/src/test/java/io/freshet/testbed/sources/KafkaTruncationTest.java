package io.freshet.testbed.sources;

import static io.freshet.sources.DeadLetter.Selection.ALL;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Life;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.DeadLetter;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A topic has one table unless its source lists several, and what a truncation leaves is said. */
class KafkaTruncationTest extends KafkaFixture {
  private static final String CATALOG =
      "group: catalog, format: debezium, paths: {version: source.lsn}";
  private static final Change ITEM = new Change.Put(ItemId.of("a"), 0, Version.of(1), Fields.EMPTY);

  private int lsn;

  private void event(String op, String table, String id) {
    send(
        0,
        null,
        "{'op':'%s','after':{'id':'%s','title':null},'source':{'table':'%s','lsn':%d,'ts_ms':%4$d}}"
            .formatted(op, id, table, ++lsn));
  }

  private void truncate(String table) {
    send(
        0,
        null,
        "{'op':'t','source':{'table':'%s','lsn':%d,'ts_ms':%2$d}}".formatted(table, ++lsn));
    settle();
  }

  @ParameterizedTest
  @ValueSource(strings = {"catalog", "verdict"})
  void earlierRowThatComesAfterTheSweepAndARestartIsNeverServed(String group) {
    String settings = CATALOG.replace("catalog", group);
    String row =
        group.equals("catalog") ? "'title':'shown','body':'%s'" : "'state':'shown','reason':'%s'";
    start(settings);
    truncateAt(10);
    truncateAt(1);
    restart(yaml(settings));
    List<String> states = new CopyOnWriteArrayList<>();
    rig.afterEachChange = _ -> states.add(rig.shown("late", group));
    change(1, "c", 2, "late", row.formatted("first"));
    change(1, "u", 3, "late", row.formatted("second"));
    change(1, "u", 4, "late", row.formatted("__debezium_unavailable_value"));
    change(1, "c", 5, "again", row.formatted("old"));
    change(1, "c", 11, "again", row.formatted("new"));
    settle();
    readAgain(settings);

    assertThat(states).isNotEmpty().noneMatch(state -> state.contains("shown"));
    assertThat(rig.shown("late", group)).isEqualTo(group.equals("catalog") ? "withdrawn" : "{}");
    assertThat(rig.shown("again", group)).contains("new");
    assertThat(rig.letters("events")).isEmpty();
  }

  /** MariaDB dates the truncation by its start, and it was sent once it had got its lock. */
  @Test
  void truncationEndsTheRowsThatItHasWaitedFor() {
    String event =
        "{'op':'%s','ts_ms':%d,'after':{'id':'%s','title':null},'source':{'file':'b.1','pos':%d,'ts_ms':%d}}";
    start(CATALOG);
    send(1, "early", event.formatted("c", 19_100, "early", 100, 11_000));
    send(1, "late", event.formatted("c", 19_100, "late", 200, 18_000));
    send(0, null, event.formatted("t", 19_200, "", 400, 10_000));
    settle();
    send(1, "slow", event.formatted("c", 19_100, "slow", 300, 19_000));
    send(1, "new", event.formatted("c", 19_300, "new", 500, 19_000));
    send(1, "moved", event.formatted("c", 30_100, "moved", 50, 30_000));
    settle();

    assertThat(List.of("early", "late", "slow", "new", "moved"))
        .filteredOn(rig::isServed)
        .containsExactly("new", "moved");
    assertThat(rig.letters("events")).isEmpty();
  }

  @Test
  void lateTakedownStandsAndIsALetter() {
    start(CATALOG.replace("catalog", "verdict"));
    truncateAt(10);
    change(1, "c", 1, "hidden", "'state':'taken_down','reason':null");
    settle();

    assertThat(rig.shown("hidden", "verdict")).contains("taken_down");
    assertThat(rig.letters("events")).singleElement().asString().contains("hidden", "it stands");
  }

  @Test
  void floorSparesOtherTablesANewLogAndASnapshotOfTheSameSecond() {
    start(CATALOG + ", tables: [videos, films]");
    String row =
        "{'op':'%s','after':{'id':'%s','title':null},'source':{'table':'%s','lsn':%d,'ts_ms':%d}}";
    send(0, null, row.formatted("t", "", "videos", 50, 5500));
    settle();
    send(1, null, row.formatted("r", "copied before", "videos", 49, 4000));
    send(1, null, row.formatted("c", "film", "films", 49, 4000));
    send(1, null, row.formatted("r", "copied after", "videos", 50, 5000));
    send(1, null, row.formatted("c", "moved", "videos", 1, 9001));
    settle();

    assertThat(shown("copied before", "film", "copied after", "moved"))
        .containsExactly("withdrawn", "{}", "{}", "{}");
  }

  @Test
  void backupHoldsTheFloor() throws Exception {
    start(CATALOG);
    truncateAt(10);
    GroupSpec group = rig.node.configuration().group("catalog");
    JsonNode saved = rig.sources.backups().floors(group).orElseThrow();
    rig.node.metadata().delete("sources/floors/" + group.id()).join();
    rig.sources.backups().restoreFloors("catalog", saved);
    restart(yaml(CATALOG));
    change(1, "c", 2, "late", "'title':null");
    settle();

    assertThat(shown("late")).containsOnly("withdrawn");
  }

  @Test
  void rowThatAnImportHasCorrectedGoesWithItsOwnTable() {
    start("group: catalog, format: debezium, tables: [eu, us]");
    event("c", "eu", "a");
    event("c", "us", "b");
    settle();
    for (String title : List.of("mended", "mended again")) {
      long fence = rig.staging.fence().join().sequence(0);
      rig.write(
          new Change.Correct(ItemId.of("a"), 0, Version.of(1), Fields.of(title), fence, null));
      rig.write(
          new Change.Correct(ItemId.of("b"), 0, Version.of(2), Fields.of(title), fence, null));
    }

    truncate("eu");

    assertThat(rig.shown("a", "catalog")).isEqualTo("withdrawn");
    assertThat(rig.shown("b", "catalog")).contains("mended again");
    assertThat(rig.letters("events")).isEmpty();
  }

  /** Before an upgrade's finish, such a repeat leaves the value's date as it was. */
  @Test
  void noImportMayLiftATakedownWhoseCellHasChangedSinceItsFence() {
    start("group: verdict, format: debezium");
    int verdict = rig.group("verdict");
    ItemId id = ItemId.of("a");
    change(0, "c", 1, "a", "'state':'taken_down','reason':null");
    settle();
    long before = rig.staging.fence().join().sequence(0);
    rig.write(new Change.Seen(id, verdict));
    long after = rig.staging.fence().join().sequence(0);

    assertThat(Stream.of(before, after))
        .map(fence -> new Change.Found(id, verdict, Version.of(1), Fields.of("ok"), fence))
        .map(row ->
            rig.sources.hiddenAmong(rig.node.configuration(), List.of(row), Set.of(verdict)).join())
        .containsExactly(Set.of(id), Set.of());
  }

  private void truncateAt(int position) {
    send(0, null, "{'op':'t','source':{'lsn':%d,'ts_ms':%1$d}}".formatted(position));
    settle();
  }

  @ParameterizedTest
  @ValueSource(strings = {"spam", "a reason that is too long to be kept in the row itself"})
  void takedownThatStandsIsALetter(String reason) {
    start(CATALOG.replace("catalog", "verdict"));
    change(0, "c", 1, "hidden", "'state':'taken_down','reason':'" + reason + "'");
    change(0, "c", 2, "limited", "'state':'limited','reason':'" + "x".repeat(100) + "'");
    send(0, null, "{'op':'t','source':{'lsn':3,'ts_ms':3}}");
    settle();

    assertThat(rig.shown("limited", "verdict")).isEqualTo("{}");
    assertThat(rig.shown("hidden", "verdict")).contains("taken_down");
    assertThat(rig.letters("events")).singleElement().asString().contains("hidden", "it stands");

    discard(rig.letters("events").getFirst());
    send(0, null, "{'op':'t','source':{'lsn':4,'ts_ms':4}}");
    settle();
    assertThat(rig.letters("events")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void truncationWithholdsTheRowsOfOtherNamesUntilItIsTold(boolean areOneTable) {
    start(CATALOG);
    event("c", "videos", "first");
    event("c", "films", "renamed");
    event("c", "videos_new", "copy");
    int truncated = ++lsn;
    event("c", "films", "later");
    send(
        1,
        null,
        "{'op':'t','source':{'table':'videos','lsn':%d,'ts_ms':%1$d}}".formatted(truncated));
    settle();

    assertThat(shown("first", "renamed", "copy", "later"))
        .containsExactly("withdrawn", "pending", "pending", "{}");
    assertThat(rig.isServed("renamed")).isFalse();
    if (areOneTable) {
      rig.sources.resume("events").join();
    } else {
      discard(rig.letters("events").getFirst());
    }
    Stream.of("renamed", "copy")
        .forEach(id -> rig.expect(id, "catalog", areOneTable ? "withdrawn" : "{}"));
    rig.expectState("events", "running", "");
    assertThat(rig.letters("events")).isEmpty();
  }

  @Test
  void valueOfAnotherWriterIsWithheldUntilTheAnswerThatKeepsIt() {
    start(CATALOG);
    rig.write(new Change.Put(ItemId.of("imported"), 0, Version.of(1), Fields.EMPTY));
    truncate("videos");
    assertThat(rig.isServed("imported")).isFalse();

    discard(rig.letters("events").getFirst());
    rig.expect("imported", "catalog", "{}");
    assertThat(rig.isServed("imported")).isTrue();
  }

  @Test
  void resentTruncationSparesTheRowsOfALaterSnapshot() {
    start(CATALOG);
    String truncation = "{'op':'t','source':{'table':'videos','lsn':10,'ts_ms':10}}";
    String row =
        "{'op':'%s','after':{'id':'%s','title':null},'source':{'table':'videos','lsn':%d,"
            + "'sequence':'[\\'1\\',\\'%3$d\\']','ts_ms':%4$d}}";
    send(0, null, truncation);
    settle();
    send(0, null, row.formatted("c", "inserted", 11, 11));
    // A signal that is read again has its snapshot taken at the signal's position.
    send(0, null, row.formatted("r", "inserted", 5, 20));
    send(0, null, row.formatted("r", "near", 30, 30));
    send(1, null, row.formatted("r", "far", 30, 30));
    settle();
    send(0, null, truncation);
    settle();

    assertThat(shown("inserted", "near", "far")).containsOnly("{}");
    assertThat(rig.letters("events")).isEmpty();
  }

  @Test
  void listedTablesAreDifferentOnes() {
    start(CATALOG + ", tables: [idle, nightly]");
    event("c", "idle", "kept");
    event("c", "nightly", "a");
    truncate("nightly");

    assertThat(shown("kept", "a")).containsExactly("{}", "withdrawn");
    assertThat(rig.letters("events")).isEmpty();
    rig.expectState("events", "running", "");
  }

  @Test
  void listedNameMayHaveItsSchema() {
    start(CATALOG + ", tables: [eu.videos, us.videos]");
    String origin = "'source':{'db':'shop','schema':'%s','table':'videos','lsn':%d,'ts_ms':%2$d}}";
    send(0, null, "{'op':'c','after':{'id':'eu','title':null}," + origin.formatted("eu", 1));
    send(0, null, "{'op':'c','after':{'id':'us','title':null}," + origin.formatted("us", 2));
    send(0, null, "{'op':'t'," + origin.formatted("us", 3));
    settle();

    assertThat(shown("eu", "us")).containsExactly("{}", "withdrawn");
    assertThat(rig.letters("events")).isEmpty();
  }

  @Test
  void truncationOfAnUnlistedTableIsSaid() {
    start(CATALOG + ", tables: [idle, videos]");
    event("c", "videos", "a");
    truncate("films");

    rig.expectState("events", "paused", "not among the source's tables");
    assertThat(shown("a")).containsExactly("{}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void discardAfterResumeCancelsNoWithdrawal(boolean byPosition) {
    start(CATALOG + ", tables: [idle, films]");
    event("c", "idle", "kept");
    event("c", "videos", "old");
    event("c", "films", "a");
    truncate("films");
    DeadLetter question = rig.letters("events").getFirst();
    assertThat(shown("old")).containsExactly("pending");
    CompletableFuture<Void> gate = rig.holdBack(Change.Withdraw.class::isInstance);
    rig.sources.resume("events").join();

    DeadLetter.Selection which =
        byPosition ? new DeadLetter.Selection(question.position(), "", 1) : ALL;
    assertThat(rig.sources.discard("events", which).join().discarded()).isZero();
    gate.complete(null);
    rig.expect("old", "catalog", "withdrawn");
    rig.expectState("events", "running", "");
    assertThat(shown("kept")).containsExactly("{}");
  }

  /** Topics have no order among each other, so a row may be truncated before its item is read. */
  @ParameterizedTest
  @CsvSource({
    "tags, true, false",
    "tags, false, false",
    "tags, false, true",
    "verdict, true, false",
    "verdict, false, true"
  })
  void rowThatWaitsForItsItemIsTruncatedToo(
      String group, boolean earlierItemIsDeleted, boolean itemComesAmidTheSweep) {
    startBesideAnEarlierItem(group, earlierItemIsDeleted);
    sendRowOfTheNextItem("fine");

    CompletableFuture<Void> examined = new CompletableFuture<>();
    CompletableFuture<Void> gate =
        rig.holdBack(
            change -> change.stated() instanceof Change.Withdraw && examined.complete(null));
    send(0, null, "{'op':'t','source':{'lsn':10,'ts_ms':10}}");
    Rig.eventually(() -> assertThat(examined).isDone());
    if (itemComesAmidTheSweep) {
      createNextItem();
    }
    gate.complete(null);
    settle();
    createNextItem();

    assertThat(rig.shown("a", group)).isEqualTo("{}");
    assertThat(rig.isServed("a")).isTrue();
    assertThat(rig.letters("events")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void soIsOneThatComesAfterTheSweep(boolean earlierItemIsDeleted) {
    startBesideAnEarlierItem("tags", earlierItemIsDeleted);
    truncateAt(10);
    sendRowOfTheNextItem("fine");
    createNextItem();

    assertThat(rig.shown("a", "tags")).isEqualTo("{}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void takedownThatWaitsForItsItemOutlastsATruncation(boolean earlierItemIsDeleted) {
    startBesideAnEarlierItem("verdict", earlierItemIsDeleted);
    sendRowOfTheNextItem("taken_down");
    truncateAt(10);
    createNextItem();

    assertThat(rig.isServed("a")).isFalse();
    assertThat(rig.shown("a", "verdict")).contains("taken_down");
  }

  private void startBesideAnEarlierItem(String group, boolean isDeleted) {
    start("group: %s, format: debezium, paths: {life: after.born}".formatted(group));
    Life life = new Life(Version.of(5));
    rig.write(ITEM.in(life));
    if (isDeleted) {
      rig.write(new Change.Delete(ITEM.id(), 0, Version.of(2)).in(life));
    }
  }

  private void sendRowOfTheNextItem(String state) {
    change(1, "c", 5, "a", "'born':6,'tags':'old','reason':null,'state':'%s'".formatted(state));
    settle();
  }

  private void createNextItem() {
    rig.write(ITEM.in(new Life(Version.of(6))));
  }

  private List<String> shown(String... ids) {
    return Stream.of(ids).map(id -> rig.shown(id, "catalog")).toList();
  }
}
