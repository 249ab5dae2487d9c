package io.freshet.testbed.sources;

import static io.freshet.sources.DeadLetter.Selection.ALL;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.model.Change;
import io.freshet.model.Version;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PostgresStreamTest extends PostgresFixture {
  @Test
  void versionsOfInterleavedTransactionsFollowCommitOrder() throws SQLException {
    startStreaming();
    try (Connection slow = begin("insert into videos values ('slow', 'written first')")) {
      sql("insert into videos values ('quick', 'committed first')");
      expectTitle("quick", "committed first");
      assertThat(rig.shown("slow", "catalog")).isEqualTo("absent");
      slow.createStatement().execute("update videos set name = 'last' where id = 'quick'");
      slow.commit();
    }
    expectTitle("slow", "written first");
    expectTitle("quick", "last");
    Version firstCommit = ((Change.Valued) rig.appliedTo("quick").getFirst()).version();
    assertThat(rig.cell("slow", "catalog").version()).isGreaterThan(firstCommit);
  }

  @Test
  void lastOfSeveralChangesInOneTransactionWinsAndRollbacksNeverShow() {
    startStreaming();
    sql(
        """
        begin;
        insert into videos values ('a', 'one');
        update videos set name = 'two';
        update videos set name = 'three';
        savepoint s;
        update videos set name = 'undone';
        rollback to s;
        commit;
        begin; insert into videos values ('never', 'x'); rollback
        """);
    catchUp();
    expectTitle("a", "three");
    assertThat(rig.shown("never", "catalog")).isEqualTo("absent");
  }

  @Test
  void deleteAndInsertInOneTransactionIsAnUpdate() {
    sql("insert into videos values ('a', 'old'), ('b', 'old')");
    startStreaming();
    sql("begin; delete from videos; insert into videos values ('a', 'new'); commit");
    expectTitle("a", "new");
    rig.expect("b", "catalog", "deleted");
  }

  @Test
  void insertOrChangeOfKeyUnderADeletedIdStartsANewItem() {
    sql(
        "insert into videos values ('a', 'old', null), ('b', 'old', null), ('c', 'long', '"
            + LONG_TEXT
            + "')");
    startStreaming();
    sql("delete from videos where id = 'a'; update videos set id = upper(id) where id > 'a'");
    rig.expect("a", "catalog", "deleted");
    rig.expect("c", "catalog", "deleted");

    sql(
        "insert into videos values ('a', 'again'); update videos set name = 'edited' where id = 'a'");
    sql("update videos set id = lower(id)");
    expectTitle("a", "edited");
    expectTitle("b", "old");
    expectLongRow("c", "long");
    assertThat(rig.letters("db")).isEmpty();
  }

  @Test
  void unusableInsertUnderADeletedIdIsServedOnceItIsCorrected() {
    sql("insert into videos values ('a', 'old')");
    startStreaming();
    sql("delete from videos");
    sql("insert into videos values ('a', 'again', repeat('y', 1100000))");
    rig.expect("a", "catalog", "pending");
    sql("update videos set body = null");
    expectTitle("a", "again");
  }

  @Test
  void veryLargeTransactionArrivesInBoundedBatchesEvenIfItReloadsTheTable() {
    sql("insert into videos select n, 'old' from generate_series(1, 50000) n");
    startStreaming();
    sql(
        """
        begin;
        delete from videos;
        insert into videos select n, 'new' from generate_series(1, 150000) n where n % 1000 > 0;
        commit
        """);
    catchUp();
    for (int n = 1; n <= 150_000; n++) {
      String expected = n % 1000 > 0 ? "{'title':'new'}" : n <= 50_000 ? "deleted" : "absent";
      if (!rig.shown("" + n, "catalog").equals(expected)) {
        rig.expect("" + n, "catalog", expected);
      }
    }
    assertThat(List.copyOf(rig.applied))
        .as("nothing but the rows that stayed away was ever hidden")
        .filteredOn(change -> !(change instanceof Change.Valued))
        .hasSize(50);
    assertThat(rig.largestBatch).hasValueLessThanOrEqualTo(4000);
  }

  @Test
  void unchangedToastValueIsKeptAndNullClearsIt() {
    sql("insert into videos values ('a', 'one', '" + LONG_TEXT + "')");
    startStreaming();
    sql("update videos set name = 'two'");
    expectLongRow("a", "two");
    assertThat(rig.appliedTo("a").getLast()).isInstanceOf(Change.Amend.class);
    sql("update videos set body = null");
    expectTitle("a", "two");
  }

  @Test
  void toastValueWrittenEarlierInTheSameBatchIsTheOneKept() {
    sql("insert into videos values ('a', 'one', repeat('o', 9000))");
    startStreaming();
    sql(
        "begin; update videos set body = '"
            + LONG_TEXT
            + "'; update videos set name = 'two'; commit");
    expectLongRow("a", "two");
  }

  @Test
  void changedPrimaryKeyMovesTheItemWithItsToastValue() {
    sql("insert into videos values ('a', 'one', '" + LONG_TEXT + "')");
    startStreaming();
    sql("update videos set id = 'b'");
    rig.expect("a", "catalog", "deleted");
    expectLongRow("b", "one");
  }

  @Test
  void rowIsNotReadAgainBeforeItsCommitShows() throws Exception {
    sql("insert into videos values ('a', 'one', '" + LONG_TEXT + "')");
    startStreaming();
    withSilentStandby(() -> {
      Thread.startVirtualThread(() -> sql("update videos set id = 'b'"));
      rig.expectState("db", "retrying", "does not show yet");
      assertThat(rig.shown("b", "catalog")).isEqualTo("pending");
    });
    expectLongRow("b", "one");
  }

  @Test
  void absentColumnIsAnErrorAndNotANull() {
    sql("insert into videos values ('a', 'one', 'text')");
    startStreaming();
    sql("begin; alter table videos drop body; update videos set name = 'two'; commit");
    rig.expectState("db", "retrying", "column 'body'");
    assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'one','body':'text'}");
    sql("alter table videos add body text default 'back'");
    rig.expect("a", "catalog", "{'title':'two','body':'back'}");
  }

  @Test
  void slotAdvancesWhileTheMappedTablesAreIdle() throws SQLException {
    startStreaming();
    sql("insert into other select generate_series(1, 10000)");
    String written = query("select pg_current_wal_lsn()").getFirst();
    Rig.eventually(() -> assertThat(confirmedPast(written)).isTrue());
  }

  @Test
  void changeThatStagingHasNotAcknowledgedSurvivesACrash() throws Exception {
    startStreaming();
    rig.throttle = _ -> true;
    sql("insert into videos values ('a', 'unacknowledged')");
    String written = query("select pg_current_wal_lsn()").getFirst();
    Rig.eventually(() -> assertThat(rig.throttledBatches).hasValueGreaterThan(20));
    rig.stop();
    assertThat(confirmedPast(written)).isFalse();
    rig.throttle = _ -> false;
    startStreaming();
    expectTitle("a", "unacknowledged");
    assertThat(rig.cell("a", "catalog").version().part(0)).as("the epoch").isEqualTo(1);
  }

  @Test
  void batchThatALaterOnePassesHoldsTheSlotBack() throws Exception {
    startWithoutAudit(yaml());
    AtomicBoolean waits = new AtomicBoolean();
    CompletableFuture<Void> gate =
        rig.holdBack(change -> {
          boolean isSlow = change.id().toString().equals("slow");
          waits.compareAndSet(false, isSlow);
          return isSlow;
        });
    sql("insert into videos values ('slow', 'passed')");
    Rig.eventually(() -> assertThat(waits).isTrue());
    CompletableFuture<Void> caughtUp =
        CompletableFuture.runAsync(this::catchUp, Thread::startVirtualThread);
    Rig.eventually(() -> assertThat(List.copyOf(rig.applied)).as("the marker").hasSize(1));

    assertThatThrownBy(() -> caughtUp.get(3, SECONDS)).isInstanceOf(TimeoutException.class);
    gate.complete(null);
    caughtUp.get();
    assertThat(rig.shown("slow", "catalog")).isEqualTo("{'title':'passed'}");
  }

  @Test
  void twoCopiesAtOnceDoNoHarm() {
    sql("insert into videos select n, '0', '" + LONG_TEXT + "' from generate_series(1, 20) n");
    startStreaming();
    rig.start();
    for (int round = 1; round <= 50; round++) {
      sql("update videos set name = '" + round + "'");
    }
    rig.stop();
    for (int n = 1; n <= 20; n++) {
      expectLongRow("" + n, "50");
    }
  }

  @Test
  void unusableRowIsWithheldAndKeptUntilItIsCorrected() {
    sql("insert into videos values ('a', 'good')");
    startStreaming();
    sql("update videos set body = repeat('y', 1100000)");
    catchUp();
    assertThat(rig.shown("a", "catalog")).isEqualTo("pending");
    Rig.eventually(() -> assertThat(rig.status("db").deadLetters()).isEqualTo(1));
    assertThat(rig.letters("db").getFirst().reason()).contains("body: text may have at most");
    assertThat(rig.sources.replay("db", ALL).join().remaining()).isEqualTo(1);
    sql("update videos set body = null");
    expectTitle("a", "good");
    assertThat(rig.sources.replay("db", ALL).join().replayed()).isEqualTo(1);
  }

  @Test
  void snapshotAndStreamReadEveryTypeAlike() {
    String row =
        """
        'it''s "é"', array['a b', 'q"\\', null, 'NULL', ''], 12.00, 1.5e-3, true,
        '2026-03-01 10:30:00.5+01', '{0.5,-1}', '{"n": 1.10}', '["x"]'
        """;
    sql(
        """
        create table "Odd Name" ("Key" uuid primary key, t text, k text[], l numeric, d float8,
          b boolean, at timestamptz, v real[], j jsonb, jk json);
        insert into "Odd Name" values ('00000000-0000-0000-0000-000000000001', %s)
        """
            .formatted(row));
    rig.node.apply(
        yaml()
                .replace(
                    "sources:",
                    "  all:\n    fields: {t: text, k: keyword, l: long, d: double, b: boolean,"
                        + " at: timestamp, v: vector, j: json, jk: keyword}\nsources:")
            + "      - {table: '\"Odd Name\"', group: all, id: Key}\n");
    startStreaming();
    sql("insert into \"Odd Name\" values ('00000000-0000-0000-0000-000000000002', " + row + ")");
    String expected =
        "{'t':'it's \\'é\\'','k':['a b','q\\'\\\\','NULL',''],'l':12,'d':0.0015,'b':true,"
            + "'at':'2026-03-01T09:30:00.500Z','v':[0.5,-1.0],'j':{'n':1.10},'jk':['x']}";
    rig.expect("00000000-0000-0000-0000-000000000001", "all", expected);
    rig.expect("00000000-0000-0000-0000-000000000002", "all", expected);
    sql("delete from \"Odd Name\"");
    rig.expect("00000000-0000-0000-0000-000000000001", "all", "{}");
  }

  @Test
  void numbersKeepEveryDigitWhateverTheServerIsSetToPrint() {
    sql(
        "alter database "
            + database
            + " set extra_float_digits = -5;"
            + "create table scores (id text primary key, score float8); insert into scores values ('a', 1 / 3::float8)");
    rig.node.apply(
        yaml().replace("groups:", "groups:\n  score: {fields: {score: double}}")
            + "      - {table: scores, group: score}\n");
    startStreaming();
    sql("insert into scores values ('b', 1 / 3::float8)");

    rig.expect("a", "score", "{'score':0.3333333333333333}");
    rig.expect("b", "score", "{'score':0.3333333333333333}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void failoverToAStandbyEndsWithWhatTheStandbyHolds(boolean connectorRuns) throws IOException {
    try (PostgresServer primary = PostgresServer.start("fsync=off")) {
      primary.execute(
          "postgres",
          "create table videos (id text primary key, name text, body text);"
              + "insert into videos values ('a', 'old'), ('b', 'old'), ('c', 'old')");
      try (PostgresServer standby = primary.startReplica(Duration.ZERO)) {
        String second = standby.url("postgres").replaceFirst(".*@", ",");
        String both =
            primary.url("postgres").replaceFirst("/postgres$", second)
                + "?targetServerType=primary";
        rig.node.apply(yaml().replace(server.url(database), both));
        startStreaming();
        standby.kill();
        primary.execute("postgres", "update videos set name = 'never replicated' where id = 'a'");
        expectTitle("a", "never replicated");

        if (!connectorRuns) {
          rig.stop();
        }
        primary.kill();
        standby.restart();
        standby.execute("postgres", "select pg_promote()");
        standby.execute("postgres", "delete from videos where id = 'b'");
        if (!connectorRuns) {
          rig.start();
        }

        expectTitle("a", "old");
        if (connectorRuns) {
          // It may have made its new slot in time to read the DELETE.
          Rig.eventually(() -> assertThat(rig.shown("b", "catalog")).isIn("deleted", "withdrawn"));
        } else {
          expectWithdrawn("b");
        }
        standby.execute("postgres", "insert into videos values ('b', 'again')");
        expectTitle("b", "again");
      }
    }
  }

  private boolean confirmedPast(String position) throws SQLException {
    return query(
            "select confirmed_flush_lsn >= '%s' from pg_replication_slots where database = current_database()"
                .formatted(position))
        .contains("t");
  }
}
