package io.freshet.control.node;

import io.freshet.consensus.Consensus;
import io.freshet.consensus.Replica;
import io.freshet.control.ClusterSettings;
import io.freshet.control.NodeSettings;
import io.freshet.control.Role;
import io.freshet.control.group.ControlMachine;
import io.freshet.control.group.ControlServer;
import io.freshet.control.group.Protocol;
import io.freshet.control.layout.Layout;
import io.freshet.control.wire.Bulletin;
import io.freshet.control.wire.Hello;
import io.freshet.control.wire.Reply;
import io.freshet.model.InvalidInputException;
import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.rpc.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides which cluster this node belongs to, and keeps its replica of the control group.
 *
 * <p>A founder with an empty disk may be new, or wiped. It founds only with all the other founders,
 * only once as many nodes as the cluster is to have say that they belong to no cluster, and not
 * while it hears from one that does.
 *
 * <p>An empty node may also have the address of a member of a cluster that it was never meant for.
 * So it follows a caller only if their seeds agree.
 */
public final class ControlSeat implements ControlServer.Seat {
  private static final Duration HELLO_PERIOD = Duration.ofMillis(250);
  private static final int ROUNDS_OF_LISTENING_ALONE = 4;

  /** A peer needs up to 6 s to give up a connection to a machine that was away, and dial anew. */
  private static final int ROUNDS_OF_LISTENING_TO_A_NETWORK = 40;

  private static final int ROUNDS_OF_DOUBT = 20;
  private static final Duration STRANGER_MEMORY = Duration.ofSeconds(10);

  private record Stranger(NodeId node, long calledAtNanos) {}

  private final Environment env;
  private final LocalLayout local;
  private final LeaderLink link;
  private final List<NodeId> seeds;
  private final List<NodeId> founders;
  private final int nodesToFound;
  private final ControlGroups groups;
  private final Set<NodeId> newNodes = new HashSet<>();

  /** The new nodes that the founders have not been told of since they last asked here. */
  private final Set<String> untold = new TreeSet<>();

  private final List<Runnable> listeners = new ArrayList<>();
  private int roundsToListen;
  private @Nullable NodeId doubtfulCaller;
  private volatile @Nullable String foundingWaitsFor;
  private volatile @Nullable Stranger stranger;

  public ControlSeat(
      Environment env,
      Consensus consensus,
      LocalLayout local,
      LeaderLink link,
      NodeSettings node,
      ClusterSettings cluster) {
    this.env = env;
    this.local = local;
    this.link = link;
    seeds = node.seeds();
    founders = node.founders(env.self());
    nodesToFound = Math.max(cluster.nodes(), founders.size());
    if (isFounder() && !local.saved().exists() && !node.roles().contains(Role.CONTROL)) {
      throw new InvalidInputException(
          env.self()
              + " is a founder (the first seeds, or a node without any), so it needs the"
              + " control role");
    }
    // Several founders vouch for each other; one alone has only silence to go by.
    if (isSoleFounder()) {
      roundsToListen =
          node.networked() ? ROUNDS_OF_LISTENING_TO_A_NETWORK : ROUNDS_OF_LISTENING_ALONE;
      env.rpc().watchStrangers(peer -> stranger = new Stranger(peer, env.loop().nanoTime()));
    }
    groups = new ControlGroups(env, consensus, local, this::replicaChanged);
    consensus.beAdmittedOnlyBy(leader -> local.latest().exists() || seeds.contains(leader));
    env.rpc().listen(Protocol.BULLETIN, this::read);
    env.rpc().listen(Protocol.HELLO, this::greeted);
    local.onSave(this::followLayout);
    env.loop().execute(this::start);
    env.loop().repeat(HELLO_PERIOD, this::callAbsentFounders);
  }

  @Override
  public @Nullable Replica<ControlMachine, Reply> replica() {
    return groups.present();
  }

  public ControlGroups groups() {
    return groups;
  }

  @Override
  public void onChange(Runnable listener) {
    listeners.add(listener);
  }

  @Override
  public List<NodeId> seeds() {
    return seeds;
  }

  @Override
  public List<String> founders() {
    return link.founders();
  }

  @Override
  public Duration absenceOf(String node) {
    return local.absenceOf(node);
  }

  /** The leader as far as this node knows. */
  @Nullable NodeId leader() {
    Replica<ControlMachine, Reply> replica = replica();
    return replica != null && replica.leader() != null ? replica.leader() : link.leader();
  }

  @Override
  public @Nullable String refusal(NodeId peer, String cluster, List<String> itsFounders) {
    String own = local.latest().cluster();
    if (cluster.isEmpty() && own.isEmpty()) {
      untold.add(peer.address());
    }
    if (cluster.isEmpty() || cluster.equals(own)) {
      return null;
    }
    return own.isEmpty()
        ? calledWhileEmpty(peer, itsFounders)
        : Transport.clash(env.self(), own, peer, cluster);
  }

