package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.testbed.api.Caller.Answer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Four nodes with three copies of each shard, so that no two search the same shards together. */
@Timeout(400)
class SameRankingTest {
  private static final int ITEMS = 3000;

  private final Random random = new Random(1);
  private String token = "";

  @Test
  void everyNodeGivesTheSameHitsAndScoresAlsoAfterACrash(@TempDir Path dir) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.builder(dir).nodes(4).yaml(Caller.YAML).jvmOptions("-Xmx256m").start()) {
      List<String> searches = new ArrayList<>();
      for (int i = 0; i < 15; i++) {
        searches.add("'q':'" + words(1 + i % 3) + "','match':'any','prefix':" + (i % 5 == 0));
      }
      List<JsonNode> last = List.of();
      for (int version = 1; version <= 3; version++) {
        write(new Caller(cluster.url(version)), version);
        last = agreedHits(cluster, searches);
      }
      cluster.kill(1);
      assertThat(hits(cluster, 2, searches)).isEqualTo(last);
      cluster.restart(1);
      cluster.awaitServing();
      assertThat(agreedHits(cluster, searches)).isEqualTo(last);
    }
  }

  private void write(Caller node, int version) {
    String[] lines =
        IntStream.range(0, ITEMS)
            .filter(item -> item % version == 0)
            .mapToObj(item ->
                put("i" + item, "catalog", version, "{'title':'" + words(1 + item % 9) + "'}"))
            .toArray(String[]::new);
    token = node.load(lines);
  }

  private List<JsonNode> agreedHits(LocalCluster cluster, List<String> searches) {
    List<JsonNode> first = hits(cluster, 0, searches);
    for (int node = 1; node < cluster.size(); node++) {
      assertThat(hits(cluster, node, searches)).isEqualTo(first);
    }
    return first;
  }

  private List<JsonNode> hits(LocalCluster cluster, int node, List<String> searches) {
    List<JsonNode> pages = new ArrayList<>();
    for (String search : searches) {
      Answer found =
          new Caller(cluster.url(node))
              .send("POST", "/v1/search", "{" + search + ",'wait_for':'" + token + "'}");
      assertThat(found.json().path("hits")).as(found.body()).isNotEmpty();
      pages.add(found.json().get("hits"));
    }
    return pages;
  }

  private String words(int count) {
    return IntStream.range(0, count)
        .mapToObj(_ -> "w" + (int) Math.pow(300, random.nextDouble()))
        .collect(Collectors.joining(" "));
  }
}
