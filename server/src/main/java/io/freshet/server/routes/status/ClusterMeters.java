package io.freshet.server.routes.status;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import io.freshet.control.ClusterMap;
import io.freshet.control.ControlStatus;
import io.freshet.control.NodeInfo;
import io.freshet.control.Placement;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Futures;
import io.freshet.runtime.NodeId;
import io.freshet.server.routes.Backend;
import io.freshet.server.routes.Staleness;
import io.freshet.sources.SourceStatus;
import io.freshet.sources.audit.AuditStatus;
import io.freshet.staging.Staging;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gauges of the cluster's state, read afresh for each scrape.
 *
 * <p>A node reports the shards that it leads, and the control leader reports the sources. So a
 * scrape of the whole fleet costs a few calls a shard, and no label names a shard or a node.
 */
final class ClusterMeters {
  private final Backend backend;
  private final Map<String, MultiGauge> gauges = new HashMap<>();

  ClusterMeters(Backend backend) {
    this.backend = backend;
  }

  /** Never fails: what cannot be read shows as a gauge of its own. */
  CompletableFuture<Void> refresh(Executor executor) {
    NodeId self = backend.environment().self();
    ClusterMap map = backend.view().map();
    ControlStatus control = backend.admin().status();
    List<Placement> placed =
        map == null
            ? List.of()
            : map.shards().stream().filter(shard -> shard.staging().contains(self)).toList();
    var shards =
        Futures.all(
            placed.stream()
                .map(shard -> backend.attempt(backend.staging().status(shard.shard())))
                .toList());
    CompletableFuture<Optional<List<SourceStatus>>> sources =
        self.equals(control.leader())
            ? backend.attempt(backend.sourceStatuses())
            : completedFuture(Optional.empty());
    CompletableFuture<Optional<List<AuditStatus>>> audits =
        self.equals(control.leader())
            ? backend.attempt(backend.sources().audits())
            : completedFuture(Optional.empty());
    return CompletableFuture.allOf(shards, sources, audits, refreshNode(map, control, executor))
        .thenRunAsync(
            () -> {
              if (map != null) {
                recordStaleness(backend.staleness());
              }

              recordShards(map == null ? null : map.configuration(), shards.join());
              recordSources(sources.join().orElse(List.of()));
              recordAudits(Maps.uniqueIndex(audits.join().orElse(List.of()), AuditStatus::group));
            },
            executor);
  }

  /** What concerns no collection is reported once, with {@code default}. */
  private CompletableFuture<Void> refreshNode(
      @Nullable ClusterMap map, ControlStatus control, Executor executor) {
    if (!backend.collection().isDefault()) {
      return CompletableFuture.allOf();
    }
    return backend
        .askConsensus(consensus -> consensus.badStores().size())
        .thenAcceptBothAsync(
            backend.askConsensus(consensus -> consensus.awaitedWitnesses().size()),
            (badStores, awaited) -> {
              recordNodes(map, control);
              badStores.ifPresent(count ->
                  set("stores.bad", "Stores of this node that are damaged or failing", count));
              awaited.ifPresent(count ->
                  set("witnesses.awaited", "Peers that must confirm this node's disk", count));
            },
            executor);
  }

  private void recordNodes(@Nullable ClusterMap map, ControlStatus control) {
    Collection<NodeInfo> nodes = map == null ? List.of() : map.nodes().values();
    set(
        "control.reachable",
        "1 if this node hears from the control group",
        control.problem() == null ? 1 : 0);
    set(
        "nodes.down",
        "Nodes that are away and not drained",
        (double) nodes.stream().filter(node -> !node.alive() && !node.draining()).count());
    set("replicas.moving", "Replicas that are catching up or handing over", control.moving());
    set(
        "disk.free.bytes",
        "Free space of the data folder's disk",
        (double) backend.environment().disk().freeBytes());
  }

  /** No node of their own is left to report them. */
  private long desertedShards() {
    ClusterMap map = backend.view().map();
    return map == null
        ? 0
        : map.shards().stream()
            .filter(shard -> shard.staging().stream().noneMatch(map::isAlive))
            .count();
  }

