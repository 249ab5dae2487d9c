package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.freshet.model.Change;
import io.freshet.model.config.Configuration;
import io.freshet.model.json.Json;
import io.freshet.sources.Finding;
import io.freshet.sources.Sources;
import java.io.IOException;
import java.net.URI;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/**
 * Migrations, locks, settings and restores: what a database's operator does beside the connector.
 */
class PostgresUpkeepTest extends PostgresFixture {
  private static final String PARTITIONED =
      """
      drop table videos;
      create table videos (id text primary key, name text, body text) partition by range (id);
      create table early partition of videos for values from (minvalue) to ('x')
      """;

  @Test
  void slotThatWasMovedAfterACrashCostsASnapshot() throws SQLException {
    sql("insert into videos values ('a', 'old')");
    startWithoutAudit(yaml());
    awaitSlot();
    String key = "sources/postgres/db";
    ByteString unsealed = rig.node.metadata().get(key).join().orElseThrow().value();
    rig.stop();
    rig.node.metadata().put(key, unsealed).join();
    sql("update videos set name = 'skipped'");
    Rig.eventually(
        () -> assertThat(query("select 1 from pg_replication_slots where active")).isEmpty());
    sql(
        "select pg_replication_slot_advance(slot_name, pg_current_wal_lsn()) from pg_replication_slots where database = current_database()");
    rig.start();
    expectTitle("a", "skipped");
  }

  @Test
  void commitsThatAnEpochWithoutATrailHasStagedKeepTheirOrder() throws SQLException {
    sql("insert into videos values ('a', 'old')");
    startWithoutAudit(yaml());
    awaitSlot();
    long epoch = rig.cell("a", "catalog").version().part(0);
    String own = " from pg_replication_slots where database = current_database()";
    String slot = query("select slot_name" + own).getFirst();
    sql("select pg_copy_logical_replication_slot('%s', 'unconfirmed')".formatted(slot));
    sql("update videos set name = 'first'");
    sql("insert into videos values ('b', 'first')");
    sql("update videos set name = 'second' where id = 'a'");
    expectTitle("a", "second");
    rig.stop();
    Rig.eventually(() -> assertThat(query("select 1" + own + " and active")).isEmpty());
    sql("select pg_drop_replication_slot('%s')".formatted(slot));
    sql("select pg_copy_logical_replication_slot('unconfirmed', '%s')".formatted(slot));
    sql("select pg_drop_replication_slot('unconfirmed')");
    // As release 0.2.0 stored it.
    String key = "sources/postgres/db";
    JsonNode stored =
        Json.MAPPER.readTree(
            rig.node.metadata().get(key).join().orElseThrow().value().toByteArray());
    stored
        .withObject("/value")
        .put("origin", stored.at("/value/origin").asString() + "0")
        .remove(List.of("trail", "storage"));
    rig.node.metadata().put(key, ByteString.copyFromUtf8(stored.toString())).join();
    List<Change> sent = new CopyOnWriteArrayList<>();
    rig.afterEachChange = change -> sent.add(change.unplaced());
    rig.start();
    sql("insert into videos values ('c', 'later')");
    expectTitle("c", "later");

    // Only an inherited change's version has five parts.
    Rig.eventually(() ->
        assertThat(List.copyOf(sent))
            .filteredOn(Change.Versioned.class::isInstance)
            .map(change -> ((Change.Versioned) change).version())
            .anyMatch(version -> version.size() == 5 && version.part(0) == epoch));
    expectTitle("a", "second");
  }

  @Test
  void rewriteDuringTheSnapshotDoesNotEndItUnderRepeatableRead() throws SQLException {
    sql("alter database " + database + " set default_transaction_isolation = 'repeatable read'");
    sql("insert into videos select n, 'old' from generate_series(101, 300) n");
    startWithSnapshotHeld();
    try (Connection migration = begin("alter table videos alter views type numeric")) {
      rig.throttle = _ -> false;
      Rig.eventually(() ->
          assertThat(
                  query(
                      "select 1 from pg_stat_activity where wait_event_type = 'Lock' and query like '%limit%'"))
              .isNotEmpty());
      migration.commit();
    }
    rig.expectState("db", "running", "");
    assertThat(rig.applied).hasSize(200);
  }

