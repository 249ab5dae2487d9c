package io.freshet.staging.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.control.ClusterMap;
import io.freshet.control.NodeInfo;
import io.freshet.control.Placement;
import io.freshet.control.Warmth;
import io.freshet.runtime.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class BuilderChoiceTest {
  @Test
  void eachColumnOfAFleetBuildsOnItsFastestMachineUnlessThatLeadsAndAnotherIsNearlyAsFast() {
    assertThat(
            builders(
                List.of("012", "345", "678"), 3600, 3000, 1500, 3600, 3000, 3400, 1500, 3000, 2000))
        .isEqualTo("057");
  }

  @Test
  void aLoneColumnsLeaderMustBeFarFaster() {
    assertThat(builders(List.of("012"), 3600, 3000, 1500)).isEqualTo("1");
    assertThat(builders(List.of("012"), 3600, 2500, 1500)).isEqualTo("0");
  }

  @Test
  void machinesThatShareThreeShardsBuildOneEach() {
    List<String> shards = List.of("012", "120", "201");
    assertThat(builders(shards, 3331, 2544, 2522)).isEqualTo("012");
    assertThat(builders(shards, 0, 0, 0)).isEqualTo("012");
  }

  /** A node is a digit, and a shard is its nodes with the leader first. */
  private static String builders(List<String> shards, int... speeds) {
    SortedMap<NodeId, NodeInfo> nodes = new TreeMap<>();
    for (int speed : speeds) {
      NodeId id = new NodeId("" + nodes.size());
      nodes.put(
          id, new NodeInfo(id, Set.of(), "", "", true, false, speed, false, Warmth.READY, false));
    }
    List<Placement> placements = new ArrayList<>();
    for (String shard : shards) {
      List<NodeId> on = shard.chars().mapToObj(Character::toString).map(NodeId::new).toList();
      placements.add(new Placement(placements.size(), placements.size(), on, on, on));
    }
    ClusterMap map = new ClusterMap(1, "", nodes, placements, null, new TreeMap<>());
    return placements.stream()
        .map(placement -> BuilderChoice.of(placement.shard(), map).address())
        .collect(Collectors.joining());
  }
}
