package io.freshet.assembly;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.assembly.wire.BuildQuestion;
import io.freshet.assembly.wire.BuildStanding;
import io.freshet.control.Admin;
import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.control.Placement;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Plan;
import io.freshet.model.config.Transition;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.staging.Staging;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes the configuration of a serving cluster. All that a rebuild needs to go on is in the
 * configuration and in the search replicas, so whichever node leads the control group moves it
 * along. Any thread may call; futures fail as those of {@link Admin} do.
 */
public final class Rebuilds {
  private static final Logger LOG = LoggerFactory.getLogger(Rebuilds.class);
  private static final Duration TICK = Duration.ofMillis(200);
  private static final Duration ASK_TIMEOUT = Duration.ofSeconds(1);

  /** Of a hundred busy shards, some are late for any one look, and would keep a cluster closed. */
  private static final int LOOKS_AT_A_SHARD = 3;

  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(300);

  /** For the queries that were on their way to the old index when their gateway switched. */
  private static final Duration GRACE = Duration.ofSeconds(1);

  private static final int SAMPLED_SHARDS = 4;
  private static final int SAMPLED_ROWS = 2000;

  /**
   * How far the second index is.
   *
   * @param share from 0 to 1
   * @param shardsReady how many shards could be switched
   * @param obstacle why it cannot be finished, if so
   */
  public record Standing(double share, int shardsReady, int shards, @Nullable String obstacle) {}

  private final Environment env;
  private final ClusterView cluster;
  private final Admin admin;
  private final Staging staging;
  private final Supplier<CompletableFuture<?>> moveCut;
  private Function<Configuration, CompletableFuture<Boolean>> maySwitch =
      _ -> completedFuture(true);
  private boolean advancing;

  /**
   * Call it on the loop.
   *
   * @param moveCut takes each shard's cut past every one that was read before the call
   */
  public Rebuilds(
      Environment env,
      ClusterView cluster,
      Admin admin,
      Staging staging,
      Supplier<CompletableFuture<?>> moveCut) {
    this.moveCut = moveCut;
    this.env = env;
    this.cluster = cluster;
    this.admin = admin;
    this.staging = staging;
    env.loop().repeat(TICK, this::tick);
  }

  /** Has a finished build wait for a further condition. Call it on the loop. */
  public void switchOnlyIf(Function<Configuration, CompletableFuture<Boolean>> condition) {
    maySwitch = condition;
  }

  /** What applying this text would do. It is refused if a sample of the stored values objects. */
  public CompletableFuture<Plan> plan(String yaml) {
    return admin.plan(yaml).thenCompose(this::sample);
  }

  /** Completes once every live node has the configuration, or has begun to build its index. */
  public CompletableFuture<Plan> apply(String yaml) {
    return plan(yaml).thenCompose(this::install);
  }

  /** As {@link #plan}, for the configuration that the present one replaced. */
  public CompletableFuture<Plan> planRollback() {
    return admin.planRollback().thenCompose(this::sample);
  }

  /** As {@link #apply}, for the configuration that the present one replaced. */
  public CompletableFuture<Plan> rollBack() {
    return planRollback().thenCompose(this::install);
  }

  /** How many of the items that are hidden now a plan would serve. */
  public CompletableFuture<Reveals.Count> reveals(Plan plan) {
    return Futures.onLoop(
        env.loop(),
        () ->
            Reveals.count(
                env.loop(),
                staging,
                plan.present(),
                plan.target(),
                shards().stream().map(Placement::shard).toList()));
  }

  /** Gives up the index that is being built, or else the next models. */
  public CompletableFuture<Void> cancel() {
    return admin
        .configuration()
        .thenCompose(present -> {
          if (present.building() == null && !present.nextModels().isEmpty()) {
            return admin.install(present.next(present.servedYaml()).next());
          }
          if (present.building() == null) {
            throw new InvalidInputException(
                "no index is being built; `freshet config rollback` undoes the last change");
          }
          return admin.install(Transition.abandon(present, "it was cancelled"));
        });
  }

