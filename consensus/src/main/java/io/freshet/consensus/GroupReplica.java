package io.freshet.consensus;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import io.freshet.consensus.wire.Checkpoint;
import io.freshet.consensus.wire.Endpoint;
import io.freshet.consensus.wire.GroupMessage;
import io.freshet.consensus.wire.Page;
import io.freshet.consensus.wire.PageRequest;
import io.freshet.consensus.wire.Standing;
import io.freshet.consensus.wire.StandingRequest;
import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.StoreException;
import io.freshet.runtime.UnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An open group on this node, through all its incarnations and stores. It waits as a newcomer,
 * joins by a founding or with a copy of the leader's store, runs, and starts over if it has to.
 */
final class GroupReplica<M extends StateMachine<R>, R> implements Replica<M, R> {
  private static final Logger LOG = LoggerFactory.getLogger(GroupReplica.class);

  /**
   * After this many ticks without a heartbeat, a follower checks that the leader's process lives.
   */
  private static final int PROBE_TICKS = 3;

  /**
   * For so long a copy that ran short of room is a problem. It outlasts the next attempt's start.
   */
  private static final int CRAMPED_TICKS = 300;

  private final Services services;
  private final StoredGroup stored;
  private final Enrolment enrolment;
  private final StoreTrouble trouble;
  private final LastVoter lastVoter;
  private final VoterLag lag = new VoterLag();
  private final Function<KeyValueStore, M> machines;
  private final List<Runnable> listeners = new ArrayList<>();

  private @Nullable RunningReplica<M, R> running;
  private @Nullable Reconciler reconciler;
  private StoreChecks.@Nullable Watch watch;
  private List<NodeId> desired = List.of();

  /** Stores are opened, closed and deleted one step after another. This is the last step. */
  private CompletableFuture<Void> steps = completedFuture(null);

  private boolean leading;
  private int crampedTicks;

  /** A probe that fails is itself reported as a break. */
  private boolean probedThisTick;

  private boolean closed;

  GroupReplica(
      Services services,
      StoredGroup stored,
      List<NodeId> founders,
      Function<KeyValueStore, M> machines) {
    this.services = services;
    this.stored = stored;
    this.enrolment = new Enrolment(services, stored, founders);
    this.trouble = new StoreTrouble(services, stored);
    this.lastVoter = new LastVoter(services, stored);
    this.machines = machines;
  }

  @Override
  public @Nullable M machine() {
    return running == null ? null : running.machine();
  }

  @Override
  public boolean isLeader() {
    return running != null && running.isServing();
  }

  @Override
  public boolean hasLogToSpare() {
    return running != null && running.raft().heapLog().hasRoomToSpare();
  }

  @Override
  public void leaveOut(@Nullable NodeId voter) {
    if (running != null) {
      running.raft().leaveOut(voter);
    }
  }

  @Override
  public @Nullable NodeId leader() {
    Member leader = running == null ? null : running.raft().leader();
    return leader == null ? null : leader.node();
  }

  /** Whether it leads, or has heard a leader lately. */
  boolean hearsLeader() {
    return running != null
        && (running.raft().isServing()
            || (leader() != null && running.raft().silentTicks() < RaftScheduler.TIMEOUT_TICKS));
  }

  @Override
  public CompletableFuture<R> propose(ByteString entry, Urgency urgency) {
    if (entry.size() > MAX_ENTRY_BYTES) {
      return failedFuture(
          new UnavailableException(
              "an entry of " + entry.size() + " bytes is over the limit of " + MAX_ENTRY_BYTES));
    }
    return asLeader(replica -> replica.propose(entry, urgency));
  }

  @Override
  public CompletableFuture<Void> readBarrier() {
    return asLeader(RunningReplica::readBarrier);
  }

  @Override
  public CompletableFuture<Void> transferLeadership(NodeId to) {
    return handOver(to::equals);
  }

  /** Hands leadership to the best of the voters that suit, also before it has begun to serve. */
  CompletableFuture<Void> handOver(Predicate<NodeId> suits) {
    if (running == null || !running.raft().isServing()) {
      return failedFuture(new NotLeaderException());
    }
    return running
        .successor(suits)
        .map(running::transferLeadership)
        .orElseGet(() -> failedFuture(new UnavailableException("no such voter is ready")));
  }

  private <T> CompletableFuture<T> asLeader(
      Function<RunningReplica<M, R>, CompletableFuture<T>> call) {
    return running != null && isLeader()
        ? call.apply(running)
        : failedFuture(new NotLeaderException());
  }

  @Override
  public Members members() {
    return running == null
        ? new Members(List.of(), List.of())
        : Members.of(running.raft().members(), running.raft().voters());
  }

