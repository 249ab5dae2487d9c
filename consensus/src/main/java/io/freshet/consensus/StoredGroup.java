package io.freshet.consensus;

import io.freshet.consensus.wire.Candidacy;
import io.freshet.consensus.wire.Checkpoint;
import io.freshet.consensus.wire.Entries;
import io.freshet.consensus.wire.Entry;
import io.freshet.consensus.wire.GroupState;
import io.freshet.consensus.wire.LogEnd;
import io.freshet.consensus.wire.Membership;
import io.freshet.runtime.NodeId;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What the shared log holds for one group, fsynced or about to be. Recovery and live writes change
 * it through the same two methods.
 */
final class StoredGroup {
  private GroupState state;
  private long lastIndex;
  private int lastEntryTerm;
  private long commit;
  private long applied;

  /** The furthest that a peer's log was seen to reach when this node started. */
  private LogEnd witnessedEnd = LogEnd.getDefaultInstance();

  /** The entries that the machine has yet to apply: after recovery, all past the checkpoint. */
  private final TreeMap<Long, Entry> unapplied = new TreeMap<>();

  private final TreeMap<Long, Membership> memberships = new TreeMap<>();

  /** For each segment that this group needs, the last index that it needs from it. */
  private final TreeMap<Long, Long> segments = new TreeMap<>();

  StoredGroup(String name) {
    state = GroupState.newBuilder().setGroup(name).build();
  }

  void apply(GroupState next) {
    state = next;
    cutAfter(next.getLastIndex());
    long checkpoint = next.getCheckpoint().getIndex();
    unapplied.headMap(checkpoint, true).clear();
    memberships.headMap(checkpoint, true).clear();
    segments.values().removeIf(last -> last <= checkpoint);
    commit = Math.clamp(commit, checkpoint, lastIndex);
    applied = Math.min(applied, lastIndex);
  }

  void apply(Entries record, long segment) {
    long previous = record.getEntries(0).getIndex() - 1;
    if (previous < lastIndex) {
      cutAfter(previous);
    }
    for (Entry entry : record.getEntriesList()) {
      lastIndex = entry.getIndex();
      lastEntryTerm = entry.getTerm();
      unapplied.put(lastIndex, entry);
      if (entry.hasChange()) {
        memberships.put(lastIndex, entry.getChange().getResult());
      }
    }
    segments.put(segment, lastIndex);
    commit = Math.max(commit, record.getCommit());
  }

  private void cutAfter(long index) {
    lastIndex = index;
    unapplied.tailMap(index, false).clear();
    memberships.tailMap(index, false).clear();
    segments.replaceAll((segment, last) -> Math.min(last, index));
    segments.values().removeIf(last -> last <= checkpoint().getIndex());
  }

  String name() {
    return state.getGroup();
  }

  GroupState state() {
    return state;
  }

  /** The start of a record that changes the state and keeps the entries. */
  GroupState.Builder edit() {
    return state.toBuilder().setLastIndex(lastIndex);
  }

  /** The start of a record that gives the replica up, with all that outlasts it. */
  GroupState.Builder remains() {
    return GroupState.newBuilder()
        .setGroup(name())
        .setHeld(state.getHeld())
        .setFormerMembersIndex(
            Math.max(state.getFormerMembersIndex(), committedMembership().getIndex()));
  }

  Checkpoint checkpoint() {
    return state.getCheckpoint();
  }

  boolean hasJoined() {
    return state.getHistory() != 0;
  }

  /** Whether the group exists, and this replica has yet to get its data. */
  boolean awaitsCopy() {
    return state.getIncarnation() != 0 && state.getHeld() && !hasJoined();
  }

  /** Whether no other node votes. A learner is no copy: it may lack what was acknowledged. */
  boolean isOnlyCopy(NodeId self) {
    return hasJoined() && voters().allMatch(self::equals);
  }

  long lastIndex() {
    return lastIndex;
  }

