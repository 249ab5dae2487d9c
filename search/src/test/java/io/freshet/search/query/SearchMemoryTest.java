package io.freshet.search.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.config.FieldRef;
import io.freshet.runtime.memory.MemoryBudget;
import io.freshet.search.index.SearchView;
import io.freshet.search.query.aggregate.Summary;
import io.freshet.search.query.execute.segments.Deadline;
import io.freshet.search.query.request.RequestParser;
import io.freshet.search.query.statistics.WordTable;
import io.freshet.search.query.wire.Aggregation;
import io.freshet.search.query.wire.QueryReply;
import io.freshet.search.query.wire.Search;
import io.freshet.search.query.wire.WordCounts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A search that would not fit the heap gives the same answer in another way, or is refused. */
class SearchMemoryTest {
  private static final long SMALL_HEAP = 256 << 10;
  private static final long LARGE_HEAP = 1 << 30;

  private final Random random = new Random(1);
  private TestCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) {
    cluster = new TestCluster(1, folder, 1, 2, 1);
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  @Test
  void completionsThatHaveNoRoomScoreTheSame() throws IOException {
    load(
        60,
        _ ->
            Map.of(
                "catalog.title",
                String.join(
                    " ", some(500 + random.nextInt(500), () -> "s" + random.nextInt(1 << 20)))));
    String request = "{'q':'s','prefix':true,'count':true,'limit':60}";
    QueryReply roomy =
        rank(new IndexRanker(new MemoryBudget(LARGE_HEAP, System::nanoTime)), request);
    assertThat(roomy.getHitsCount()).isEqualTo(60);
    assertThat(rank(new IndexRanker(new MemoryBudget(SMALL_HEAP, System::nanoTime)), request))
        .isEqualTo(roomy);
  }

  @Test
  void aFacetAndASortWhoseTableHasNoRoomAreTheSameWithoutIt() throws IOException {
    load(
        1500,
        item ->
            item % 50 == 0
                ? Map.of("catalog.title", "untagged")
                : Map.of(
                    "tags.tags",
                    some(3, () -> random.nextInt(1 + random.nextInt(3000)) + "é".repeat(500))));
    cluster.commit(
        List.of(
            cluster.tombstone("i1"),
            TestCluster.hidden(cluster.records.get(ItemId.of("i2"))),
            cluster.record("i3", Map.of("tags.tags", List.of("new")))));
    List<String> requests =
        List.of(
            "{'limit':0,'facets':['tags.tags']}",
            "{'sort':['tags.tags'],'limit':40}",
            "{'sort':['tags.tags:desc'],'limit':1000,'offset':490}");
    List<QueryReply> withoutTable = new ArrayList<>();
    for (String request : requests) {
      withoutTable.add(
          rank(new IndexRanker(new MemoryBudget(SMALL_HEAP, System::nanoTime)), request));
    }

    assertThat(view(0).keywords(new FieldRef(2, 0)).numberLimit())
        .as("no table was filled")
        .isLessThan(200);
    for (int i = 0; i < requests.size(); i++) {
      assertThat(withoutTable.get(i))
          .isEqualTo(
              rank(
                  new IndexRanker(new MemoryBudget(LARGE_HEAP, System::nanoTime)),
                  requests.get(i)));
    }
  }

  @Test
  void sortKeysPastTheLimitAreRefusedByName() {
    load(200, item -> Map.of("catalog.category", item + "x".repeat(8000)));
    String sort =
        "'fields':[],'sort':['"
            + String.join("','", Collections.nCopies(8, "catalog.category"))
            + "']";
    assertThatThrownBy(() -> cluster.search("{" + sort + ",'offset':190}"))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("1/32 of a node's heap");
    for (int again = 0; again < 5; again++) {
      assertThat(TestCluster.ids(cluster.search("{" + sort + ",'offset':90}"))).hasSize(10);
    }
  }

  @Test
  void bucketsWhoseTableHasNoRoomAreTheSameWithoutIt() throws IOException {
    load(
        1500,
        _ ->
            Map.of(
                "tags.tags",
                some(3, () -> random.nextInt(1 + random.nextInt(3000)) + "é".repeat(500))));
    String request =
        "{'limit':0,'aggregations':{'a':{'values':'tags.tags','size':3,'aggregations':{'b':{'values':'tags.tags','include':{'prefix':'1'}},'c':{'stats':'tags.tags'}}}}}";
    List<Aggregation> asked =
        RequestParser.parse(TestCluster.json(request), TestCluster.CONFIGURATION)
            .search()
            .getAggregationsList();
    QueryReply withoutTable =
        rank(new IndexRanker(new MemoryBudget(SMALL_HEAP, System::nanoTime)), request);
    assertThat(view(0).keywords(new FieldRef(2, 0)).numberLimit())
        .as("no table was filled")
        .isLessThan(200);
    QueryReply withTable =
        rank(new IndexRanker(new MemoryBudget(LARGE_HEAP, System::nanoTime)), request);

    assertThat(withTable.getTallies(0).getInner(0).getBuckets(0).getInnerCount()).isEqualTo(2);
    assertThat(Summary.of(asked, withoutTable.getTalliesList()))
        .isEqualTo(Summary.of(asked, withTable.getTalliesList()));
  }

  @Test
  void bucketsAndTreesPastTheirShareOfTheHeapAreRefusedAndGiveItBack() throws IOException {
    load(700, item -> Map.of("catalog.category", item + "x".repeat(8000), "catalog.title", "kite"));
    Ranker ranker = new IndexRanker(new MemoryBudget(SMALL_HEAP, System::nanoTime));
    IntFunction<String> tree =
        leaves ->
            "{'query':{'any':[" + "{'words':'kite','in':'catalog.title'},".repeat(leaves) + "{}]}}";

    for (int again = 0; again < 5; again++) {
      for (String request :
          List.of(
              "{'aggregations':{'a':{'values':'catalog.category','order':{'by':'key'}}}}",
              tree.apply(1000))) {
        assertThatThrownBy(() -> rank(ranker, request)).hasMessage("TOO_LARGE");
      }
      assertThat(rank(ranker, tree.apply(100)).getHitsCount()).isEqualTo(10);
    }
  }

  private void load(int items, IntFunction<Map<String, ?>> values) {
    cluster.commit(
        IntStream.range(0, items)
            .mapToObj(item -> cluster.record("i" + item, values.apply(item)))
            .toList());
  }

  private static List<String> some(int count, Supplier<String> value) {
    return Stream.generate(value).limit(count).distinct().toList();
  }

  private SearchView view(int shard) {
    return (SearchView) cluster.nodes.getFirst().views.get(shard).lastEntry().getValue();
  }

  private QueryReply rank(Ranker ranker, String request) throws IOException {
    Search search =
        RequestParser.parse(TestCluster.json(request), TestCluster.CONFIGURATION).search();
    QueryReply.Builder reply = QueryReply.newBuilder();
    ranker.rank(
        WordTable.isNeededBy(search)
            ? new WordTable(WordCounts.getDefaultInstance()).applyTo(search)
            : search,
        List.of(),
        new TreeMap<>(Map.of(0, view(0), 1, view(1))),
        new Deadline(() -> 0, Duration.ofMinutes(1)),
        reply);
    return reply.build();
  }
}