  @Test
  void newCollationOfTheIdDuringTheSnapshotSkipsNoRow() {
    sql(
        "insert into videos select c || n, 'old' from generate_series(101, 300) n, unnest('{a,B}'::text[]) c");
    rig.node.apply(yaml().replace("type: postgres", "type: postgres\n    audit_per_second: 0"));
    startWithSnapshotHeld();
    sql("alter table videos alter id type text collate \"und-x-icu\"");
    rig.throttle = _ -> false;
    expectTitle("a101", "old");
    expectTitle("B300", "old");
  }

  @Test
  void columnMayBecomeAnArrayWhileTheSlotHoldsOlderChanges() {
    sql("insert into videos values ('a', 'old')");
    startWithoutAudit(yaml());
    rig.stop();
    sql("update videos set name = 'x,y'");
    sql("alter table videos alter name type text[] using string_to_array(name, ',')");
    rig.start();
    expectTitle("a", "x, \u2029y");
    rig.expectState("db", "running", "");
    assertThat(rig.letters("db")).isEmpty();
  }

  @Test
  void fixesForADeferrableKeyLeaveTheTableWritable() {
    sql("alter table videos drop constraint videos_pkey, add primary key (id) deferrable");
    sql("insert into videos values ('a', 'old'), ('b', 'old')");
    for (Finding finding : Sources.check(Configuration.parse(yaml()))) {
      sql(finding.fix().replaceFirst("^.*?(CREATE|ALTER) ", "$1 "));
    }
    startWithoutAudit(yaml());
    sql("update videos set name = 'new' where id = 'a'; delete from videos where id = 'b'");
    expectTitle("a", "new");
    rig.expect("b", "catalog", "deleted");
  }

  @Test
  void rowSecurityStopsTheSourceAndWithdrawsNothing() {
    String role = "reader_" + database;
    sql(
        """
        create role %1$s login replication password '%2$s'; grant select on videos to %1$s;
        create publication freshet_db for table videos;
        alter table videos add slug text generated always as (upper(name)) stored;
        insert into videos values ('a', 'old')
        """
            .formatted(role, server.password()));
    startWithoutAudit(
        yaml()
            .replace(server.url(database), server.url(role, database))
            .replace("body: text}", "body: text, slug: keyword}"));
    sql("alter table videos enable row level security; update videos set name = 'new'");
    rig.expectState("db", "retrying", "BYPASSRLS");
    sql("alter role " + role + " bypassrls");
    rig.expect("a", "catalog", "{'title':'new','slug':'NEW'}");
    assertThat(List.copyOf(rig.applied)).noneMatch(Change.Withdraw.class::isInstance);
  }

  @Test
  void textOfAValueDoesNotDependOnTheServersSettings() {
    sql(
        "alter database %1$s set bytea_output = 'escape'; alter database %1$s set intervalstyle = 'iso_8601'"
            .formatted(database));
    sql("drop table videos; create table videos (id bytea primary key, name interval, body text)");
    sql("insert into videos values ('a', '26 hours')");
    startWithoutAudit(yaml());
    sql("insert into videos values ('b', '27 hours')");
    expectTitle("\\x61", "26:00:00");
    expectTitle("\\x62", "27:00:00");
  }

  @Test
  void statementsOnATableCountWhileItHasTheMappedName() throws SQLException {
    sql("insert into videos values ('a', 'old'), ('b', 'old'), ('c', 'old')");
    sql("create publication freshet_db for all tables");
    startWithoutAudit(yaml());
    sql("delete from videos where id = 'b'");
    awaitSlot();
    rig.stop();
    sql("delete from videos where id = 'a'; insert into videos values ('b', 'again')");
    sql("create table copy (like videos including all); insert into copy select * from videos");
    sql("delete from copy");
    sql("insert into copy select * from videos");
    sql("alter table videos rename to old; alter table copy rename to videos");
    sql("delete from old");
    startStreaming();
    rig.expect("a", "catalog", "deleted");
    expectTitle("b", "again");
    expectTitle("c", "old");
    assertThat(rig.appliedTo("c")).noneMatch(Change::deletes);
  }

  @Test
  void tableThatIsSwappedUnderTheStreamIsFollowedFromThatCommit() {
    sql("insert into videos values ('a', 'old'), ('b', 'old')");
    sql("create publication freshet_db for all tables");
    startWithoutAudit(yaml());
    sql(
        """
        create table copy (like videos including all); insert into copy select * from videos;
        alter table videos rename to old; alter table copy rename to videos;
        delete from old; delete from videos where id = 'a'
        """);
    rig.expect("a", "catalog", "deleted");
    catchUp();
    rig.expectState("db", "running", "");
    expectTitle("b", "old");
  }

