package io.freshet.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.freshet.consensus.Consensus;
import io.freshet.consensus.Replica;
import io.freshet.control.wire.LedShard;
import io.freshet.model.Fence;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.UnavailableException;
import io.freshet.runtime.Workers;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Simulated nodes that run the real control and consensus code, over stand-in shards. */
final class TestCluster {
  static final Duration GRACE = Duration.ofSeconds(10);
  private static final Duration SEARCH_CATCH_UP = Duration.ofMillis(700);

  record Node(NodeSettings settings, Control control, ShardReplicas<Tally, Long> shards) {}

  final World world;
  final SortedMap<String, Node> nodes = new TreeMap<>();

  /** The shards whose heads cannot be read. */
  final Set<Integer> leaderless = new HashSet<>();

  /** What some nodes are left of their cores. */
  final Map<String, Double> cpuShares = new HashMap<>();

  /** By node and name, the latest of each collection other than {@code default}. */
  final Table<String, String, Control> collections = HashBasedTable.create();

  final Table<String, String, ShardReplicas<Tally, Long>> shardsOfCollections =
      HashBasedTable.create();

  boolean networked;

  private final ClusterSettings settings;
  private final List<NodeId> seeds;
  private final Map<String, Consensus> consensuses = new HashMap<>();
  private Fence heads = Fence.NONE;

  TestCluster(World world, ClusterSettings settings, String... seeds) {
    this.world = world;
    this.settings = settings.withReplaceAfter(GRACE);
    this.seeds = Stream.of(seeds).map(NodeId::new).toList();
  }

  /**
   * Nodes n0, n1, ... with every role, in three zones and with a shard each, once they have
   * settled.
   */
  static TestCluster of(long seed, int size) {
    TestCluster cluster = unstarted(seed, size, ClusterSettings.of(size).withShards(size));
    IntStream.range(0, size).forEach(cluster::add);
    cluster.settle();
    return cluster;
  }

  static TestCluster unstarted(long seed, int size, ClusterSettings settings) {
    String[] seeds =
        IntStream.range(0, Math.min(3, size)).mapToObj(i -> "n" + i).toArray(String[]::new);
    return new TestCluster(new World(seed), settings, seeds);
  }

  void add(int number) {
    add("n" + number, "zone" + number % 3, EnumSet.allOf(Role.class));
  }

  void add(String name, String zone, Set<Role> roles) {
    start(
        name,
        new NodeSettings(roles, zone, "http://" + name, seeds, networked),
        world.node(name).environment());
  }

  void restart(String name) {
    start(name, nodes.get(name).settings(), world.node(name).restart());
  }

  void wipeAndRestart(String name) {
    world.node(name).crash();
    world.node(name).disk().wipe();
    restart(name);
  }

  private void start(String name, NodeSettings node, Environment given) {
    Environment env = withCpuShare(name, given);
    Consensus consensus = new Consensus(env);
    consensuses.put(name, consensus);
    Control control = new Control(env, consensus, node, settings, TestCluster::validate);
    control.recoverCutFrom(shard -> {
      if (leaderless.contains(shard)) {
        return CompletableFuture.failedFuture(new UnavailableException("it has no leader"));
      }
      long now = heads.sequence(shard);
      return Futures.delay(env.loop(), Duration.ofMillis(5)).thenApply(_ -> now);
    });
    ShardReplicas<Tally, Long> shards = control.hostShards((_, store) -> new Tally(store));
    shards.describeBy(tally -> LedShard.newBuilder().setHead(tally.count()));
    nodes.put(name, new Node(node, control, shards));
    reportSearchReplicas(control, env);
    control.startCollectionsBy(other -> {
      ShardReplicas<Tally, Long> its = other.hostShards((_, store) -> new Tally(store));
      its.describeBy(tally -> LedShard.newBuilder().setHead(tally.count()));
      shardsOfCollections.put(name, other.collection().name(), its);
      reportSearchReplicas(other, env);
      collections.put(name, other.collection().name(), other);
    });
  }

