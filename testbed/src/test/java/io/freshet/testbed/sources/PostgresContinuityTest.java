package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the log passes over in silence, and what status says meanwhile. No audit helps. */
class PostgresContinuityTest extends PostgresFixture {
  @Test
  void diskThatWasPutBackIsNoticedThoughItsLogHasPassedTheOldPosition() throws IOException {
    sql("insert into videos values ('a', 'old'), ('b', 'old')");
    startWithoutAudit(yaml());
    server.kill();
    server.snapshotDisk();
    server.restart();
    sql("update videos set name = 'undone'");
    expectTitle("b", "undone");
    rig.stop();

    server.kill();
    server.restoreDisk();
    server.restart();
    sql("update videos set name = 'new' where id = 'a'; select pg_switch_wal()");
    sql("insert into other values (1)");
    rig.start();

    expectTitle("a", "new");
    expectTitle("b", "old");
  }

  @Test
  void crashOfTheServerCostsNoSnapshot() throws IOException {
    sql("insert into videos values ('a', 'old'), ('b', 'old')");
    startWithoutAudit(yaml());
    sql("update videos set name = 'new' where id = 'a'");
    expectTitle("a", "new");

    server.kill();
    server.restart();
    catchUp();
    rig.expectState("db", "running", "");
    assertThat(epochOf("b")).isEqualTo(1);
  }

  @Test
  void slotThatAnotherProgramMovedCostsASnapshot() {
    sql("insert into videos values ('a', 'old')");
    startWithoutAudit(yaml());
    rig.stop();
    sql("update videos set name = 'skipped'");
    Rig.eventually(
        () -> assertThat(query("select 1 from pg_replication_slots where active")).isEmpty());
    sql(
        "select pg_replication_slot_advance(slot_name, pg_current_wal_lsn())"
            + " from pg_replication_slots where database = current_database()");
    rig.start();

    expectTitle("a", "skipped");
  }

  @Test
  void sourceThatComesBackWithoutItsSlotHasAGapUntilItHasSwept() throws InterruptedException {
    sql("insert into videos values ('a', 'old'), ('b', 'old')");
    startWithoutAudit(yaml());
    rig.node.apply(yaml().substring(0, yaml().indexOf("sources:")));
    Rig.eventually(
        () -> assertThat(rig.node.metadata().get("sources/postgres/db").join()).isEmpty());
    sql("delete from videos where id = 'a'");
    rig.stop();
    rig.node.apply(yaml());

    startWithSnapshotHeld();
    assertThat(rig.gaps()).anyMatch(gap -> gap.closes(rig.node.configuration()));
    releaseSnapshot();
    assertThat(rig.gaps()).isEmpty();
    expectWithdrawn("a");
  }

  @Test
  void publicationThatLeftUpdatesOutForAnInstantIsNoticed() {
    sql("insert into videos values ('a', 'old')");
    startWithoutAudit(yaml());
    sql(
        """
        alter publication freshet_db set (publish = 'insert');
        update videos set name = 'new';
        alter publication freshet_db set (publish = 'insert, update, delete, truncate')
        """);
    expectTitle("a", "new");
  }

  @Test
  void tableThatWasUnloggedForAnInstantIsNoticed() {
    sql("insert into videos values ('a', 'old'); create publication freshet_db for all tables");
    startWithoutAudit(yaml());
    sql(
        "alter table videos set unlogged; update videos set name = 'new'; alter table videos set logged");
    expectTitle("a", "new");
  }

  @Test
  void publicationThatWasDroppedIsMadeAgain() {
    sql("insert into videos values ('a', 'old')");
    startWithoutAudit(yaml());
    sql("drop publication freshet_db; update videos set name = 'new'");
    expectTitle("a", "new");
    catchUp();
  }

  @Test
  void newEpochWaitsForNoStrangersTransactionAndMissesNoStatement() throws SQLException {
    sql("insert into videos values ('a', 'old'), ('b', 'old'), ('c', 'old'), ('d', 'old')");
    startWithoutAudit(yaml());
    sql("delete from videos where id = 'a'");
    rig.expect("a", "catalog", "deleted");
    rig.stop();

    try (Connection _ = begin("insert into other values (1)")) {
      sql("insert into videos values ('a', 'again'); delete from videos where id = 'b'");
      sql("alter table videos alter name type varchar(99)");
      startStreaming();
      sql("update videos set name = 'live' where id = 'c'");

      expectTitle("c", "live");
      expectTitle("a", "again");
      rig.expect("b", "catalog", "deleted");
      assertThat(epochOf("d")).isEqualTo(2);
      assertThat(rig.letters("db")).isEmpty();
    }
    assertThat(query("select 1 from pg_replication_slots where database = current_database()"))
        .hasSize(1);
  }

  @Test
  void changesFromBeforeANewColumnReachTheFieldThatMapsIt() {
    sql("insert into videos values ('a', 'old')");
    startWithoutAudit(yaml());
    rig.stop();
    sql("update videos set name = 'new'");
    sql("alter table videos add genre text default 'film'");
    startWithoutAudit(yaml().replace("body: text}", "body: text, genre: keyword}"));

    rig.expect("a", "catalog", "{'title':'new','genre':'film'}");
    assertThat(rig.letters("db")).isEmpty();
    assertThat(List.copyOf(rig.applied)).noneMatch(Change.Withdraw.class::isInstance);
  }

  @Test
  void sourceWhoseStreamStandsStillIsBehind() throws Exception {
    startWithoutAudit(yaml());
    // Staging then neither answers a write nor refuses it.
    synchronized (rig.staging) {
      sql("insert into videos values ('a', 'held up')");
      rig.expectState("db", "behind", "may not be staged yet");
    }
    rig.expectState("db", "running", "");
    expectTitle("a", "held up");
  }
}
