package io.freshet.testbed.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.testbed.Run;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.s3.model.S3Object;

/** The commands that take {@code s3://} URLs, each as a process with its own environment. */
@Timeout(600)
class S3Test {
  private static final String YAML =
      """
      owner: catalog
      groups:
        catalog: {fields: {title: text, blob: json}}
        quality: {fields: {score: double}}
      """;

  private static S3Server s3;

  @TempDir Path dir;
  private final Map<String, String> settings =
      new HashMap<>(
          Map.of(
              "AWS_ENDPOINT_URL",
              s3.url(),
              "AWS_REGION",
              "us-east-1",
              "AWS_ACCESS_KEY_ID",
              S3Server.KEY,
              "AWS_SECRET_ACCESS_KEY",
              S3Server.SECRET));

  @BeforeAll
  static void startServer() throws IOException {
    assumeTrue(S3Server.isInstalled(), "SeaweedFS is not installed");
    s3 = new S3Server();
  }

  @AfterAll
  static void stopServer() {
    if (s3 != null) {
      s3.close();
    }
  }

  @Test
  void largeFileIsImportedBackedUpAndRestoredThroughBrokenConnections() throws Exception {
    Random random = new Random(1);
    StringBuilder rows = new StringBuilder("id,title,blob\n");
    String last = "";
    for (int row = 0; row < 600; row++) {
      byte[] noise = new byte[30_000];
      random.nextBytes(noise);
      last = Base64.getEncoder().encodeToString(noise);
      rows.append("i%d,Title %1$d,\"\"\"%s\"\"\"\n".formatted(row, last));
    }
    s3.put("in/big é+.csv", rows.toString().getBytes(UTF_8));
    String backup = "s3://quill/backups/one/";
    try (Relay relay = new Relay(s3.port());
        LocalCluster old = start("old", "http://127.0.0.1:" + relay.port(), S3Server.SECRET);
        LocalCluster fresh = start("new")) {
      settings.put("AWS_ENDPOINT_URL", "http://127.0.0.1:" + relay.port());
      relay.breakAfter(6 << 20);
      freshet(old, "import", "s3://quill/in/big é+.csv", "--group=catalog", "--version=1")
          .succeeded();
      assertThat(relay.isToBreak()).isFalse();
      relay.breakAfter(10 << 20);
      assertThat(freshet(old, "backup", backup).succeeded().out()).contains("A full backup");
      assertThat(relay.isToBreak()).isFalse();
      assertThat(parts("backups/one/")).anyMatch(part -> part.size() > 16 << 20);

      s3.put("in/later.jsonl", "{\"id\":\"i0\",\"score\":0.5}".getBytes(UTF_8));
      freshet(old, "import", "s3://quill/in/later.jsonl", "--group=quality", "--version=1")
          .succeeded();
      assertThat(freshet(old, "backup", backup).succeeded().out())
          .contains("An incremental backup of 1 changes");
      assertThat(freshet(fresh, "restore", backup, "--list").out()).hasLineCount(3);

      freshet(fresh, "restore", backup).succeeded();
      assertThat(item(fresh, "i599")).contains("Title 599", last);
      assertThat(item(fresh, "i0")).contains("\"score\":0.5");
    }
  }

  @Test
  void changedPartIsNoticedAndOldPointsAreDropped() throws Exception {
    String backup = "s3://quill/backups/two";
    try (LocalCluster old = start("old");
        LocalCluster fresh = start("new")) {
      s3.put("in/few.csv", "id,title,blob\na,Rye,1\n".getBytes(UTF_8));
      freshet(old, "import", "s3://quill/in/few.csv", "--group=catalog", "--version=1").succeeded();
      freshet(old, "backup", backup).succeeded();
      List<S3Object> first = parts("backups/two/");
      first.forEach(part -> s3.put(part.key(), new byte[part.size().intValue()]));
      assertThat(freshet(fresh, "restore", backup).err()).contains("nothing was restored");

      Run again = freshet(old, "backup", backup, "--keep-days=0").succeeded();
      assertThat(again.err()).contains("copies everything again");
      assertThat(parts("backups/two/").stream().map(S3Object::key))
          .doesNotContainAnyElementsOf(first.stream().map(S3Object::key).toList());
      assertThat(s3.objects("backups/two/points/")).hasSize(2);
      freshet(fresh, "restore", backup).succeeded();
      assertThat(item(fresh, "a")).contains("Rye");
    }
  }

  @Test
  void commandCarriesTheBytesForNodesThatMayNotUseTheBucket() throws Exception {
    String backup = "s3://quill/backups/four";
    s3.put("in/one.csv", "id,title,blob\na,Rye,1\n".getBytes(UTF_8));
    try (LocalCluster old = start("old", s3.url(), "hush");
        LocalCluster fresh = start("new", s3.url(), "hush")) {
      freshet(old, "import", "s3://quill/in/one.csv", "--group=catalog", "--version=1").succeeded();
      for (Run run : List.of(freshet(old, "backup", backup), freshet(fresh, "restore", backup))) {
        assertThat(run.succeeded().err())
            .contains("pass through this command")
            .doesNotContain("hush");
      }
      assertThat(item(fresh, "a")).contains("Rye");
    }
  }

