package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.testbed.api.Caller.Run;
import io.freshet.testbed.sources.JsonServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Timeout(120)
class ModelChangeTest {
  private static final int ITEMS = 50;

  @TempDir Path folder;
  private final JsonServer service = new JsonServer(this::derive);
  private volatile int newestKnownModel = 1;
  private LocalCluster cluster;
  private Caller node;

  @AfterEach
  void stop() {
    cluster.close();
    service.close();
  }

  @Test
  void theOldVectorsServeUntilAnOperatorSwitchesAndTheChangeCanBeUndone() throws Exception {
    start(embedding(1));
    node.write(put("never", "catalog", 1, "{'title':'refused from 1'}"));
    await(() -> withVectorOf(1) == ITEMS);

    assertThat(apply(embedding(2)).out()).contains("freshet config switch");
    node.write(put("v0", "catalog", 2, "{'title':'edited'}"));
    await(() -> served("v0").contains("edited/1"));
    await(
        () -> node.get("/v1/config/change").json().at("/next_models/0/owed").asInt(0) == ITEMS + 1);
    assertThat(node.command("config", "switch").err()).contains("nothing was switched");
    assertThat(withVectorOf(1)).isEqualTo(ITEMS);
    assertThat(node.command("config", "cancel").exitCode()).isZero();
    assertThat(node.get("/v1/config/change").body()).doesNotContain("next_models");

    assertThat(apply(embedding(2)).exitCode()).isZero();
    cluster.restart(0);
    cluster.awaitServing();
    newestKnownModel = 2;
    awaitNextValues();
    assertThat(withVectorOf(1)).isEqualTo(ITEMS);
    for (String path :
        List.of("/v1/items/v0", "/v1/feed/records", "/v1/feed/notices", "/v1/config")) {
      assertThat(node.get(path).body()).contains("derived").doesNotContain("@next", "edited/2");
    }

    assertThat(node.command("config", "switch").exitCode()).isZero();
    assertThat(withVectorOf(2)).isEqualTo(ITEMS);
    assertThat(served("v0")).contains("edited/2", "[2,2]");

    assertThat(node.command("config", "rollback").exitCode()).isZero();
    awaitNextValues();
    assertThat(withVectorOf(2)).isEqualTo(ITEMS);
    assertThat(node.command("config", "switch").exitCode()).isZero();
    assertThat(withVectorOf(1)).isEqualTo(ITEMS);
    assertThat(served("v0")).contains("edited/1", "[2,2,1]");
    assertThat(node.command("audit").exitCode()).isZero();
  }

  @Test
  void aClassifierHidesByItsOldVerdictsUntilAllTheNewOnesAreIn() throws Exception {
    start(classifier(1));
    await(() -> total("{'count':true}") == ITEMS - 1);

    assertThat(apply(classifier(2)).out()).contains("It takes over");
    await(() -> node.get("/v1/config/change").json().at("/next_models/0/owed").asInt(0) == ITEMS);
    assertThat(total("{'count':true}")).isEqualTo(ITEMS - 1);
    assertThat(node.get("/v1/items/v1").status()).isEqualTo(404);

    newestKnownModel = 3;
    await(() -> served("v1").contains("t1/2"));
    assertThat(node.get("/v1/items/v2").status()).isEqualTo(404);
    assertThat(total("{'count':true}")).isEqualTo(ITEMS - 1);

    node.write(put("v5", "catalog", 2, "{'title':'refused from 3'}"));
    await(() ->
        served("v5").contains("3/2") && node.get("/v1/config/change").body().contains("settled"));
    assertThat(apply(classifier(3)).exitCode()).isZero();
    await(() -> node.send("POST", "/v1/config/switch", "").body().contains("'v5'"));
    assertThat(served("v5")).contains("3/2");
    assertThat(node.command("config", "switch", "--incomplete").exitCode()).isZero();
    assertThat(node.get("/v1/items/v5").status()).isEqualTo(404);
  }

  @Test
  void noSwitchDropsAStaleVerdictUnasked() throws Exception {
    String stale = "serve_stale: true, hide_when";
    start(classifier(1).replace("hide_when", stale));
    await(() ->
        served("v2").contains("t2/1")
            && total("{'count':true}") == ITEMS - 1
            && node.get("/v1/items/v1?include_hidden=true").body().contains("t1/1"));
    node.write(put("v1", "catalog", 2, "{'title':'refused from 1'}"));
    newestKnownModel = 2;

    assertThat(apply(classifier(2).replace("hide_when", stale)).exitCode()).isZero();
    await(() ->
        node.get("/v1/config/change").json().at("/next_models/0/owed").asInt(0) <= 1
            && !node.send("POST", "/v1/config/switch/plan", "").body().contains("is queued"));
    assertThat(node.send("POST", "/v1/config/switch", "").body()).contains("nothing was switched");
    assertThat(node.get("/v1/items/v1").status()).isEqualTo(404);
  }

  private String embedding(int model) {
    return yaml(
        model, "fields: {label: keyword, vector: {type: vector, dimensions: " + (model + 1) + "}}");
  }

  private String classifier(int model) {
    return yaml(model, "fields: {label: keyword}, hide_when: {label: [t1/1, t2/2]}")
        .replace("/derive", "/classify");
  }

  private String yaml(int model, String rest) {
    return """
    owner: catalog
    groups:
      catalog: {fields: {title: text}}
      derived: {derive: {from: [catalog.title], url: "%s/derive", model: %d}, %s}
    """
        .formatted(service.url(), model, rest);
  }

  private JsonServer.Reply derive(JsonServer.Request request) {
    int model = request.body().path("model").asInt();
    List<Object> items = new ArrayList<>();
    for (JsonNode item : request.body().path("items")) {
      String title = item.at("/inputs/title").asString();
      String label = title + "/" + model;
      Object fields =
          request.uri().endsWith("/classify")
              ? Map.of("label", label)
              : Map.of("label", label, "vector", vectorOf(model));
      if (IntStream.rangeClosed(1, model).noneMatch(from -> title.equals("refused from " + from))) {
        items.add(Map.of("id", item.path("id"), "fields", fields));
      }
    }
    return new JsonServer.Reply(200, Map.of("items", model > newestKnownModel ? List.of() : items));
  }

  private static List<Integer> vectorOf(int model) {
    return IntStream.rangeClosed(1, model + 1).boxed().toList();
  }

  private void start(String yaml) throws IOException {
    cluster =
        LocalCluster.builder(folder.resolve("cluster"))
            .nodes(1)
            .yaml(yaml)
            .jvmOptions("-Xmx512m")
            .start();
    node = new Caller(cluster.url(0));
    node.write(
        IntStream.range(0, ITEMS)
            .mapToObj(n -> put("v" + n, "catalog", 1, "{'title':'t" + n + "'}"))
            .toArray(String[]::new));
  }

  private void awaitNextValues() throws InterruptedException {
    await(() -> node.send("POST", "/v1/config/switch/plan", "").status() == 200);
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(50);
    }
  }

  private String served(String id) {
    return node.get("/v1/items/" + id).body();
  }

  private int withVectorOf(int model) {
    return total(
        "{'vector':{'field':'derived.vector','values':" + vectorOf(model) + "},'count':true}");
  }

  private int total(String search) {
    return node.send("POST", "/v1/search", search.replace('\'', '"')).json().get("total").asInt();
  }

  private Run apply(String yaml) throws IOException {
    return node.command("config", "apply", Files.writeString(folder.resolve("next.yaml"), yaml));
  }
}
