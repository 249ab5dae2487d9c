package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A row whose changes lack a value is served even if it never rests. */
class PostgresHotRowTest extends PostgresFixture {
  private static final String NEXT = "update videos set name = (name::int + 1)::text; commit";
  private static final String NEXT_IN_A_SAVEPOINT = "savepoint s; " + NEXT;

  @ParameterizedTest
  @ValueSource(strings = {NEXT, NEXT_IN_A_SAVEPOINT})
  void largeValueDuringASnapshot(String update) throws Exception {
    sql("insert into videos values ('a', '0', '" + LONG_TEXT + "')");
    startWithSnapshotHeld();
    whileRepeating(update, this::expectServedThroughout);
    expectLongRow("a", query("select name from videos").getFirst());
  }

  @Test
  void largeValueOfARowThatCameToBeOwed() throws Exception {
    sql("insert into videos values ('a', '0', '" + LONG_TEXT + "')");
    startWithoutAudit(yaml());
    sql("update videos set body = repeat('x', 1500000)");
    rig.expect("a", "catalog", "pending");
    withNoEvent("update videos set body = '" + LONG_TEXT + "'");
    rig.stop();
    whileRepeating(
        NEXT,
        () -> {
          rig.start();
          expectServedThroughout();
        });
    expectLongRow("a", query("select name from videos").getFirst());
  }

  @Test
  void generatedValueIsThatOfItsOwnRow() throws Exception {
    sql("alter table videos add slug text generated always as ('s' || name) stored");
    sql("insert into videos values ('a', '0')");
    startWithoutAudit(yaml().replace("body: text}", "body: text, slug: keyword}"));
    whileRepeating(NEXT, this::expectServedThroughout);
    List<Object[]> rows = wholeRows();
    assertThat(rows).allSatisfy(row -> assertThat(row[2]).asString().contains("s" + row[0]));
    assertThat(rows.stream().map(row -> Integer.parseInt((String) row[0]))).isSorted();
  }

  @Test
  void deleteAndOtherGroupsKeepTheirPlaceBehindARowThatWaits() {
    String yaml = yamlWithVerdicts();
    sql("alter table videos add slug text generated always as (lower(name)) stored");
    sql("insert into videos values ('a', 'Bad'), ('b', 'Old')");
    sql("insert into verdicts values ('a', 'banned')");
    startWithoutAudit(yaml.replace("body: text}", "body: text, slug: keyword}"));
    rig.stop();
    rig.applied.clear();
    sql("update videos set name = 'Mended'");
    sql("update verdicts set state = 'fine'");
    sql("delete from videos where id = 'b'");
    sql("insert into videos values ('b', 'New')");
    sql("update videos set name = 'Last'");
    rig.start();
    rig.expect("a", "verdict", "{'state':'fine'}");
    rig.expect("a", "catalog", "{'title':'Last','slug':'last'}");
    rig.expect("b", "catalog", "{'title':'Last','slug':'last'}");
    assertThat(rig.appliedTo("a").getFirst().group()).isEqualTo(rig.group("catalog"));
    assertThat(rig.appliedTo("b")).anyMatch(Change::deletes);
    assertThat(rig.letters("db")).isEmpty();
  }

  private void stopWithAGeneratedVerdict() {
    String yaml = yamlWithVerdicts();
    sql(
        """
        alter table verdicts drop state, add ruling text;
        alter table verdicts add state text generated always as (lower(ruling)) stored;
        insert into videos values ('a', 'old'), ('b', 'old'); insert into verdicts values ('a', 'Fine')
        """);
    startWithoutAudit(yaml);
    rig.stop();
    rig.applied.clear();
  }

  @Test
  void takedownDoesNotTakeItsGeneratedVerdictFromALaterRelease() {
    stopWithAGeneratedVerdict();
    sql("update verdicts set ruling = 'Banned'");
    sql("update videos set name = 'secret' where id = 'a'");
    sql("update videos set name = 'mended' where id = 'a'");
    sql("begin; savepoint s; update verdicts set ruling = 'Good'; commit");
    Set<String> served = rig.watchServed("catalog");
    rig.start();
    catchUp();

    rig.expect("a", "verdict", "{'state':'good'}");
    assertThat(served).isNotEmpty().noneMatch(shown -> shown.contains("secret"));
  }

