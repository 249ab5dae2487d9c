package io.freshet.search.replica;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.control.Placement;
import io.freshet.model.Fence;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Restoring;
import io.freshet.runtime.Defence;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.UnavailableException;
import io.freshet.runtime.memory.ItemRoom;
import io.freshet.search.IndexFiles;
import io.freshet.search.IndexView;
import io.freshet.search.ShardIndex;
import io.freshet.search.Views;
import io.freshet.search.replica.wire.FilesRequest;
import io.freshet.search.replica.wire.Publication;
import io.freshet.search.replica.wire.ReplicaState;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's search role. For each shard that placement gives the node, it holds a replica of each
 * index that the configuration names. Made on the loop.
 */
public final class SearchReplicas implements Views {
  /** Of the room for items. A second index is given up before it could stop edits. */
  private static final double LAST_SHARE_FOR_SECOND_INDEX = 0.95;

  /** It is also given up before it could take the disk that the log and the first index need. */
  private static final long LEAST_DISK_FOR_SECOND_INDEX = 256 << 20;

  private static final Duration TRAILING_CHECK = Duration.ofMillis(500);

  private static final Logger LOG = LoggerFactory.getLogger(SearchReplicas.class);

  /** Hears when a replica has caught up with the cut, and when it is lost or far behind. */
  public interface Readiness {
    void searchReady(int shard, boolean ready);
  }

  private record Key(int shard, long index) {
    static final Comparator<Key> ORDER =
        Comparator.comparingInt(Key::shard).thenComparingLong(Key::index);
  }

  private final Environment env;
  private final ClusterView cluster;
  private final ShardIndex.Factory indexes;
  private final Readiness readiness;
  private final Map<Key, SearchReplica> replicas = new ConcurrentSkipListMap<>(Key.ORDER);

  private final Map<Key, HeadStart> headStarts = new HashMap<>();

  /** An index keeps its worker, so that removing it comes before opening it again. */
  private final Map<Key, Executor> workers = new HashMap<>();

  /** What the disk held at the start, until a map tells whether it is still wanted. */
  private final List<Key> found = new ArrayList<>();

  private final Set<Integer> ready = new HashSet<>();
  private final Map<Key, Trailing> trailing = new HashMap<>();
  private volatile Loading loading = Loading.AT_START;

  /** Completes once the workers have removed every index that was given up so far. */
  private volatile CompletableFuture<Void> removals = CompletableFuture.allOf();

  private BooleanSupplier isWarm = () -> true;
  private long servingIndex;
  private boolean closed;

  public SearchReplicas(
      Environment env, ClusterView cluster, ShardIndex.Factory indexes, Readiness readiness) {
    this.env = env;
    this.cluster = cluster;
    this.indexes = indexes;
    indexes.stored().forEach((shard, index) -> found.add(new Key(shard, index)));
    this.readiness = readiness;
    env.rpc().serve(ReplicaMethods.PUBLISH, (_, publication) -> receive(publication));
    env.rpc().serve(ReplicaMethods.PUBLISH_PIECE, (_, publication) -> receive(publication));
    FileSender sender = new FileSender(env, this::offerFiles, this::isClosedToViewers);
    env.rpc().serve(ReplicaMethods.FILES, (_, request) -> sender.answer(request));
    cluster.watch(this::follow);
    env.loop().repeat(TRAILING_CHECK, this::findTrailing);
  }

  /**
   * After a closed load, the cluster opens only once two replicas of each shard are on nodes that
   * pass this test. It is asked on the loop, and must come true in the end.
   */
  public void warmOnce(BooleanSupplier test) {
    isWarm = test;
  }

  @Override
  public @Nullable IndexView acquire(int shard, long index, long sequence) {
    SearchReplica replica = replicas.get(new Key(shard, index));
    if (replica == null || replica.isMuted()) {
      return null;
    }
    return replica.views.acquire(
        env.has(Defence.EXACT_CUT) ? sequence : Math.max(sequence, replica.views.newest()));
  }

  @Override
  public @Nullable CompletableFuture<Void> opening(int shard, long index, long sequence) {
    SearchReplica replica = replicas.get(new Key(shard, index));
    return replica == null ? null : replica.opening(sequence);
  }

