package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.model.json.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

/** A folder's points stay restorable beside a damaged manifest, and across an upgrade. */
@Timeout(300)
class BackupFolderTest {
  @TempDir Path dir;

  @Test
  void damagedManifestCostsOnlyItsOwnPointAndNoOlderOneIsRestoredInItsPlace() throws Exception {
    Path backup = dir.resolve("backup");
    try (LocalCluster old = start("old");
        LocalCluster fresh = start("new")) {
      Caller node = new Caller(old.url(0));
      Caller target = new Caller(fresh.url(0));
      String first = backUp(node, backup, 1);
      String second = backUp(node, backup, 2);
      Path top = backup.resolve("manifest.json");
      Files.writeString(top, "{\"form");
      Caller.Run listed = target.command("restore", backup, "--list");
      assertThat(listed.out()).contains(first, second);
      assertThat(listed.err()).contains(top + " is damaged");

      Path copy = MoreFiles.listFiles(backup.resolve("points")).stream().sorted().toList().get(1);
      Files.writeString(copy.resolve("manifest.json"), "");
      assertThat(target.command("restore", backup).err()).contains("nothing was restored");
      assertThat(target.command("restore", backup, "--at", second).err())
          .contains("nothing was restored");

      List<String> parts =
          List.of(backup.toFile().list((_, name) -> name.startsWith("freshet-part-")));
      backUp(node, backup, 3);
      assertThat(backup.toFile().list()).containsAll(parts);
      Files.writeString(top, "{\"form");
      assertThat(target.command("restore", backup).exitCode()).isZero();
      assertThat(target.get("/v1/items/a").body()).contains("title 3");

      assertThat(node.command("backup", backup, "--full", "--keep-days=0").exitCode()).isZero();
      assertThat(target.command("restore", backup, "--list").err()).isEmpty();
      assertThat(MoreFiles.listFiles(backup.resolve("points"))).hasSize(1);
    }
  }

  @Test
  void earlierReleasesPointStaysAsItWasUntilItIsTooOldToKeep() throws Exception {
    Path backup = Files.createDirectory(dir.resolve("backup"));
    try (LocalCluster upgraded = start("upgraded");
        LocalCluster fresh = start("new")) {
      Caller node = new Caller(upgraded.url(0));
      String before = Instant.now().minus(Duration.ofDays(30)).toString();
      copyThirdReleasesBackup(
          backup, node.get("/v1/backup").json().get("cluster").asString(), before);
      Map<String, String> wayBack = filesAtTheTop(backup);

      String first = backUp(node, backup, 1);
      String second = backUp(node, backup, 2);
      // That release reads these files, and each manifest under points/.
      assertThat(filesAtTheTop(backup)).isEqualTo(wayBack);
      assertThat(backup.resolve("points")).doesNotExist();

      Caller target = new Caller(fresh.url(0));
      assertThat(target.command("restore", backup, "--list").out())
          .containsSubsequence(before, first, second);
      assertThat(target.command("restore", backup).exitCode()).isZero();
      assertThat(target.get("/v1/items/a").body()).contains("title 2");

      assertThat(node.command("backup", backup, "--keep-days=0").out()).contains("incremental");
      assertThat(filesAtTheTop(backup)).containsOnlyKeys("groups.yaml");
      assertThat(filesAtTheTop(backup).get("groups.yaml")).isNotEqualTo(wayBack.get("groups.yaml"));
      assertThat(node.command("backup", backup).out()).contains("incremental");
      assertThat(target.command("restore", backup, "--list").out()).hasLineCount(3);
    }
  }

