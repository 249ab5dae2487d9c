package io.freshet.assembly;

import static java.util.Objects.requireNonNull;

import io.freshet.assembly.wire.BuildStanding;
import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.StepTimer;
import io.freshet.search.replica.wire.Generation;
import io.freshet.search.replica.wire.Publication;
import io.freshet.staging.StagingMethods;
import io.freshet.staging.tick.Cadence;
import io.freshet.staging.tick.CommitTick;
import io.freshet.staging.wire.FetchReply;
import io.freshet.staging.wire.Noticed;
import io.freshet.staging.wire.Released;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Assembles one shard. The replicas that are in step all get the same generations, so they open the
 * same views and any of them can serve the cut. A generation follows its commit at once, and its
 * release follows the replicas' answers. The next one closes when the last is settled: under load
 * generations grow, and their fixed costs are shared by more changes.
 */
final class ShardAssembler {
  private static final int MAX_UNRELEASED_GENERATIONS = 16;

  /** So many changes share a generation's fixed costs well, and take long to fetch and to send. */
  private static final int CHANGES_WORTH_SENDING_AHEAD = 16_384;

  /** Without notices for this long, it stops as soon as it sees another assembler's work. */
  private static final Duration SILENCE = Duration.ofMillis(600);

  private static final Duration LONGEST_SILENCE = Duration.ofMinutes(1);

  /** A leader that hears nothing for four times as long turns to another assembler. */
  private static final Duration ANSWER_PERIOD = Duration.ofMillis(200);

  private final Environment env;
  private final ClusterView cluster;
  private final LongFunction<CompletableFuture<Long>> releases;
  private final int shard;
  private final GenerationSource source;
  private final List<IndexLinks> indexes = new ArrayList<>();
  private final Deque<Long> unreleased = new ArrayDeque<>();
  private final BuildPace pace = new BuildPace();
  private final GenerationPace generations;
  private final StepTimer assembleTimes;
  private final StepTimer indexTimes;
  private final StepTimer releaseTimes;
  private NodeId leader;
  private long noticed;
  private long noticedAtNanos;

  /** When the first change that is in no generation yet was noticed. */
  private long unassembledSinceNanos;

  private long publishedAtNanos;

  /** Where the next shared generation starts. */
  private long front;

  /** Where the last one started. */
  private long frontBefore;

  /** The last front that enough replicas have applied, and when the wait for the rest ends. */
  private long applied = -1;

  private long appliedAtNanos;
  private long settledAtNanos;
  private long cut;
  private long waitingSinceNanos;
  private boolean fetching;
  private boolean fetchFailed;
  private boolean releasing;
  private long releasingSinceNanos;
  private boolean releasesFail;
  private long indexed;
  private long toldAtNanos;
  private long wakeAtNanos;
  private Loop.@Nullable Timer wake;
  private boolean hasStraggler;
  private boolean loads;
  private boolean fills;
  private boolean stopped;

  /**
   * @param releases raises the shard's cut, as {@link io.freshet.control.Cuts#release} does
   */
  ShardAssembler(
      Environment env,
      ClusterView cluster,
      LongFunction<CompletableFuture<Long>> releases,
      NodeId leader,
      Noticed first) {
    this.env = env;
    this.cluster = cluster;
    this.releases = releases;
    this.shard = first.getShard();
    this.leader = leader;
    this.source = new GenerationSource(env, cluster, shard, leader);
    this.front = first.getSequence();
    this.toldAtNanos = env.loop().nanoTime();
    this.generations = new GenerationPace(env.loop().nanoTime());
    this.unassembledSinceNanos = toldAtNanos;
    this.publishedAtNanos = toldAtNanos;
    this.assembleTimes = StepTimer.ofChanges(env, "assemble");
    this.indexTimes = StepTimer.ofChanges(env, "index");
    this.releaseTimes = StepTimer.ofChanges(env, "release");
    followPlacement();
  }

  void notice(NodeId from, Noticed notices) {
    noticedAtNanos = env.loop().nanoTime();
    if (noticed <= cut) {
      waitingSinceNanos = noticedAtNanos;
    }
    if (noticed <= front) {
      unassembledSinceNanos = noticedAtNanos;
    }
    if (notices.getSequence() >= noticed) {
      boolean repeated = notices.getSequence() == noticed || !from.equals(leader);
      noticed = notices.getSequence();
      leader = from;
      source.prefer(from);
      loads = notices.getLoads();
      fills = notices.getFills();
      if (notices.getHurry()) {
        generations.hurry();
      }
      if (repeated || noticedAtNanos - toldAtNanos >= ANSWER_PERIOD.toNanos()) {
        tellLeader();
      }
    }
    step();
  }