  @Test
  void deleteAfterARestoreOutranksTheEditThatWasLost() throws IOException {
    sql("insert into videos values ('a', 'old')");
    startWithoutAudit(yaml());
    server.kill();
    server.snapshotDisk();
    server.restart();
    sql("insert into other select generate_series(1, 50000)");
    sql("update videos set name = 'lost'");
    expectTitle("a", "lost");
    rig.stop();
    server.kill();
    server.restoreDisk();
    server.restart();
    sql("delete from videos");
    rig.start();
    rig.expect("a", "catalog", "deleted");
  }

  @Test
  void rowsOfAPartitionThatCameAndWentAreWithdrawn() {
    sql(PARTITIONED + "; insert into videos values ('a', 'old')");
    startWithoutAudit(yaml());
    catchUp();
    assertThat(epochOf("a")).isEqualTo(1);
    rig.stop();
    sql("create table late partition of videos default; insert into videos values ('z', 'ghost')");
    sql("drop table late");
    rig.start();
    expectWithdrawn("z");
    expectTitle("a", "old");
  }

  @Test
  void lockOnOneTableStopsNoOther() throws SQLException {
    sql(
        PARTITIONED
            + "; alter table videos add slug text generated always as (lower(name)) stored");
    String yaml = yamlWithVerdicts().replace("body: text}", "body: text, slug: keyword}");
    startWithoutAudit(yaml);
    rig.stop();
    sql("insert into videos values ('a', 'New')");
    try (Connection _ = begin("lock table videos")) {
      sql("insert into verdicts values ('a', 'banned')");
      rig.start();
      rig.expect("a", "verdict", "{'state':'banned'}");
    }
    rig.expect("a", "catalog", "{'title':'New','slug':'new'}");
  }

  @Test
  void slotOfASourceThatWasRemovedWhileItsServerWasAwayIsDroppedLater() throws IOException {
    startStreaming();
    server.execute("postgres", "checkpoint");
    server.kill();
    try {
      rig.node.apply(yaml().substring(0, yaml().indexOf("sources:")));
      Rig.eventually(() ->
          assertThat(rig.sources.status().join())
              .singleElement()
              .asString()
              .contains("its replication slot is left"));
    } finally {
      server.restart();
    }
    Rig.eventually(() -> {
      assertThat(query("select 1 from pg_replication_slots where database = current_database()"))
          .isEmpty();
      assertThat(rig.sources.status().join()).isEmpty();
    });
  }

  @Test
  void slotOnAServerThatIsGoneForGoodCanBeGivenUp() throws IOException {
    try (PostgresServer former = PostgresServer.start("fsync=off")) {
      former.execute("postgres", "create table videos (id text primary key, name text, body text)");
      startWithoutAudit(yaml().replace(server.url(database), former.url("postgres")));
    }
    rig.node.apply(yaml());
    catchUp();
    Rig.eventually(
        () -> assertThat(rig.sources.status().join()).asString().contains("db (former)"));
    rig.sources.resume("db.former").join();
    assertThat(rig.sources.status().join()).hasSize(1);
    catchUp();
  }

  @Test
  void tableThatGetsAChildStopsTheSource() {
    startWithoutAudit(yaml());
    sql("create table child () inherits (videos); insert into child values ('a', 'unseen')");
    rig.expectState("db", "retrying", "other tables inherit");
    sql("insert into videos select * from only child; drop table child");
    expectTitle("a", "unseen");
  }

  @Test
  void serverThatVanishesWhileASlotIsMadeIsNoticed() throws IOException, SQLException {
    try (Relay relay = new Relay(URI.create(server.url(database)).getPort())) {
      rig.node.apply(yaml().replaceFirst(":\\d+/", ":" + relay.port() + "/"));
      String making = " from pg_stat_activity where wait_event = 'transactionid'";
      try (Connection _ = begin("insert into other values (1)")) {
        rig.start();
        Rig.eventually(() -> assertThat(query("select 1" + making)).isNotEmpty());
        relay.silenceOpenConnections();
        sql("select pg_terminate_backend(pid, 10000)" + making);
      }
      catchUp();
    }
  }

  @Test
  void pausedSourceThatHasStoppedSaysWhy() {
    String yaml = yamlWithVerdicts();
    sql("insert into verdicts values ('a', 'banned')");
    startWithoutAudit(yaml);
    sql("truncate verdicts");
    rig.expectState("db", "paused", "1 takedowns");
    sql("alter table videos rename name to title");
    rig.expectState("db", "retrying", "name");
    sql("alter table videos rename title to name");
    rig.expectState("db", "paused", "1 takedowns");
  }

