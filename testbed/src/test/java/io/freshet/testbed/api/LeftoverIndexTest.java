package io.freshet.testbed.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.testbed.faults.clients.ByteSearch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class LeftoverIndexTest {
  @Test
  void erasureReachesAnIndexThatANodeLostWhileItWasDown(@TempDir Path dir) throws IOException {
    try (LocalCluster cluster =
        LocalCluster.builder(dir)
            .nodes(3)
            .nodeFlags("--shards=1")
            .yaml("{owner: a, groups: {a: {fields: {title: text}}}}")
            .jvmOptions("-Xmx512m")
            .start()) {
      Caller node = new Caller(cluster.url(0));
      String put = "{'id':'x','group':'a','version':1,'fields':{'title':'qzsecret'}}";
      eventually(() -> node.write(put).status() == 200);
      List<Path> index = List.of(cluster.data(2).resolve("search"));
      eventually(() -> !ByteSearch.find(List.of("qzsecret"), index).isEmpty());

      cluster.kill(2);
      Path saved = dir.resolve("saved");
      copy(index.getFirst(), saved);
      eventually(() -> node.get("/v1/status").body().contains("\"alive\":false"));
      eventually(() -> node.command("copies", "search", 2).exitCode() == 0);
      eventually(() -> node.get("/v1/status").json().at("/shards/0/search").size() == 2);
      cluster.restart(2);
      eventually(() -> ByteSearch.find(List.of("qzsecret"), index).isEmpty());

      // This is the disk of a node that had saved the new map, but was killed before it deleted.
      cluster.awaitServing();
      cluster.kill(2);
      MoreFiles.deleteRecursively(index.getFirst(), RecursiveDeleteOption.ALLOW_INSECURE);
      Files.move(saved, index.getFirst());
      cluster.restart(2);
      cluster.awaitServing();
      eventually(() -> node.write("{'id':'x','delete':true,'version':2}").status() == 200);
      assertThat(node.command("erase", "x").exitCode()).isZero();

      List<Path> disks = IntStream.range(0, 3).mapToObj(cluster::data).toList();
      assertThat(ByteSearch.find(List.of("qzsecret"), disks)).isEmpty();
    }
  }

  private static void copy(Path from, Path to) throws IOException {
    for (Path file : MoreFiles.fileTraverser().breadthFirst(from)) {
      Files.copy(file, to.resolve(from.relativize(file)));
    }
  }

  private static void eventually(Callable<Boolean> condition) {
    await().atMost(Duration.ofMinutes(2)).until(condition);
  }
}
