package io.freshet.testbed.sources;

import static io.freshet.sources.DeadLetter.Selection.ALL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.model.Change;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that leave a table with no DELETE in the log. */
class PostgresWithdrawalTest extends PostgresFixture {
  private static final String ROWS =
      "insert into videos values ('a', 'old'), ('b', 'old'), ('c', 'old')";

  @Test
  void truncatedTableIsFollowedWithNoOperator() {
    sql(ROWS);
    startWithoutAudit(yaml());
    sql("truncate videos");
    List.of("a", "b", "c").forEach(this::expectWithdrawn);

    sql("insert into videos values ('a', 'new')");
    expectTitle("a", "new");
    rig.expectState("db", "running", "");
    expectWithdrawn("b");
    assertThat(epochOf("a")).as("no snapshot is needed").isEqualTo(1);
    assertThatThrownBy(() -> rig.sources.resume("db").join()).hasMessageContaining("not paused");
  }

  @Test
  void rowsThatTheTruncatingTransactionPutsBackAreNeverHidden() {
    sql(ROWS);
    startWithoutAudit(yaml());
    sql("begin; truncate videos; insert into videos values ('a', 'new'), ('b', 'new'); commit");

    expectWithdrawn("c");
    expectTitle("a", "new");
    assertThat(List.copyOf(rig.applied)).filteredOn(Change.Withdraw.class::isInstance).hasSize(1);
  }

  @Test
  void sweepAfterATruncationSurvivesACrash() {
    sql(ROWS);
    startWithoutAudit(yaml());
    rig.throttle = origin -> origin.bulk();
    sql("truncate videos");
    catchUp();
    rig.expectState("db", "snapshot", "rows that are gone");
    rig.stop();

    rig.throttle = _ -> false;
    startStreaming();
    expectWithdrawn("a");
  }

  @Test
  void replacementTableMayBeLoadedSlowly() {
    sql(ROWS);
    startWithoutAudit(yaml());
    sql("alter table videos rename to old; create table videos (like old including all)");
    List.of("a", "b", "c").forEach(this::expectWithdrawn);

    sql("insert into videos select * from old");
    List.of("a", "b", "c").forEach(id -> expectTitle(id, "old"));
    assertThat(rig.letters("db")).isEmpty();
  }

  @Test
  void takedownThatLosesItsRowStandsUntilTheRowIsBackOrTheUserLiftsIt() {
    String yaml = yamlWithVerdicts();
    sql(ROWS + "; insert into verdicts values ('a', 'banned'), ('b', 'banned'), ('c', 'fine')");
    startWithoutAudit(yaml);

    sql("truncate verdicts");
    rig.expectState("db", "paused", "2 takedowns");
    rig.expect("c", "verdict", "{}");
    rig.expect("a", "verdict", "{'state':'banned'}");
    sql("insert into verdicts values ('a', 'banned'), ('b', 'banned')");
    rig.expectState("db", "running", "");

    sql("begin; truncate verdicts; insert into verdicts values ('a', 'banned'); commit");
    rig.expectState("db", "paused", "1 takedowns, such as that of 'b'");
    loseSlot();
    rig.start().expectState("db", "paused", "1 takedowns");
    rig.expect("b", "verdict", "{'state':'banned'}");
    rig.sources.resume("db").join();
    rig.expect("b", "verdict", "{}");
    rig.expectState("db", "running", "");
    rig.expect("a", "verdict", "{'state':'banned'}");
  }

  @Test
  void lostSlotIsAGapUntilItsSweepHasEnded() throws InterruptedException {
    sql(ROWS);
    startWithoutAudit(yaml());
    assertThat(rig.gaps()).isEmpty();
    loseSlot();
    sql("delete from videos where id = 'a'");
    CompletableFuture<Void> gate = rig.holdBack(Change.Withdraw.class::isInstance);
    rig.start();
    Rig.eventually(() -> assertThat(gate.getNumberOfDependents()).isPositive());

    assertThat(rig.gaps()).hasSize(1);
    gate.complete(null);
    rig.expectState("db", "running", "");
    assertThat(rig.gaps()).isEmpty();
    assertThat(rig.shown("a", "catalog")).isEqualTo("withdrawn");
  }

  @Test
  void itemThatIsDeletedBeforeItsVerdictIsReadHasLostNoTakedown() throws SQLException {
    String yaml = yamlWithVerdicts();
    sql(ROWS + "; insert into verdicts values ('b', 'banned')");
    startWithoutAudit(yaml);
    try (Connection _ = begin("lock table verdicts")) {
      sql("delete from videos where id < 'c'");
      sql("insert into videos values ('a', 'new'), ('b', 'new')");
      sql("delete from videos where id < 'c'");
      catchUp();
      rig.stop();
    }
    startStreaming();
    assertThat(rig.cell("a", "verdict").owed()).isNotNull();

    sql("truncate verdicts");
    rig.expectState("db", "paused", "takedowns");
    assertThat(rig.status("db").detail()).startsWith("1 takedowns, such as that of 'b'");
    sql("insert into verdicts values ('b', 'banned')");
    rig.expectState("db", "running", "");
    sql("insert into videos values ('a', 'last'), ('b', 'last')");
    expectTitle("a", "last");
    rig.expect("a", "verdict", "{}");
    rig.expect("b", "verdict", "{'state':'banned'}");
  }

