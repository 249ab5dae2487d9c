package io.freshet.consensus;

import com.google.protobuf.ByteString;
import io.freshet.consensus.wire.Checkpoint;
import io.freshet.consensus.wire.GroupMessage;
import io.freshet.consensus.wire.MembershipChange;
import io.freshet.runtime.Defence;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.UnavailableException;
import io.microraft.Ordered;
import io.microraft.QueryPolicy;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.exception.CannotReplicateException;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import io.microraft.impl.statemachine.InternalCommitAware;
import io.microraft.impl.statemachine.NoOp;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One Raft node of the library, from a checkpoint until it is stopped, in this module's terms. */
final class RaftDriver {
  /** What the node drives. */
  interface Host {
    /** Applies a committed entry. Its result completes the proposal, if this node made it. */
    void apply(long index, ByteString entry);

    /** Whether the disk or the {@linkplain StateMachine#isFull machine} has no room for entries. */
    boolean isFull();

    /** Whether so many committed entries wait to be applied that it should not take over. */
    boolean hasBacklog();

    /** The leader or the members have changed. */
    void changed();
  }

  /** The proposals, or the reads, that a leader may have open. */
  static final int MAX_PENDING = 8192;

  private static final int MAX_ENTRIES_IN_AN_APPEND = 1024;
  private static final Duration TURN = Duration.ofMillis(20);

  private final Loop loop;
  private final Member self;
  private final Host host;
  private final RaftScheduler scheduler;
  private final RaftTransport transport;
  private final RaftNodeImpl node;
  private final RaftState state;
  private final HeapLog heapLog;
  private final Overflow overflow;

  private boolean serving;
  private @Nullable Member leader;
  private long membersIndex = -1;

  RaftDriver(Services services, StoredGroup stored, Host host) {
    this.loop = services.loop();
    this.self = new Member(services.env().self(), stored.state().getIncarnation());
    this.host = host;
    this.scheduler = new RaftScheduler(loop, this::observe);
    RaftStorage storage = new RaftStorage(services.log(), stored, scheduler, this::node);
    this.overflow = new Overflow(services, stored.name());
    this.transport =
        new RaftTransport(
            services, stored, scheduler, storage, this::node, this::heapLog, overflow, host);
    RaftConfig config =
        RaftConfig.newBuilder()
            .setLeaderHeartbeatPeriodSecs(1)
            .setLeaderHeartbeatTimeoutSecs(RaftScheduler.TIMEOUT_TICKS)
            .setAppendEntriesRequestBatchSize(MAX_ENTRIES_IN_AN_APPEND)
            .setCommitCountToTakeSnapshot(HeapLog.SNAPSHOT_INTERVAL)
            // It also sizes the ring, which has to hold all that was recovered.
            .setMaxPendingLogEntryCount(2 * MAX_PENDING + stored.unapplied().size())
            .setTransferSnapshotsFromFollowersEnabled(false)
            .build();
    this.node =
        (RaftNodeImpl)
            RaftNode.newBuilder()
                .setGroupId(stored.name())
                .setRestoredState(storage.restore(self))
                .setConfig(config)
                .setExecutor(scheduler)
                .setClock(scheduler.clock())
                .setRandom(new Random(loop.random().nextLong()))
                .setStore(storage)
                .setTransport(transport)
                .setStateMachine(new Applier())
                .build();
    this.state = node.state();
    state.halfMayCommit = !services.env().has(Defence.TRUE_MAJORITY);
    this.heapLog = new HeapLog(state, overflow);
  }

  private RaftNodeImpl node() {
    return node;
  }

  HeapLog heapLog() {
    return heapLog;
  }

  Overflow overflow() {
    return overflow;
  }

  void start() {
    node.start();
    scheduler.heartbeat();
  }

  /** From here on the node writes, sends and applies nothing, and its futures never complete. */
  void stop() {
    scheduler.stop();
    overflow.end();
  }

