package io.freshet.control;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.freshet.control.wire.Reply;
import io.freshet.runtime.Futures;
import io.freshet.runtime.NodeId;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The control plane of a fleet that is too large for the leader to talk to every node. */
class DeputiesTest {
  private final Map<NodeId, Set<NodeId>> peers = new HashMap<>();
  private final Set<String> deputies = new TreeSet<>();
  private final Set<String> accused = new TreeSet<>();
  private TestCluster cluster;
  private World world;

  private void start(long seed, int size) {
    cluster = TestCluster.unstarted(seed, size, ClusterSettings.of(size).withShards(4));
    world = cluster.world;
    world
        .network()
        .observe(message -> {
          if (message.header().name().startsWith("control.")) {
            peers.computeIfAbsent(message.from(), _ -> new HashSet<>()).add(message.to());
            peers.computeIfAbsent(message.to(), _ -> new HashSet<>()).add(message.from());
          }
          if (message.body() instanceof Reply reply && reply.hasLeader()) {
            deputies.add(message.from().address());
          }
        });
    IntStream.range(0, size).forEach(cluster::add);
    cluster.settle();
  }

  private static int zoneOf(String name) {
    return Integer.parseInt(name.substring(1)) % 3;
  }

  private int mostPeers() {
    return peers.values().stream().mapToInt(Set::size).max().orElseThrow();
  }

  private void watchAccusations() {
    for (String name : cluster.running()) {
      cluster
          .control(name)
          .view()
          .watch(map ->
              map.nodes().values().stream()
                  .filter(node -> !node.alive())
                  .forEach(node -> accused.add(node.id().address())));
    }
  }

  private boolean allKnowDead(List<String> dead) {
    return cluster.running().stream()
        .filter(name -> !dead.contains(name))
        .map(name -> cluster.control(name).view().map())
        .allMatch(map -> dead.stream().map(NodeId::new).noneMatch(map::isAlive));
  }

  @Test
  void everyNodesSampleReachesTheLeaderOnItsHeartbeats() {
    start(1, 80);
    Map<String, String> heard = new HashMap<>();
    cluster
        .control(cluster.controlLeader())
        .samples()
        .deliverTo((node, sample) -> heard.put(node, sample.toStringUtf8()));
    for (String name : cluster.running()) {
      cluster.control(name).samples().send(name, ByteString.copyFromUtf8(name));
    }
    world.runFor(Duration.ofSeconds(1));
    assertThat(deputies).isNotEmpty();
    assertThat(heard).hasSize(80).allSatisfy((node, sample) -> assertThat(sample).isEqualTo(node));

    heard.clear();
    world.runFor(Duration.ofSeconds(1));
    assertThat(heard).as("a sample that has arrived is not sent again").isEmpty();
  }

  @Test
  void noNodeMeetsTheWholeFleetAndNoneKeepsTalkingToMuchOfIt() {
    start(1, 400);
    assertThat(mostPeers()).as("a seed meets its third").isLessThan(220);

    peers.clear();
    deputies.clear();
    world.runFor(Duration.ofSeconds(5));
    assertThat(deputies.stream().collect(groupingBy(DeputiesTest::zoneOf, counting())).values())
        .containsExactlyInAnyOrder(7L, 7L, 6L);
    assertThat(mostPeers()).isLessThan(40);
    assertThat(cluster.running())
        .allMatch(name ->
            cluster
                .control(name)
                .admin()
                .status()
                .leader()
                .address()
                .equals(cluster.controlLeader()));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aThirdIsLostWithTheLeaderAndNoOtherNodeIsAccused(long seed) {
    start(seed, 150);
    int zone = zoneOf(cluster.controlLeader());
    List<String> lost =
        IntStream.range(0, 150).filter(i -> i % 3 == zone).mapToObj(i -> "n" + i).toList();
    watchAccusations();

    // Frozen, so that no closed connection tells anyone.
    lost.forEach(name -> world.node(name).pause());
    world.runFor(Duration.ofSeconds(6));

    assertThat(allKnowDead(lost)).isTrue();
    cluster.settle();
    assertThat(accused).hasSameElementsAs(lost);
    cluster.assertReplicasMatchPlacement();
  }

  /** A node's requests stop once it has gone for 1.5 s without a read of the API keys. */
  @ParameterizedTest
  @CsvSource({"1, 150", "2, 150", "13, 384"})
  void noReadWaitsLongForAZoneThatIsLostWithTheLeader(long seed, int size) {
    start(seed, size);
    int zone = zoneOf(cluster.controlLeader());
    List<String> left = new ArrayList<>();
    for (int i = 0; i < size; i++) {
      if (i % 3 == zone) {
        world.node("n" + i).pause();
      } else {
        left.add("n" + i);
      }
    }

    List<CompletableFuture<?>> reads = new ArrayList<>();
    for (int tenth = 0; tenth < 15; tenth++) {
      if (tenth % 3 == 0) {
        left.forEach(name -> reads.add(cluster.control(name).metadata().get("key")));
      }
      world.runFor(Duration.ofMillis(100));
    }

    assertThat(reads.stream().filter(read -> read.state() != Future.State.SUCCESS).count())
        .isZero();
  }

  @Test
  void theNodesOfADeputyThatIsCutOffFromTheLeaderStayAlive() {
    start(1, 60);
    String deputy = deputies.iterator().next();
    watchAccusations();

    world
        .network()
        .partition(List.of(new NodeId(deputy)), List.of(new NodeId(cluster.controlLeader())));
    world.runFor(Duration.ofSeconds(40));

    assertThat(accused).isSubsetOf(deputy);
    assertThat(cluster.running())
        .filteredOn(name -> !name.equals(deputy))
        .allMatch(name -> cluster.control(name).admin().status().problem() == null);
  }

  @Test
  void aFleetThatRestartsWholeComesBackToItsDeputies() {
    start(1, 100);
    List<String> all = cluster.running();
    all.forEach(name -> world.node(name).crash());
    for (String name : all) {
      cluster.restart(name);
      world.runFor(Duration.ofMillis(100));
    }
    cluster.settle();
    world.runFor(Duration.ofSeconds(20));

    peers.clear();
    world.runFor(Duration.ofSeconds(5));
    assertThat(cluster.map().nodes().values()).hasSize(100).allMatch(NodeInfo::alive);
    assertThat(mostPeers()).isLessThan(25);
  }

  @Test
  void aSharedReadSeesEveryWriteThatEndedBeforeItBegan() {
    start(1, 100);
    AtomicInteger replies = new AtomicInteger();
    world
        .network()
        .observe(message -> {
          if (message.from().address().equals(cluster.controlLeader())
              && message.body() instanceof Reply reply
              && reply.getValuesCount() > 0) {
            replies.incrementAndGet();
          }
        });
    for (int round = 0; round < 5; round++) {
      ByteString value = ByteString.copyFromUtf8("value " + round);
      world.await(cluster.control("n50").metadata().put("key", value));
      replies.set(0);

      assertThat(
              world.await(
                  Futures.all(
                      cluster.running().stream()
                          .map(name -> cluster.control(name).metadata().get("key"))
                          .toList())))
          .allMatch(entry -> entry.orElseThrow().value().equals(value));
      // Each of ten deputies reads twice for its nodes and once for itself. Three nodes go direct.
      assertThat(replies).hasValueLessThanOrEqualTo(33);
    }
  }
}
