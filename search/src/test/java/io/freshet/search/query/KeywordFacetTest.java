package io.freshet.search.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.Ordering;
import com.google.protobuf.ByteString;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.runtime.memory.MemoryBudget;
import io.freshet.search.query.execute.segments.Deadline;
import io.freshet.search.query.request.RequestParser;
import io.freshet.search.query.wire.Facet;
import io.freshet.search.query.wire.FacetCounts;
import io.freshet.search.query.wire.QueryReply;
import io.freshet.search.query.wire.Search;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** A node sends exactly the first keywords by count and then by text, also where thousands tie. */
class KeywordFacetTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int ITEMS = 3000;

  /** The last three are in one order in UTF-8, and in another in UTF-16. */
  private static final int[] LETTERS = {0, 'a', 'é', 0xE000, 0xFF21, 0x1F600};

  private static final List<String> REQUESTS =
      List.of(
          "{'facets':['tags.tags']}",
          "{'facets':{'tags.tags':{'size':1000}}}",
          "{'facets':{'tags.tags':{'size':1}}}",
          "{'facets':['tags.tags'],'filter':{'counts.views':{'lt':25}}}",
          "{'facets':['tags.tags'],'filter':{'counts.views':{'lt':2}}}");

  private final Random random = new Random(SEED);
  private final Ranker withTables = new IndexRanker(new MemoryBudget(1 << 30, System::nanoTime));
  private final Ranker withoutTables =
      new IndexRanker(new MemoryBudget(256 << 10, System::nanoTime));
  private TestCluster cluster;

  @AfterEach
  void close() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"1,'',4000", "3,'',4000", "3,'',100000000", "3,tag-,4000", "4,tag-,100000000"})
  void keywordsAreThoseOfAPlainCountWhileItemsChange(
      int shards, String prefix, int keywords, @TempDir Path folder) throws IOException {
    cluster = new TestCluster(SEED, folder, 1, shards, 1);
    cluster.commit(IntStream.range(0, ITEMS).mapToObj(id -> item(id, prefix, keywords)).toList());
    for (int round = 0; round < 6; round++) {
      if (round % 3 == 1) {
        cluster.nodes.getFirst().reopenIndexes();
      }
      cluster.commit(
          random.ints(200, 0, ITEMS).mapToObj(id -> item(id, prefix, keywords)).toList());
      for (String request : REQUESTS) {
        check(TestCluster.json(request));
      }
    }
  }

  @Test
  void keywordsThatNodesLeaveOutDoNotChangeThePage(@TempDir Path folder) {
    cluster = new TestCluster(SEED, folder, 4, 4, 1);
    cluster.commit(
        IntStream.range(0, 4 * ITEMS)
            .mapToObj(id ->
                cluster.record(
                    "i" + id,
                    Map.of(
                        "tags.tags",
                        random
                            .doubles(4)
                            .mapToObj(at -> "t" + (int) Math.pow(50_000, at))
                            .toList())))
            .toList());
    JsonNode request = TestCluster.json("{'facets':['tags.tags']}");
    FacetCounts all = plainCount(request, Facet.newBuilder().setDepth(Integer.MAX_VALUE).build());
    JsonNode facet = cluster.search(request.toString()).at("/facets/tags.tags");

    assertThat(facet.get("exact").asBoolean()).isFalse();
    assertThat(facet.findValuesAsString("value"))
        .map(ByteString::copyFromUtf8)
        .isEqualTo(all.getKeywordsList().subList(0, 10));
    assertThat(facet.findValues("count"))
        .map(JsonNode::asLong)
        .isEqualTo(all.getCountsList().subList(0, 10));
  }

  @Test
  void aKeywordThatOneNodeLeavesOutIsCountedTooLowByAFacetButNotByAnAggregation(
      @TempDir Path folder) {
    cluster = new TestCluster(SEED, folder, 4, 4, 1);
    List<ItemRecord> items = new ArrayList<>();
    int onFirstNode = 0;
    int elsewhere = 0;
    for (int id = 0; id < ITEMS; id++) {
      boolean isOnFirst = cluster.map().shardOf(ItemId.of("i" + id)) == 0;
      boolean isUneven = !isOnFirst || ++onFirstNode <= 2;
      elsewhere += isOnFirst ? 0 : 1;
      items.add(
          cluster.record(
              "i" + id,
              Map.of(
                  "tags.tags", List.of("own" + id, "t" + id % 10, isUneven ? "uneven" : "other"))));
    }
    cluster.commit(items);
    JsonNode facet = cluster.search("{'facets':['tags.tags']}").at("/facets/tags.tags");
    JsonNode values =
        cluster.search("{'aggregations':{'a':{'values':'tags.tags'}}}").at("/aggregations/a");

    assertThat(facet.at("/buckets/0/value").asString()).isEqualTo("uneven");
    assertThat(facet.at("/buckets/0/count").asInt()).isEqualTo(elsewhere);
    assertThat(facet.get("exact").asBoolean()).isFalse();
    assertThat(values.at("/buckets/0/count").asInt()).isEqualTo(elsewhere + 2);
    assertThat(values.get("exact").asBoolean()).isTrue();
  }

  private ItemRecord item(int id, String prefix, int keywords) {
    List<String> tags =
        Stream.generate(() -> prefix + spelled(random.nextInt(1 + random.nextInt(keywords))))
            .limit(random.nextInt(1, 9))
            .toList();
    ItemRecord item =
        cluster.record("i" + id, Map.of("tags.tags", tags, "counts.views", random.nextLong(100)));
    return switch (random.nextInt(20)) {
      case 0 -> cluster.tombstone("i" + id);
      case 1 -> TestCluster.hidden(item);
      default -> item;
    };
  }

  private static String spelled(int number) {
    String first = Character.toString(LETTERS[number % LETTERS.length]);
    return number < LETTERS.length ? first : first + spelled(number / LETTERS.length - 1);
  }

  private void check(JsonNode request) throws IOException {
    Search search = RequestParser.parse(request, TestCluster.CONFIGURATION).search();
    FacetCounts expected = plainCount(request, search.getFacets(0));
    for (Ranker ranker : List.of(withoutTables, withTables)) {
      QueryReply.Builder reply = QueryReply.newBuilder();
      ranker.rank(
          search,
          List.of(),
          new TreeMap<>(
              Maps.transformValues(
                  cluster.nodes.getFirst().views, views -> views.lastEntry().getValue())),
          new Deadline(() -> 0, Duration.ofMinutes(1)),
          reply);
      assertThat(reply.getFacets(0)).as("%s", request).isEqualTo(expected);
    }
  }

  private FacetCounts plainCount(JsonNode request, Facet facet) {
    int depth = facet.getDepth();
    Map<String, Long> counts =
        cluster.records.values().stream()
            .filter(new BruteForce(request)::matches)
            .flatMap(item -> BruteForce.values(item, "tags.tags").stream().distinct())
            .collect(Collectors.groupingBy(String.class::cast, Collectors.counting()));
    FacetCounts.Builder first = FacetCounts.newBuilder().setTruncated(counts.size() > depth);
    long least =
        counts.size() <= depth
            ? 1
            : Ordering.<Long>natural().greatestOf(counts.values(), facet.getShown()).getLast() / 4;
    counts.entrySet().stream()
        .filter(count -> count.getValue() >= least)
        .sorted(
            Map.Entry.<String, Long>comparingByValue()
                .reversed()
                .thenComparing(Map.Entry.comparingByKey()))
        .limit(depth)
        .forEach(count ->
            first.addKeywords(ByteString.copyFromUtf8(count.getKey())).addCounts(count.getValue()));
    return first.build();
  }
}
