package io.freshet.consensus;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.BoolValue;
import io.freshet.consensus.wire.GroupMessage;
import io.freshet.consensus.wire.GroupState;
import io.freshet.consensus.wire.LossInquiry;
import io.freshet.consensus.wire.Standing;
import io.freshet.runtime.Environment;
import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.UnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All of a node's Raft groups. Make one for each node, and make and use it on the loop. */
public final class Consensus {
  private static final Logger LOG = LoggerFactory.getLogger(Consensus.class);
  private static final Pattern GROUP_NAME = Pattern.compile("[a-z0-9-]{1,64}");

  /**
   * A disk that is vouched for skips so many terms, which it may have seen and forgotten. Entries
   * of two histories then differ in their terms, by which a fork is noticed.
   */
  private static final int FORGOTTEN_TERMS = 10_000;

  private final Environment env;
  private final Services services;
  private final SharedLog log;
  private final TreeMap<String, GroupReplica<?, ?>> replicas = new TreeMap<>();
  private final Set<String> removing = new HashSet<>();

  /** The incarnation of each group as the disk had it at the start. */
  private final Map<String, Long> inherited = new TreeMap<>();

  private final Loop.Timer ticker;
  private Predicate<NodeId> mayAdmit = _ -> true;
  private long ticks;
  private long stampedAtTick;
  private @Nullable CompletableFuture<Void> closing;
  private boolean stopped;

  /**
   * Recovers the log, which blocks.
   *
   * @throws IllegalStateException if the disk is another node's, has a format that this program
   *     does not know, or is damaged and holds the only copy of a group
   */
  public Consensus(Environment env) {
    this.env = env;
    this.services = Services.start(env);
    this.log = services.log();
    log.groups().forEach(group -> inherited.put(group.name(), group.state().getIncarnation()));
    if (log.isDamaged()) {
      LOG.error("The log is damaged, so every replica here will join its group anew");
      startAfresh();
    }
    for (String group : services.stores().groups()) {
      // A store that outlived its log still proves that the group has been founded.
      if (!log.group(group).state().getHeld()) {
        log.write(Enrolment.newcomer(env.loop(), log.group(group), true));
      }
    }
    serve();
    advanceStamp();
    log.beforeFlush(() -> {
      if (ticks > stampedAtTick && !stopped) {
        advanceStamp();
      }
    });
    log.sync().thenRun(this::showStamp);
    this.ticker = env.loop().repeat(Limits.TICK, this::tick);
  }

  private void serve() {
    env.rpc().watchBreaks(peer -> replicas().forEach(replica -> replica.probeIfLeader(peer)));
    env.rpc()
        .serve(
            Enrolment.STANDING,
            (from, request) -> {
              GroupReplica<?, ?> replica = replicas.get(request.getGroup());
              return replica == null
                  ? completedFuture(Standing.getDefaultInstance())
                  : replica.standing(
                      mayAdmit.test(from) ? request : request.toBuilder().clearDismissal().build());
            });
    env.rpc()
        .serve(
            CopySource.PAGE,
            (from, request) -> {
              GroupReplica<?, ?> replica = replicas.get(request.getGroup());
              return replica == null
                  ? failedFuture(new UnavailableException("the group is not open here"))
                  : replica.page(from, request);
            });
    env.rpc().serve(LastVoter.IS_LOST, this::isLost);
    services
        .links()
        .listen(
            new Links.Receiver() {
              @Override
              public void deliver(NodeId from, GroupMessage message) {
                GroupReplica<?, ?> replica = replicas.get(message.getGroup());
                if (replica != null) {
                  replica.deliver(from, message);
                }
              }

              @Override
              public void diskPassed() {
                replicas().forEach(GroupReplica::advance);
              }

              @Override
              public void diskIsOld() {
                if (!stopped) {
                  startAfresh();
                }
              }
            });
  }

  /**
   * Gives up the replicas that came with the disk, and then its identity, in one batch. The news
   * may come late, and a replica that has joined since the start has lost nothing.
   */
  private void startAfresh() {
    List<StoredGroup> doubtful =
        log.groups().stream()
            .filter(group ->
                Objects.equals(inherited.get(group.name()), group.state().getIncarnation()))
            .toList();
    for (StoredGroup group : doubtful) {
      checkState(
          !group.isOnlyCopy(env.self()),
          "this disk is an old copy, or has lost the end of its log, and holds the only copy of %s",
          group.name());
    }
    log.setAside();
    for (StoredGroup group : doubtful) {
      GroupReplica<?, ?> replica = replicas.get(group.name());
      if (replica != null) {
        replica.startOver(group.state().getHeld());
      } else if (group.state().getIncarnation() != 0) {
        log.write(Enrolment.newcomer(env.loop(), group, group.state().getHeld()));
      } else {
        log.write(group.remains());
      }
    }
    services.check().startAfresh();
  }