  private static void reportSearchReplicas(Control control, Environment env) {
    control
        .view()
        .watch(map ->
            map.shards().stream()
                .filter(shard -> shard.search().contains(env.self()))
                .forEach(shard ->
                    env.loop()
                        .schedule(
                            SEARCH_CATCH_UP, () -> control.searchReady(shard.shard(), true))));
  }

  private Environment withCpuShare(String name, Environment env) {
    Workers workers =
        Reflection.newProxy(
            Workers.class,
            (_, method, arguments) ->
                method.getName().equals("cpuShare")
                    ? cpuShares.getOrDefault(name, 1.0)
                    : method.invoke(env.workers(), arguments));
    return new Environment(
        env.loop(),
        workers,
        env.rpc(),
        env.disk(),
        env.memory(),
        env.meters(),
        env.defences(),
        env.level());
  }

  private static void validate(Configuration configuration) {
    if (configuration.sources().containsKey("bad")) {
      throw new InvalidInputException("the source is bad");
    }
  }

  /** Stands in for a change that staging has committed, and gives its sequence. */
  long commit(int shard) {
    heads = heads.merge(Fence.of(shard, heads.sequence(shard) + 1));
    return heads.sequence(shard);
  }

  Fence heads() {
    return heads;
  }

  Control control(String name) {
    return nodes.get(name).control();
  }

  List<String> running() {
    return nodes.keySet().stream()
        .filter(name -> world.node(name).isUp() && !world.node(name).isPaused())
        .toList();
  }

  /** The control of the first running node. */
  Control any() {
    return control(running().getFirst());
  }

  ClusterMap map() {
    return any().view().map();
  }

  String controlLeader() {
    return any().admin().status().leader().address();
  }

  /** Runs until the running nodes agree on a map that has stood still, with nothing moving. */
  void settle() {
    long version = -1;
    for (int tries = 0; tries < 40; tries++) {
      world.runFor(Duration.ofSeconds(7));
      long before = version;
      version = map() == null ? -1 : map().version();
      if (version > 0 && version == before && isAtRest(version)) {
        return;
      }
    }
    throw new AssertionError("not settled: " + any().admin().status() + " " + map());
  }

  private boolean isAtRest(long version) {
    return running().stream()
        .map(this::control)
        .allMatch(control ->
            control.view().map() != null
                && control.view().map().version() == version
                && control.admin().status().moving() == 0
                && control.admin().status().problem() == null);
  }

  /** The running replica that leads a shard, or null. */
  Replica<Tally, Long> leaderOf(int shard) {
    return running().stream()
        .map(name -> nodes.get(name).shards().local().get(shard))
        .filter(replica -> replica != null && replica.isLeader())
        .findFirst()
        .orElse(null);
  }

  /** The running node that leads a Raft group, or null. */
  String leaderOfGroup(String group) {
    return running().stream()
        .filter(name ->
            Optional.ofNullable(consensuses.get(name).openGroups().get(group))
                .filter(Replica::isLeader)
                .isPresent())
        .findFirst()
        .orElse(null);
  }

  /** Adds an entry to each shard, and gives each shard's count of entries. */
  List<Long> writeToEachShard() {
    return IntStream.range(0, map().shards().size())
        .mapToObj(shard -> {
          world.runUntil(() -> leaderOf(shard) != null);
          return world.await(leaderOf(shard).propose(ByteString.copyFromUtf8("entry")));
        })
        .toList();
  }

  /** Checks that exactly the placed nodes hold and vote in each shard, and the first one leads. */
  void assertReplicasMatchPlacement() {
    for (Placement placement : map().shards()) {
      Replica<Tally, Long> leader = leaderOf(placement.shard());
      assertThat(leader.leader()).isEqualTo(placement.staging().getFirst());
      assertThat(leader.members().voters()).hasSameElementsAs(placement.staging());
      assertThat(running())
          .filteredOn(name -> nodes.get(name).shards().local().containsKey(placement.shard()))
          .map(NodeId::new)
          .hasSameElementsAs(placement.staging());
    }
  }
}
