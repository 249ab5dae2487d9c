package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Change.Children.Extent;
import io.freshet.model.ChildList;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.sources.Finding;
import io.freshet.sources.Sources;
import io.freshet.sources.audit.SourceAudits;
import io.freshet.staging.Origin;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables in which an item has many rows. */
@SuppressWarnings("InlineFormatString")
class PostgresChildrenTest extends PostgresFixture {
  private static final String SERIAL =
      "(id serial primary key, video_id text, tag text, note text)";

  private static final String KEYLESS =
      "(video_id text, tag text, note text, hits int); alter table tags replica identity full";

  private static final String COMPUTED =
      "(id serial primary key, video_id text, tag text, hits int, note text generated always as (hits::text) stored)";

  private static final String TITLE_AS_TAG = "a \\{'title':'(\\w+)'} \\{'tag':\\['\\1']}";

  private static final String RENUMBERING = "alter table tags alter id type bigint using id + 1000";

  private String yamlWithTags(String table) {
    sql("create table tags " + table + "; alter table tags alter note set storage external");
    sql("insert into videos values ('a', 'A'), ('b', 'B')");
    String group = "  tags: {fields: {tag: keyword, note: text}, hide_when: {tag: [blocked]}}\n";
    return yaml().replace("sources:", group + "sources:")
        + "      - {table: tags, group: tags, id: video_id, many: true}\n";
  }

  private void tag(String item, String tag) {
    sql("insert into tags (video_id, tag) values ('%s', '%s')".formatted(item, tag));
  }

  private void expectTags(String item, String... tags) {
    rig.expect(
        item, "tags", tags.length == 0 ? "{}" : "{'tag':['" + String.join("','", tags) + "']}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        SERIAL,
        SERIAL + "; alter table tags replica identity full",
        "(video_id text, tag text, note text, primary key (video_id, tag))",
        "(video_id text, tag varchar(20), note text, primary key (tag, video_id))",
        "(kind int default 1, id serial, video_id text, tag text, note text, primary key (kind, id))",
        "(video_id text, tag text, note text); alter table tags replica identity full",
        SERIAL
            + " partition by hash (id);"
            + " create table even partition of tags for values with (modulus 2, remainder 0);"
            + " create table odd partition of tags for values with (modulus 2, remainder 1)"
      })
  void childrenAreCopiedEditedMovedAndDeletedWhateverTheKey(String table) {
    String yaml = yamlWithTags(table);
    tag("a", "t1");
    tag("a", "t2");
    sql(
        "insert into tags (video_id, tag) select 'c', 'many' || n from generate_series(1000, 1500) n");
    startWithoutAudit(yaml);
    expectTags("a", "t1", "t2");
    assertThat(rig.shown("c", "tags").split("many")).hasSize(502);

    tag("a", "t3");
    sql("update tags set tag = 't2x' where tag = 't2'");
    expectTags("a", "t1", "t2x", "t3");
    sql("update tags set video_id = 'b' where tag = 't1'");
    expectTags("a", "t2x", "t3");
    expectTags("b", "t1");
    sql("delete from tags where tag in ('t1', 't3')");
    expectTags("a", "t2x");
    expectTags("b");

    sql("truncate tags; insert into tags (video_id, tag) values ('a', 't4')");
    expectTags("a", "t4");
    expectTags("c");
    assertThat(rig.letters("db")).isEmpty();
  }

  @Test
  void equalRowsOfATableWithoutAKeyCountOneByOne() {
    startWithoutAudit(
        yamlWithTags(
            "(video_id text, tag text, note text); alter table tags replica identity full"));
    tag("a", "same");
    tag("a", "same");
    expectTags("a", "same", "same");
    sql("delete from tags where ctid = (select min(ctid) from tags)");
    expectTags("a", "same");
  }

  @Test
  void childWithoutAnItemIsNoLetterAndAChangeOfKeyLeavesOneChild() {
    startWithoutAudit(yamlWithTags(SERIAL));
    sql("insert into tags (tag) values ('loose')");
    sql("update tags set video_id = 'a'");
    sql("update tags set id = 70, tag = 'renumbered'");
    expectTags("a", "renumbered");
    sql("update tags set video_id = null");
    expectTags("a");
    assertThat(rig.letters("db")).isEmpty();
  }

