package io.freshet.consensus;

import io.freshet.consensus.wire.GroupMessage;
import io.freshet.consensus.wire.LogEnd;
import io.freshet.consensus.wire.Membership;
import io.freshet.runtime.NodeId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What the witnesses that confirmed this disk said of their own logs.
 *
 * <p>A witness that crashed may have forgotten the last stamps that it saw, but not the entries
 * that came with them. So until a replica's log has reached a witness's, it acts as if it held that
 * log: it backs no candidate with a shorter one, and follows no leader from before its last entry.
 */
final class Testimony {
  private static final Comparator<LogEnd> BY_REACH =
      Comparator.comparingInt(LogEnd::getTerm).thenComparingLong(LogEnd::getIndex);

  private final SharedLog log;

  /** For each witness that has answered, the ends that this node's logs have yet to reach. */
  private final Map<NodeId, List<LogEnd>> unreached = new TreeMap<>();

  /** The witnesses that have fsynced this disk's tenure. */
  private final Set<NodeId> saved = new HashSet<>();

  /** The witnesses whose disks took no writes when they last answered. */
  private final Set<NodeId> failing = new HashSet<>();

  Testimony(SharedLog log) {
    this.log = log;
  }

  boolean isFrom(NodeId witness) {
    return unreached.containsKey(witness);
  }

  boolean isSavedBy(NodeId witness) {
    return saved.contains(witness);
  }

  boolean hasFailingDisk(NodeId witness) {
    return failing.contains(witness);
  }

  void noteFailingDisk(NodeId witness) {
    failing.add(witness);
  }

  void noteSavedBy(NodeId witness) {
    failing.remove(witness);
    saved.add(witness);
  }

  void add(NodeId witness, List<LogEnd> ends) {
    unreached.put(witness, new ArrayList<>(ends));
    review();
  }

  /**
   * Takes a witness's later word where it asks for less. Both logs hold all that was committed, and
   * the earlier one may have ended in entries that nobody has any longer. News of the members
   * counts only with the log that brought it.
   */
  void amend(NodeId witness, List<LogEnd> ends) {
    List<LogEnd> amended = new ArrayList<>();
    for (LogEnd end : ends) {
      if (log.groups().stream().anyMatch(group -> hasLaterMembers(end, group))) {
        amended.add(end);
      } else {
        unreached.getOrDefault(witness, List.of()).stream()
            .filter(earlier -> earlier.getGroup().equals(end.getGroup()))
            .forEach(earlier -> amended.add(BY_REACH.compare(end, earlier) < 0 ? end : earlier));
      }
    }
    add(witness, amended);
  }

  /**
   * A group's members, by this disk or by a witness that has seen later ones committed. Its log
   * holds all that earlier members acknowledged, so those need not be asked.
   */
  Membership members(StoredGroup group) {
    return ends()
        .filter(end -> hasLaterMembers(end, group))
        .map(LogEnd::getMembers)
        .max(Comparator.comparingLong(Membership::getIndex))
        .orElseGet(group::latestMembership);
  }

  private static boolean hasLaterMembers(LogEnd end, StoredGroup group) {
    return end.getGroup().equals(group.name())
        && end.getHistory() == group.state().getHistory()
        && end.getMembers().getIndex() > group.latestMembership().getIndex();
  }

  /** Drops the ends that have been reached, and binds the groups to the rest. */
  void review() {
    unreached.values().forEach(ends -> ends.removeIf(this::isReached));
    log.groups().forEach(StoredGroup::forgetWitnessedEnd);
    ends().forEach(end -> log.group(end.getGroup()).witnessed(end));
  }

  private boolean isReached(LogEnd end) {
    return log.groups().stream()
        .map(StoredGroup::end)
        .noneMatch(own ->
            own.getGroup().equals(end.getGroup())
                && own.getHistory() == end.getHistory()
                && BY_REACH.compare(own, end) < 0);
  }

  void clear() {
    unreached.clear();
    saved.clear();
    failing.clear();
    review();
  }

  boolean isSettled() {
    return ends().findAny().isEmpty();
  }

  /** Whether a message is a leader's, from a term that a witness has seen to be over. */
  boolean outdates(GroupMessage message) {
    return (message.hasAppend() || message.hasPing())
        && ends()
            .anyMatch(end ->
                end.getGroup().equals(message.getGroup()) && end.getTerm() > message.getTerm());
  }

  /** The witnesses whose log is ahead of this node's in one of these groups. */
  Stream<NodeId> ahead(Predicate<String> groups) {
    return unreached.entrySet().stream()
        .filter(said -> said.getValue().stream().map(LogEnd::getGroup).anyMatch(groups))
        .map(Map.Entry::getKey);
  }

  private Stream<LogEnd> ends() {
    return unreached.values().stream().flatMap(List::stream);
  }
}
