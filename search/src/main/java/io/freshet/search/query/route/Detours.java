package io.freshet.search.query.route;

import io.freshet.control.ClusterMap;
import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.search.query.wire.CarriedCall;
import io.freshet.search.query.wire.QueryReply;
import io.freshet.search.query.wire.QueryRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The ways round cut links to search nodes. Any node carries a call for another, for one hop. A
 * carrier is used only once a probe has come back through it, so it gets no query for a frozen
 * node.
 */
final class Detours {
  private static final Rpc.Method<CarriedCall, QueryReply> CARRY =
      new Rpc.Method<>("query.carry.v1", CarriedCall.parser(), QueryReply.parser());

  private static final Duration PAUSE_BETWEEN_CARRIERS = Duration.ofMillis(100);

  private record Detour(SearchNode way, int turn) {}

  private final Environment environment;
  private final int seat;
  private final Map<NodeId, Detour> detours = new HashMap<>();

  /**
   * Also starts to carry the calls of others.
   *
   * @param seat spreads the gateways over the carriers
   */
  Detours(Environment environment, int seat) {
    this.environment = environment;
    this.seat = seat;
    environment.rpc().serve(CARRY, (_, call) -> carry(call));
  }

  static CompletableFuture<QueryReply> call(
      Rpc rpc, NodeId carrier, NodeId to, QueryRequest request, Duration timeout) {
    CarriedCall call =
        CarriedCall.newBuilder()
            .setTo(to.address())
            .setRequest(request)
            .setTimeoutMillis((int) Math.max(1, timeout.toMillis()))
            .build();
    return rpc.call(carrier, CARRY, call, timeout);
  }

  private CompletableFuture<QueryReply> carry(CarriedCall call) {
    Duration timeout = Duration.ofMillis(call.getTimeoutMillis());
    return environment
        .rpc()
        .call(new NodeId(call.getTo()), Scatter.QUERY, call.getRequest(), timeout);
  }

  /** A way to a node that does not answer, if one is known to work. Else it looks for one. */
  @Nullable SearchNode to(NodeId node, ClusterMap map) {
    Detour known = detours.get(node);
    if (known != null && !known.way().isDown()) {
      return known.way();
    }
    if (map.isAlive(node) && (known == null || known.way().isGivenUpFor(PAUSE_BETWEEN_CARRIERS))) {
      tryCarrier(node, known == null ? seat : known.turn() + 1, map);
    }
    return null;
  }

  void retain(Set<NodeId> searchNodes) {
    detours.keySet().retainAll(searchNodes);
  }

  private void tryCarrier(NodeId node, int turn, ClusterMap map) {
    List<NodeId> carriers =
        map.nodes().keySet().stream()
            .filter(other -> map.isAlive(other) && !other.equals(node))
            .filter(other -> !other.equals(environment.self()))
            .toList();
    if (!carriers.isEmpty()) {
      NodeId carrier = carriers.get(Math.floorMod(turn, carriers.size()));
      detours.put(node, new Detour(SearchNode.through(carrier, node, environment), turn));
    }
  }
}
