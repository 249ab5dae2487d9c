package io.freshet.testbed.simulate;

import io.freshet.model.Fence;
import io.freshet.model.Row;
import io.freshet.search.query.ItemLookup;
import io.freshet.simulation.SimulatedNode;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One run: its parts, and the phases that every scenario shares. */
final class Simulation {
  /** A second, in every scenario. */
  static final double USUAL_SEARCHES = 10;

  private static final String SECOND = "second";
  private static final Duration HEALING_LIMIT = Duration.ofSeconds(90);
  private static final Duration POLL = Duration.ofMillis(200);

  final World world;
  final Referee referee;
  final Cluster cluster;
  final Health health;
  final Clients clients;
  final Nemesis nemesis;
  final Traffic traffic;
  final Viewers viewers;

  private final Trial trial;
  final Checker checker;
  final Operator operator;
  private final Channels channels;

  /** The run of the other checked collection, on the same machines; null if there is only one. */
  private final @Nullable Simulation beside;

  private final boolean isOfDefault;
  private boolean hasBooted;
  private final PassingCollection passing;

  /** The narrator hears each phase and fault, with its time. */
  Simulation(Trial trial, Consumer<String> narrator) {
    this(trial, narrator, null);
  }

  private Simulation(Trial trial, Consumer<String> narrator, @Nullable Simulation first) {
    this.trial = trial;
    isOfDefault = first == null;
    world = first == null ? new World(trial.seed(), trial.defences()) : first.world;
    referee = first == null ? new Referee(world, narrator) : first.referee;
    checker = new Checker(referee);
    cluster =
        first == null
            ? new Cluster(
                world, referee, checker, trial.scenario().shape(trial.nodes(), world.random()))
            : new Cluster(first.cluster, SECOND, checker);
    passing = first == null ? new PassingCollection(world, referee, cluster) : first.passing;
    health = new Health(world, cluster);
    clients = new Clients(world, referee, checker, cluster);
    operator = new Operator(cluster);
    nemesis = new Nemesis(world, referee, cluster, health, operator);
    channels = new Channels(world, referee, cluster, checker.parents);
    traffic = new Traffic(world, checker, cluster, clients, channels);
    viewers = new Viewers(world, referee, cluster);
    beside =
        first == null && trial.withCollections() ? new Simulation(trial, narrator, this) : first;
  }

  Report run() {
    return run(trial.scenario()::play);
  }

  /** With the scenario's cluster and the usual checks, but another script. */
  Report run(Consumer<Simulation> script) {
    Violation violation = null;
    try {
      referee.tell("starting " + cluster.shape());
      // Only the flooded index of default is made slow.
      boolean aimsBeside = trial.seed() % 2 == 0 && trial.scenario() != Scenario.FLOOD;
      script.accept(beside != null && aimsBeside ? beside : this);
      if (beside != null) {
        passing.stop();
        heal();
        beside.heal();
      }
      finish();
      if (beside != null) {
        beside.finish();
        await(passing::leftovers);
      }
    } catch (Violation broken) {
      violation = broken;
    } catch (RuntimeException | AssertionError crash) {
      violation = new Violation(Check.NODES_KEEP_RUNNING, "the run ended with " + crash, crash);
    }
    return new Report(
        trial,
        world.now(),
        world.steps(),
        clients.writes() + (beside == null ? 0 : beside.clients.writes()),
        clients.reads() + (beside == null ? 0 : beside.clients.reads()),
        referee.finishDigest(),
        violation);
  }

  private void finish() {
    checkFreshness(Duration.ofSeconds(1));
    traffic.stop();
    viewers.stop();
    checkConvergence();
  }

  /** Starts the nodes within a second of each other, and the traffic once the cluster is whole. */
  void boot() {
    bootQuietly();
    traffic.start();
    viewers.searchAt(USUAL_SEARCHES);
  }

  void bootQuietly() {
    for (SimulatedNode machine : cluster.machines()) {
      world.schedule(Duration.ofMillis(world.random().nextInt(1000)), () -> cluster.start(machine));
    }
    if (beside != null) {
      bootBeside(beside);
    }
    await(health::problem);
    referee.tell("the cluster is whole");
  }

