package io.freshet.search.query;

import static io.freshet.search.query.TestCluster.json;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.ItemRecord;
import io.freshet.runtime.level.Release;
import io.freshet.search.query.route.Scatter;
import io.freshet.search.query.wire.QueryRequest;
import io.freshet.search.query.wire.RelayedReplies;
import io.freshet.simulation.Network;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Batches that go from a hub through relays, which join the replies of their shards. */
class TreeTest {
  private static final int SHARDS = 49;
  private static final int RELAYS = 7;
  private static final int ITEMS = 3000;

  private final RandomSearches random = new RandomSearches(9, ITEMS);
  private final List<Network.Message> sent = new ArrayList<>();
  @TempDir private Path folder;
  private TestCluster cluster;

  private void start(int copies) {
    cluster = new TestCluster(9, folder, copies * SHARDS, SHARDS, 1);
    cluster.placeEachShardOn(copies);
    cluster.keepOneGateway();
    List<ItemRecord> records = new ArrayList<>();
    while (records.size() < ITEMS) {
      records.add(random.change(cluster));
      cluster.records.put(records.getLast().id(), records.getLast());
    }
    cluster.commit(records);
    cluster.search("{'q':'abc'}");
    cluster.world.network().observe(sent::add);
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  @Test
  void membersGetTheAnswersThatTheyGetAloneOnEveryPage() {
    start(1);
    List<ObjectNode> requests = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      requests.add(random.request().put("limit", 1 + i % 12).put("count", i % 2 == 0));
      JsonNode next = cluster.search(cluster.gateway(), requests.getLast()).get("next");
      if (next != null && i % 3 == 0) {
        requests.add(requests.getLast().deepCopy().set("after", next));
      }
    }

    assertSameTogether(requests);
  }

  @Test
  void neighboursAreTheSameInABatch() {
    start(1);
    Random dice = new Random(9);
    cluster.commit(
        IntStream.range(0, 1000)
            .mapToObj(i ->
                cluster.record(
                    "v" + i,
                    Map.of("embedding.vector", vector(dice), "catalog.title", "tea" + i % 3)))
            .toList());

    assertSameTogether(
        IntStream.range(0, 40)
            .mapToObj(i ->
                (ObjectNode)
                    json(
                        "{%s'limit':5,'vector':{'field':'embedding.vector','values':%s}}"
                            .formatted(
                                i % 4 == 0 ? "'q':'tea1'," : "", Arrays.toString(vector(dice)))))
            .toList());
  }

  @Test
  void aHubMakesTwoCallsToEachRelayHoweverManyHitsItFetches() {
    start(1);
    together(
        IntStream.range(0, 20)
            .mapToObj(
                i -> (ObjectNode) json("{'sort':['counts.rank:desc'],'offset':" + 5 * i + "}"))
            .toList());

    assertThat(sent)
        .filteredOn(message -> message.from().equals(cluster.gateway().process.id()))
        .hasSize(2 * RELAYS)
        .allMatch(message -> message.header().name().equals(Scatter.RELAY.name()));
  }

  @Test
  void aFetchThatComesTooLateForAViewHasTheSearchRunAgainAtALaterCut() {
    start(1);
    cluster.world.runFor(Duration.ofSeconds(9));
    cluster.commit(
        List.of(
            cluster.record("top", Map.of("counts.rank", Long.MAX_VALUE, "catalog.title", "old"))));
    ItemRecord renamed =
        cluster.record("top", Map.of("counts.rank", Long.MAX_VALUE, "catalog.title", "new"));
    int shard = cluster.map().shardOf(renamed.id());
    boolean[] moved = {false};
    cluster
        .world
        .network()
        .observe(message -> {
          if (!moved[0] && message.body() instanceof QueryRequest call && call.hasFetch()) {
            moved[0] = true;
            cluster.world.schedule(
                Duration.ZERO,
                () -> {
                  long now = cluster.commit(List.of(renamed)).sequence(shard);
                  cluster.nodes.get(shard).dropViews(shard, at -> at < now);
                });
          }
        });

    JsonNode page = cluster.search("{'sort':['counts.rank:desc'],'limit':1}");

    assertThat(moved[0]).isTrue();
    assertThat(page.findValuesAsString("title")).containsExactly("new");
  }

