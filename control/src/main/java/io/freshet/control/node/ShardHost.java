package io.freshet.control.node;

import static java.util.Objects.requireNonNull;

import io.freshet.consensus.Consensus;
import io.freshet.consensus.Replica;
import io.freshet.consensus.StateMachine;
import io.freshet.control.ShardReplicas;
import io.freshet.control.layout.Layout;
import io.freshet.control.wire.Copies;
import io.freshet.control.wire.LedShard;
import io.freshet.control.wire.Shard;
import io.freshet.control.wire.ShardReport;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.NodeId;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The staging replicas of this node. It also moves leadership to each shard's preferred node. */
public final class ShardHost<M extends StateMachine<R>, R> implements ShardReplicas<M, R> {
  private static final Duration CHECK_PERIOD = Duration.ofSeconds(1);
  private static final int CHECKS_BEFORE_TRANSFER = 2;
  private static final int CHECKS_BETWEEN_TRANSFERS = 8;

  /** A node that has just warmed up still compiles, and has its searches back already. */
  private static final int CHECKS_AFTER_WARMING = 60;

  private final Environment env;
  private final Consensus consensus;
  private final LocalLayout local;
  private final CollectionLayout own;
  private final CopyReports reports;
  private final WatermarkExchange watermarks;
  private final Machines<M> machines;
  private final LostLeaderships lostLeaderships;
  private final SortedMap<Integer, HostedGroup<M, R>> groups = new TreeMap<>();
  private final Map<Integer, Integer> checksLeadingForAnother = new HashMap<>();
  private final Map<Integer, Integer> attempts = new HashMap<>();
  private SortedMap<Integer, Replica<M, R>> replicas = Collections.emptySortedMap();

  private boolean isDropped;
  private Function<M, LedShard.Builder> description = _ -> LedShard.newBuilder();

  public ShardHost(
      Environment env,
      Consensus consensus,
      LocalLayout local,
      CollectionLayout own,
      CopyReports reports,
      WatermarkExchange watermarks,
      Machines<M> machines) {
    this.watermarks = watermarks;
    this.env = env;
    this.consensus = consensus;
    this.local = local;
    this.own = own;
    this.reports = reports;
    this.machines = machines;
    lostLeaderships = new LostLeaderships(env.loop());
    own.onSave(this::follow);
    own.onChange(this::followAttempts);
    followAttempts();
    env.loop().execute(this::follow);
    env.loop().repeat(CHECK_PERIOD, () -> replicas.forEach(this::yieldToPreferred));
  }

  @Override
  public SortedMap<Integer, Replica<M, R>> local() {
    return replicas;
  }

  @Override
  public void report(int shard, @Nullable ShardReport report) {
    reports.report(shard, report);
  }

  @Override
  public void reportItems(int shard, long items) {
    reports.reportItems(shard, items);
  }

  @Override
  public void reportCut(int shard, long currentAsOfNanos) {
    watermarks.proveShard(shard, currentAsOfNanos);
  }

  @Override
  public void describeBy(Function<M, LedShard.Builder> given) {
    description = given;
  }

  /** The shards that this node leads, each as of a moment at which a majority still followed it. */
  public CompletableFuture<Map<Integer, LedShard>> led() {
    Map<Integer, LedShard> led = new TreeMap<>();
    return Futures.all(
            replicas.entrySet().stream()
                .map(shard ->
                    shard
                        .getValue()
                        .readBarrier()
                        .thenRun(() ->
                            led.put(shard.getKey(), describe(shard.getKey(), shard.getValue())))
                        .handle((_, failure) -> failure == null))
                .toList())
        .thenApply(_ -> led);
  }

  /** The shards whose groups this node has joined. */
  public List<Integer> joined() {
    Layout layout = own.latest();
    return layout.shards().stream()
        .filter(shard ->
            consensus.knowsFounded(
                groupName(layout.cluster(), shard.getNumber(), Layout.attempt(shard))))
        .map(Shard::getNumber)
        .toList();
  }

  private LedShard describe(int shard, Replica<M, R> leader) {
    return description
        .apply(requireNonNull(leader.machine()))
        .setMembers(
            Layout.report(leader.members()).toBuilder().setAttempt(attempts.getOrDefault(shard, 0)))
        .build();
  }

  /** Gives up every replica, because the collection has been dropped. */
  public CompletableFuture<?> removeAll() {
    isDropped = true;
    return CompletableFuture.allOf(
        List.copyOf(groups.values()).stream()
            .map(HostedGroup::giveUp)
            .toArray(CompletableFuture[]::new));
  }

  private void follow() {
    if (isDropped) {
      return;
    }
    Layout layout = own.saved();
    Set<String> onDisk = Set.copyOf(consensus.groupsOnDisk());
    for (Shard shard : layout.shards()) {
      int number = shard.getNumber();
      int attempt = Layout.attempt(shard);
      String name = groupName(layout.cluster(), number, attempt);
      if (attempt < attempts.getOrDefault(number, 0)) {
        continue;
      }
      if (onDisk.contains(name)
          || groups.containsKey(number)
          || Layout.holders(shard.getStaging()).contains(env.self().address())) {
        groups
            .computeIfAbsent(number, _ -> host(number, name))
            .follow(
                shard.getStaging(),
                shard.getFounded()
                    ? List.of()
                    : Layout.nodeIds(shard.getStaging().getWantedList()));
      }
    }
  }

