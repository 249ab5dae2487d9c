package io.freshet.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.consensus.Consensus;
import io.freshet.consensus.Replica;
import io.freshet.consensus.StateMachine;
import io.freshet.control.cut.CutClock;
import io.freshet.control.cut.KeeperService;
import io.freshet.control.cut.QuorumCuts;
import io.freshet.control.cut.Sealing;
import io.freshet.control.group.ControlMachine;
import io.freshet.control.group.ControlServer;
import io.freshet.control.layout.Layout;
import io.freshet.control.node.AdminClient;
import io.freshet.control.node.ControlSeat;
import io.freshet.control.node.Deputy;
import io.freshet.control.node.Heartbeats;
import io.freshet.control.node.LeaderLink;
import io.freshet.control.node.LocalLayout;
import io.freshet.control.node.MetadataClient;
import io.freshet.control.node.Reception;
import io.freshet.control.node.ShardHost;
import io.freshet.control.node.WatermarkExchange;
import io.freshet.control.recovery.Holdings;
import io.freshet.control.recovery.Promises;
import io.freshet.control.recovery.Recovery;
import io.freshet.control.wire.NodeReport;
import io.freshet.control.wire.Shard;
import io.freshet.control.wire.Usage;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Environment;
import io.freshet.runtime.UnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's part in the cluster. Make one for each node, and make and use it on the loop. */
public final class Control {
  private static final Logger LOG = LoggerFactory.getLogger(Control.class);
  private static final Duration COMPLAINT_PERIOD = Duration.ofSeconds(10);

  private final Environment env;
  private final Consensus consensus;
  private final LocalLayout local;
  private final Heartbeats heartbeats;
  private final ControlSeat seat;
  private final QuorumCuts cuts;
  private final WatermarkExchange watermarks;
  private final Metadata metadata;
  private final Admin admin;
  private final Recovery recovery;
  private final Holdings holdings;
  private IntFunction<CompletableFuture<Long>> heads =
      _ -> CompletableFuture.failedFuture(new UnavailableException("staging has not started"));

  /**
   * Reads the last map from the disk, and starts to join or found the cluster.
   *
   * @param validator checks what only the sources know of a configuration that is about to be
   *     applied; it runs on a worker, and throws {@link InvalidInputException}
   * @throws InvalidInputException if this node must found the cluster and lacks the control role
   */
  public Control(
      Environment env,
      Consensus consensus,
      NodeSettings node,
      ClusterSettings cluster,
      Consumer<Configuration> validator) {
    this.env = env;
    this.consensus = consensus;
    local = new LocalLayout(env);
    Promises promises = new Promises(env, local);
    KeeperService keeper = new KeeperService(env);
    watermarks = new WatermarkExchange(env.loop(), local::latest, keeper.incarnation());
    LeaderLink link = new LeaderLink(env, local, node, watermarks);
    seat = new ControlSeat(env, consensus, local, link, node, cluster);
    Deputy deputy = new Deputy(env, local, link);
    Reception reception = new Reception(env, local, link, seat, deputy);
    new ControlServer(env, seat, reception, watermarks::answer, cluster, this::head).start();
    heartbeats =
        new Heartbeats(
            env,
            local,
            link,
            deputy,
            node,
            cluster.configuration(),
            keeper::incarnation,
            consensus);
    cuts = new QuorumCuts(env);
    cuts.follow(local.latest().epochs());
    local.onChange(() -> cuts.follow(local.latest().epochs()));
    metadata = new MetadataClient(env, link);
    admin = new AdminClient(env, local, link, seat, validator);
    recovery = new Recovery(env, consensus, local, seat.groups());
    holdings =
        new Holdings(
            env,
            consensus,
            local,
            seat.groups(),
            promises,
            () ->
                NodeReport.newBuilder()
                    .setSelf(heartbeats.self())
                    .setIncarnation(keeper.incarnation())
                    .setIsRecovering(recovery.isRunning())
                    .setHearsLeader(link.recentLeader() != null)
                    .setCutMillis(Math.max(cuts.millis(), keeper.millis())));
    CutClock clock =
        new CutClock(
            env,
            metadata,
            cuts,
            local::latest,
            this::hasSchedule,
            () -> seat.replica() != null && seat.replica().isLeader());
    watermarks.proveTimeBy(clock::currentAsOfNanos);
    env.loop().repeat(COMPLAINT_PERIOD, this::complainUntilJoined);
  }

