package io.freshet.control.group;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.freshet.control.layout.Layout;
import io.freshet.control.wire.Member;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Which nodes stand between the control leader and the rest of a large fleet. There are about √n,
 * so the leader and each of them talk to about √n nodes.
 */
public final class Deputies {
  private Deputies() {}

  public static List<String> of(Layout layout) {
    return layout.members().values().stream()
        .filter(Member::getDeputy)
        .map(Member::getAddress)
        .toList();
  }

  /** Whether a node always speaks to the leader itself. */
  public static boolean goesDirect(Layout layout, String node) {
    return layout.member(node).getDeputy() || Layout.holders(layout.controllers()).contains(node);
  }

  /**
   * The deputies from now on. The zones have about as many each, so that the loss of one leaves
   * most. Within its zone's share, one that is fit stays, since its nodes would have to move.
   *
   * @param heardLately only such a node is newly appointed
   */
  static Set<String> appoint(
      Layout layout, Collection<Member> members, Predicate<String> heardLately) {
    if (members.size() <= Protocol.MOST_DIRECT_NODES) {
      return Set.of();
    }
    // A new cluster appoints them all at once, or the first few would get every node that joins.
    int size = Math.max(members.size(), layout.shards().isEmpty() ? layout.policy().getNodes() : 0);
    Set<String> controllers = new HashSet<>(Layout.holders(layout.controllers()));
    List<Member> fittestFirst =
        members.stream()
            .filter(member -> member.getAlive() && !member.getDraining())
            .filter(member -> !controllers.contains(member.getAddress()))
            .filter(member ->
                layout.member(member.getAddress()).getDeputy()
                    || heardLately.test(member.getAddress()))
            .sorted(
                Comparator.comparing(
                        (Member member) -> !layout.member(member.getAddress()).getDeputy())
                    .thenComparing(Member::getSlow)
                    // Neighbours by address tend to share a zone, and to be restarted together.
                    .thenComparingInt(member -> Integer.reverse(member.getAddress().hashCode())))
            .toList();
    Multiset<String> zones = HashMultiset.create();
    Map<String, Integer> placeInZone = new HashMap<>();
    fittestFirst.forEach(
        member -> placeInZone.put(member.getAddress(), zones.add(member.getZone(), 1)));
    return fittestFirst.stream()
        .sorted(Comparator.comparing(member -> placeInZone.get(member.getAddress())))
        .limit((long) Math.ceil(Math.sqrt(size)))
        .map(Member::getAddress)
        .collect(Collectors.toSet());
  }
}
