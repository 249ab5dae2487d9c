package io.freshet.testbed.sources;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.sources.audit.AuditStatus;
import io.freshet.sources.audit.Check;
import io.freshet.sources.audit.SourceAudits;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PostgresAuditTest extends PostgresFixture {
  private static final String ROWS =
      "insert into videos select 'v' || n, 'title ' || n from generate_series(1, 300) n";

  private void start(int auditPerSecond) {
    rig.close();
    rig = new Rig(yaml() + "    audit_per_second: " + auditPerSecond, folder.resolve("audited"));
    startStreaming();
  }

  private List<String> auditOnce() {
    List<String> missed = new ArrayList<>();
    String cursor = null;
    do {
      SourceAudits.Answer page = rig.sources.audit(cursor).join();
      assertThat(page.problem()).isNull();
      page.missed().stream().map(Check.Missed::id).forEach(missed::add);
      cursor = page.cursor();
    } while (cursor != null);
    return missed;
  }

  private AuditStatus progress() {
    return rig.sources.audits().join().getFirst();
  }

  @Test
  void rowsChangedAddedAndDeletedWithNoEventAreRepairedInTheBackground() {
    sql(ROWS);
    start(5000);
    withNoEvent(
        """
        update videos set name = 'changed' where id = 'v1';
        update videos set name = null where id = 'v2';
        delete from videos where id = 'v3';
        insert into videos values ('new', 'added')\
        """);

    expectTitle("v1", "changed");
    rig.expect("v2", "catalog", "{}");
    expectWithdrawn("v3");
    expectTitle("new", "added");
    Rig.eventually(() -> assertThat(progress().repaired()).isEqualTo(4));

    sql("update videos set name = 'later' where id = 'v1'");
    expectTitle("v1", "later");
    long passes = progress().passes();
    rig.stop();
    rig.start();
    assertThat(progress().passes()).isGreaterThanOrEqualTo(passes);
    Rig.eventually(() -> assertThat(progress().passes()).isGreaterThan(passes + 1));
    assertThat(progress().repaired()).isEqualTo(4);
  }

  @Test
  void rateFollowsTheSizeOfTheTable() {
    sql(ROWS);
    // At 20 values a second, ten passes would take over five minutes.
    sql(
        "alter table videos set (autovacuum_enabled = off); update pg_class set reltuples = 9e8 where relname = 'videos'");
    startStreaming();

    Rig.eventually(() -> assertThat(progress().passes()).isGreaterThan(10));
    assertThat(progress().repaired()).isZero();
  }

  @Test
  void changesThatAreOnTheirWayAreNotTakenForDamage() throws Exception {
    sql(ROWS);
    start(0);
    rig.throttle = origin -> origin.source().equals("db");
    sql(
        "update videos set name = 'held' where id = 'v1'; delete from videos where id = 'v2'; insert into videos values ('new', 'x')");
    CompletableFuture<List<String>> audit = CompletableFuture.supplyAsync(this::auditOnce);
    CompletableFuture<?> writes =
        CompletableFuture.runAsync(() -> {
          for (int round = 0; !audit.isDone(); round++) {
            sql(
                "update videos set name = 'round %d' where id like 'v%%%d'"
                    .formatted(round, round % 10));
            rig.throttle = round < 50 ? rig.throttle : _ -> false;
          }
        });

    assertThat(audit.get()).isEmpty();
    writes.get();
    catchUp();
    assertThat(auditOnce()).isEmpty();
  }

  @Test
  void aWriteThatRacesARepairWins() throws Exception {
    sql(ROWS);
    start(0);
    withNoEvent("update videos set name = 'unsent' where id = 'v1'");
    rig.throttle = origin -> origin.source().equals("audit");
    CompletableFuture<List<String>> audit = CompletableFuture.supplyAsync(this::auditOnce);
    Rig.eventually(() -> assertThat(rig.throttledBatches).hasPositiveValue());
    sql("update videos set name = 'newer' where id = 'v1'");
    expectTitle("v1", "newer");

    rig.throttle = _ -> false;
    assertThat(audit.get()).containsExactly("v1");
    assertThat(rig.shown("v1", "catalog")).isEqualTo("{'title':'newer'}");
  }

  @Test
  void aCommitThatIsInTheLogButDoesNotShowYetIsNotUndone() throws Exception {
    sql(ROWS);
    start(0);
    sql("alter database " + database + " set synchronous_commit = local");
    server.execute("postgres", "alter system set synchronous_standby_names = 'absent'");
    try {
      server.execute("postgres", "select pg_reload_conf()");
      Rig.eventually(
          () -> assertThat(query("show synchronous_standby_names")).containsExactly("absent"));
      // The checkpointer tells the other processes, a moment after it has read the setting.
      sql("checkpoint");
      var _ =
          CompletableFuture.runAsync(() ->
              sql(
                  "set synchronous_commit = on; insert into videos values ('waiting', 'new'); update videos set name = 'new' where id = 'v1'"));
      expectTitle("v1", "new");
      assertThat(query("select name from videos where id = 'v1'")).containsExactly("title 1");

      SourceAudits.Answer page = rig.sources.audit(null).join();
      while (page.problem() == null) {
        page = rig.sources.audit(requireNonNull(page.cursor())).join();
      }
      assertThat(page.problem()).contains("has not ended");
    } finally {
      server.execute("postgres", "alter system reset synchronous_standby_names");
      server.execute("postgres", "select pg_reload_conf()");
    }
    assertThat(auditOnce()).isEmpty();
    assertThat(rig.shown("v1", "catalog")).isEqualTo("{'title':'new'}");
    assertThat(rig.shown("waiting", "catalog")).isEqualTo("{'title':'new'}");
  }

  @Test
  void aRowThatDoesNotFitCountsAsNotChecked() {
    start(0);
    sql("insert into videos values ('a', 'too long', repeat('x', 1500000))");
    rig.expect("a", "catalog", "pending");
    SourceAudits.Answer page = rig.sources.audit(null).join();
    while (page.unchecked() == 0 && page.cursor() != null) {
      page = rig.sources.audit(page.cursor()).join();
    }
    assertThat(page.unchecked()).isEqualTo(1);
    assertThat(page.problem()).contains("do not fit");
  }

  @Test
  void anItemThatTheAuditWithdrewIsServedOnceItsRowIsBack() {
    sql(ROWS);
    start(0);
    withNoEvent("delete from videos where id = 'v1'");
    assertThat(auditOnce()).containsExactly("v1");
    expectWithdrawn("v1");
    assertThat(auditOnce()).isEmpty();

    withNoEvent("insert into videos values ('v1', 'title 1')");
    assertThat(auditOnce()).containsExactly("v1");
    expectTitle("v1", "title 1");
  }

  @Test
  void aTableThatLostMostOfItsRowsIsCopiedAgainAndNothingIsDeleted() {
    sql(ROWS);
    start(20);
    withNoEvent("delete from videos where id <> 'v1'");

    for (int n = 2; n <= 300; n++) {
      expectWithdrawn("v" + n);
    }
    Rig.eventually(() -> assertThat(epochOf("v1")).isEqualTo(2));
    assertThat(List.copyOf(rig.applied)).noneMatch(change -> change instanceof Change.Delete);
  }
}
