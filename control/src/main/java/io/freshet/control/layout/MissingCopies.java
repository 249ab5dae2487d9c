package io.freshet.control.layout;

import io.freshet.control.CollectionId;
import io.freshet.control.Role;
import io.freshet.control.wire.GroupMembers;
import io.freshet.control.wire.Heartbeat;
import io.freshet.control.wire.Member;
import io.freshet.control.wire.Shard;
import io.freshet.control.wire.Split;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Names the copies that are placed on live nodes, but cannot do their work yet, after the reasons
 * that the nodes give.
 */
public final class MissingCopies {
  private static final int MAX_LINES = 50;

  private MissingCopies() {}

  /**
   * A staging copy counts only if both its node and its leader say that it votes. The leader takes
   * a moment to notice an emptied disk, and a copy that replays the log sees old memberships.
   *
   * @param heartbeats the last one of each live node
   * @param controllers the members of the control group
   */
  public static List<String> of(
      Layout layout, Map<String, Heartbeat> heartbeats, GroupMembers controllers) {
    List<String> missing = new ArrayList<>();
    new TreeMap<>(heartbeats).values().forEach(beat -> missing.addAll(beat.getProblemsList()));
    layout.members().keySet().stream()
        .filter(node -> layout.isAlive(node) && !layout.isReady(node))
        .forEach(node -> missing.add("node " + node + " is still warming up"));
    layout.members().values().stream()
        .filter(member -> !member.getAlive() && member.getDraining())
        .map(Member::getAddress)
        .filter(node -> !layout.dutiesOf(node).isEmpty())
        .forEach(node -> missing.add("node " + node + " is down, and its drain has not ended"));
    for (String node : layout.controllers().getWantedList()) {
      if (layout.isAlive(node) && !keepsUp(node, controllers)) {
        missing.add("the control group's copy on " + node + " has not caught up");
      }
    }
    List<String> unheard =
        layout.members().keySet().stream()
            .filter(node -> layout.isAlive(node) && !heartbeats.containsKey(node))
            .toList();
    unheard.forEach(node -> missing.add("the control leader has not heard from node " + node));
    // Only heartbeats tell of copies, so a new leader would otherwise name every one.
    if (unheard.isEmpty()) {
      for (CollectionId id : layout.collectionIds()) {
        ofShards(layout.of(id), Beats.of(id, heartbeats))
            .forEach(line -> missing.add(id.about(line)));
      }
    }
    return missing.stream().distinct().limit(MAX_LINES).toList();
  }

  private static List<String> ofShards(Layout layout, Map<String, Heartbeat> heartbeats) {
    Map<Integer, GroupMembers> led = new HashMap<>();
    new TreeMap<>(heartbeats).values().forEach(beat -> led.putAll(beat.getLedMap()));
    List<String> missing = new ArrayList<>();
    Capacity capacity = new Capacity(layout.shards(), heartbeats);
    for (Shard shard : layout.shards()) {
      int number = shard.getNumber();
      if (shard.hasSplit()
          && shard.getSplit().getStageValue() < Split.Stage.STAGE_TAKING_OVER_VALUE) {
        continue; // Its parent still holds everything.
      }
      if (lacksRoom(
          layout,
          Role.STAGING,
          shard.getStaging().getWantedList(),
          capacity.fit(Capacity.Kind.STAGING, shard))) {
        missing.add("no node has room for shard " + number + "'s staging copy; add a node");
      }
      if (lacksRoom(
          layout,
          Role.SEARCH,
          FurtherCopies.required(shard),
          capacity.fit(Capacity.Kind.SEARCH, shard))) {
        missing.add("no node has room for shard " + number + "'s search copy; add a node");
      }
      if (shard.getAssemblersList().stream().noneMatch(layout::isAlive)) {
        missing.add("shard " + number + " has no live assembler");
      }
      GroupMembers members = led.getOrDefault(number, GroupMembers.getDefaultInstance());
      for (String node : shard.getStaging().getWantedList()) {
        if (layout.isAlive(node)
            && !(keepsUp(node, members)
                && last(heartbeats, node).getStagingReadyList().contains(number))) {
          missing.add("shard " + number + "'s staging copy on " + node + " has not caught up");
        }
      }
      for (String node : FurtherCopies.required(shard)) {
        if (layout.isReady(node)
            && !layout.configuration().isEmpty()
            && !last(heartbeats, node).getSearchReadyList().contains(number)) {
          missing.add("shard " + number + "'s search copy on " + node + " has not caught up");
        }
      }
    }
    return missing;
  }

  private static boolean keepsUp(String node, GroupMembers members) {
    return members.getVotersList().contains(node) && !members.getLaggingList().contains(node);
  }

  /** Whether a copy needs a node, and each that could take it is too full. */
  private static boolean lacksRoom(Layout layout, Role role, List<String> nodes, Capacity.Fit fit) {
    int wanted =
        role == Role.STAGING
            ? layout.policy().getStagingCopies()
            : layout.policy().getSearchCopies();
    if (nodes.size() >= wanted
        && nodes.stream().allMatch(node -> layout.isAlive(node) && !layout.isDrained(node))) {
      return false;
    }
    List<String> others =
        layout.candidates(role).stream()
            .map(Member::getAddress)
            .filter(node -> !nodes.contains(node))
            .toList();
    return !others.isEmpty()
        && others.stream().allMatch(node -> fit.taking(node) > Spread.fullestFor(layout, nodes));
  }

  private static Heartbeat last(Map<String, Heartbeat> heartbeats, String node) {
    return heartbeats.getOrDefault(node, Heartbeat.getDefaultInstance());
  }
}
