package io.freshet.search.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.freshet.model.GeoPoint;
import io.freshet.model.ItemRecord;
import io.freshet.runtime.memory.MemoryBudget;
import io.freshet.search.IndexView;
import io.freshet.search.query.execute.segments.Deadline;
import io.freshet.search.query.request.RequestParser;
import io.freshet.search.query.wire.QueryReply;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The index of points is older or newer than a search's view, and never changes an answer. */
class AreaTest {
  private static final int ITEMS = 20_000;
  private static final double[][] PLACES = {{48, 16}, {-17, 180}, {0, 0}, {88, -40}, {-33, -70}};

  private record Moment(SortedMap<Integer, IndexView> views, List<ItemRecord> items) {}

  private final Random random = new Random(Long.getLong("seed", 1));
  private final Ranker ranker = new IndexRanker(new MemoryBudget(1 << 30, System::nanoTime));

  @Test
  void areasHoldWhatAPlainSearchFindsWhileItemsMoveComeAndGo(@TempDir Path folder)
      throws IOException {
    try (TestCluster cluster = new TestCluster(1, folder, 1, 1, 1)) {
      cluster.commit(IntStream.range(0, ITEMS).mapToObj(id -> item(cluster, id)).toList());
      List<Moment> moments = new ArrayList<>();
      int found = 0;
      for (int round = 1; round <= 8; round++) {
        cluster.commit(
            random
                .ints(200, 0, ITEMS + 300 * round)
                .distinct()
                .mapToObj(id -> item(cluster, id))
                .toList());
        moments.add(
            new Moment(
                new TreeMap<>(
                    Maps.transformValues(
                        cluster.nodes.getFirst().views, views -> views.lastEntry().getValue())),
                List.copyOf(cluster.records.values())));
        for (int i = 0; i < 24; i++) {
          found += check(moments.get(Math.max(0, moments.size() - 1 - i % 2)), area());
        }
        checkNearest(cluster);
      }
      assertThat(found).isGreaterThan(ITEMS);
    }
  }

  private ItemRecord item(TestCluster cluster, int id) {
    ItemRecord item =
        cluster.record(
            "i" + id,
            random.nextInt(10) == 0
                ? Map.of("counts.views", 1L)
                : Map.of("counts.place", stored(point())));
    return switch (random.nextInt(20)) {
      case 0 -> cluster.tombstone("i" + id);
      case 1 -> TestCluster.hidden(item);
      default -> item;
    };
  }

  private double[] point() {
    double[] place = PLACES[random.nextInt(PLACES.length)];
    return new double[] {
      place[0] + random.nextDouble(-1.5, 1.5), wrapped(place[1] + random.nextDouble(-1.5, 1.5))
    };
  }

  private static String stored(double[] point) {
    return new GeoPoint(point[0], point[1]).toJson();
  }

  private static double wrapped(double lon) {
    return lon > 180 ? lon - 360 : lon;
  }

  private JsonNode area() {
    double[] at = point();
    boolean isLarge = random.nextInt(4) == 0;
    String condition =
        random.nextBoolean()
            ? "'within':{'meters':%d,'of':{'lat':%s,'lon':%s}}"
                .formatted(isLarge ? 900_000 : 20_000, at[0], at[1])
            : "'box':{'south_west':{'lat':%s,'lon':%s},'north_east':{'lat':%s,'lon':%s}}"
                .formatted(at[0], at[1], at[0] + 0.4, wrapped(at[1] + (isLarge ? 100 : 0.4)));
    return TestCluster.json(
        "{'count':true,'limit':0,'filter':{'counts.place':{" + condition + "}}}");
  }

  private void checkNearest(TestCluster cluster) {
    for (int i = 0; i < 6; i++) {
      double[] at = point();
      JsonNode from = TestCluster.json("{'lat':%s,'lon':%s}".formatted(at[0] - 5 * i, at[1]));
      JsonNode request =
          TestCluster.json(
              "{'limit':30,'fields':[],'sort':[{'field':'counts.place','from':" + from + "}]}");
      List<String> nearest =
          cluster.records.values().stream()
              .filter(
                  new BruteForce(TestCluster.json("{'filter':{'counts.place':{'exists':true}}}"))
                      ::matches)
              .map(item ->
                  Map.entry(
                      item.id().toString(),
                      BruteTrees.meters(BruteForce.values(item, "counts.place").getFirst(), from)))
              .sorted(Map.Entry.comparingByValue())
              .limit(30)
              .map(Map.Entry::getKey)
              .toList();
      assertThat(cluster.search(request.toString()).findValuesAsString("id")).isEqualTo(nearest);
    }
  }

  private int check(Moment moment, JsonNode request) throws IOException {
    QueryReply.Builder reply = QueryReply.newBuilder();
    ranker.rank(
        RequestParser.parse(request, TestCluster.CONFIGURATION).search(),
        List.of(),
        moment.views,
        new Deadline(() -> 0, Duration.ofMinutes(1)),
        reply);
    assertThat(reply.getTotal())
        .as("%s", request)
        .isEqualTo(moment.items.stream().filter(new BruteForce(request)::matches).count());
    return (int) reply.getTotal();
  }
}
