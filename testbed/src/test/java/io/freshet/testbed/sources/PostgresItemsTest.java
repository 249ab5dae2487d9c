package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Life;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.sources.DeadLetter;
import io.freshet.sources.support.Stored;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Items whose groups come from several rows, or from one row by several changes. */
class PostgresItemsTest extends PostgresFixture {
  private static final String OFFERS = "create table offers (id text primary key, price bigint)";

  private String yamlWithOffers() {
    sql(OFFERS);
    return yaml().replace("sources:", "  offer: {fields: {price: long}}\nsources:")
        + "      - {table: offers, group: offer}\n";
  }

  private String yamlWithAccess() {
    sql("alter table videos add state text");
    return yaml()
            .replace(
                "sources:",
                "  access: {fields: {state: keyword}, hide_when: {state: [draft]}}\nsources:")
        + "      - {table: videos, group: access}\n";
  }

  private List<String> groupsInOrderOfArrival(String id) {
    return rig.appliedTo(id).stream()
        .map(change -> rig.node.configuration().group(change.group()).name())
        .toList();
  }

  @Test
  void rowOfANewLifeKeepsItsOwnTablesAndDropsOtherWritersValues() {
    String yaml =
        yamlWithOffers()
            .replace("sources:", "  note: {fields: {text: text}}\nsources:")
            .replace("body: text", "body: text, views: long")
            .replace("columns:", "life: views, columns:");
    sql("insert into videos values ('a', 'old', null, 1); insert into offers values ('a', 5)");
    startWithoutAudit(yaml);
    Change note =
        new Change.Put(ItemId.of("a"), rig.group("note"), Version.of(1), Fields.of("old"));
    rig.write(note);
    sql("delete from videos; insert into videos values ('a', 'new', null, 2)");

    rig.expect("a", "catalog", "{'title':'new','views':2}");
    assertThat(rig.shown("a", "offer")).isEqualTo("{'price':5}");
    assertThat(rig.shown("a", "note")).isEqualTo("absent");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void otherWritersLivesAreComparedWithThoseOfTheTable(boolean isOneTransaction) {
    String others =
        "  note: {fields: {text: text}}\n  verdict: {fields: {state: keyword}, hide_when: {state: [down]}}\n";
    sql("insert into videos values ('a', 'old', null, 1)");
    startWithoutAudit(
        yaml()
            .replace("sources:", others + "sources:")
            .replace("body: text", "body: text, views: long")
            .replace("columns:", "life: views, columns:"));
    rig.expect("a", "catalog", "{'title':'old','views':1}");
    putInLife(1, "note", 8, "old");
    putInLife(1, "verdict", 5, "down");
    assertThat(putInLife(2, "note", 1, "early")).isEqualTo(Outcome.APPLIED);
    assertThat(rig.shown("a", "note")).isEqualTo("pending");

    if (!isOneTransaction) {
      sql("delete from videos");
    }
    sql("delete from videos; insert into videos values ('a', 'new', null, 2)");
    rig.expect("a", "catalog", "{'title':'new','views':2}");
    assertThat(putInLife(1, "note", 9, "late")).isEqualTo(Outcome.SUPERSEDED);
    assertThat(rig.shown("a", "note")).isEqualTo("{'text':'early'}");

    assertThat(rig.shown("a", "verdict")).isEqualTo("{'state':'down'}");
    putInLife(2, "verdict", 1, "ok");
    assertThat(rig.cell("a", "verdict").marks().lineage().hasTakedown()).isTrue();
    putInLife(2, "verdict", 6, "ok");
    assertThat(rig.cell("a", "verdict").marks().lineage().hasTakedown()).isFalse();
  }

  private Outcome putInLife(long life, String group, long version, String value) {
    Change put =
        new Change.Put(ItemId.of("a"), rig.group(group), Version.of(version), Fields.of(value));
    return rig.write(put.in(new Life(Version.of(life)))).outcome();
  }

  @Test
  void rowUnderADeletedIdFillsTheGroupsThatAreListedBeforeTheOwner() {
    rig.close();
    String yaml =
        yaml().replace("groups:", "groups:\n  stats: {fields: {views: long}}")
            + "      - {table: videos, group: stats}\n";
    rig = new Rig(yaml, folder);
    sql("insert into videos values ('a', 'old', null, 1)");
    startWithoutAudit(yaml);
    sql("delete from videos");
    sql("insert into videos values ('a', 'new', null, 2)");
    expectTitle("a", "new");
    rig.expect("a", "stats", "{'views':2}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anotherWritersNextItemGetsTheRowsThatTheTableStillHas(boolean namesLives) {
    sql("create table ratings (id text primary key, stars text)");
    String yaml =
        """
        owner: catalog
        groups:
          catalog: {fields: {title: text}}
          rating: {fields: {stars: long}}
        sources:
          db:
            type: postgres
            url: "%s"
            tables: [{table: ratings, group: rating}]
        """
            .formatted(server.url(database));
    rig.close();
    rig = new Rig(yaml, folder);
    startWithoutAudit(yaml);
    List<String> ids = List.of("kept", "refused", "gone", "early");
    int catalog = rig.group("catalog");
    for (String id : ids) {
      Change old = new Change.Put(ItemId.of(id), catalog, Version.of(1), Fields.of("old"));
      rig.write(old.in(namesLives ? new Life(Version.of(1)) : null));
    }
    rig.write(new Change.Delete(ItemId.of("early"), catalog, Version.of(2)));
    sql("insert into ratings values ('kept', '3'), ('refused', 'many'), ('gone', '4')");
    sql("insert into ratings values ('early', '5'); delete from ratings where id = 'gone'");
    awaitSlot();

    for (String id : ids) {
      if (!namesLives) {
        rig.write(new Change.Delete(ItemId.of(id), catalog, Version.of(2)));
      }
      Change next = new Change.Create(ItemId.of(id), catalog, Version.of(3), Fields.of("new"));
      rig.write(next.in(namesLives ? new Life(Version.of(2)) : null));
    }

    assertThat(rig.shown("refused", "rating")).isEqualTo("pending");
    rig.expect("kept", "rating", "{'stars':3}");
    rig.expect("early", "rating", "{'stars':5}");
    rig.expect("gone", "rating", "{}");
    sql("update ratings set stars = '2'");
    rig.expect("refused", "rating", "{'stars':2}");
    rig.expect("kept", "rating", "{'stars':2}");
  }

  @Test
  void rowOfAnotherTableMayComeBeforeTheCreation() {
    String yaml = yamlWithOffers();
    sql("insert into videos values ('a', 'old'), ('b', 'old'), ('c', 'old')");
    sql("insert into offers values ('c', 3)");
    startWithoutAudit(yaml);
    sql("delete from videos; delete from offers");
    sql("insert into offers values ('a', 1)");
    sql(
        "begin; insert into offers values ('b', 2); insert into videos values ('b', 'new'); commit");
    sql("insert into videos values ('a', 'new'), ('c', 'new'), ('fresh', 'new')");
    rig.expect("a", "offer", "{'price':1}");
    rig.expect("b", "offer", "{'price':2}");
    rig.expect("c", "offer", "{}");
    expectTitle("fresh", "new");
    rig.expect("fresh", "offer", "absent");
  }

  @Test
  void connectorReadsOnThroughASplitAndPaysTheNewShardsDebts() throws SQLException {
    String yaml = yamlWithOffers();
    sql("insert into videos values ('a', 'old')");
    startWithoutAudit(yaml);
    String reader =
        "select active_pid from pg_replication_slots where database = current_database()";
    List<String> before = query(reader);
    rig.shardOfDebts = 1;
    sql("delete from videos");
    sql("insert into offers values ('a', 1)");
    sql("insert into videos values ('a', 'new')");
    rig.expect("a", "offer", "pending");

    rig.node.addShard();

    rig.expect("a", "offer", "{'price':1}");
    assertThat(query(reader)).hasSize(1).isEqualTo(before);
  }

  @Test
  void hidingGroupComesWithTheOwnerInTheLog() {
    startWithoutAudit(yamlWithAccess());
    Set<String> served = rig.watchServed("catalog");
    sql("insert into videos (id, name, state) values ('a', 'secret', 'draft')");
    catchUp();
    expectTitle("a", "secret");
    assertThat(served).isNotEmpty().noneMatch(shown -> shown.contains("secret"));
  }

  @Test
  void hidingGroupComesBeforeTheOwnerInTheSnapshot() {
    String yaml = yamlWithAccess();
    sql("insert into videos (id, name, state) values ('a', 'secret', 'draft')");
    startWithoutAudit(yaml);
    assertThat(groupsInOrderOfArrival("a")).containsExactly("access", "catalog");
  }

  @Test
  void itemIsDeletedBeforeItsTakedownIsRemoved() {
    String yaml = yamlWithVerdicts();
    sql("insert into videos values ('a', 'old'); insert into verdicts values ('a', 'banned')");
    startWithoutAudit(yaml);
    rig.applied.clear();
    sql("begin; delete from verdicts; delete from videos; commit");
    catchUp();
    rig.expect("a", "catalog", "deleted");
    assertThat(rig.appliedTo("a").getFirst()).matches(Change::deletes);
  }

  @Test
  void itemsOfALargeTransactionAppearOnlyWithTheirOtherRows() {
    startWithoutAudit(yamlWithOffers());
    Set<String> served = rig.watchServed("offer");
    sql(
        """
        begin;
        insert into videos select n, 'new', repeat('x', 10000) from generate_series(1, 1000) n;
        update videos set name = 'edited' where id = '1';
        delete from videos where id = '2';
        insert into offers select n, n from generate_series(1, 1000) n;
        commit
        """);
    expectLongRow("1", "edited");
    expectLongRow("1000", "new");
    rig.expect("2", "catalog", "deleted");
    for (int id = 3; id <= 1000; id++) {
      expectLongRow("" + id, "new");
    }
    Rig.eventually(() -> assertThat(served).hasSize(999));
    assertThat(served).allMatch(shown -> shown.contains("price"));
  }

  @Test
  void rowThatIsDeclaredNewIsReadAfterItsCreationWithItsOtherRows() {
    String yaml = yamlWithOffers();
    sql("insert into videos values ('a', 'old'); insert into offers values ('a', 1)");
    startWithoutAudit(yaml);
    sql("delete from videos");
    rig.expect("a", "catalog", "deleted");
    loseSlot();
    sql("insert into videos values ('a', 'back')");
    startStreaming();
    AtomicBoolean read = new AtomicBoolean();
    CompletableFuture<Void> gate =
        rig.holdBack(change -> {
          boolean creates =
              change.id().toString().equals("a")
                  && (change instanceof Change.Create || change instanceof Change.AnnounceCreation);
          read.compareAndSet(false, creates);
          return creates;
        });
    CompletableFuture<?> replay =
        rig.sources.replay(
            "db", new DeadLetter.Selection(rig.letters("db").getFirst().position(), "", 1), true);
    Rig.eventually(() -> assertThat(read).isTrue());
    sql("update videos set name = 'edited meanwhile'");
    Rig.eventually(() -> assertThat(rig.letters("db")).hasSize(2));
    gate.complete(null);
    replay.join();
    expectTitle("a", "edited meanwhile");
    rig.expect("a", "offer", "{'price':1}");
  }

  @Test
  void truncationReachesTheVerdictThatATombstoneKeeps() {
    String yaml = yamlWithVerdicts();
    sql("insert into videos values ('a', 'old'), ('b', 'old')");
    sql("insert into verdicts values ('a', 'fine'), ('b', 'fine')");
    startWithoutAudit(yaml);
    sql("delete from videos where id = 'a'");
    sql("truncate verdicts");
    rig.expect("b", "verdict", "{}");
    sql("insert into videos values ('a', 'new')");
    expectTitle("a", "new");
    rig.expect("a", "verdict", "{}");
  }

  @Test
  void deleteAndInsertThatLoseToAnImportStillCount() {
    startWithoutAudit(yaml());
    sql("insert into videos values ('a', 'old'), ('b', 'old')");
    catchUp();
    for (String id : List.of("a", "b")) {
      rig.write(new Change.Put(ItemId.of(id), rig.group("catalog"), Version.of(5), Fields.EMPTY));
    }
    rig.stop();
    sql("delete from videos where id in ('a', 'b')");
    sql("insert into videos values ('b', 'again')");
    rig.start();
    rig.expect("a", "catalog", "deleted");
    expectTitle("b", "again");
    rig.expectState("db", "running", "");
    assertThat(epochOf("b")).isGreaterThan(5);
    assertThat(rig.letters("db")).isEmpty();
  }

  @Test
  void tombstoneOfAnotherWriterIsNoRivalOfAnotherGroup() throws SQLException {
    sql(OFFERS + "; insert into offers values ('a', 1), ('b', 1)");
    startWithoutAudit(
        yaml()
            .replace("sources:", "  offer: {fields: {price: long}}\nsources:")
            .replace("videos, group: catalog, columns: {title: name}", "offers, group: offer"));
    rig.write(new Change.Delete(ItemId.of("a"), rig.group("catalog"), Version.of(Long.MAX_VALUE)));
    sql("update offers set price = 2");
    rig.expect("b", "offer", "{'price':2}");
    awaitSlot();
    sql("update offers set price = 3");
    rig.expect("b", "offer", "{'price':3}");
    assertThat(rig.cell("b", "offer").version().part(0)).isEqualTo(1);
  }

  @Test
  void rivalThatNoEpochCanPassIsOneLetter() throws SQLException {
    startWithoutAudit(yaml());
    Version highest = Version.of(Long.MAX_VALUE);
    rig.write(new Change.Put(ItemId.of("a"), rig.group("catalog"), highest, Fields.EMPTY));
    sql("insert into videos values ('a', 'loses')");
    awaitSlot();
    assertThat(rig.letters("db")).singleElement().asString().contains("no epoch can start above");
    catchUp();
  }

  @Test
  void counterOfEpochsThatHasOverflowedIsMended() {
    sql("insert into videos values ('a', 'old')");
    startWithoutAudit(yaml());
    loseSlot();
    rig.node.metadata().put("sources/last-epoch", Stored.encode(Long.MIN_VALUE + 5)).join();
    startStreaming();
    assertThat(epochOf("a")).isEqualTo(2);
  }

  @Test
  void itemUnderADeletedIdAppearsWithTheRowsOfItsTransaction() {
    String yaml = yamlWithOffers();
    sql("insert into videos values ('a', 'old')");
    startWithoutAudit(yaml);
    sql("delete from videos");
    rig.expect("a", "catalog", "deleted");
    rig.applied.clear();
    sql(
        "begin; insert into videos values ('a', 'new'); insert into offers values ('a', 1); commit");
    rig.expect("a", "offer", "{'price':1}");
    assertThat(rig.appliedTo("a")).noneMatch(Change.Announce.class::isInstance);
  }

  @Test
  void rowOfANewItemIsNotReadBeforeItsCommitShows() throws Exception {
    String yaml = yamlWithOffers();
    sql("insert into videos values ('a', 'old')");
    startWithoutAudit(yaml);
    sql("delete from videos");
    withSilentStandby(() -> {
      Thread.startVirtualThread(() -> sql("insert into offers values ('a', 1)"));
      Rig.eventually(() ->
          assertThat(
                  query(
                      "select 1 from pg_stat_activity where wait_event = 'SyncRep' and query like 'insert%'"))
              .isNotEmpty());
      sql("set synchronous_commit = local; insert into videos values ('a', 'new')");
      rig.expectState("db", "retrying", "does not show yet");
    });
    rig.expect("a", "offer", "{'price':1}");
  }

  @Test
  void writerThatHasNotCommittedHoldsUpNoNewItem() throws SQLException {
    String yaml = yamlWithOffers();
    sql("insert into videos values ('a', 'old'); insert into offers values ('a', 1)");
    startWithoutAudit(yaml);
    try (Connection _ = begin("insert into offers values ('b', 2)")) {
      sql("delete from videos");
      sql("insert into videos values ('a', 'new')");
      expectTitle("a", "new");
      rig.expect("a", "offer", "{'price':1}");
    }
  }

  @Test
  void largeReloadOfAnotherTableLeavesANewItemItsRow() {
    String yaml = yamlWithOffers();
    sql("insert into videos values ('1', 'old')");
    sql("insert into offers select n, 1 from generate_series(1, 45000) n");
    startWithoutAudit(yaml);
    sql("delete from videos");
    sql(
        """
        begin;
        insert into videos values ('1', 'new');
        delete from offers;
        insert into offers select n, 2 from generate_series(1, 45000) n;
        commit
        """);
    catchUp();
    rig.expect("1", "offer", "{'price':2}");
  }

  @Test
  void ruleThatCameAfterADeleteHoldsForTheNextItem() {
    String yaml = yamlWithVerdicts();
    sql("insert into videos values ('a', 'old'), ('b', 'old')");
    sql("insert into verdicts values ('a', 'banned')");
    startWithoutAudit(yaml.replace(", hide_when: {state: [banned]}", ""));
    sql("delete from videos");
    rig.expect("b", "catalog", "deleted");
    rig.stop();
    startWithoutAudit(yaml);
    sql("insert into videos values ('a', 'new'), ('b', 'new')");
    rig.expect("a", "verdict", "{'state':'banned'}");
    rig.expect("b", "verdict", "{}");
  }

  @Test
  void largeDeleteThatLosesToAnImportStillCounts() {
    sql("insert into videos select n, 'old' from generate_series(1, 21000) n");
    startWithoutAudit(yaml());
    for (String id : List.of("1", "2")) {
      rig.write(new Change.Put(ItemId.of(id), rig.group("catalog"), Version.of(5), Fields.EMPTY));
    }
    sql("begin; delete from videos; insert into videos values ('2', 'again'); commit");
    rig.expect("1", "catalog", "deleted");
    expectTitle("2", "again");
    rig.expectState("db", "running", "");
    assertThat(rig.letters("db")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 40_000})
  void stateThatWasNeverCommittedIsNeverStaged(int rows) {
    startWithoutAudit(yaml());
    sql(
        """
        begin;
        insert into videos select n, 'unscreened' from generate_series(1, %d) n;
        update videos set name = 'screened';
        commit
        """
            .formatted(rows));
    catchUp();
    expectTitle("1", "screened");
    Rig.eventually(() -> assertThat(rig.applied.size()).isEqualTo(rows + 1));
    assertThat(List.copyOf(rig.applied))
        .noneMatch(change -> ((Change.Valued) change).fields().toArray(1)[0].equals("unscreened"));
  }

  @Test
  void deleteIsNotOvertakenByItsItemsOtherRows() {
    String yaml = yamlWithVerdicts();
    sql("insert into videos values ('a', 'old')");
    sql("insert into verdicts values ('a', 'banned'), ('b', 'approved')");
    startWithoutAudit(yaml);
    Set<String> served = rig.watchServed("verdict");
    sql("begin; delete from videos; update verdicts set state = 'purged' where id = 'a'; commit");
    sql("begin; delete from verdicts; insert into videos values ('b', 'new'); commit");
    catchUp();
    expectTitle("b", "new");
    assertThat(served).filteredOn(shown -> !shown.startsWith("marker")).containsExactly("b {}");
  }

  @Test
  void idThatAnotherTableCannotHoldHasNoRowThere() {
    String yaml = yamlWithOffers();
    sql("alter table offers alter id type int using 0; insert into offers values (1, 1)");
    sql("insert into videos values ('a', 'old'), ('1', 'old')");
    startWithoutAudit(yaml);
    sql("delete from videos");
    sql("insert into videos values ('a', 'new'), ('1', 'new')");
    rig.expect("a", "offer", "{}");
    rig.expect("1", "offer", "{'price':1}");
  }

  @Test
  void creationThatStagingRefusesIsServedOnceItsRowIsCorrected() {
    sql("insert into videos values ('a', 'old')");
    startWithoutAudit(yaml());
    sql("delete from videos");
    rig.tooLarge = change -> change instanceof Change.Valued;
    sql("insert into videos values ('a', 'too large')");
    rig.expect("a", "catalog", "pending");
    rig.tooLarge = _ -> false;
    sql("update videos set name = 'corrected'");
    expectTitle("a", "corrected");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "delete from verdicts; delete from videos; insert into videos values ('a', 'mended')",
        "update videos set name = 'mended'; update verdicts set state = 'fine'; update videos set views = 1",
        "truncate videos; delete from verdicts; insert into videos values ('a', 'mended')"
      })
  void mendedTitlePrecedesItsRelease(String statements) {
    String yaml = yamlWithVerdicts();
    sql("insert into videos values ('a', 'slur'); insert into verdicts values ('a', 'banned')");
    startWithoutAudit(yaml);
    rig.applied.clear();
    sql("begin; " + statements + "; commit");
    Rig.eventually(
        () -> assertThat(groupsInOrderOfArrival("a")).containsExactly("catalog", "verdict"));
  }

  @Test
  void mendedTitlePrecedesItsReleaseAlsoIfItsRowHoldsALink() {
    String yaml =
        yamlWithVerdicts()
            .replace("body: text", "body: keyword")
            .replace(
                "sources:",
                "  creator: {link: catalog.body, fields: {state: keyword}, hide_when: {state: [banned]}}\nsources:");
    sql("insert into videos values ('a', 'slur'); insert into verdicts values ('a', 'banned')");
    rig.close();
    rig = new Rig(yaml, folder);
    startWithoutAudit(yaml);
    rig.applied.clear();
    sql("begin; update verdicts set state = 'fine'; update videos set name = 'mended'; commit");
    Rig.eventually(
        () -> assertThat(groupsInOrderOfArrival("a")).containsExactly("catalog", "verdict"));
  }

  private void startWithABannedCreator() {
    sql("create table creators (id text primary key, state text)");
    sql("insert into creators values ('pardoned', 'banned'), ('caught', 'fine')");
    sql("insert into videos values ('a', 'slur')");
    String yaml =
        yaml()
                .replace("body: text", "body: keyword")
                .replace(
                    "sources:",
                    "  creator: {link: catalog.body, fields: {state: keyword}, hide_when: {state: [banned]}}\nsources:")
            + "      - {table: creators, group: creator}\n";
    rig.close();
    rig = new Rig(yaml, folder);
    startWithoutAudit(yaml);
    rig.applied.clear();
  }

  @Test
  void pardonWaitsForAnEarlierDeleteAndHoldsUpNoBan() {
    startWithABannedCreator();
    CompletableFuture<Void> reached = new CompletableFuture<>();
    CompletableFuture<Void> gate =
        rig.holdBack(change -> change.deletes() && reached.complete(null));
    sql("delete from videos");
    Rig.eventually(() -> assertThat(reached).isDone());
    sql("update creators set state = 'fine' where id = 'pardoned'");
    sql("update creators set state = 'banned' where id = 'caught'");
    Rig.eventually(() -> assertThat(rig.appliedTo("caught")).isNotEmpty());
    gate.complete(null);

    Rig.eventually(() ->
        assertThat(List.copyOf(rig.applied))
            .extracting(change -> change.id().toString())
            .containsExactly("caught", "a", "pardoned"));
  }

  @Test
  void pardonWaitsForAnEarlierEditAndHoldsUpNoBan() {
    startWithABannedCreator();
    CompletableFuture<Void> reached = new CompletableFuture<>();
    CompletableFuture<Void> gate =
        rig.holdBack(change -> change.id().toString().equals("a") && reached.complete(null));
    sql("update videos set name = 'mended'");
    Rig.eventually(() -> assertThat(reached).isDone());
    sql("update creators set state = case id when 'pardoned' then 'fine' else 'banned' end");
    Rig.eventually(() -> assertThat(rig.appliedTo("caught")).isNotEmpty());
    gate.complete(null);

    Rig.eventually(() ->
        assertThat(List.copyOf(rig.applied))
            .extracting(change -> change.id().toString())
            .containsExactly("caught", "a", "pardoned"));
  }

  @Test
  void pardonFollowsAnEditThatWaitsForTheLogToPassItsRow() {
    sql("alter table videos drop body, add body text generated always as (upper(name)) stored");
    startWithABannedCreator();
    rig.stop();
    sql("begin; savepoint s; update videos set name = 'mended'; commit");
    sql("update creators set state = 'fine' where id = 'pardoned'");
    sql("insert into videos select n, 'filler' from generate_series(1, 9000) n");
    rig.start();

    Rig.eventually(() -> assertThat(rig.appliedTo("pardoned")).isNotEmpty());
    assertThat(rig.applied.getFirst().id()).hasToString("a");
  }

  @Test
  void parentsBanPrecedesItsItemsAndItsPardonFollowsThem() {
    startWithABannedCreator();
    sql(
        "begin; update videos set name = 'mended'; update creators set state = case state when 'fine' then 'banned' else 'fine' end; commit");
    Rig.eventually(() ->
        assertThat(List.copyOf(rig.applied))
            .extracting(change -> change.id().toString())
            .containsExactly("caught", "a", "pardoned"));
  }

  @Test
  void parentThatOnlyLeadsToABanFollowsTheItemsToo() {
    startWithACreatorInANetwork("");
    sql("begin; update videos set name = 'mended'; update creators set network = 'sound'; commit");
    Rig.eventually(() ->
        assertThat(List.copyOf(rig.applied))
            .extracting(change -> change.id().toString())
            .containsExactly("a", "ada"));
  }

  @Test
  void deleteOfAParentThatKeepsOnlyItsLinkIsNoLetter() {
    startWithACreatorInANetwork(", hide_when: {state: [banned]}");
    sql("delete from creators");
    sql("insert into creators values ('eve', 'banned', null)");
    sql("delete from creators");
    Rig.eventually(
        () -> assertThat(rig.letters("db")).singleElement().asString().contains("'eve'"));
  }

  private void startWithACreatorInANetwork(String ownRule) {
    sql("create table creators (id text primary key, state text, network text)");
    sql(
        "insert into creators values ('ada', 'fine', 'shady'); insert into videos values ('a', 'slur')");
    String parents =
        """
          creator: {link: catalog.body, fields: {state: keyword, network: keyword}%s}
          network: {link: creator.network, fields: {state: keyword}, hide_when: {state: [banned]}}
        sources:\
        """
            .formatted(ownRule);
    String yaml =
        yaml().replace("body: text", "body: keyword").replace("sources:", parents)
            + "      - {table: creators, group: creator}\n";
    rig.close();
    rig = new Rig(yaml, folder);
    startWithoutAudit(yaml);
    rig.applied.clear();
  }

  @Test
  void rowThatItsOwnTransactionTruncatesIsNeverStaged() {
    startWithoutAudit(yaml());
    sql(
        "begin; insert into videos values ('a', 'draft'); truncate videos; insert into videos values ('b', 'final'); commit");
    expectTitle("b", "final");
    assertThat(rig.appliedTo("a")).isEmpty();
  }

  private void startWithCreatorsThatMustBeRead() {
    sql(
        "create table creators (id text primary key, state text, slug text generated always as (upper(id)) stored)");
    sql("insert into creators values ('good', 'fine'), ('bad', 'fine')");
    String yaml =
        yaml()
                .replace("body: text", "body: keyword")
                .replace(
                    "sources:",
                    "  creator: {link: catalog.body, fields: {state: keyword, slug: keyword}, hide_when: {state: [banned]}}\nsources:")
            + "      - {table: creators, group: creator}\n";
    rig.close();
    rig = new Rig(yaml, folder);
    startWithoutAudit(yaml);
  }

  @Test
  void parentThatTheLogShowedUnbannedStaysSoIfItsDeleteComesAfterARestart() throws SQLException {
    startWithCreatorsThatMustBeRead();
    rig.stop();
    sql("update creators set state = case id when 'bad' then 'banned' else 'closed' end");
    try (Connection removal = begin("lock table creators; delete from creators")) {
      rig.start();
      catchUp();
      rig.stop();
      removal.commit();
    }
    assertThat(rig.shown("good", "creator")).isEqualTo("pending");
    rig.start();
    catchUp();

    assertThat(rig.shown("good", "creator")).isEqualTo("{}");
    assertThat(rig.shown("bad", "creator")).isEqualTo("pending");
    assertThat(rig.letters("db")).singleElement().asString().contains("'bad' was deleted");
  }

  @Test
  void parentThatIsDeletedBeforeItsRowIsReadIsBannedOnlyIfTheLogSaysSo() {
    startWithCreatorsThatMustBeRead();
    rig.stop();
    sql("update creators set state = case id when 'bad' then 'banned' else 'closed' end");
    sql("delete from creators");
    rig.start();
    Rig.eventually(() -> {
      for (String id : List.of("good", "bad")) {
        Cell cell =
            rig.staging
                .readParent(rig.group("creator"), ItemId.of(id))
                .join()
                .cell(rig.group("creator"));
        assertThat(cell.marks().gone()).isTrue();
        assertThat(cell.owed()).isNull();
        assertThat(cell.fields().get(0)).isEqualTo(id.equals("bad") ? "banned" : null);
      }
    });
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", hide_when: {state: [banned]}"})
  void parentThatIsDeletedBeforeItsRowIsReadKeepsItsLastLinkToABan(String ownBans) {
    sql(
        """
        create table networks (id text primary key, banned boolean);
        create table creators (id text primary key, state text, network text,
          slug text generated always as (upper(id)) stored);
        insert into networks values ('sound', false), ('banned', true);
        insert into creators values ('c', 'fine', 'sound')
        """);
    String groups =
        """
          creator: {link: catalog.body, fields: {state: keyword, network: keyword, slug: keyword}%s}
          network: {link: creator.network, fields: {banned: boolean}, hide_when: {banned: true}}
        """
            .formatted(ownBans);
    String yaml =
        yaml().replace("body: text", "body: keyword").replace("sources:", groups + "sources:")
            + "      - {table: creators, group: creator}\n      - {table: networks, group: network}\n";
    rig.close();
    rig = new Rig(yaml, folder);
    startWithoutAudit(yaml);
    rig.stop();
    sql("update creators set network = 'banned'");
    sql("delete from creators");
    rig.start();
    catchUp();

    assertThat(rig.shown("c", "creator")).isEqualTo("{'network':'banned'}");
  }
}
