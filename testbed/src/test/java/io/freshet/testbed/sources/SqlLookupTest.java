package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Life;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Setting;
import io.freshet.sources.Sources;
import io.freshet.sources.sql.Database;
import io.freshet.sources.support.Secrets;
import io.freshet.staging.Origin;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Lookups by a query, on a real server. */
class SqlLookupTest extends PostgresFixture {
  private static final Duration PATIENCE = Duration.ofSeconds(7);

  private void start(String table, String settings) {
    sql(table);
    rig.node.apply(
        """
        owner: catalog
        groups:
          catalog: {fields: {title: text, body: text}}
          verdict:
            fields: {state: keyword}
            hide_when: {state: [banned]}
            lookup: {query: 'select * from verdicts where id = any(?)', %s}
        """
            .formatted(settings));
    rig.start();
  }

  private String url() {
    return "url: '" + server.url(database) + "'";
  }

  private void announce(String id) {
    rig.write(new Change.Announce(ItemId.of(id), rig.group("verdict"), Version.of(1)));
  }

  @ParameterizedTest
  @CsvSource({"timestamp", "timestamptz"})
  void answerNamesItsLife(String type) {
    start(
        "create table verdicts as select 'a' id, 1 as version, 'ok' state, '1970-01-01 00:00:02Z'::%s born"
            .formatted(type),
        url() + ", life: born");
    announce("a");

    rig.expect("a", "verdict", "{'state':'ok'}");
    assertThat(rig.cell("a", "verdict").life()).isEqualTo(new Life(Version.of(2_000_000)));
  }

  @ParameterizedTest
  @CsvSource({
    "char(8), citext, b, b",
    "citext, text collate caseless, Shop, SHOP",
    "bigint, citext, 7, 007",
    "uuid, citext, a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11, A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11"
  })
  void whatTheServerHoldsEqualIsEqual(
      String idType, String stateType, String stored, String asked) {
    start(
        """
        create extension citext;
        create collation caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
        create table verdicts (id %s, version int, state %s);
        insert into verdicts values ('%s', 1, 'BANNED')
        """
            .formatted(idType, stateType, stored),
        url());
    announce(asked);
    rig.expect(asked, "verdict", "{'state':'banned'}");
  }

  @ParameterizedTest
  @CsvSource({"false, true", "false, false", "true, true"})
  void rowOfAnEarlierLifePaysNoDebtAndOneOfALaterLifePaysAny(boolean isDeleted, boolean namesLife) {
    start(
        "create table verdicts as select 'a' id, 8 as version, 'ok' state, 1 born, %s deleted"
            .formatted(isDeleted),
        url() + ", life: born, audit_per_second: 0");
    ItemId id = ItemId.of("a");
    Life second = new Life(Version.of(2));
    Change owner = new Change.Put(id, rig.group("catalog"), Version.of(1), Fields.of("new"));
    rig.write(owner.in(second));
    rig.write(
        new Change.Announce(id, rig.group("verdict"), Version.of(2)).in(namesLife ? second : null));
    rig.expectState("verdict", "retrying", "owes version");
    assertThat(rig.shown("a", "verdict")).isEqualTo("pending");

    sql("update verdicts set version = 2, state = 'fine', born = 2, deleted = false");
    rig.expect("a", "verdict", "{'state':'fine'}");

    sql("update verdicts set version = 1, state = 'banned', born = 3");
    rig.write(new Change.Announce(id, rig.group("verdict"), Version.of(3)).in(second));
    rig.write(owner.in(new Life(Version.of(3))));
    rig.expect("a", "verdict", "{'state':'banned'}");
    assertThat(rig.isServed("a")).isFalse();
  }

