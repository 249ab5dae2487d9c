package io.freshet.control.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.Empty;
import io.freshet.control.CollectionId;
import io.freshet.control.layout.Layout;
import io.freshet.control.wire.LedShard;
import io.freshet.control.wire.NodeReport;
import io.freshet.control.wire.Shard;
import io.freshet.control.wire.SurveyCall;
import io.freshet.runtime.Futures;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * What the nodes have answered to one question.
 *
 * @param newest the newest layout that any of them holds
 * @param reports by address, from those that answered
 */
record Survey(Layout newest, NavigableSet<String> asked, NavigableMap<String, NodeReport> reports) {
  private static final Duration TIME_TO_FETCH = Duration.ofSeconds(10);

  /**
   * Asks every node that this layout names, and every node that a newer one names.
   *
   * @param skipped these count as silent without being waited for
   */
  static CompletableFuture<Survey> take(
      Rpc rpc, Layout known, Set<String> skipped, SurveyCall call, Duration timeout) {
    NavigableSet<String> done = new TreeSet<>(skipped);
    done.remove(rpc.self().address());
    return new Survey(known, done, new TreeMap<>()).complete(rpc, call, timeout);
  }

  private CompletableFuture<Survey> complete(Rpc rpc, SurveyCall call, Duration timeout) {
    NavigableSet<String> unasked = new TreeSet<>(newest.members().keySet());
    unasked.add(rpc.self().address());
    unasked.removeAll(asked);
    if (unasked.isEmpty()) {
      return completedFuture(this);
    }
    asked.addAll(unasked);
    return Futures.all(
            unasked.stream()
                .map(node ->
                    rpc.call(new NodeId(node), Holdings.SURVEY, call, timeout)
                        .thenAccept(report -> reports.put(node, report))
                        .handle((_, failure) -> failure == null))
                .toList())
        .thenCompose(_ -> fetchNewest(rpc))
        .thenCompose(layout -> new Survey(layout, asked, reports).complete(rpc, call, timeout));
  }

  private CompletableFuture<Layout> fetchNewest(Rpc rpc) {
    return highest(NodeReport::getVersion)
        .filter(best -> best.getValue().getVersion() > newest.version())
        .map(best ->
            rpc.call(
                    new NodeId(best.getKey()),
                    Holdings.LAYOUT,
                    Empty.getDefaultInstance(),
                    TIME_TO_FETCH)
                .thenApply(Layout.NONE::with))
        .orElseGet(() -> completedFuture(newest));
  }

  private Optional<Map.Entry<String, NodeReport>> highest(ToLongFunction<NodeReport> number) {
    return reports.entrySet().stream()
        .max(Comparator.comparingLong(report -> number.applyAsLong(report.getValue())));
  }

  NavigableSet<String> nodesThat(Predicate<NodeReport> test) {
    return new TreeSet<>(Maps.filterValues(reports, test::test).keySet());
  }

  Set<String> silent() {
    return Sets.difference(asked, reports.keySet());
  }

  /** The latest recovery that any node knows to have begun. */
  long recovery() {
    return reports.values().stream().mapToLong(NodeReport::getRecovery).max().orElse(0);
  }

  /** The node with the newest store of the control group. */
  Optional<Map.Entry<String, NodeReport>> survivor() {
    return highest(report -> report.getStore().getRevision())
        .filter(best -> best.getValue().hasStore());
  }

  /** The survey as it would be if this collection were the cluster's only one. */
  Survey of(CollectionId id) {
    return new Survey(
        newest.of(id),
        asked,
        id.isDefault()
            ? reports
            : new TreeMap<>(
                Maps.transformValues(
                    reports,
                    report -> {
                      NodeReport own =
                          report.getCollectionsOrDefault(
                              id.number(), NodeReport.getDefaultInstance());
                      return report.toBuilder()
                          .clearLed()
                          .putAllLed(own.getLedMap())
                          .clearJoined()
                          .addAllJoined(own.getJoinedList())
                          .setCutMillis(own.getCutMillis())
                          .build();
                    })));
  }

  /** By number, the shards whose leaders answered. */
  NavigableMap<Integer, LedShard> led() {
    NavigableMap<Integer, LedShard> led = new TreeMap<>();
    List<Shard> shards = newest.shards();
    for (NodeReport report : reports.values()) {
      report
          .getLedMap()
          .forEach((number, shard) -> {
            if (number < shards.size()
                && shard.getMembers().getAttempt() == Layout.attempt(shards.get(number))) {
              led.merge(
                  number, shard, (one, other) -> one.getHead() > other.getHead() ? one : other);
            }
          });
    }
    return led;
  }

  /**
   * The shards that may hold acknowledged writes, and lack a leader or a majority among these
   * nodes. A child holds none of its own until its parent is sealed.
   */
  List<String> shardsLackingMajority(Set<String> nodes) {
    return newest.collectionIds().stream()
        .flatMap(id ->
            of(id).ownShardsLackingMajority(nodes).stream()
                .map(shard -> shard + (id.isDefault() ? "" : " of collection " + id.name())))
        .toList();
  }

  private List<Integer> ownShardsLackingMajority(Set<String> nodes) {
    NavigableMap<Integer, LedShard> led = led();
    NavigableSet<Integer> needed = new TreeSet<>();
    IntStream.range(0, newest.servingShards()).forEach(needed::add);
    led.values().forEach(shard -> needed.addAll(shard.getChildrenList()));
    return needed.stream()
        .filter(number -> {
          List<String> voters =
              led.containsKey(number)
                  ? requireNonNull(led.get(number)).getMembers().getVotersList()
                  : foundersIfUnborn(number);
          return 2 * voters.stream().filter(nodes::contains).count() <= voters.size();
        })
        .toList();
  }

  /**
   * A new collection's shard may have no group yet. Then it holds nothing, if most of its founders
   * answer and none of those has joined. For any other shard this is empty.
   */
  private List<String> foundersIfUnborn(int number) {
    Shard shard = number < newest.shards().size() ? newest.shards().get(number) : null;
    return shard == null
            || shard.hasSplit()
            || shard.getFounded()
            || !nodesThat(report -> report.getJoinedList().contains(number)).isEmpty()
        ? List.of()
        : shard.getStaging().getWantedList();
  }

  /** The latest time of the cut that any node has read, kept or been told. */
  long cutMillis() {
    return reports.values().stream()
        .mapToLong(NodeReport::getCutMillis)
        .reduce(
            newest.epochs().isEmpty() ? 0 : newest.epochs().getFirst().getFloorMillis(), Math::max);
  }

  /** A time that most nodes' clocks have reached. */
  long clockMillis() {
    return reports.values().stream()
        .map(NodeReport::getClockMillis)
        .sorted()
        .toList()
        .get((reports.size() - 1) / 2);
  }
}
