package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.cluster.LocalClusterBuilder;
import io.freshet.cli.cluster.Ports;
import io.freshet.testbed.api.Caller.Answer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Real nodes are added, and shards split, while clients write and search. */
@Timeout(600)
class GrowthTest {
  private static final int ITEMS = 3000;
  private static final int HOT_ITEMS = 40;
  private static final int PAGE = 100;

  @TempDir private Path dir;

  @Test
  void threeNodesGrowToFiveAndEveryAnswerStaysRight() throws Exception {
    LocalClusterBuilder builder =
        LocalCluster.builder(dir.resolve("cluster")).yaml(Caller.YAML).jvmOptions("-Xmx256m");
    // A cluster claims ports only for the nodes that it starts with.
    try (LocalCluster first = builder.port(Ports.free(5).first()).nodes(3).start()) {
      List<Caller> nodes = first.urls().stream().map(Caller::new).toList();
      Caller node = nodes.getFirst();
      String token = load(node);
      String fence = node.get("/v1/fence").json().get("fence").asString();
      JsonNode firstPage =
          search(node, "{'q':'cold','limit':" + PAGE + ",'wait_for':'" + token + "'}");
      Map<String, Long> feedSaw = new HashMap<>();
      node.write(put("gone", "catalog", 1, "{}"), "{'id':'gone','delete':true,'version':2}");
      assertThat(node.command("backup", dir.resolve("backup")).exitCode()).isZero();

      Load load = new Load(nodes, fence, feedSaw);
      try (LocalCluster grown = builder.nodes(5).start()) {
        // So few nodes split only when asked.
        assertThat(node.command("split", 6).exitCode()).isZero();
        JsonNode status = awaitSettled(node, 6, load);
        assertThat(
                status.path("shards").findValues("search").stream()
                    .flatMap(JsonNode::valueStream)
                    .distinct())
            .hasSize(grown.size());

        assertThat(node.command("split", 7).exitCode()).isZero();
        awaitSettled(node, 7, load);
        for (int copies : List.of(4, 2)) {
          assertThat(node.command("copies", "search", copies).exitCode()).isZero();
          assertThat(awaitSettled(node, 7, load).path("shards").findValues("search"))
              .allMatch(holders -> holders.size() == copies);
        }
        int rounds = load.stop();

        assertThat(node.get("/v1/status").json().path("items").asInt())
            .isEqualTo(ITEMS + HOT_ITEMS);
        assertThat(node.write(Load.adds(1)).outcomes()).containsOnly("duplicate");
        assertThat(node.write(put("gone", "catalog", 3, "{}")).outcomes())
            .containsExactly("deleted");
        assertThat(search(node, "{'count':true,'wait_for':'" + token + "'}").path("total").asInt())
            .isEqualTo(ITEMS + HOT_ITEMS);
        assertThat(idsFrom(node, firstPage)).hasSize(ITEMS).doesNotHaveDuplicates();
        assertAsOfRowsLoseOnlyToLaterWrites(node, fence);
        assertFeedEndsAt(node, load.feedCursor, feedSaw, rounds);
        assertFeedEndsAt(node, fence, new HashMap<>(), rounds);
        assertThat(node.command("audit").out()).contains("Every search replica equals staging");
        assertThat(node.command("backup", dir.resolve("backup")).exitCode()).isZero();
        assertThat(node.command("split", 3).err()).contains("never merged");
      }
    }
  }

  /** Titles differ in length, so that scores do. */
  private static String load(Caller node) {
    String[] cold =
        IntStream.range(0, ITEMS)
            .mapToObj(i ->
                put("cold" + i, "catalog", 1, "{'title':'cold" + " filler".repeat(i % 9) + "'}"))
            .toArray(String[]::new);
    String[] hot =
        IntStream.range(0, HOT_ITEMS)
            .mapToObj(i -> put("hot" + i, "catalog", 1, "{'title':'hot'}"))
            .toArray(String[]::new);
    return insist(() -> node.write(cold)).token() + "_" + insist(() -> node.write(hot)).token();
  }