  @Test
  void takedownThatOutgrowsItsWaitDoesNotTakeALaterVerdict() {
    stopWithAGeneratedVerdict();
    sql("update verdicts set ruling = 'Banned'");
    for (int i = 0; i < 10; i++) {
      sql("update videos set body = repeat('" + i + "', 500000) where id = 'a'");
    }
    sql("update videos set name = 'mended', body = null where id = 'a'");
    sql("update verdicts set ruling = 'Good'");
    Set<String> served = rig.watchServed("catalog");
    rig.start();
    catchUp();

    rig.expect("a", "verdict", "{'state':'good'}");
    assertThat(served).isNotEmpty().noneMatch(shown -> shown.contains("body"));
  }

  @Test
  void editDoesNotTakeGeneratedTextFromUnderALaterTakedown() {
    String yaml = yamlWithVerdicts();
    sql("alter table videos add doc text, add slug text generated always as (lower(doc)) stored");
    sql("insert into videos (id, name, doc) values ('a', 'same', 'First')");
    startWithoutAudit(yaml.replace("body: text}", "body: text, slug: keyword}"));
    rig.stop();
    rig.applied.clear();
    sql("update videos set doc = 'Second'");
    sql("insert into verdicts values ('a', 'banned')");
    sql("update videos set doc = 'Secret'");
    Set<String> served = rig.watchServed("catalog");
    rig.start();
    catchUp();

    rig.expect("a", "catalog", "{'title':'same','slug':'secret'}");
    assertThat(served).isNotEmpty().noneMatch(shown -> shown.contains("secret"));
  }

  @Test
  void editDoesNotGoAheadOfItsTransactionsTakedownThatWaits() {
    stopWithAGeneratedVerdict();
    sql("update verdicts set ruling = 'Banned'; update videos set name = 'secret' where id = 'a'");
    sql("update videos set name = 'new' where id = 'b'");
    sql("update verdicts set ruling = 'BANNED'");
    Set<String> served = rig.watchServed("catalog");
    rig.start();
    catchUp();

    expectTitle("a", "secret");
    rig.expect("a", "verdict", "{'state':'banned'}");
    assertThat(served).isNotEmpty().noneMatch(shown -> shown.contains("secret"));
  }

  @Test
  void releaseWaitsWithTheRowThatItsTransactionMended() {
    String yaml = yamlWithVerdicts();
    sql("alter table videos add slug text generated always as (lower(name)) stored");
    sql("insert into videos values ('a', 'Secret')");
    sql("insert into verdicts values ('a', 'banned'), ('b', 'fine')");
    // Either row may release the item, so they keep the order of their statements.
    rig.close();
    yaml =
        yaml.replace(
            "body: text}", "body: keyword, slug: keyword}\n    hide_when: {body: [draft]}");
    rig = new Rig(yaml, folder);
    startWithoutAudit(yaml);
    rig.stop();
    rig.applied.clear();
    sql("delete from verdicts where id = 'a'; update videos set name = 'Mended'");
    sql("update verdicts set state = 'good'");
    sql("update videos set name = 'Last'");
    rig.start();
    awaitSlot();

    rig.expect("a", "catalog", "{'title':'Last','slug':'last'}");
    List<String> ids = List.copyOf(rig.applied).stream().map(each -> each.id().toString()).toList();
    assertThat(ids).contains("b");
    assertThat(ids.get(ids.indexOf("a") + 1)).isEqualTo("a");
  }

  /** It shows twenty values, and is pending at no look between them. */
  private void expectServedThroughout() {
    Set<String> seen = new HashSet<>();
    Rig.eventually(() -> {
      String shown = rig.shown("a", "catalog");
      if (shown.startsWith("{")) {
        seen.add(shown);
      } else {
        seen.clear();
      }
      assertThat(seen.size()).isGreaterThan(20);
    });
  }

  private List<Object[]> wholeRows() {
    return rig.appliedTo("a").stream()
        .filter(Change.Put.class::isInstance)
        .map(put -> ((Change.Put) put).fields().toArray(3))
        .toList();
  }

  /** The server repeats the update by itself, so that the row has no pause. */
  private void whileRepeating(String update, Runnable check) throws Exception {
    AtomicBoolean stop = new AtomicBoolean();
    try (Connection connection = server.connect(database)) {
      Thread updater =
          Thread.ofPlatform()
              .start(() -> {
                try {
                  while (!stop.get()) {
                    connection.createStatement().execute(("begin; " + update + ";").repeat(200));
                  }
                } catch (SQLException e) {
                  throw new AssertionError(e);
                }
              });
      try {
        check.run();
        assertThat(updater.isAlive()).isTrue();
      } finally {
        stop.set(true);
        updater.join();
      }
    }
  }
}