  @Test
  void timeThatADeletedItemOwedIsFetchedForTheNextItem() {
    sql("create table rights (id text, version int, starts timestamptz, holder text)");
    rig.node.apply(
        """
        owner: catalog
        serve: {from: rights.starts}
        groups:
          catalog: {fields: {title: text, body: text}}
          rights:
            fields: {starts: timestamp, holder: text}
            lookup: {query: 'select * from rights where id = any(?)', %s}
        """
            .formatted(url()));
    rig.start();
    ItemId id = ItemId.of("a");
    rig.write(new Change.Announce(id, rig.group("rights"), Version.of(2)));
    rig.write(new Change.Delete(id, rig.group("catalog"), Version.of(1)));
    rig.write(new Change.Create(id, rig.group("catalog"), Version.of(2), Fields.of("new")));
    assertThat(rig.cell("a", "rights").hasLeftDebt()).isTrue();

    sql("insert into rights values ('a', 2, '2090-01-01Z', 'the old holder')");
    Rig.eventually(() -> assertThat(rig.cell("a", "rights").owed()).isNull());
    assertThat(rig.cell("a", "rights").version()).isNull();
    assertThat(rig.cell("a", "rights").marks().earlier().binding())
        .isEqualTo(Fields.of(Instant.parse("2090-01-01T00:00:00Z")));
  }

  @Test
  void queryThatTimesOutEndsOnTheServer() throws SQLException {
    start(
        "create table verdicts (id text, version int, state text); insert into verdicts values ('a', 1, 'fine')",
        url() + ", timeout_ms: 300");
    String waiting =
        "select pid from pg_stat_activity where wait_event_type = 'Lock' and datname = current_database()";
    try (Connection _ = begin("lock table verdicts")) {
      announce("a");
      List<String> first = new ArrayList<>();
      Rig.eventually(() -> assertThat(first.addAll(query(waiting))).isTrue());
      Rig.eventually(() -> assertThat(query(waiting)).doesNotContainAnyElementsOf(first));
    }
    rig.expect("a", "verdict", "{'state':'fine'}");
  }

  @Test
  void hugeReplyFailsOnlyItsOwnItem() {
    start(
        """
        create table verdicts (id text, version int, state text);
        insert into verdicts values ('a', 1, repeat('x', 20000000)), ('b', 1, 'fine')
        """,
        url());
    List.of("a", "b").forEach(this::announce);
    rig.expect("b", "verdict", "{'state':'fine'}");
    rig.expectState("verdict", "retrying", "the reply is over 16 MiB");
  }

