package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Timeout(300)
class LivesApiTest {
  private static final String YAML =
      """
      owner: catalog
      groups:
        catalog: {fields: {title: text}}
        review: {fields: {by: keyword}}
        rank: {fields: {rank: long}, serve_stale: true}
        offers: {many: true, fields: {shop: keyword}}
      """;

  private static String in(String life, String line) {
    return "{\"life\":\"" + life + "\"," + line.substring(1);
  }

  @Test
  void importedRowOfANewLifeEndsTheOldItemAndReleasesWhatHasWaited(@TempDir Path dir)
      throws IOException {
    Path file =
        Files.writeString(dir.resolve("rows.csv"), "id,born,title\na,2026-02-01 10:00:00Z,new\n");
    try (LocalCluster cluster =
        LocalCluster.builder(dir.resolve("cluster"))
            .nodes(1)
            .yaml(YAML)
            .jvmOptions("-Xmx512m")
            .start()) {
      Caller node = new Caller(cluster.url(0));
      node.write(
          in("2026-01-01T10:00:00Z", put("a", "catalog", 7, "{\"title\":\"old\"}")),
          put("a", "review", 1, "{\"by\":\"Ann\"}"),
          in("2026-02-01T11:00:00+01:00", put("a", "rank", 1, "{\"rank\":5}")));
      assertThat(groups(node).at("/rank").has("fields")).isFalse();

      var run =
          node.command("import", file, "--group=catalog", "--version=1", "--life-column=born");

      assertThat(run.exitCode()).as(run.err()).isZero();
      JsonNode groups = groups(node);
      assertThat(groups.propertyNames()).containsExactlyInAnyOrder("catalog", "rank");
      assertThat(groups.at("/catalog/fields/title").asString()).isEqualTo("new");
      assertThat(groups.at("/rank/fields/rank").asInt()).isEqualTo(5);

      childrenNameALife(node);
      wholeExportBringsSweptRowsBack(node, dir);
    }
  }

  private static void childrenNameALife(Caller node) {
    String line =
        "{\"id\":\"a\",\"group\":\"offers\",\"version\":%d,\"children\":{\"%s\":{\"shop\":\"%2$s\"}}}";
    node.write(
        in("2026-02-01T10:00:00Z", line.formatted(1, "new")),
        in("2026-01-01T10:00:00Z", line.formatted(5, "old")));
    assertThat(groups(node).at("/offers").toString()).contains("new").doesNotContain("old");
  }

  private static void wholeExportBringsSweptRowsBack(Caller node, Path dir) throws IOException {
    int exports = 0;
    for (String option : List.of("--json", "--correct")) {
      for (String rows : List.of("b,1,b\nc,1,c\n", "b,1,b\n", "b,1,b\nc,1,c\n")) {
        String fence = node.get("/v1/fence").json().path("fence").asString();
        Path file = Files.writeString(dir.resolve(exports++ + ".csv"), "id,born,title\n" + rows);
        var run =
            node.command(
                "import",
                file,
                "--group=catalog",
                "--version=1",
                "--life-column=born",
                "--complete",
                "--yes",
                "--fence=" + fence,
                option);
        assertThat(run.exitCode()).as(run.err()).isZero();
        assertThat(node.get("/v1/items/c").json().has("groups"))
            .as(option)
            .isEqualTo(rows.contains("c"));
      }
    }
  }

  private static JsonNode groups(Caller node) {
    String fence = node.get("/v1/fence").json().path("fence").asString();
    return node.get("/v1/items/a?wait_for=" + fence).json().required("groups");
  }
}