  /**
   * Whether this disk is without the replica that the asker knows, and that is a loss. A replica
   * that was removed or knew later members, or whose node could have gone on without the asker,
   * means that the asker is behind the times.
   */
  private CompletableFuture<BoolValue> isLost(NodeId asker, LossInquiry inquiry) {
    GroupReplica<?, ?> replica = replicas.get(inquiry.getGroup());
    boolean lost =
        services.check().hasPassed()
            && (replica == null || replica.wouldKeep(asker))
            && log.groups().stream()
                .filter(group -> group.name().equals(inquiry.getGroup()))
                .allMatch(group -> hasLost(group, inquiry));
    if (lost) {
      // The asker is about to forget this disk. If it is an old copy, that must come out before a
      // new replica joins on it, which a later verdict could not tell from the old ones.
      services.links().showStampTo(asker);
    }
    return log.sync().thenApply(_ -> BoolValue.of(lost));
  }

  /** A replica with earlier members than the asker's came with a folder that was put back. */
  private static boolean hasLost(StoredGroup group, LossInquiry inquiry) {
    GroupState state = group.state();
    return (!group.hasJoined() || group.latestMembership().getIndex() < inquiry.getMembersIndex())
        && state.getFormerMembersIndex() <= inquiry.getMembersIndex()
        && state.getIncarnation() != inquiry.getIncarnation()
        && (state.getIncarnation() != 0 || !state.getHeld());
  }

  /**
   * Starts this node's replica of a group, from its disk if that holds the group. Otherwise the
   * group is founded if every founder has opened it with the same founders and none has ever held
   * it. In any other case the replica waits until a leader adds it.
   *
   * @param group up to 64 lower-case letters, digits and dashes
   * @param founders empty if the group is known to exist
   * @param machines makes a machine over a store, at start and after each installed snapshot
   */
  public <M extends StateMachine<R>, R> Replica<M, R> open(
      String group, List<NodeId> founders, Function<KeyValueStore, M> machines) {
    if (!GROUP_NAME.matcher(group).matches()) {
      throw new IllegalArgumentException("not a group name: " + group);
    }
    if (stopped || replicas.containsKey(group) || removing.contains(group)) {
      throw new IllegalStateException(group + " is open or being removed, or the node is closing");
    }
    StoredGroup stored = log.group(group);
    if (stored.state().getIncarnation() == 0) {
      log.write(Enrolment.newcomer(env.loop(), stored, stored.state().getHeld()));
    }
    GroupReplica<M, R> replica = new GroupReplica<>(services, stored, founders, machines);
    replicas.put(group, replica);
    env.loop().execute(replica::advance);
    return replica;
  }

  /**
   * Stops a replica, open or not, and deletes its data. Call it once the leader no longer lists
   * this node as a member. The group may be opened again when this completes.
   */
  public CompletableFuture<Void> remove(String group) {
    if (stopped || !removing.add(group)) {
      return failedFuture(new UnavailableException(group + " is already being stopped"));
    }
    GroupReplica<?, ?> replica = replicas.remove(group);
    CompletableFuture<Void> closed = replica == null ? completedFuture(null) : replica.close(false);
    log.write(log.group(group).remains());
    return CompletableFuture.allOf(closed, log.sync())
        .thenCompose(_ -> services.stores().deleteAllBut(group, 0))
        .whenComplete((_, _) -> removing.remove(group));
  }

  /** Whether this disk shows that a group has been founded, even if its replica does not run. */
  public boolean knowsFounded(String group) {
    return log.groups().stream()
        .anyMatch(stored ->
            stored.name().equals(group) && (stored.hasJoined() || stored.state().getHeld()));
  }

  /** The groups of which the disk holds a replica, even one that waits to join, sorted. */
  public List<String> groupsOnDisk() {
    return log.groups().stream()
        .filter(group -> group.state().getIncarnation() != 0)
        .map(StoredGroup::name)
        .toList();
  }

  /**
   * The peers that this node waits for: to confirm that its disk is not an old copy, before any
   * replica here runs, and then to lead where their log is the longer. Empty once that has
   * happened.
   */
  public List<NodeId> awaitedWitnesses() {
    return services.check().awaited(this::isLeaderless);
  }

  private boolean isLeaderless(String group) {
    GroupReplica<?, ?> replica = replicas.get(group);
    return replica != null && !replica.hearsLeader();
  }

  /** For an operator: whom this node and its peers wait for, and what is wrong with its disk. */
  public List<String> problems() {
    SortedMap<NodeId, Wait> waiting = services.links().waitingPeers();
    // A disk that cannot save its tenure has asked nobody yet.
    if (services.check().mayShowStamp() || !isDiskFailing()) {
      waiting.put(env.self(), ownWait());
    }
    waiting.values().removeIf(Wait::isOver);
    List<String> problems = new ArrayList<>();
    waiting.forEach((node, wait) -> problems.add(wait.describe(node)));
    if (isDiskFailing()) {
      problems.add(
          "the disk of %s fails or does not finish its writes, so its replicas take none: %s"
              .formatted(env.self(), Wait.DISK_REMEDY));
    }
    problems.addAll(badStores());
    return problems;
  }

