package io.freshet.testbed.simulate;

import io.freshet.control.Admin;
import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterSettings;
import io.freshet.control.ControlStatus;
import io.freshet.control.NodeInfo;
import io.freshet.runtime.NodeId;
import io.freshet.server.CollectionServices;
import io.freshet.server.Node;
import io.freshet.simulation.SimulatedNode;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Does what only a person can: starts processes, and takes back what the cluster cannot fulfil. */
final class Operator {
  private final Cluster cluster;
  private int openRequests;

  Operator(Cluster cluster) {
    this.cluster = cluster;
  }

  /** The cluster may refuse a request, and that is no fault of its own. */
  void request(Function<Admin, CompletableFuture<?>> request) {
    requestOf(node -> request.apply(node.control().admin()));
  }

  void requestOf(Function<CollectionServices, CompletableFuture<?>> request) {
    openRequests++;
    cluster.ask(
        cluster.anyMachine(),
        node -> request.apply(node).handle((_, _) -> true),
        _ -> openRequests--,
        () -> openRequests--);
  }

  /** The most shards that any node knows to have been asked for. */
  int shardsWanted() {
    return cluster.machines().stream()
        .map(cluster::servicesOn)
        .filter(Objects::nonNull)
        .mapToInt(node -> node.control().admin().status().shardsWanted())
        .max()
        .orElse(0);
  }

  boolean isAsking() {
    return openRequests > 0;
  }

  /** Starts stopped nodes, ends drains, and wants no more copies than there are machines left. */
  void mend() {
    cluster.machines().forEach(cluster::start);
    cluster.machines().forEach(this::vouchIfWitnessesAreGone);
    ClusterMap map = cluster.map();
    Node node = cluster.nodeOn(cluster.machines().getFirst());
    if (map == null || node == null) {
      return;
    }
    for (NodeInfo member : map.nodes().values()) {
      if (member.draining() && member.alive()) {
        request(admin -> admin.undrain(member.id()));
      }
    }
    int left = cluster.machines().size();
    ControlStatus status = node.control().admin().status();
    if (left < cluster.shape().nodes() && status.stagingCopies() > left) {
      request(admin -> admin.setStagingCopies(ClusterSettings.DEFAULT_COPIES));
    }
    if (left < cluster.shape().nodes() && status.searchCopies() > left) {
      request(admin -> admin.setSearchCopies(left));
    }
  }

  /** Only one disk is lost at a time, so if that was the witness's, this one is current. */
  private void vouchIfWitnessesAreGone(SimulatedNode machine) {
    Node node = cluster.nodeOn(machine);
    List<NodeId> awaited = node == null ? List.of() : node.consensus().awaitedWitnesses();
    if (node != null && !awaited.isEmpty() && awaited.stream().allMatch(cluster::isDestroyed)) {
      machine.environment().loop().execute(node.consensus()::vouchForDisk);
    }
  }
}