  /** The collection that the scenario does not play with has its usual traffic throughout. */
  private void bootBeside(Simulation bystander) {
    Simulation first = isOfDefault ? this : bystander;
    Simulation second = isOfDefault ? bystander : this;
    await(first.health::problem);
    first.<Boolean>insist((done, failed) ->
        first.cluster.ask(
            cluster.anyMachine(),
            node ->
                node.control().admin().create(SECOND, Schema.CONFIGURATION).thenApply(_ -> true),
            done,
            failed));
    await(second.health::problem);
    second.hasBooted = true;
    bystander.traffic.start();
    bystander.viewers.searchAt(USUAL_SEARCHES);
    bystander.clients.expectFreshness(trial.scenario() == Scenario.FLOOD);
    passing.start();
  }

  /** Ends all faults, and waits until every copy is back. */
  void heal() {
    if (beside != null && !isOfDefault && !hasBooted) {
      beside.heal();
      return;
    }
    referee.tell("healing");
    nemesis.heal();
    await(this::mend);
    referee.tell("the cluster is whole");
  }

  private Optional<String> mend() {
    boolean asking = operator.isAsking();
    operator.mend();
    return health
        .problem()
        .or(() -> Optional.of("an operator's request is open").filter(_ -> asking));
  }

  /** For a while, holds every live write to the promised freshness. */
  void checkFreshness(Duration duration) {
    clients.expectFreshness(true);
    world.runFor(duration);
    clients.expectFreshness(false);
  }

  /** Runs until there is no problem left, which a healed cluster must reach. */
  void await(Supplier<Optional<String>> problem) {
    Duration deadline = world.now().plus(HEALING_LIMIT);
    for (Optional<String> left = problem.get(); left.isPresent(); left = problem.get()) {
      referee.require(
          world.now().compareTo(deadline) < 0,
          Check.CONVERGES,
          "after %d s, %s",
          HEALING_LIMIT.toSeconds(),
          left.get());
      referee.throwIfViolated();
      world.runFor(POLL);
    }
    referee.throwIfViolated();
  }

  private Fence heads() {
    return insist((done, failed) ->
        cluster.ask(cluster.anyMachine(), node -> node.staging().fence(), done, failed));
  }

  private void checkConvergence() {
    referee.tell("writes stop");
    world.runFor(Duration.ofSeconds(1));
    awaitClients();
    await(() -> payAllDebts() ? Optional.empty() : Optional.of("some groups are still owed"));
    Fence head = heads();
    // A split that was asked for earlier may still move a head, and replicas drop their old views.
    await(() ->
        mend().or(() -> health.replicaBehind(head).flatMap(_ -> health.replicaBehind(heads()))));
    this.<Fence>insist((done, failed) ->
        cluster.ask(
            cluster.anyMachine(),
            node -> node.queries().await(head, Clients.FRESHNESS),
            done,
            failed));
    await(() ->
        this.<List<String>>insist((done, failed) ->
                cluster.ask(
                    cluster.anyMachine(),
                    node -> node.control().admin().missingCopies(),
                    done,
                    failed))
            .stream()
            .findFirst());
    for (ItemHistory item : checker.items()) {
      Row row = this.<Row>insist((done, failed) -> clients.readStaging(item, done, failed));
      ItemLookup served =
          this.<ItemLookup>insist((done, failed) -> clients.query(item, done, failed));
      checker.settled(item, row, served.record());
      channels.checkSettled(item.id, row);
    }
    cluster.machines().forEach(cluster::checkHandlers);
    referee.throwIfViolated();
  }

  void awaitClients() {
    await(() ->
        clients.unfinished() == 0
            ? Optional.empty()
            : Optional.of(clients.unfinished() + " writes have no answer"));
  }

  /** Says whether there were none, and nothing was on its way that could make one. */
  private boolean payAllDebts() {
    boolean quiet = clients.unfinished() == 0;
    List<Boolean> hadNone = new ArrayList<>();
    int shards = cluster.shards();
    for (int shard = 0; shard < shards; shard++) {
      traffic.payDebts(shard, Schema.MODERATION, false, hadNone::add);
      traffic.payDebts(shard, Schema.TOKENS, false, hadNone::add);
      traffic.payDebts(shard, Schema.TOKENS, true, hadNone::add);
    }
    channels.askIfSettled(hadNone::add);
    world.runUntil(() -> hadNone.size() == 3 * shards + 1);
    return quiet && clients.unfinished() == 0 && !hadNone.contains(false);
  }

  /** Repeats a request until it is answered. */
  <T> T insist(BiConsumer<Consumer<T>, Runnable> request) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    new Runnable() {
      @Override
      public void run() {
        request.accept(answer::complete, () -> world.schedule(POLL, this));
      }
    }.run();
    referee.await(Check.CONVERGES, HEALING_LIMIT, answer::isDone, () -> "a read has no answer");
    return answer.join();
  }
}
