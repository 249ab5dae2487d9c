package io.freshet.consensus;

import io.freshet.consensus.wire.Append;
import io.freshet.consensus.wire.AppendReply;
import io.freshet.consensus.wire.Checkpoint;
import io.freshet.consensus.wire.GroupMessage;
import io.freshet.runtime.NodeId;
import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.transport.Transport;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stands between one replica's Raft node and the links.
 *
 * <p>A reply or a vote request leaves only once the replica's writes are fsynced. A leader's
 * messages wait for its term alone, so it replicates while it fsyncs.
 *
 * <p>The library sends a follower nothing while a reply is due. Pings fill that gap and are
 * answered without the disk, so a slow fsync causes neither an election nor a resend.
 *
 * <p>A commit has no message of its own: followers learn of it with the next append or heartbeat.
 * Nor does a follower get a heartbeat right after an append. So an entry costs two messages a
 * follower, and a busy group nothing besides.
 */
final class RaftTransport implements Transport {
  /** A reply counts for this long, on top of the timeout, before a leader steps down. */
  private static final long GRACE_MILLIS = RaftScheduler.TIMEOUT_TICKS * RaftScheduler.TICK_MILLIS;

  private static final int MAX_HELD_MESSAGES = 256;
  private static final long NO_FLOW = -1;

  /** For so long an append stands in for a heartbeat. It is longer than staging's tick. */
  private static final long JUST_SENT_NANOS = Limits.TICK.toNanos() * 6 / 10;

  private record LastAppend(long atNanos, int term, long commit) {}

  private final Services services;
  private final StoredGroup stored;
  private final RaftScheduler scheduler;
  private final RaftStorage storage;
  private final Supplier<RaftNodeImpl> node;
  private final Supplier<HeapLog> heapLog;
  private final Overflow overflow;
  private final RaftDriver.Host host;

  /**
   * On a leader: the flow number that the library waits for from each follower. No other frees it,
   * so it is noted when the library asks, and not when an append leaves, which may be later.
   */
  private final Map<RaftEndpoint, Long> awaited = new HashMap<>();

  private final Map<RaftEndpoint, LastAppend> lastAppends = new HashMap<>();

  /** On a leader: the followers whose last acceptance told of a backlog. */
  private final Set<RaftEndpoint> withBacklog = new HashSet<>();

  final LeftOutVoter leftOut = new LeftOutVoter();

  private boolean beating;
  private int termOfStart;
  private long termStart;
  private int held;
  private long leaderSaysEveryoneHas;
  private long acceptedThisTick = -1;
  private int silentTicks;

  RaftTransport(
      Services services,
      StoredGroup stored,
      RaftScheduler scheduler,
      RaftStorage storage,
      Supplier<RaftNodeImpl> node,
      Supplier<HeapLog> heapLog,
      Overflow overflow,
      RaftDriver.Host host) {
    this.overflow = overflow;
    this.services = services;
    this.stored = stored;
    this.scheduler = scheduler;
    this.storage = storage;
    this.node = node;
    this.heapLog = heapLog;
    this.host = host;
  }

  @Override
  public void send(RaftEndpoint target, RaftMessage message) {
    GroupMessage.Builder out = addressed(target, message.getTerm());
    if (message instanceof InstallSnapshotRequest request) {
      // If no append comes of it, the answer to a ping frees the library to ask again.
      awaited.put(target, request.getFlowControlSequenceNumber());
      reachBack(
          (Member) target,
          append -> {
            RaftState state = node.get().state();
            if (state.leaderState() != null && state.term() == request.getTerm()) {
              append
                  .setQuery(request.getQuerySequenceNumber())
                  .setFlow(request.getFlowControlSequenceNumber());
              send(target, out.setAppend(append));
            }
          });
    } else {
      RaftMessages.encode(message, out);
      if (out.getAppend().getFlow() != 0) {
        awaited.put(target, out.getAppend().getFlow());
      }
      send(target, out);
    }
  }

  /** Makes the append for a member that the entries on the heap do not reach. */
  private void reachBack(Member member, Consumer<Append.Builder> sender) {
    BaseLogEntry oldest = heapLog.get().oldest();
    Checkpoint kept = overflow.start();
    long match = matchIndex(member);
    Append.Builder probe = Append.newBuilder().setOldest(true);
    if (kept == null || kept.getIndex() >= oldest.getIndex() || match >= oldest.getIndex()) {
      sender.accept(probe.setPreviousIndex(oldest.getIndex()).setPreviousTerm(oldest.getTerm()));
    } else if (match < kept.getIndex()) {
      sender.accept(probe.setPreviousIndex(kept.getIndex()).setPreviousTerm(kept.getTerm()));
    } else {
      overflow.read(match, sender);
    }
  }