  @Test
  void unchangedLargeValueIsKeptAndFollowsItsChild() {
    startWithoutAudit(yamlWithTags(SERIAL));
    sql("insert into tags (video_id, tag, note) values ('a', 'one', '" + LONG_TEXT + "')");
    sql("update tags set tag = 'two'");
    String shown = "{'tag':['two'],'note':['" + LONG_TEXT + "']}";
    rig.expect("a", "tags", shown);
    sql("update tags set video_id = 'b'");
    rig.expect("b", "tags", shown);
    expectTags("a");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        SERIAL,
        "(id serial, video_id text, tag text, note text, primary key (video_id, id))"
      })
  void movedChildTakesNoValueFromATruncatedOneWithItsKey(String table) {
    String yaml = yamlWithTags(table);
    tag("b", "blocked");
    startWithoutAudit(yaml);
    sql("truncate tags; insert into tags values (1, 'a', 'moving', '" + LONG_TEXT + "')");
    sql("update tags set video_id = 'b'");
    rig.expect("b", "tags", "{'tag':['moving'],'note':['" + LONG_TEXT + "']}");
  }

  @Test
  void replacedChildrenAndTheirItemsRowShowTogether() {
    String yaml = yamlWithTags(SERIAL);
    tag("a", "A");
    startWithoutAudit(yaml);
    Set<String> served = rig.watchServed("catalog", "tags");
    for (int i = 0; i < 200; i++) {
      sql(
          """
          delete from tags; update videos set name = 'n%1$d' where id = 'a';
          insert into tags (video_id, tag) values ('a', 'n%1$d')
          """
              .formatted(i));
    }
    expectTags("a", "n199");

    assertThat(served)
        .filteredOn(shown -> shown.startsWith("a "))
        .isNotEmpty()
        .allMatch(shown -> shown.matches(TITLE_AS_TAG));
    awaitSlot();
    tag("a", "last");
    expectTags("a", "n199", "last");
    assertThat(ChildList.read(rig.cell("a", "tags").fields()))
        .as("no tombstone is left")
        .hasSize(2);
  }

  @Test
  void childThatMovedTwiceBeforeACrashIsLeftWithItsLastItemAlone() {
    String yaml = yamlWithTags(SERIAL);
    tag("a", "moving");
    startWithoutAudit(yaml);
    var _ = rig.holdBack(Change.Children.class::isInstance);
    sql("update tags set video_id = 'b'");
    sql("update tags set video_id = 'c'");
    Rig.eventually(() ->
        assertThat(List.copyOf(rig.applied))
            .anyMatch(
                change -> change instanceof Change.Put put && "c".equals(put.fields().get(0))));
    rig.stop();
    rig.holdBack(_ -> false).complete(null);
    rig.start();

    expectTags("c", "moving");
    catchUp();
    expectTags("a");
    assertThat(rig.shown("b", "tags")).isIn("{}", "absent");
  }

  @Test
  void ownRowThatIsAheadOfTheLogKeepsItsFormerItemUntilTheMoveIsRead() throws SQLException {
    String yaml = yamlWithTags(SERIAL);
    tag("a", "first");
    startWithoutAudit(yaml);
    rig.stop();
    sql("update tags set tag = 'moving'");
    for (int round = 0; round < 6; round++) {
      sql(
          "insert into videos select '%d-' || n, 'filler', '%s' from generate_series(1, 900) n"
              .formatted(round, LONG_TEXT));
    }
    long position = Long.parseLong(query("select pg_current_wal_insert_lsn() - '0/0'").getFirst());
    sql("update tags set video_id = 'b'");
    Configuration now = rig.node.configuration();
    Change ownRow =
        new Change.Put(
            ItemId.of("1"), rig.group("tags"), Version.of(1, position, 1), Fields.of("b"));
    rig.staging
        .write(now.ofChildRows(now.group("tags")), Origin.live("db"), List.of(ownRow))
        .join();

    rig.start();
    catchUp();
    assertThat(List.of("a", "b"))
        .map(id -> rig.shown(id, "tags"))
        .containsExactly("{}", "{'tag':['moving']}");
  }

  @Test
  void childThatIsDeletedWhileTheSnapshotHoldsItStaysDeleted() {
    String yaml = yamlWithTags(SERIAL).replace(", hide_when: {tag: [blocked]}", "");
    tag("a", "deleted");
    tag("a", "moved");
    tag("a", "kept");
    rig.node.apply(yaml.replace("type: postgres", "type: postgres\n    audit_per_second: 0"));
    startWithSnapshotHeld();
    sql(
        "delete from tags where tag = 'deleted'; update tags set video_id = 'b' where tag = 'moved'");
    expectTags("b", "moved");
    releaseSnapshot();

    expectTags("a", "kept");
  }

  @Test
  void editedItemIsHiddenUntilItsUncopiedBlocksAreRead() throws InterruptedException {
    String yaml = yamlWithTags(SERIAL);
    tag("a", "blocked");
    rig.node.apply(yaml);
    Set<String> served = rig.watchServed("catalog");
    startWithSnapshotHeld();
    sql("update videos set name = 'edited'");
    awaitSlot();
    assertThat(served).isEmpty();
    assertThat(rig.gaps()).isEmpty();
    releaseSnapshot();

    expectTags("a", "blocked");
    expectTitle("a", "edited");
    Rig.eventually(() -> assertThat(served).contains("b {'title':'edited'}"));
    // The snapshot's row may land before the edit's debt is paid.
    assertThat(served).isSubsetOf("b pending", "b {'title':'edited'}");
    assertThat(rig.gaps()).isEmpty();
  }

  @Test
  void blocksThatAreAddedToServedItemsCloseSearchesUntilTheyAreCopied()
      throws InterruptedException {
    String yaml = yamlWithTags(SERIAL);
    tag("a", "blocked");
    startStreaming();
    expectTitle("a", "A");
    CompletableFuture<Void> gate = rig.holdBack(Change.Children.class::isInstance);
    rig.node.apply(yaml);

    Configuration now = rig.node.configuration();
    Rig.eventually(() -> assertThat(rig.gaps()).anyMatch(gap -> gap.closes(now)));
    gate.complete(null);
    Rig.eventually(() -> assertThat(rig.gaps()).isEmpty());
    assertThat(rig.shown("a", "tags")).isEqualTo("{'tag':['blocked']}");
  }

  @Test
  void truncatedBlockStandsUntilAnOperatorLiftsIt() {
    String yaml = yamlWithTags(SERIAL);
    tag("a", "blocked");
    tag("a", "harmless");
    startWithoutAudit(yaml);
    sql("truncate tags");
    rig.expectState("db", "paused", "1 takedowns");
    expectTags("a", "blocked");

    rig.sources.resume("db").join();
    expectTags("a");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        RENUMBERING,
        "alter table tags drop constraint tags_pkey, add primary key (video_id, tag)",
        "alter table tags drop id, add code uuid primary key default gen_random_uuid()",
        "alter table tags drop id, replica identity full"
      })
  void blocksThatAreDeletedAroundAChangeOfKeysAreLifted(String migration) {
    String yaml = yamlWithTags(SERIAL);
    List.of("a", "b", "c").forEach(item -> tag(item, "blocked"));
    startWithoutAudit(yaml);
    rig.stop();
    sql("delete from tags where video_id = 'a'");
    sql(migration);
    sql("delete from tags where video_id = 'b'");
    startStreaming();

    expectTags("a");
    expectTags("b");
    expectTags("c", "blocked");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "truncate tags",
        "alter publication freshet_db drop table tags; truncate tags; alter publication freshet_db add table tags",
        "drop table tags; create table tags " + SERIAL
      })
  void blockThatLosesItsRowWithoutADeleteBeforeAChangeOfKeysStands(String loss) {
    String yaml = yamlWithTags(SERIAL);
    tag("a", "blocked");
    startWithoutAudit(yaml);
    rig.stop();
    sql(loss);
    sql(RENUMBERING);
    rig.start().expectState("db", "paused", "1 takedowns");
    expectTags("a", "blocked");

    catchUp();
    rig.stop();
    sql(RENUMBERING);
    rig.start().expectState("db", "paused", "1 takedowns");
    expectTags("a", "blocked");
  }

  @Test
  void blockThatIsTruncatedBeforeItsNewKeyIsCopiedStands() throws SQLException {
    String yaml = yamlWithTags(SERIAL);
    tag("a", "blocked");
    startWithoutAudit(yaml);
    rig.stop();
    sql(RENUMBERING);
    try (Connection writer =
        begin("lock tags in row exclusive mode; insert into other values (1)")) {
      rig.start().expectState("db", "snapshot", "waiting for transaction");
      writer.createStatement().execute("truncate tags");
      writer.commit();
    }
    rig.expectState("db", "paused", "1 takedowns");
    expectTags("a", "blocked");
  }

  @Test
  void sweepKeepsTheDebtOfAListThatTheSnapshotFoundTooLong() {
    String yaml = yamlWithTags(KEYLESS);
    tag("a", "harmless");
    startWithoutAudit(yaml);
    loseSlot();
    sql(
        "insert into tags (video_id, tag, note)"
            + " select 'a', 'blocked', repeat('word ', 150000) from generate_series(1, 3)");
    rig.start();
    Rig.eventually(() -> assertThat(rig.letters("db")).isNotEmpty());
    Rig.eventually(() -> assertThat(rig.gaps()).isEmpty());
    assertThat(rig.shown("a", "tags")).isEqualTo("pending");
  }

  @Test
  void blockWithoutAKeyIsLiftedByItsDeleteButByNoOtherRowsInsert() {
    String yaml = yamlWithTags(KEYLESS);
    tag("a", "blocked");
    startWithoutAudit(yaml);
    sql("truncate tags");
    tag("a", "harmless");
    tag("b", "blocked");
    tag("b", "blocked");
    expectTags("b", "blocked", "blocked");
    sql("delete from tags where video_id = 'b'");
    expectTags("b");
    expectTags("a", "blocked", "harmless");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " generated always as (nullif(tag, tag)) stored"})
  void blockWithoutAKeyThatIsDeletedBeforeANewSnapshotReachesItIsLifted(String generated) {
    String yaml = yamlWithTags(KEYLESS.replace("note text", "note text" + generated));
    tag("a", "blocked");
    tag("b", "other");
    startWithoutAudit(yaml);
    loseSlot();
    startWithSnapshotHeld();
    sql("delete from tags where video_id = 'a'");
    expectTags("a");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 7})
  void deleteCountsThoughItsTransactionAddsMoreChildrenThanFit(int added) {
    String yaml = yamlWithTags(SERIAL);
    tag("a", "blocked");
    startWithoutAudit(yaml);
    sql(
        """
        delete from tags;
        insert into tags (video_id, tag, note) select 'a', 'long', repeat('word ', 150000) from generate_series(1, %d)
        """
            .formatted(added));
    catchUp();
    sql("delete from tags");
    expectTags("a");
  }

  @ParameterizedTest
  @ValueSource(strings = {KEYLESS, COMPUTED})
  void busyChildIsNeverPending(String table) {
    String yaml = yamlWithTags(table);
    tag("a", "busy");
    startWithoutAudit(yaml);
    Set<String> shown = ConcurrentHashMap.newKeySet();
    rig.stop();
    for (int hits = 0; hits < 20; hits++) {
      sql("update tags set hits = " + hits);
    }
    rig.afterEachChange = _ -> shown.add(rig.shown("a", "tags"));
    rig.start();
    catchUp();
    assertThat(shown).doesNotContain("pending");
    assertThat(rig.shown("a", "tags"))
        .isEqualTo(table.equals(KEYLESS) ? "{'tag':['busy']}" : "{'tag':['busy'],'note':['19']}");
  }

  @ParameterizedTest
  @ValueSource(strings = {KEYLESS, COMPUTED})
  void childThatNeverRestsIsServedAsEachOfItsTransactionsLeftIt(String table) throws SQLException {
    String yaml = yamlWithTags(table);
    tag("a", "A");
    startWithoutAudit(yaml);
    Set<String> served = rig.watchServed("catalog", "tags");
    // Every payment comes too late for a busy item.
    var _ =
        rig.holdBack(
            change -> change instanceof Change.Children all && all.extent() == Extent.ALL_FOUND);
    String edit =
        "begin; savepoint s; update tags set tag = 'n%1$d';"
            + " update videos set name = 'n%1$d' where id = 'a'; commit";
    try (Connection connection = server.connect(database)) {
      Rig.eventually(() -> {
        for (int i = 0; i < 10; i++) {
          connection.createStatement().execute(edit.formatted(System.nanoTime()));
        }
        assertThat(served).hasSizeGreaterThan(10);
      });
    }
    assertThat(served).allMatch(shown -> shown.matches(TITLE_AS_TAG));
  }

  @Test
  void burstOfChangesWithoutAKeyLeavesNoMomentInWhichItIsPending() {
    String yaml = yamlWithTags(KEYLESS);
    tag("a", "busy");
    startWithoutAudit(yaml);
    Set<String> shown = ConcurrentHashMap.newKeySet();
    rig.afterEachChange = _ -> shown.add(rig.shown("a", "tags"));
    // A stream that stalls for a second rightly gives a burst up.
    Rig.eventually(() -> {
      rig.stop();
      shown.clear();
      sql("begin; update tags set tag = md5(tag); commit;".repeat(20));
      rig.start();
      catchUp();
      assertThat(shown).isNotEmpty().doesNotContain("pending");
    });
  }

  @Test
  void tableThatHasGrownWithoutAnIndexIsLeftToTheFetcher() {
    startWithoutAudit(yamlWithTags(COMPUTED));
    Set<String> shown = ConcurrentHashMap.newKeySet();
    rig.afterEachChange = _ -> shown.add(rig.shown("a", "tags"));
    Rig.eventually(() -> {
      sql("update pg_class set relpages = 10000 where oid = 'tags'::regclass");
      tag("a", "one more");
      awaitSlot();
      assertThat(shown).contains("pending");
    });
  }

  @Test
  void listWithoutAKeyThatShowsALaterCommitAndMissesAnEarlierOneEndsNoDebt() throws SQLException {
    String yaml = yamlWithTags(KEYLESS);
    tag("a", "first");
    startWithoutAudit(yaml);
    withSilentStandby(() -> {
      Thread.startVirtualThread(() -> tag("a", "blocked"));
      rig.expect("a", "tags", "pending");
      sql(
          "set synchronous_commit = local; insert into tags (video_id, tag) values ('a', 'later');"
              + " update videos set name = 'edited' where id = 'a'");
      expectTitle("a", "edited");
      assertThat(rig.shown("a", "tags")).isEqualTo("pending");
    });
    expectTags("a", "blocked", "first", "later");
  }

  @Test
  void itemIsHiddenWhileTheListThatCouldLinkItToABanIsOwed() {
    String lead =
        "  lead: {link: tags.tag, fields: {banned: boolean}, hide_when: {banned: true}}\n";
    String yaml =
        yamlWithTags(KEYLESS)
            .replace(", hide_when: {tag: [blocked]}", "")
            .replace("sources:", lead + "sources:");
    tag("a", "first");
    rig.close();
    rig = new Rig(yaml, folder);
    startWithoutAudit(yaml);
    Set<String> served = rig.watchServed("tags");
    sql("update tags set tag = 'second'");
    expectTags("a", "second");
    assertThat(served).doesNotContain("a pending");
  }

  @Test
  void newEpochSweepsChildrenThatWentUnseen() {
    String yaml = yamlWithTags(SERIAL);
    tag("a", "gone");
    tag("a", "moved");
    startWithoutAudit(yaml);
    loseSlot();
    sql("delete from tags where tag = 'gone'; update tags set video_id = 'b'");
    rig.start();

    expectTags("a");
    expectTags("b", "moved");
  }

  @Test
  void childThatDoesNotFitLeavesItsGroupPendingUntilItIsMended() {
    startWithoutAudit(yamlWithTags(SERIAL));
    tag("a", "x".repeat(9000));
    tag("a", "fine");
    rig.expect("a", "tags", "pending");
    Rig.eventually(() -> assertThat(rig.letters("db")).hasSize(1));

    sql("update tags set tag = 'short' where id = 1");
    expectTags("a", "short", "fine");
  }

  @Test
  void auditRepairsChildrenThatChangedWithNoEvent() {
    String yaml = yamlWithTags(SERIAL);
    tag("a", "gone");
    tag("a", "old");
    startWithoutAudit(yaml);
    changeTagsUnseen(
        """
        delete from tags where tag = 'gone'; update tags set tag = 'new';
        insert into tags (video_id, tag) values ('b', 'unseen')
        """);
    audit();

    expectTags("a", "new");
    expectTags("b", "unseen");
    sql("delete from tags where tag = 'unseen'");
    expectTags("b");
  }

  @Test
  void auditsRepairShowsNoDeleteAheadOfItsTransaction() throws InterruptedException {
    String yaml = yamlWithTags(SERIAL);
    tag("a", "first");
    startWithoutAudit(yaml);
    changeTagsUnseen("insert into tags (video_id, tag) values ('a', 'unseen')");
    CompletableFuture<Void> read = new CompletableFuture<>();
    CompletableFuture<Void> ownRows =
        rig.holdBack(change ->
            change instanceof Change.Put
                && change.group() == rig.group("tags")
                && read.complete(null));
    CompletableFuture<Void> audit = CompletableFuture.runAsync(this::audit);
    Rig.eventually(() -> assertThat(read).isDone());
    Set<String> served = rig.watchServed("catalog", "tags");
    CompletableFuture<Void> item = rig.holdBack(change -> change.group() == rig.group("catalog"));
    rig.applied.clear();
    sql("delete from tags where tag = 'first'; update videos set name = 'edited' where id = 'a'");
    Rig.eventually(
        () -> assertThat(List.copyOf(rig.applied)).anyMatch(Change.Remove.class::isInstance));
    ownRows.complete(null);
    Thread.sleep(1000);
    item.complete(null);
    audit.join();

    expectTitle("a", "edited");
    expectTags("a", "unseen");
    assertThat(served).doesNotContain("a {'title':'A'} {'tag':['unseen']}");
  }

  private void changeTagsUnseen(String statements) {
    sql(
        """
        begin;
        update pg_publication_rel set prrelid = 'other'::regclass where prrelid = 'tags'::regclass;
        %s;
        update pg_publication_rel set prrelid = 'tags'::regclass where prrelid = 'other'::regclass;
        commit
        """
            .formatted(statements));
  }

  private void audit() {
    String cursor = null;
    do {
      SourceAudits.Answer page = rig.sources.audit(cursor).join();
      cursor = page.cursor();
    } while (cursor != null);
  }

  @Test
  void checkNamesAPartitionWhoseRowsAreInNoLog() {
    String yaml =
        yamlWithTags(
            """
            (video_id text, tag text, note text) partition by list (tag);
            alter table tags replica identity full;
            create foreign data wrapper nowhere; create server far foreign data wrapper nowhere
            """);
    sql("create foreign table far_tags partition of tags default server far");
    assertThat(Sources.check(Configuration.parse(yaml)).toString()).contains("far_tags");
  }

  @Test
  void checkNamesATableWhoseDeletesTheLogCannotName() {
    String yaml = yamlWithTags("(video_id text, tag text[], note text)");

    List<Finding> findings = Sources.check(Configuration.parse(yaml));
    assertThat(findings.toString())
        .contains("would not name a row deleted", "REPLICA IDENTITY FULL", "is an array");
    assertThat(Sources.check(Configuration.parse(yaml.replace(", many: true", ""))).toString())
        .contains("say `many: true`");
  }
}
