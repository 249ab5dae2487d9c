package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.testbed.api.Caller.Answer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code freshet node --processes}. */
@Timeout(300)
class ProcessesTest {
  @Test
  void oneCommandKeepsItsNodesRunningAndNoneOutlivesIt(@TempDir Path dir) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.builder(dir)
            .nodes(1)
            .yaml(Caller.YAML)
            .nodeFlags("--processes=3", "--rehearse=0")
            .jvmOptions("-Xmx900m")
            .start()) {
      Caller last = new Caller(cluster.urls().getLast());
      assertThat(last.write(put("a", "catalog", 1, "{}")).outcomes()).containsExactly("applied");
      assertThat(last.get("/v1/status").json().get("nodes")).hasSize(3);
      List<ProcessHandle> nodes = nodesOf(cluster);
      assertThat(nodes).hasSize(3).allMatch(node -> commandOf(node).contains("-Xmx300m"));

      // Even if all are killed at once, they come back with what they had acknowledged.
      nodes.forEach(ProcessHandle::destroyForcibly);
      nodes.forEach(node -> node.onExit().join());
      cluster.awaitServing();
      assertHasTheItem(last);

      nodes = nodesOf(cluster);
      assertThat(cluster.stopOne(0)).isTrue();
      assertThat(nodes).hasSize(3).noneMatch(ProcessHandle::isAlive);

      cluster.restart(0);
      cluster.awaitServing();
      assertHasTheItem(last);

      nodes = nodesOf(cluster);
      cluster.kill(0);
      // A process that nobody has waited for yet has no command line.
      assertThat(nodes).hasSize(3).allMatch(node -> commandOf(node).isEmpty());
      assertThat(Files.readString(cluster.log(0))).contains("[2] ", "starts again in 2 s");

      Caller.Run fewer = Caller.freshet("node", "--data", cluster.data(0).toString());
      assertThat(fewer.exitCode()).isEqualTo(2);
      assertThat(fewer.err()).contains("leaves out the nodes in", "drain");
    }
  }

  @Test
  void badFlagsAreRefusedBeforeAnyNodeStarts(@TempDir Path dir) {
    String data = "--data=" + dir.resolve("data");
    assertThat(Caller.freshet("node", data, "--processes=0").err()).contains("1 to 64");
    assertThat(Caller.freshet("node", data, "--processes=3", "--address=127.0.0.1:7402").err())
        .contains("overlap");
    assertThat(Caller.freshet("node", data, "--processes=2", "--shards=-1").err())
        .contains("the number of shards");
    assertThat(dir.resolve("data")).doesNotExist();
  }

  private static List<ProcessHandle> nodesOf(LocalCluster cluster) {
    return cluster.handles().getFirst().children().toList();
  }

  private static String commandOf(ProcessHandle process) {
    return process.info().commandLine().orElse("");
  }

  private static void assertHasTheItem(Caller caller) {
    Answer again = caller.write(put("a", "catalog", 1, "{}"));
    assertThat(again.outcomes()).as(again.body()).containsExactly("duplicate");
  }
}