  @Test
  void deleteThatTheDatabaseLostStandsUntilItsRowIsDeclaredNew() {
    sql(ROWS);
    startWithoutAudit(yaml());
    sql("delete from videos where id < 'c'");
    rig.expect("b", "catalog", "deleted");
    loseSlot();
    sql("insert into videos values ('a', 'back'), ('b', 'back')");
    startStreaming();
    assertThat(rig.letters("db")).hasSize(2);
    assertThat(rig.sources.replay("db", ALL, false).join().remaining()).isEqualTo(2);
    rig.expect("a", "catalog", "deleted");

    sql(
        "update videos set name = 'edited since' where id = 'a'; delete from videos where id = 'b'");
    catchUp();
    assertThat(rig.sources.replay("db", ALL, true).join().remaining()).isZero();
    expectTitle("a", "edited since");
    rig.expect("b", "catalog", "deleted");
    sql("update videos set name = 'followed' where id = 'a'");
    expectTitle("a", "followed");
  }

  @Test
  void deleteOfABanIsReplayedOnceItCountsAsAPardon() {
    sql(
        "create table bans (id text primary key, state text); insert into bans values ('bob', 'banned'), ('eve', 'banned')");
    String ban =
        "  ban: {link: catalog.body, fields: {state: keyword}, hide_when: {state: [banned]}}\n";
    String yaml =
        yaml().replace("body: text", "body: keyword").replace("sources:", ban + "sources:")
            + "      - {table: bans, group: ban}\n";
    rig.close();
    rig = new Rig(yaml, folder);
    startWithoutAudit(yaml);
    sql("delete from bans");
    Rig.eventually(() -> assertThat(rig.letters("db")).hasSize(2));
    assertThat(rig.sources.replay("db", ALL, false).join().remaining()).isEqualTo(2);

    sql("insert into bans values ('eve', 'banned')");
    catchUp();
    rig.stop();
    startWithoutAudit(yaml.replace("ban: {link", "ban: {delete_pardons: true, link"));
    assertThat(rig.sources.replay("db", ALL, false).join().remaining()).isZero();
    rig.expect("bob", "ban", "{}");
    rig.expect("eve", "ban", "{'state':'banned'}");
  }

  @Test
  void veryLargeReloadOfTakedownsLiftsNone() {
    String yaml = yamlWithVerdicts();
    String bans = "insert into verdicts select n, 'banned' from generate_series(1, 25000) n";
    sql(bans);
    startWithoutAudit(yaml);
    rig.applied.clear();
    sql("begin; delete from verdicts; " + bans + "; commit");
    catchUp();

    assertThat(List.copyOf(rig.applied))
        .hasSize(25_001)
        .allMatch(change -> change instanceof Change.Valued put && put.fields().get(0) != null);
  }

  @Test
  void truncationLiftsNoTakedownThatIsADeadLetter() {
    String yaml = yamlWithVerdicts();
    sql(ROWS + "; insert into verdicts values ('a', 'fine')");
    startWithoutAudit(yaml);
    sql("update verdicts set state = repeat('x', 9000)");
    rig.expect("a", "verdict", "pending");
    sql("truncate verdicts");
    rig.expectState("db", "paused", "1 takedowns");
    rig.expect("a", "verdict", "pending");
    rig.sources.resume("db").join();
    rig.expect("a", "verdict", "{}");
    assertThat(rig.cell("a", "verdict").hasRow()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"required: true", "serve_stale: true"})
  void replayGivesANewItemNoRowThatWasGoneBeforeIt(String setting) {
    String yaml = yamlWithVerdicts().replace("hide_when: {state: [banned]}", setting);
    rig.close();
    rig = new Rig(yaml, folder);
    sql("insert into videos values ('a', 'old'), ('b', 'old')");
    startWithoutAudit(yaml);
    sql("delete from videos");
    rig.expect("a", "catalog", "deleted");
    // While this change waits, none after it is acknowledged.
    AtomicBoolean waits = new AtomicBoolean();
    var _ =
        rig.holdBack(change -> change.id().toString().equals("stuck") && !waits.getAndSet(true));
    sql("insert into videos values ('stuck', 'x')");
    Rig.eventually(() -> assertThat(waits).isTrue());
    sql("insert into verdicts values ('a', 'fine'), ('b', 'fine')");
    sql("delete from verdicts where id = 'a'");
    sql("insert into videos values ('a', 'new'), ('b', 'new')");
    expectTitle("a", "new");
    rig.expect("a", "verdict", "pending");
    rig.stop();
    rig.applied.clear();

    startStreaming();
    catchUp();
    rig.expect("b", "verdict", "{'state':'fine'}");
    assertThat(rig.appliedTo("a")).noneMatch(Change.Put.class::isInstance);
  }

  @Test
  void requiredGroupHasNoRowAfterADeleteOrATruncation() {
    String yaml = yamlWithVerdicts().replace("verdict: {", "verdict: {required: true, ");
    sql(ROWS + "; insert into verdicts values ('a', 'fine'), ('b', null)");
    rig.close();
    rig = new Rig(yaml, folder);
    startWithoutAudit(yaml);
    assertThat(rig.cell("b", "verdict").hasRow()).isTrue();
    sql("delete from verdicts where id = 'a'");
    catchUp();
    assertThat(rig.cell("a", "verdict").hasRow()).isFalse();
    sql("truncate verdicts");
    Rig.eventually(() -> assertThat(rig.cell("b", "verdict").hasRow()).isFalse());
  }
}
