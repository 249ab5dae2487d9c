package io.freshet.testbed.simulate;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fence;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Restoring;
import io.freshet.search.query.ItemLookup;
import io.freshet.search.replica.SearchReplicas;
import io.freshet.simulation.SimulatedNode;
import io.freshet.simulation.World;
import io.freshet.staging.Origin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * A load into three simulated nodes. A viewer checks all along that no item which it has seen goes
 * away, and the checker that equal sequences give equal views.
 */
abstract class SimulatedLoad {
  static final int ITEMS_A_BATCH = 20;
  static final Duration BETWEEN_BATCHES = Duration.ofMillis(100);

  Simulation simulation = new Simulation(new Trial(Scenario.SNAPSHOT, 3, 1), _ -> {});
  World world = simulation.world;
  Cluster cluster = simulation.cluster;
  Origin origin = Origin.bulk("load");
  boolean loads = true;
  int loaded;
  int seen;

  /** How many records all indexes have been given, and how often one has started from files. */
  final LongAdder records = new LongAdder();

  final LongAdder installs = new LongAdder();
  final LongAdder relays = new LongAdder();

  /** The memory that an index says it takes. */
  long bytesARecord;

  void use(Trial trial) {
    simulation = new Simulation(trial, _ -> {});
    world = simulation.world;
    cluster = simulation.cluster;
  }

  void askForShards(int shards) {
    simulation.await(() -> {
      if (simulation.operator.shardsWanted() >= shards) {
        return Optional.empty();
      }
      if (!simulation.operator.isAsking()) {
        simulation.operator.request(admin -> admin.splitInto(shards));
      }
      return Optional.of("the request for shards is open");
    });
  }

  void enter(Restoring step) {
    simulation.<Boolean>insist((done, failed) ->
        cluster.ask(
            cluster.anyMachine(),
            node ->
                node.control()
                    .admin()
                    .configuration()
                    .thenCompose(present -> node.control().admin().install(present.restoring(step)))
                    .thenApply(_ -> true),
            done,
            failed));
  }

  List<Integer> shardsOnOneCopy() {
    return simulation.<List<Integer>>insist((done, failed) ->
        cluster.ask(cluster.anyMachine(), node -> node.rebuilds().shardsOnOneCopy(), done, failed));
  }

  long cut() {
    return world
        .await(requireNonNull(cluster.nodeOn(cluster.anyMachine())).control().cuts().read())
        .sequence(0);
  }

  void assertTwoCopiesHoldTheCutFor(Duration time) {
    for (long look = time.dividedBy(BETWEEN_BATCHES); look > 0; look--) {
      world.runFor(BETWEEN_BATCHES);
      long cut = cut();
      assertThat(cluster.machines())
          .filteredOn(machine -> hasReached(machine, cut))
          .hasSizeGreaterThan(1);
    }
  }

  boolean hasReached(SimulatedNode machine, long cut) {
    SearchReplicas replicas = (SearchReplicas) requireNonNull(cluster.nodeOn(machine)).views();
    var view = replicas.acquireNewest(0, configuration().index(), cut);
    if (view != null) {
      view.release();
    }
    return view != null;
  }

  List<SimulatedNode> followers() {
    List<SimulatedNode> others = new ArrayList<>(cluster.machines());
    others.remove(simulation.health.shardLeader(0).orElseThrow());
    return others;
  }

  void beginTheLoad() {
    beginTheLoad(Restoring.NO);
  }

  void beginTheLoad(Restoring step) {
    cluster.wrapIndexes((plain, env) ->
        new CopyableIndexes(
            plain, env, new CopyableIndexes.Meter(records, installs, relays, bytesARecord)));
    simulation.bootQuietly();
    world.runFor(Duration.ofSeconds(3));
    if (step != Restoring.NO) {
      enter(step);
    }
    loadNext();
    lookNext();
    simulation.await(() -> Optional.of("few items are served").filter(_ -> seen < 2000));
  }

