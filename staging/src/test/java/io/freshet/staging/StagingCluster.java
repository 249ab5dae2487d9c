package io.freshet.staging;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.consensus.Consensus;
import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterSettings;
import io.freshet.control.Control;
import io.freshet.control.NodeSettings;
import io.freshet.control.Role;
import io.freshet.control.node.ShardHost;
import io.freshet.control.node.WatermarkExchange;
import io.freshet.model.Change;
import io.freshet.model.Fence;
import io.freshet.model.ItemId;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Transition;
import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;
import io.freshet.simulation.SimulatedNode;
import io.freshet.simulation.World;
import io.freshet.staging.shard.Shard;
import io.freshet.staging.wire.Noticed;
import io.freshet.staging.wire.Released;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Three simulated staging nodes, with a stand-in assembler that releases whatever it is told of.
 */
final class StagingCluster {
  private static final List<NodeId> NODES =
      Stream.of("a:1", "b:1", "c:1").map(NodeId::new).toList();

  final World world;

  private final Configuration first;
  private final Control[] controls = new Control[NODES.size()];
  private final Consensus[] consensus = new Consensus[NODES.size()];
  private final StagingService[] services = new StagingService[NODES.size()];

  /** Whether the stand-in assembler keeps up. */
  boolean releases = true;

  /** How long it takes over a release, which paces bulk work. */
  Duration releaseTime = Duration.ZERO;

  /** If set, it says how far each notice is released. */
  @Nullable ToLongFunction<Noticed> index;

  StagingCluster(long seed, String yaml) {
    this(seed, yaml, 256 << 20);
  }

  StagingCluster(long seed, String yaml, long heapBytes) {
    world = new World(seed);
    first = Configuration.parse(yaml);
    for (int node = 0; node < NODES.size(); node++) {
      node(node).setHeapBytes(heapBytes);
      start(node, node(node).restart());
    }
    world.runUntil(() ->
        Arrays.stream(controls)
            .map(control -> control.view().map())
            .allMatch(map -> map != null && map.configuration() != null));
  }

  private void start(int node, Environment env) {
    Consensus groups = new Consensus(env);
    Control control =
        new Control(
            env,
            groups,
            new NodeSettings(EnumSet.allOf(Role.class), "", "", NODES),
            ClusterSettings.of(NODES.size()).withConfiguration(first),
            _ -> {});
    controls[node] = control;
    services[node] = new StagingService(env, control.view(), control::hostShards);
    control.recoverCutFrom(services[node]::head);
    consensus[node] = groups;
    control
        .view()
        .watch(map -> map.placements().forEach(shard -> control.searchReady(shard.shard(), true)));
    env.rpc()
        .listen(
            StagingMethods.NOTICED,
            (leader, notices) -> {
              Released cut =
                  Released.newBuilder()
                      .setShard(notices.getShard())
                      .setIsIndexing(index != null || releases)
                      .setSequence(
                          index != null
                              ? index.applyAsLong(notices)
                              : releases ? notices.getSequence() : 0)
                      .build();
              Runnable answer = () -> env.rpc().send(leader, StagingMethods.RELEASED, cut);
              if (releaseTime.isZero()) {
                answer.run();
              } else {
                env.loop().schedule(releaseTime, answer);
              }
            });
  }

  /** Node 0 is the client's, and never crashes. */
  Staging staging() {
    return services[0].client();
  }

  /** From now on, each shard's index serves so many changes in each 100 ms. */
  void indexAt(int changes) {
    long[] indexed = new long[map().shards().size()];
    long[] steps = new long[indexed.length];
    Arrays.setAll(indexed, shard -> releases ? machine(shard).sequence() : 0);
    Arrays.fill(steps, world.now().toMillis() / 100);
    index =
        notice -> {
          int shard = notice.getShard();
          long step = world.now().toMillis() / 100;
          indexed[shard] =
              Math.min(notice.getSequence(), indexed[shard] + (step - steps[shard]) * changes);
          steps[shard] = step;
          return indexed[shard];
        };
  }

  /** How far behind a reply of node 0 would say that the shards may be. */
  Duration provenLag() {
    WatermarkExchange watermarks = controls[0].watermarks();
    return Duration.ofMillis(watermarks.now() - watermarks.known().oldestShard());
  }

  Duration provenLagOf(int shard) {
    WatermarkExchange watermarks = controls[0].watermarks();
    return Duration.ofMillis(watermarks.now() - watermarks.known().ofShard(shard));
  }

  StagingService service(int node) {
    return services[node];
  }

