package io.freshet.control.node;

import static java.util.Objects.requireNonNull;

import io.freshet.control.CollectionId;
import io.freshet.control.NodeInfo;
import io.freshet.control.Recoveries;
import io.freshet.control.group.RecentDeltas;
import io.freshet.control.layout.Layout;
import io.freshet.control.wire.CollectionDelta;
import io.freshet.control.wire.Delta;
import io.freshet.control.wire.Member;
import io.freshet.control.wire.Shard;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.UnavailableException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's copy of the layout: the latest in memory, and the latest that is on its disk. */
public final class LocalLayout {
  private static final Logger LOG = LoggerFactory.getLogger(LocalLayout.class);
  private static final Duration LAZY_SAVE = Duration.ofSeconds(10);

  private final Environment env;
  private final Executor worker;
  private final Map<Long, CollectionLayout> collections = new ConcurrentSkipListMap<>();
  private final List<Runnable> changeListeners = new ArrayList<>();
  private final List<Runnable> saveListeners = new ArrayList<>();
  private final RecentDeltas recent = new RecentDeltas();
  private final Map<String, Long> absentSinceNanos = new HashMap<>();
  private volatile Layout latest;
  private SortedMap<NodeId, NodeInfo> nodes;
  private Layout saved;
  private boolean saving;
  private boolean saveAgain;
  private boolean left;

  public LocalLayout(Environment env) {
    this.env = env;
    worker = env.workers().serial("control");
    saved = MapFile.read(env.disk());
    latest = saved;
    var _ = env.level().reach(saved.level());
    env.rpc().joinCluster(saved.cluster());
    env.rpc().reachRecovery(saved.recovery());
    nodes = ClusterMaps.nodes(ClusterMaps.EMPTY.nodes(), saved.whole());
    updateCollections();
    saved.members().values().forEach(this::noteAbsence);
    env.loop().repeat(LAZY_SAVE, this::save);
  }

  /** For any thread. */
  public Layout latest() {
    return latest;
  }

  /** As {@link #latest} in all that concerns this node, once a save has had time to finish. */
  Layout saved() {
    return saved;
  }

  List<Delta> deltasAfter(long version) {
    return recent.between(version, latest);
  }

  /** The serial worker for the control module's disk work. */
  Executor worker() {
    return worker;
  }

  /** The view of a collection that the latest layout has. */
  public CollectionLayout of(CollectionId id) {
    return requireNonNull(collections.get(id.number()));
  }

  /** For any thread. */
  Collection<CollectionLayout> collections() {
    return collections.values();
  }

  private void updateCollections() {
    collections
        .keySet()
        .removeIf(number -> number != 0 && !latest.collections().containsKey(number));
    for (CollectionId id : latest.collectionIds()) {
      collections
          .computeIfAbsent(id.number(), _ -> new CollectionLayout(env.loop(), id, saved))
          .take(latest, nodes);
    }
  }

  public void onChange(Runnable listener) {
    changeListeners.add(listener);
  }

  /** Notes that the node is stopping, and so no longer acts on the layout. */
  void leave() {
    left = true;
  }

  public boolean hasLeft() {
    return left;
  }

  void onSave(Runnable listener) {
    saveListeners.add(listener);
  }

