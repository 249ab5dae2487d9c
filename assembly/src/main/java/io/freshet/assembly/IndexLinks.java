package io.freshet.assembly;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.freshet.assembly.wire.BuildStanding;
import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.control.wire.Split;
import io.freshet.model.ItemId;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Restoring;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.memory.HeapShare;
import io.freshet.search.replica.wire.Generation;
import io.freshet.staging.wire.FetchReply;
import io.freshet.staging.wire.FetchRequest;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An assembler's links to the replicas of one index of its shard. There is one index, and a second
 * while a change of configuration builds or retires it.
 */
final class IndexLinks {
  private static final int COPIES_BEFORE_RELEASE = 2;

  /** The share of a build that is done when its scan ends. The rest is catching up. */
  private static final double SHARE_OF_SCAN = 0.99;

  /**
   * Of memory, which some 300,000 items take. A smaller index is built as quickly as it is copied.
   */
  private static final long LEAST_MEBIBYTES_BUILT_ONCE = 64;

  private static final long MOST_BYTES_READ_AHEAD = 8 << 20;

  final long index;

  private final Environment env;
  private final ClusterView cluster;
  private final GenerationSource source;
  private final int shard;
  private final SortedMap<NodeId, ReplicaLink> links = new TreeMap<>();
  private List<String> misfits = List.of();
  private final BuilderChoice builders = new BuilderChoice();

  /** A page's records would hold the loop, and so the node's searches, for several milliseconds. */
  private final Executor pageBuilder;

  private @Nullable SharedScan shared;
  private boolean isLoading;

  IndexLinks(Environment env, ClusterView cluster, GenerationSource source, int shard, long index) {
    this.env = env;
    this.source = source;
    this.cluster = cluster;
    this.shard = shard;
    this.index = index;
    this.pageBuilder = env.workers().serial("assembly-pages");
  }

  void follow(List<NodeId> replicas, Function<NodeId, ReplicaLink> link) {
    links.keySet().retainAll(replicas);
    replicas.forEach(node -> links.computeIfAbsent(node, link));
  }

  Stream<ReplicaLink> stream() {
    return links.values().stream();
  }

  /** A second index can wait, and so can a new replica of one that others serve. */
  boolean isBulkWork(ReplicaLink link, long front) {
    return isBeingBuilt()
        || (!link.hasApplied(1) && stream().anyMatch(other -> other.isPrompt(front)));
  }

  private boolean serves() {
    return index == configuration().index();
  }

  private boolean isBeingBuilt() {
    return index > configuration().index();
  }

  /**
   * Two, unless fewer replicas are worth {@linkplain Straggling waiting for}. A second index counts
   * only once it has reached the cut, and from then on keeps pace, so that either index can answer
   * at any cut.
   */
  long copiesNeeded(long front, long cut) {
    long awaited =
        stream()
            .filter(link ->
                serves()
                    ? link.straggling().holdsTheCut()
                    : link.isPrompt(front) && link.hasApplied(cut))
            .count();
    return Math.clamp(awaited, serves() ? 1 : 0, COPIES_BEFORE_RELEASE);
  }

  /** Whether a replica that takes searches is still at work on the generation up to the front. */
  boolean isAboutToServe(long front) {
    return serves() && stream().anyMatch(link -> link.keepsUp(front) && !link.hasApplied(front));
  }

  /** Whether bulk rows should wait for a replica that takes searches. */
  boolean hasStraggler() {
    return serves() && stream().anyMatch(link -> link.straggling().holdsBulkRows());
  }

  /**
   * Has one replica build the index alone, if nobody searches it yet. A closed load says so from
   * its start. A restore and a split's child begin once they are large.
   *
   * @param fills whether the shard is a child that is far behind its parent
   */
  void chooseBuilder(NodeId leader, boolean fills) {
    ClusterMap map = requireNonNull(cluster.map());
    Restoring step = configuration().restoring();
    boolean isUnserved = step == Restoring.LOADING || (fills && isBeingCopied(map));
    if (links.size() > 1
        && configuration().indexes().size() == 1
        && (step == Restoring.BUILDING_ONCE || (isUnserved && map.isSince07() && isLarge()))) {
      builders.choose(map, shard, leader, links);
    } else {
      builders.end();
    }
  }

  /** In the later stages the parent's writes wait for the child's replicas. */
  private boolean isBeingCopied(ClusterMap map) {
    Split split = map.placement(shard).split();
    return split != null && split.getStage() == Split.Stage.STAGE_COPYING;
  }

  private boolean isLarge() {
    return stream()
        .anyMatch(link -> link.hasRested() || link.heldMebibytes() >= LEAST_MEBIBYTES_BUILT_ONCE);
  }

  /**
   * Decides which replicas are waited for. Call it before each step.
   *
   * @param cutWaitedNanos how long the cut has stood still with changes waiting
   * @param loads whether the shard takes a load and nothing else
   */
  void judge(long front, long cutWaitedNanos, boolean loads) {
    ClusterMap map = requireNonNull(cluster.map());
    NodeId builder = builders.builder();
    isLoading = loads;
    for (ReplicaLink link : links.values()) {
      if (builder != null) {
        link.restUnlessItIs(builder);
      } else {
        link.judgeRest(
            loads
                && serves()
                && othersThan(link).filter(other -> other.carriesALoad(map)).count()
                    >= COPIES_BEFORE_RELEASE);
      }
      link.judge(map, front, cutWaitedNanos);
    }
    stepSharedScan();
  }

