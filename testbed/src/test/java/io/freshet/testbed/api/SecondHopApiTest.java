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
        sale: {fields: {shop: keyword, price: long}}
        shop: {link: sale.shop, fields: {region: keyword}}
      """;

  @Test
  void aLinkIsPendingJustWhileItsFirstInputIsAnnounced(@TempDir Path dir) throws IOException {
    try (LocalCluster cluster =
        LocalCluster.builder(dir).nodes(1).yaml(YAML).jvmOptions("-Xmx512m").start()) {
      Caller node = new Caller(cluster.url(0));
      assertThat(passesAfter(node, "'group':'video','version':1,'fields':{}")).isTrue();
      // An earlier item leaves the link a cell without a value.
      assertThat(passesAfter(node, "'group':'sale','version':1,'fields':{'shop':'s'}")).isTrue();
      assertThat(passesAfter(node, "'delete':true,'version':2")).isFalse();
      assertThat(passesAfter(node, "'group':'video','version':3,'create':true,'fields':{}"))
          .isTrue();
      assertThat(passesAfter(node, "'group':'sale','announce':2")).isFalse();
      // It packs the record as it is now.
      assertThat(node.command("erase", "--all").exitCode()).isZero();
      assertThat(passesAfter(node, "'group':'sale','version':2,'fields':{'price':1}")).isTrue();
      Caller.Run audit = node.command("audit");
      assertThat(audit.exitCode()).as(audit.toString()).isZero();
    }
  }

  private static boolean passesAfter(Caller node, String change) {
    Caller.Answer written =
        await().until(() -> node.write("{'id':'v'," + change + "}"), it -> it.status() == 200);
    String token = written.headers().firstValue("Freshet-Token").orElseThrow();
    String search = "{'filter':{'shop.region':{'not':'x'}},'wait_for':'" + token + "'}";
    return !node.send("POST", "/v1/search", search).json().required("hits").isEmpty();
  }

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
