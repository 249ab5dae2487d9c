package io.freshet.testbed.simulate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Ordering;
import io.freshet.control.ClusterMap;
import io.freshet.model.Fence;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.json.Json;
import io.freshet.runtime.Loop;
import io.freshet.search.query.SearchResult;
import io.freshet.simulation.SimulatedNode;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Searches all shards through any node, and holds each page against the views at its cut. The
 * {@link Checker} has held those views against the writes.
 */
final class Viewers {
  private static final int MOST_HITS = 12;
  private static final int USUAL_HITS = 10;

  private record ViewName(int shard, long index, long sequence) {}

  private record Scored(Fence cut, ItemId id) {}

  /** Hears how each search ended, and after how long. */
  interface Listener {
    void ended(boolean answered, Duration took);
  }

  private final World world;
  private final Referee referee;
  private final Cluster cluster;
  private final Map<ViewName, List<ItemRecord>> views = new HashMap<>();
  private final Map<Integer, ClusterMap> mapsByShards = new HashMap<>();
  private final Map<Scored, Float> scores = new HashMap<>();
  private Fence shown = Fence.NONE;
  private Loop.@Nullable Timer next;
  private @Nullable Duration limit;
  private Duration slowest = Duration.ZERO;
  private long answered;
  private boolean shuffles;
  private Listener listener = (_, _) -> {};

  Viewers(World world, Referee referee, Cluster cluster) {
    this.world = world;
    this.referee = referee;
    this.cluster = cluster;
    cluster.watchMaps((_, map) -> mapsByShards.putIfAbsent(map.shards().size(), map));
    cluster.watchViews((shard, index, view) ->
        views.computeIfAbsent(
            new ViewName(shard, index, view.sequence()), _ -> StoreIndex.hotItems(view)));
  }

  /** From now on, sends about so many searches a second. */
  void searchAt(double rate) {
    stop();
    next =
        world.schedule(
            Duration.ofNanos((long) (world.random().nextExponential() * 1e9 / rate)),
            () -> {
              search();
              searchAt(rate);
            });
  }

  /**
   * From now on, each search asks for ten hits in an order of its own. It is not scored, since so
   * young a cluster outgrows its word statistics every moment.
   */
  void shuffle() {
    shuffles = true;
  }

  void listen(Listener listener) {
    this.listener = listener;
  }

  void stop() {
    if (next != null) {
      next.cancel();
    }
  }

  /** Holds the searches sent from now on to a time, or with null lets them fail. */
  void expectAnswersWithin(@Nullable Duration time) {
    limit = time;
  }

  /** Of the searches that were held to a time. */
  Duration slowest() {
    return slowest;
  }

  long answered() {
    return answered;
  }

  private void search() {
    int hits = shuffles ? USUAL_HITS : 1 + world.random().nextInt(MOST_HITS);
    boolean byWords = !shuffles && world.random().nextBoolean();
    String word = shuffles ? "w" + world.random().nextInt(1_000_000) : HotItemRanker.PLAIN_WORD;
    String words = "\"q\": \"" + word + "\"";
    String sort = "\"sort\": [\"engagement.views:desc\"]";
    String order = shuffles ? words + ", " + sort : byWords ? words : sort;
    JsonNode body =
        Json.readTree(
            "{%s, \"limit\": %d, \"count\": true}".formatted(order, hits).getBytes(UTF_8));
    Fence floor = shown;
    Duration sentAt = world.now();
    Duration allowed = limit;
    SimulatedNode gateway = cluster.anyMachine();
    cluster.ask(
        gateway,
        node -> node.queries().search(body),
        page -> {
          listener.ended(true, world.now().minus(sentAt));
          check(page, word, hits, floor);
          if (byWords && !page.provisionalScores()) {
            checkScores(page);
          }
          if (allowed != null) {
            checkTime(gateway, world.now().minus(sentAt), allowed);
          }
        },
        () -> {
          listener.ended(false, world.now().minus(sentAt));
          referee.require(
              allowed == null, Check.SEARCHES_GO_ON, "a search through %s failed", gateway);
        });
  }

  private void check(SearchResult page, String word, int hits, Fence floor) {
    answered++;
    referee.require(
        page.cut().toFence().covers(floor),
        Check.READS_NEVER_GO_BACKWARDS,
        "a search was answered at %s, after others had reached %s",
        page.cut().toFence(),
        floor);
    shown = shown.merge(page.cut().toFence());
    List<ItemRecord> matches = matchesAt(page.cut().toFence(), page.configuration().index());
    List<ItemRecord> best =
        Ordering.from(
                Comparator.comparingLong((ItemRecord item) -> HotItemRanker.merit(item, word))
                    .reversed()
                    .thenComparing(item -> item.id().toString()))
            .leastOf(matches, hits);
    List<ItemRecord> found = Lists.transform(page.hits(), SearchResult.Hit::record);
    referee.require(
        found.equals(best) && requireNonNull(page.total()) == matches.size(),
        Check.SERVED_EXACTLY_AT_THE_CUT,
        "a search at %s gave %s of %d, where the views hold %s of %d",
        page.cut().toFence(),
        found,
        page.total(),
        best,
        matches.size());
  }

  private List<ItemRecord> matchesAt(Fence cut, long index) {
    ClusterMap map = requireNonNull(mapsByShards.get(cut.sequences().size()));
    List<ItemRecord> matches = new ArrayList<>();
    cut.sequences()
        .forEach((shard, sequence) -> {
          List<ItemRecord> view = views.get(new ViewName(shard, index, sequence));
          referee.require(
              view != null,
              Check.SERVED_EXACTLY_AT_THE_CUT,
              "a search was answered at %s, but no replica opened that view of shard %d",
              cut,
              shard);
          if (view != null) {
            view.stream().filter(item -> map.shardOf(item.id()) == shard).forEach(matches::add);
          }
        });
    return matches;
  }

  private void checkScores(SearchResult page) {
    for (SearchResult.Hit hit : page.hits()) {
      Scored name = new Scored(page.cut().toFence(), hit.record().id());
      float first = scores.computeIfAbsent(name, _ -> hit.score());
      referee.require(
          first == hit.score(),
          Check.SERVED_EXACTLY_AT_THE_CUT,
          "%s was scored %s by one search and %s by another",
          name,
          first,
          hit.score());
    }
  }

  private void checkTime(SimulatedNode gateway, Duration took, Duration allowed) {
    slowest = Comparators.max(slowest, took);
    referee.require(
        took.compareTo(allowed) <= 0,
        Check.SEARCHES_GO_ON,
        "a search through %s took %d ms",
        gateway,
        took.toMillis());
  }
}