  private void send(RaftEndpoint target, GroupMessage.Builder out) {
    long batch = storage.lastWrite();
    switch (out.getKindCase()) {
      case APPEND -> {
        Append.Builder append =
            out.getAppendBuilder().setEveryoneHas(everyoneHas()).setTermStart(termStart());
        if (isLeftOut((Member) target)) {
          // The library now waits for its answer, so it gets a ping in each tick.
          return;
        }
        long last = lastEntryFor(target);
        while (append.getEntriesCount() > 0
            && append.getEntries(append.getEntriesCount() - 1).getIndex() > last) {
          append.removeEntries(append.getEntriesCount() - 1);
        }
        if (append.getFlow() == 0 && canDoWithout(target)) {
          return;
        }
        lastAppends.put(
            target, new LastAppend(services.loop().nanoTime(), out.getTerm(), append.getCommit()));
        batch = storage.lastTermWrite();
      }
      case TAKE_OVER -> batch = storage.lastTermWrite();
      case ACCEPTED -> {
        // Most appends without entries only announce a commit, and need no reply each.
        if (out.getAccepted().getFlow() == 0 && out.getAccepted().getIndex() == acceptedThisTick) {
          return;
        }
        acceptedThisTick = out.getAccepted().getIndex();
      }
      case REFUSED -> out.getRefusedBuilder().setLastIndex(stored.lastIndex());
      case PRE_VOTE -> {
        if (stored.checkpoint().getIndex() == 0) {
          out.getPreVoteBuilder().setFounders(stored.checkpoint().getMembers());
        }
      }
      case VOTE_GRANTED -> {
        // Gives the candidate time to lead, which the library does not.
        if (out.getVoteGranted()) {
          node.get().leaderHeartbeatReceived();
        }
      }
      default -> {}
    }
    GroupMessage built = out.build();
    if (!isBarredCandidacy(built)) {
      sendAfter(batch, target, built);
    }
  }

  /** Only while a majority of others has all that is committed, and it knows who those are. */
  boolean isLeftOut(Member member) {
    RaftState state = node.get().state();
    return leftOut.is(member.node())
        && state.isVotingMember(member)
        && knowsTheMembers(member, state.effectiveGroupMembers().getLogIndex())
        && state.remoteVotingMembers().stream()
                .filter(other ->
                    !other.equals(member) && matchIndex((Member) other) >= state.commitIndex())
                .count()
            >= state.votingMemberCount() / 2;
  }

  private boolean knowsTheMembers(Member member, long changedAt) {
    return changedAt == 0 || matchIndex(member) > changedAt;
  }

  /** On a leader: where its own term's entries begin. They are few when this is first asked. */
  private long termStart() {
    RaftState state = node.get().state();
    if (termOfStart != state.term()) {
      termOfStart = state.term();
      termStart = state.log().lastLogOrSnapshotIndex() + 1;
      while (state.log().containsLogEntry(termStart - 1)
          && state.log().getLogEntry(termStart - 1).getTerm() == termOfStart) {
        termStart--;
      }
    }
    return termStart;
  }

  /**
   * A learner gets only committed entries. It cannot stand for election, but a former leader that
   * had begun to promote it needs its vote. With a newer log than any voter's it would refuse that
   * for ever, and nobody could be elected.
   */
  private long lastEntryFor(RaftEndpoint member) {
    RaftState state = node.get().state();
    return state.isVotingMember(member)
        ? state.log().lastLogOrSnapshotIndex()
        : state.commitIndex();
  }

  /** Whether an append without entries can be left out. News of the members never waits. */
  private boolean canDoWithout(RaftEndpoint follower) {
    LastAppend last = lastAppends.get(follower);
    RaftState state = node.get().state();
    return last != null
        && last.term() == state.term()
        && last.commit() >= state.committedGroupMembers().getLogIndex()
        && (!beating || wasJustSentTo(follower));
  }

  private boolean wasJustSentTo(RaftEndpoint follower) {
    LastAppend last = lastAppends.get(follower);
    return last != null && services.loop().nanoTime() - last.atNanos() < JUST_SENT_NANOS;
  }

  private boolean isBarredCandidacy(GroupMessage message) {
    return (message.hasPreVote() && !stored.mayBack(message.getPreVote()))
        || (message.hasVote() && !stored.mayBack(message.getVote()));
  }

  private GroupMessage.Builder addressed(RaftEndpoint target, int term) {
    return GroupMessage.newBuilder()
        .setGroup(stored.name())
        .setHistory(stored.state().getHistory())
        .setFrom(stored.state().getIncarnation())
        .setTo(((Member) target).incarnation())
        .setTerm(term);
  }