  /**
   * Keeps things moving when no notice or reply comes. Returns false once it has stopped for good.
   */
  boolean tick() {
    long silence = env.loop().nanoTime() - noticedAtNanos;
    long ownWork = Math.max(noticed, source.highestFetched());
    stopped =
        silence > LONGEST_SILENCE.toNanos()
            || (silence > SILENCE.toNanos()
                && links().anyMatch(link -> link.hasApplied(ownWork + 1)));
    pace.tick(cutWaitedNanos());
    followPlacement();
    source.giveUpOnSilentReplicas();
    step();
    if (hasStraggler && !stopped) {
      tellLeader();
    }
    return !stopped;
  }

  /** How far an index that is being built has come, if this is the shard's present assembler. */
  BuildStanding standing(long number) {
    boolean current = env.loop().nanoTime() - noticedAtNanos < SILENCE.toNanos();
    return indexes.stream()
        .filter(index -> current && index.index == number)
        .map(index -> index.standing(front, cut).setNoticed(noticed).build())
        .findAny()
        .orElse(BuildStanding.getDefaultInstance());
  }

  private void followPlacement() {
    ClusterMap map = requireNonNull(cluster.map());
    Configuration configuration = requireNonNull(map.configuration());
    indexes.removeIf(index -> configuration.ofIndex(index.index) == null);
    for (Configuration wanted : configuration.indexes()) {
      if (indexes.stream().noneMatch(index -> index.index == wanted.index())) {
        indexes.add(new IndexLinks(env, cluster, source, shard, wanted.index()));
      }
    }
    for (IndexLinks index : indexes) {
      index.follow(map.placement(shard).search(), node -> link(index, node));
    }
  }

  private ReplicaLink link(IndexLinks index, NodeId node) {
    return new ReplicaLink(
        env,
        node,
        source,
        index,
        () ->
            Publication.newBuilder()
                .setShard(shard)
                .setIndex(index.index)
                .setCut(cut)
                .setWantsDiskSize(index.builder() != null),
        this::step);
  }

  private long cutWaitedNanos() {
    return noticed > cut ? env.loop().nanoTime() - waitingSinceNanos : 0;
  }

  private boolean releaseHangs() {
    return releasing && env.loop().nanoTime() - releasingSinceNanos > ANSWER_PERIOD.toNanos();
  }

  private boolean awaitsKeepers() {
    return releasing && !releasesFail && unreleased.size() >= MAX_UNRELEASED_GENERATIONS;
  }

  private void step() {
    if (stopped) {
      return;
    }
    if (!fetching) {
      // What every follower already has need not be fetched.
      front =
          links()
              .filter(link -> link.follows(front))
              .mapToLong(ReplicaLink::promised)
              .min()
              .orElse(front);
    }
    watchForStragglers();
    boolean frontIsApplied = inEveryIndex(link -> link.follows(front) && link.hasApplied(front));
    if ((releasesFail || releaseHangs()) && frontIsApplied && front > indexed) {
      // Writes go on without the keepers, at the pace of the index.
      indexed = front;
      env.rpc()
          .send(
              leader,
              StagingMethods.INDEXED,
              Released.newBuilder().setShard(shard).setSequence(front).build());
    }
    boolean awaitsTheRest = frontIsApplied && awaitsTheRest();
    release(awaitsTheRest ? front - 1 : Long.MAX_VALUE);
    if ((frontIsApplied && !awaitsTheRest) || maySendAhead()) {
      closeGeneration();
    }

    for (IndexLinks index : indexes) {
      index.stream().forEach(link -> link.step(front, index.isBulkWork(link, front) ? pace : null));
    }
  }

  /** In a load one generation waits behind that being applied, so that no index stands idle. */
  private boolean maySendAhead() {
    return noticed - front >= CHANGES_WORTH_SENDING_AHEAD
        && !releasesFail
        && inEveryIndex(link -> link.follows(front) && link.hasApplied(frontBefore))
        && links().allMatch(link -> !link.isPrompt(front) || link.hasApplied(frontBefore));
  }

  private void watchForStragglers() {
    boolean had = hasStraggler;
    for (IndexLinks index : indexes) {
      index.chooseBuilder(leader, fills);
      index.judge(front, cutWaitedNanos(), loads);
    }
    hasStraggler = indexes.stream().anyMatch(IndexLinks::hasStraggler);
    if (had != hasStraggler) {
      tellLeader();
    }
  }

  private Stream<ReplicaLink> links() {
    return indexes.stream().flatMap(IndexLinks::stream);
  }

  /** Whether enough replicas of each index pass the test. */
  private boolean inEveryIndex(Predicate<ReplicaLink> test) {
    for (IndexLinks index : indexes) {
      if (index.stream().filter(test).count() < index.copiesNeeded(front, cut)) {
        return false;
      }
    }
    return true;
  }

