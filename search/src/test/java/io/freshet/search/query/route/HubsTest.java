package io.freshet.search.query.route;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.freshet.control.ClusterMap;
import io.freshet.control.NodeInfo;
import io.freshet.control.Placement;
import io.freshet.control.Role;
import io.freshet.control.Warmth;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** 180 nodes. Node n holds a copy of shard n / 3, and the first of each three leads it. */
class HubsTest {
  private static final int NODES = 180;
  private static final int HUBS = NODES / 6;

  private final Random random = new Random(1);
  private final World world = new World(1);
  private final Loop loop = world.node("all").environment().loop();
  private final List<NodeId> ids =
      IntStream.range(0, NODES).mapToObj(i -> new NodeId("n" + i + ":1")).toList();
  private final List<HubOrder> gateways =
      ids.stream().map(id -> new HubOrder(loop, id, _ -> {})).toList();
  private long version;

  @Test
  void hubsLeadNoShardShareNoneAndAreNotSlow() {
    List<Integer> hubs = hubs(node -> node < 30, _ -> false);
    assertThat(hubs).hasSize(HUBS).allMatch(node -> node >= 30 && node % 3 != 0);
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
        .containsAll(before.subList(1, HUBS));
  }

  @Test
  void aShardThatIsShortOfACopyBearsNoHub() {
    int shard = hubs(_ -> false, _ -> false).getFirst() / 3;
    assertThat(hubs(_ -> false, node -> node == 3 * shard)).noneMatch(node -> node / 3 == shard);
  }

  @Test
  void eachZoneHasAsManyHubs() {
    assertThat(
            hubs(_ -> false, _ -> false).stream()
                .collect(groupingBy(HubsTest::zone, counting()))
                .values())
        .containsExactly(10L, 10L, 10L);
  }

  @Test
  void gatewaysTurnToANewHubOneByOne() {
    Set<NodeId> before = follow(_ -> false);
    NodeId dead = before.iterator().next();
    assertThat(follow(node -> ids.get(node).equals(dead)))
        .hasSize(HUBS - 1)
        .isSubsetOf(before)
        .doesNotContain(dead);

    world.runFor(Duration.ofSeconds(7));
    assertThat(ownHubs().filter(hub -> !before.contains(hub))).hasSizeBetween(1, NODES / HUBS - 1);
    world.runFor(Duration.ofSeconds(5));
    assertThat(ownHubs().filter(hub -> !before.contains(hub)))
        .hasSizeBetween(NODES / HUBS - 2, NODES / HUBS + 1);
  }

  @Test
  void aLostZoneMakesNoNewHubs() {
    Set<NodeId> before = follow(_ -> false);
    follow(node -> zone(node) == 0);
    world.runFor(Duration.ofMinutes(1));
    assertThat(ownHubs().distinct()).hasSize(2 * HUBS / 3).isSubsetOf(before);
    assertThat(follow(_ -> false)).isEqualTo(before);
  }

  @Test
  void eachZonesGatewaysAreSpreadOverAllHubs() {
    follow(_ -> false);
    Multiset<NodeId> hubs = HashMultiset.create();
    IntStream.range(0, NODES)
        .filter(node -> zone(node) == 0)
        .forEach(node -> hubs.add(gateways.get(node).hubs().getFirst()));
    assertThat(hubs.entrySet())
        .extracting(Multiset.Entry::getCount)
        .hasSize(HUBS)
        .allMatch(count -> count <= 3);
  }

  /** Gives the hubs that are then in use. */
  private Set<NodeId> follow(IntPredicate dead) {
    ClusterMap map = map(_ -> false, dead);
    gateways.forEach(gateway -> gateway.follow(map));
    return new TreeSet<>(ownHubs().toList());
  }

  private Stream<NodeId> ownHubs() {
    return gateways.stream().map(gateway -> gateway.hubs().getFirst());
  }

  private List<Integer> hubs(IntPredicate slow, IntPredicate dead) {
    return Hubs.of(map(slow, dead)).stream().map(ids::indexOf).toList();
  }

  /** Each zone has a copy of every shard, and a third of the leaders. */
  private static int zone(int node) {
    return (node + node / 3) % 3;
  }

  /** Speeds are drawn anew each time. */
  private ClusterMap map(IntPredicate slow, IntPredicate dead) {
    SortedMap<NodeId, NodeInfo> nodes = new TreeMap<>();
    for (int i = 0; i < NODES; i++) {
      nodes.put(
          ids.get(i),
          new NodeInfo(
              ids.get(i),
              Set.of(Role.GATEWAY),
              "zone" + zone(i),
              "",
              !dead.test(i),
              false,
              random.nextInt(100, 200),
              slow.test(i),
              Warmth.READY,
              false));
    }
    List<Placement> shards =
        IntStream.range(0, NODES / 3)
            .mapToObj(shard -> {
              List<NodeId> holders = ids.subList(3 * shard, 3 * shard + 3);
              return new Placement(shard, shard << 27, holders, holders, holders);
            })
            .toList();
    return new ClusterMap(++version, "test", nodes, shards, null, new TreeMap<>());
  }
}