  private void sendAfter(long batch, RaftEndpoint target, GroupMessage message) {
    if (scheduler.isStopped() || (held >= MAX_HELD_MESSAGES && !services.log().isDurable(batch))) {
      return;
    }
    held++;
    services
        .log()
        .whenDurable(
            batch,
            () -> {
              held--;
              NodeId to = ((Member) target).node();
              if (message.hasAccepted() && message.getAccepted().getFlow() == 0) {
                // The leader is not waiting for it, and learns only that this replica lives.
                services.links().sendLater(to, withNewsOfBacklog(message));
              } else {
                services.links().send(to, withNewsOfBacklog(message));
              }
            });
  }

  /** Call it as the message leaves: the library replies before it hands the entries to the host. */
  private GroupMessage withNewsOfBacklog(GroupMessage message) {
    return message.hasAccepted() && host.hasBacklog()
        ? message.toBuilder()
            .setAccepted(message.getAccepted().toBuilder().setBacklog(true))
            .build()
        : message;
  }

  /** On a leader: whether a member last said that many entries wait for its machine. */
  boolean reportsBacklog(Member member) {
    return withBacklog.contains(member);
  }

  @Override
  public boolean isReachable(RaftEndpoint member) {
    FollowerState follower = follower(member);
    return follower != null && follower.responseTimestamp() > scheduler.millis();
  }

  /**
   * Handles a message, and returns whether it shows that this replica needs a copy of the store.
   */
  boolean receive(Member sender, GroupMessage in) {
    if (isBarredCandidacy(in)) {
      return false;
    }
    RaftNodeImpl raft = node.get();
    boolean thisTerm = in.getTerm() == raft.state().term();
    switch (in.getKindCase()) {
      case APPEND -> {
        return receiveAppend(sender, in);
      }
      case PING -> {
        if (thisTerm && sender.equals(raft.state().leader())) {
          silentTicks = 0;
          raft.leaderHeartbeatReceived();
        }
        boolean busy = held > 0 || host.isFull();
        sendAfter(
            0, sender, addressed(sender, in.getTerm()).setPong(busy ? 0 : in.getPing()).build());
      }
      case PONG, ACCEPTED, REFUSED -> {
        FollowerState follower = thisTerm ? follower(sender) : null;
        if (follower != null) {
          follower.responseReceived(NO_FLOW, scheduler.millis() + GRACE_MILLIS);
        }
        if (in.getAccepted().getBacklog()) {
          withBacklog.add(sender);
        } else if (in.hasAccepted()) {
          withBacklog.remove(sender);
        }
        if (!in.hasPong()) {
          raft.handle(RaftMessages.decode(sender, follower == null ? in : skipBack(follower, in)));
          if (in.getAccepted().getFlow() != 0) {
            scheduler.execute(() -> sendMissingEntries(sender));
          }
        } else if (follower != null
            && follower.isRequestBackoffSet()
            && follower.responseReceived(in.getPong(), scheduler.millis())) {
          scheduler.execute(() -> raft.sendAppendEntriesRequest(sender));
        }
      }
      case PRE_VOTE_GRANTED -> {
        // The library ignores the term of a refusal. The only replica that can win might then go
        // on asking, for ever, in a term that the others have left behind.
        scheduler.execute(() -> {
          if (in.getTerm() > raft.state().term() + 1) {
            raft.toFollower(in.getTerm());
          }
        });
        raft.handle(RaftMessages.decode(sender, in));
      }
      case TAKE_OVER -> {
        // A backlog may have come since the leader chose. The handover then runs out of time.
        if (!host.hasBacklog()) {
          raft.handle(RaftMessages.decode(sender, in));
        }
      }
      case KIND_NOT_SET -> {}
      default -> raft.handle(RaftMessages.decode(sender, in));
    }
    return false;
  }

  private boolean receiveAppend(Member sender, GroupMessage in) {
    RaftNodeImpl raft = node.get();
    Append append = in.getAppend();
    if (lacksRoomFor(append)) {
      return false;
    }
    boolean current = in.getTerm() >= raft.state().term();
    if (current && undoesACommit(in.getTerm(), append)) {
      scheduler.stop();
      services
          .loop()
          .fail(
              new IllegalStateException(
                  "the log of %s has forked: its leader %s lacks an entry that this node has committed. See 'A fork' in docs/internals/replication.md"
                      .formatted(stored.name(), sender.node())));
      return false;
    }
    if (current) {
      silentTicks = 0;
      leaderSaysEveryoneHas = append.getEveryoneHas();
    }
    boolean outOfReach =
        append.getOldest()
            && !heapLog.get().reaches(append.getPreviousIndex(), append.getPreviousTerm());
    // Without its flow number the refusal does not free the leader to ask again before a ping.
    GroupMessage handled =
        outOfReach ? in.toBuilder().setAppend(append.toBuilder().clearFlow()).build() : in;
    raft.handle(RaftMessages.decode(sender, handled));
    return current && outOfReach;
  }