  @Test
  void livingWriterKeepsOthersOutAndADeadOneDoesNot() throws Exception {
    try (LocalCluster cluster = start("one")) {
      String lock = "backups/three/.lock";
      s3.put(lock, "other 0".getBytes(UTF_8));
      CompletableFuture<Run> refused =
          CompletableFuture.supplyAsync(
              () -> freshet(cluster, "backup", "s3://quill/backups/three"));
      for (int renewal = 1; !refused.isDone(); renewal++) {
        s3.put(lock, ("other " + renewal).getBytes(UTF_8));
        Thread.sleep(200);
      }
      assertThat(refused.join().err()).contains("another backup is writing");
      assertThat(s3.objects("backups/three/")).hasSize(1);

      freshet(cluster, "backup", "s3://quill/backups/three").succeeded();
    }
  }

  @Test
  void folderGivesOnlyTheRowsThatItsTableStillHas() throws Exception {
    Path table = Path.of("../cli/src/test/resources/io/freshet/cli/files/delta");
    try (Stream<Path> files = Files.walk(table)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        s3.put("lake/scores/" + table.relativize(file), Files.readAllBytes(file));
      }
    }
    s3.put("lake/scores-old/part.csv", "id,score\nstray,1\n".getBytes(UTF_8));
    s3.put("export/day=1/a.csv", "id,score\na,1\n".getBytes(UTF_8));
    s3.put("export/day=2/b.jsonl", "{\"id\":\"b\",\"score\":2}".getBytes(UTF_8));
    s3.put("export/day=2/empty.csv", new byte[0]);
    s3.put("export/_temporary/c.csv", "id,score\nc,3\n".getBytes(UTF_8));
    try (LocalCluster cluster = start("one")) {
      assertThat(importScores(cluster, "s3://quill/lake/scores").succeeded().out())
          .contains("3 rows: 3 applied");
      assertThat(importScores(cluster, "s3://quill/export/").succeeded().out())
          .contains("2 rows: 2 applied");
    }
  }

  @Test
  void profileServesAndEachMistakeIsNamed() throws Exception {
    s3.put("in/scores.csv", "id,score\na,1\n".getBytes(UTF_8));
    String file = "s3://quill/in/scores.csv";
    try (LocalCluster cluster = start("one")) {
      assertThat(importScores(cluster, "s3://quill/in/score").err()).contains("there is no file");
      assertThat(importScores(cluster, "s3://other/a.csv").err()).contains("NoSuchBucket");
      assertThat(freshet(cluster, "backup", "s3://me:hush@quill/b").err())
          .contains("expected s3://bucket/path")
          .doesNotContain("hush");
      settings.put("AWS_SECRET_ACCESS_KEY", "wrong");
      assertThat(importScores(cluster, file).err()).contains("SignatureDoesNotMatch");
      settings.remove("AWS_ACCESS_KEY_ID");
      settings.remove("AWS_SECRET_ACCESS_KEY");
      assertThat(importScores(cluster, file).err()).contains("no credentials were found");

      Files.writeString(
          dir.resolve("aws-config"),
          "[profile loads]\naws_access_key_id=%s\naws_secret_access_key=%s\n"
              .formatted(S3Server.KEY, S3Server.SECRET));
      settings.put("AWS_PROFILE", "loads");
      // By a name, so that a bucket's name in the host would fail.
      settings.put("AWS_ENDPOINT_URL", s3.url().replace("127.0.0.1", "localhost"));
      importScores(cluster, file).succeeded();
    }
  }

  private Run importScores(LocalCluster cluster, String url) {
    return freshet(cluster, "import", url, "--group=quality", "--version=1");
  }

  private static List<S3Object> parts(String prefix) {
    return s3.objects(prefix + "freshet-part-");
  }

  private static String item(LocalCluster cluster, String id) throws IOException {
    try (var in = URI.create(cluster.url(0) + "/v1/items/" + id).toURL().openStream()) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }

  private LocalCluster start(String name) throws Exception {
    return start(name, s3.url(), S3Server.SECRET);
  }

  private LocalCluster start(String name, String endpoint, String secret) throws Exception {
    return LocalCluster.builder(dir.resolve(name))
        .nodes(1)
        .yaml(YAML)
        .jvmOptions(S3Server.jvmOptions(endpoint, secret))
        .start();
  }

  private Run freshet(LocalCluster cluster, String... arguments) {
    ProcessBuilder command = S3Server.command(dir, settings, cluster.url(0), arguments);
    try {
      Path out = Files.createTempFile(dir, "out", "");
      Path err = Files.createTempFile(dir, "err", "");
      Process process = command.redirectOutput(out.toFile()).redirectError(err.toFile()).start();
      return new Run(
          process.onExit().join().exitValue(), Files.readString(out), Files.readString(err));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