  ClusterMap map() {
    return requireNonNull(controls[0].view().map());
  }

  Configuration configuration() {
    return requireNonNull(map().configuration());
  }

  void apply(String yaml) {
    world.await(controls[0].admin().apply(yaml));
  }

  /** Takes a change that needs a second index through its build, its switch and its end. */
  void rebuild(String yaml) {
    beginRebuild(yaml);
    finishRebuild();
  }

  void beginRebuild(String yaml) {
    install(configuration().next(yaml).next());
  }

  void finishRebuild() {
    long index = requireNonNull(configuration().building()).index();
    for (int shard = 0; shard < map().shards().size(); shard++) {
      int number = shard;
      eventually(
          () -> world.await(staging().areLinksBuilt(number, index).exceptionally(_ -> false)));
    }
    install(Transition.switchOver(configuration()));
    install(Transition.retire(configuration()));
  }

  void install(Configuration next) {
    eventually(() -> {
      world.await(controls[0].admin().install(next).handle((_, _) -> true));
      return configuration().version() == next.version();
    });
    eventually(() ->
        map().shards().stream()
            .map(shard ->
                staging().status(shard.shard()).thenApply(Staging.ShardStatus::configuration))
            .allMatch(version -> world.await(version.exceptionally(_ -> 0L)) == next.version()));
  }

  /** Asks again and again, for a minute at most. The condition may itself let time pass. */
  void eventually(BooleanSupplier condition) {
    Duration limit = world.now().plusMinutes(1);
    while (!condition.getAsBoolean()) {
      assertThat(world.now()).as("the time at which a condition is still false").isLessThan(limit);
      world.runFor(Duration.ofMillis(20));
    }
  }

  /** Every item of every shard. */
  List<Staging.Item> items() {
    List<Staging.Item> items = new ArrayList<>();
    for (int shard = 0; shard < map().shards().size(); shard++) {
      ItemId from = null;
      do {
        Staging.Page page = world.await(staging().scan(shard, 0, from, 100_000));
        items.addAll(page.items());
        from = page.next();
      } while (from != null);
    }
    return items;
  }

  Fence settle(Fence token) {
    return world.await(staging().settle(token, Duration.ofSeconds(20)));
  }

  void requestShards(int shards) {
    world.await(controls[0].admin().splitInto(shards));
  }

  /** Returns once the parents have dropped what they handed over. */
  void splitInto(int shards) {
    requestShards(shards);
    world.runUntil(() -> isSplitInto(shards));
  }

  boolean isSplitInto(int shards) {
    return map().shards().size() == shards
        && IntStream.range(0, 3)
            .allMatch(shard ->
                machine(shard).splits().handovers() == map().sharding().splitsOf(shard)
                    && !machine(shard).splits().lineage().hasLeftoverItems());
  }

  /** Node 0's replica. */
  Shard machine(int shard) {
    String group = ShardHost.groupName(map().clusterId(), shard, 0);
    return (Shard) requireNonNull(requireNonNull(consensus[0].openGroups().get(group)).machine());
  }

  /** Leaves no replica anything to replay. */
  void syncStores() {
    for (Consensus node : consensus) {
      for (var replica : List.copyOf(node.openGroups().values())) {
        if (replica.machine() instanceof Shard shard) {
          world.await(shard.writeBack());
          shard.store().sync();
        }
      }
    }
  }

  int leaderOf(int shard) {
    return NODES.indexOf(world.await(staging().status(shard)).leader());
  }

  SimulatedNode node(int node) {
    return world.node(NODES.get(node));
  }

  /** Makes every node find its cores nearly all busy. */
  void runShortOfCpu() {
    NODES.forEach(id -> world.node(id).runShortOfCpu());
    world.runFor(Duration.ofSeconds(2));
  }

  void crashAndRestart(int node) {
    SimulatedNode crashed = world.node(NODES.get(node));
    crashed.crash();
    world.runFor(Duration.ofSeconds(2));
    start(node, crashed.restart());
  }

  /** Resends until every change is applied or has lost for good, and gives the merged token. */
  Fence write(List<? extends Change> changes) {
    return write(Origin.live("test"), changes);
  }

  Fence write(Origin origin, List<? extends Change> changes) {
    List<WriteResult> results;
    do {
      results = world.await(staging().write(configuration(), origin, changes));
    } while (results.stream().anyMatch(result -> result.outcome().asksForResend()));
    assertThat(results).noneMatch(result -> result.outcome().isFailure());
    return results.stream().map(WriteResult::token).reduce(Fence.NONE, Fence::merge);
  }
}