  @Test
  void silentServerLeavesTimeForTheNextInTheUrl() throws IOException, SQLException {
    try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      String both =
          server.url(database).replace("@", "@127.0.0.1:" + silent.getLocalPort() + ",")
              + "?sslmode=disable";
      assertThat(Sources.check(Configuration.parse(yaml().replace(server.url(database), both))))
          .isEmpty();
    }
  }

  @Test
  void timeoutIsRoundedUpToWholeSeconds() {
    start(
        "create view verdicts as select 'a' as id, 1 as version, current_setting('statement_timeout') as state",
        url() + ", timeout_ms: 1200");
    announce("a");
    rig.expect("a", "verdict", "{'state':'2s'}");
  }

  /** Behind a pooler, the session is other programs' too. */
  @Test
  void settingsEndWithEachQuery() throws SQLException {
    Setting login = Setting.root(url());
    Duration timeout = Duration.ofSeconds(7);
    String show = "select current_setting('statement_timeout') || current_setting('row_security')";
    try (Connection shared =
        new Database(login.get("url"), login).connectShared(new Secrets(), timeout, 1000)) {
      assertThat(Database.queryShared(shared, timeout, show, row -> row.getString(1)))
          .containsExactly("7soff");
      assertThat(Database.column(shared, show)).containsExactly("0on");
    }
  }

  /** A pooler would run another client's statement of the same name. */
  @Test
  void everyQueryHasItsSettingsAndLeavesNoNamedStatement() throws SQLException {
    sql("alter database " + database + " set default_transaction_isolation = 'serializable'");
    String show =
        """
        select concat_ws(' ', current_setting('transaction_isolation'), current_setting('row_security'),
            (select count(*) from pg_prepared_statements)) where 'a' = any(?) -- a comment\
        """;
    try (Connection shared = shared("?prepareThreshold=1&preferQueryMode=simple")) {
      for (int ids = 0; ids < 300; ids++) {
        String array = "{a" + ("," + "b".repeat(500)).repeat(ids) + "}";
        assertThat(Database.queryShared(shared, PATIENCE, show, row -> row.getString(1), array))
            .containsExactly("read committed off 0");
      }
      assertThat(Database.column(shared, "show transaction_isolation"))
          .containsExactly("serializable");
    }
  }

  /** A pooler in statement mode refuses one. */
  @Test
  void queryOpensNoTransactionBlock() throws SQLException {
    try (Connection shared = shared("")) {
      assertThatThrownBy(() -> Database.queryShared(shared, PATIENCE, "savepoint s", _ -> true))
          .hasMessageContaining("only be used in transaction blocks");
      assertThat(Database.column(shared, "select 1")).containsExactly("1");
    }
  }

  private Connection shared(String options) throws SQLException {
    Setting login = Setting.root("url: '" + server.url(database) + options + "'");
    return new Database(login.get("url"), login).connectShared(new Secrets(), PATIENCE, 1000);
  }

  /** The second server is slow to accept, since its queue is full. */
  @Test
  void serverAfterASilentOneHasItsOwnTimeToAccept() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (ServerSocket silent = new ServerSocket(0, 50, loopback);
        ServerSocket full = new ServerSocket(0, 1, loopback);
        Socket _ = new Socket(loopback, full.getLocalPort());
        Socket _ = new Socket(loopback, full.getLocalPort())) {
      Setting login =
          Setting.root(
              "url: postgresql://u@127.0.0.1:%d,127.0.0.1:%d/d?sslmode=disable"
                  .formatted(silent.getLocalPort(), full.getLocalPort()));
      Database both = new Database(login.get("url"), login);
      long began = System.nanoTime();
      assertThatThrownBy(() -> both.connect(new Secrets(), Duration.ofSeconds(1)))
          .isInstanceOf(SQLException.class);
      assertThat(Duration.ofNanos(System.nanoTime() - began))
          .isGreaterThan(Duration.ofMillis(1900));
    }
  }

  @Test
  void ofSeveralRowsTheNewestCountsAndTheAuditOwnsUpToWhatItCannotCompare() {
    start(
        """
        create table verdicts (id text, version int, state text);
        insert into verdicts values
          ('history', 2, 'banned'), ('history', 1, 'ok'), ('tie', 2, 'banned'), ('tie', 2, 'ok'), ('bare', null, 'banned')
        """,
        url() + ", audit_per_second: 0");
    announce("history");
    rig.expect("history", "verdict", "{'state':'banned'}");
    for (String id : List.of("tie", "bare")) {
      rig.write(
          new Change.Put(ItemId.of(id), rig.group("verdict"), Version.of(1), Fields.of("ok")));
    }

    assertThat(rig.sources.audit(null).join().unchecked()).isEqualTo(2);
  }

  @Test
  void citextOfAPlainLocaleTellsAccentedCapitalsApart() {
    server.execute("postgres", "drop database " + database + " with (force)");
    server.execute("postgres", "create database " + database + " template template0 locale 'C'");
    start(
        "create extension citext; create view verdicts as select 'é'::citext as id, 1 as version, 'fine' as state",
        url());
    List<Change> both =
        Stream.of("É", "é")
            .<Change>map(
                id -> new Change.Announce(ItemId.of(id), rig.group("verdict"), Version.of(1)))
            .toList();
    rig.sources.write(rig.node.configuration(), Origin.live("test"), both).join();
    rig.expect("é", "verdict", "{'state':'fine'}");
    assertThat(rig.shown("É", "verdict")).isEqualTo("pending");
  }
}
