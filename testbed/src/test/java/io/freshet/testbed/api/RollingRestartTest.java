package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.testbed.api.Caller.Answer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(400)
class RollingRestartTest {
  /** Each request is sent once, through a gateway that stays up meanwhile. */
  @Test
  void noRequestThroughAnotherGatewayFails(@TempDir Path dir) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.builder(dir).nodes(3).yaml(Caller.YAML).jvmOptions("-Xmx256m").start()) {
      int version = 0;
      for (int node = 0; node < cluster.size(); node++) {
        Caller other = new Caller(cluster.url((node + 1) % cluster.size()));
        int stopping = node;
        CompletableFuture<Void> restarted =
            CompletableFuture.runAsync(
                () -> restart(cluster, stopping), Thread::startVirtualThread);
        do {
          int next = ++version;
          Answer written =
              other.write(
                  IntStream.range(0, 20)
                      .mapToObj(item -> put("item" + item, "catalog", next, "{}"))
                      .toArray(String[]::new));
          assertThat(written.status()).as(written.body()).isEqualTo(200);
          Answer found =
              other.send("POST", "/v1/search", "{'limit':20,'wait_for':'" + written.token() + "'}");
          assertThat(found.json().findValues("version"))
              .as(found.body())
              .hasSize(20)
              .allMatch(shown -> shown.asInt() == next);
        } while (!restarted.isDone());
        restarted.join();
      }
    }
  }

  @Test
  void restartedGatewayTurnsClientsAwayUntilItReachesItsCluster(@TempDir Path dir)
      throws Exception {
    try (LocalCluster cluster =
        LocalCluster.builder(dir).nodes(2).yaml(Caller.YAML).jvmOptions("-Xmx256m").start()) {
      Caller node = new Caller(cluster.url(0));
      cluster.killAll();
      cluster.restart(0);
      while (node.command("status").out().isEmpty()) {
        Thread.sleep(50);
      }
      for (Answer answer :
          List.of(
              node.write(put("a", "catalog", 1, "{}")), node.send("POST", "/v1/search", "{}"))) {
        assertThat(answer.status()).isEqualTo(503);
        assertThat(answer.body()).contains("still starting");
      }
      assertThat(node.get("/health/ready").status()).isEqualTo(503);
      assertThat(node.get("/health/live").status()).isEqualTo(200);

      cluster.restart(1);
      cluster.awaitServing();
      assertThat(node.write(put("a", "catalog", 1, "{}")).outcomes()).containsExactly("applied");
    }
  }

  private static void restart(LocalCluster cluster, int node) {
    ProcessHandle process = cluster.handles().get(node);
    process.destroy();
    process.onExit().join();
    try {
      cluster.restart(node);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    cluster.awaitServing();
    while (new Caller(cluster.url(node)).command("status", "--check").exitCode() != 0) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
    }
  }
}