  @Test
  void aPointIsServedByItsOwnModelWhicheverTheClusterBeganWith() throws Exception {
    String yaml =
        """
        owner: catalog
        groups:
          catalog: {fields: {title: text}}
          embedding:
            derive: {from: [catalog.title], url: "http://127.0.0.1:%d/", model: %d}
            fields: {vector: {type: vector, dimensions: 3}}
        """;
    Path backup = dir.resolve("backup");
    try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        LocalCluster first = start("first", yaml.formatted(silent.getLocalPort(), 1));
        LocalCluster fresh = start("new", yaml.formatted(silent.getLocalPort(), 2))) {
      backUp(new Caller(first.url(0)), backup, 1);
      Caller target = new Caller(fresh.url(0));

      Caller.Run restore = target.command("restore", backup, "--open-early");

      assertThat(restore.exitCode()).as(restore.err()).isZero();
      assertThat(target.get("/v1/config/change").body())
          .contains("settled")
          .doesNotContain("next_models");
      backUp(target, dir.resolve("again"), 2);
      assertThat(dir.resolve("again/groups.yaml")).content().contains("model: 1");
    }
  }

  @Test
  void eachEarlierReleaseKeepsItsOwnPoints() throws Exception {
    Path backup = Files.createDirectory(dir.resolve("backup"));
    Path fourth = Files.createDirectory(backup.resolve("format-4"));
    try (LocalCluster upgraded = start("upgraded")) {
      Caller node = new Caller(upgraded.url(0));
      String cluster = node.get("/v1/backup").json().get("cluster").asString();
      copyThirdReleasesBackup(backup, cluster, Instant.EPOCH.toString());
      copyBackup("0.4.0", fourth, cluster, Instant.now().minus(Duration.ofDays(5)).toString());
      Map<String, String> ofThird = filesAtTheTop(backup);
      Map<String, String> ofFourth = filesAtTheTop(fourth);

      backUp(node, backup, 1);
      assertThat(filesAtTheTop(backup)).isEqualTo(ofThird);
      assertThat(node.command("restore", backup, "--list").out()).hasLineCount(4);

      assertThat(node.command("backup", backup, "--keep-days=2").out()).contains("incremental");
      assertThat(filesAtTheTop(backup))
          .isEqualTo(Map.of("groups.yaml", ofFourth.get("groups.yaml")));
      assertThat(filesAtTheTop(fourth)).isEqualTo(ofFourth);
      assertThat(fourth.resolve("points")).doesNotExist();

      assertThat(node.command("backup", backup, "--keep-days=0").out()).contains("incremental");
      assertThat(filesAtTheTop(fourth)).doesNotContainKey("manifest.json");
    }
  }

  @Test
  void earlierReleasesCommandGetsNoRowsToPutUnderItsOwnManifest() throws Exception {
    try (LocalCluster upgraded = start("upgraded")) {
      Caller node = new Caller(upgraded.url(0));
      node.write(put("a", "catalog", 1, "{'title':'Rye'}"));
      Caller.Answer refused = node.get("/v1/backup/rows?shard=0");
      assertThat(refused.status()).isEqualTo(400);
      assertThat(refused.body()).contains("upgrade the freshet command");
      assertThat(node.get("/v1/backup/rows?shard=0&format=4").status()).isEqualTo(400);
      assertThat(node.get("/v1/backup/rows?shard=0&format=5").status()).isEqualTo(200);
    }
  }

  @Test
  void earlierReleasesOnlyManifestIsDamagedAndLaterPointsGoOn() throws Exception {
    Path backup = Files.createDirectory(dir.resolve("backup"));
    try (LocalCluster upgraded = start("upgraded");
        LocalCluster fresh = start("new")) {
      Caller node = new Caller(upgraded.url(0));
      String cluster = node.get("/v1/backup").json().get("cluster").asString();
      copyThirdReleasesBackup(backup, cluster, Instant.EPOCH.toString());
      backUp(node, backup, 1);
      Path top = backup.resolve("manifest.json");
      Files.writeString(top, "{\"form");
      Map<String, String> wayBack = filesAtTheTop(backup);

      backUp(node, backup, 2);
      assertThat(filesAtTheTop(backup)).isEqualTo(wayBack);
      Caller target = new Caller(fresh.url(0));
      Caller.Run restored = target.command("restore", backup);
      assertThat(restored.err()).contains(top + " is damaged");
      assertThat(restored.exitCode()).isZero();
      assertThat(target.get("/v1/items/a").body()).contains("title 2");

      assertThat(node.command("backup", backup, "--keep-days=0").exitCode()).isZero();
      assertThat(filesAtTheTop(backup)).containsOnlyKeys("groups.yaml");
    }
  }

  @Test
  void groupsAtTheTopStayTheEarlierReleasesAndDoForALaterPointToo() throws Exception {
    Path backup = Files.createDirectory(dir.resolve("backup"));
    Path own = Files.createDirectories(backup.resolve("points/1970-01-01T000000.000Z"));
    Path groups = backup.resolve("groups.yaml");
    // No single change leads from that release's groups to these.
    String yaml =
        """
        owner: catalog
        groups:
          catalog: {fields: {title: text, creator_id: json}}
          engagement: {fields: {views: long}}
        """;
    try (LocalCluster upgraded = start("upgraded", yaml)) {
      Caller node = new Caller(upgraded.url(0));
      String cluster = node.get("/v1/backup").json().get("cluster").asString();
      copyThirdReleasesBackup(backup, cluster, Instant.EPOCH.toString());
      for (String file : List.of("manifest.json", "groups.yaml")) {
        Files.copy(backup.resolve(file), own.resolve(file));
      }
      Map<String, String> wayBack = filesAtTheTop(own);
      node.write(put("a", "engagement", 7, "{'views':42}"));

      backUp(node, backup, 1);
      assertThat(filesAtTheTop(backup)).containsAllEntriesOf(wayBack);

      Files.writeString(groups, yaml);
      backUp(node, backup, 2);
      assertThat(filesAtTheTop(backup)).containsAllEntriesOf(wayBack);
      assertThat(filesAtTheTop(own)).isEqualTo(wayBack);
    }
    try (LocalCluster fresh = start("new", Files.readString(groups))) {
      Caller target = new Caller(fresh.url(0));
      Caller.Run restored = target.command("restore", backup);
      assertThat(restored.exitCode()).as(restored.err()).isZero();
      assertThat(target.get("/v1/items/a").body()).contains("title 2", "\"views\":42");
      assertThat(target.get("/v1/backup").json().get("yaml").asString()).isEqualTo(yaml);
    }
  }

  @Test
  void clusterOfAnEarlierReleaseIsCopiedWholeAndARunOutlastsItsUpgrade() throws Exception {
    Path backup = dir.resolve("backup");
    try (LocalCluster cluster = start("cluster");
        EarlierGateway earlier = new EarlierGateway(cluster.url(0))) {
      Caller node = new Caller(cluster.url(0));
      Caller old = new Caller(earlier.url());
      node.write(put("a", "catalog", 1, "{'title':'Rye'}"));
      for (int run = 0; run < 2; run++) {
        Caller.Run taken = old.command("backup", backup);
        assertThat(taken.out()).as(taken.err()).contains("A full backup");
      }
      assertThat(Json.MAPPER.readTree(backup.resolve("manifest.json")).get("format").asInt())
          .isEqualTo(3);
      assertThat(backup.toFile().list())
          .as("which that release never reads")
          .noneMatch(name -> name.startsWith("format-"));

      earlier.upgradeBeforeTheNextRows();
      Caller.Run across = old.command("backup", backup);
      assertThat(across.out()).as(across.err()).contains("A full backup");
      assertThat(node.command("backup", backup).out()).contains("incremental");
      assertThat(Json.MAPPER.readTree(backup.resolve("manifest.json")).get("format").asInt())
          .isEqualTo(3);
    }
  }

  private static void copyThirdReleasesBackup(Path to, String cluster, String takenAt)
      throws IOException {
    copyBackup("0.3.0", to, cluster, takenAt);
  }

  private static void copyBackup(String release, Path to, String cluster, String takenAt)
      throws IOException {
    for (Path file : MoreFiles.listFiles(Path.of("src/test/resources/backups", release))) {
      Files.copy(file, to.resolve(file.getFileName()));
    }
    Path file = to.resolve("manifest.json");
    ObjectNode manifest = (ObjectNode) Json.MAPPER.readTree(file);
    Files.writeString(file, manifest.put("cluster", cluster).put("takenAt", takenAt).toString());
  }

  private static Map<String, String> filesAtTheTop(Path folder) throws IOException {
    Map<String, String> hashes = new TreeMap<>();
    for (Path file : MoreFiles.listFiles(folder)) {
      if (Files.isRegularFile(file) && !file.endsWith(".lock")) {
        hashes.put(
            file.getFileName().toString(),
            MoreFiles.asByteSource(file).hash(Hashing.sha256()).toString());
      }
    }
    return hashes;
  }

  /** Gives the point's time. */
  private static String backUp(Caller node, Path folder, int version) {
    node.write(put("a", "catalog", version, "{'title':'title " + version + "'}"));
    Caller.Run run = node.command("backup", folder, "--json");
    assertThat(run.exitCode()).as(run.err()).isZero();
    return Json.MAPPER.readTree(run.out()).get("taken_at").asString();
  }

  private LocalCluster start(String name) throws IOException {
    return start(name, Caller.YAML);
  }

  private LocalCluster start(String name, String yaml) throws IOException {
    return LocalCluster.builder(dir.resolve(name))
        .nodes(1)
        .yaml(yaml)
        .jvmOptions("-Xmx512m")
        .start();
  }
}