  /** Asks the assemblers. A shard whose assembler does not answer counts as not begun. */
  public CompletableFuture<Standing> standing(long index) {
    return Futures.onLoop(
        env.loop(),
        () -> {
          List<CompletableFuture<BuildStanding>> shards =
              shards().stream().map(placement -> ask(placement, index)).toList();
          return Futures.all(shards).thenApply(Rebuilds::sum);
        });
  }

  private static Standing sum(List<BuildStanding> shards) {
    return new Standing(
        shards.stream().mapToDouble(BuildStanding::getShare).average().orElse(0),
        (int) shards.stream().filter(BuildStanding::getReady).count(),
        shards.size(),
        obstacleIn(shards));
  }

  private static @Nullable String obstacleIn(List<BuildStanding> shards) {
    List<String> misfits =
        shards.stream().flatMap(shard -> shard.getMisfitsList().stream()).toList();
    if (!misfits.isEmpty()) {
      return Misfits.describe(misfits);
    }
    return shards.stream()
        .flatMap(shard -> shard.getOutOfHeapList().stream())
        .findFirst()
        .map(node ->
            node
                + " has too little heap or disk for the new index beside the present one. Give the search nodes more, or add machines")
        .orElse(null);
  }

  /** Why a build was given up, without the ids and values that may follow the reason. */
  public static String withoutExamples(String why) {
    return why.split(": ", 2)[0];
  }

  /** The shards whose cut is not known to be held by a second search replica. */
  public CompletableFuture<List<Integer>> shardsOnOneCopy() {
    return shardsThatFail(BuildStanding::getHasTwoCopies);
  }

  /** Those of them that are so large that a restore may have built them once. */
  public CompletableFuture<List<Integer>> largeShardsOnOneCopy() {
    return requireNonNull(cluster.map()).isSince07()
        ? shardsThatFail(shard -> shard.getHasTwoCopies() || shard.getIsSmall())
        : completedFuture(List.of());
  }

  private CompletableFuture<List<Integer>> shardsThatFail(Predicate<BuildStanding> test) {
    ClusterMap map = requireNonNull(cluster.map());
    long index = requireNonNull(map.configuration()).index();
    return Futures.all(
            map.shards().stream()
                .map(shard -> passes(shard, index, test, LOOKS_AT_A_SHARD))
                .toList())
        .thenApply(passed ->
            IntStream.range(0, passed.size())
                .filter(place -> !passed.get(place))
                .mapToObj(place -> map.shards().get(place).shard())
                .toList());
  }

  private CompletableFuture<Boolean> passes(
      Placement shard, long index, Predicate<BuildStanding> test, int looks) {
    return ask(shard, index)
        .thenApply(test::test)
        .thenCompose(passed ->
            passed || looks == 1
                ? completedFuture(passed)
                : Futures.delay(env.loop(), BETWEEN_LOOKS)
                    .thenCompose(_ -> passes(shard, index, test, looks - 1)));
  }

  private CompletableFuture<BuildStanding> ask(Placement placement, long index) {
    BuildQuestion question =
        BuildQuestion.newBuilder().setShard(placement.shard()).setIndex(index).build();
    BuildStanding unknown = BuildStanding.getDefaultInstance();
    return Futures.all(
            placement.assemblers().stream()
                .filter(requireNonNull(cluster.map())::isAlive)
                .map(node ->
                    env.rpc()
                        .call(node, Assemblers.STANDING, question, ASK_TIMEOUT)
                        .exceptionally(_ -> unknown))
                .toList())
        .thenApply(answers ->
            answers.stream()
                .max(Comparator.comparingLong(BuildStanding::getNoticed))
                .orElse(unknown));
  }

  /** As {@link #apply}, for a plan that was made already. */
  public CompletableFuture<Plan> install(Plan plan) {
    return admin.install(plan.next()).thenApply(_ -> plan);
  }

  /**
   * A build refuses the writes that its index could not take, so a change that plainly cannot work
   * must not begin. The build itself looks at every value.
   */
  private CompletableFuture<Plan> sample(Plan plan) {
    Configuration target = plan.next().building();
    if (target == null || target.indexing().reshaped().isEmpty()) {
      return completedFuture(plan);
    }
    return Futures.all(
            shards().stream()
                .limit(SAMPLED_SHARDS)
                .map(placement -> staging.scan(placement.shard(), 0, null, SAMPLED_ROWS))
                .toList())
        .thenApply(pages -> {
          Misfits misfits = new Misfits(plan.next(), target);
          pages.forEach(page -> page.items().forEach(item -> misfits.check(item.id(), item.row())));
          if (!misfits.examples().isEmpty()) {
            throw new InvalidInputException(
                "nothing was applied, because " + Misfits.describe(misfits.examples()));
          }
          return plan;
        });
  }

