package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** What is committed behind edits for which staging has no room. */
class PostgresThrottledTest extends PostgresFixture {
  private static final String SLOT =
      "select confirmed_flush_lsn from pg_replication_slots where database = current_database() and not temporary";

  @Test
  void takedownsAndDeletesPassButNoPardonAndNoCheckpoint() throws Exception {
    String yaml = yamlWithVerdicts();
    sql(
        "insert into videos values ('hot', 'old'), ('bad', 'old'), ('gone', 'old'), ('pardoned', 'old')");
    sql("insert into verdicts values ('bad', 'fine'), ('pardoned', 'banned')");
    startWithoutAudit(yaml);
    catchUp();
    rig.lacksRoom = change -> change.id().toString().startsWith("hot");
    sql("update videos set name = 'new' where id = 'hot'");
    String refused = query("select pg_current_wal_insert_lsn()").getFirst();
    sql("insert into videos select 'hot' || n, 'new' from generate_series(1, 40000) n");
    sql("update verdicts set state = 'fine' where id = 'pardoned'");
    sql("update verdicts set state = 'banned' where id = 'bad'");
    sql("delete from videos where id = 'gone'");

    Rig.eventually(() -> assertThat(rig.isServed("bad")).isFalse());
    rig.expect("gone", "catalog", "pending");
    assertThat(rig.isServed("pardoned")).isFalse();
    assertThat(query("select (" + SLOT + ") < '" + refused + "'")).containsExactly("t");

    rig.lacksRoom = _ -> false;
    catchUp();
    expectTitle("hot", "new");
    expectTitle("hot40000", "new");
    rig.expect("bad", "verdict", "{'state':'banned'}");
    rig.expect("gone", "catalog", "deleted");
    assertThat(rig.isServed("pardoned")).isTrue();
    assertThat(rig.letters("db")).isEmpty();
  }
}