  @Override
  public List<NodeId> lagging() {
    return isLeader() ? lag.lagging() : List.of();
  }

  /** Whether one of two voters keeps its vote until another has one, as far as this node knows. */
  boolean wouldKeep(NodeId node) {
    return desired.size() != 1 || desired.contains(node);
  }

  @Override
  public void reconcile(List<NodeId> nodes) {
    desired = nodes.stream().distinct().toList();
  }

  @Override
  public void onChange(Runnable listener) {
    listeners.add(listener);
  }

  private void changed() {
    if (isLeader() && !leading) {
      LOG.info("{} now leads {}", services.env().self(), stored.name());
      services.env().meters().counter("freshet.raft.leaderships").increment();
    }
    leading = isLeader();
    listeners.forEach(services.loop()::execute);
  }

  long heapLogBytes() {
    return running == null ? 0 : running.raft().heapLog().bytes();
  }

  void tick(long tick, long heapBudget) {
    probedThisTick = false;
    crampedTicks = Math.max(0, crampedTicks - 1);
    if (running == null) {
      advance();
      return;
    }
    if (running.raft().isRemoved()) {
      startOver();
      return;
    }
    running.tick(heapBudget);
    if (running != null && lag.tick(running.raft())) {
      changed();
    }
    if (watch != null) {
      watch.tick();
      if (watch.isVerified()) {
        trouble.verified();
      }
    }
    if (tick % 2 == 0 && reconciler != null) {
      reconciler.round(desired);
    }
    if (running != null
        && running.raft().isServing()
        && (running.hasBacklog()
            || (tick % 10 == 0
                && (services.log().isNearlyFull()
                    || services.log().isStuck()
                    || running.isFull())))) {
      handOver(_ -> true);
    }
    if (tick % 10 == 0 && !hearsLeader() && wouldKeep(services.env().self())) {
      lastVoter.inquire(desired, this::goOnAlone);
    }
    NodeId leader = leader();
    if (running != null && leader != null && running.raft().silentTicks() == PROBE_TICKS) {
      probeIfLeader(leader);
    }
  }

  private void goOnAlone(Endpoint lost) {
    if (running != null && wouldKeep(services.env().self())) {
      halt();
      lastVoter.removeOther(lost);
    }
  }

  /** A call to a process that has ended fails at once, long before the heartbeats time out. */
  void probeIfLeader(NodeId peer) {
    if (probedThisTick
        || running == null
        || !peer.equals(leader())
        || peer.equals(services.env().self())) {
      return;
    }
    probedThisTick = true;
    long sentAt = services.loop().nanoTime();
    StandingRequest nothing = StandingRequest.getDefaultInstance();
    Outcomes.handle(
        services.loop(),
        services.env().rpc().call(peer, Enrolment.STANDING, nothing, Duration.ofSeconds(1)),
        _ -> {},
        _ -> {
          if (services.loop().nanoTime() - sentAt < Limits.TICK.toNanos()) {
            peerGone(peer);
          }
        });
  }

  void peerGone(NodeId peer) {
    if (running != null && peer.equals(leader())) {
      running.raft().giveUpOnLeader();
    }
  }

  /** Takes the next step towards running, if there is one to take. */
  void advance() {
    if (closed || running != null || !steps.isDone() || !services.check().hasPassed()) {
      return;
    }
    if (!stored.hasJoined()) {
      enrolment.tryToFound(this::advance);
      return;
    }
    if (!stored.hasAllEntries()) {
      then(() -> services.log().reload(stored, services.stores().worker()), trouble::note);
    } else if (!trouble.exists()) {
      openStore();
    } else {
      repairStore();
    }
  }

  private void repairStore() {
    if (trouble.isDamage() && trouble.isOnlyCopy()) {
      throw new IllegalStateException(trouble.describe());
    }
    NodeId source = trouble.takeTurnToCopy();
    if (source != null) {
      copyFrom(source, stored.state().getHistory());
    }
    if (trouble.takeTurnToOpen()) {
      openStore();
    }
  }

  private void openStore() {
    long store = stored.state().getStore();
    long checkpoint = stored.checkpoint().getIndex();
    then(
        () ->
            services
                .log()
                .sync()
                .thenCompose(_ -> services.stores().open(stored.name(), store, checkpoint))
                .thenCompose(this::run),
        failure -> openFailed(store, failure));
  }

