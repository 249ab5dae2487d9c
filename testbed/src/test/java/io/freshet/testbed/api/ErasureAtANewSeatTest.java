package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.testbed.faults.clients.ByteSearch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ErasureAtANewSeatTest {
  private static final List<String> SECRET = List.of("secretname");

  @Test
  void aNodeThatWasDoneAndThenJoinsTheControlGroupPurgesItsCopy(@TempDir Path dir)
      throws IOException {
    try (LocalCluster cluster =
        LocalCluster.builder(dir)
            .nodes(4)
            .nodeFlags("--shards", "1", "--replace-after", "25")
            .flagsOf(3, "--roles", "control,gateway")
            .yaml(
                "{owner: a, groups: {a: {fields: {by: keyword}}, b: {link: a.by, fields: {name: text}}}}")
            .jvmOptions("-Xmx384m")
            .start()) {
      List<Path> spare = List.of(cluster.data(3));
      Caller node = new Caller(cluster.url(0));
      String[] items =
          IntStream.range(0, 5000)
              .mapToObj(n -> put("v" + n, "a", 1, "{'by':'c" + n % 10 + "'}"))
              .toArray(String[]::new);
      await().until(() -> node.write(put("c1", "b", 1, "{'name':'qzsecretname'}")).status() == 200);
      await().until(() -> node.write(items).status() == 200);
      // The words are counted for ranking, and that puts them in the control group.
      await()
          .untilAsserted(() ->
              assertThat(
                      node.send("POST", "/v1/search", "{'q':'qzsecretname','count':true}").body())
                  .contains("\"total\":500")
                  .doesNotContain("provisional_scores"));

      cluster.kill(1);
      await().until(() -> node.write(put("c1", "b", 2, "{}")).status() == 200);
      await().until(() -> node.send("POST", "/v1/erasure/c1", "").status() == 200);
      // Asking hurries the spare node, which has nothing to do yet.
      await()
          .until(() ->
              node.get("/v1/erasure").status() == 200 && !ByteSearch.find(SECRET, spare).isEmpty());
      cluster.restart(1);
      await().until(() -> node.get("/v1/erasure").json().path("done").asBoolean(false));

      assertThat(ByteSearch.find(SECRET, spare)).isEmpty();
    }
  }

  private static ConditionFactory await() {
    return Awaitility.await().pollInterval(Duration.ofMillis(300)).atMost(Duration.ofMinutes(2));
  }
}