  @Test
  void idleTableThatWasMappedBeforeMayBeReloaded() {
    sql("insert into videos values ('a', 'old')");
    sql(
        "create table idle (like videos including all); create publication freshet_db for all tables");
    startWithoutAudit(yaml());
    rig.stop();
    for (String title : List.of("second", "last")) {
      sql("delete from idle");
      sql("insert into idle values ('a', '" + title + "')");
      sql(
          "alter table videos rename to swap; alter table idle rename to videos; alter table swap rename to idle");
    }
    startStreaming();
    expectTitle("a", "last");
    assertThat(rig.appliedTo("a")).noneMatch(Change::deletes);
  }

  @Test
  void idleTableMayBeReloadedUnderANameThatNoTableHasAnyMore() {
    sql("insert into videos values ('a', 'old'), ('b', 'old')");
    sql("create table next (like videos including all)");
    startWithoutAudit(yaml());
    rig.stop();
    for (String title : List.of("second", "last")) {
      sql("alter table if exists old rename to next");
      sql("delete from next");
      sql("insert into next values ('a', '" + title + "')");
      sql("alter table videos rename to old; alter table next rename to videos");
    }
    startStreaming();
    expectTitle("a", "last");
    assertThat(rig.appliedTo("a")).noneMatch(Change::deletes);
    expectWithdrawn("b");
  }

  @Test
  void rowsThatWereOnlyInAnIdleTwinAreNotStaged() {
    String yaml = yamlWithVerdicts();
    sql("insert into videos values ('a', 'old'); insert into verdicts values ('a', 'banned')");
    startWithoutAudit(yaml);
    rig.stop();
    rig.applied.clear();
    for (String table : List.of("videos", "verdicts")) {
      sql("alter table " + table + " rename to idle");
      sql("insert into idle values ('x', 'draft')");
      sql("delete from idle where id = 'x'");
      sql("alter table idle rename to " + table);
    }
    startStreaming();
    catchUp();
    assertThat(rig.appliedTo("x")).noneMatch(change -> change instanceof Change.Valued);
  }

  @Test
  void statementsOnARenamedTableCountUnderBothNames() {
    sql("insert into videos values ('a', 'old'), ('b', 'old')");
    startWithoutAudit(yaml());
    rig.stop();
    sql("delete from videos where id = 'a'");
    sql("alter table videos rename to clips");
    sql("delete from clips");
    startWithoutAudit(yaml().replace("table: videos", "table: clips"));
    rig.expect("a", "catalog", "deleted");
    rig.expect("b", "catalog", "deleted");
  }

  @Test
  void slotThatAnEarlierReleaseMadeIsDroppedThoughItsSourceNeverRanAgain() throws SQLException {
    startStreaming();
    rig.stop();
    String note =
        "sources/slots/db/" + query("select system_identifier from pg_control_system()").getFirst();
    assertThat(rig.node.metadata().get(note).join()).isPresent();
    rig.node.metadata().delete(note).join();
    sql("drop table videos");
    rig.start().expectState("db", "retrying", "there is no table");
    rig.node.apply(yaml().substring(0, yaml().indexOf("sources:")));
    Rig.eventually(() ->
        assertThat(query("select 1 from pg_replication_slots where database = current_database()"))
            .isEmpty());
  }

  @Test
  void insertWhileTheTableHasNoKeyStillCreatesItsItem() {
    sql("insert into videos values ('a', 'old')");
    startWithoutAudit(yaml());
    sql("delete from videos");
    rig.expect("a", "catalog", "deleted");
    rig.stop();
    sql("alter table videos drop constraint videos_pkey");
    sql("insert into videos values ('a', 'new')");
    sql("alter table videos add primary key (id)");
    rig.start();
    expectTitle("a", "new");
  }

  @Test
  void statementsUnderAPassingNameCount() {
    sql("insert into videos values ('a', 'old'), ('b', 'old')");
    startWithoutAudit(yaml());
    sql(
        """
        begin;
        delete from videos where id = 'a';
        alter table videos rename to offline;
        insert into offline values ('a', 'new');
        delete from offline where id = 'b';
        alter table offline rename to videos;
        commit
        """);
    expectTitle("a", "new");
    rig.expect("b", "catalog", "deleted");
    assertThat(rig.appliedTo("a")).noneMatch(Change::deletes);
  }
}
