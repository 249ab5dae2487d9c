package io.freshet.consensus;

import com.google.protobuf.ByteString;
import io.freshet.consensus.wire.Checkpoint;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.report.RaftGroupMembers;

/**
 * Bounds the entries that the library keeps on the heap. An applied entry stays only while some
 * member lacks it, and only within a budget; a member that falls further behind gets a copy of the
 * store.
 */
final class HeapLog {
  /** The library sizes its ring by this, and would take a snapshot at each multiple of it. */
  static final int SNAPSHOT_INTERVAL = 1 << 17;

  private static final int MAX_KEPT_ENTRIES = SNAPSHOT_INTERVAL - 20_000;
  private static final long ENTRY_OVERHEAD_BYTES = 80;

  private final RaftState state;
  private final Overflow overflow;
  private long first;
  private long bytes;
  private long lastBudget = Long.MAX_VALUE;

  HeapLog(RaftState state, Overflow overflow) {
    this.overflow = overflow;
    this.state = state;
    this.first = state.log().snapshotIndex() + 1;
  }

  /** The size of the applied entries that are kept. */
  long bytes() {
    return bytes;
  }

  boolean hasRoomToSpare() {
    return bytes < lastBudget / 4;
  }

  /** Whether an entry is still kept, but those after it take over half of the budget. */
  boolean isInOlderHalf(long index) {
    long after = 0;
    for (long next = index + 1; index >= first && next <= state.lastApplied(); next++) {
      after += size(next);
    }
    return after > lastBudget / 2;
  }

  /** Call it for every entry, as it is applied. */
  void applied(long index) {
    bytes += size(index);
    if (index % SNAPSHOT_INTERVAL == 0) {
      // Forestalls the library's own snapshot, which would drop entries by a rule of its own.
      state.log().setSnapshot(RaftModel.snapshot(checkpoint(index)), first - 1);
    }
  }

  /** Drops what is no longer needed or affordable. The last applied entry always stays. */
  void trim(long everyoneHas, long budget) {
    lastBudget = budget;
    long applied = state.lastApplied();
    if (applied <= state.log().snapshotIndex()) {
      return;
    }
    long from = first;
    while (first < applied
        && (first < everyoneHas || bytes > budget || applied - first > MAX_KEPT_ENTRIES)) {
      offerOldest();
      bytes -= size(first++);
      offerOldest();
    }
    if (first > from) {
      state.log().setSnapshot(RaftModel.snapshot(checkpoint(applied)), first - 1);
    }
  }

  private void offerOldest() {
    overflow.add(first, () -> RaftModel.toWire(state.log().getLogEntry(first)));
  }

  /** The oldest entry that an append can name as the one before its own. */
  BaseLogEntry oldest() {
    return entry(Math.min(first, state.log().snapshotIndex()));
  }

  /**
   * The manifest of the newest state that no member is known to be behind, within one membership.
   */
  Checkpoint sharedCheckpoint() {
    long oldest = Math.max(first, state.committedGroupMembers().getLogIndex());
    return checkpoint(Math.min(oldest, state.lastApplied()));
  }

  /** The manifest of the state after an applied entry, with no change of members since. */
  Checkpoint checkpoint(long index) {
    RaftGroupMembers members = state.committedGroupMembers();
    return Checkpoint.newBuilder()
        .setIndex(index)
        .setTerm(entry(index).getTerm())
        .setMembers(
            RaftModel.membership(
                members.getLogIndex(), members.getMembers(), members.getVotingMembers()))
        .build();
  }

  BaseLogEntry entry(long index) {
    RaftLog log = state.log();
    return index == log.snapshotIndex() ? log.snapshotEntry() : log.getLogEntry(index);
  }

  /** Whether this replica's log is known to agree with a committed entry, and all before it. */
  boolean reaches(long index, int term) {
    RaftLog log = state.log();
    return index <= state.commitIndex()
        || (log.containsLogEntry(index) && log.getLogEntry(index).getTerm() == term);
  }

  /** Whether this replica holds an entry of another term at an index. */
  boolean contradicts(long index, int term) {
    RaftLog log = state.log();
    return (index == log.snapshotIndex() || log.containsLogEntry(index))
        && entry(index).getTerm() != term;
  }

  private long size(long index) {
    Object operation = state.log().getLogEntry(index).getOperation();
    return ENTRY_OVERHEAD_BYTES + (operation instanceof ByteString data ? data.size() : 0);
  }
}