  private static JsonNode awaitSettled(Caller node, int shards, Load load) {
    while (true) {
      load.requireRunning();
      JsonNode status = node.get("/v1/status").json();
      int copies = status.at("/control/search_copies").asInt(0);
      if (status.path("healthy").asBoolean()
          && status.path("shards").size() == shards
          && status.at("/splitting/splits").isEmpty()
          && status.at("/control/moving").asInt() == 0
          && status.path("shards").findValues("search").stream()
              .allMatch(holders -> holders.size() == copies)) {
        return status;
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
    }
  }

  private static List<String> idsFrom(Caller node, JsonNode firstPage) {
    List<String> ids = new ArrayList<>();
    for (JsonNode page = firstPage;
        ;
        page =
            search(
                node,
                "{'q':'cold','limit':"
                    + PAGE
                    + ",'after':'"
                    + page.get("next").asString()
                    + "'}")) {
      page.path("hits").forEach(hit -> ids.add(hit.get("id").asString()));
      if (!page.has("next")) {
        return ids;
      }
    }
  }

  private static void assertAsOfRowsLoseOnlyToLaterWrites(Caller node, String fence) {
    for (String kind : List.of("hot", "cold")) {
      String rows =
          IntStream.range(0, HOT_ITEMS)
              .mapToObj(i -> "{'id':'" + kind + i + "','group':'engagement','fields':{'views':0}}")
              .collect(Collectors.joining("\n"));
      assertThat(
              insist(() -> node.send("POST", "/v1/changes?bulk=export&as_of=" + fence, rows))
                  .outcomes())
          .containsOnly(kind.equals("hot") ? "superseded" : "applied");
    }
  }

  private static void assertFeedEndsAt(
      Caller node, String cursor, Map<String, Long> saw, long rounds) {
    String next = cursor;
    for (String before = ""; !next.equals(before); next = Load.follow(node, next, saw)) {
      before = next;
    }
    assertThat(IntStream.range(0, HOT_ITEMS).mapToObj(i -> saw.get("hot" + i)))
        .containsOnly(rounds);
  }

  private static JsonNode search(Caller node, String body) {
    return insist(() -> node.send("POST", "/v1/search", body)).json();
  }

  /** A busy machine may make a node ask for a resend. */
  private static Answer insist(Supplier<Answer> request) {
    Answer answer = request.get();
    while (answer.status() == 429 || answer.status() == 503) {
      answer = request.get();
    }
    assertThat(answer.status()).as(answer.body()).isEqualTo(200);
    return answer;
  }

  /** A writer that adds 1 to each hot item in rounds, a searcher, and a reader of the feed. */
  private static final class Load {
    private final List<Caller> nodes;
    private final List<CompletableFuture<Void>> clients = new ArrayList<>();
    private final Map<String, Long> shown = new HashMap<>();
    private volatile int rounds;
    private volatile boolean stopped;
    private volatile String feedCursor;

    Load(List<Caller> nodes, String fence, Map<String, Long> feedSaw) {
      this.nodes = nodes;
      this.feedCursor = fence;
      repeat(this::write);
      repeat(this::searchAll);
      repeat(node -> feedCursor = follow(node, feedCursor, feedSaw));
    }

    static String[] adds(int round) {
      return IntStream.range(0, HOT_ITEMS)
          .mapToObj(i ->
              "{'id':'hot%d','group':'engagement','add':{'views':1},'writer':'w','seq':%d}"
                  .formatted(i, round * HOT_ITEMS + i))
          .toArray(String[]::new);
    }

    /** Reads a page, in which no item's version may fall. */
    static String follow(Caller node, String cursor, Map<String, Long> saw) {
      JsonNode page = insist(() -> node.get("/v1/feed/notices?cursor=" + cursor)).json();
      for (JsonNode entry : page.path("entries")) {
        if (entry.path("group").asString().equals("engagement")) {
          long version = entry.path("version").asLong();
          assertThat(Objects.requireNonNullElse(saw.put(entry.path("id").asString(), version), 0L))
              .isLessThanOrEqualTo(version);
        }
      }
      return page.get("cursor").asString();
    }

    private void write(Caller node) {
      int round = rounds + 1;
      String token = insist(() -> node.write(adds(round))).token();
      JsonNode found = search(node, "{'q':'hot','limit':100,'wait_for':'" + token + "'}");
      assertThat(found.findValues("views"))
          .hasSize(HOT_ITEMS)
          .allMatch(views -> views.asInt() == round);
      rounds = round;
    }

    private void searchAll(Caller node) {
      assertThat(search(node, "{'count':true,'limit':1}").path("total").asInt())
          .isEqualTo(ITEMS + HOT_ITEMS);
      JsonNode hits = search(node, "{'q':'hot','limit':100}").path("hits");
      assertThat(hits.valueStream().map(hit -> hit.get("id")))
          .hasSize(HOT_ITEMS)
          .doesNotHaveDuplicates();
      for (JsonNode hit : hits) {
        long views = hit.findPath("views").asLong(0);
        assertThat(Objects.requireNonNullElse(shown.put(hit.get("id").asString(), views), 0L))
            .isLessThanOrEqualTo(views);
      }
    }

    private void repeat(Consumer<Caller> step) {
      clients.add(
          CompletableFuture.runAsync(
              () -> {
                for (int turn = 0; !stopped; turn++) {
                  step.accept(nodes.get(turn % nodes.size()));
                  Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
                }
              },
              Thread::startVirtualThread));
    }

    void requireRunning() {
      clients.stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
    }

    /** Gives the number of rounds. */
    int stop() {
      stopped = true;
      clients.forEach(CompletableFuture::join);
      return rounds;
    }
  }
}
