package io.freshet.control.node;

import com.google.common.hash.Hashing;
import io.freshet.control.group.Deputies;
import io.freshet.control.layout.Layout;
import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which deputy this node speaks to. Each node ranks them in an order of its own, so they share the
 * fleet evenly, and share the nodes of one that fails.
 */
final class DeputyChoice {
  private static final long DOUBT_NANOS = Duration.ofSeconds(20).toNanos();

  private static final int SPARES = 3;

  private final Environment env;
  private final LocalLayout local;
  private final Map<NodeId, Long> doubtedUntil = new HashMap<>();
  private List<NodeId> ranked = List.of();
  private long rankedVersion;
  private long directUntil;
  private boolean searching;
  private @Nullable NodeId proven;

  /** Until then the deputy that ended a search goes before those that rank higher. */
  private long provenLeadsUntil;

  DeputyChoice(Environment env, LocalLayout local) {
    this.env = env;
    this.local = local;
    directUntil = env.loop().nanoTime();
    provenLeadsUntil = directUntil;
  }

  /** Null if this node speaks to the leader itself. */
  @Nullable NodeId deputy() {
    long now = env.loop().nanoTime();
    if (now - directUntil < 0 || Deputies.goesDirect(local.latest(), env.self().address())) {
      return null;
    }
    doubtedUntil.values().removeIf(until -> now - until >= 0);
    return now - provenLeadsUntil < 0 && undoubted().anyMatch(node -> node.equals(proven))
        ? proven
        : undoubted().findFirst().orElse(null);
  }

  /**
   * The deputies to try beside the chosen one, until it answers. After a failure those are several,
   * and of other zones, since many may have failed together and trying them in turn would outlast
   * the leader's patience. After a mere change of choice it is the last that answered.
   */
  List<NodeId> spares() {
    NodeId chosen = deputy();
    if (chosen == null) {
      return List.of();
    }
    if (searching) {
      return undoubted()
          .filter(node -> !node.equals(chosen))
          .sorted(Comparator.comparing(node -> zoneOf(node).equals(zoneOf(chosen))))
          .limit(SPARES)
          .toList();
    }
    return proven == null || proven.equals(chosen) ? List.of() : List.of(proven);
  }

  private String zoneOf(NodeId node) {
    return local.latest().member(node.address()).getZone();
  }

  private Stream<NodeId> undoubted() {
    return ranked().stream().filter(node -> !doubtedUntil.containsKey(node));
  }

  /** A search ends with the first that answers, since the chosen one may be lost too. */
  void answered(NodeId node) {
    if (searching && deputy() != null && undoubted().anyMatch(node::equals)) {
      provenLeadsUntil = env.loop().nanoTime() + DOUBT_NANOS;
      searching = false;
      proven = node;
    } else if (node.equals(deputy())) {
      proven = node;
    }
  }

  /** Whether this node knows of deputies, and wants the leader all the same. */
  boolean wantsLeader() {
    return deputy() == null && !ranked().isEmpty();
  }

  /** Passes a node over for a while, and says whether it was this node's deputy. */
  boolean doubt(NodeId node) {
    boolean chosen = node.equals(deputy());
    searching |= chosen;
    if (deputy() != null && ranked().contains(node)) {
      doubtedUntil.putIfAbsent(node, env.loop().nanoTime() + DOUBT_NANOS);
    }
    return chosen;
  }

  /** The leader does not hear this node through its deputy. */
  void goDirectForAWhile() {
    if (deputy() != null) {
      directUntil = env.loop().nanoTime() + DOUBT_NANOS;
    }
  }

  List<NodeId> ranked() {
    Layout layout = local.latest();
    if (layout.version() != rankedVersion) {
      rankedVersion = layout.version();
      ranked =
          Layout.nodeIds(Deputies.of(layout)).stream()
              .sorted(Comparator.comparingInt(this::rank))
              .toList();
    }
    return ranked;
  }

  private int rank(NodeId deputy) {
    return Hashing.murmur3_32_fixed()
        .hashString(env.self().address() + " " + deputy.address(), StandardCharsets.UTF_8)
        .asInt();
  }
}
