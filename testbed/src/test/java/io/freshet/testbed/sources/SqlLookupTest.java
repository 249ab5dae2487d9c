package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.sources.Sources;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Lookups by a query, on a real server. */
class SqlLookupTest extends PostgresFixture {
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
}
