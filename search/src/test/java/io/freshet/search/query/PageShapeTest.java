package io.freshet.search.query;

import static io.freshet.search.query.TestCluster.ids;
import static io.freshet.search.query.TestCluster.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Pins, collapsing and facets, worked out from the plain ranking and each item's values. */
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
    Loop loop = cluster.gateway().process.environment().loop();
    Instant now = Instant.ofEpochMilli(loop.wallMillis());
    for (int days : new int[] {-3, 0, 7, 14}) {
      cluster.commit(
          List.of(
              cluster.record(days + "d", Map.of("catalog.at", now.minus(Duration.ofDays(days))))));
    }
    assertThat(ids(cluster.search("{'filter':{'catalog.at':{'gte':'now-8d','lte':'now'}}}")))
        .containsOnly("0d", "7d");
    ObjectNode request = (ObjectNode) json("{'boost':{'catalog.at':{'half_life':'1w'}},'limit':2}");
    JsonNode first = search(request);
    cluster.world.await(Futures.delay(loop, Duration.ofSeconds(110)));
    JsonNode second = search(request.set("after", first.get("next")));
    assertThat(ids(first)).containsExactly("0d", "-3d");
    assertThat(ids(second)).containsExactly("7d", "14d");
    assertThat(second.at("/hits/0/score").asDouble()).isCloseTo(1.5, within(5e-5));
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
