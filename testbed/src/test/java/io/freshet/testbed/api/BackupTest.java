package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.testbed.sources.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class BackupTest {
  private static final String YAML =
      """
      owner: catalog
      groups:
        catalog:
          fields: {title: text, creator_id: keyword}
        moderation:
          fields: {state: keyword}
          hide_when: {state: [taken_down]}
        engagement:
          versions: staging
          fields: {views: long}
        tokens:
          derive: {from: [catalog.title], builtin: tokens}
          fields: {tokens: keyword}
        creator:
          link: catalog.creator_id
          fields: {name: text}
      """;

  @TempDir Path dir;

  @Test
  void newClusterOfAnotherShapeGetsRowsTombstonesDebtsAndParents() throws Exception {
    Path backup = dir.resolve("backup");
    int items = 12_000;
    try (LocalCluster old = start("old", YAML, 1)) {
      Caller node = new Caller(old.url(0));
      node.write(
          IntStream.range(0, items)
              .mapToObj(item ->
                  put(
                      "i" + item,
                      "catalog",
                      3,
                      "{'title':'Rye loaf','creator_id':'c" + item + "'}"))
              .toArray(String[]::new));
      node.write(
          put("c0", "creator", 2, "{'name':'Ann'}"),
          add(1),
          put("i1", "moderation", 1, "{'state':'ok'}"));
      assertThat(node.command("backup", backup).out()).contains("A full backup of 12,003 changes");
      node.write(
          add(2),
          "{'id':'i1','group':'moderation','announce':2}",
          "{'id':'i2','delete':true,'version':4}");
      assertThat(node.command("backup", backup).out())
          .contains("An incremental backup of 4 changes");
      assertThat(node.command("restore", backup).err()).contains("restore into a new one");
    }
    try (LocalCluster fresh = start("new", Files.readString(backup.resolve("groups.yaml")), 3)) {
      Caller node = new Caller(fresh.url(0));
      assertThat(node.command("restore", backup).err()).isEmpty();
      assertThat(node.send("POST", "/v1/search", "{'count':true}").json().get("total").asInt())
          .isEqualTo(items - 2);
      assertThat(node.get("/v1/staging/i1").json().at("/groups/moderation/owed").asInt())
          .isEqualTo(2);
      await(node, "/v1/items/i0", body -> body.contains("Ann") && body.contains("\"loaf\""));
      assertThat(
              node.write(
                      put("i2", "catalog", 9, "{}"),
                      "{'id':'i0','group':'engagement','expect':1,'fields':{}}")
                  .body())
          .containsSubsequence("deleted", "conflict", "\"version\":2", "\"views\":10");
      assertThat(node.command("backup", backup).err()).contains("another cluster");

      Path part =
          MoreFiles.listFiles(backup).stream()
              .filter(file -> file.toString().endsWith(".gz"))
              .findFirst()
              .orElseThrow();
      Files.write(part, new byte[] {1});
      assertThat(node.command("restore", backup).err()).contains("is damaged");
    }
  }

  @Test
  void connectorBringsARestoredClusterUpToItsDatabase() throws Exception {
    Path backup = dir.resolve("backup");
    try (PostgresServer postgres = PostgresServer.start()) {
      String database = PostgresServer.DATABASE;
      postgres.execute(
          database,
          "CREATE TABLE v (id text PRIMARY KEY, title text, creator_id text); INSERT INTO v SELECT 'v' || n, 'before' FROM generate_series(1, 20) n");
      String yaml =
          YAML
              + "sources:\n  db: {type: postgres, url: \"%s\", tables: [{table: v, group: catalog}]}\n"
                  .formatted(postgres.url(database));
      try (LocalCluster old = start("old", yaml, 2)) {
        Caller node = new Caller(old.url(0));
        await(node, "/v1/status", body -> body.contains("\"items\":20,\"node\""));
        assertThat(node.command("backup", backup).exitCode()).isZero();
      }
      postgres.execute(
          database,
          "UPDATE v SET title = 'after' WHERE id = 'v1'; DELETE FROM v WHERE id = 'v2'; INSERT INTO v VALUES ('v21', 'after')");
      try (LocalCluster fresh = start("new", YAML, 2)) {
        Caller node = new Caller(fresh.url(0));
        assertThat(node.command("restore", backup).err()).isEmpty();
        await(node, "/v1/items/v1", body -> body.contains("after"));
        await(node, "/v1/items/v21", body -> body.contains("after"));
        await(node, "/v1/staging/v2", body -> body.contains("deleted"));
      }
    }
  }

  private LocalCluster start(String name, String yaml, int shards) throws IOException {
    return LocalCluster.builder(dir.resolve(name))
        .nodes(1)
        .yaml(yaml)
        .nodeFlags("--shards=" + shards)
        .jvmOptions("-Xmx512m")
        .start();
  }

  private static String add(int seq) {
    return "{'id':'i0','group':'engagement','add':{'views':5},'writer':'w','seq':" + seq + "}";
  }

  private static void await(Caller node, String target, Predicate<String> wanted)
      throws InterruptedException {
    while (!wanted.test(node.get(target).body())) {
      Thread.sleep(50);
    }
  }
}
