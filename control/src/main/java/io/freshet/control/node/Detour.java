package io.freshet.control.node;

import io.freshet.control.layout.Layout;
import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The way round a cut link to the control leader. While the leader leaves this node's heartbeats
 * unanswered, they also go to another node, and once that answers for the leader, so do all calls.
 */
final class Detour {
  /** Short enough that the leader has a heartbeat before it takes this node for dead. */
  private static final long PATIENCE_NANOS = Duration.ofMillis(400).toNanos();

  private static final int MOST_TRIED = 5;

  private final Environment env;
  private final LocalLayout local;
  private final List<NodeId> seeds;
  private @Nullable Long unansweredSinceNanos;
  private @Nullable NodeId asked;
  private @Nullable NodeId via;
  private boolean proven;
  private int turn;

  Detour(Environment env, LocalLayout local, List<NodeId> seeds) {
    this.env = env;
    this.local = local;
    this.seeds = seeds;
  }

  /** A heartbeat is going straight to the leader. */
  void asked(NodeId leader) {
    asked = leader;
    if (unansweredSinceNanos == null) {
      unansweredSinceNanos = env.loop().nanoTime();
    }
  }

  /** Any reply of the node that was taken for the leader shows that its link is whole. */
  void heardFrom(NodeId node) {
    if (node.equals(asked)) {
      end();
    }
  }

  /** The usual way has brought an answer. */
  void end() {
    unansweredSinceNanos = null;
    via = null;
    proven = false;
  }

  boolean isNeeded() {
    return unansweredSinceNanos != null
        && env.loop().nanoTime() - unansweredSinceNanos >= PATIENCE_NANOS;
  }

  /** The node that should get this heartbeat too, if any. */
  @Nullable NodeId toTry(@Nullable NodeId leader) {
    if (via == null && isNeeded()) {
      Layout layout = local.latest();
      // Members of the control group come first, since they are the first to know who leads.
      Stream<String> members =
          Stream.concat(
              Layout.holders(layout.controllers()).stream(), layout.members().keySet().stream());
      List<NodeId> others =
          (layout.exists() ? members.filter(layout::isAlive).map(NodeId::new) : seeds.stream())
              .filter(node -> !node.equals(env.self()) && !node.equals(leader))
              .distinct()
              .limit(MOST_TRIED)
              .toList();
      via = others.isEmpty() ? null : others.get(Math.floorMod(turn, others.size()));
    }
    return via;
  }

  /** The node that answers for the leader, if calls should go there. */
  @Nullable NodeId inUse() {
    return proven ? via : null;
  }

  /** Notes an answer by way of a node, and says whether calls begin to go there. */
  boolean answered(NodeId node) {
    boolean begins = node.equals(via) && !proven;
    proven |= begins;
    return begins;
  }

  void failed(NodeId node) {
    if (node.equals(via)) {
      via = null;
      proven = false;
      turn++;
    }
  }
}
