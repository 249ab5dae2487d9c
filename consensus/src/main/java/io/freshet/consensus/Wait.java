package io.freshet.consensus;

import com.google.common.base.Joiner;
import io.freshet.consensus.wire.Envelope;
import io.freshet.runtime.NodeId;
import java.util.List;

/**
 * The peers that keep a node from running.
 *
 * @param disks those of them that run, but whose disks take no writes
 */
record Wait(List<NodeId> awaited, List<NodeId> disks) {
  /** What an operator can do about a disk that is full, fails or hangs. */
  static final String DISK_REMEDY = "free some room on it if it is full, and otherwise repair it";

  static Wait toldIn(Envelope envelope) {
    return new Wait(
        envelope.getAwaitedList().stream().map(NodeId::new).toList(),
        envelope.getAwaitedDisksList().stream().map(NodeId::new).toList());
  }

  void tellIn(Envelope.Builder envelope) {
    envelope
        .clearAwaited()
        .addAllAwaited(awaited.stream().map(NodeId::address).toList())
        .clearAwaitedDisks()
        .addAllAwaitedDisks(disks.stream().map(NodeId::address).toList());
  }

  boolean isOver() {
    return awaited.isEmpty();
  }

  String describe(NodeId waiting) {
    List<NodeId> absent = awaited.stream().filter(node -> !disks.contains(node)).toList();
    String remedy =
        absent.isEmpty()
            ? "the disk of %s takes no writes, so %s".formatted(names(disks), DISK_REMEDY)
            : "start " + names(absent);
    return ("node %s waits for %s, to be sure that its disk is no old copy: %s. If that cannot"
            + " be done and you know that the disk of %s is current, run `freshet vouch --disk-is-current`"
            + " with its --url")
        .formatted(waiting, names(awaited), remedy, waiting);
  }

  private static String names(List<NodeId> nodes) {
    return Joiner.on(" and ").join(nodes);
  }
}