  private CompletableFuture<Long> head(int shard) {
    return shard == Sealing.CLOCK
        ? CutClock.committed(metadata).thenApplyAsync(millis -> millis, env.loop())
        : heads.apply(shard);
  }

  private boolean hasSchedule() {
    ClusterMap map = local.map();
    Configuration configuration = map == null ? null : map.configuration();
    return configuration != null
        && configuration.indexes().stream().anyMatch(index -> index.schedule().isSet());
  }

  /** Until then the node can check no API key, so its log is the only place to say why. */
  private void complainUntilJoined() {
    String problem = local.latest().exists() ? null : admin.status().problem();
    if (problem != null) {
      LOG.warn("This node has not joined a cluster: {}", problem);
    }
  }

  public ClusterView view() {
    return local;
  }

  /** How often a shard's Raft group was begun anew, as far as this node knows. */
  public int attemptOf(int shard) {
    List<Shard> shards = local.latest().shards();
    return shard < shards.size() ? Layout.attempt(shards.get(shard)) : 0;
  }

  public WatermarkExchange watermarks() {
    return watermarks;
  }

  public Cuts cuts() {
    return cuts;
  }

  /**
   * Gives the cut its way back after most of its keepers have restarted. Call it on every node.
   *
   * @param stagingHeads reads a shard's last committed sequence, linearizably, without the cut
   */
  public void recoverCutFrom(IntFunction<CompletableFuture<Long>> stagingHeads) {
    heads = stagingHeads;
  }

  public Metadata metadata() {
    return metadata;
  }

  /**
   * Rids this node's store of the control group, if it has one, of the values that had been
   * replaced by a revision. It gives false if the replica is not that far yet.
   */
  public CompletableFuture<Boolean> purgeOnceAt(long revision) {
    Replica<ControlMachine, ?> replica = seat.replica();
    ControlMachine machine = replica == null ? null : replica.machine();
    return machine == null
        ? completedFuture(replica == null)
        : machine.purgeOnceAt(revision, env.workers().serial("erasure"));
  }

  /** Whether this node has a store of the control group, or is getting one. */
  public boolean hasStore() {
    return !seat.groups().all().isEmpty();
  }

  /** Whether it has one that it has not purged, such as a new copy of another member's. */
  public boolean hasUnpurgedStore() {
    return seat.groups().all().stream()
        .map(Replica::machine)
        .anyMatch(machine -> machine == null || !machine.wasPurged());
  }

  public Admin admin() {
    return admin;
  }

  public Recovery recovery() {
    return recovery;
  }

  /**
   * Keeps the staging replicas that placement puts on this node. Call it once. The first machine is
   * made in a later task.
   */
  public <M extends StateMachine<R>, R> ShardReplicas<M, R> hostShards(
      ShardReplicas.Machines<M> machines) {
    ShardHost<M, R> host = new ShardHost<>(env, consensus, local, heartbeats, watermarks, machines);
    holdings.readShardsBy(host::led);
    return host;
  }

  /** Tells the cluster how warm this node is. One that never says counts as ready. */
  public void publish(Warmth warmth) {
    heartbeats.publish(warmth);
  }

  /** Says what this node's copies take, and how much room it has. Any thread may call. */
  public void uses(Usage usage) {
    heartbeats.uses(usage);
  }

  /** Says whether this node's search replica of a shard has caught up, so that another may go. */
  public void searchReady(int shard, boolean ready) {
    heartbeats.searchReady(shard, ready);
  }

  /**
   * Tells the cluster that this node is stopping, so that nobody waits to find out. Its replicas
   * stay its own. The future completes within a second, and never fails.
   */
  public CompletableFuture<Void> leave() {
    return heartbeats.leave();
  }
}
