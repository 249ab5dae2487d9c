package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static io.freshet.testbed.api.TracedUse.GONE_FOR_GOOD;
import static io.freshet.testbed.api.TracedUse.RENAMED;
import static io.freshet.testbed.api.TracedUse.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.cluster.LocalClusterBuilder;
import io.freshet.model.ItemId;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.disk.FileDisk;
import io.freshet.runtime.level.Release;
import io.freshet.search.index.UnpackedIndexes;
import io.freshet.staging.shard.UnpackedStore;
import io.freshet.testbed.faults.OtherRelease;
import io.freshet.testbed.faults.clients.ByteSearch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Erases items and parents after a {@link TracedUse} of three nodes, between splits and changes of
 * the configuration. Their words are then looked for in all files, also unpacked.
 *
 * <p>{@code -Dfreshet.seed} gives another run, and its parity says which test has connectors.
 * {@code -Dfreshet.earlier} gives the class path of a real release to upgrade from.
 */
@Timeout(600)
class ErasureOfEverythingTest {
  private static final long SEED = Long.getLong("freshet.seed", 1);
  private static final int NODES = 3;

  /** A change of type first samples fewer rows than the last shard gets of these. */
  private static final int FILLERS = 12_000;

  private final Random random = new Random(SEED);
  private final List<String> erased = new ArrayList<>();
  @TempDir Path folder;
  private TracedUse use;
  private LocalCluster cluster;
  private Caller node;

  @AfterEach
  void stop() {
    try (var _ = use;
        var _ = cluster) {}
  }

  @Test
  void noFileHasAnErasedValueAndNoLivingRecordChanges() throws IOException {
    startAndUse(nodes(), SEED % 2 == 1);
    deleteAndSplit("v4", 3);
    use.writeAfterDelete("v4");
    erase("v4");

    removeGroups();
    String misfit = giveUpABuild();
    // An item comes first and alone, so that no parent's erasure reaches the other shards for it.
    use.delete(misfit);
    erase(misfit);
    deleteAndSplit("v0", 4);
    use.writeAfterDelete("v0");
    erase("v0");
    Stream.of("c0", "n1").forEach(use::delete);
    erase("c0", "n1");
    searchUnpacked(random.nextInt(NODES));

    deleteAndEraseAll("v1", "v2", "v3", "c1");
    searchUnpacked(0, 1, 2);
    assertThat(node.command("config", "rollback", "--yes").exitCode()).isZero();
    String served = use.records().toString();
    assertThat(erased).noneMatch(served::contains);
    assertThat(use.wordsOf("c2")).filteredOn(served::contains).hasSize(2);
  }

  @Test
  void whatIsConfirmedDuringAnUpgradeIsGone() throws IOException {
    String earlier = System.getProperty("freshet.earlier");
    startAndUse(
        nodes().classPath(earlier == null ? OtherRelease.former(folder.resolve("old")) : earlier),
        SEED % 2 == 0);
    cluster.stopOne(0);
    startMissing();
    deleteAndEraseAll("n1");
    deleteAndSplit("v4", 3);
    String[] deleted = {"v4", "v5", "v36", "v37", "v38", "v39", "n0"};
    Stream.of(deleted).skip(1).forEach(use::delete);
    erase(deleted);

    removeGroups();
    deleteAndEraseAll("c0");
    IntStream.of(1, 2).parallel().forEach(cluster::stopOne);
    startMissing();

    eventually(() -> assertThat(node.command("upgrade", "finish").err()).isEmpty());
    deleteAndEraseAll("v1", "v2", "c1");
    searchUnpacked(0, 1, 2);
  }

  private LocalClusterBuilder nodes() {
    return LocalCluster.builder(folder.resolve("cluster")).nodes(NODES).jvmOptions("-Xmx512m");
  }

