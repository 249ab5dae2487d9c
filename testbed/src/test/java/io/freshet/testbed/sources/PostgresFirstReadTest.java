package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An item is not served before the rows that could hide it have been copied. */
class PostgresFirstReadTest extends PostgresFixture {
  private String yamlOfEveryWayToHide() {
    sql(
        """
        create table verdict (id text primary key, state text);
        create table rights (id text primary key, until timestamptz);
        create table credit (id text primary key, creator_id text);
        create table creator (id text primary key, network_id text);
        create table network (id text primary key, banned boolean);
        insert into videos values ('a', 'A');
        insert into verdict values ('a', 'banned'), ('b', 'banned');
        insert into rights values ('a', '2001-01-01');
        insert into credit values ('a', 'c');
        insert into creator values ('c', 'n');
        insert into network values ('n', true)
        """);
    String groups =
        """
          verdict: {fields: {state: keyword}, hide_when: {state: [banned]}}
          rights: {fields: {until: timestamp}}
          credit: {fields: {creator_id: keyword}}
          creator: {link: credit.creator_id, fields: {network_id: keyword}}
          network: {link: creator.network_id, fields: {banned: boolean}, hide_when: {banned: true}}
        serve: {until: rights.until}
        """;
    StringBuilder yaml = new StringBuilder(yaml().replace("sources:", groups + "sources:"));
    for (String table : List.of("verdict", "rights", "credit", "creator", "network")) {
      yaml.append("      - {table: %s, group: %1$s}\n".formatted(table));
    }
    return yaml.toString();
  }

  private CompletableFuture<Void> startUpTo(String group) {
    AtomicBoolean reached = new AtomicBoolean();
    CompletableFuture<Void> gate =
        rig.holdBack(change -> {
          boolean isCopied = change.group() == rig.group(group) && change instanceof Change.Put;
          reached.compareAndSet(false, isCopied);
          return isCopied;
        });
    rig.start();
    Rig.eventually(() -> assertThat(reached).isTrue());
    return gate;
  }

  private void expectNoItemBefore(String group) {
    assertThat(
            List.copyOf(rig.applied).stream()
                .filter(Change.Valued.class::isInstance)
                .map(Change::group)
                .takeWhile(id -> id != rig.group(group)))
        .doesNotContain(rig.group("catalog"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"verdict", "rights", "credit", "creator", "network"})
  void editedAndInsertedItemsWaitForEachTableThatCanHideAlsoAfterARestart(String group)
      throws InterruptedException {
    rig.close();
    rig = new Rig(yamlOfEveryWayToHide(), folder);
    CompletableFuture<Void> gate = startUpTo(group);
    sql("update videos set name = 'edited'");
    awaitSlot();
    rig.stop();
    rig.start();
    sql("insert into videos values ('b', 'inserted'), ('gone', 'G')");
    sql("delete from videos where id = 'gone'");
    awaitSlot();
    assertThat(rig.gaps()).isEmpty();

    gate.complete(null);
    expectTitle("a", "edited");
    expectTitle("b", "inserted");
    expectNoItemBefore(group);
    assertThat(rig.shown("gone", "catalog")).isEqualTo("deleted");
    assertThat(rig.letters("db")).isEmpty();
  }

  @Test
  void itemsWaitForTheTakedownsOfAnotherSource() {
    String other =
        "  other:\n    type: postgres\n    url: \"" + server.url(database) + "\"\n    tables:\n";
    String table = "      - {table: verdicts";
    rig.node.apply(yamlWithVerdicts().replace(table, other + table));
    sql("insert into videos values ('a', 'A'); insert into verdicts values ('a', 'banned')");
    CompletableFuture<Void> gate = startUpTo("verdict");
    Rig.eventually(() ->
        assertThat(rig.status("db").state() + rig.status("db").detail())
            .containsAnyOf("running", "until source other has read verdict"));

    gate.complete(null);
    expectTitle("a", "A");
    expectNoItemBefore("verdict");
  }

  @Test
  void tableThatIsAddedLaterHoldsUpNoChange() throws InterruptedException {
    String yaml = yamlWithVerdicts();
    sql("insert into videos values ('a', 'A'); insert into verdicts values ('z', 'banned')");
    startStreaming();
    rig.stop();
    rig.node.apply(yaml);
    var _ = startUpTo("verdict");
    sql("update videos set name = 'edited'; insert into videos values ('b', 'B')");

    expectTitle("a", "edited");
    expectTitle("b", "B");
    assertThat(rig.gaps()).isEmpty();
    assertThat(rig.sources.wholeAsOfNanos()).isEmpty();
  }
}
