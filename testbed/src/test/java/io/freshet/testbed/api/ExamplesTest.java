package io.freshet.testbed.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.testbed.sources.PostgresServer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a newcomer runs first. */
@Timeout(300)
class ExamplesTest {
  @TempDir Path dir;

  @Test
  void curlAndPythonExamplesDoWhatTheySay() throws Exception {
    try (LocalCluster cluster = LocalCluster.builder(dir).nodes(1).jvmOptions("-Xmx256m").start()) {
      assertThat(run("curl.sh", cluster))
          .containsSubsequence(
              "Zwieback, twice baked", "\"score\":0.9", "A takedown", "\"hits\":[]");
      assertThat(run("client.py", cluster))
          .containsSubsequence("search:", "Grissini by hand", "feed:", "Grissini by hand")
          .doesNotContain("older");
    }
  }

  @Test
  void curlExampleWorksOnARestoredCluster() throws Exception {
    Path backup = dir.resolve("backup");
    try (LocalCluster first =
        LocalCluster.builder(dir.resolve("first")).nodes(1).jvmOptions("-Xmx256m").start()) {
      assertThat(new Caller(first.url(0)).command("backup", backup).exitCode()).isZero();
    }
    try (LocalCluster second =
        LocalCluster.builder(dir.resolve("second")).nodes(1).jvmOptions("-Xmx256m").start()) {
      assertThat(new Caller(second.url(0)).command("restore", backup).exitCode()).isZero();
      assertThat(run("curl.sh", second)).contains("Zwieback, twice baked");
    }
  }

  @Test
  void draftFromATableMakesItsRowsSearchable() throws Exception {
    try (PostgresServer postgres = PostgresServer.start()) {
      postgres.execute(
          PostgresServer.DATABASE,
          """
          CREATE TABLE videos (video_no bigint PRIMARY KEY, "Video Title" text, creator_id int, tags text[], at timestamptz, price numeric);
          INSERT INTO videos VALUES (7, 'Rye at home', 9, '{bread}', now(), 1.5)
          """);
      String url = postgres.url(PostgresServer.DATABASE);
      String draft = Caller.freshet("init", "--postgres", url, "--table", "videos").out();
      assertThat(draft)
          .contains("video_title: text", "creator_id: keyword", "${env:PGPASSWORD}")
          .doesNotContain(postgres.password());
      try (LocalCluster cluster =
          LocalCluster.builder(dir)
              .nodes(1)
              .yaml(draft.replace("${env:PGPASSWORD}", postgres.password()))
              .jvmOptions("-Xmx256m")
              .start()) {
        Caller node = new Caller(cluster.url(0));
        while (node.get("/v1/items/7").status() != 200) {
          Thread.sleep(50);
        }
        assertThat(node.command("search", "rye").out())
            .contains("video_title=Rye at home", "tags=bread");
        assertThat(node.get("/v1/status").body() + node.get("/v1/config").body())
            .doesNotContain(postgres.password());
      }
    }
  }

  private static String run(String example, LocalCluster cluster) throws Exception {
    ProcessBuilder command =
        new ProcessBuilder(Path.of("..", "examples", example).toString()).redirectErrorStream(true);
    command.environment().put("FRESHET_URL", cluster.url(0) + "," + cluster.url(0));
    Process process = command.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
