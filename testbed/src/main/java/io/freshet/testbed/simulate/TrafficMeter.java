package io.freshet.testbed.simulate;

import io.freshet.runtime.NodeId;
import io.freshet.simulation.Network;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Counts the messages that nodes send and receive, by method and by node. */
final class TrafficMeter {
  private static final class Load {
    long messages;
    long bytes;
  }

  private final World world;
  private final Map<String, Map<NodeId, Load>> loads = new TreeMap<>();
  private final Map<NodeId, Set<NodeId>> peers = new HashMap<>();
  private Duration since = Duration.ZERO;

  TrafficMeter(World world) {
    this.world = world;
    world
        .network()
        .observe(message -> {
          count(message.from(), message.to(), message);
          count(message.to(), message.from(), message);
        });
  }

  void reset() {
    loads.clear();
    peers.clear();
    since = world.now();
  }

  /** Rates a second since the last reset, for the mean node and for the busiest. */
  String table() {
    double seconds = world.now().minus(since).toNanos() / 1e9;
    int nodes = Math.max(1, peers.size());
    StringBuilder table =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                "    %-26s %12s %12s %12s %12s%n",
                "method",
                "mean msg/s",
                "mean B/s",
                "most msg/s",
                "most B/s"));
    loads.forEach((method, byNode) -> {
      LongSummaryStatistics messages =
          byNode.values().stream().mapToLong(load -> load.messages).summaryStatistics();
      LongSummaryStatistics bytes =
          byNode.values().stream().mapToLong(load -> load.bytes).summaryStatistics();
      table.append(
          String.format(
              Locale.ROOT,
              "    %-26s %12.1f %12.0f %12.0f %12.0f%n",
              method,
              messages.getSum() / seconds / nodes,
              bytes.getSum() / seconds / nodes,
              messages.getMax() / seconds,
              bytes.getMax() / seconds));
    });
    LongSummaryStatistics counts = peers.values().stream().mapToLong(Set::size).summaryStatistics();
    return table
        .append(
            String.format(
                Locale.ROOT,
                "    peers of a node: mean %.1f, most %d",
                counts.getAverage(),
                counts.getMax()))
        .toString();
  }

  private void count(NodeId node, NodeId peer, Network.Message message) {
    Load load =
        loads
            .computeIfAbsent(message.header().name(), _ -> new HashMap<>())
            .computeIfAbsent(node, _ -> new Load());
    load.messages++;
    load.bytes += message.bytes();
    peers.computeIfAbsent(node, _ -> new HashSet<>()).add(peer);
  }
}