  /** The empty entry that opens a term is vital: its leader serves no read without it. */
  private boolean lacksRoomFor(Append append) {
    return append.getEntriesCount() > 0
        && host.isFull()
        && (services.log().isSpent()
            || append.getEntriesList().stream()
                .anyMatch(entry -> entry.hasChange() || entry.hasData()));
  }

  /** Every leader holds all that is committed. The library would overwrite it without a word. */
  private boolean undoesACommit(int term, Append append) {
    long commit = Math.max(node.get().state().commitIndex(), stored.commit());
    HeapLog log = heapLog.get();
    // It would also accept any append from below its commit, in the name of entries that it lacks.
    if (append.getTermStart() <= commit && log.entry(commit).getTerm() < term) {
      return true;
    }
    if (append.getPreviousIndex() > commit) {
      return false;
    }
    return (append.getPreviousIndex() > 0
            && log.contradicts(append.getPreviousIndex(), append.getPreviousTerm()))
        || append.getEntriesList().stream()
            .takeWhile(entry -> entry.getIndex() <= commit)
            .anyMatch(entry -> log.contradicts(entry.getIndex(), entry.getTerm()));
  }

  /** After a reply that only confirms a read, the library would wait for the next heartbeat. */
  private void sendMissingEntries(Member member) {
    RaftNodeImpl raft = node.get();
    FollowerState follower = follower(member);
    if (follower != null && follower.nextIndex() <= lastEntryFor(member)) {
      raft.sendAppendEntriesRequest(member);
    }
  }

  /** The library steps back one entry for each refusal. This jumps to the follower's last one. */
  private static GroupMessage skipBack(FollowerState follower, GroupMessage in) {
    AppendReply refusal = in.getRefused();
    if (in.hasRefused()
        && refusal.getIndex() == follower.nextIndex()
        && refusal.getLastIndex() < follower.matchIndex()) {
      // An old disk that was vouched for. The library would never go back so far.
      follower.matchIndex(0);
    }
    long next = Math.max(refusal.getLastIndex(), follower.matchIndex()) + 2;
    if (!in.hasRefused()
        || refusal.getIndex() != follower.nextIndex()
        || next >= refusal.getIndex()) {
      return in;
    }
    follower.nextIndex(next);
    return in.toBuilder().setRefused(refusal.toBuilder().setIndex(next)).build();
  }

  /** Call it before the tick's heartbeats. */
  void tick() {
    acceptedThisTick = -1;
    silentTicks++;
    RaftNodeImpl raft = node.get();
    long commit = raft.state().commitIndex();
    leftOut.tick(commit, raft.state().log().lastLogOrSnapshotIndex() > commit);
    awaited.keySet().retainAll(raft.state().remoteMembers());
    withBacklog.retainAll(raft.state().remoteMembers());
    lastAppends.keySet().retainAll(raft.state().remoteMembers());
    for (RaftEndpoint member : raft.state().remoteMembers()) {
      FollowerState follower = follower(member);
      if (follower != null && follower.isRequestBackoffSet() && !wasJustSentTo(member)) {
        GroupMessage.Builder ping =
            addressed(member, raft.state().term()).setPing(awaited.getOrDefault(member, 0L));
        sendAfter(storage.lastTermWrite(), member, ping.build());
      }
    }
  }

  /** Has a leader send its heartbeats. */
  void beat() {
    scheduler.execute(() -> beating = true);
    scheduler.heartbeat();
    scheduler.execute(() -> beating = false);
  }

  /** The ticks since a leader was last heard. */
  int silentTicks() {
    return silentTicks;
  }

  /** An index up to which every member has the log. */
  long everyoneHas() {
    LeaderState leadership = node.get().state().leaderState();
    if (leadership == null) {
      return leaderSaysEveryoneHas;
    }
    long lowest = leadership.flushedLogIndex();
    for (FollowerState follower : leadership.getFollowerStates().values()) {
      lowest = Math.min(lowest, follower.matchIndex());
    }
    return lowest;
  }

  /** On a leader, the last index that a member is known to have; else 0. */
  long matchIndex(Member member) {
    FollowerState follower = follower(member);
    return follower == null ? 0 : follower.matchIndex();
  }

  private @Nullable FollowerState follower(RaftEndpoint member) {
    LeaderState leadership = node.get().state().leaderState();
    return leadership == null ? null : leadership.getFollowerStateOrNull(member);
  }
}