  private void tick() {
    ClusterMap map = cluster.map();
    Configuration present = map == null ? null : map.configuration();
    if (advancing
        || present == null
        || (present.transition().second() == null && !hasValuesInReason(present))
        || !env.self().equals(admin.status().leader())) {
      return;
    }
    advancing = true;
    Futures.guard(
        env.loop(),
        advance(present)
            .handle((_, failure) -> {
              advancing = false;
              // Invalid means that an operator or another leader came first.
              if (failure != null && !(Futures.cause(failure) instanceof InvalidInputException)) {
                throw new CompletionException(failure);
              }
              return true;
            }));
  }

  private static boolean hasValuesInReason(Configuration present) {
    String why = present.transition().abandoned();
    return !why.isEmpty() && !StoredReason.withoutValues(why).equals(why);
  }

  private CompletableFuture<Void> advance(Configuration present) {
    if (present.transition().second() == null) {
      return admin.install(
          Transition.abandon(
              present, StoredReason.withoutValues(present.transition().abandoned())));
    }
    Configuration target = present.building();
    return target != null ? finishBuild(present, target) : retire(present);
  }

  private CompletableFuture<Void> finishBuild(Configuration present, Configuration target) {
    if (present.transition().unconfirmed()) {
      return admin.install(
          Transition.abandon(present, "it loosens a rule that hides items, which now needs --yes"));
    }
    return standing(target.index())
        .thenCompose(standing -> {
          String why = standing.obstacle();
          if (why != null) {
            LOG.warn("index {} is given up: {}", target.index(), withoutExamples(why));
            return admin.install(Transition.abandon(present, StoredReason.withoutValues(why)));
          }
          if (standing.shardsReady() < standing.shards()) {
            return CompletableFuture.allOf();
          }
          return areLinksBuilt(present, target)
              .thenComposeAsync(
                  built -> built ? mayStillSwitch(present, target) : completedFuture(false),
                  env.loop())
              .thenCompose(may -> may ? switchOver(present, target) : CompletableFuture.allOf());
        });
  }

  /** While the condition is looked at, the new index may fall behind. */
  private CompletableFuture<Boolean> mayStillSwitch(Configuration present, Configuration target) {
    CompletableFuture<Boolean> answer = maySwitch.apply(present);
    return answer.isDone()
        ? answer
        : answer.thenCompose(may ->
            standing(target.index())
                .thenApply(
                    now -> may && now.obstacle() == null && now.shardsReady() == now.shards()));
  }

  /** A linked group that is added or brought back is served only once every item has it. */
  private CompletableFuture<Boolean> areLinksBuilt(Configuration present, Configuration target) {
    boolean addsLinks =
        target.groups().stream()
            .anyMatch(group -> group.link() != null && present.group(group.id()) == null);
    return Futures.all(
            shards().stream()
                .filter(_ -> addsLinks)
                .map(placement -> staging.areLinksBuilt(placement.shard(), target.index()))
                .toList())
        .thenApply(shards -> !shards.contains(false));
  }

  private CompletableFuture<Void> switchOver(Configuration present, Configuration target) {
    LOG.info("index {} is built, and queries switch to it", target.index());
    return admin.install(Transition.switchOver(present));
  }

  /**
   * Installing what is there already waits until every live node has it. The new index's answers
   * are provisional until the old one is gone, and by then the cut is past all that the old one's
   * were not.
   */
  private CompletableFuture<Void> retire(Configuration present) {
    return admin
        .install(present)
        .thenCompose(_ -> Futures.delay(env.loop(), GRACE))
        .thenCompose(_ -> moveCut.get())
        .thenCompose(_ -> admin.install(Transition.retire(present)));
  }

  private List<Placement> shards() {
    ClusterMap map = cluster.map();
    return map == null ? List.of() : map.shards();
  }
}
