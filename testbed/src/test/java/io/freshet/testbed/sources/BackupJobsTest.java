package io.freshet.testbed.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.client.FreshetClient;
import io.freshet.client.Request;
import io.freshet.server.backup.take.BackupOrder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.s3.model.S3Object;
import tools.jackson.databind.JsonNode;

/**
 * A backup and a restore in S3 go on, though their command and the node that runs them are killed.
 */
@Timeout(900)
class BackupJobsTest {
  private static final String YAML =
      """
      owner: catalog
      groups:
        catalog: {fields: {blob: {type: text, index: false}}}
        moderation: {fields: {state: keyword}, hide_when: {state: [down]}}
      """;
  private static final String BACKUP = "s3://quill/jobs";
  private static final int ITEMS = 4000;
  private static final int DOWN = 100;
  private static final Duration PATIENCE = Duration.ofMinutes(4);

  @TempDir Path dir;

  @Test
  void everyItemComesBackAndNoneIsServedBeforeItsTakedown() throws Exception {
    assumeTrue(S3Server.isInstalled(), "SeaweedFS is not installed");
    try (S3Server s3 = new S3Server()) {
      try (LocalCluster old = start(s3, "old", 12);
          FreshetClient client = clientOf(old)) {
        write(
            client,
            0,
            ITEMS,
            item -> "'group':'catalog','version':1,'fields':{'blob':'" + blob(item) + "'}");
        String job = new BackupOrder(BACKUP, false, 0).jobName();
        List<String> early = new ArrayList<>();
        killMidway(s3, old, "backup", job, () -> early.addAll(rowParts(s3)));
        assertThat(rowParts(s3))
            .as("the copies before the kill stand")
            .containsAnyElementsOf(early);

        write(client, 0, DOWN, _ -> "'group':'moderation','version':1,'fields':{'state':'down'}");
        write(client, DOWN, 2 * DOWN, _ -> "'delete':true,'version':2");
        Request run = Request.of("GET", "/v1/backup/jobs/%s", job);
        JsonNode first = client.call(run);
        Process next = launch(s3, old, "backup", BACKUP);
        assertThat(new String(next.getInputStream().readAllBytes(), UTF_8))
            .contains("An incremental backup of 200 changes")
            .doesNotContain("pass through");
        assertThat(client.call(run.with("id", first.get("id").asString())).get("end"))
            .as("what the first run's command reads, if it looks only now")
            .isEqualTo(first.get("end"));
      }
      try (LocalCluster fresh = start(s3, "new", 2);
          FreshetClient client = clientOf(fresh)) {
        killMidway(
            s3,
            fresh,
            "restore",
            "restore",
            () ->
                assertThat(client.call(Request.of("GET", "/v1/status")).toString())
                    .contains("closed for a restore"));
        for (int item = 0; item < ITEMS; item++) {
          Optional<JsonNode> found = client.find(Request.of("GET", "/v1/items/i" + item));
          assertThat(found.map(record -> record.findValue("blob").asString().hashCode()))
              .as("item %d", item)
              .isEqualTo(item < 2 * DOWN ? Optional.empty() : Optional.of(blob(item).hashCode()));
        }

        // Each of these shards is larger than one part.
        Process last = launch(s3, fresh, "backup", "s3://quill/large");
        assertThat(new String(last.getInputStream().readAllBytes(), UTF_8))
            .contains("A full backup of 4,100 changes");
        assertThat(s3.objects("large/"))
            .filteredOn(file -> file.key().endsWith(".rows"))
            .hasSize(4);
      }
    }
  }

  /** The job has to end well on the two nodes that are left. */
  private void killMidway(
      S3Server s3, LocalCluster cluster, String verb, String name, Runnable afterTheKill)
      throws Exception {
    Request job = Request.of("GET", "/v1/jobs/%s", name);
    Request stored = Request.of("GET", "/v1/backup/jobs/%s", name);
    Process command = launch(s3, cluster, verb, BACKUP);
    try (FreshetClient client = clientOf(cluster)) {
      await()
          .pollInterval(Duration.ofMillis(20))
          .atMost(PATIENCE)
          .until(() ->
              !command.isAlive()
                  || client
                      .find(job)
                      .filter(now -> now.get("rows").asLong() > 2 * DOWN)
                      .isPresent());
      String runner = client.call(stored).get("runner").asString();
      int leader = leaderOf(cluster, client);
      cluster.kill(leader);
      command.destroyForcibly().waitFor();
      afterTheKill.run();

      JsonNode ended =
          await().atMost(PATIENCE).until(() -> client.call(stored), now -> now.has("end"));
      assertThat(ended.get("end").has("failure")).as("%s", ended).isFalse();
      assertThat(ended.get("runner").asString())
          .as("the attempt that ended it")
          .isNotEqualTo(runner);
      assertThat(client.call(job).get("state").asString()).isEqualTo("done");
      cluster.restart(leader);
      cluster.awaitServing();
      for (int node = 0; node < cluster.size(); node++) {
        assertThat(Files.readString(cluster.log(node)) + ended).doesNotContain(S3Server.SECRET);
      }
    } finally {
      command.destroyForcibly();
    }
  }

  private static int leaderOf(LocalCluster cluster, FreshetClient client) {
    JsonNode status = client.call(Request.of("GET", "/v1/status"));
    return status
        .get("nodes")
        .valueStream()
        .filter(node -> node.get("id").equals(status.at("/control/leader")))
        .mapToInt(node -> cluster.urls().indexOf(node.get("url").asString()))
        .findAny()
        .orElseThrow();
  }

  private static List<String> rowParts(S3Server s3) {
    return s3.objects("jobs/").stream()
        .map(S3Object::key)
        .filter(key -> key.endsWith(".rows"))
        .toList();
  }

  private static String blob(int item) {
    byte[] noise = new byte[24_000];
    new Random(item).nextBytes(noise);
    return Base64.getEncoder().encodeToString(noise);
  }

  private static void write(FreshetClient client, int from, int to, IntFunction<String> rest) {
    for (int first = from; first < to; first += 50) {
      List<byte[]> lines =
          IntStream.range(first, first + 50)
              .mapToObj(item ->
                  ("{'id':'i" + item + "'," + rest.apply(item) + "}")
                      .replace('\'', '"')
                      .getBytes(UTF_8))
              .toList();
      assertThat(client.writeBulk("load", null, lines))
          .noneMatch(result -> result.outcome().isFailure());
    }
  }

  private Process launch(S3Server s3, LocalCluster cluster, String verb, String folder)
      throws IOException {
    Map<String, String> settings =
        Map.of(
            "AWS_ENDPOINT_URL",
            s3.url(),
            "AWS_ACCESS_KEY_ID",
            S3Server.KEY,
            "AWS_SECRET_ACCESS_KEY",
            S3Server.SECRET);
    return S3Server.command(dir, settings, String.join(",", cluster.urls()), verb, folder)
        .redirectErrorStream(true)
        .start();
  }

  private static FreshetClient clientOf(LocalCluster cluster) {
    return FreshetClient.builder(cluster.urls().toArray(String[]::new)).retryFor(PATIENCE).build();
  }

  private LocalCluster start(S3Server s3, String name, int shards) throws IOException {
    return LocalCluster.builder(dir.resolve(name))
        .nodes(3)
        .yaml(YAML)
        .nodeFlags("--shards=" + shards)
        .jvmOptions(S3Server.jvmOptions(s3.url(), S3Server.SECRET))
        .start();
  }
}
