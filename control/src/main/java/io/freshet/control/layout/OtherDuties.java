package io.freshet.control.layout;

import io.freshet.control.Role;
import io.freshet.control.wire.Member;
import io.freshet.control.wire.Shard;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Counts what the collections that were planned so far give each node to do.
 *
 * <p>Each collection spreads its own copies evenly, since they are of one size. The counts only
 * decide between places that are otherwise equal. No collection yields to a later one, so the moves
 * come to an end, and {@code default} lies as if it were alone.
 */
final class OtherDuties {
  /** Beside the roles' names. */
  private static final String LEADS = "LEADS";

  /** Small enough that all the others together weigh less than one duty of a collection's own. */
  private static final double WEIGHT = 1e-5;

  private final Map<String, Map<String, Integer>> byNode = new TreeMap<>();

  void count(Layout collection) {
    for (Shard shard : collection.shards()) {
      add(Role.STAGING.name(), shard.getStaging().getWantedList());
      add(Role.SEARCH.name(), shard.getSearch().getWantedList());
      add(LEADS, List.of(shard.getStaging().getWanted(0)));
    }
    collection.epochs().forEach(epoch -> add(Role.CONTROL.name(), Layout.keepers(epoch)));
    add(Role.SOURCE.name(), collection.connectors().getNodeBySourceMap().values());
  }

  private void add(String kind, Collection<String> nodes) {
    nodes.forEach(
        node -> byNode.computeIfAbsent(node, _ -> new TreeMap<>()).merge(kind, 1, Integer::sum));
  }

  /** The members that have such duties, with the counts in them. */
  List<Member> notedIn(Layout layout) {
    return byNode.entrySet().stream()
        .filter(node -> layout.members().containsKey(node.getKey()))
        .map(node ->
            layout.member(node.getKey()).toBuilder().putAllOtherDuties(node.getValue()).build())
        .toList();
  }

  static double burden(Member member, Role role) {
    return WEIGHT * member.getOtherDutiesOrDefault(role.name(), 0);
  }

  /** What a place that is held costs less, so that a difference of one duty moves nothing. */
  static double allowance(Member member, Role role) {
    return Math.min(1.5 * WEIGHT, burden(member, role));
  }

  static double burdenOfLeading(Member member) {
    return WEIGHT * member.getOtherDutiesOrDefault(LEADS, 0);
  }
}
