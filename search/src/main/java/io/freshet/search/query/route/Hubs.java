package io.freshet.search.query.route;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import io.freshet.control.ClusterMap;
import io.freshet.control.NodeInfo;
import io.freshet.control.Placement;
import io.freshet.control.Role;
import io.freshet.runtime.NodeId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Works out from the map which gateways are hubs, so that all nodes agree without a message. A hub
 * that moves must connect to every search node anew, so the order rests on nothing that is measured
 * but the mark of a slow machine.
 */
public final class Hubs {
  /** One stands in for the other. */
  private static final int FEWEST = 2;

  /**
   * The searches that a cluster can rank grow with the copies of a shard, and not with the shards.
   * Hubs of release 0.6.0 take no turns, so each one's batches cost every shard their packets, and
   * there are no more than those searches need.
   */
  private static final int HUBS_A_COPY = 2;

  /** Hubs that take turns add no batches. More than these would only add connections. */
  private static final int MOST_TAKING_TURNS = 30;

  private static final int LEAST_GATEWAYS_A_HUB = 6;

  /** Where they take turns. Half as many were the limit of a fleet that was busy or cold. */
  private static final int LEAST_GATEWAYS_A_TURN = 3;

  private Hubs() {}

  /** The fittest first. Those that are warming serve only while none is ready. */
  static List<NodeId> of(ClusterMap map) {
    Set<NodeId> leaders = new HashSet<>();
    Map<NodeId, BitSet> shards = new HashMap<>();
    for (Placement at : map.shards()) {
      at.staging().stream().limit(1).forEach(leaders::add);
      at.search().forEach(node -> shards.computeIfAbsent(node, _ -> new BitSet()).set(at.shard()));
    }
    List<NodeInfo> gateways = gateways(map);
    List<NodeInfo> fit = new ArrayList<>(gateways.stream().filter(at -> !at.draining()).toList());
    Predicate<NodeInfo> canServe =
        fit.stream().anyMatch(NodeInfo::isReady) ? NodeInfo::isReady : NodeInfo::alive;
    fit.removeIf(canServe.negate());
    fit.sort(Comparator.comparingInt(node -> lot(node.id())));

    // Hubs are spared the ranking, as slow machines are, and a shard can spare only one copy.
    BitSet spared = new BitSet();
    BitSet none = new BitSet();
    map.nodes().values().stream()
        .filter(NodeInfo::slow)
        .forEach(node -> spared.or(shards.getOrDefault(node.id(), none)));
    BitSet shortOfACopy = new BitSet();
    map.nodes().values().stream()
        .filter(canServe.negate())
        .forEach(node -> shortOfACopy.or(shards.getOrDefault(node.id(), none)));
    Multiset<String> zones = HashMultiset.create();
    Comparator<NodeInfo> bestFirst =
        Comparator.comparing(NodeInfo::slow)
            .thenComparing(node -> shards.getOrDefault(node.id(), none).intersects(shortOfACopy))
            .thenComparing(node -> shards.getOrDefault(node.id(), none).intersects(spared))
            .thenComparing(node -> leaders.contains(node.id()))
            .thenComparing(node -> shards.containsKey(node.id()))
            .thenComparingInt(node -> zones.count(node.zone()));
    List<NodeId> hubs = new ArrayList<>();
    int copies = map.shards().stream().mapToInt(at -> at.search().size()).sum();
    long needed = HUBS_A_COPY * Math.round((double) copies / map.shards().size());
    long wanted = Math.max(FEWEST, Math.min(needed, gateways.size() / LEAST_GATEWAYS_A_HUB));
    if (areMany(map)) {
      wanted =
          Math.max(wanted, Math.min(MOST_TAKING_TURNS, gateways.size() / LEAST_GATEWAYS_A_TURN));
    }
    while (!fit.isEmpty() && hubs.size() < wanted) {
      NodeInfo hub = fit.stream().min(bestFirst).orElseThrow();
      fit.remove(hub);
      spared.or(shards.getOrDefault(hub.id(), none));
      zones.add(hub.zone());
      hubs.add(hub.id());
    }
    return hubs;
  }

  /** Whether a gateway has more hubs than it could connect to on its first searches. */
  public static boolean areMany(ClusterMap map) {
    return map.isSince07() && gateways(map).size() / LEAST_GATEWAYS_A_HUB > 4 * FEWEST;
  }

  public static boolean isGateway(ClusterMap map, NodeId id) {
    NodeInfo node = map.nodes().get(id);
    return node != null && node.roles().contains(Role.GATEWAY);
  }

  public static List<NodeInfo> gateways(ClusterMap map) {
    return map.nodes().values().stream().filter(at -> at.roles().contains(Role.GATEWAY)).toList();
  }

  /** The same on every node, whatever order it has them in. */
  static List<NodeId> inOrderOfTurns(List<NodeId> hubs) {
    return hubs.stream().sorted(Comparator.comparingInt(Hubs::lot)).toList();
  }

  /** Spreads hubs over zones and racks, which addresses tend to follow. */
  private static int lot(NodeId node) {
    return Hashing.murmur3_32_fixed().hashUnencodedChars(node.address() + " as hub").asInt();
  }
}
