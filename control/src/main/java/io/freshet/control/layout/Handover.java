package io.freshet.control.layout;

import io.freshet.control.wire.Copies;
import io.freshet.control.wire.GroupMembers;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/** The bookkeeping of a move: a copy is let go only after every wanted one has caught up. */
final class Handover {
  private Handover() {}

  /** The copies with other nodes wanted. Those no longer wanted go on as leaving. */
  static Copies towards(Copies copies, List<String> wanted, long version) {
    if (wanted.equals(copies.getWantedList())) {
      return copies;
    }
    return Copies.newBuilder()
        .addAllWanted(wanted)
        .addAllJoining(
            where(
                wanted,
                node ->
                    !copies.getWantedList().contains(node)
                        || copies.getJoiningList().contains(node)))
        .addAllLeaving(where(Layout.holders(copies), node -> !wanted.contains(node)))
        .setChangedAt(version)
        .build();
  }

  /**
   * Follows a Raft group's leader, which itself removes a member only after its successor votes.
   */
  static Copies afterReport(Copies copies, GroupMembers members) {
    List<String> wanted = copies.getWantedList();
    List<String> joining =
        where(copies.getJoiningList(), node -> !members.getVotersList().contains(node));
    Set<String> leaving = new TreeSet<>(members.getVotersList());
    leaving.addAll(members.getLearnersList());
    if (!members.getVotersList().containsAll(wanted)) {
      leaving.addAll(copies.getLeavingList());
    }
    wanted.forEach(leaving::remove);
    return progressed(copies, joining, leaving);
  }

  /** Follows the search replicas that say they have caught up. */
  static Copies afterReadiness(Copies copies, Predicate<String> ready) {
    if (Layout.isSettled(copies)) {
      return copies;
    }
    return progressed(
        copies,
        where(copies.getJoiningList(), ready.negate()),
        copies.getWantedList().stream().allMatch(ready) ? List.of() : copies.getLeavingList());
  }

  private static Copies progressed(
      Copies copies, List<String> joining, Collection<String> leaving) {
    return copies.toBuilder()
        .clearJoining()
        .addAllJoining(joining)
        .clearLeaving()
        .addAllLeaving(leaving)
        .build();
  }

  private static List<String> where(List<String> nodes, Predicate<String> test) {
    return nodes.stream().filter(test).toList();
  }
}