  private void startAndUse(LocalClusterBuilder nodes, boolean withConnectors) throws IOException {
    use = new TracedUse(random, withConnectors);
    cluster =
        nodes.nodeFlags("--shards", "2").yaml(use.yaml("keyword", GONE_FOR_GOOD + RENAMED)).start();
    node = new Caller(cluster.url(0));
    use.useEverything(node);
  }

  /** They run this release. */
  private void startMissing() throws IOException {
    cluster = nodes().start();
  }

  private void deleteAndSplit(String id, int shards) {
    use.delete(id);
    Caller.Run run = node.command("split", shards);
    assertThat(run.exitCode()).as(run.err()).isZero();
  }

  private void removeGroups() throws IOException {
    assertThat(apply(use.yaml("keyword", RENAMED)).exitCode()).isZero();
    assertThat(apply(use.yaml("keyword", "")).exitCode()).isZero();
  }

  /** Gives the item whose value did not fit. It is among its shard's last, which no sample has. */
  private String giveUpABuild() throws IOException {
    for (int from = 0; from < FILLERS; from += 1000) {
      use.write(
          IntStream.range(from, from + 1000)
              .mapToObj(n -> put("f" + n, "catalog", 1, "{}"))
              .toArray(String[]::new));
    }
    String id =
        IntStream.iterate(0, n -> n + 1)
            .mapToObj(n -> "misfit" + n)
            .filter(one -> ItemId.of(one).hash() >>> 24 == 0xFF)
            .findFirst()
            .orElseThrow();
    String year = use.word(id, "year");
    use.write(put(id, "catalog", 1, "{'year':'" + year + "'}"));
    assertThat(apply(use.yaml("long", "")).exitCode()).isNotZero();
    assertThat(node.get("/v1/config/change").json().path("abandoned").asString()).contains(year);
    return id;
  }

  private Caller.Run apply(String yaml) throws IOException {
    Caller.Run run =
        node.command(
            "config", "apply", Files.writeString(folder.resolve("next.yaml"), yaml), "--yes");
    eventually(() -> assertThat(node.get("/v1/config/change").body()).contains("settled"));
    return run;
  }

  private void erase(String... ids) {
    Stream.of(ids).forEach(id -> erased.addAll(use.wordsOf(id)));
    eraseAndSearch(ids);
  }

  private void deleteAndEraseAll(String... ids) {
    for (String id : ids) {
      use.delete(id);
      erased.addAll(use.wordsOf(id));
    }
    erased.addAll(use.outdatedWords());
    eraseAndSearch("--all");
  }

  private void eraseAndSearch(String... arguments) {
    Map<String, JsonNode> before = use.records();
    Caller.Run run =
        node.command(Stream.concat(Stream.of("erase"), Stream.of(arguments)).toArray());

    assertThat(run.exitCode()).as(run.err()).isZero();
    assertThat(ByteSearch.find(erased, IntStream.range(0, NODES).mapToObj(cluster::data).toList()))
        .as("after erase %s", List.of(arguments))
        .isEmpty();
    assertThat(use.records()).isEqualTo(before);
  }

  private void searchUnpacked(int... nodes) throws IOException {
    IntStream.of(nodes).parallel().forEach(cluster::stopOne);
    for (int one : nodes) {
      String unpacked = unpacked(cluster.data(one));
      assertThat(erased).filteredOn(unpacked::contains).isEmpty();
      assertThat(use.wordsOf("v9")).anyMatch(unpacked::contains);
    }
    startMissing();
  }

  private static String unpacked(Path data) {
    StringBuilder text = new StringBuilder();
    Configuration configuration = null;
    try (FileDisk disk = FileDisk.open(data, Release.THIS, 32 << 20)) {
      for (String name : disk.list("raft/stores")) {
        if (!name.startsWith("control")) {
          try (KeyValueStore store = disk.openStore("raft/stores/" + name)) {
            text.append(new UnpackedStore(store).largeValues());
            configuration = new UnpackedStore(store).configuration();
          }
        }
      }
    }
    return text + UnpackedIndexes.records(data, configuration);
  }
}