  /** Whether writes to the log end in errors, or do not end. */
  public boolean isDiskFailing() {
    return log.isFailing();
  }

  /** For how long the write to the log that is under way has at least lasted. */
  public Duration writeWait() {
    return log.writeWait();
  }

  /** What is wrong with each store that is failing or damaged. */
  public List<String> badStores() {
    return replicas.values().stream().map(GroupReplica::problem).filter(Objects::nonNull).toList();
  }

  private Wait ownWait() {
    List<NodeId> awaited = awaitedWitnesses();
    return new Wait(awaited, awaited.stream().filter(services.check()::hasFailingDisk).toList());
  }

  /** The open replicas, by group. */
  public SortedMap<String, Replica<?, ?>> openGroups() {
    return Collections.unmodifiableSortedMap(replicas);
  }

  /**
   * Takes an operator's word that this disk is current, in place of that of witnesses that are gone
   * for good. If the disk is in fact an old copy, acknowledged writes may be lost.
   */
  public void vouchForDisk() {
    if (services.check().wantsVerdicts() || !awaitedWitnesses().isEmpty()) {
      LOG.warn("Taking this disk as current without the word of {}", awaitedWitnesses());
      replicas().forEach(GroupReplica::halt);
      for (StoredGroup group : log.groups()) {
        if (group.hasJoined()) {
          log.write(
              group.edit().setTerm(group.state().getTerm() + FORGOTTEN_TERMS).clearVotedFor());
        }
      }
      services.check().vouch();
    }
  }

  /**
   * Limits whose groups a replica here may be added to. A group is known only by its name, which is
   * the same in every cluster.
   */
  public void beAdmittedOnlyBy(Predicate<NodeId> leaders) {
    mayAdmit = leaders;
  }

  /** Hints that a peer's process has ended, so that the groups it led elect at once. */
  public void peerGone(NodeId peer) {
    replicas().forEach(replica -> replica.peerGone(peer));
  }

  private void tick() {
    ticks++;
    log.tick();
    List<GroupReplica<?, ?>> open = replicas();
    long budget = services.limits().heapLogBytes();
    long spare = budget - open.stream().mapToLong(GroupReplica::heapLogBytes).sum();
    for (GroupReplica<?, ?> replica : open) {
      // A group may use whatever is spare, and can always claim an equal share.
      replica.tick(ticks, Math.max(budget / open.size(), replica.heapLogBytes() + spare));
    }
    // The stamp rides with the log's other writes. Without any, one tick moves it on, and by the
    // next it has been fsynced and can be shown.
    if (ticks % 2 == 1) {
      showStamp();
    } else if (ticks - stampedAtTick > 1) {
      advanceStamp();
    }
    if (ticks % 5 == 0 && services.check().hasPassed()) {
      log.dropSetAsideIfReplaced();
      for (StoredGroup due : log.shorten()) {
        GroupReplica<?, ?> replica = replicas.get(due.name());
        if (replica != null) {
          replica.checkpoint();
        }
      }
    }
    if (ticks % 100 == 0) {
      problems().forEach(LOG::warn);
    }
    services.copySource().tick();
  }

  private void advanceStamp() {
    stampedAtTick = ticks;
    services.check().advance(peers());
  }

  private void showStamp() {
    services.links().showStamp(peers(), ownWait());
  }

  /** A copy, since a replica's callers may open and remove groups when it calls back. */
  private List<GroupReplica<?, ?>> replicas() {
    return List.copyOf(replicas.values());
  }

  private Set<NodeId> peers() {
    Set<NodeId> peers = new TreeSet<>();
    log.groups().forEach(group -> group.nodes().forEach(peers::add));
    peers.remove(env.self());
    return peers;
  }

  /** Hands over leadership where it can, then stops every replica and closes its store. */
  public CompletableFuture<Void> close() {
    if (closing == null) {
      closing =
          forAll(replica -> replica.handOver(_ -> true).exceptionally(_ -> null))
              // A later task, so that the votes for the new leaders are written first.
              .thenComposeAsync(_ -> stop(), env.loop())
              .thenCompose(_ -> log.close());
    }
    return closing;
  }

  private CompletableFuture<Void> stop() {
    stopped = true;
    ticker.cancel();
    CompletableFuture<Void> closed = forAll(replica -> replica.close(true));
    replicas.clear();
    return closed;
  }

  private CompletableFuture<Void> forAll(Function<GroupReplica<?, ?>, CompletableFuture<?>> call) {
    return CompletableFuture.allOf(
        replicas().stream().map(call).toArray(CompletableFuture<?>[]::new));
  }

  /**
   * Has every group sync its store, so that the log's files lose all entries applied so far.
   *
   * @return says, on the loop, whether they are gone
   */
  public BooleanSupplier beginLogAnew() {
    BooleanSupplier isNew = log.beginAnew();
    // These end by themselves. Ending one now would send a member's copy back to its start.
    List<String> overflows = List.copyOf(services.overflowFolders());
    return () ->
        isNew.getAsBoolean() && Collections.disjoint(overflows, services.overflowFolders());
  }
}