  private CompletableFuture<Void> run(Stores.Open store) {
    if (!isWanted(store)) {
      return services.stores().close(store);
    }
    long index;
    M machine;
    try {
      index = Stores.index(store.data(), StateMachine.appliedIndexKey());
      machine = machines.apply(store.data());
    } catch (StoreException e) {
      trouble.note(e);
      return services.stores().close(store);
    }
    return new Replay(services.loop(), stored, machine, index)
        .run()
        .handle((reached, failure) -> {
          if (failure == null && isWanted(store)) {
            return start(store, machine, reached);
          }
          if (failure != null) {
            openFailed(store.id(), failure);
          }
          // It may hold half an entry, which no write-back may store.
          return machine.close().thenCompose(_ -> services.stores().close(store));
        })
        .thenCompose(step -> step);
  }

  private boolean isWanted(Stores.Open store) {
    return !closed && store.id() == stored.state().getStore();
  }

  private CompletableFuture<Void> start(Stores.Open store, M machine, long index) {
    RunningReplica<M, R> started =
        new RunningReplica<>(services, stored, store, machine, index, this::changed, this::haltFor);
    trouble.end();
    running = started;
    reconciler = new Reconciler(services, stored, started);
    watch = services.storeChecks().new Watch(store.data(), failure -> retire(started, failure));
    started.raft().start();
    return services.stores().deleteAllBut(stored.name(), store.id());
  }

  private void openFailed(long store, Throwable failure) {
    if (!closed && running == null && store == stored.state().getStore()) {
      trouble.note(failure);
    }
  }

  /** Stops running on a store that has failed, after handing leadership over. */
  private void retire(RunningReplica<M, R> failed, StoreException failure) {
    // A full disk has a remedy of its own, under which the replica goes on serving reads.
    if (!failed.equals(running) || (!failure.isDamage() && services.log().isNearlyFull())) {
      return;
    }
    trouble.note(failure);
    if (trouble.isDamage() && trouble.isOnlyCopy()) {
      return; // Most of it can still be read.
    }
    handOver(_ -> true)
        .whenCompleteAsync(
            (_, _) -> {
              if (failed.equals(running)) {
                halt();
              }
            },
            services.loop());
  }

  private void haltFor(StoreException failure) {
    trouble.note(failure);
    halt();
  }

  /** What is wrong with its store, for an operator; null if nothing is. */
  @Nullable String problem() {
    if (crampedTicks > 0) {
      return "the disk of %s has no room for the copy of %s that it needs"
          .formatted(services.env().self(), stored.name());
    }
    return trouble.exists() || trouble.isChronic() ? trouble.describe() : null;
  }

  void deliver(NodeId from, GroupMessage message) {
    if (closed || message.getTo() != stored.state().getIncarnation()) {
      return;
    }
    if (stored.hasJoined()) {
      if (running == null) {
        trouble.heardFrom(from);
      } else if (message.getHistory() == stored.state().getHistory()
          && running.raft().receive(from, message)) {
        copyFrom(from, message.getHistory());
      }
    } else if (message.hasAppend() || message.hasPing()) {
      copyFrom(from, message.getHistory());
    } else if (enrolment.joinFounders(message.getHistory(), message.getPreVote().getFounders())) {
      advance();
    }
  }

  private void copyFrom(NodeId source, long history) {
    long incarnation = stored.state().getIncarnation();
    long store = stored.state().getStore();
    boolean repairs = running == null;
    BooleanSupplier wanted =
        () ->
            !closed
                && incarnation == stored.state().getIncarnation()
                && store == stored.state().getStore()
                && (running == null || !repairs)
                && !services.log().isFull();
    if (services.copyTarget().isBusy() || !steps.isDone() || !wanted.getAsBoolean()) {
      return;
    }
    LOG.info("Copying {} from {}", stored.name(), source);
    // What a newcomer finds on its disk may be the last copy, until this one has arrived.
    if (stored.hasJoined()) {
      then(() -> deleteStoresBut(store), _ -> {});
    }
    PageRequest request =
        PageRequest.newBuilder()
            .setGroup(stored.name())
            .setHistory(history)
            .setIncarnation(incarnation)
            .setLeast(stored.checkpoint())
            .setAsFiles(services.env().level().isSince07())
            .setCopy(Ids.fresh(services.loop()))
            .build();
    services
        .copyTarget()
        .start(
            source,
            request,
            stored.hasJoined() && !repairs,
            wanted,
            page -> {
              if (services.log().isShortOfRoom() && wanted.getAsBoolean()) {
                makeRoom(page.getOthersSuffice());
              }
            },
            copy -> install(history, copy));
  }