  @Test
  void aRelayThatStallsIsHedgedLongBeforeItCountsAsLost() {
    start(2);
    cluster.world.runFor(Duration.ofSeconds(9));
    boolean[] struck = {false};
    cluster
        .world
        .network()
        .observe(message -> {
          if (!struck[0] && message.header().name().equals(Scatter.RELAY.name())) {
            struck[0] = true;
            cluster.world.node(message.to()).pause();
          }
        });
    Duration began = cluster.world.now();

    JsonNode page = cluster.search("{'sort':['counts.rank:desc'],'count':true}");

    assertThat(struck[0]).isTrue();
    assertThat(cluster.world.now().minus(began)).isLessThan(Duration.ofMillis(30));
    assertThat(page).isEqualTo(cluster.search("{'sort':['counts.rank:desc'],'count':true}"));
  }

  @Test
  void aRelayWhoseCallIsLostIsHedgedThoughItAnswersProbes() {
    start(1);
    cluster.world.runFor(Duration.ofSeconds(9));
    boolean[] struck = {false};
    // Its shard has no other copy, so only its work as a relay is lost.
    cluster
        .world
        .network()
        .drop(message -> {
          boolean strikes = !struck[0] && message.header().name().equals(Scatter.RELAY.name());
          struck[0] |= strikes;
          return strikes;
        });
    Duration began = cluster.world.now();

    JsonNode page = cluster.search("{'sort':['counts.rank:desc'],'count':true}");

    assertThat(struck[0]).isTrue();
    assertThat(cluster.world.now().minus(began)).isLessThan(Duration.ofMillis(30));
    assertThat(page).isEqualTo(cluster.search("{'sort':['counts.rank:desc'],'count':true}"));
  }

  @Test
  void facetsTravelAsSumsOnlyOnceEveryNodeKnowsThem() {
    start(1);
    String request =
        "{'sort':['counts.rank:desc'],'count':true,'facets':['catalog.category','tags.tags']}";
    JsonNode summed = cluster.search(request);
    assertThat(relayedFacets()).isBetween((long) RELAYS, 2L * RELAYS);
    sent.clear();

    cluster.stayAtLevel(Release.LEVEL_06);

    assertThat(cluster.search(request)).isEqualTo(summed);
    assertThat(relayedFacets()).isEqualTo(SHARDS);
  }

  private long relayedFacets() {
    return sent.stream()
        .flatMap(message ->
            message.body() instanceof RelayedReplies relayed
                ? relayed.getRepliesList().stream()
                : Stream.empty())
        .filter(reply -> reply.getFacetsCount() > 0)
        .count();
  }

  private static float[] vector(Random dice) {
    float[] vector = new float[40];
    IntStream.range(0, vector.length).forEach(i -> vector[i] = (float) dice.nextGaussian());
    return vector;
  }

  private void assertSameTogether(List<ObjectNode> requests) {
    List<JsonNode> alone =
        requests.stream().map(request -> cluster.search(cluster.gateway(), request)).toList();
    List<JsonNode> together = together(requests);
    for (int i = 0; i < alone.size(); i++) {
      assertThat(together.get(i)).as("%s", requests.get(i)).isEqualTo(alone.get(i));
    }
  }

  private List<JsonNode> together(List<ObjectNode> requests) {
    List<CompletableFuture<SearchResult>> results =
        requests.stream().map(cluster.gateway().queries::search).toList();
    return results.stream().map(cluster.world::await).map(TestCluster::render).toList();
  }
}
