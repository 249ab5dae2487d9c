package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.json.Json;
import io.freshet.staging.Origin;
import java.lang.management.ManagementFactory;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** Rows and transactions that are too large, or cannot be read. None may stop the others. */
class PostgresHardRowsTest extends PostgresFixture {
  private static final String SLUG =
      "alter table videos add slug text generated always as (lower(name)) stored";

  private String yamlWithSlug() {
    sql(SLUG);
    return yaml().replace("body: text}", "body: text, slug: keyword}");
  }

  @Test
  void hugeValueIsNeverHeld() {
    sql("alter table videos add original bytea");
    startWithoutAudit(yaml());
    catchUp();
    long before = allocatedByTheReader();
    sql(
        "insert into videos (id, name, original) values ('a', 'fits', repeat('x', 30000000)::bytea)");
    sql("insert into videos values ('b', 'does not', repeat('x', 30000000))");
    catchUp();
    expectTitle("a", "fits");
    assertThat(allocatedByTheReader() - before).isLessThan(20_000_000);
    Rig.eventually(() ->
        assertThat(rig.letters("db"))
            .singleElement()
            .asString()
            .contains("body: its text is over"));
    rig.expectState("db", "retrying", "body: its text is over");
  }

  private static long allocatedByTheReader() {
    com.sun.management.ThreadMXBean threads =
        ManagementFactory.getPlatformMXBean(com.sun.management.ThreadMXBean.class);
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().equals("postgres-db"))
        .mapToLong(thread -> threads.getThreadAllocatedBytes(thread.threadId()))
        .reduce(Long::sum)
        .orElseThrow();
  }

  @Test
  void rowOverTheLimitIsNotKeptWhole() {
    startWithoutAudit(yaml());
    sql("insert into videos values ('a', 'long', repeat('x', 1500000))");
    Rig.eventually(() -> assertThat(rig.letters("db")).hasSize(1));
    assertThat(rig.letters("db").getFirst().event().length()).isLessThan(2000);
  }

  @Test
  void snapshotReadsLargeRowsAFewAtATimeAfterSmallOnes() {
    sql("insert into videos select n, 'small' from generate_series(1001, 1100) n");
    sql(
        "insert into videos select n, 'large', repeat('x', 500000) from generate_series(2001, 2040) n");
    AtomicBoolean read = new AtomicBoolean();
    CompletableFuture<Void> gate =
        rig.holdBack(change -> {
          read.compareAndSet(false, change.id().toString().equals("2001"));
          return read.get();
        });
    rig.node.apply(yaml().replace("type: postgres", "type: postgres\n    audit_per_second: 0"));
    rig.start();
    Rig.eventually(() -> assertThat(read).isTrue());
    withNoEvent("update videos set name = 'not read yet', body = null where id = '2040'");
    gate.complete(null);
    expectTitle("2040", "not read yet");
    assertThat(rig.applied).hasSize(140);
  }

  @Test
  void serverHearsFromAReaderThatWaitsForStaging() throws SQLException {
    sql("insert into videos select n, 'old' from generate_series(1, 40000) n");
    startWithoutAudit(yaml());
    AtomicBoolean waits = new AtomicBoolean();
    CompletableFuture<Void> gate =
        rig.holdBack(change -> {
          waits.compareAndSet(false, change.deletes());
          return change.deletes();
        });
    sql("delete from videos");
    Rig.eventually(() -> assertThat(waits).isTrue());
    String later = query("select now() + interval '2 s'").getFirst();
    Rig.eventually(() ->
        assertThat(query("select 1 from pg_stat_replication where reply_time > '" + later + "'"))
            .isNotEmpty());
    gate.complete(null);
    rig.expect("40000", "catalog", "deleted");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SQL_ASCII", "WIN1252"})
  void byteWithNoUtf8FormCostsAtMostItsRow(String encoding) {
    server.execute("postgres", "drop database " + database + " with (force)");
    server.execute(
        "postgres", "create database " + database + " template template0 encoding " + encoding);
    sql("create table videos (id text primary key, name text, body text, file text)");
    String rows =
        """
        insert into videos values ('1a', 'café €', null, E'\\x81'), ('1b', E'\\x81', null, null),
          ('1é', 'fine', null, null), (E'1\\xff\\x81', 'bad id', null, null)
        """;
    sql(rows);
    rig.start();
    expectTitle("1a", "café €");
    expectTitle("1é", "fine");
    // A snapshot that still runs would read the next rows too, and make a letter more.
    rig.expectState("db", "running", "");
    sql(rows.replace("'1", "'2"));
    expectTitle("2a", "café €");
    expectTitle("2é", "fine");
    Rig.eventually(() ->
        assertThat(rig.letters("db"))
            .hasSize(4)
            .allMatch(letter -> letter.reason().contains("not valid")));
    sql("update videos set name = 'mended' where id like '_b'");
    expectTitle("1b", "mended");
    rig.expectState("db", "running", "");
    assertThat(epochOf("1a")).isEqualTo(1);
  }

  @Test
  void changeThatTheServerCannotSendCostsOneSnapshot() {
    server.execute("postgres", "drop database " + database + " with (force)");
    server.execute(
        "postgres", "create database " + database + " template template0 encoding EUC_JP");
    sql("create table videos (id text primary key, name text, body text, file text)");
    startWithoutAudit(yaml());
    sql("insert into videos values ('a', 'fine', null, E'\\xfe\\xfe')");
    expectTitle("a", "fine");
    catchUp();
  }

  @Test
  void updateOfAWholeTableWithAGeneratedColumnLeavesNoItemPending() {
    String yaml = yamlWithSlug();
    sql("insert into videos select n, 'Old' from generate_series(1, 3000) n");
    startWithoutAudit(yaml);
    rig.stop();
    sql("begin; savepoint s; update videos set name = 'New'; release s; commit");
    rig.start();
    rig.expect("3000", "catalog", "{'title':'New','slug':'new'}");
    assertThat(List.copyOf(rig.applied)).noneMatch(Change.Announce.class::isInstance);
  }

  @Test
  void insertWithAGeneratedColumnIsStagedWhole() {
    startWithoutAudit(yamlWithSlug());
    rig.stop();
    sql("insert into videos values ('a', 'New')");
    rig.start();
    rig.expect("a", "catalog", "{'title':'New','slug':'new'}");
    assertThat(rig.appliedTo("a")).singleElement().isInstanceOf(Change.Create.class);
  }

  @Test
  void resumedSnapshotMakesNoLetterOfARowThatHasChanged() {
    sql("insert into videos select n, 'old' from generate_series(101, 250) n");
    CompletableFuture<Void> gate = rig.holdBack(change -> change.id().toString().equals("250"));
    rig.node.apply(yaml().replace("type: postgres", "type: postgres\n    audit_per_second: 0"));
    rig.start();
    expectTitle("101", "old");
    rig.stop();
    gate.complete(null);
    // As when the row's change is announced, and its reader is slow.
    Version copied = rig.cell("101", "catalog").version();
    Version owed = copied.withPart(2, 1);
    rig.staging
        .write(
            rig.node.configuration(),
            Origin.live("test"),
            List.of(new Change.Announce(ItemId.of("101"), rig.group("catalog"), owed)))
        .join();
    withNoEvent("update videos set name = 'new' where id = '101'");
    rewindCursor();
    startStreaming();
    expectTitle("101", "new");
    assertThat(rig.letters("db")).isEmpty();
  }

  private void rewindCursor() {
    String key = "sources/postgres/db";
    ObjectNode stored =
        Json.MAPPER
            .readTree(rig.node.metadata().get(key).join().orElseThrow().value().toByteArray())
            .asObject();
    stored.withObject("/value/cursor").putNull("after");
    rig.node.metadata().put(key, ByteString.copyFromUtf8(stored.toString())).join();
  }

  @Test
  void rowThatTheServerCannotGiveIsOneLetterOfASnapshot() {
    server.execute("postgres", "drop database " + database + " with (force)");
    server.execute(
        "postgres", "create database " + database + " template template0 encoding EUC_JP");
    sql("create table videos (id int primary key, name text, body text)");
    sql("insert into videos select n, 'fine' from generate_series(1, 300) n");
    sql("update videos set body = E'\\xfe\\xfe' where id in (1, 150)");
    rig.start();
    List.of("2", "149", "151", "300").forEach(id -> expectTitle(id, "fine"));
    Rig.eventually(() ->
        assertThat(rig.letters("db"))
            .hasSize(2)
            .allMatch(each -> each.reason().contains("body: ")));
    sql("update videos set body = null where id = 150");
    expectTitle("150", "fine");
  }
}