  /**
   * By the latest layout, not the saved one, so that no earlier attempt ever sees itself founded.
   */
  private void followAttempts() {
    Layout layout = own.latest();
    layout.shards().stream()
        .filter(shard -> Layout.attempt(shard) > attempts.getOrDefault(shard.getNumber(), 0))
        .forEach(shard -> giveUpEarlierAttempts(layout, shard));
    groups.keySet().stream()
        .filter(shard -> !replicas.containsKey(shard) && mayBeUsed(shard))
        .toList()
        .forEach(this::changed);
  }

  /** A group that may yet be replaced must take no write. A child sees to that itself. */
  private boolean mayBeUsed(int number) {
    Shard shard = own.latest().shards().get(number);
    return shard.hasSplit() || shard.getFounded();
  }

  /** With the cluster in its name, a group can never take in a replica of another cluster. */
  public static String groupName(String cluster, int shard, int attempt) {
    return "shard-" + shard + "-" + cluster + (attempt == 0 ? "" : "-" + attempt);
  }

  /** They hold nothing, since a shard takes rows only once the layout says that it is founded. */
  private void giveUpEarlierAttempts(Layout layout, Shard shard) {
    attempts.put(shard.getNumber(), Layout.attempt(shard));
    HostedGroup<M, R> open = groups.remove(shard.getNumber());
    if (open != null) {
      open.follow(Copies.getDefaultInstance(), List.of());
    }
    IntStream.range(0, Layout.attempt(shard))
        .mapToObj(attempt -> groupName(layout.cluster(), shard.getNumber(), attempt))
        .filter(consensus.groupsOnDisk()::contains)
        .forEach(consensus::remove);
  }

  private HostedGroup<M, R> host(int shard, String name) {
    return new HostedGroup<>(
        env, consensus, local, name, store -> machines.create(shard, store), () -> changed(shard));
  }

  private void changed(int shard) {
    HostedGroup<M, R> group = groups.get(shard);
    Replica<M, R> replica = group == null ? null : group.replica();
    // A new map each time, so that a caller may iterate while replicas come and go.
    SortedMap<Integer, Replica<M, R>> next = new TreeMap<>(replicas);
    next.compute(shard, (_, _) -> mayBeUsed(shard) ? replica : null);
    replicas = Collections.unmodifiableSortedMap(next);
    reports.leads(
        shard,
        replica != null && replica.isLeader()
            ? Layout.reportWithLag(replica).toBuilder()
                .setAttempt(attempts.getOrDefault(shard, 0))
                .build()
            : null);
    reports.stagingReady(
        shard,
        replica != null
            && replica.machine() != null
            && replica.leader() != null
            && replica.members().voters().contains(env.self()));
    if (replica != null && replica.isLeader() && !mayBeUsed(shard) && !own.id().isDefault()) {
      handToPreferred(shard, replica);
    }
  }

  /** A new collection is written to at once, and a later transfer would interrupt those writes. */
  private void handToPreferred(int shard, Replica<M, R> replica) {
    NodeId preferred = new NodeId(own.latest().shards().get(shard).getStaging().getWanted(0));
    if (!preferred.equals(env.self()) && own.latest().isReady(preferred.address())) {
      Futures.guard(env.loop(), replica.transferLeadership(preferred));
    }
  }

  /**
   * A transfer holds up writes, so it waits for a returning node, and is seldom tried again. A
   * ready node yields only to another. Nodes that warm up together sort their shards out meanwhile.
   */
  private void yieldToPreferred(int shard, Replica<M, R> replica) {
    Layout layout = own.latest();
    NodeId preferred = new NodeId(layout.shards().get(shard).getStaging().getWanted(0));
    lostLeaderships.observe(shard, preferred, replica.leader());
    if (replica.isLeader()
        && layout.isReady(env.self().address())
        && layout.isWarming(preferred.address())) {
      checksLeadingForAnother.put(shard, -CHECKS_AFTER_WARMING);
    } else if (!replica.isLeader()
        || lostLeaderships.mustWait(shard)
        || preferred.equals(env.self())
        || !layout.isAlive(preferred.address())
        || (layout.isReady(env.self().address()) && !layout.isReady(preferred.address()))
        || !replica.members().voters().contains(preferred)) {
      checksLeadingForAnother.remove(shard);
    } else if (checksLeadingForAnother.merge(shard, 1, Integer::sum) % CHECKS_BETWEEN_TRANSFERS
        == CHECKS_BEFORE_TRANSFER) {
      Futures.guard(env.loop(), replica.transferLeadership(preferred));
    }
  }
}
