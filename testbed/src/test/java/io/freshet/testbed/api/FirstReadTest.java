package io.freshet.testbed.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.testbed.sources.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What viewers get while the tables that can hide items are read for the first time. */
@Timeout(300)
class FirstReadTest {
  private static final String DATABASE = PostgresServer.DATABASE;
  private static final String TABLES =
      """
      create table videos (id text primary key, edits bigint, creator_id text);
      create table creators (id text primary key, network_id text);
      create table networks (id text primary key, banned boolean);
      create table blocks (id serial primary key, video_id text, region text);
      create table verdicts (id text primary key, down boolean);
      create table notes (id text primary key, note text);
      insert into videos values ('banned', 0, 'z'), ('blocked', 0, 'c1'), ('free', 0, 'c2');
      insert into creators select 'c' || n, 'good' from generate_series(1, 20000) n;
      insert into creators values ('z', 'bad');
      insert into networks values ('good', false), ('bad', true);
      insert into blocks (video_id, region) values ('blocked', 'world')
      """;
  private static final String YAML =
      """
      owner: catalog
      groups:
        catalog: {fields: {edits: long, creator_id: keyword}}
        creator: {link: catalog.creator_id, fields: {network_id: keyword}}
        network: {link: creator.network_id, fields: {banned: boolean}, hide_when: {banned: true}}
        #blocks: {fields: {region: keyword}, hide_when: {region: [world]}}
      sources:
        db:
          type: postgres
          url: "URL"
          tables:
            - {table: videos, group: catalog}
            - {table: creators, group: creator}
            - {table: networks, group: network}
            #- {table: blocks, group: blocks, id: video_id, many: true}
      """;

