package io.freshet.control.layout;

import io.freshet.control.Role;
import io.freshet.control.wire.Member;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The shape that a fleet should have: as many rows as copies, where the machines of a row together
 * hold one copy of every shard, and those of a column all hold the same. Every shard costs its own
 * rounds of messages, and every search asks a whole row, so a large fleet has one shard a column.
 */
final class Rows {
  /** So that every node of the smallest full cluster leads a shard. */
  private static final int LEAST_SHARDS = 3;

  /** How much more than an even share of the data the fullest machine may begin with. */
  private static final double MOST_OVER_EVEN = 1.25;

  private Rows() {}

  /** How many shards these machines can hold with one copy on each. */
  static int columns(int machines, int copies) {
    return machines / Math.max(1, copies);
  }

  /** The fewest shards that spread about evenly over a new cluster. */
  static int firstShards(Layout layout) {
    int machines = layout.candidates(Role.STAGING).size();
    int copies = Math.min(machines, layout.policy().getStagingCopies());
    int shards = Math.max(Math.min(machines, LEAST_SHARDS), columns(machines, copies));
    while (Math.ceilDiv(shards * copies, machines) * machines > MOST_OVER_EVEN * shards * copies) {
      shards++;
    }
    return shards;
  }

  /**
   * Orders the nodes column by column. The fastest fill the first row, so that each shard has one
   * to lead it and to answer its searches, and the slowest are left over.
   */
  static Comparator<String> order(Layout layout, Role role, int copies) {
    List<Member> members = layout.candidates(role);
    int columns = columns(members.size(), copies);
    if (columns == 0 || members.stream().allMatch(member -> member.getSpeed() == 0)) {
      return Comparator.naturalOrder();
    }
    List<Member> bySpeed = members.stream().sorted(new Speeds(members).fastestFirst()).toList();
    Map<String, Integer> places = new HashMap<>();
    for (int rank = 0; rank < bySpeed.size(); rank++) {
      int row = rank / columns;
      // The slowest of the first row get the fastest of the others.
      int column = row == 0 ? rank : columns - 1 - rank % columns;
      places.put(bySpeed.get(rank).getAddress(), row < copies ? column * copies + row : rank);
    }
    return Comparator.comparingInt((String node) -> places.getOrDefault(node, Integer.MAX_VALUE))
        .thenComparing(Comparator.naturalOrder());
  }
}
