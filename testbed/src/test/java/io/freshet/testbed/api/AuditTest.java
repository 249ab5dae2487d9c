package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.model.json.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Timeout(600)
class AuditTest {
  private static final int ITEMS = 8000;

  @Test
  void findsNoDifferenceWhileWritesGoOnAndDoesNotVouchForADeadReplica(@TempDir Path folder)
      throws IOException {
    try (LocalCluster cluster =
        LocalCluster.builder(folder).nodes(3).yaml(Caller.YAML).jvmOptions("-Xmx512m").start()) {
      Caller node = new Caller(cluster.url(0));
      node.load(
          IntStream.range(0, ITEMS)
              .mapToObj(i -> put("v" + i, "catalog", 1, "{'title':'first'}"))
              .toArray(String[]::new));
      AtomicBoolean stop = new AtomicBoolean();
      AtomicLong version = new AtomicLong(1);
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(
              () -> {
                Random random = new Random(1);
                while (!stop.get()) {
                  node.write(
                      Stream.generate(() -> change(random, version.incrementAndGet()))
                          .limit(500)
                          .toArray(String[]::new));
                }
              },
              task -> new Thread(task).start());
      try {
        for (int round = 0; round < 3 || (version.get() < 20_000 && !writer.isDone()); round++) {
          Caller.Run run = node.command("audit", "--json");
          assertThat(run.exitCode()).as("%s", run).isZero();
          JsonNode report = Json.MAPPER.readTree(run.out());
          long rows = report.get("rows").asLong();
          assertThat(rows).isGreaterThanOrEqualTo(ITEMS);
          assertThat(report.findValues("compared").stream().mapToLong(JsonNode::asLong).sum())
              .isBetween(rows, 3 * rows);
        }
      } finally {
        stop.set(true);
        writer.join();
      }
      assertThat(node.send("POST", "/v1/audit", "").json().get("replicas")).hasSize(3);
      assertThat(node.send("POST", "/v1/audit?cursor=nonsense", "").status()).isEqualTo(400);
      assertThat(node.get("/metrics").body()).contains("freshet_audit_differences_total 0.0");

      cluster.kill(2);
      Caller.Run run = node.command("audit");
      assertThat(run.exitCode()).as("%s", run).isNotZero();
    }
  }

  private static String change(Random random, long version) {
    String id = "v" + random.nextInt(ITEMS + ITEMS / 4);
    return switch (random.nextInt(50) / 7) {
      case 0, 1 ->
          put(
              id,
              "catalog",
              version,
              "{'title':'%s'}".formatted("word ".repeat(random.nextInt(20)) + version));
      case 2, 3 ->
          put(
              id,
              "moderation",
              version,
              random.nextInt(3) == 0 ? "{'state':'taken_down'}" : "{'state':'fine'}");
      case 4, 5 -> put(id, "quality", version, "{'score':0.5}");
      case 6 -> "{'id':'%s','group':'catalog','announce':%d}".formatted(id, version);
      default -> "{'id':'%s','delete':true,'version':%d}".formatted(id, version);
    };
  }
}
