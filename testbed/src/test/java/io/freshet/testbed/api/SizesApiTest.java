package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.freshet.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class SizesApiTest {
  private static final String YAML =
      """
      owner: catalog
      groups:
        catalog: {fields: {title: text, body: {type: text, returned: false}, views: long}}
        look: {fields: {vector: {type: vector, precision: half}}}
        sound: {fields: {vector: {type: vector, precision: byte, returned: false}}}
      """;

  private static LocalCluster cluster;
  private static Caller node;

  @BeforeAll
  static void start(@TempDir Path dir) throws IOException {
    cluster = LocalCluster.builder(dir).nodes(1).yaml(YAML).jvmOptions("-Xmx256m").start();
    node = new Caller(cluster.url(0));
    node.write(
        IntStream.range(0, 5000)
            .mapToObj(n ->
                put(
                    "i" + n,
                    "catalog",
                    1,
                    "{'title':'short','body':'a long body of w%d','views':%d}".formatted(n, n)))
            .toArray(String[]::new));
    node.write(
        put("i7", "look", 1, "{'vector':[0.1,1]}"), put("i7", "sound", 1, "{'vector':[0.3,1]}"));
    node.get(
        "/v1/cut?timeout_ms=60000&wait_for="
            + node.get("/v1/fence").json().path("fence").asString());
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aFieldThatIsNotReturnedIsStillSearched() {
    for (JsonNode item :
        List.of(
            node.get("/v1/items/i7").json(),
            node.send("POST", "/v1/search", "{'q':'w7'}").json().at("/hits/0"),
            node.send("POST", "/v1/search", "{'q':'w7','fields':['catalog','look','sound']}")
                .json()
                .at("/hits/0"))) {
      assertThat(item.path("groups").propertyNames()).containsExactly("catalog", "look");
      assertThat(item.at("/groups/catalog/fields").propertyNames())
          .containsExactly("title", "views");
    }
    assertThat(node.send("POST", "/v1/search", "{'fields':['catalog.body']}").body())
        .contains("returned: false");
  }

  @Test
  void aVectorIsRoundedOnceAndItsResendIsADuplicate() {
    assertThat(node.get("/v1/items/i7").json().at("/groups/look/fields/vector/0").asDouble())
        .isBetween(0.09997, 0.09998);
    assertThat(
            node.write(
                    put("i7", "look", 1, "{'vector':[0.1,1]}"),
                    put("i8", "look", 1, "{'vector':[1e6,1]}"))
                .outcomes())
        .containsExactly("duplicate", "invalid");
  }

  @Test
  void sizesShowWhereTheRoomGoes() {
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> {
          JsonNode sizes = node.get("/v1/status/sizes").json();
          assertThat(sizes.at("/fields/1/index_bytes").asLong())
              .isGreaterThan(4 * sizes.at("/fields/0/index_bytes").asLong());
          assertThat(sizes.at("/fields/2/index_bytes").asLong()).isBetween(2 * 5000L, 8 * 5000L);
          assertThat(sizes.at("/shards/0/staging_bytes").asLong()).isPositive();
          assertThat(sizes.at("/shards/0/search_bytes").asLong()).isPositive();
          assertThat(sizes.path("more_items_fit").asLong()).isBetween(10_000L, 5_000_000L);
        });
    assertThat(node.command("status", "--sizes").out())
        .contains("5,000 items; about", "catalog.body");
  }
}
