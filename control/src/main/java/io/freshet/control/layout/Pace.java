package io.freshet.control.layout;

import io.freshet.control.wire.Copies;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Bounds how many replicas of one kind are being copied at once. */
final class Pace {
  private static final int REPAIRS_A_NODE = 2;
  private static final int NODES_A_REBALANCING_MOVE = 8;

  private final Map<String, Integer> incoming = new HashMap<>();
  private final int repairsANode;
  private int rebalancesLeft;
  private boolean onlyForRoom;

  private Pace(int repairsANode, int rebalances) {
    this.repairsANode = repairsANode;
    this.rebalancesLeft = rebalances;
  }

  /** For duties that carry no data. */
  static Pace unlimited() {
    return new Pace(Integer.MAX_VALUE, Integer.MAX_VALUE);
  }

  /** Counts the moves under way. One whose target is dead takes no slot. */
  static Pace of(Layout layout, List<Copies> all) {
    Pace pace =
        new Pace(REPAIRS_A_NODE, Math.max(1, layout.members().size() / NODES_A_REBALANCING_MOVE));
    all.stream()
        .flatMap(copies -> copies.getJoiningList().stream())
        .filter(layout::isAlive)
        .forEach(pace::started);
    // A move lasts until the old copy has gone.
    pace.rebalancesLeft -=
        (int)
            all.stream()
                .filter(copies -> copies.getJoiningCount() == 0 && copies.getLeavingCount() > 0)
                .filter(copies -> copies.getWantedList().stream().allMatch(layout::isAlive))
                .count();
    // An empty node may be the replacement of one that is away, so no other copy may take it.
    pace.onlyForRoom =
        !all.stream().flatMap(copies -> copies.getWantedList().stream()).allMatch(layout::isAlive);
    return pace;
  }

  /** Takes a slot for a copy that restores redundancy or empties a node, if there is one. */
  boolean tryRepair(String target) {
    return incoming.getOrDefault(target, 0) < repairsANode && started(target);
  }

  /** Takes a slot for a copy that only evens things out, if there is one. */
  boolean tryRebalance(String target) {
    return mayMakeRoom() && !incoming.containsKey(target) && started(target);
  }

  void stopRebalancing() {
    rebalancesLeft = 0;
  }

  /** From now on a copy moves only off a node that is full. */
  void onlyMakeRoom() {
    onlyForRoom = true;
  }

  boolean mayRebalance() {
    return mayMakeRoom() && !onlyForRoom;
  }

  boolean mayMakeRoom() {
    return rebalancesLeft > 0;
  }

  private boolean started(String target) {
    incoming.merge(target, 1, Integer::sum);
    rebalancesLeft--;
    return true;
  }
}
