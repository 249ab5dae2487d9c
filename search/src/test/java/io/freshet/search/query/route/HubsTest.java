package io.freshet.search.query.route;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.control.ClusterMap;
import io.freshet.control.NodeInfo;
import io.freshet.control.Placement;
import io.freshet.control.Role;
import io.freshet.control.Warmth;
import io.freshet.runtime.NodeId;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** 96 nodes. Node n holds a copy of shard n / 3, and the first of each three leads it. */
class HubsTest {
  private static final int NODES = 96;

  private final Random random = new Random(1);

  @Test
  void hubsLeadNoShardShareNoneAndAreNotSlow() {
    List<Integer> hubs = hubs(node -> node < 30, _ -> false);
    assertThat(hubs).hasSize(6).allMatch(node -> node >= 30 && node % 3 != 0);
    assertThat(hubs.stream().map(node -> node / 3)).doesNotHaveDuplicates();
  }

  @Test
  void noHubMovesWhenSpeedsChange() {
    assertThat(hubs(_ -> false, _ -> false)).isEqualTo(hubs(_ -> false, _ -> false));
  }

  @Test
  void aDeadHubIsReplacedAndTheOthersStay() {
    List<Integer> before = hubs(_ -> false, _ -> false);
    assertThat(hubs(_ -> false, before.getFirst()::equals))
        .doesNotContain(before.getFirst())
        .containsAll(before.subList(1, 6));
  }

  /** Speeds are drawn anew each time. */
  private List<Integer> hubs(IntPredicate slow, IntPredicate dead) {
    List<NodeId> ids = IntStream.range(0, NODES).mapToObj(i -> new NodeId("n" + i + ":1")).toList();
    SortedMap<NodeId, NodeInfo> nodes = new TreeMap<>();
    for (int i = 0; i < NODES; i++) {
      nodes.put(
          ids.get(i),
          new NodeInfo(
              ids.get(i),
              Set.of(Role.GATEWAY),
              "",
              "",
              !dead.test(i),
              false,
              random.nextInt(100, 200),
              slow.test(i),
              Warmth.READY));
    }
    List<Placement> shards =
        IntStream.range(0, NODES / 3)
            .mapToObj(shard -> {
              List<NodeId> holders = ids.subList(3 * shard, 3 * shard + 3);
              return new Placement(shard, shard << 27, holders, holders, holders);
            })
            .toList();
    return Hubs.of(new ClusterMap(1, "test", nodes, shards, null, new TreeMap<>())).stream()
        .map(ids::indexOf)
        .toList();
  }
}