  private @Nullable String calledWhileEmpty(NodeId peer, List<String> itsFounders) {
    boolean meant =
        seeds.contains(peer)
            || (itsFounders.isEmpty() ? isSoleFounder() : itsFounders.containsAll(founders()));
    // A sole founder has nobody else to ask, so in doubt it neither joins nor founds.
    if (meant || isSoleFounder()) {
      roundsToListen = Math.max(roundsToListen, ROUNDS_OF_DOUBT);
    }
    if (!meant) {
      doubtfulCaller = isSoleFounder() ? peer : null;
      return env.self() + " is empty, and its seeds name other founders";
    }
    if (link.leader() == null) {
      link.follow(peer);
    }
    return null;
  }

  /** What this node waits for before it founds the cluster, if it is to. For any thread. */
  @Nullable String foundingWaitsFor() {
    return foundingWaitsFor;
  }

  /** The sign that a sole founder may have founded a cluster beside its own. For any thread. */
  @Nullable String rivalCluster() {
    Stranger last = stranger;
    return last == null || env.loop().nanoTime() - last.calledAtNanos() > STRANGER_MEMORY.toNanos()
        ? null
        : last.node()
            + " belongs to another cluster, and calls this node. If this node has lost its folder,"
            + " it has founded a second cluster: stop it, move its folder away, and start it again."
            + " If that cluster is no longer wanted, stop its nodes";
  }

  private void start() {
    if (local.saved().exists()) {
      followLayout();
    } else if (groups.first().isHeld()) {
      groups.first().open(isFounder() ? founders : List.of());
    }
    sayHello();
  }

  private void followLayout() {
    groups.follow(local.saved());
  }

  private void sayHello() {
    if (!local.latest().exists()) {
      // Other nodes ask one seed, which speaks for them, so that no founder has to meet them all.
      if (isFounder() || !untold.isEmpty()) {
        Hello hello = Hello.newBuilder().addAllOthers(untold).build();
        untold.clear();
        founders.forEach(to -> env.rpc().send(to, Protocol.HELLO, hello));
      }
      env.loop()
          .schedule(
              HELLO_PERIOD,
              () -> {
                roundsToListen--;
                sayHello();
              });
    }
  }

  /**
   * A founder that returns with an empty folder founds another cluster unless it hears of this one.
   * So each member of the control group calls it, also once it is forgotten, and without a leader.
   */
  private void callAbsentFounders() {
    Replica<ControlMachine, Reply> replica = replica();
    Layout layout = local.latest();
    if (replica == null || !layout.exists()) {
      return;
    }
    for (NodeId founder : founders) {
      if (!founder.equals(env.self())
          && (replica.leader() == null || !layout.isAlive(founder.address()))) {
        env.rpc()
            .send(
                founder,
                Protocol.BULLETIN,
                Bulletin.newBuilder()
                    .setCluster(layout.cluster())
                    .setPassedOn(true)
                    .addAllFounders(founders())
                    .build());
      }
    }
  }

  private void greeted(NodeId from, Hello hello) {
    if (!isFounder() || local.latest().exists() || groups.first().isHeld()) {
      return;
    }
    newNodes.add(from);
    newNodes.addAll(Layout.nodeIds(hello.getOthersList()));
    boolean enough = newNodes.size() >= nodesToFound;
    if (doubtfulCaller != null && roundsToListen > 0) {
      foundingWaitsFor =
          ("silence from a cluster that calls this address as a member's. To join it, start this"
                  + " node with --seeds %s. To found another, use a different --address")
              .formatted(doubtfulCaller);
    } else {
      foundingWaitsFor =
          enough ? null : nodesToFound + " new nodes; " + newNodes.size() + " are here";
    }
    if (enough && roundsToListen <= 0) {
      groups.first().open(founders);
    }
  }

  private boolean isFounder() {
    return founders.contains(env.self());
  }

  private boolean isSoleFounder() {
    return founders.equals(List.of(env.self()));
  }

  private void read(NodeId from, Bulletin bulletin) {
    if (refusal(from, bulletin.getCluster(), bulletin.getFoundersList()) == null) {
      if (!bulletin.getPassedOn() && bulletin.getDeltasCount() == 0) {
        link.answerCall(from);
      } else if (!bulletin.getPassedOn()) {
        link.follow(from);
      }
      Layout layout = local.latest();
      if (layout.exists()) {
        local.apply(bulletin.getDeltasList());
      }
    }
  }

  private void replicaChanged() {
    listeners.forEach(Runnable::run);
    Replica<ControlMachine, Reply> replica = replica();
    NodeId leader = replica == null ? null : replica.leader();
    if (leader != null) {
      link.follow(leader);
    }
  }
}
