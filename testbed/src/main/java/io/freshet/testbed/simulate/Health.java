package io.freshet.testbed.simulate;

import static java.util.Objects.requireNonNull;

import io.freshet.consensus.Members;
import io.freshet.consensus.Replica;
import io.freshet.control.ClusterMap;
import io.freshet.control.ControlStatus;
import io.freshet.control.NodeInfo;
import io.freshet.control.Placement;
import io.freshet.control.node.ControlGroups;
import io.freshet.control.node.ShardHost;
import io.freshet.model.Fence;
import io.freshet.runtime.NodeId;
import io.freshet.search.IndexView;
import io.freshet.server.CollectionServices;
import io.freshet.server.Node;
import io.freshet.simulation.SimulatedNode;
import io.freshet.simulation.World;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Looks inside the nodes to tell whether the cluster has all its copies back. */
final class Health {
  static final String CONTROL_GROUP = "control";

  private final World world;
  private final Cluster cluster;

  Health(World world, Cluster cluster) {
    this.world = world;
    this.cluster = cluster;
  }

  /** The machine that leads the control group, if one thinks so. */
  Optional<SimulatedNode> controlLeader() {
    return leaderOf(controlGroup(), cluster.machines());
  }

  private String controlGroup() {
    ClusterMap map = cluster.map();
    return ControlGroups.nameOf(map == null ? 0 : map.recovery());
  }

  Optional<SimulatedNode> shardLeader(int shard) {
    ClusterMap map = cluster.map();
    return map == null
        ? Optional.empty()
        : leaderOf(groupOf(map, shard), machines(map.placement(shard).staging()));
  }

  List<NodeId> votersKnownTo(NodeId node, String group) {
    Replica<?, ?> replica = replica(world.node(node), group);
    return replica == null ? List.of() : replica.members().voters();
  }

  /** The first thing that is missing, if anything is. */
  Optional<String> problem() {
    ClusterMap map = cluster.map();
    if (map == null || map.configuration() == null) {
      return Optional.of("no node has a map with a configuration");
    }
    if (map.configuration().indexes().size() > 1) {
      return Optional.of("a second index is being built or retired");
    }
    if (map.placements().size() > map.shards().size()) {
      return Optional.of("a shard is being filled: " + map.placements());
    }
    for (SimulatedNode machine : cluster.machines()) {
      ClusterMap own = cluster.mapOn(machine);
      if (own == null || own.version() != map.version()) {
        return Optional.of(machine + " lacks the newest map");
      }
      NodeInfo info = map.nodes().get(machine.id());
      if (info == null || !info.alive() || info.draining()) {
        return Optional.of(machine + " is not a live member: " + info);
      }
    }
    ControlStatus status =
        requireNonNull(cluster.servicesOn(cluster.machines().getFirst()))
            .control()
            .admin()
            .status();
    if (status.moving() > 0) {
      return Optional.of(status.moving() + " replicas are on the move: " + map.shards());
    }
    return groupProblem(controlGroup(), status.controllers())
        .or(() ->
            map.shards().stream()
                .flatMap(placement -> shardProblem(map, placement).stream())
                .findFirst());
  }

  private Optional<String> shardProblem(ClusterMap map, Placement placement) {
    if (!placement.search().stream().allMatch(map::isAlive)) {
      return Optional.of("a search replica of shard " + placement.shard() + " is on a dead node");
    }
    return groupProblem(groupOf(map, placement.shard()), placement.staging());
  }

  private Optional<String> groupProblem(String group, List<NodeId> placed) {
    Members wanted = new Members(placed.stream().sorted().toList(), List.of());
    for (SimulatedNode machine : machines(placed)) {
      Replica<?, ?> replica = replica(machine, group);
      if (replica == null || replica.machine() == null || !replica.members().equals(wanted)) {
        return Optional.of(
            "%s is not a full member of %s on %s: it has %s"
                .formatted(
                    machine, group, placed, replica == null ? "no replica" : replica.members()));
      }
    }
    return leaderOf(group, machines(placed)).isPresent()
        ? Optional.empty()
        : Optional.of(group + " has no leader");
  }

  /** The first search replica that holds no view of the cut, if any. */
  Optional<String> replicaBehind(Fence cut) {
    ClusterMap map = requireNonNull(cluster.map());
    long index = requireNonNull(map.configuration()).index();
    for (Placement placement : map.shards()) {
      int shard = placement.shard();
      for (SimulatedNode machine : machines(placement.search())) {
        CollectionServices node = cluster.servicesOn(machine);
        IndexView view =
            node == null ? null : node.views().acquire(shard, index, cut.sequence(shard));
        if (view == null) {
          return Optional.of(
              "%s has no view of shard %d at %d".formatted(machine, shard, cut.sequence(shard)));
        }
        view.release();
      }
    }
    return Optional.empty();
  }

  private Optional<SimulatedNode> leaderOf(String group, List<SimulatedNode> candidates) {
    return candidates.stream()
        .filter(machine -> {
          Replica<?, ?> replica = replica(machine, group);
          return replica != null && replica.isLeader();
        })
        .findFirst();
  }

  private @Nullable Replica<?, ?> replica(SimulatedNode machine, String group) {
    Node node = cluster.nodeOn(machine);
    return node == null ? null : node.consensus().openGroups().get(group);
  }

  private List<SimulatedNode> machines(List<NodeId> ids) {
    return ids.stream().map(world::node).toList();
  }

  /** The name of the shard's latest group that any of its nodes knows. */
  private String groupOf(ClusterMap map, int shard) {
    int attempt = 0;
    for (SimulatedNode machine : machines(map.placement(shard).staging())) {
      CollectionServices node = cluster.servicesOn(machine);
      attempt = node == null ? attempt : Math.max(attempt, node.control().attemptOf(shard));
    }
    return ShardHost.groupName(map.clusterId(), shard, attempt);
  }
}