  /** A replica takes no restored row before its node has heard of the restore. */
  @Override
  public boolean isClosedUnknownTo(long configuration) {
    ClusterMap map = cluster.map();
    Configuration present = map == null ? null : map.configuration();
    return present != null && present.isClosedUnknownTo(configuration);
  }

  @Override
  public boolean isReplaced(long index, long configuration) {
    ClusterMap map = cluster.map();
    Configuration present = map == null ? null : map.configuration();
    return present != null && (index < present.index() || present.mayRankOtherThan(configuration));
  }

  private boolean isClosedToViewers() {
    ClusterMap map = cluster.map();
    Configuration present = map == null ? null : map.configuration();
    return present != null && present.restoring() != Restoring.NO;
  }

  @Override
  public boolean isClosedByGap() {
    ClusterMap map = cluster.map();
    return map != null && map.closingGap() != null;
  }

  /** As {@link #acquire}, for the newest view, if it is at or past the fence. */
  public @Nullable IndexView acquireNewest(int shard, long index, long fence) {
    SearchReplica replica = replicas.get(new Key(shard, index));
    return replica == null ? null : replica.views.acquire(Math.max(fence, replica.views.newest()));
  }

  /** Any thread may call. */
  public Loading loading() {
    return loading;
  }

  /** Keeps queries from a replica that is known to be wrong, for so long or until it is rebuilt. */
  public void mute(int shard, long index, Duration time) {
    SearchReplica replica = replicas.get(new Key(shard, index));
    if (replica != null) {
      replica.mute(time);
    }
  }

  /**
   * Empties a replica's index, so that it is built again from staging. Call it on the loop.
   *
   * @param keepFiles whether the old files stay until the new ones are whole
   */
  public CompletableFuture<Void> rebuild(int shard, long index, boolean keepFiles) {
    SearchReplica replica = replicas.get(new Key(shard, index));
    if (closed || replica == null) {
      return failedFuture(
          new UnavailableException(env.self() + " has no search replica of shard " + shard));
    }
    report(shard, false);
    // Whatever was wrong with it may be wrong with its peers too.
    requireNonNull(headStarts.get(new Key(shard, index))).forgo();
    return replica.rebuild(keepFiles);
  }

  /** Makes every index durable and closes it. */
  public CompletableFuture<Void> close() {
    closed = true;
    return CompletableFuture.allOf(
        replicas.values().stream().map(SearchReplica::close).toArray(CompletableFuture[]::new));
  }

  private void follow(ClusterMap map) {
    Configuration configuration = map.configuration();
    if (closed || configuration == null) {
      return;
    }
    for (Key key : List.copyOf(replicas.keySet())) {
      boolean placedHere = map.placement(key.shard()).search().contains(env.self());
      if (!placedHere || configuration.ofIndex(key.index()) == null) {
        requireNonNull(headStarts.remove(key)).close();
        requireNonNull(replicas.remove(key)).delete();
        noteRemoval(key);
        trailing.remove(key);
      }
      if (!placedHere) {
        loading = loading.withBehind(key.shard(), false);
      }
      if (!placedHere || configuration.index() != servingIndex) {
        report(key.shard(), false);
      }
    }
    servingIndex = configuration.index();
    for (Placement placement : map.placements()) {
      if (placement.search().contains(env.self())) {
        if (placement.serves() && !replicas.containsKey(new Key(placement.shard(), servingIndex))) {
          loading = loading.withBehind(placement.shard(), true);
        }
        configuration.indexes().forEach(index -> open(placement.shard(), index));
      }
    }
    removeLeftovers(map.placements().size(), configuration);
    loading = loading.withMap();
  }

  private void open(int shard, Configuration configuration) {
    Key key = new Key(shard, configuration.index());
    if (!replicas.containsKey(key)) {
      SearchReplica replica = new SearchReplica(env, shard, key.index(), indexes, workerOf(key));
      replicas.put(key, replica);
      headStarts.put(key, new HeadStart(env, shard, key.index(), indexes, workerOf(key)));
      loading = loading.plusOpening(1);
      // Opens the index now, so that it can serve the cut even while no assembler runs.
      Futures.guard(
          env.loop(),
          replica
              .receive(Publication.getDefaultInstance(), configuration)
              .whenComplete((_, _) -> loading = loading.plusOpening(-1)));
    }
  }

