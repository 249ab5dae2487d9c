package io.freshet.search.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.freshet.model.Cell;
import io.freshet.model.Fence;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.ItemRecord.Visibility;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.json.Json;
import io.freshet.runtime.memory.MemoryBudget.Reservation;
import io.freshet.search.query.request.ForbiddenReadException;
import io.freshet.search.query.request.Sight;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What a key sees: hidden items, and only the items and fields that it is bound to. */
class SightTest {
  private static final Sight VIEWER = new Sight(false, null, null);

  private TestCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) {
    cluster = new TestCluster(1, folder, 2, 1, 2);
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  @Test
  void searchesCountsAndGetsShowExactlyWhatIsInSight() {
    RandomSearches random = new RandomSearches(7, 2000);
    change(random, 4000);
    cluster.split(0);
    int hiddenHits = 0;
    for (int i = 0; i < 120; i++) {
      change(random, 30);
      if (i % 30 == 15) {
        random.pick(cluster.nodes).reopenIndexes();
      }
      boolean includeHidden = !random.oneIn(4);
      ObjectNode bound = Json.MAPPER.createObjectNode().set("filter", random.filter(1));
      Sight sight = new Sight(true, bound.get("filter"), null);
      ObjectNode request =
          random
              .request()
              .put("include_hidden", includeHidden)
              .put("count", true)
              .put("limit", 1000);
      request.putArray("fields");
      Predicate<ItemRecord> inSight =
          item ->
              (includeHidden
                      ? item.visibility() != Visibility.DELETED
                      : item.visibility() == Visibility.VISIBLE)
                  && new BruteForce(bound).matches(shown(item));
      BruteForce meaning = new BruteForce(request);
      List<String> expected =
          cluster.records.values().stream()
              .filter(item -> inSight.test(item) && meaning.matches(shown(item)))
              .map(item -> item.id().toString())
              .toList();

      JsonNode reply = search(sight, request);

      assertThat(reply.get("total").asInt())
          .as("%s in %s", request, bound)
          .isEqualTo(expected.size());
      assertThat(TestCluster.ids(reply))
          .hasSize(Math.min(1000, expected.size()))
          .isSubsetOf(expected);
      for (JsonNode hit : reply.get("hits")) {
        assertThat(hit.has("hidden"))
            .isEqualTo(
                cluster.records.get(ItemId.of(hit.get("id").asString())).visibility()
                    == Visibility.HIDDEN);
        hiddenHits += hit.has("hidden") ? 1 : 0;
      }
      for (ItemRecord item :
          Iterables.limit(Iterables.skip(cluster.records.values(), 10 * i), 20)) {
        assertThat(get(item.id().toString(), sight, includeHidden) != null)
            .as("%s in %s", item.id(), bound)
            .isEqualTo(inSight.test(item));
      }
    }
    assertThat(hiddenHits).isGreaterThan(500);
  }

  @Test
  void onlyAnItemInSightHasNeighbours() {
    cluster.commit(
        List.of(
            item("own", "a", "loaf"),
            item("twin", "a", "loaf"),
            item("other", "b", "loaf"),
            TestCluster.hidden(item("down", "a", "loaf"))));
    Sight studio = new Sight(true, TestCluster.json("{'catalog.category':'a'}"), null);
    String near = "{'vector':{'field':'embedding.vector','id':'%s'},'include_hidden':%b}";
    JsonNode body =
        TestCluster.json(
            "{'searches':[%s,%s,%s,%s]}"
                .formatted(
                    near.formatted("own", false),
                    near.formatted("other", true),
                    near.formatted("down", false),
                    near.formatted("down", true)));
    TestCluster.Node gateway = cluster.gateway();
    Reservation memory = gateway.process.environment().memory().open();

    assertThat(cluster.world.await(gateway.queries.searchAll(body, studio, memory)))
        .map(result -> Set.copyOf(TestCluster.ids(TestCluster.render(result))))
        .containsExactly(Set.of("twin"), Set.of(), Set.of(), Set.of("own", "twin"));
    assertThatThrownBy(() -> cluster.world.await(gateway.queries.searchAll(body, VIEWER, memory)))
        .isInstanceOf(ForbiddenReadException.class);
    Sight titles = new Sight(false, null, List.of("catalog"));
    for (String request :
        List.of(near.formatted("own", false), "{'rerank':{'score':'counts.views'}}")) {
      assertThatThrownBy(() -> search(titles, TestCluster.json(request)))
          .isInstanceOf(ForbiddenReadException.class);
    }
  }

  @Test
  void noPartOfAReplyShowsAnItemOutsideTheFilterOrAHiddenOne() {
    cluster.commit(
        List.of(
            item("own", "a", "plain loaf"),
            item("other", "b", "sourdough loaf"),
            TestCluster.hidden(item("down", "a", "pumpernickel loaf"))));
    Sight studio = new Sight(false, TestCluster.json("{'catalog.category':'a'}"), null);

    for (String request :
        List.of(
            "{'q':'suordough pumpernickle','suggest':true,'match':'best'}",
            "{'q':'loaf','pin':['other','down'],'explain':true,'highlight':['catalog.title']}",
            "{'collapse':{'field':'catalog.category'},'sort':['catalog.category:desc']}",
            "{'filter':{'any':[{'id':['other','down']},{'catalog.category':['a','b']}]}}",
            "{'vector':{'field':'embedding.vector','values':[1,0]}}")) {
      assertThat(search(studio, TestCluster.json(request)).toString())
          .as(request)
          .doesNotContain("other", "down", "sourdough", "pumpernickel");
    }
    JsonNode facet =
        search(
            studio,
            TestCluster.json(
                "{'filter':{'catalog.category':'b'},'facets':{'catalog.category':{'ignore_own_filter':true}}}"));
    assertThat(facet.at("/facets/catalog.category/buckets"))
        .isEqualTo(TestCluster.json("[{'value':'a','count':1}]"));
    assertThat(
            search(
                    Sight.ALL,
                    TestCluster.json("{'q':'pumpernickle','suggest':true,'include_hidden':true}"))
                .get("suggestion")
                .asString())
        .isEqualTo("pumpernickel");
    assertThat(
            TestCluster.ids(
                search(
                    Sight.ALL,
                    TestCluster.json(
                        "{'vector':{'field':'embedding.vector','values':[1,0]},'include_hidden':true}"))))
        .containsExactlyInAnyOrder("own", "other", "down");
  }

  @Test
  void aFieldThatAKeyLacksIsNeitherMatchedNorShownNorNamed() {
    cluster.commit(
        List.of(
            cluster.record(
                "a",
                Map.of(
                    "catalog.title",
                    "loaf",
                    "catalog.body",
                    "confidential",
                    "catalog.category",
                    "c",
                    "counts.views",
                    7L))));
    Sight titles =
        new Sight(
            false, TestCluster.json("{'counts.views':7}"), List.of("catalog.title", "gone.since"));

    assertThat(search(titles, TestCluster.json("{'q':'loaf'}")).at("/hits/0/groups").toString())
        .contains("loaf")
        .doesNotContain("confidential", "category", "counts");
    for (String words :
        List.of(
            "'q':'confidential'",
            "'q':'confid','prefix':true",
            "'q':'confidentail','typos':true,'suggest':true")) {
      for (Sight sight : List.of(titles, new Sight(false, null, List.of("counts")))) {
        JsonNode reply = search(sight, TestCluster.json("{" + words + "}"));
        assertThat(TestCluster.ids(reply)).as(words).isEmpty();
        assertThat(reply.has("suggestion")).isFalse();
      }
    }
    assertThat(TestCluster.ids(search(titles, TestCluster.json("{'without':'confidential'}"))))
        .containsExactly("a");
    for (String part :
        List.of(
            "'filter':{'counts.views':7}",
            "'sort':['counts.views']",
            "'facets':['catalog.category']",
            "'highlight':['catalog.body']",
            "'fields':['counts']",
            "'search_in':['catalog.body']",
            "'collapse':{'field':'catalog.category'}",
            "'boost':{'counts.views':{'max':9}}",
            "'boost_when':[{'filter':{'counts.views':7},'factor':2}]",
            "'vector':{'field':'embedding.vector','values':[1]}",
            "'include_hidden':true")) {
      assertThat(
              cluster
                  .gateway()
                  .queries
                  .search(TestCluster.json("{" + part + "}"), titles, memory()))
          .as(part)
          .failsWithin(Duration.ZERO)
          .withThrowableThat()
          .withCauseInstanceOf(ForbiddenReadException.class);
    }
  }

  @Test
  void aFilterThatNoLongerFitsShowsNothing() {
    Sight outdated = new Sight(false, TestCluster.json("{'not':{'gone.state':'x'}}"), null);

    assertThat(cluster.gateway().queries.search(TestCluster.json("{}"), outdated, memory()))
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withCauseInstanceOf(ForbiddenReadException.class);
    assertThatThrownBy(() -> get("a", VIEWER, true)).isInstanceOf(ForbiddenReadException.class);
  }

  @Test
  void valuesForAnIdThatTheOwnerLacksAreShownToNobody() {
    ItemRecord whole = cluster.record("early", Map.of("tags.caption", "loaf"));
    cluster.commit(
        List.of(
            new ItemRecord(
                whole.id(),
                Visibility.HIDDEN,
                Row.EMPTY.withCellsOf(whole.row(), group -> group != 0))));
    JsonNode request = TestCluster.json("{'include_hidden':true}");

    assertThat(TestCluster.ids(search(Sight.ALL, request))).isEmpty();
    assertThat(get("early", Sight.ALL, true)).isNull();

    cluster.commit(List.of(TestCluster.hidden(cluster.titled("early", "loaf"))));
    assertThat(TestCluster.ids(search(Sight.ALL, request))).containsExactly("early");
  }

  @Test
  void aKeysFilterDoesNotHoldOnAPendingGroup() {
    ItemRecord whole = item("a", "a", "loaf");
    Cell owed = new Cell(1, whole.row().sequence(), null, Version.of(99), false, 0, null);
    cluster.commit(List.of(new ItemRecord(whole.id(), Visibility.VISIBLE, whole.row().with(owed))));
    Sight sight = new Sight(false, TestCluster.json("{'not':{'counts.live':false}}"), null);

    assertThat(TestCluster.ids(search(sight, TestCluster.json("{}")))).isEmpty();
    assertThat(get("a", sight, false)).isNull();
    assertThat(get("a", VIEWER, false)).isNotNull();
  }

  @Test
  void anItemIsServedOnlyFromOrUntilItsTimeByTheCut() {
    Random random = new Random(3);
    long hour = Duration.ofHours(1).toMillis();
    Map<String, Long> times = new HashMap<>();
    for (String bound : List.of("from", "until")) {
      cluster.configure(
          Configuration.parse(
              TestCluster.CONFIGURATION.yaml() + "serve: {" + bound + ": catalog.at}"));
      for (int round = 0; round < 60; round++) {
        cluster.cutMillis += 1 + random.nextLong(hour / 20);
        List<ItemRecord> changed = new ArrayList<>(List.of(cluster.titled("timeless", "loaf")));
        for (int i = 0; i < 40; i++) {
          String id = "i" + random.nextInt(900);
          times.put(id, cluster.cutMillis + (i < 3 ? i - 1 : random.nextLong(-hour, hour)));
          changed.add(
              cluster.record(
                  id,
                  Map.of(
                      "catalog.title", "loaf", "catalog.at", Instant.ofEpochMilli(times.get(id)))));
        }
        cluster.commit(changed);
        cluster.tidy();
        Set<String> due = new HashSet<>(Set.of("timeless"));
        due.addAll(
            Maps.filterValues(times, at -> (at <= cluster.cutMillis) == bound.equals("from"))
                .keySet());

        assertThat(
                Set.copyOf(
                    TestCluster.ids(search(VIEWER, TestCluster.json("{'q':'loaf','limit':1000}")))))
            .isEqualTo(due);
        JsonNode all =
            search(Sight.ALL, TestCluster.json("{'include_hidden':true,'limit':1000,'fields':[]}"));
        assertThat(all.get("hits"))
            .hasSize(times.size() + 1)
            .allMatch(hit -> hit.has("hidden") != due.contains(hit.get("id").asString()));
        for (ItemRecord item : changed) {
          String id = item.id().toString();
          assertThat(get(id, VIEWER, false) != null).isEqualTo(due.contains(id));
          assertThat(get(id, Sight.ALL, true).visibility() == Visibility.VISIBLE)
              .isEqualTo(due.contains(id));
        }
      }
    }
  }

  private ItemRecord item(String id, String category, String title) {
    return cluster.record(
        id,
        Map.of(
            "catalog.title",
            title,
            "catalog.category",
            category,
            "embedding.vector",
            new float[] {1, 1}));
  }

  private static ItemRecord shown(ItemRecord item) {
    return new ItemRecord(item.id(), Visibility.VISIBLE, item.row());
  }

  private void change(RandomSearches random, int count) {
    cluster.commit(random.changes(cluster, count));
  }

  private JsonNode search(Sight sight, JsonNode request) {
    try (Reservation memory = memory()) {
      return TestCluster.render(
          cluster.world.await(cluster.gateway().queries.search(request, sight, memory)));
    }
  }

  private @Nullable ItemRecord get(String id, Sight sight, boolean includeHidden) {
    try (Reservation memory = memory()) {
      return cluster
          .world
          .await(
              cluster
                  .gateway()
                  .queries
                  .get(ItemId.of(id), Fence.NONE, sight, includeHidden, memory))
          .record();
    }
  }

  private Reservation memory() {
    return cluster.gateway().process.environment().memory().open();
  }
}