  @Test
  void noItemIsServedBeforeItsBanOrItsBlock(@TempDir Path folder) throws IOException, SQLException {
    try (PostgresServer postgres = PostgresServer.start("fsync=off")) {
      postgres.execute(DATABASE, TABLES);
      String yaml = YAML.replace("URL", postgres.url(DATABASE));
      try (LocalCluster cluster =
              LocalCluster.builder(folder)
                  .nodes(1)
                  .yaml(yaml.substring(0, yaml.indexOf("sources:")))
                  .jvmOptions("-Xmx512m")
                  .start();
          Connection connection = postgres.connect(DATABASE)) {
        Caller node = new Caller(cluster.url(0));
        assertThat(node.send("PUT", "/v1/config", yaml).status()).isEqualTo(200);
        Caller.Answer answer;
        do {
          connection.createStatement().execute("update videos set edits = edits + 1");
          answer = search(node);
          assertThat(idsIn(answer)).doesNotContain("banned");
        } while (answer.json().has("stale_sources") || idsIn(answer).size() < 2);

        String withBlocks = yaml.replace("#", "");
        assertThat(node.send("PUT", "/v1/config", withBlocks).body())
            .contains("nothing was applied", "on_gap: close");
        assertThat(idsIn(search(node))).hasSize(2);

        connection.setAutoCommit(false);
        connection.createStatement().execute("lock table blocks");
        assertThat(node.send("PUT", "/v1/config", withBlocks + "    on_gap: close\n").status())
            .isEqualTo(200);
        assertThat(search(node).status()).isEqualTo(503);
        connection.commit();
        patiently().until(() -> search(node).status() == 200);
        assertThat(idsIn(search(node))).containsExactly("free");

        postgres.execute(DATABASE, "insert into verdicts values ('free', true)");
        String withVerdicts =
            withBlocks.replace(
                    "sources:",
                    "  verdict: {fields: {down: boolean}, hide_when: {down: true}}\nsources:")
                + "      - {table: verdicts, group: verdict}\n";
        assertThat(
                node.send("POST", "/v1/config/plan", withVerdicts)
                    .json()
                    .path("question")
                    .asString(""))
            .contains("on_gap: close", "--yes");
        assertThat(node.send("PUT", "/v1/config", withVerdicts).body())
            .contains("nothing was applied");
        connection.createStatement().execute("lock table verdicts");
        assertThat(node.send("PUT", "/v1/config?reveal=true", withVerdicts).status())
            .isEqualTo(200);
        assertThat(search(node).body()).contains("\"free\"", "\"stale_sources\":[\"db\"]");
        connection.commit();
        patiently().until(() -> !search(node).json().has("stale_sources"));
        assertThat(search(node).status()).isEqualTo(200);
        assertThat(idsIn(search(node))).isEmpty();

        String withNotes =
            withVerdicts.replace("sources:", "  notes: {fields: {note: text}}\nsources:")
                + "      - {table: notes, group: notes}\n";
        connection.createStatement().execute("lock table notes");
        assertThat(node.send("PUT", "/v1/config", withNotes).status()).isEqualTo(200);
        assertThat(search(node).body()).contains("\"stale_sources\":[\"db\"]");
        connection.commit();
        patiently().until(() -> !search(node).json().has("stale_sources"));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rollbackServesNoItemThatWasBlockedMeanwhile(boolean hasOwnSource, @TempDir Path folder)
      throws IOException, SQLException {
    try (PostgresServer postgres = PostgresServer.start("fsync=off")) {
      postgres.execute(DATABASE, TABLES.replace("20000", "2"));
      String url = postgres.url(DATABASE);
      String without = YAML.replace("URL", url);
      String table = "      - {table: blocks";
      String source = "  other:\n    type: postgres\n    url: \"" + url + "\"\n    tables:\n";
      String with = without.replace("#", "").replace(table, (hasOwnSource ? source : "") + table);
      try (LocalCluster cluster =
          LocalCluster.builder(folder).nodes(1).yaml(with).jvmOptions("-Xmx512m").start()) {
        Caller node = new Caller(cluster.url(0));
        patiently().until(() -> idsIn(search(node)).contains("free"));
        removeBlocks(node, without);
        for (String path : List.of("/v1/config/rollback/plan", "/v1/config/rollback")) {
          assertThat(node.send("POST", path, "").body()).contains("on_gap: close");
        }
        assertThat(node.send("POST", "/v1/config/plan", with).body()).contains("on_gap: close");

        String closing = with + "    on_gap: close\n";
        assertThat(node.send("PUT", "/v1/config", closing).status()).isEqualTo(200);
        patiently().until(() -> idsIn(search(node)).contains("free"));
        removeBlocks(node, without);
        postgres.execute(
            DATABASE,
            """
            insert into blocks (video_id, region) select n, 'eu' from generate_series(1, 20000) n;
            insert into blocks (video_id, region) values ('free', 'world')
            """);
        assertThat(node.send("POST", "/v1/config/rollback", "").status()).isEqualTo(200);
        // The file without blocks stays in force until the second index is built.
        patiently()
            .pollInterval(Duration.ofMillis(1))
            .until(() -> !node.get("/v1/config/change").body().contains("building"));
        Caller.Answer answer;
        do {
          answer = search(node);
          assertThat(idsIn(answer)).isEmpty();
        } while (answer.status() != 200 || answer.json().has("stale_sources"));
      }
    }
  }

  private static void removeBlocks(Caller node, String yaml) {
    assertThat(node.send("PUT", "/v1/config?reveal=true", yaml).status()).isEqualTo(200);
    patiently().until(() -> node.get("/v1/config/change").body().contains("settled"));
  }

  private static ConditionFactory patiently() {
    return await().atMost(Duration.ofMinutes(2));
  }

  private static Caller.Answer search(Caller node) {
    return node.send("POST", "/v1/search", "{}");
  }

  private static List<String> idsIn(Caller.Answer answer) {
    return answer.json().path("hits").valueStream().map(hit -> hit.path("id").asString()).toList();
  }
}
