package io.freshet.search.query;

import static io.freshet.search.query.TestCluster.ids;
import static io.freshet.search.query.TestCluster.json;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.ItemRecord;
import io.freshet.runtime.rpc.Header;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Searches that reach a gateway of three search nodes together. Times here are simulated. */
class NarrowBatchTest {
  private static final int ITEMS = 400;
  private static final String SORTED = "{'sort':['counts.rank:desc']}";

  private final RandomSearches random = new RandomSearches(7, ITEMS);
  @TempDir Path folder;
  private TestCluster cluster;
  private int calls;

  private void start(int copies) {
    cluster = new TestCluster(7, folder, 3, 3, copies);
    List<ItemRecord> records = new ArrayList<>();
    while (records.size() < ITEMS) {
      records.add(random.change(cluster));
      cluster.records.put(records.getLast().id(), records.getLast());
    }
    cluster.commit(records);
    cluster.search(SORTED);
    cluster.world.runFor(Duration.ofMillis(10));
    cluster
        .world
        .network()
        .observe(message -> calls += message.header().kind() == Header.Kind.REQUEST ? 1 : 0);
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  @Test
  void theyRankAndFetchInOneCall() {
    start(3);
    answers(begin(Collections.nCopies(20, json(SORTED))));
    assertThat(calls).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void membersGetTheAnswersThatTheyGetAloneAlsoWhereViewsAreMissing(int copies) {
    start(copies);
    List<JsonNode> requests =
        IntStream.range(0, 100)
            .<JsonNode>mapToObj(i -> random.request().put("limit", 1 + i % 30).put("count", true))
            .toList();
    List<JsonNode> alone =
        requests.stream().map(request -> cluster.search(cluster.gateway(), request)).toList();
    assertThat(answers(begin(requests))).isEqualTo(alone);
    for (int shard = 0; shard < 3; shard++) {
      cluster.nodes.get(shard).dropViews(shard, _ -> true);
    }
    assertThat(answers(begin(requests))).isEqualTo(alone);
  }

  @Test
  void aSteadyStreamIsGatheredAndALoneClientWaitsForNothing() {
    start(3);
    List<CompletableFuture<SearchResult>> results = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      calls = i == 500 ? 0 : calls;
      results.addAll(begin(List.of(json(SORTED))));
      cluster.world.runFor(Duration.ofNanos(500_000));
    }
    answers(results);
    assertThat(calls).as("for the last 500").isLessThan(150);
    cluster.world.runFor(Duration.ofSeconds(1));
    Duration began = cluster.world.now();
    for (int i = 0; i < 100; i++) {
      cluster.search(SORTED);
    }
    assertThat(cluster.world.now().minus(began)).isLessThan(Duration.ofMillis(100 * 5));
  }

  @Test
  void aSearchNeverSharesAReadThatBeganBeforeIt() {
    start(3);
    var early = begin(List.of(json(SORTED)));
    cluster.world.runFor(Duration.ofNanos(500_000));
    cluster.commit(List.of(cluster.titled("late", "zebra")));
    assertThat(ids(cluster.search("{'q':'zebra'}"))).containsExactly("late");
    assertThat(answers(early).getFirst().get("cut"))
        .isNotEqualTo(cluster.search(SORTED).get("cut"));
  }

  private List<CompletableFuture<SearchResult>> begin(List<JsonNode> requests) {
    return requests.stream().map(cluster.gateway().queries::search).toList();
  }

  private List<JsonNode> answers(List<CompletableFuture<SearchResult>> results) {
    return results.stream().map(cluster.world::await).map(TestCluster::render).toList();
  }
}