  void endTheLoad() {
    loads = false;
    simulation.await(() -> copiesBehind().stream().findAny());
    world.runFor(Duration.ofSeconds(10));
    Fence head =
        simulation.<Fence>insist((done, failed) ->
            cluster.ask(cluster.anyMachine(), node -> node.staging().fence(), done, failed));
    simulation.await(() -> simulation.health.replicaBehind(head));
    for (SimulatedNode machine : cluster.machines()) {
      BitSet held = new BitSet();
      head.sequences()
          .forEach((shard, sequence) -> {
            var view =
                requireNonNull(
                    requireNonNull(cluster.nodeOn(machine))
                        .views()
                        .acquire(shard, configuration().index(), sequence));
            IntStream.range(0, loaded)
                .filter(item -> view.get(id(item)) != null)
                .forEach(held::set);
            view.release();
          });
      assertThat(held.cardinality()).isEqualTo(loaded);
    }
    cluster.machines().forEach(cluster::checkHandlers);
    simulation.referee.throwIfViolated();
  }

  void loadNext() {
    if (loads) {
      write(
          origin,
          IntStream.range(loaded, loaded + ITEMS_A_BATCH).mapToObj(item -> put(item, 1)).toList(),
          () -> {
            loaded += ITEMS_A_BATCH;
            world.schedule(BETWEEN_BATCHES, this::loadNext);
          });
    }
  }

  void write(Origin origin, List<Change> changes, Runnable done) {
    Runnable again = () -> world.schedule(BETWEEN_BATCHES, () -> write(origin, changes, done));
    if (cluster.map() == null) {
      again.run();
      return;
    }
    Configuration configuration = configuration();
    cluster.ask(
        cluster.anyMachine(),
        node -> node.staging().write(configuration, origin, changes),
        results ->
            (results.stream().allMatch(result -> isSaved(result.outcome())) ? done : again).run(),
        again);
  }

  static boolean isSaved(Outcome outcome) {
    return List.of(Outcome.APPLIED, Outcome.DUPLICATE, Outcome.SUPERSEDED).contains(outcome);
  }

  /** Items are loaded in their order, so one that shows vouches for all before it. */
  void lookNext() {
    world.schedule(BETWEEN_BATCHES, this::lookNext);
    int item = world.random().nextBoolean() ? seen : Math.max(0, loaded - 5 * ITEMS_A_BATCH);
    boolean mustShow = item <= seen && seen > 0;
    cluster.ask(
        cluster.anyMachine(),
        node -> node.queries().inspect(id(item)),
        found -> {
          simulation.referee.require(
              found.record() != null || !mustShow,
              Check.READS_NEVER_GO_BACKWARDS,
              "item %d went away",
              item);
          seen = found.record() != null ? Math.max(seen, item) : seen;
        },
        () -> {});
  }

  Version servedVersion(int item) {
    ItemLookup found =
        simulation.<ItemLookup>insist((done, failed) ->
            cluster.ask(
                cluster.anyMachine(), node -> node.queries().inspect(id(item)), done, failed));
    return requireNonNull(requireNonNull(found.record()).row().cell(Schema.CATALOG).version());
  }

  List<String> copiesBehind() {
    return simulation.<List<String>>insist((done, failed) ->
        cluster.ask(
            cluster.anyMachine(), node -> node.control().admin().missingCopies(), done, failed));
  }

  SimulatedNode follower() {
    SimulatedNode follower = followers().getFirst();
    cluster.avoid(follower);
    return follower;
  }

  Configuration configuration() {
    return requireNonNull(requireNonNull(cluster.map()).configuration());
  }

  static Change put(int item, long number) {
    Version version = Version.of(number);
    return new Change.Put(
        id(item), Schema.CATALOG, version, Schema.value(id(item), Schema.CATALOG, version, false));
  }

  static ItemId id(int item) {
    return ItemId.of("loaded" + item);
  }
}
