package io.freshet.staging.room;

import io.freshet.runtime.NodeId;
import io.freshet.staging.wire.RoomReport;
import java.util.HashMap;
import java.util.Map;

/** One report of a node, and how many of its slots each shard has filled since. */
final class Grant {
  final NodeId node;
  final RoomReport report;
  final long atNanos;
  private final Map<Integer, Long> filled = new HashMap<>();

  Grant(NodeId node, RoomReport report, long atNanos) {
    this.node = node;
    this.report = report;
    this.atNanos = atNanos;
  }

  /** Whether the node's index of the shard holds all that it should. */
  boolean isMeasured(int shard) {
    return !report.getIsOpening() && !report.getShardsBehindList().contains(shard);
  }

  long left(int shard) {
    return report.getSlots() - filled.getOrDefault(shard, 0L);
  }

  void fill(int shard, long slots) {
    filled.merge(shard, slots, Long::sum);
  }
}