  private void observe() {
    if (node.getStatus() == RaftNodeStatus.TERMINATED && !isRemoved()) {
      throw new IllegalStateException("the Raft node of " + node.getGroupId() + " has failed");
    }
    Member leaderNow = (Member) state.leader();
    boolean servingNow =
        state.role() == RaftRole.LEADER
            && heapLog.entry(state.lastApplied()).getTerm() == state.term();
    if (leaderNow != null) {
      scheduler.leaderFound();
    }
    if (servingNow != serving
        || !Objects.equals(leaderNow, leader)
        || membersIndex != membersIndex()) {
      serving = servingNow;
      leader = leaderNow;
      membersIndex = membersIndex();
      host.changed();
    }
  }

  void tick(long heapBudget) {
    scheduler.advance(1);
    transport.tick();
    if (state.role() == RaftRole.LEADER && state.memberCount() > state.votingMemberCount()) {
      scheduler.execute(this::resignWithoutAMajority);
    }
    if (state.role() == RaftRole.LEADER) {
      transport.beat();
    } else if (node.isLeaderHeartbeatTimeoutElapsed()) {
      standInTurn();
    }
    overflow.tick(state.role() == RaftRole.LEADER);
    heapLog.trim(transport.everyoneHas(), heapBudget);
  }

  /** The library's own check takes the answers of learners for those of voters. */
  private void resignWithoutAMajority() {
    if (state.role() != RaftRole.LEADER) {
      return;
    }
    long since =
        scheduler.clock().millis()
            - TimeUnit.SECONDS.toMillis(node.getConfig().getLeaderHeartbeatTimeoutSecs());
    long heard =
        state.remoteVotingMembers().stream()
            .filter(
                voter -> state.leaderState().getFollowerState(voter).responseTimestamp() >= since)
            .count();
    if (heard + 1 < state.logReplicationQuorumSize()) {
      node.toFollower(state.term());
    }
  }

  /** Returns whether the message shows that this replica needs a copy of the sender's store. */
  boolean receive(NodeId from, GroupMessage message) {
    return transport.receive(new Member(from, message.getFrom()), message);
  }

  /** Stops waiting for the leader. */
  void giveUpOnLeader() {
    if (state.role() == RaftRole.FOLLOWER) {
      scheduler.advance(RaftScheduler.TIMEOUT_TICKS);
      standInTurn();
    }
  }

  /**
   * Voters that lose their leader at one moment stand one after another, lest the vote split. Those
   * with a backlog come last.
   */
  private void standInTurn() {
    int rank = voters().stream().filter(voter -> !voter.equals(leader)).toList().indexOf(self);
    loop.schedule(
        TURN.multipliedBy(Math.max(0, rank) + (host.hasBacklog() ? voters().size() : 0)),
        () -> {
          if (state.role() != RaftRole.LEADER && node.isLeaderHeartbeatTimeoutElapsed()) {
            scheduler.heartbeat();
          }
        });
  }

  /** Completes with the entry's index once the host has applied it. */
  CompletableFuture<Long> propose(ByteString entry) {
    return translate(node.replicate(entry));
  }

  CompletableFuture<Long> readBarrier() {
    return translate(
        node.query(NoOp.INSTANCE, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty()));
  }

  CompletableFuture<Long> change(MembershipChange.Kind kind, Member member) {
    return translate(node.changeMembership(member, RaftModel.mode(kind), membersIndex()));
  }

  CompletableFuture<Long> transferLeadership(Member to) {
    return translate(node.transferLeadership(to));
  }

  private <T> CompletableFuture<Long> translate(CompletableFuture<Ordered<T>> call) {
    CompletableFuture<Long> done = new CompletableFuture<>();
    call.whenComplete((result, failure) -> {
      if (failure == null) {
        done.complete(result.getCommitIndex());
      } else if (failure instanceof io.microraft.exception.NotLeaderException
          || failure instanceof CannotReplicateException) {
        done.completeExceptionally(new NotLeaderException());
      } else {
        done.completeExceptionally(
            new UnavailableException(
                node.getGroupId() + " changed its leader, or could not, before an answer"));
      }
    });
    return done;
  }

