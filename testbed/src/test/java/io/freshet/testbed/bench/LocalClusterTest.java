package io.freshet.testbed.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.cluster.Ports;
import io.freshet.testbed.Run;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class LocalClusterTest {
  @TempDir Path dir;

  @AfterEach
  void stop() {
    Run.of("cluster stop --dir " + dir);
  }

  private List<JsonNode> nodes() {
    return JsonMapper.shared()
        .readTree(dir.resolve("cluster.json"))
        .path("nodes")
        .valueStream()
        .toList();
  }

  private List<Long> pids() {
    return nodes().stream().map(node -> node.path("pid").asLong()).toList();
  }

  @Test
  void aClusterKeepsASplitLoadThroughAKillAndAStop() {
    int port = Ports.free(3).first();
    Run.of("cluster start --dir " + dir + " --port " + port).succeeded();
    assertThat(nodes())
        .extracting(node -> node.path("url").asString())
        .containsExactly(
            "http://127.0.0.1:" + port,
            "http://127.0.0.1:" + (port + 1),
            "http://127.0.0.1:" + (port + 2));
    String bench =
        "bench --json --seed 3 --items 500 --parts 2 --rate 200 --queries 5 --probes 1 --warm-up 0 --rehearsal 0 --seconds 2 --url "
            + nodes().stream()
                .map(node -> node.path("url").asString())
                .collect(Collectors.joining(","));
    Run.of(bench + " --part 0 --load-only").succeeded();
    long next = Run.of(bench + " --part 1").succeeded().json().at("/run/next_change").asLong();

    List<Long> before = pids();
    ProcessHandle killed = ProcessHandle.of(before.get(1)).orElseThrow();
    killed.destroyForcibly();
    killed.onExit().join();
    Run.of("cluster start --dir " + dir).succeeded();
    assertThat(pids()).contains(before.get(0), before.get(2)).doesNotContain(before.get(1));

    List<ProcessHandle> running =
        pids().stream().map(pid -> ProcessHandle.of(pid).orElseThrow()).toList();
    Run.of("cluster stop --dir " + dir).succeeded();
    assertThat(running).allMatch(process -> process.info().commandLine().isEmpty());
    assertThat(Run.of("cluster start --dir " + dir + " --port " + (port + 7)).err())
        .contains("was made with --port " + port);

    Run.of("cluster start --dir " + dir).succeeded();
    Path first = dir.resolve("0.json");
    Path second = dir.resolve("1.json");
    Run.of(bench + " --part 0 --resume 0 --recall 20 --await-ready --out " + first).succeeded();
    Run.of(bench + " --part 1 --resume " + next + " --recall 20 --out " + second).succeeded();
    // The hits are the first file's, and only the later part asked after all writes.
    JsonNode merged = Run.of("bench merge --json " + second + " " + first).succeeded().json();
    assertThat(merged.path("vector_recall_at_20").asDouble()).isGreaterThan(0.95);
    assertThat(merged.at("/checks/final_state_is_acknowledged/checked").asLong())
        .isGreaterThan(500);
    assertThat(Run.of("bench merge " + first + " " + first).err())
        .contains("each of the 2 parts is needed once");
  }

  @Test
  void aNodeThatCannotStartIsReportedWithTheEndOfItsLog() {
    Run run =
        Run.of(
            "cluster start --nodes 1 --node-flag=--no-such-flag --dir "
                + dir
                + " --port "
                + Ports.free(1).first());

    assertThat(run.exit()).isEqualTo(1);
    assertThat(run.err()).contains("node 0 has stopped", "--no-such-flag");
    assertThat(dir.resolve("cluster.json")).doesNotExist();
  }

  @Test
  void aNodeOutlivesTheHangUpThatAnOrphanedGroupIsSent() throws Exception {
    try (LocalCluster cluster = LocalCluster.builder(dir.resolve("own")).nodes(1).start()) {
      ProcessHandle node = cluster.handles().getFirst();
      assertThat(new ProcessBuilder("sh", "-c", "kill -HUP " + node.pid()).start().waitFor())
          .isZero();
      assertThatThrownBy(() -> node.onExit().get(3, TimeUnit.SECONDS))
          .isInstanceOf(TimeoutException.class);
      cluster.awaitServing();
    }
  }
}
