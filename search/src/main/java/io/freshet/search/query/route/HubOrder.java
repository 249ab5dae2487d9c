package io.freshet.search.query.route;

import static java.util.Objects.requireNonNull;

import io.freshet.control.ClusterMap;
import io.freshet.control.NodeInfo;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The order in which one gateway tries the hubs. A new hub lacks its connections, its compiled code
 * and its word statistics. So when the map names other {@link Hubs}, each gateway stays with the
 * old ones that are left, and moves at a time of its own. On the loop only.
 */
final class HubOrder {
  /** By then the fault that changed the hubs has settled. */
  private static final Duration EARLIEST_MOVE = Duration.ofSeconds(3);

  private static final Duration LATEST_MOVE = Duration.ofSeconds(12);

  /** Old and new hubs both send batches during a move, for which a lost zone leaves no room. */
  private static final double MOST_AWAY_FOR_A_MOVE = 0.2;

  private final Loop loop;
  private final NodeId self;
  private final Consumer<Set<NodeId>> hubsInUse;
  private long mapVersion = Long.MIN_VALUE;

  /** By the newest map. */
  private List<NodeId> planned = List.of();

  /** By the map at the last move. */
  private List<NodeId> settled = List.of();

  private List<NodeId> hubs = List.of();
  private Set<NodeId> inUse = Set.of();

  private final Timetable timetable;
  private Loop.@Nullable Timer move;
  private long moveNanos;
  private @Nullable NodeId timekeeper;

  HubOrder(Loop loop, NodeId self, Consumer<Set<NodeId>> hubsInUse) {
    this.loop = loop;
    this.self = self;
    this.hubsInUse = hubsInUse;
    this.timetable = new Timetable(loop);
  }

  /** This gateway's own first. */
  List<NodeId> hubs() {
    return hubs;
  }

  /** Whether this gateway has moved to it. */
  boolean isInUse(NodeId hub) {
    return inUse.contains(hub);
  }

  /** The hub by whose clock this one counts its turns, if this is a hub and not the first. */
  @Nullable NodeId timekeeper() {
    return timekeeper;
  }

  Timetable timetable() {
    return timetable;
  }

  /** Says whether the map was new. */
  boolean follow(ClusterMap map) {
    if (map.version() <= mapVersion) {
      return false;
    }
    mapVersion = map.version();
    planned = plan(map);
    // The first few hubs of a starting cluster could not bear all searches, nor could the last few.
    if (settled.size() < planned.size() || 2 * staying(map).size() < planned.size()) {
      settled = planned;
    }
    arrange(map);
    scheduleMove(map);
    return true;
  }

  private void scheduleMove(ClusterMap map) {
    if (move != null) {
      move.cancel();
    }
    if (settled.equals(planned) || areManyAway(map)) {
      move = null;
      return;
    }
    if (move == null) {
      moveNanos =
          loop.nanoTime() + loop.random().nextLong(EARLIEST_MOVE.toNanos(), LATEST_MOVE.toNanos());
    }
    move =
        loop.schedule(
            Duration.ofNanos(moveNanos - loop.nanoTime()),
            () -> {
              move = null;
              settled = planned;
              arrange(map);
            });
  }

  private static boolean areManyAway(ClusterMap map) {
    List<NodeInfo> gateways = Hubs.gateways(map);
    long away = gateways.stream().filter(node -> !node.alive()).count();
    return away > MOST_AWAY_FOR_A_MOVE * gateways.size();
  }

  private void arrange(ClusterMap map) {
    List<NodeId> staying = staying(map);
    inUse = Set.copyOf(staying);
    hubsInUse.accept(inUse);
    // A hub that the map has dropped keeps its turn, since other gateways move later than it does.
    List<NodeId> peers = staying.contains(self) ? staying : planned;
    if (peers.contains(self)) {
      List<NodeId> turns = Hubs.inOrderOfTurns(peers);
      timetable.takeSeat(turns.indexOf(self), peers.size());
      timekeeper = turns.getFirst().equals(self) ? null : turns.getFirst();
    }
    hubs = Stream.concat(staying.stream(), planned.stream()).distinct().toList();
  }

  private List<NodeId> staying(ClusterMap map) {
    return settled.stream()
        .filter(hub ->
            planned.contains(hub)
                || (map.isReady(hub) && !requireNonNull(map.nodes().get(hub)).draining()))
        .toList();
  }

  private List<NodeId> plan(ClusterMap map) {
    // Each hub has gateways of every zone, so the loss of one leaves the hubs' loads even.
    List<NodeId> seats =
        Hubs.gateways(map).stream()
            .sorted(Comparator.comparing(NodeInfo::zone))
            .map(NodeInfo::id)
            .toList();
    int seat = Math.max(0, seats.indexOf(self));
    List<NodeId> left = new ArrayList<>(Hubs.of(map));
    List<NodeId> ordered = new ArrayList<>();
    if (left.remove(self)) {
      ordered.add(self);
    }
    // The gateways of one hub have different second choices, so that its loss is shared.
    for (int rest = seat; !left.isEmpty(); rest /= left.size() + 1) {
      ordered.add(left.remove(rest % left.size()));
    }
    return ordered;
  }
}
