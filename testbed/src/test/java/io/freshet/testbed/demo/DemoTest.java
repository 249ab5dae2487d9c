package io.freshet.testbed.demo;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands that the demo and the README suggest, as they are printed. */
class DemoTest {
  @Test
  void everySuggestionDoesWhatItSays(@TempDir Path dir) throws IOException {
    try (Feed feed = new WorkloadFeed();
        LocalCluster cluster = LocalCluster.builder(dir).yaml(feed.setUp(dir)).start()) {
      feed.load(cluster.urls(), 200);
      String settle = settle(cluster);
      shell(settle);
      assertThat(shell("curl " + cluster.url(0) + "/v1/items/drone")).contains("airport");

      List<String> answers = new ArrayList<>();
      for (Feed.Suggestion suggestion : feed.suggestions(cluster.url(0))) {
        for (String command : suggestion.commands()) {
          answers.add(shell(command));
          // People take longer to type the next command than a write takes to be searchable.
          shell(settle);
        }
      }

      assertThat(answers)
          .satisfiesExactly(
              search ->
                  assertThat(search)
                      .contains("Sourdough starter from scratch", "The Crumb Club", "184200"),
              edit -> assertThat(edit).contains("applied"),
              search -> assertThat(search).contains("Rye for the impatient"),
              takedown -> assertThat(takedown).contains("applied"),
              search -> assertThat(search).contains("\"hits\":[]"),
              bulk -> assertThat(bulk).contains("superseded"));
      assertThat(feed.run(100, Duration.ofSeconds(1))).contains("live changes a second");
    }
  }

  @Test
  void commandsOfTheReadmeDoWhatItSays(@TempDir Path dir) throws IOException {
    try (Feed feed = new WorkloadFeed();
        LocalCluster cluster = LocalCluster.builder(dir).yaml(feed.setUp(dir)).start()) {
      feed.load(cluster.urls(), 200);
      List<String> answers = new ArrayList<>();
      for (String line : Files.readAllLines(Path.of("../README.md"))) {
        if (line.startsWith("curl ")) {
          shell(settle(cluster));
          answers.add(shell(line.replace("http://127.0.0.1:7400", cluster.url(0))));
        }
      }
      assertThat(answers)
          .satisfiesExactly(
              edit -> assertThat(edit).contains("applied"),
              search -> assertThat(search).contains("Rye for the impatient"),
              bulk -> assertThat(bulk).contains("superseded"));
    }
  }

  /** A command that returns once every earlier write is searchable. */
  private static String settle(LocalCluster cluster) {
    return "curl \"%1$s/v1/cut?timeout_ms=60000&wait_for=$(curl -s %1$s/v1/fence | cut -d'\"' -f4)\""
        .formatted(cluster.url(0));
  }

  private static String shell(String command) throws IOException {
    Process shell =
        new ProcessBuilder("sh", "-c", command)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    return new String(shell.getInputStream().readAllBytes(), UTF_8);
  }
}
