package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A real disk fills under each kind of background work. Once the log has room again, takedowns must
 * pass, and once there is plenty the node must end that work and be healthy, all by itself.
 */
class FullDiskTest {
  private static final String YAML =
      "{owner: a, groups: {a: {fields: {text: {type: text, phrases: %s}}}, b: {fields: {down: boolean}, hide_when: {down: true}}}}";
  private static final int ENOUGH_FOR_THE_LOG_MIB = 170;
  private static final int PLENTY_MIB = 2000;

  private final Random random = new Random(1);
  private SmallDiskNode disk;
  private Caller node;
  private int items;
  private int takedowns;

  @Test
  void theNodeTakesTakedownsAndRecoversAfterEachKindOfWork(@TempDir Path dir) throws Exception {
    assumeTrue(SmallDiskNode.canStart(), "It needs a mount namespace");
    try (SmallDiskNode started = new SmallDiskNode(dir, YAML.formatted(false), PLENTY_MIB)) {
      disk = started;
      node = new Caller(disk.url());

      load(20);
      await().until(() -> disk.has("search/shard-0-index-0/text"));
      outlastAFullDisk();

      disk.leaveFree(ENOUGH_FOR_THE_LOG_MIB);
      await().until(() -> node.send("POST", "/v1/erasure", "").status() == 200);
      await()
          .untilAsserted(
              () -> assertThat(node.get("/v1/erasure").body()).contains("MiB of free disk"));
      assertThat(node.get("/v1/status").body()).contains("erasure cannot go on");
      disk.leaveFree(PLENTY_MIB);
      await()
          .until(() ->
              disk.has("search/shard-0-index-0.incoming")
                  || disk.has("search/shard-0-index-0/clean"));
      outlastAFullDisk();
      await()
          .untilAsserted(
              () -> assertThat(node.get("/v1/erasure").body()).contains("\"done\":true"));

      Path next = Files.writeString(dir.resolve("next.yaml"), YAML.formatted(true));
      Thread applying = Thread.startVirtualThread(() -> node.command("config", "apply", next));
      await().until(() -> disk.has("search/shard-0-index-2"));
      outlastAFullDisk();
      await()
          .untilAsserted(
              () -> assertThat(node.get("/v1/config/change").body()).contains("settled"));
      applying.join();
      await().untilAsserted(() -> assertThat(disk.namesIn("search")).hasSize(1));

      Thread splitting = Thread.startVirtualThread(() -> node.command("split", "2"));
      await().until(() -> disk.has("search/shard-1-index-0") || disk.has("search/shard-1-index-2"));
      outlastAFullDisk();
      splitting.join();
      await().untilAsserted(() -> assertThat(node.command("audit").exitCode()).isZero());

      fillTheDiskOfANodeThatGetsCopies(dir.resolve("second"));
    }
  }

  /** Whether writes pass meanwhile depends on whether its first copy has its vote yet. */
  private void fillTheDiskOfANodeThatGetsCopies(Path dir) throws IOException {
    try (SmallDiskNode joining = new SmallDiskNode(dir, disk, PLENTY_MIB)) {
      disk = joining;
      await().until(() -> disk.namesIn("raft/stores").toString().contains("shard"));
      keepFull(() -> true);
      recover();
      await()
          .untilAsserted(() ->
              assertThat(node.get("/v1/status").json().path("shards"))
                  .hasSize(2)
                  .allMatch(shard -> shard.path("staging").size() == 2)
                  .allMatch(shard -> shard.path("search").size() == 2));
      await().untilAsserted(() -> assertThat(node.command("audit").exitCode()).isZero());
    }
  }

  private void outlastAFullDisk() throws IOException {
    keepFull(() -> takeDown().status() != 200);
    recover();
  }

  private void keepFull(BooleanSupplier meanwhile) throws IOException {
    disk.leaveFree(0);
    await()
        .during(Duration.ofSeconds(3))
        .until(() -> {
          disk.leaveFree(0);
          return meanwhile.getAsBoolean();
        });
  }

  private void recover() throws IOException {
    disk.leaveFree(ENOUGH_FOR_THE_LOG_MIB);
    await().untilAsserted(() -> assertThat(takeDown().status()).isEqualTo(200));
    takedowns++;
    await()
        .untilAsserted(() ->
            assertThat(node.send("POST", "/v1/search", "{'q':'rye','count':true,'limit':0}").body())
                .contains("\"total\":" + (items - takedowns)));

    disk.leaveFree(PLENTY_MIB);
    await()
        .untilAsserted(
            () -> assertThat(node.get("/v1/status").body()).contains("\"healthy\":true"));
  }

  private Caller.Answer takeDown() {
    return node.write(put("i" + takedowns, "b", 1, "{'down':true}"));
  }

  /** Rare words make large segments, which are drained and merged for a while. */
  private void load(int thousands) {
    for (; items < 1000 * thousands; items += 1000) {
      String[] lines =
          IntStream.range(items, items + 1000)
              .mapToObj(n -> put("i" + n, "a", 1, "{'text':'rye " + rareWords() + "'}"))
              .toArray(String[]::new);
      await().ignoreExceptions().until(() -> node.write(lines).status() == 200);
    }
  }

  private String rareWords() {
    return random
        .longs(40, 0, 1L << 40)
        .mapToObj(n -> Long.toString(n, 36))
        .collect(Collectors.joining(" "));
  }

  private static ConditionFactory await() {
    return Awaitility.await().pollInterval(Duration.ofMillis(20)).atMost(Duration.ofSeconds(100));
  }
}
