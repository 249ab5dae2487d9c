package io.freshet.search.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.Comparators;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.json.Json;
import io.freshet.search.query.wire.WordCounts;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Random searches over churned data, through every node of a cluster, against the plain meaning.
 */
@ParameterizedClass
@EnumSource
class AgainstBruteForceTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int EFFORT = Integer.getInteger("effort", 1);
  private static TestCluster cluster;

  /** Small shards on several nodes, and one shard with far more docs than a matcher's window. */
  enum Layout {
    SPREAD(3, 4, 2, 1500, 150),
    /** Each parent still holds old records of the items that it handed over. */
    SPLIT(2, 1, 2, 3000, 60),
    /** Many items have long texts, which most of their changes leave alone. */
    LONG_TEXTS(2, 1, 2, 500, 60),
    LARGE(1, 1, 1, 20_000, 20);

    final int nodes;
    final int shards;
    final int copies;
    final int items;
    final int searches;

    Layout(int nodes, int shards, int copies, int items, int searches) {
      this.nodes = nodes;
      this.shards = shards;
      this.copies = copies;
      this.items = items;
      this.searches = searches;
    }

    RandomSearches random() {
      return new RandomSearches(SEED, items, this == LONG_TEXTS);
    }
  }

  private final RandomSearches random;
  private final int searches;
  private final double leastRecall;

  AgainstBruteForceTest(Layout layout) {
    random = layout.random();
    searches = EFFORT * layout.searches;
    // A search of a few thousand vectors compares every code, and so misses no neighbour.
    leastRecall = layout == Layout.SPREAD ? 1 : 0.98;
  }

  @BeforeParameterizedClassInvocation
  static void churn(Layout layout, @TempDir Path folder) {
    cluster =
        new TestCluster(
            SEED, folder.resolve(layout.name()), layout.nodes, layout.shards, layout.copies);
    RandomSearches changes = layout.random();
    for (int size : new int[] {layout.items, layout.items, 300, 300, 300, 300, 300, 40, 10, 3}) {
      change(changes, size);
      if (layout == Layout.SPLIT && size == layout.items) {
        cluster.split(0);
      }
    }
  }

  private static void change(RandomSearches changes, int count) {
    cluster.commit(changes.changes(cluster, count));
  }

  @AfterParameterizedClassInvocation
  static void close() {
    cluster.close();
  }

  @Test
  void cursorPagesListEveryMatchOnceInOrderWithItsScore() {
    int withSeveralPages = 0;
    boolean sawBothKindsOfLeaf = false;
    for (int i = 0; i < searches; i++) {
      if (i % 5 == 0) {
        change(random, 20);
      }
      sawBothKindsOfLeaf |= cluster.hasSegmentsAndFreshText();
      ObjectNode request = random.request();
      request.putArray("fields");
      BruteForce meaning = new BruteForce(request);
      List<ItemRecord> expected = matches(meaning);
      JsonNode first = search(request.put("limit", 1));
      List<JsonNode> hits = new ArrayList<>();
      JsonNode page = first;
      for (int limit = 5; ; limit = Math.min(1000, limit * 8)) {
        page.get("hits").forEach(hits::add);
        if (!page.has("next")) {
          break;
        }
        page = search(request.deepCopy().put("limit", limit).set("after", page.get("next")));
      }
      List<ItemRecord> found = hits.stream().map(AgainstBruteForceTest::recordOf).toList();
      assertThat(ids(found).stream().sorted().toList())
          .as("%s", request)
          .isEqualTo(ids(expected).stream().sorted().toList());
      if (request.has("sort")) {
        assertThat(found).as("%s", request).isSortedAccordingTo(meaning.sortOrder());
      } else if (!hits.isEmpty()) {
        checkScores(request, request.has("q") ? meaning.by(cluster.tableOf(first)) : meaning, hits);
      }
      withSeveralPages += hits.size() > 6 ? 1 : 0;
    }
    assertThat(sawBothKindsOfLeaf).isTrue();
    assertThat(withSeveralPages).isGreaterThan(searches / 3);
  }

  @Test
  void everyNodeGivesTheBestHitsThroughChurnAndRestarts() {
    int fullPages = 0;
    for (int i = 0; i < searches; i++) {
      if (i % 3 == 0) {
        change(random, 60);
      }
      if (i % 20 == 10) {
        random.pick(cluster.nodes).reopenIndexes();
      }
      ObjectNode request = random.request().without("sort");
      request.put("limit", 8).put("explain", true).put("suggest", true).putArray("fields");
      JsonNode reply = search(request);
      for (TestCluster.Node node : cluster.nodes) {
        assertThat(cluster.search(node, request)).as("%s", request).isEqualTo(reply);
      }
      BruteForce meaning = new BruteForce(request);
      List<JsonNode> hits = reply.get("hits").valueStream().toList();
      checkScores(request, request.has("q") ? meaning.by(cluster.tableOf(reply)) : meaning, hits);
      double[] scores = matches(meaning).stream().mapToDouble(meaning::score).sorted().toArray();
      assertThat(hits).as("%s", request).hasSize(Math.min(8, scores.length));
      for (int place = 0; place < hits.size(); place++) {
        assertThat(meaning.matches(recordOf(hits.get(place)))).isTrue();
        assertThat(hits.get(place).get("score").asDouble())
            .as("%s", request)
            .isCloseTo(scores[scores.length - 1 - place], withinPercentage(1e-4));
      }
      fullPages += hits.size() / 8;
    }
    assertThat(fullPages).isGreaterThan(searches / 3);
  }

  private static void checkScores(JsonNode request, BruteForce meaning, List<JsonNode> hits) {
    for (JsonNode hit : hits) {
      double expected = meaning.score(recordOf(hit));
      assertThat(hit.get("score").asDouble())
          .as("%s", request)
          .isCloseTo(expected, withinPercentage(1e-4));
      if (request.has("explain")) {
        assertThat(explainedScore(hit.get("explanation")))
            .isCloseTo(expected, withinPercentage(1e-4));
      }
    }
    // What having every word adds to a score can round a small difference away.
    Comparator<ItemId> ties =
        request.path("match").asString("").equals("best") ? (_, _) -> 0 : Comparator.naturalOrder();
    assertThat(hits)
        .isSortedAccordingTo(
            Comparator.<JsonNode>comparingDouble(hit -> -hit.get("score").asDouble())
                .thenComparing(hit -> recordOf(hit).id(), ties));
  }

  private static double explainedScore(JsonNode explanation) {
    double words =
        Stream.concat(
                explanation.findValues("fields").stream(),
                Stream.of(explanation.path("whole_field")))
            .flatMap(JsonNode::valueStream)
            .mapToDouble(JsonNode::asDouble)
            .sum();
    double boost =
        1 + explanation.path("boosts").valueStream().mapToDouble(JsonNode::asDouble).sum();
    assertThat(explanation.get("boost").asDouble()).isCloseTo(boost, within(1e-5));
    for (JsonNode factor : explanation.path("boost_when")) {
      boost *= factor.asDouble();
    }
    return (explanation.has("words") ? words : 1)
            * explanation.path("share_of_words").asDouble(1)
            * boost
        + explanation.path("every_word").asDouble(0);
  }

  @Test
  void withoutWordsOrAFilterTheFirstPagesHoldTheBestOfAllItems() {
    for (int i = 0; i < 20; i++) {
      ObjectNode request = random.request().without(List.of("q", "filter"));
      request.put("limit", 15).putArray("fields");
      BruteForce meaning = new BruteForce(request);
      List<ItemRecord> expected =
          matches(meaning).stream().sorted(order(request, meaning)).limit(30).toList();
      JsonNode first = search(request);
      List<String> found = new ArrayList<>(TestCluster.ids(first));
      found.addAll(TestCluster.ids(search(request.deepCopy().set("after", first.get("next")))));
      assertThat(found).as("%s", request).isEqualTo(ids(expected));
    }
  }

  /** Filters, facets and the leading items of an order become bit sets once they are used often. */
  @Test
  void repeatedSearchesStayRightWhileTheirFieldsChange() {
    for (String order :
        List.of(
            "'sort':['counts.views:desc','counts.quality:asc']",
            "'sort':['counts.rank:desc']",
            "'sort':['counts.rank:asc'],'filter':{'counts.live':true}",
            "'sort':['tags.tags:desc']",
            "'sort':['tags.tags:asc'],'filter':{'counts.views':{'gte':3}}",
            "'boost':{'counts.rank':{'weight':1,'max':100000}}",
            "'filter':{'catalog.category':{'not':'a'}}")) {
      JsonNode request =
          TestCluster.json(
              "{'limit':3,'facets':{'catalog.category':{},'counts.views':{'edges':[0,30]}},"
                  + order
                  + "}");
      BruteForce meaning = new BruteForce(request);
      for (int round = 0; round < 6; round++) {
        change(random, 200);
        List<ItemRecord> all = matches(meaning);
        JsonNode reply = cluster.search(cluster.nodes.getFirst(), request);
        assertThat(TestCluster.ids(reply))
            .as(order)
            .isEqualTo(ids(all.stream().collect(Comparators.least(3, order(request, meaning)))));
        assertThat(counts(reply, "catalog.category"))
            .containsExactlyInAnyOrderElementsOf(tally(all, "catalog.category", at -> at).values());
        assertThat(counts(reply, "counts.views")).isEqualTo(viewRanges(all));
      }
    }
  }

  private static Comparator<ItemRecord> order(JsonNode request, BruteForce meaning) {
    return request.has("sort")
        ? meaning.sortOrder()
        : Comparator.<ItemRecord>comparingDouble(item -> -(float) meaning.score(item))
            .thenComparing(ItemRecord::id);
  }

  private static List<Long> viewRanges(List<ItemRecord> items) {
    Map<Object, Long> views =
        tally(items, "counts.views", count -> (long) count < 0 ? 0 : (long) count < 30 ? 1 : 2);
    return Stream.of(0, 1, 2).map(range -> views.getOrDefault(range, 0L)).toList();
  }

  @Test
  void anOffsetSkipsExactlySoManyHits() {
    for (int i = 0; i < searches / 5; i++) {
      ObjectNode request = random.request().put("offset", 7).put("limit", 5);
      request.putArray("sort").add("counts.views:desc");
      BruteForce meaning = new BruteForce(request);
      List<ItemRecord> expected =
          matches(meaning).stream().sorted(meaning.sortOrder()).skip(7).limit(5).toList();
      assertThat(TestCluster.ids(search(request))).as("%s", request).isEqualTo(ids(expected));
    }
  }

  @Test
  void countsAndFacetsCoverEveryMatch() {
    for (int i = 0; i < searches / 2; i++) {
      ObjectNode request = random.request().put("count", true).put("limit", i % 3);
      request.set(
          "facets",
          TestCluster.json(
              "{'tags.tags':{'size':4},'counts.live':{},'counts.views':{'edges':[0,30]}}"));
      List<ItemRecord> expected = matches(new BruteForce(request));
      JsonNode reply = search(request);
      assertThat(reply.get("total").asInt()).as("%s", request).isEqualTo(expected.size());
      Map<Object, Long> tags = tally(expected, "tags.tags", tag -> tag);
      assertThat(counts(reply, "tags.tags"))
          .isEqualTo(tags.values().stream().sorted(Comparator.reverseOrder()).limit(4).toList());
      for (JsonNode bucket : reply.at("/facets/tags.tags/buckets")) {
        assertThat(tags)
            .containsEntry(bucket.get("value").asString(), bucket.get("count").asLong());
      }
      Map<Object, Long> live = tally(expected, "counts.live", flag -> flag);
      assertThat(counts(reply, "counts.live"))
          .containsExactly(live.getOrDefault(false, 0L), live.getOrDefault(true, 0L));
      assertThat(counts(reply, "counts.views")).isEqualTo(viewRanges(expected));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVectorSearchGivesTheNearestItemsThatPassItsFilter(boolean isBoosted) {
    int wanted = 0;
    int recalled = 0;
    for (int i = 0; i < searches / 2; i++) {
      float[] target = random.vector();
      ObjectNode request = Json.MAPPER.createObjectNode().put("limit", 20);
      while (isBoosted && request.size() == 1) {
        request.setAll(random.request().retain("boost", "boost_when"));
      }
      request
          .putObject("vector")
          .put("field", "embedding.vector")
          .set("values", Json.MAPPER.valueToTree(target));
      request.set("filter", random.oneIn(3) ? request.objectNode() : random.filter(1));
      Map<String, Double> cosines = new HashMap<>();
      BruteForce meaning = new BruteForce(request);
      for (ItemRecord item : matches(meaning)) {
        for (Object vector : BruteForce.values(item, "embedding.vector")) {
          if (((float[]) vector).length == target.length) {
            double cosine = BruteForce.cosine((float[]) vector, target);
            cosines.put(item.id().toString(), cosine > 0 ? cosine * meaning.boost(item) : cosine);
          }
        }
      }
      JsonNode reply = search(request);
      Comparator<String> nearestFirst = Comparator.comparingDouble(id -> -cosines.get(id));
      List<String> nearest = cosines.keySet().stream().sorted(nearestFirst).limit(20).toList();
      List<String> found = TestCluster.ids(reply);
      assertThat(cosines.keySet().containsAll(found)).as("%s", request).isTrue();
      assertThat(found)
          .hasSameSizeAs(nearest)
          .doesNotHaveDuplicates()
          .isSortedAccordingTo(nearestFirst);
      wanted += nearest.size();
      recalled += (int) found.stream().filter(nearest::contains).count();
      for (JsonNode hit : reply.get("hits")) {
        assertThat(hit.get("score").asDouble())
            .isCloseTo(
                cosines.get(hit.get("id").asString()),
                within(1e-6 * Math.max(1, meaning.boost(recordOf(hit)))));
      }
    }
    assertThat((double) recalled / wanted).isGreaterThanOrEqualTo(leastRecall);
  }

  @Test
  void aTreeMatchesAndScoresAsItsBranchesSay() {
    RandomTrees trees = new RandomTrees(random);
    int fullPages = 0;
    for (int i = 0; i < searches; i++) {
      if (i % 5 == 0) {
        change(random, 20);
      }
      boolean knowsScores = i % 2 == 0;
      JsonNode tree = trees.tree(1 + i % 3, knowsScores);
      ObjectNode request = Json.MAPPER.createObjectNode().put("limit", 8).put("count", i % 3 > 0);
      request.set("query", tree).putArray("fields");
      BruteTrees meaning = new BruteTrees();
      List<ItemRecord> expected = visible().filter(item -> meaning.matches(item, tree)).toList();

      JsonNode best = search(request);
      for (TestCluster.Node node : cluster.nodes) {
        assertThat(cluster.search(node, request)).as("%s", request).isEqualTo(best);
      }
      assertThat(best.path("total").asInt(expected.size()))
          .as("%s", request)
          .isEqualTo(expected.size());
      // A sort has every match scored, and a ranking by score alone skips most.
      ObjectNode sorted = request.deepCopy().put("limit", 1000);
      sorted.putArray("sort").add("score").add("counts.rank");
      List<JsonNode> all = allPages(sorted);
      assertThat(all.stream().map(hit -> hit.get("id").asString()).sorted().toList())
          .as("%s", request)
          .isEqualTo(ids(expected).stream().sorted().toList());
      List<JsonNode> scores = new ArrayList<>(best.findValues("score"));
      if (best.has("next")) {
        scores.addAll(
            search(request.deepCopy().set("after", best.get("next"))).findValues("score"));
      }
      assertThat(scores)
          .as("%s", request)
          .isEqualTo(all.stream().limit(16).map(hit -> hit.get("score")).toList());
      if (knowsScores && !all.isEmpty()) {
        checkScores(
            tree, meaning.by(tableAfterAnyWords()), all.subList(0, Math.min(50, all.size())));
      }
      fullPages += all.size() > 8 ? 1 : 0;
    }
    assertThat(fullPages).isGreaterThan(searches / 3);
  }

  private WordCounts tableAfterAnyWords() {
    return cluster.tableOf(search(TestCluster.json("{'q':'ab'}")));
  }

  /** A tree that scores nothing gives every item 1. */
  private static void checkScores(JsonNode tree, BruteTrees meaning, List<JsonNode> hits) {
    boolean areAllOne = hits.stream().allMatch(hit -> hit.get("score").asDouble() == 1);
    for (JsonNode hit : hits) {
      double expected = meaning.score(recordOf(hit), tree);
      assertThat(hit.get("score").asDouble())
          .as("%s", tree)
          .isCloseTo(expected == 0 && areAllOne ? 1 : expected, withinPercentage(1e-3));
    }
  }

  private List<JsonNode> allPages(ObjectNode request) {
    List<JsonNode> hits = new ArrayList<>();
    for (JsonNode page = search(request);
        ;
        page = search(request.deepCopy().set("after", page.get("next")))) {
      page.get("hits").forEach(hits::add);
      if (!page.has("next")) {
        return hits;
      }
    }
  }

  private static Stream<ItemRecord> visible() {
    return cluster.records.values().stream()
        .filter(item -> item.visibility() == ItemRecord.Visibility.VISIBLE);
  }

  @Test
  void aggregationsCoverEveryMatchThroughEveryNode() {
    RandomTrees trees = new RandomTrees(random);
    for (int i = 0; i < searches / 2; i++) {
      if (i % 5 == 0) {
        change(random, 20);
      }
      JsonNode tree = trees.tree(i % 2, false);
      JsonNode afterwards = trees.filter();
      ObjectNode asked = trees.aggregations(3);
      ObjectNode request = Json.MAPPER.createObjectNode().put("limit", i % 3).put("count", true);
      request
          .set("query", tree)
          .set("post_filter", afterwards)
          .set("aggregations", asked.deepCopy());
      BruteTrees meaning = new BruteTrees();
      List<ItemRecord> matches = visible().filter(item -> meaning.matches(item, tree)).toList();
      ObjectNode expected = (ObjectNode) BruteAggregations.of(asked, matches);
      if (i % 4 == 0) {
        ObjectNode ofAll = Json.MAPPER.createObjectNode();
        ofAll
            .putObject("all")
            .put("ignore_query", true)
            .set("aggregations", asked)
            .putObject("filters")
            .putObject("all");
        request.withObjectProperty("aggregations").setAll(ofAll);
        expected.setAll((ObjectNode) BruteAggregations.of(ofAll, visible().toList()));
      }

      for (TestCluster.Node node : cluster.nodes) {
        JsonNode reply = cluster.search(node, request);
        assertThat(reply.get("aggregations")).as("%s", request).isEqualTo(expected);
        assertThat(reply.get("total").asLong())
            .isEqualTo(
                matches.stream().filter(item -> BruteForce.passes(item, afterwards)).count());
      }
    }
  }

  @Test
  void sortValuesGiveTheOrderAndLeadToTheNextPage() {
    RandomTrees trees = new RandomTrees(random);
    for (int i = 0; i < searches / 3; i++) {
      JsonNode key = trees.sortKey();
      JsonNode filter = trees.filter();
      ObjectNode request = Json.MAPPER.createObjectNode().put("limit", 20).put("sort_values", true);
      request.putObject("query").set("filter", filter);
      request.putArray("sort").add(key);
      Comparator<Object> rising = BruteForce::compare;
      Comparator<Object> direction =
          key.get("order").asString().equals("asc") ? rising : rising.reversed();
      Comparator<Object> order =
          key.has("missing") ? Comparator.nullsFirst(direction) : Comparator.nullsLast(direction);
      List<Object> expected =
          visible()
              .filter(item -> BruteForce.passes(item, filter))
              .map(item -> BruteTrees.sortValue(item, key))
              .sorted(order)
              .toList();

      JsonNode first = search(request);
      checkSortValues(request, first, expected);
      if (first.has("next") && !key.has("from")) {
        JsonNode second = search(request.set("after", first.at("/hits/19/sort_values")));
        checkSortValues(
            request,
            second,
            expected.stream().filter(value -> order.compare(value, expected.get(19)) > 0).toList());
      }
    }
  }

  private static void checkSortValues(JsonNode request, JsonNode reply, List<Object> expected) {
    assertThat(reply.get("hits")).as("%s", request).hasSize(Math.min(20, expected.size()));
    for (int i = 0; i < reply.get("hits").size(); i++) {
      JsonNode shown = reply.get("hits").get(i).at("/sort_values/0");
      if (expected.get(i) instanceof Double number) {
        assertThat(shown.asDouble())
            .as("%s", request)
            .isCloseTo(number, within(request.at("/sort/0").has("from") ? 1.0 : 0));
      } else {
        assertThat(shown.stringValue(null)).as("%s", request).isEqualTo(expected.get(i));
      }
    }
  }

  private JsonNode search(JsonNode request) {
    return cluster.search(random.pick(cluster.nodes), request);
  }

  private static List<ItemRecord> matches(BruteForce meaning) {
    return cluster.records.values().stream().filter(meaning::matches).toList();
  }

  private static ItemRecord recordOf(JsonNode hit) {
    return cluster.records.get(ItemId.of(hit.get("id").asString()));
  }

  private static List<String> ids(List<ItemRecord> items) {
    return items.stream().map(item -> item.id().toString()).toList();
  }

  private static Map<Object, Long> tally(
      List<ItemRecord> items, String field, UnaryOperator<Object> bucket) {
    return items.stream()
        .flatMap(item -> BruteForce.values(item, field).stream())
        .collect(Collectors.groupingBy(bucket, Collectors.counting()));
  }

  private static List<Long> counts(JsonNode reply, String field) {
    return reply
        .at("/facets/" + field + "/buckets")
        .valueStream()
        .map(bucket -> bucket.get("count").asLong())
        .toList();
  }
}