  /** No erasure reaches an index without a replica, so none may outlast a restart. */
  private void removeLeftovers(int shards, Configuration configuration) {
    List<Key> judged =
        found.stream()
            .filter(key -> key.shard() < shards && key.index() <= configuration.version())
            .toList();
    found.removeAll(judged);
    for (Key key : judged) {
      if (!replicas.containsKey(key)) {
        workerOf(key).execute(() -> remove(key));
        noteRemoval(key);
      }
    }
  }

  private void noteRemoval(Key key) {
    removals = CompletableFuture.allOf(removals, Futures.run(env.loop(), workerOf(key), () -> {}));
  }

  private void remove(Key leftover) {
    try {
      indexes.deleteSetAside(leftover.shard(), leftover.index());
      indexes.delete(leftover.shard(), leftover.index());
    } catch (UncheckedIOException e) {
      LOG.warn(
          "An old search index of shard {} was not removed: {}", leftover.shard(), e.toString());
    }
  }

  private Executor workerOf(Key key) {
    return workers.computeIfAbsent(key, _ -> env.workers().serial("index-" + key.shard()));
  }

  private CompletableFuture<ReplicaState> receive(Publication publication) {
    int shard = publication.getShard();
    Key key = new Key(shard, publication.getIndex());
    SearchReplica replica = replicas.get(key);
    ClusterMap map = cluster.map();
    Configuration present = map == null ? null : map.configuration();
    Configuration configuration = present == null ? null : present.ofIndex(key.index());
    if (closed || replica == null || map == null || present == null || configuration == null) {
      return failedFuture(
          new UnavailableException(env.self() + " has no search replica of shard " + shard));
    }
    Trailing lag = trailingOf(key);
    boolean aPeerIsCurrent = lag.heardOf(publication.getCut()) || publication.getPeerIsCurrent();
    HeadStart headStart = requireNonNull(headStarts.get(key));
    if (publication.hasGeneration()) {
      headStart.endCollecting(replica, peersOf(shard, map), publication.getCut());
    }
    if (headStart.isUnderWay()) {
      return failedFuture(
          new UnavailableException(env.self() + " is copying the index of shard " + shard));
    }
    if (key.index() > present.index() && !hasRoomForSecondIndex()) {
      return completedFuture(ReplicaState.newBuilder().setOutOfHeap(true).build());
    }
    CompletableFuture<ReplicaState> answer =
        replica
            .receive(publication, configuration)
            .thenApply(state ->
                state.toBuilder()
                    .setCollected(headStart.collected())
                    .setCold(present.restoring() == Restoring.SHIPPING && !isWarm.getAsBoolean())
                    .build());
    BooleanSupplier wanted = wanted(key, replica);
    if (key.index() != present.index()) {
      SearchReplica serving = replicas.get(new Key(shard, present.index()));
      return answer.thenApply(state -> {
        if (key.index() > present.index()
            && serving != null
            && headStart.wouldHelp(state, publication.getCut(), /* hasSibling= */ true)) {
          if (!ready.contains(shard)) {
            // Built from nothing, it might not fit.
            throw new UnavailableException("its first index of shard " + shard + " is not current");
          }
          HeadStart.Sibling sibling = new HeadStart.Sibling(serving, present, configuration);
          headStart.begin(replica, state, sibling, List.of(), wanted);
        }
        return state;
      });
    }
    // Only the index that serves can let another node's replica go.
    return answer.whenComplete((state, failure) -> {
      if (failure != null) {
        report(shard, false);
      } else if (publication.getCut() > 0
          && state.getViewsCount() > 0
          && replica.equals(replicas.get(key))) {
        loading = loading.withBehind(shard, false);
        report(shard, !lag.isFarBehind());
      } else if (publication.hasRestsForBytes()) {
        headStart.allowAgain();
        if (!publication.getBuilder().isEmpty()) {
          headStart.collect(replica, state, publication, wanted);
        }
        report(shard, false);
      } else if (headStart.wouldHelp(state, publication.getCut(), /* hasSibling= */ false)
          || (aPeerIsCurrent
              && publication.getGeneration().getIncarnation() != 0
              && headStart.wouldBeatAScan(state, publication.getCut()))) {
        loading = loading.withBehind(shard, wanted.getAsBoolean() && map.placement(shard).serves());
        headStart.begin(replica, state, null, peersOf(shard, map), wanted);
      }
    });
  }

