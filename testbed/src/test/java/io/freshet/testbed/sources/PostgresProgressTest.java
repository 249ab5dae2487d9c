package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Gap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * Nothing that happens to one table sets another's copy, sweep, gap or question back, and no new
 * epoch loses anything.
 */
class PostgresProgressTest extends PostgresFixture {

  private String withTrending(String yaml) {
    sql(
        "create table trending (id text primary key, rank int); insert into trending values ('a', 1)");
    return yaml.replace("sources:", "  trending: {fields: {rank: long}}\nsources:")
        + "      - {table: trending, group: trending}\n";
  }

  private CompletableFuture<Void> holdBackSweepOfTrending() {
    return rig.holdBack(
        change -> change instanceof Change.Withdraw && change.group() == rig.group("trending"));
  }

  @Test
  void gapEndsThoughAnotherTablesSweepDoesNot() {
    sql("insert into videos values ('a', 'A'), ('gone', 'G')");
    startWithoutAudit(withTrending(yaml()));
    loseSlot();
    sql("truncate trending; delete from videos where id = 'gone'");
    CompletableFuture<Void> gate = holdBackSweepOfTrending();
    rig.start();

    expectWithdrawn("gone");
    Rig.eventually(
        () -> assertThat(rig.gaps()).map(Gap::group).containsExactly(rig.group("trending")));
    gate.complete(null);
    Rig.eventually(() -> assertThat(rig.gaps()).isEmpty());
    assertThat(rig.shown("a", "trending")).isEqualTo("{}");
  }

  @Test
  void operatorsYesOutlastsAnotherTablesTruncations() {
    String yaml = withTrending(yamlWithVerdicts());
    sql("insert into videos values ('a', 'A'); insert into verdicts values ('a', 'banned')");
    startWithoutAudit(yaml);
    sql("truncate verdicts");
    rig.expectState("db", "paused", "1 takedowns");

    CompletableFuture<Void> gate = holdBackSweepOfTrending();
    sql("truncate trending");
    rig.expectState("db", "snapshot", "");
    rig.sources.resume("db").join();
    sql("truncate trending");
    awaitSlot();
    gate.complete(null);
    rig.expect("a", "verdict", "{}");
    rig.expectState("db", "running", "");
  }

  @Test
  void copyGoesOnWhenAnotherTableStartsAnEpoch() {
    String yaml = withTrending(yaml());
    sql("insert into videos select n, 'T' from generate_series(1000, 1299) n");
    sql("create publication everything for all tables");
    rig.node.apply(
        yaml.replace(
            "type: postgres",
            "type: postgres\n    publication: everything\n    audit_per_second: 0"));

    CompletableFuture<Void> saved = new CompletableFuture<>();
    var _ = rig.holdBack(change -> change.id().toString().equals("1299") && saved.complete(null));
    rig.start();
    saved.join();
    rig.stop();

    sql("truncate trending; delete from videos where id = '1001'");
    sql("update videos set id = '0' where id = '1298'");
    startStreaming();
    assertThat(List.of("1000", "1299")).map(this::epochOf).containsExactly(1L, 2L);
    expectTitle("1000", "T");
    expectTitle("0", "T");
    rig.expect("1001", "catalog", "deleted");
    rig.expect("a", "trending", "{}");
  }

  @Test
  void epochsWithNoRoomToCopyTheirSlotMissNoDelete() {
    sql("insert into videos values ('1', 'A'), ('2', 'B')");
    startWithoutAudit(yaml());
    sql(
        """
        select pg_create_physical_replication_slot('standby' || n) from generate_series(1,
          current_setting('max_replication_slots')::int - (select count(*) from pg_replication_slots)) n
        """);
    try {
      for (String id : List.of("1", "2")) {
        awaitSlot();
        rig.stop();
        sql("delete from videos where id = '%s'".formatted(id));
        sql("alter table videos alter name type varchar(9%s)".formatted(id));
        startStreaming();
        catchUp();
        assertThat(rig.shown(id, "catalog")).isEqualTo("deleted");
      }
    } finally {
      sql(
          "select pg_drop_replication_slot(slot_name) from pg_replication_slots where slot_type = 'physical'");
    }
  }

  @Test
  void sweepReachesARowThatWaitsForADeletedIdsNextItem() {
    startWithoutAudit(withTrending(yaml()));
    sql("insert into videos values ('b', 'B')");
    sql("delete from videos");
    sql("insert into trending values ('b', 2)");
    catchUp();
    assertThat(rig.cell("b", "trending").hasRow()).isTrue();
    loseSlot();
    sql("delete from trending");
    startStreaming();
    assertThat(rig.cell("b", "trending").hasRow()).isFalse();
  }
}
