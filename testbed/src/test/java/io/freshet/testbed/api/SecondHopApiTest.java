package io.freshet.testbed.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.freshet.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecondHopApiTest {
  private static final int ITEMS = 3000;
  private static final String YAML =
      """
      owner: video
      groups:
        video: {fields: {creator: keyword}}
        creator: {link: video.creator, fields: {network: keyword}}
        network: {link: creator.network, fields: {region: keyword, name: text}}
      """;

  @Test
  void aSecondHopThatNeverComesDoesNotStayPending(@TempDir Path dir) throws IOException {
    try (LocalCluster cluster =
        LocalCluster.builder(dir).nodes(1).yaml(YAML).jvmOptions("-Xmx512m").start()) {
      Caller node = new Caller(cluster.url(0));
      String line = "{'id':'v%1$d','group':'video','version':1,'fields':{'creator':'c%1$d'}}";
      String[] lines = IntStream.range(0, ITEMS).mapToObj(line::formatted).toArray(String[]::new);
      await().atMost(Duration.ofMinutes(1)).until(() -> node.write(lines).status() == 200);

      String search = "{'filter':{'network.region':{'not':'x'}},'count':true}";
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> node.send("POST", "/v1/search", search).json().path("total").asInt(0) == ITEMS);
      assertThat(node.get("/v1/items/v0").json().path("groups").has("network")).isFalse();
      assertThat(node.command("audit").exitCode()).isZero();
    }
  }
}