  private BooleanSupplier wanted(Key key, SearchReplica replica) {
    return () -> !closed && replica.equals(replicas.get(key));
  }

  private Trailing trailingOf(Key key) {
    return trailing.computeIfAbsent(key, _ -> new Trailing());
  }

  private void findTrailing() {
    replicas.forEach((key, replica) -> {
      Trailing lag = trailingOf(key);
      lag.reached(replica.views.newest(), env.loop().nanoTime());
      if (lag.isFarBehind() && key.index() == servingIndex) {
        report(key.shard(), false);
      }
    });
  }

  private boolean hasRoomForSecondIndex() {
    return indexes.heldBytes() <= ItemRoom.bytes(env.heapBytes()) * LAST_SHARE_FOR_SECOND_INDEX
        && env.disk().freeBytes() >= LEAST_DISK_FOR_SECOND_INDEX;
  }

  /** Those that lead the shard or are slow have the least time to spare. */
  private List<NodeId> peersOf(int shard, ClusterMap map) {
    Placement placement = map.placement(shard);
    return placement.search().stream()
        .filter(node -> !node.equals(env.self()) && map.isAlive(node))
        .sorted(
            Comparator.comparing((NodeId node) -> requireNonNull(map.nodes().get(node)).slow())
                .thenComparing(node -> placement.staging().indexOf(node) == 0))
        .toList();
  }

  private CompletableFuture<IndexFiles.Source> offerFiles(FilesRequest request) {
    Key key = new Key(request.getShard(), request.getIndex());
    SearchReplica replica = replicas.get(key);
    if (closed || replica == null) {
      return failedFuture(new UnavailableException("it has no such replica"));
    }
    return request.getCollected()
        ? requireNonNull(headStarts.get(key)).offerCollected()
        : replica.offerFiles();
  }

  private void report(int shard, boolean isReady) {
    if (isReady ? ready.add(shard) : ready.remove(shard)) {
      if (isReady) {
        LOG.info("The search replica of shard {} has caught up", shard);
      }
      readiness.searchReady(shard, isReady);
    }
  }

  /**
   * Those of this node's shards whose index may hold something that had gone by a fence. It waits
   * until the files of dropped replicas are gone.
   */
  public CompletableFuture<List<Integer>> unclean(Fence fence) {
    if (!removals.isDone()) {
      return removals.thenCompose(_ -> unclean(fence));
    }
    List<Key> keys = List.copyOf(replicas.keySet());
    return Futures.supply(
        env.loop(),
        env.workers().serial("erasure"),
        () ->
            keys.stream()
                .filter(key ->
                    indexes.cleanThrough(key.shard(), key.index()) < fence.sequence(key.shard()))
                .map(Key::shard)
                .distinct()
                .toList());
  }

  /** As {@link SearchReplica#clean}. */
  public CompletableFuture<Cleaning> clean(int shard, long sequence) {
    ClusterMap map = requireNonNull(cluster.map());
    SearchReplica replica = replicas.get(new Key(shard, servingIndex));
    if (closed || replica == null) {
      return completedFuture(Cleaning.BEHIND);
    }
    return mayClean(map)
        ? replica.clean(sequence, requireNonNull(map.configuration()), map.lastHash(shard))
        : replica.endCleaning().thenApply(_ -> Cleaning.BEHIND);
  }

  /** As {@link SearchReplica#refill}. The shard's other replicas must answer meanwhile. */
  public CompletableFuture<Boolean> refill(int shard, long sequence) {
    Key key = new Key(shard, servingIndex);
    SearchReplica replica = replicas.get(key);
    if (closed || replica == null || !mayClean(requireNonNull(cluster.map()))) {
      return completedFuture(false);
    }
    report(shard, false);
    requireNonNull(headStarts.get(key)).forgoWhileEmpty();
    return replica.refill(sequence);
  }

  /**
   * A second index is cleaned once it is the only one. The items of a new child must stay for as
   * long as the cut may be from before the split.
   */
  private static boolean mayClean(ClusterMap map) {
    return requireNonNull(map.configuration()).indexes().size() == 1
        && map.placements().size() == map.shards().size();
  }

  /** The shards whose replicas here have caught up. */
  public List<Integer> current() {
    return ready.stream().sorted().toList();
  }
}
