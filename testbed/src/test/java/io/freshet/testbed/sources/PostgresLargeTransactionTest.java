package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What is committed while a large transaction is still being staged. */
class PostgresLargeTransactionTest extends PostgresFixture {
  @Test
  void takedownsAndDeletesAreAnnouncedAheadOfIt() {
    String yaml = yamlWithVerdicts();
    sql(
        "insert into videos values ('bad', 'old'), ('gone', 'old'), ('again', 'old'), ('fine', 'old')");
    sql("insert into videos values ('moved', 'old')");
    sql("insert into verdicts values ('bad', 'fine'), ('fine', 'fine')");
    startWithoutAudit(yaml);
    CompletableFuture<Void> gate = rig.holdBack(change -> change.id().toString().startsWith("big"));
    sql(
        """
        begin;
        insert into videos select 'big' || n, 'new' from generate_series(1, 60000) n;
        update videos set name = 'new' where id in ('bad', 'gone');
        update verdicts set state = 'still fine' where id = 'bad';
        commit
        """);
    sql(
        "begin; delete from videos where id = 'again'; insert into videos values ('again', 'new'); commit");
    sql("update verdicts set state = 'good' where id = 'fine'");
    sql("update videos set id = 'elsewhere' where id = 'moved'");
    sql("update verdicts set state = 'banned' where id = 'bad'");
    sql("delete from videos where id = 'gone'");

    rig.expect("bad", "verdict", "pending");
    rig.expect("gone", "catalog", "pending");
    assertThat(rig.shown("moved", "catalog")).isEqualTo("pending");
    assertThat(rig.shown("again", "catalog")).isEqualTo("{'title':'old'}");
    assertThat(rig.shown("fine", "verdict")).isEqualTo("{'state':'fine'}");

    gate.complete(null);
    rig.expect("bad", "verdict", "{'state':'banned'}");
    rig.expect("gone", "catalog", "deleted");
    rig.expect("fine", "verdict", "{'state':'good'}");
    rig.expect("moved", "catalog", "deleted");
    expectTitle("elsewhere", "old");
    expectTitle("bad", "new");
    expectTitle("again", "new");
    Rig.eventually(() ->
        assertThat(query("select 1 from pg_replication_slots where database = current_database()"))
            .hasSize(1));
    assertThat(rig.letters("db")).isEmpty();
  }

  @Test
  void takedownWhoseDeleteWaitsBehindItIsNotCalledLost() throws InterruptedException {
    String yaml = yamlWithVerdicts();
    sql("insert into videos values ('a', 'old'); insert into verdicts values ('a', 'fine')");
    startWithoutAudit(yaml);
    CompletableFuture<Void> gate = rig.holdBack(change -> change.id().toString().startsWith("big"));
    sql(
        """
        begin; insert into videos select 'big' || n, 'new' from generate_series(1, 60000) n; commit;
        begin; update verdicts set state = 'banned'; commit;
        begin; delete from verdicts; commit
        """);
    rig.expect("a", "verdict", "pending");
    // A younger debt's failure is not reported.
    Thread.sleep(1500);

    gate.complete(null);
    catchUp();
    for (int look = 0; look < 10; look++) {
      assertThat(rig.status("db").detail()).doesNotContain("gone without a DELETE");
      Thread.sleep(100);
    }
    assertThat(rig.cell("a", "verdict").owed()).isNull();
  }

  @Test
  void blockIsAnnouncedThoughAHarmlessChildOfItsItemFollowsIt() {
    sql("create table blocks (n serial primary key, id text, region text)");
    String group = "  blocks: {fields: {region: keyword}, hide_when: {region: [world]}}\n";
    startWithoutAudit(
        yaml().replace("sources:", group + "sources:")
            + "      - {table: blocks, group: blocks, many: true}\n");
    CompletableFuture<Void> gate = rig.holdBack(change -> change.id().toString().startsWith("big"));
    sql("insert into videos select 'big' || n, 'new' from generate_series(1, 60000) n");
    sql("insert into blocks (id, region) values ('a', 'world'), ('a', 'DE')");

    rig.expect("a", "blocks", "pending");
    gate.complete(null);
    rig.expect("a", "blocks", "{'region':['world','DE']}");
  }
}