  /**
   * Gives up the stores that a copy will replace, if the group can do without them. The log and the
   * vote stay, since an acknowledged entry may be on only one other disk.
   */
  private void makeRoom(boolean othersSuffice) {
    crampedTicks = CRAMPED_TICKS;
    if (othersSuffice && steps.isDone()) {
      if (stored.hasJoined()) {
        trouble.giveWay();
        halt();
      }
      then(() -> deleteStoresBut(0), _ -> {});
    }
  }

  private void install(long history, CopyTarget.Copy copy) {
    Checkpoint at = copy.checkpoint();
    if (stored.hasJoined() && !isOfUse(at)) {
      services.stores().discard(copy.store());
      return;
    }
    halt();
    enrolment.join(history, copy.store().id(), at);
    trouble.end();
    trouble.verified();
    crampedTicks = 0;
    then(() -> services.log().sync().thenCompose(_ -> run(copy.store())), _ -> {});
  }

  /** The log may hold acknowledged entries that a copy lacks, and those must not be dropped. */
  private boolean isOfUse(Checkpoint copy) {
    return running != null
        ? !running.raft().heapLog().reaches(copy.getIndex(), copy.getTerm())
        : stored.hasAllEntries() && copy.getIndex() >= stored.checkpoint().getIndex();
  }

  CompletableFuture<Page> page(NodeId from, PageRequest request) {
    // It may have begun its copy before a new leader had heard that it is to be left out.
    if (running != null
        && isLeader()
        && running.raft().isLeftOut(new Member(from, request.getIncarnation()))) {
      return failedFuture(new UnavailableException("it is left out while it builds an index"));
    }
    return running == null || request.getHistory() != stored.state().getHistory()
        ? failedFuture(new UnavailableException(stored.name() + " is not running here"))
        : services
            .copySource()
            .serve(from, request, running)
            .thenApply(page -> page.toBuilder().setOthersSuffice(canDoWithout(from)).build());
  }

  /** Whether this replica leads, and a majority without a node has sound stores that keep up. */
  private boolean canDoWithout(NodeId node) {
    if (running == null || !isLeader() || trouble.exists()) {
      return false;
    }
    RaftDriver raft = running.raft();
    long reach = raft.heapLog().oldest().getIndex();
    long sound =
        raft.voters().stream()
            .filter(voter -> !voter.node().equals(node) && raft.isResponsive(voter))
            .filter(voter -> voter.equals(raft.self()) || raft.matchIndex(voter) >= reach)
            .count();
    return 2 * sound > raft.voters().size();
  }

  CompletableFuture<Standing> standing(StandingRequest request) {
    if (request.hasDismissal() && enrolment.accepts(request.getDismissal())) {
      startOver();
      long known =
          Math.max(
              stored.state().getFormerMembersIndex(), request.getDismissal().getMembersIndex());
      services.log().write(stored.edit().setFormerMembersIndex(known));
    }
    return enrolment.standing();
  }

  /** Gives up this incarnation. Its store stays on the disk until a copy has taken its place. */
  void startOver() {
    startOver(true);
  }

  /**
   * @param held false if the group may not exist yet, so that this replica can still help to found
   *     it
   */
  void startOver(boolean held) {
    halt();
    trouble.forget();
    trouble.verified();
    services.log().write(Enrolment.newcomer(services.loop(), stored, held));
  }

  void checkpoint() {
    if (running != null) {
      running.checkpoint();
    }
  }

  /**
   * Stops for good, and completes once the store is closed.
   *
   * @param keep whether the data will be used again, so that a checkpoint is worth its cost
   */
  CompletableFuture<Void> close(boolean keep) {
    closed = true;
    if (keep && running != null) {
      running.checkpointBeforeStopping();
    }
    halt();
    return steps;
  }

  /** Stops running, until {@link #advance} starts it again from what the log holds. */
  void halt() {
    RunningReplica<M, R> old = running;
    if (old != null) {
      running = null;
      reconciler = null;
      watch = null;
      old.halt();
      changed();
      then(old::close, e -> LOG.warn("Cannot close {}: {}", stored.name(), e.getMessage()));
    }
  }

  /** A store that is open, as an arriving copy is, stays too. */
  private CompletableFuture<Void> deleteStoresBut(long store) {
    return services
        .log()
        .sync()
        .thenCompose(_ -> services.stores().deleteAllBut(stored.name(), store));
  }

  private void then(Supplier<CompletableFuture<Void>> step, Consumer<Throwable> onFailure) {
    CompletableFuture<Void> previous = steps;
    CompletableFuture<Void> done = new CompletableFuture<>();
    steps = done;
    Outcomes.handle(
        services.loop(),
        previous.thenComposeAsync(_ -> step.get(), services.loop()),
        _ -> done.complete(null),
        failure -> {
          onFailure.accept(failure);
          done.complete(null);
        });
  }
}
