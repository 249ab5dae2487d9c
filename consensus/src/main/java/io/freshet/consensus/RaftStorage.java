package io.freshet.consensus;

import io.freshet.consensus.wire.Checkpoint;
import io.freshet.consensus.wire.Entries;
import io.freshet.consensus.wire.GroupState;
import io.freshet.consensus.wire.Membership;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.LeaderState;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.persistence.RestoredRaftState;
import java.util.List;
import java.util.function.Supplier;

/**
 * Puts one replica's term, vote and entries in the shared log, without ever blocking.
 *
 * <p>The library expects these writes to be durable when they return. Two things make up for it:
 * {@link RaftTransport} holds each message until the writes before it are fsynced, and a leader
 * counts itself towards a majority only from then on.
 */
final class RaftStorage implements RaftStore {
  private final SharedLog log;
  private final StoredGroup stored;
  private final RaftScheduler scheduler;
  private final Supplier<RaftNodeImpl> node;
  private long lastTermWrite;
  private long lastWrite;

  RaftStorage(
      SharedLog log, StoredGroup stored, RaftScheduler scheduler, Supplier<RaftNodeImpl> node) {
    this.log = log;
    this.stored = stored;
    this.scheduler = scheduler;
    this.node = node;
  }

  /** The replica as of its checkpoint, and the entries since. */
  RestoredRaftState restore(Member self) {
    GroupState state = stored.state();
    Checkpoint checkpoint = stored.checkpoint();
    Membership members = checkpoint.getMembers();
    var term = RaftModel.FACTORY.createRaftTermPersistentStateBuilder().setTerm(state.getTerm());
    if (state.hasVotedFor()) {
      term.setVotedFor(Member.of(state.getVotedFor()));
    }
    return new RestoredRaftState(
        RaftModel.FACTORY
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(self)
            .setVoting(members.getVotersList().contains(self.toWire()))
            .build(),
        RaftModel.view(members.toBuilder().setIndex(0).build()),
        term.build(),
        RaftModel.snapshot(checkpoint),
        stored.unapplied().stream().map(RaftModel::fromWire).toList());
  }

  /** The batch that holds the latest term and vote. */
  long lastTermWrite() {
    return lastTermWrite;
  }

  /** The batch that holds the latest write of any kind. */
  long lastWrite() {
    return lastWrite;
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState term) {
    if (scheduler.isStopped()) {
      return;
    }
    GroupState.Builder state = stored.edit().setTerm(term.getTerm()).clearVotedFor();
    if (term.getVotedFor() instanceof Member candidate) {
      state.setVotedFor(candidate.toWire());
    }
    lastTermWrite = log.write(state);
    lastWrite = lastTermWrite;
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    if (scheduler.isStopped()) {
      return;
    }
    RaftNodeImpl raft = node.get();
    Entries.Builder record =
        Entries.newBuilder().setGroup(stored.name()).setCommit(raft.state().commitIndex());
    entries.forEach(entry -> record.addEntries(RaftModel.toWire(entry)));
    lastWrite = log.write(record);
    LeaderState leadership = raft.state().leaderState();
    if (leadership != null) {
      long index = entries.getLast().getIndex();
      log.whenDurable(lastWrite, () -> scheduler.execute(() -> synced(leadership, index)));
    }
  }

  private void synced(LeaderState leadership, long index) {
    RaftNodeImpl raft = node.get();
    if (leadership.equals(raft.state().leaderState()) && index > leadership.flushedLogIndex()) {
      leadership.flushedLogIndex(index);
      raft.tryAdvanceCommitIndex();
    }
  }

  /** The entries that follow at once replace the ones cut off. */
  @Override
  public void truncateLogEntriesFrom(long index) {}

  /** The log on disk is cut at checkpoints, apart from the one on the heap. */
  @Override
  public void truncateLogEntriesUntil(long index) {}

  /** Every write is already on its way to the disk. */
  @Override
  public void flush() {}

  /** Whether the replica votes follows from its checkpoint and its entries. */
  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState endpoint) {}

  /** The first checkpoint has them. */
  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {
    throw new IllegalStateException("snapshots have no chunks");
  }

  @Override
  public void deleteSnapshotChunks(long index, int count) {
    throw new IllegalStateException("snapshots have no chunks");
  }
}