  /** The replica that builds this index alone; null if all build it. */
  @Nullable NodeId builder() {
    return builders.builder();
  }

  /** From whom a resting replica collects the builder's files; null if it should not now. */
  @Nullable NodeId giverOf(NodeId resting) {
    return builders.giverOf(resting, requireNonNull(cluster.map()), isLoading);
  }

  /** The page is null if the index cannot take it. */
  CompletableFuture<@Nullable ScanPage> page(NodeId node, FetchRequest.Builder request) {
    if (isBeingBuilt() && request.getFrom().isEmpty() && (shared == null || shared.isOver())) {
      long bytes = Math.min(env.bytesFor(HeapShare.FETCH_REPLY) / 2, MOST_BYTES_READ_AHEAD);
      shared = new SharedScan(env.loop(), bytes, request, this::readPage);
    }
    CompletableFuture<@Nullable ScanPage> page = shared == null ? null : shared.ask(node, request);
    stepSharedScan();
    return page != null ? page : readPage(request);
  }

  private void stepSharedScan() {
    SharedScan scan = shared;
    if (scan == null || scan.isOver()) {
      shared = null;
      return;
    }
    ClusterMap map = requireNonNull(cluster.map());
    scan.step(
        Maps.filterEntries(
                links,
                link ->
                    map.isAlive(link.getKey())
                        && !requireNonNull(map.nodes().get(link.getKey())).hasBadDisk()
                        && link.getValue().mayBeginAScan(scan.after()))
            .keySet());
  }

  private CompletableFuture<@Nullable ScanPage> readPage(FetchRequest.Builder request) {
    return source
        .catchUp(request)
        .thenCompose(reply -> {
          Configuration present = configuration();
          return Futures.supply(
              env.loop(), pageBuilder, () -> Built.of(present, index, request.getAfter(), reply));
        })
        .thenApply(built -> {
          Generation.Builder records = take(built);
          return records == null ? null : new ScanPage(records.build(), built.next());
        });
  }

  Stream<ReplicaLink> othersThan(ReplicaLink link) {
    return stream().filter(other -> !other.equals(link));
  }

  /** Whether a replica that takes searches will move the cut, given time. */
  boolean isIndexing() {
    ClusterMap map = requireNonNull(cluster.map());
    return serves() && stream().anyMatch(link -> link.isAtWork(map) && !link.isSilent());
  }

  /** While the cut rests on one copy, how far those have come that are catching up. */
  LongStream secondCopies(long front, long cut, long nowNanos) {
    if (!serves() || copiesNeeded(front, cut) == COPIES_BEFORE_RELEASE) {
      return LongStream.empty();
    }
    return stream()
        .filter(link -> link.straggling().isCatchingUp(nowNanos) && !link.isSilent())
        .mapToLong(link -> link.straggling().sequence());
  }

  /** Whether the staging replica knew of this index, and so sent and checked what it needs. */
  boolean isKnownTo(FetchReply reply) {
    return reply.getConfiguration() >= index;
  }

  /**
   * The records of a reply's rows. Null if the index cannot take them: then its replicas never get
   * past those rows, so an index that is whole holds every value.
   */
  Generation.@Nullable Builder build(long after, FetchReply reply) {
    return take(Built.of(configuration(), index, after, reply));
  }

  private Generation.@Nullable Builder take(Built built) {
    misfits = built.misfits().isEmpty() ? misfits : built.misfits();
    return built.records();
  }

  /**
   * It is ready when the replica on every live node could serve the cut. One with a bad disk is
   * awaited only if there is no other.
   */
  BuildStanding.Builder standing(long front, long cut) {
    ClusterMap map = requireNonNull(cluster.map());
    Map<NodeId, ReplicaLink> live = Maps.filterKeys(links, map::isAlive);
    Map<NodeId, ReplicaLink> sound =
        Maps.filterKeys(live, node -> !requireNonNull(map.nodes().get(node)).hasBadDisk());
    double share =
        (sound.isEmpty() ? live : sound)
            .values().stream().mapToDouble(link -> share(map, link, front, cut)).min().orElse(0);
    return BuildStanding.newBuilder()
        .setShare(share)
        .setHasTwoCopies(
            live.values().stream()
                    .filter(link -> share(map, link, front, cut) == 1 && !link.isCold())
                    .count()
                >= Math.clamp(links.size(), 1, COPIES_BEFORE_RELEASE))
        .setIsSmall(!isLarge())
        .setReady(share == 1)
        .addAllMisfits(misfits)
        .addAllOutOfHeap(
            Maps.filterValues(links, ReplicaLink::isOutOfHeap).keySet().stream()
                .map(NodeId::address)
                .toList());
  }

  private double share(ClusterMap map, ReplicaLink link, long front, long cut) {
    if (link.isPrompt(front) && link.views().stream().anyMatch(view -> view >= Math.max(1, cut))) {
      return 1;
    }
    if (link.hasApplied(1)) {
      return SHARE_OF_SCAN;
    }
    ItemId reached = link.scanPosition();
    if (reached == null) {
      return 0;
    }
    // A scan goes in the order of the ids' hashes, which are spread evenly.
    long first = Integer.toUnsignedLong(map.placement(shard).firstHash());
    long end = Integer.toUnsignedLong(map.lastHash(shard)) + 1;
    return SHARE_OF_SCAN
        * (Math.min(end, Integer.toUnsignedLong(reached.hash())) - first)
        / (end - first);
  }

  private Configuration configuration() {
    return requireNonNull(requireNonNull(cluster.map()).configuration());
  }
}