  private void recordShards(
      @Nullable Configuration configuration, List<Optional<Staging.ShardStatus>> statuses) {
    List<Staging.ShardStatus> led =
        statuses.stream()
            .flatMap(Optional::stream)
            .filter(shard -> shard.leader().equals(backend.environment().self()))
            .toList();
    set("shards.led", "Shards that this node leads", led.size());
    set(
        "shards.leaderless",
        "Shards placed on this node whose leader does not answer, and those without a live node",
        (double) (statuses.stream().filter(Optional::isEmpty).count() + desertedShards()));
    set(
        "items",
        "Items in the shards that this node leads",
        (double) led.stream().mapToLong(Staging.ShardStatus::items).sum());
    set(
        "backlog.changes",
        "Acknowledged changes that are not searchable yet",
        led.stream().mapToDouble(ClusterMeters::backlog).sum());

    Map<String, ClusterStatus.Freshness> groups = new LinkedHashMap<>();
    if (configuration != null) {
      configuration
          .groups()
          .forEach(group -> groups.put(group.name(), ClusterStatus.freshness(group.id(), led)));
    }
    set(
        "group.unserved.seconds",
        "Every change acknowledged longer ago is searchable",
        "group",
        groups,
        group -> group.unservedMs() / 1e3);
    set(
        "group.owed.items",
        "Items that wait for a lookup or a derivation",
        "group",
        groups,
        group -> (double) group.owed());
    set(
        "group.owed.seconds",
        "About how long the oldest of them has waited",
        "group",
        groups,
        group -> group.owedMs() / 1e3);
  }

  /** Not a number until a new leader has heard of the cut. */
  private static double backlog(Staging.ShardStatus shard) {
    return shard.knowsCut() ? (double) (shard.head() - shard.released()) : Double.NaN;
  }

  private void recordStaleness(Staleness staleness) {
    set(
        "sources.stale",
        "Sources that this node's replies name as stale",
        staleness.sources().size());
    set(
        "shards.lagging",
        "Shards that this node's replies name as lagging",
        staleness.shards().size());
    set(
        "closed.by.gap",
        "1 if a source's gap has closed searches and gets",
        staleness.map().closingGap() == null ? 0 : 1);
  }

  private void recordSources(List<SourceStatus> statuses) {
    Map<String, List<SourceStatus>> sources =
        statuses.stream().collect(Collectors.groupingBy(SourceStatus::name));
    set(
        "source.working",
        "1 if the source is running or taking a snapshot",
        "source",
        sources,
        parts -> parts.stream().allMatch(ClusterStatus::isWorking) ? 1 : 0);
    set(
        "source.lag.seconds",
        "Staging holds every change of the source that is older",
        "source",
        sources,
        parts ->
            parts.stream()
                .map(SourceStatus::lagMs)
                .filter(Objects::nonNull)
                .mapToDouble(lag -> lag / 1e3)
                .max()
                .orElse(Double.NaN));
    set(
        "source.gaps",
        "Losses of changes that no reload has made up for",
        "source",
        sources,
        parts -> parts.stream().mapToInt(part -> part.gaps().size()).sum());
    set(
        "source.dead.letters",
        "Events that could not be used",
        "source",
        Maps.filterValues(
            sources, parts -> parts.stream().allMatch(part -> part.deadLetters() != null)),
        parts ->
            (double) parts.stream().mapToLong(part -> requireNonNull(part.deadLetters())).sum());
  }

  private void recordAudits(Map<String, AuditStatus> audits) {
    set(
        "source.audit.compared",
        "Values that the audit has compared with their source",
        "group",
        audits,
        audit -> (double) audit.compared());
    set(
        "source.audit.repaired",
        "Changes that were never sent, and that the audit has written",
        "group",
        audits,
        audit -> (double) audit.repaired());
    set(
        "source.audit.pass.age.seconds",
        "Since the audit last ended a whole pass",
        "group",
        audits,
        audit -> audit.sincePassMs() / 1e3);
  }

  private void set(String name, String description, double value) {
    replaceRows(name, description, List.of(MultiGauge.Row.of(Tags.empty(), value)));
  }

  private <T> void set(
      String name,
      String description,
      String label,
      Map<String, T> subjects,
      ToDoubleFunction<T> value) {
    List<MultiGauge.Row<?>> rows = new ArrayList<>();
    subjects.forEach((key, subject) ->
        rows.add(MultiGauge.Row.of(Tags.of(label, key), value.applyAsDouble(subject))));
    replaceRows(name, description, rows);
  }

  private synchronized void replaceRows(
      String name, String description, List<MultiGauge.Row<?>> rows) {
    gauges
        .computeIfAbsent(
            name,
            _ ->
                MultiGauge.builder("freshet." + name)
                    .description(description)
                    .register(backend.environment().meters()))
        .register(rows, true);
  }
}
