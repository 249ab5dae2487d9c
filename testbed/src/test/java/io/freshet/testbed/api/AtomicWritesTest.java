package io.freshet.testbed.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.client.Change;
import io.freshet.client.FreshetClient;
import io.freshet.client.Item;
import io.freshet.client.Version;
import io.freshet.client.WriteResult;
import io.freshet.client.WriteResult.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class AtomicWritesTest {
  private static final String YAML =
      """
      owner: catalog
      groups:
        catalog: {fields: {title: text, blob: {type: text, index: false}}}
        offer: {fields: {price: long}}
        stock: {versions: staging, fields: {left: long}}
      """;

  private static LocalCluster cluster;
  private static FreshetClient client;

  @BeforeAll
  static void start(@TempDir Path dir) throws IOException {
    cluster = LocalCluster.builder(dir).nodes(1).yaml(YAML).jvmOptions("-Xmx1g").start();
    client = FreshetClient.builder(cluster.url(0).toString()).build();
  }

  @AfterAll
  static void stop() {
    client.close();
    cluster.close();
  }

  private static Change title(String id, long version) {
    return Change.put(id, "catalog", Version.of(version), Map.of("title", "v" + version));
  }

  @Test
  void conflictUndoesItsOwnItemsLinesAndNoOthers() {
    client.writeAtomically(List.of(title("a", 1), Change.add("a", "stock", Map.of("left", 5))));

    List<WriteResult> results =
        client.writeAtomically(
            List.of(
                title("a", 2),
                title("b", 1),
                Change.add("a", "stock", Map.of("left", 1)),
                Change.expect("a", "stock", Version.of(1), Map.of("left", 0))));

    assertThat(results)
        .extracting(WriteResult::outcome)
        .containsExactly(Outcome.CONFLICT, Outcome.APPLIED, Outcome.CONFLICT, Outcome.CONFLICT);
    assertThat(results.getFirst().reason()).contains("group stock");
    Item row = client.stagingRow("a").orElseThrow();
    assertThat(row.groups().get("catalog").version()).isEqualTo(Version.of(1));
    assertThat(row.groups().get("stock").fields().get("left").asInt()).isEqualTo(5);
  }

  @Test
  void lineThatCannotBeReadStopsTheRequest() {
    Change unfit = Change.put("d", "offer", Version.of(1), Map.of("price", "free"));

    assertThat(client.writeAtomically(List.of(title("c", 1), unfit)))
        .extracting(WriteResult::outcome)
        .containsOnly(Outcome.INVALID);
    assertThat(client.stagingRow("c")).isEmpty();
  }

  /** The first value fills a request to the shard, so a plain write takes two log entries. */
  @Test
  void noReadSeesOneGroupWithoutTheOther() {
    Map<String, String> large = Map.of("blob", "x".repeat(600_000));
    CompletableFuture<?> writes =
        CompletableFuture.runAsync(() -> {
          for (int version = 1; version <= 40; version++) {
            Version at = Version.of(version);
            client.writeAtomically(
                List.of(
                    Change.put("e", "catalog", at, large),
                    Change.put("e", "offer", at, Map.of("price", version))));
          }
        });

    int seen = 0;
    while (!writes.isDone() || seen == 0) {
      Map<String, Item.Group> groups = client.item("e").map(Item::groups).orElse(Map.of());
      if (!groups.isEmpty()) {
        seen++;
        assertThat(groups).containsKey("offer");
        assertThat(groups.get("offer").version()).isEqualTo(groups.get("catalog").version());
      }
    }
    writes.join();
  }
}
