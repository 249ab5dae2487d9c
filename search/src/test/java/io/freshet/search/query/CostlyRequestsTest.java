package io.freshet.search.query;

import static io.freshet.search.query.TestCluster.json;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Fence;
import io.freshet.model.ItemId;
import io.freshet.runtime.Futures;
import io.freshet.runtime.OverloadedException;
import io.freshet.search.query.request.Sight;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Requests within all limits, which must leave a node able to serve others. */
class CostlyRequestsTest {
  private @TempDir Path folder;
  private TestCluster cluster;

  @BeforeEach
  void start() {
    cluster = new TestCluster(1, folder, 1, 1, 1);
    cluster.commit(IntStream.range(0, 200).mapToObj(i -> cluster.titled("i" + i, "kite")).toList());
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  @Test
  void waitingSearchesAreCountedAsTheyAreParsed() {
    Fence token = cluster.publish(List.of(cluster.titled("late", "kite")));
    String words =
        IntStream.range(0, 16)
            .mapToObj(i -> (char) ('a' + i) + "bcdefghijklmnopqrstuvwx")
            .collect(Collectors.joining(" "));

    var requests = send(100, "{'q':'%s','match':'best','wait_for':'%s'}".formatted(words, token));

    assertThat(requests.getFirst()).isNotDone();
    assertThat(requests.getLast()).isCompletedExceptionally();
    assertThat(Futures.cause(requests.getLast().exceptionNow()))
        .isInstanceOf(OverloadedException.class);
    assertThat(TestCluster.ids(cluster.search("{'q':'kite'}"))).isNotEmpty();
  }

  @Test
  void requestsOfManySearchesTakeManyTurns() {
    cluster.nodes.getFirst().queryTime = Duration.ofMillis(100);

    var requests = send(10, "{}");
    cluster.world.runFor(Duration.ofMillis(50));

    var meters = cluster.nodes.getFirst().process.environment().meters();
    assertThat(meters.get("freshet.query.open.calls").gauge().value()).isEqualTo(64);
    assertThat(cluster.world.await(Futures.all(requests))).hasSize(10);
  }

  @Test
  void readsByIdPassAFullQueueOfSearches() {
    cluster.nodes.getFirst().queryTime = Duration.ofSeconds(30);
    for (int i = 0; i < 200 && refusedCalls() == 0; i++) {
      send(1, "{'timeout_ms':60000}");
      cluster.world.runFor(Duration.ofMillis(100));
    }
    double refused = refusedCalls();
    assertThat(refused).isPositive();

    var get = cluster.gateway().queries.get(ItemId.of("i1"), Fence.NONE);
    var byId = cluster.gateway().queries.search(json("{'filter':{'id':'i1'}}"));
    cluster.world.runFor(Duration.ofMillis(500));

    assertThat(List.<CompletableFuture<?>>of(get, byId))
        .noneMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void aLongSecondStageRunsBesideTheLoop() {
    String search = "{'rerank':{'top':200,'score':'%s'}}";
    List<String> plain = TestCluster.ids(cluster.search(search.formatted("1")));
    assertThat(movedStages()).isZero();

    assertThat(TestCluster.ids(cluster.search(search.formatted("1" + "+1".repeat(500)))))
        .isEqualTo(plain);
    assertThat(movedStages()).isOne();
  }

  @Test
  void aShorterSecondStagePassesTheLongOnesThatWait() {
    LongReranks reranks = new LongReranks(cluster.gateway().process.environment());
    List<Integer> order = new ArrayList<>();

    var stages =
        Stream.of(900_000, 800_000, 6_000)
            .map(steps ->
                reranks.run(
                    steps,
                    () -> {
                      order.add(steps);
                      return List.of();
                    }))
            .toList();
    cluster.world.await(Futures.all(stages));

    assertThat(order).startsWith(6_000);
  }

  @Test
  void searchesThatFindNoRoomBesideTheirSiblingsRunAgainAlone() {
    cluster.nodes.getFirst().rankingsWithoutRoom = 30;

    assertThat(cluster.world.await(send(1, "{'limit':5}").getFirst()))
        .hasSize(32)
        .allSatisfy(result -> assertThat(result.hits()).hasSize(5));
  }

  @Test
  void aSearchThatFindsNoRoomAloneEndsItsRequest() {
    cluster.nodes.getFirst().rankingsWithoutRoom = 40;

    var request = send(1, "{}").getFirst();
    cluster.world.runFor(Duration.ofMillis(500));

    assertThat(request).isCompletedExceptionally();
    assertThat(cluster.nodes.getFirst().rankingsWithoutRoom).isEqualTo(40 - 32 - 1);
  }

  private double movedStages() {
    return cluster
        .gateway()
        .process
        .environment()
        .meters()
        .counter("freshet.query.long.reranks")
        .count();
  }

  private double refusedCalls() {
    return cluster
        .nodes
        .getFirst()
        .process
        .environment()
        .meters()
        .counter("freshet.query.refused")
        .count();
  }

  private List<CompletableFuture<List<SearchResult>>> send(int requests, String search) {
    TestCluster.Node gateway = cluster.gateway();
    var body = json("{'searches':" + Collections.nCopies(32, search) + "}");
    return Stream.generate(() ->
            gateway.queries.searchAll(
                body, Sight.ALL, gateway.process.environment().memory().open()))
        .limit(requests)
        .toList();
  }
}