  /** An index known to be committed. */
  long commit() {
    return commit;
  }

  Collection<Entry> unapplied() {
    return unapplied.values();
  }

  void applied(long index) {
    applied = index;
    unapplied.headMap(index, true).clear();
  }

  /** Whether {@link #unapplied} is every entry past the checkpoint. */
  boolean hasAllEntries() {
    return unapplied.size() == lastIndex - checkpoint().getIndex();
  }

  /** Takes back the applied entries past the checkpoint, from all that the log's files hold. */
  void restore(NavigableMap<Long, Entry> written) {
    unapplied.putAll(written.subMap(checkpoint().getIndex(), false, lastIndex, true));
  }

  /** Whether it is known to hold the entry at which a checkpoint was taken. */
  boolean holds(Checkpoint at) {
    Entry entry = unapplied.get(at.getIndex());
    return hasJoined()
        && (at.getIndex() == checkpoint().getIndex()
            || (entry != null && entry.getTerm() == at.getTerm()));
  }

  /** The oldest segment that a restart would need, or the highest number if it needs none. */
  long oldestSegment() {
    return segments.isEmpty() ? Long.MAX_VALUE : segments.firstKey();
  }

  /** The nodes of the latest membership, committed or not. */
  Stream<NodeId> nodes() {
    return nodes(latestMembership());
  }

  static Stream<NodeId> nodes(Membership members) {
    return Stream.concat(members.getVotersList().stream(), members.getLearnersList().stream())
        .map(endpoint -> new NodeId(endpoint.getAddress()));
  }

  Stream<NodeId> voters() {
    return latestMembership().getVotersList().stream().map(voter -> new NodeId(voter.getAddress()));
  }

  LogEnd end() {
    return LogEnd.newBuilder()
        .setGroup(name())
        .setHistory(state.getHistory())
        .setMembers(committedMembership())
        .setIndex(lastIndex)
        .setTerm(lastIndex == checkpoint().getIndex() ? checkpoint().getTerm() : lastEntryTerm)
        .build();
  }

  boolean isVoter(NodeId self) {
    return latestMembership()
        .getVotersList()
        .contains(new Member(self, state.getIncarnation()).toWire());
  }

  void forgetWitnessedEnd() {
    witnessedEnd = LogEnd.getDefaultInstance();
  }

  void witnessed(LogEnd end) {
    if (end.getHistory() == state.getHistory()
        && reachesWitnessedEnd(end.getTerm(), end.getIndex())) {
      witnessedEnd = end;
    }
  }

  /**
   * Whether this replica may back a candidate, itself included. A stamp can miss the last writes of
   * an old disk; a log that a witness showed cannot.
   */
  boolean mayBack(Candidacy candidate) {
    return reachesWitnessedEnd(candidate.getLastTerm(), candidate.getLastIndex());
  }

  private boolean reachesWitnessedEnd(int term, long index) {
    return witnessedEnd.getHistory() != state.getHistory()
        || term > witnessedEnd.getTerm()
        || (term == witnessedEnd.getTerm() && index >= witnessedEnd.getIndex());
  }

  /**
   * Whether these nodes could have acknowledged an entry among themselves. Half of four or more
   * voters could: they are a majority of the group without one of the others, and may commit that.
   */
  static boolean isQuorum(Membership members, Predicate<NodeId> among) {
    List<NodeId> voters =
        members.getVotersList().stream().map(voter -> new NodeId(voter.getAddress())).toList();
    long count = voters.stream().filter(among).count();
    return 2 * count > voters.size() || (2 * count == voters.size() && count > 1);
  }

  /** The last membership that is known to be committed. */
  Membership committedMembership() {
    Map.Entry<Long, Membership> last = memberships.floorEntry(Math.max(commit, applied));
    return last == null ? checkpoint().getMembers() : last.getValue();
  }

  Membership latestMembership() {
    return memberships.isEmpty() ? checkpoint().getMembers() : memberships.lastEntry().getValue();
  }
}