  /** Call it once enough replicas have applied the front. */
  private boolean awaitsTheRest() {
    long now = env.loop().nanoTime();
    if (applied != front) {
      applied = front;
      appliedAtNanos = now;
      indexTimes.endedSince(publishedAtNanos);
      settledAtNanos = now + Cadence.of(env.workers()).forLastCopy().toNanos();
    }
    boolean awaits =
        settledAtNanos - now > 0 && indexes.stream().anyMatch(index -> index.isAboutToServe(front));
    if (awaits) {
      wakeAt(settledAtNanos);
    } else if (wake != null && wakeAtNanos == settledAtNanos) {
      wake.cancel();
      wake = null;
    }
    return awaits;
  }

  private void closeGeneration() {
    if (fetching || noticed <= front || awaitsKeepers()) {
      return;
    }
    long now = env.loop().nanoTime();
    long due = generations.dueNanos();
    // A fetch may fail at once for as long as this node lacks the shard's configuration.
    if (due - now > 0 && (fetchFailed || noticed - front < CommitTick.CHANGES_WORTH_A_ROUND)) {
      wakeAt(due);
      return;
    }
    generations.closed(Cadence.of(env.workers()), now);
    fetching = true;
    Futures.guard(
        env.loop(),
        source
            .fetch(front, noticed)
            .handle((reply, failure) -> {
              fetching = false;
              fetchFailed = failure != null;
              if (failure == null && !stopped) {
                publish(reply);
              }
              step();
              return true;
            }));
  }

  private void publish(FetchReply reply) {
    if (reply.getTooOld()) {
      // Now no replica follows, so each catches up by a scan.
      front = reply.getAsOf();
      return;
    }
    for (IndexLinks index : indexes) {
      List<ReplicaLink> followers = index.stream().filter(link -> link.follows(front)).toList();
      Generation.Builder records = followers.isEmpty() ? null : index.build(front, reply);
      if (records != null) {
        Generation generation = records.build();
        followers.forEach(link -> link.publish(generation));
      }
    }
    assembleTimes.endedSince(unassembledSinceNanos);
    publishedAtNanos = env.loop().nanoTime();
    unassembledSinceNanos = publishedAtNanos;
    frontBefore = front;
    front = reply.getThrough();
    if (front == reply.getAsOf() && front > cut && !releasesFail) {
      unreleased.add(front);
    }
  }

  private void wakeAt(long dueNanos) {
    if (wake != null && wakeAtNanos - dueNanos <= 0) {
      return;
    }
    if (wake != null) {
      wake.cancel();
    }
    wakeAtNanos = dueNanos;
    wake =
        env.loop()
            .schedule(
                Duration.ofNanos(dueNanos - env.loop().nanoTime()),
                () -> {
                  wake = null;
                  step();
                });
  }

  /** Releases the highest view that enough replicas hold, up to a limit. */
  private void release(long limit) {
    if (releasing) {
      return;
    }
    long highest =
        links()
            .flatMap(link -> link.views().stream())
            .filter(view -> view > cut && view <= limit)
            .filter(view -> inEveryIndex(link -> link.views().contains(view)))
            .reduce(cut, Math::max);
    if (highest == cut) {
      return;
    }
    releasing = true;
    releasingSinceNanos = env.loop().nanoTime();
    long heldSinceNanos = highest == applied ? appliedAtNanos : releasingSinceNanos;
    Futures.guard(
        env.loop(),
        releases
            .apply(highest)
            .handle((released, failure) -> {
              releasing = false;
              releasesFail = failure != null;
              // After a failure, the next tick or reply tries again.
              if (failure == null) {
                releaseTimes.endedSince(heldSinceNanos);
                cut = Math.max(cut, released);
                waitingSinceNanos = env.loop().nanoTime();
                unreleased.removeIf(sequence -> sequence <= cut);
                tellLeader();
                step();
              }
              return true;
            }));
  }

  private void tellLeader() {
    toldAtNanos = env.loop().nanoTime();
    // That signal may have been lost, or the leader may be new.
    indexed = 0;
    Released.Builder report =
        Released.newBuilder()
            .setShard(shard)
            .setSequence(cut)
            .setHasStraggler(hasStraggler)
            .setIsIndexing(!awaitsKeepers() && indexes.stream().anyMatch(IndexLinks::isIndexing));
    indexes.stream()
        .flatMapToLong(index -> index.secondCopies(front, cut, toldAtNanos))
        .max()
        .ifPresent(report::setSecondCopy);
    indexes.stream()
        .flatMap(index -> Stream.ofNullable(index.builder()))
        .forEach(builder -> report.setBuilder(builder.address()));
    env.rpc().send(leader, StagingMethods.RELEASED, report.build());
  }
}
