package io.freshet.search.query;

import static io.freshet.search.query.TestCluster.ids;
import static io.freshet.search.query.TestCluster.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.freshet.model.Fence;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.json.Json;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.search.query.request.Sight;
import io.freshet.search.query.wire.Page;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What shapes a page, worked out from the plain ranking and each item's values. */
class PageShapeTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int ITEMS = 900;

  private final RandomSearches random = new RandomSearches(SEED, ITEMS);
  private @TempDir Path folder;
  private TestCluster cluster;

  @AfterEach
  void close() {
    cluster.close();
  }

  /** One node ranks and fetches at once, nine are asked for few hits, and 52 need relays. */
  @ParameterizedTest
  @ValueSource(ints = {1, 9, 52})
  void pagesHoldThePinsAndThenTheBestOfEachValue(int nodes) {
    load(nodes);
    for (int i = 0; i < 40; i++) {
      ObjectNode request = random.request();
      List<String> plain = ids(search(request.put("limit", 1000)));
      List<String> pins = Stream.generate(random::id).limit(i % 2 * 5L).distinct().toList();
      BruteForce allowed = new BruteForce(request.deepCopy().without("q"));
      List<String> expected = new ArrayList<>(pins);
      expected.removeIf(id -> item(id) == null || !allowed.matches(item(id)));
      long total = Stream.concat(expected.stream(), plain.stream()).distinct().count();
      String field = random.pick(RandomSearches.FIELDS);
      Multiset<Object> seen = HashMultiset.create();
      for (String id : plain) {
        Optional<Object> value =
            BruteForce.values(item(id), field).stream().min(BruteForce::compare);
        if (!pins.contains(id) && (value.isEmpty() || seen.add(value.get(), 1) <= i % 3)) {
          expected.add(id);
        }
      }
      pins.forEach(request.putArray("pin")::add);
      request.putObject("collapse").put("field", field).put("limit", 1 + i % 3);

      assertThat(allPages(request.deepCopy())).as("%s", request).isEqualTo(expected);
      JsonNode middle = search(request.put("offset", 4).put("limit", 30).put("count", true));
      assertThat(ids(middle)).isEqualTo(expected.stream().skip(4).limit(30).toList());
      assertThat(middle.get("total").asLong()).isEqualTo(total);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 9, 52})
  void aSecondStageOrdersTheBestOfAllShardsByItsExpression(int nodes) {
    load(nodes);
    for (int i = 0; i < 60; i++) {
      ObjectNode request = random.request();
      if (request.path("match").asString("").equals("best")) {
        request.put("match", "any");
      }
      if (i % 3 == 0) {
        request.putObject("collapse").put("field", "counts.views").put("limit", 2);
      }
      List<String> pins = Stream.generate(random::id).limit(i % 2 * 3L).toList();
      pins.forEach(request.putArray("pin")::add);
      RandomFormula formula = RandomFormula.of(random, 1 + i % 4);
      int top = random.pick(List.of(1, 7, 40, 300));
      List<Map.Entry<String, Float>> expected = scores(search(request.put("limit", 1000)));
      int pinned = (int) expected.stream().filter(hit -> pins.contains(hit.getKey())).count();
      List<Map.Entry<String, Float>> best =
          expected.subList(pinned, Math.min(expected.size(), pinned + top));
      best.replaceAll(
          hit -> Map.entry(hit.getKey(), formula.score(item(hit.getKey()), hit.getValue())));
      best.sort(Map.Entry.<String, Float>comparingByValue().reversed());
      request.putObject("rerank").put("top", top).put("score", formula.text());

      assertThat(scores(search(request))).as("%s", request).isEqualTo(expected);
      assertThat(allPages(request.deepCopy()))
          .isEqualTo(expected.stream().map(Map.Entry::getKey).toList());
      assertThat(scores(search(request.put("offset", 4).put("limit", 5))))
          .isEqualTo(expected.stream().skip(4).limit(5).toList());
    }
  }

  @Test
  void aSecondStageKeepsTheItemsWithEveryWordFirst() {
    cluster = new TestCluster(SEED, folder, 3, 3, 1);
    cluster.commit(
        IntStream.range(0, 6)
            .mapToObj(i ->
                cluster.record(
                    "" + i,
                    Map.of("catalog.title", i < 3 ? "red kite" : "red", "counts.rank", (long) i)))
            .toList());
    String search = "{'q':'red kite','match':'best','explain':true,'rerank':{'score':'%s'}}";
    assertThat(allPages((ObjectNode) json(search.formatted("counts.rank"))))
        .containsExactly("2", "1", "0", "5", "4", "3");
    JsonNode first = cluster.search(search.formatted("score")).at("/hits/0");
    assertThat(first.at("/explanation/first_rank").asInt()).isOne();
    assertThat(first.get("score").asDouble() + first.at("/explanation/every_word").asDouble())
        .isCloseTo(first.at("/explanation/first_score").asDouble(), within(1e-3));
  }

  @Test
  void aSecondStageHasBothScoresOfAHybridSearch() {
    load(3);
    ObjectNode request = (ObjectNode) json("{'q':'ab','limit':100}");
    request.set("vector", json("{'field':'embedding.vector','id':'target'}"));
    cluster.commit(List.of(cluster.record("target", Map.of("embedding.vector", longVector()))));
    List<Map.Entry<String, Float>> byVector = scores(search(request.deepCopy().without("q")));
    List<Map.Entry<String, Float>> byWords = scores(search(request.deepCopy().without("vector")));
    Map<String, Double> sums = new HashMap<>();
    byWords.forEach(hit -> sums.merge(hit.getKey(), (double) hit.getValue(), Double::sum));
    byVector.forEach(hit -> sums.merge(hit.getKey(), 10.0 * hit.getValue(), Double::sum));
    List<String> fused = ids(search(request));
    request.putObject("rerank").put("score", "words_score + 10 * cosine");
    assertThat(scores(search(request)))
        .hasSize(100)
        .isSortedAccordingTo(Map.Entry.<String, Float>comparingByValue().reversed())
        .containsExactlyInAnyOrderElementsOf(
            fused.stream().map(id -> Map.entry(id, sums.get(id).floatValue())).toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 9, 52})
  void anItemsNeighboursAreThoseOfItsVectorButForItself(int nodes) {
    load(nodes);
    int withoutVector = 0;
    for (int i = 0; i < 40; i++) {
      String id = random.id();
      ObjectNode request = i % 4 == 0 ? random.request().without("sort") : (ObjectNode) json("{}");
      request.put("count", true).put("explain", true);
      request.putObject("vector").put("field", "embedding.vector").put("id", id);
      JsonNode reply = search(request);
      List<Object> vector =
          item(id) == null || item(id).visibility() != ItemRecord.Visibility.VISIBLE
              ? List.of()
              : BruteForce.values(item(id), "embedding.vector");
      JsonNode filter = request.has("filter") ? request.get("filter") : json("{}");
      request.putArray("filter").add(filter).addObject().putObject("not").put("id", id);
      if (vector.isEmpty()) {
        withoutVector++;
        request.remove("vector");
        JsonNode byWords = request.has("q") ? search(request) : json("{'hits':[],'total':0}");
        assertThat(ids(reply)).isEqualTo(ids(byWords));
        assertThat(reply.get("total")).isEqualTo(byWords.get("total"));
      } else {
        request
            .withObjectProperty("vector")
            .set("values", Json.MAPPER.valueToTree(vector.getFirst()))
            .remove("id");
        assertThat(reply).as("%s", request).isEqualTo(search(request));
      }
    }
    assertThat(withoutVector).isBetween(3, 30);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 9, 52})
  void searchesThatAreSentTogetherAnswerAsEachDoesAlone(int nodes) {
    load(nodes);
    for (int count : new int[] {0, 1, 5, 32}) {
      ObjectNode body = Json.MAPPER.createObjectNode();
      body.putArray("searches");
      for (int i = 0; i < count; i++) {
        ObjectNode search = random.request().put("count", i % 2 == 0).put("offset", i % 3);
        search.put("facets", "tags.tags").putObject("rerank").put("score", "counts.rank");
        body.withArrayProperty("searches").add(i % 4 == 0 ? search : search.without("rerank"));
      }
      assertThat(cluster.world.await(searchAll(body)).stream().map(TestCluster::render))
          .containsExactlyElementsOf(body.get("searches").valueStream().map(this::search).toList());
    }
  }

  @Test
  void searchesThatAreSentTogetherShareACutThoughOneMustStartOver() {
    cluster = new TestCluster(SEED, folder, 2, 2, 1);
    addRanked(0, 20);
    String onFirst = idIn(0);
    cluster.nodes.get(1).rankingsToFail = 3;
    CompletableFuture<List<SearchResult>> results =
        searchAll(json("{'searches':[{'filter':{'id':'" + onFirst + "'}},{'count':true}]}"));
    cluster.world.await(Futures.delay(loop(), Duration.ofMillis(6)));
    Fence later = cluster.commit(List.of(cluster.tombstone(onFirst)));
    assertThat(cluster.world.await(results))
        .allMatch(result -> result.cut().toFence().equals(later))
        .satisfiesExactly(
            one -> assertThat(one.hits()).isEmpty(), all -> assertThat(all.total()).isEqualTo(19));
  }

  @Test
  void searchesThatAreSentTogetherAllWaitForWhatOneAwaits() {
    cluster = new TestCluster(SEED, folder, 2, 2, 1);
    Fence token = cluster.publish(List.of(cluster.titled("a", "kite")));
    CompletableFuture<List<SearchResult>> results =
        searchAll(json("{'searches':[{},{'wait_for':'" + token + "'}]}"));
    cluster.world.await(Futures.delay(loop(), Duration.ofMillis(100)));
    cluster.release(token);
    assertThat(cluster.world.await(results)).hasSize(2).allMatch(one -> one.hits().size() == 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 9, 52})
  void aProfileCoversEveryStageAndNode(int nodes) {
    load(nodes);
    cluster.nodes.forEach(node -> node.queryTime = Duration.ofMillis(7));
    Page page =
        cluster
            .world
            .await(cluster.gateway().queries.search(json("{'q':'ab','profile':true}")))
            .profile()
            .page();
    assertThat(page.getCutMicros()).isGreaterThanOrEqualTo(1000);
    assertThat(page.getRankMicros()).isGreaterThanOrEqualTo(7000);
    assertThat(page.getFetchMicros() >= 7000).isEqualTo(nodes > 1);
    assertThat(page.getProfilesList().stream().flatMap(node -> node.getShardsList().stream()))
        .containsExactlyInAnyOrderElementsOf(IntStream.range(0, nodes).boxed().toList());
  }

  @Test
  void aFacetMayIgnoreWhatTheFilterAsksOfItsOwnField() {
    load(3);
    for (int i = 0; i < 60; i++) {
      ObjectNode request = random.request().put("count", true);
      ObjectNode filter = random.filter(0).put("catalog.category", "a").put("counts.live", true);
      JsonNode plain = search(request.set("filter", filter));
      request.set(
          "facets",
          json(
              "{'catalog.category':{'ignore_own_filter':true},'tags.tags':{},'counts.live':{'ignore_own_filter':true}}"));
      JsonNode reply = search(request);
      assertThat(reply.get("hits")).isEqualTo(plain.get("hits"));
      assertThat(reply.get("total")).isEqualTo(plain.get("total"));
      for (String field : List.of("catalog.category", "tags.tags", "counts.live")) {
        request.put("facets", field);
        request.set(
            "filter", field.equals("tags.tags") ? filter : filter.deepCopy().without(field));
        assertThat(reply.at("/facets/" + field)).isEqualTo(search(request).at("/facets/" + field));
      }
    }
  }

  @Test
  void aCollapsedPageGoesOnWhereTheLastEndedThoughHitsHaveComeInAbove() {
    cluster = new TestCluster(SEED, folder, 3, 3, 1);
    addRanked(100, 120);
    ObjectNode request =
        (ObjectNode) json("{'sort':'counts.rank','collapse':{'field':'counts.views'},'limit':2}");
    JsonNode first = search(request);
    addRanked(0, 100);
    assertThat(ids(first)).containsExactly("100", "102");
    assertThat(ids(search(request.set("after", first.get("next"))))).containsExactly("104", "106");
  }

  @Test
  void timesCountFromNowAndLaterPagesKeepTheOrderOfTheFirst() {
    cluster = new TestCluster(SEED, folder, 1, 1, 1);
    Instant now = Instant.ofEpochMilli(loop().wallMillis());
    for (int days : new int[] {-3, 0, 7, 14}) {
      cluster.commit(
          List.of(
              cluster.record(days + "d", Map.of("catalog.at", now.minus(Duration.ofDays(days))))));
    }
    assertThat(ids(cluster.search("{'filter':{'catalog.at':{'gte':'now-8d','lte':'now'}}}")))
        .containsOnly("0d", "7d");
    ObjectNode request = (ObjectNode) json("{'boost':{'catalog.at':{'half_life':'1w'}},'limit':2}");
    JsonNode first = search(request);
    cluster.world.await(Futures.delay(loop(), Duration.ofSeconds(110)));
    JsonNode second = search(request.set("after", first.get("next")));
    assertThat(ids(first)).containsExactly("0d", "-3d");
    assertThat(ids(second)).containsExactly("7d", "14d");
    assertThat(second.at("/hits/0/score").asDouble()).isCloseTo(1.5, within(5e-5));
    JsonNode byAge = cluster.search("{'rerank':{'score':'(now - catalog.at) / 1d'}}");
    assertThat(byAge.at("/hits/0/score").asDouble()).isCloseTo(14, within(0.01));
  }

  private Loop loop() {
    return cluster.gateway().process.environment().loop();
  }

  private CompletableFuture<List<SearchResult>> searchAll(JsonNode body) {
    TestCluster.Node node = random.pick(cluster.nodes);
    return node.queries.searchAll(body, Sight.ALL, node.process.environment().memory().open());
  }

  private String idIn(int shard) {
    return cluster.records.keySet().stream()
        .filter(id -> cluster.map().shardOf(id) == shard)
        .findFirst()
        .orElseThrow()
        .toString();
  }

  private float[] longVector() {
    return Stream.generate(random::vector).filter(at -> at.length > 5).findFirst().orElseThrow();
  }

  private static List<Map.Entry<String, Float>> scores(JsonNode reply) {
    return reply
        .get("hits")
        .valueStream()
        .map(hit -> Map.entry(hit.get("id").asString(), Float.valueOf(hit.get("score").toString())))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private void addRanked(int from, int to) {
    cluster.commit(
        IntStream.range(from, to)
            .mapToObj(i ->
                cluster.record("" + i, Map.of("counts.rank", (long) i, "counts.views", i / 2L)))
            .toList());
  }

  private void load(int nodes) {
    cluster = new TestCluster(SEED, folder, nodes, nodes, 1);
    List<ItemRecord> changed = new ArrayList<>();
    for (int i = 0; i < 2 * ITEMS; i++) {
      changed.add(random.change(cluster));
      cluster.records.put(changed.getLast().id(), changed.getLast());
    }
    cluster.commit(changed);
  }

  private List<String> allPages(ObjectNode request) {
    List<String> found = new ArrayList<>();
    for (int limit = 2; ; limit *= 4) {
      JsonNode page = search(request.put("limit", Math.min(1000, limit)));
      found.addAll(ids(page));
      if (!page.has("next")) {
        return found;
      }
      request.set("after", page.get("next"));
    }
  }

  private ItemRecord item(String id) {
    return cluster.records.get(ItemId.of(id));
  }

  private JsonNode search(JsonNode request) {
    return cluster.search(random.pick(cluster.nodes), request);
  }
}
