package io.freshet.search.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.Comparators;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.search.index.SearchView;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.terms.SegmentView;
import io.freshet.search.index.terms.Term;
import io.freshet.search.query.wire.WordCounts;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Only a large segment is ordered by a keyword and has tiers. Searches over one are compared with
 * their plain meaning, while items change their section, their boost and their text.
 */
class LargeSegmentsTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int EFFORT = Integer.getInteger("effort", 1);
  private static final int ITEMS = 80_000;
  private static final int CATEGORIES = 5;
  private static final List<String> WORDS =
      IntStream.range(0, 200)
          .mapToObj(n -> "w" + (char) ('a' + n % 20) + (char) ('a' + n / 20))
          .toList();

  private static final Random RANDOM = new Random(SEED);
  private static final Map<String, Map<String, Object>> VALUES = new HashMap<>();
  private static TestCluster cluster;

  @BeforeAll
  static void load(@TempDir Path folder) throws InterruptedException {
    cluster = new TestCluster(SEED, folder, 1, 1, 1, 200 << 20);
    for (int first = 0; first < ITEMS; first += 5000) {
      cluster.commit(
          IntStream.range(first, first + 5000).mapToObj(item -> written("i" + item)).toList());
    }
    while (largest().dictionary().identity() == null || largest().maxDoc() < 2 * DocSet.WINDOW) {
      // More drains bring a merge.
      cluster.commit(
          Stream.generate(() -> written("i" + RANDOM.nextInt(ITEMS / 10))).limit(3000).toList());
      Thread.sleep(20);
    }
  }

  @AfterAll
  static void close() {
    cluster.close();
  }

  private static SearchView view() {
    return (SearchView) cluster.nodes.getFirst().views.get(0).lastEntry().getValue();
  }

  private static SegmentView largest() {
    return view().segments().getFirst();
  }

  private static ItemRecord written(String id) {
    Map<String, Object> values = new HashMap<>();
    values.put("catalog.title", words(RANDOM.nextInt(1, 6)));
    values.put("catalog.body", words(RANDOM.nextInt(1, 12)));
    values.put("catalog.category", "c" + Math.floorMod(id.hashCode(), CATEGORIES));
    values.put("counts.quality", RANDOM.nextDouble());
    values.put("counts.views", RANDOM.nextLong(1_000_000));
    values.put(
        "tags.tags",
        List.of("t" + RANDOM.nextInt(1 + RANDOM.nextInt(300)), "u" + RANDOM.nextInt(3000)));
    VALUES.put(id, values);
    return cluster.record(id, values);
  }

  private static ItemRecord changed(String id) {
    Map<String, Object> values = VALUES.get(id);
    switch (RANDOM.nextInt(5)) {
      case 0 -> values.put("catalog.category", category());
      case 1 -> values.put("catalog.title", words(RANDOM.nextInt(1, 3)));
      case 2 -> values.put("counts.views", RANDOM.nextLong(1_100_000));
      default -> values.put("counts.quality", RANDOM.nextBoolean() ? 1 : RANDOM.nextDouble());
    }
    ItemRecord record = cluster.record(id, values);
    return RANDOM.nextInt(10) == 0 ? TestCluster.hidden(record) : record;
  }

  private static String category() {
    return "c" + RANDOM.nextInt(CATEGORIES);
  }

  private static String words(int count) {
    return Stream.generate(() -> WORDS.get((int) Math.pow(WORDS.size(), RANDOM.nextDouble()) - 1))
        .limit(count)
        .collect(Collectors.joining(" "));
  }

  @Test
  void aLargeSegmentKeepsEachCategoryTogether() {
    SegmentView segment = largest();
    List<Integer> categories = new ArrayList<>();
    segment
        .docs()
        .forEach(doc ->
            categories.add(
                Math.floorMod(
                    view().id(segment.ordinals()[doc]).toString().hashCode(), CATEGORIES)));

    assertThat(
            IntStream.range(1, categories.size())
                .filter(i -> !categories.get(i).equals(categories.get(i - 1)))
                .count())
        .isLessThan(categories.size() / 20);
    assertThat(segment.dictionary().find(new Term(WORDS.getFirst())).tiers()).hasSizeGreaterThan(1);
  }

  @Test
  void searchesGiveTheBestHitsAtEveryCut() {
    checkWhileItemsChange(IntStream.range(0, 14 * EFFORT).mapToObj(LargeSegmentsTest::request));
  }

  /**
   * Plain words under bit sets have a ranking of their own. A negation that rules nothing out takes
   * the same search through the general one.
   */
  @Test
  void plainWordsRankAsAnyOthersDo() {
    Random random = new Random(SEED);
    for (int number = 0; number < 500 * EFFORT; number++) {
      String filter =
          List.of(
                  "'counts.views':{'gte':0}",
                  "'catalog.category':'c%d'".formatted(number % CATEGORIES),
                  "'catalog.category':['c1','c3'],'counts.views':{'lte':300000}",
                  "'counts.views':{'lte':700}",
                  "'tags.tags':'t%d'".formatted(random.nextInt(300)))
              .get(random.nextInt(5));
      String boost =
          List.of(
                  "'boost':{}",
                  "'sort':['counts.views:desc']",
                  "'boost':{'counts.quality':{'weight':1,'max':1}}",
                  "'boost':{'counts.quality':{'weight':10,'min':0.99,'max':1}}",
                  "'boost_when':[{'filter':{'counts.quality':{'lte':0.1}},'factor':3}]")
              .get(random.nextInt(5));
      String q =
          Stream.generate(() -> WORDS.get((int) Math.pow(WORDS.size(), random.nextDouble()) - 1))
              .limit(1 + number % 3)
              .collect(Collectors.joining(" "));
      String request =
          "{'q':'%s','limit':%d,'fields':[],%s,'filter':{%s%%s}}"
              .formatted(q, 1 << random.nextInt(8), boost, filter);

      JsonNode plain = cluster.search(cluster.gateway(), TestCluster.json(request.formatted("")));
      JsonNode general =
          cluster.search(
              cluster.gateway(),
              TestCluster.json(request.formatted(",'not':{'counts.views':{'lte':-1}}")));

      assertThat(plain.get("hits")).as("%s", request).isEqualTo(general.get("hits"));
      if (number % 10 == 0) {
        cluster.commit(
            TestCluster.ids(plain).stream().limit(5).map(LargeSegmentsTest::changed).toList());
        cluster.tidy();
      }
    }
  }

  /** The sets that bound a boost become bits once a few searches have used them. */
  @Test
  void steepBoostsGiveTheBestHitsAtEveryCut() {
    List<JsonNode> requests =
        IntStream.range(0, 12 * EFFORT).mapToObj(LargeSegmentsTest::steeplyBoosted).toList();
    for (int round = 0; round < 4; round++) {
      requests.forEach(request -> cluster.search(cluster.gateway(), request));
      cluster.tidy();
    }
    checkWhileItemsChange(requests.stream());
  }

  /** Under a filter that leaves few windows, only their completions are listed. */
  @Test
  void aPrefixFindsItsItemsUnderOneNarrowFilterAfterAnother() {
    checkWhileItemsChange(
        IntStream.range(0, 20)
            .mapToObj(number ->
                TestCluster.json(
                    "{'q':'wa','prefix':true,'limit':6,'count':true,'fields':[],'filter':{'id':'i%d'}%s}"
                        .formatted(
                            RANDOM.nextInt(ITEMS),
                            number % 2 == 0 ? "" : ",'search_in':{'catalog.body':1}"))));
  }

  /** Later pages go by the scores that earlier ones have worked out. */
  @Test
  void pagesListEveryMatchOnceAndInOrder() {
    for (String keys :
        List.of(
            "'q':'wca'",
            "'q':'wea wfa','match':'best','boost':{'counts.quality':{'weight':1,'max':1}}")) {
      ObjectNode request = (ObjectNode) TestCluster.json("{'limit':1000,'fields':[]," + keys + "}");
      List<JsonNode> hits = new ArrayList<>();
      JsonNode reply = cluster.search(cluster.gateway(), request);
      BruteForce meaning = new BruteForce(request).by(cluster.tableOf(reply));
      reply.get("hits").forEach(hits::add);
      while (reply.has("next")) {
        reply =
            cluster.search(cluster.gateway(), request.deepCopy().set("after", reply.get("next")));
        reply.get("hits").forEach(hits::add);
      }
      List<ItemId> ids = hits.stream().map(hit -> ItemId.of(hit.get("id").asString())).toList();
      assertThat(Set.copyOf(ids).size())
          .isEqualTo(ids.size())
          .isEqualTo((int) cluster.records.values().stream().filter(meaning::matches).count());
      List<Double> scores = hits.stream().map(hit -> hit.get("score").asDouble()).toList();
      assertThat(Comparators.isInOrder(scores, Comparator.reverseOrder())).isTrue();
      for (int place = 0; place < ids.size(); place += 20) {
        assertThat(scores.get(place))
            .isCloseTo(meaning.score(cluster.records.get(ids.get(place))), withinPercentage(1e-4));
      }
    }
  }

  @Test
  void aSortByAKeywordFindsItsFirstHitsAtEitherEnd() {
    for (String keys :
        List.of("'q':'waa'", "'q':'wca'", "'filter':{'not':{'tags.tags':{'gte':'u9'}}}")) {
      checkWhileItemsChange(
          Stream.of("asc", "desc")
              .map(order ->
                  TestCluster.json(
                      "{'sort':['tags.tags:%s'],'limit':6,'count':true,'fields':[],%s}"
                          .formatted(order, keys))));
    }
  }

  private static JsonNode steeplyBoosted(int number) {
    return TestCluster.json(
        """
        {'q':'%s','match':'%s','limit':60,'count':true,'fields':[],
         'filter':{'catalog.category':'%s'},
         'boost':{'counts.views':{'weight':1,'min':700000,'max':1000000},
                  'counts.quality':{'weight':%s,'min':0.95,'half':0.99}},
         'boost_when':[{'filter':{'counts.quality':{'lte':0.1}},'factor':%s}]}
        """
            .formatted(
                words(1 + number % 3),
                number % 4 == 3 ? "any" : "best",
                category(),
                number % 2 == 0 ? 1 : 0.1,
                number % 5 == 4 ? 0.5 : 1.5));
  }

  private static void checkWhileItemsChange(Stream<JsonNode> requests) {
    for (JsonNode request : (Iterable<JsonNode>) requests::iterator) {
      BruteForce meaning = new BruteForce(request);
      Map<ItemId, ItemRecord> matches =
          cluster.records.values().stream()
              .filter(meaning::matches)
              .collect(Collectors.toMap(ItemRecord::id, item -> item));
      @SuppressWarnings("IdentityHashMapUsage")
      Map<WordCounts, Map<ItemRecord, Double>> scores = new HashMap<>();
      for (int round = 0; round < 3; round++) {
        JsonNode reply = cluster.search(cluster.gateway(), request);
        check(
            request,
            reply,
            matches,
            request.has("sort")
                ? Map.of()
                : scores.computeIfAbsent(cluster.tableOf(reply), _ -> new IdentityHashMap<>()));

        // The hits fall or go, and others rise.
        List<ItemRecord> changes =
            Stream.concat(
                    TestCluster.ids(reply).stream().limit(3L * round),
                    Stream.generate(() -> "i" + RANDOM.nextInt(ITEMS)).limit(8))
                .map(LargeSegmentsTest::changed)
                .toList();
        cluster.commit(changes);
        changes.forEach(
            item -> matches.compute(item.id(), (_, _) -> meaning.matches(item) ? item : null));
      }
    }
  }

  @Test
  void aFacetOfManyMatchesCountsEveryKeyword() {
    for (String filter :
        List.of("{}", "{'catalog.category':'c1'}", "{'counts.views':{'lte':9000}}")) {
      cluster.commit(
          Stream.generate(() -> written("i" + RANDOM.nextInt(ITEMS))).limit(50).toList());
      checkFacet(filter);
    }
  }

  /** Keywords are listed by doc once they have been counted often, and an item keeps its doc. */
  @Test
  void aFacetFollowsTagsThatChangeAlone() {
    for (int changes : new int[] {1, 1, 1, 400, 400, 2500, 1, 400}) {
      cluster.commit(
          Stream.generate(() -> retagged("i" + RANDOM.nextInt(ITEMS))).limit(changes).toList());
      checkFacet("{}");
      cluster.tidy();
    }
  }

  private static ItemRecord retagged(String id) {
    List<String> tags =
        IntStream.rangeClosed(0, RANDOM.nextInt(12)).mapToObj(tag -> "t" + tag).toList();
    VALUES.get(id).put("tags.tags", tags);
    return cluster.record(id, VALUES.get(id));
  }

  private static void checkFacet(String filter) {
    JsonNode request =
        TestCluster.json("{'limit':0,'facets':{'tags.tags':{'size':100}},'filter':" + filter + "}");
    Map<Object, Long> tags =
        cluster.records.values().stream()
            .filter(new BruteForce(request)::matches)
            .flatMap(item -> BruteForce.values(item, "tags.tags").stream())
            .collect(Collectors.groupingBy(tag -> tag, Collectors.counting()));

    JsonNode buckets = cluster.search(cluster.gateway(), request).at("/facets/tags.tags/buckets");

    assertThat(buckets.valueStream().map(bucket -> bucket.get("count").asLong()))
        .containsExactlyElementsOf(
            tags.values().stream().sorted(Comparator.reverseOrder()).limit(100).toList());
    buckets.forEach(bucket ->
        assertThat(tags)
            .containsEntry(bucket.get("value").asString(), bucket.get("count").asLong()));
  }

  private static JsonNode request(int number) {
    String filter =
        switch (number % 4) {
          case 0 -> "";
          case 1 ->
              ",'filter':{'catalog.category':['%s','%s'],'counts.views':{'lte':300000}}"
                  .formatted(category(), category());
          default -> ",'filter':{'catalog.category':'%s'}".formatted(category());
        };
    String order =
        switch (number % 7) {
          case 0 -> "";
          case 1 -> ",'sort':['counts.views:desc']";
          default ->
              ",'boost':{'counts.quality':{'weight':%s,'max':1}}"
                  .formatted(number % 2 == 0 ? 1 : 0.2);
        };
    String q = number % 12 == 11 ? "w" : words(1 + number % 3);
    return TestCluster.json(
        "{'q':'%s','match':'%s','prefix':%s,'limit':6,'count':true,'fields':[]%s%s}"
            .formatted(
                q,
                List.of("best", "all", "best", "all", "any").get(number % 5),
                q.length() == 1,
                filter,
                order));
  }

  private static void check(
      JsonNode request,
      JsonNode reply,
      Map<ItemId, ItemRecord> matches,
      Map<ItemRecord, Double> known) {
    BruteForce meaning = new BruteForce(request);
    List<ItemRecord> hits =
        TestCluster.ids(reply).stream().map(id -> matches.get(ItemId.of(id))).toList();
    assertThat(reply.get("total").asInt()).as("%s", request).isEqualTo(matches.size());
    assertThat(hits)
        .as("%s", request)
        .hasSize(Math.min(request.get("limit").asInt(), matches.size()))
        .doesNotContainNull()
        .doesNotHaveDuplicates();
    if (request.has("sort")) {
      assertThat(hits)
          .as("%s", request)
          .isEqualTo(matches.values().stream().collect(Comparators.least(6, meaning.sortOrder())));
      return;
    }
    meaning.by(cluster.tableOf(reply));
    double[] scores =
        matches.values().stream()
            .mapToDouble(item -> known.computeIfAbsent(item, meaning::score))
            .sorted()
            .toArray();
    for (int place = 0; place < hits.size(); place++) {
      assertThat(reply.get("hits").get(place).get("score").asDouble())
          .as("%s", request)
          .isCloseTo(scores[scores.length - 1 - place], withinPercentage(1e-4))
          .isCloseTo(meaning.score(hits.get(place)), withinPercentage(1e-4));
    }
  }
}
