package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.testbed.faults.clients.ByteSearch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Two collections get the same writes of every kind, and one of them is closed meanwhile. The
 * copies that it has from its builder's files must then answer as the open one does.
 */
@Timeout(300)
class ClosedCollectionTest {
  private static final String LATER_GROUP =
      """
        late:
          derive: {from: [catalog.description], builtin: tokens}
          fields: {tokens: keyword}
      """;
  private static final List<String> SECRET = List.of("secretname");
  private static final List<String> SEARCHES =
      List.of(
          "'q':'rye'",
          "'q':'reborn'",
          "'q':'former'",
          "'filter':{'late.tokens':'salt'}",
          "'filter':{'tokens.tokens':'oven'}",
          "'filter':{'engagement.views':{'gt':500}}",
          "'query':{'none':[{'filter':{'quality.score':{'gt':0.5}}}]}",
          "'filter':{'creator.banned':false}");

  private final EveryKindOfWrite writes = new EveryKindOfWrite();

  @Test
  void shippedCopiesAnswerAsAnOpenCollectionDoes(@TempDir Path folder) throws IOException {
    try (LocalCluster cluster =
        LocalCluster.builder(folder)
            .nodes(3)
            .nodeFlags("--shards=1")
            .yaml(EveryKindOfWrite.YAML)
            .jvmOptions("-Xmx512m")
            .start()) {
      Caller open = new Caller(cluster.url(0));
      Caller closed = open.in("closed");
      await().until(() -> closed.send("PUT", "/v1/config", EveryKindOfWrite.YAML).status() == 200);
      await().until(() -> closed.send("POST", "/v1/load/begin", "").status() == 200);
      write(closed, List.of(put("gone", "catalog", 1, "{'title':'qzsecretname'}")));
      await().until(() -> copiesBehind(closed, "s search copy on ") == 2);
      write(closed, List.of("{'id':'gone','delete':true,'version':2}"));
      await().until(() -> closed.send("POST", "/v1/erasure/gone", "").status() == 200);
      load(List.of(open, closed));
      assertThat(open.send("POST", "/v1/search", "{}").status()).isEqualTo(200);
      assertThat(closed.send("POST", "/v1/search", "{}").status()).isEqualTo(503);

      assertThat(closed.command("load", "finish").out()).contains("The cluster is open.");
      await().until(() -> copiesBehind(closed, "copy on ") == 0);
      assertThat(closed.command("audit").exitCode()).isZero();
      List<Integer> heirs = new ArrayList<>();
      for (int node = 0; node < cluster.size(); node++) {
        if (Files.readString(cluster.log(node)).contains("while it rested")) {
          heirs.add(node);
        }
      }
      assertThat(heirs).hasSize(2);
      int builder = 3 - heirs.getFirst() - heirs.getLast();
      cluster.kill(builder);
      assertSameAnswers(new Caller(cluster.url(heirs.getFirst())));

      cluster.restart(builder);
      Caller heir = new Caller(cluster.url(heirs.getFirst())).in("closed");
      await().until(() -> heir.get("/v1/erasure").json().path("done").asBoolean(false));
      assertThat(ByteSearch.find(SECRET, IntStream.range(0, 3).mapToObj(cluster::data).toList()))
          .isEmpty();
    }
  }

  private static long copiesBehind(Caller closed, String words) {
    return closed
        .get("/v1/status")
        .json()
        .path("problems")
        .valueStream()
        .filter(problem -> problem.asString().contains(words))
        .count();
  }

  private void load(List<Caller> both) {
    for (int batch = 0; batch < 40; batch++) {
      List<String> lines = new ArrayList<>(writes.live(80));
      lines.addAll(writes.bulk(10));
      String id = "life" + batch % 20;
      String life = batch < 20 ? "'life':1," : "'life':2,";
      String title = batch < 20 ? "{'title':'former'}" : "{'title':'reborn'}";
      lines.add("{" + life + put(id, "catalog", 40 - batch, title).substring(1));
      lines.add("{" + life + put(id, "quality", 40 - batch, "{'score':0.25}").substring(1));
      for (Caller collection : both) {
        write(collection, lines);
        if (batch == 25) {
          String wider = EveryKindOfWrite.YAML + LATER_GROUP;
          await().until(() -> collection.send("PUT", "/v1/config", wider).status() == 200);
        }
      }
    }
  }

  /** Every line bears repeating. */
  private static void write(Caller collection, List<String> lines) {
    await().until(() -> collection.write(lines.toArray(String[]::new)).status() == 200);
  }

  /** Derived and linked values may still be on their way in either. */
  private static void assertSameAnswers(Caller open) {
    for (String search : SEARCHES) {
      await()
          .untilAsserted(() ->
              assertThat(found(open.in("closed"), search))
                  .as(search)
                  .isEqualTo(found(open, search))
                  .matches(items -> items.isEmpty() == search.contains("former")));
    }
    assertThat(found(open.in("closed"), "'q':'rye'").toString()).contains("quality=pending");
  }

  /** By item and group, the values or that they are pending. */
  private static Map<String, Map<String, String>> found(Caller collection, String search) {
    Caller.Answer answer = collection.send("POST", "/v1/search", "{'limit':500," + search + "}");
    assertThat(answer.status()).as(answer.body()).isEqualTo(200);
    Map<String, Map<String, String>> items = new TreeMap<>();
    for (JsonNode hit : answer.json().path("hits")) {
      Map<String, String> groups = new TreeMap<>();
      hit.path("groups")
          .forEachEntry((name, group) ->
              groups.put(name, group.has("pending") ? "pending" : group.path("fields").toString()));
      items.put(hit.path("id").asString(), groups);
    }
    return items;
  }

  private static ConditionFactory await() {
    return Awaitility.await()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(300))
        .atMost(Duration.ofMinutes(2));
  }
}