  Member self() {
    return self;
  }

  /** Whether it leads, and has applied an entry of its own term. */
  boolean isServing() {
    return serving && state.role() == RaftRole.LEADER;
  }

  @Nullable Member leader() {
    return leader;
  }

  int silentTicks() {
    return transport.silentTicks();
  }

  long lastApplied() {
    return state.lastApplied();
  }

  /** The manifest of what has been applied. */
  Checkpoint checkpoint() {
    return heapLog.checkpoint(state.lastApplied());
  }

  /**
   * Applies the entries up to a peer's checkpoint if it has them, and says whether they are
   * applied. Without a leader, nothing else would tell it that they are committed.
   */
  boolean applyThrough(Checkpoint peers) {
    scheduler.execute(() -> {
      if (state.role() != RaftRole.LEADER
          && peers.getIndex() > state.commitIndex()
          && heapLog.reaches(peers.getIndex(), peers.getTerm())) {
        if (state.role() == RaftRole.CANDIDATE) {
          // The library applies nothing as a candidate. Within its term, it keeps its vote.
          node.toFollower(state.term());
        }
        state.commitIndex(peers.getIndex());
        node.applyLogEntries();
      }
    });
    return !scheduler.isStopped() && lastApplied() >= peers.getIndex();
  }

  /** Whether it has applied its own removal from the group. */
  boolean isRemoved() {
    return !state.committedGroupMembers().isKnownMember(self);
  }

  long membersIndex() {
    return state.committedGroupMembers().getLogIndex();
  }

  /** The library would change members during a handover, and then trip over the missing one. */
  boolean canChangeMembers() {
    return isServing()
        && state.effectiveGroupMembers().getLogIndex() == membersIndex()
        && state.leadershipTransferState() == null;
  }

  /** The committed members, learners included. */
  List<Member> members() {
    return typed(state.committedGroupMembers().getMembers());
  }

  List<Member> voters() {
    return typed(state.committedGroupMembers().getVotingMembers());
  }

  private static List<Member> typed(Collection<RaftEndpoint> endpoints) {
    return endpoints.stream().map(Member.class::cast).toList();
  }

  /** On a leader: whether a member has answered within the last timeout. */
  boolean isResponsive(Member member) {
    return member.equals(self) || transport.isReachable(member);
  }

  boolean reportsBacklog(Member member) {
    return transport.reportsBacklog(member);
  }

  void leaveOut(@Nullable NodeId voter) {
    transport.leftOut.wish(voter);
  }

  /** Such a voter could never catch up, so a handover to it would only stop the writes. */
  boolean isLeftOut(Member voter) {
    return transport.isLeftOut(voter);
  }

  long matchIndex(Member member) {
    return transport.matchIndex(member);
  }

  private final class Applier
      implements io.microraft.statemachine.StateMachine, InternalCommitAware {
    @Override
    public Object runOperation(long index, Object operation) {
      try {
        if (operation instanceof ByteString entry && !scheduler.isStopped()) {
          host.apply(index, entry);
        }
        heapLog.applied(index);
      } catch (RuntimeException | Error e) {
        // The library would skip the entry and go on.
        scheduler.stop();
        loop.fail(e);
      }
      return index;
    }

    @Override
    public void onInternalCommit(long index) {
      heapLog.applied(index);
    }

    @Override
    public Object getNewTermOperation() {
      return RaftModel.NEW_TERM;
    }

    @Override
    public void takeSnapshot(long index, Consumer<Object> chunks) {
      loop.fail(new IllegalStateException("the library took a snapshot of its own at " + index));
    }

    /** Called at the start only, when the store already reflects the checkpoint. */
    @Override
    public void installSnapshot(long index, List<Object> chunks) {}
  }
}