  /** Applies those of the deltas that follow on, and skips the old and the early. */
  void apply(List<Delta> deltas) {
    long before = latest.version();
    boolean concernsThisNode = false;
    for (Delta delta : deltas) {
      if (!latest.isFollowedBy(delta) || env.hasShutOut(Recoveries.of(delta.getVersion()))) {
        continue;
      }
      if (holdsShardUnknownTo(delta)) {
        stopAfterSaving(latest.with(delta));
        return;
      }
      // What follows a higher level may be unreadable here, and must not enter an unmarked folder.
      if (env.level().reach(delta.getLevel())) {
        concernsThisNode |= concernsThisNode(latest, delta);
        latest = latest.with(delta);
        recent.add(delta);
        delta.getMembersList().forEach(this::noteAbsence);
        delta.getForgottenList().forEach(absentSinceNanos::remove);
        nodes = ClusterMaps.nodes(nodes, delta);
      }
    }
    if (latest.version() == before) {
      return;
    }
    updateCollections();
    if (before == 0) {
      env.rpc().joinCluster(latest.cluster());
    }
    env.rpc().reachRecovery(latest.recovery());
    if (concernsThisNode) {
      save();
    }
    changeListeners.forEach(Runnable::run);
    collections.values().forEach(CollectionLayout::tellListeners);
    collections.values().forEach(CollectionLayout::tellWatchers);
  }

  /** A recovery forgets a split that only absent nodes had heard of. Its child never served. */
  private boolean holdsShardUnknownTo(Delta delta) {
    if (!delta.getWhole()) {
      return false;
    }
    Layout next = latest.with(delta);
    return latest.collectionIds().stream()
        .filter(next::has)
        .anyMatch(id ->
            latest.of(id).shards().stream()
                .skip(next.of(id).shards().size())
                .anyMatch(this::isHere));
  }

  /** No part of a running node can give a shard's number back. */
  private void stopAfterSaving(Layout layout) {
    Futures.guard(
        env.loop(),
        Futures.run(env.loop(), worker, () -> MapFile.write(env.disk(), layout))
            .thenRun(() ->
                env.loop()
                    .fail(
                        new UnavailableException(
                            "the control group was recovered without a split that this node had begun; start the node again"))));
  }

  private void noteAbsence(Member member) {
    if (member.getAlive()) {
      absentSinceNanos.remove(member.getAddress());
    } else {
      absentSinceNanos.putIfAbsent(member.getAddress(), env.loop().nanoTime());
    }
  }

  /** For how long this node has seen another as not alive. */
  Duration absenceOf(String node) {
    long now = env.loop().nanoTime();
    return Duration.ofNanos(now - absentSinceNanos.getOrDefault(node, now));
  }

  private boolean concernsThisNode(Layout before, Delta delta) {
    return delta.getWhole()
        || delta.hasControllers()
        || delta.hasConfiguration()
        || delta.hasGaps()
        || delta.getCollectionsList().stream().anyMatch(change -> concernsThisNode(before, change))
        || delta.getShardsList().stream()
            .anyMatch(shard ->
                shard.getNumber() >= before.shards().size()
                    || isHere(shard)
                    || isHere(before.shards().get(shard.getNumber())));
  }

  private boolean concernsThisNode(Layout before, CollectionDelta change) {
    Layout.Part part = before.collections().get(change.getNumber());
    return part == null || change.getDropped() || concernsThisNode(part.own(), change.getOwn());
  }

  private boolean isHere(Shard shard) {
    return Layout.holders(shard.getStaging()).contains(env.self().address())
        || Layout.holders(shard.getSearch()).contains(env.self().address());
  }

  private void save() {
    saveAgain = saving;
    Layout layout = latest;
    if (saving || layout.version() == saved.version()) {
      return;
    }
    saving = true;
    Futures.run(env.loop(), worker, () -> MapFile.write(env.disk(), layout))
        .whenComplete((_, failure) -> env.loop().execute(() -> saveEnded(layout, failure)));
  }

  private void saveEnded(Layout layout, @Nullable Throwable failure) {
    saving = false;
    if (failure == null) {
      saved = layout;
      saveListeners.forEach(Runnable::run);
      collections.values().forEach(collection -> collection.wasSaved(layout));
    } else if (Futures.cause(failure) instanceof UncheckedIOException cause) {
      LOG.warn("cannot save the cluster map, and will try again: {}", cause.getMessage());
    } else {
      env.loop().fail(Futures.cause(failure));
    }
    if (saveAgain) {
      save();
    }
  }
}
