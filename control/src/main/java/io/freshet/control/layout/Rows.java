package io.freshet.control.layout;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.freshet.control.Role;
import io.freshet.control.wire.Member;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The shape that a fleet should have: as many rows as copies, where the machines of a row together
 * hold one copy of every shard, and those of a column all hold the same. Every shard costs its own
 * rounds of messages, and every search asks a whole row, so a large fleet has one shard a column.
 */
final class Rows {
  /** So that every node of the smallest full cluster leads a shard. */
  static final int LEAST_SHARDS = 3;

  /** How much more than an even share of the data the fullest machine may begin with. */
  private static final double MOST_OVER_EVEN = 1.25;

  private Rows() {}

  /** How many shards these machines can hold with one copy on each, and zones kept apart. */
  static int columns(List<Member> machines, int copies) {
    Collection<Long> zones =
        machines.stream().collect(groupingBy(Member::getZone, counting())).values();
    long mostInAZone = mostInAColumn(machines, copies);
    int columns = machines.size() / Math.max(1, copies);
    while (usable(zones, columns * mostInAZone) < (long) columns * copies) {
      columns--;
    }
    return columns;
  }

  private static long usable(Collection<Long> zones, long mostOfAZone) {
    return zones.stream().mapToLong(size -> Math.min(size, mostOfAZone)).sum();
  }

  /** The fewest shards that spread about evenly over a new cluster. */
  static int firstShards(Layout layout) {
    List<Member> members = layout.candidates(Role.STAGING);
    int machines = members.size();
    int copies = Math.min(machines, layout.policy().getStagingCopies());
    int columns = columns(members, copies);
    // A zone may be so small that its machines must hold several copies each.
    if (columns >= LEAST_SHARDS && 2 * columns * copies > machines) {
      return columns;
    }
    int shards = Math.max(Math.min(machines, LEAST_SHARDS), machines / copies);
    while (Math.ceilDiv(shards * copies, machines) * machines > MOST_OVER_EVEN * shards * copies) {
      shards++;
    }
    return shards;
  }

  /**
   * Orders the empty machines column by column, and then the others. The fastest fill the first
   * row, so that each shard has one to lead it and to answer its searches.
   */
  static Comparator<String> order(Layout layout, Role role, int copies, Set<String> inUse) {
    List<Member> members = layout.candidates(role);
    if (members.stream().allMatch(member -> member.getSpeed() == 0)) {
      return Comparator.naturalOrder();
    }
    List<Member> bySpeed = members.stream().sorted(new Speeds(members).fastestFirst()).toList();
    List<List<Member>> columns =
        deal(
            bySpeed.stream().filter(member -> !inUse.contains(member.getAddress())).toList(),
            copies);
    columns.forEach(column -> separateZones(column, columns));
    Map<String, Integer> places = new HashMap<>();
    Stream.concat(columns.stream().flatMap(List::stream), bySpeed.stream())
        .forEach(member -> places.putIfAbsent(member.getAddress(), places.size()));
    return Comparator.comparingInt((String node) -> places.getOrDefault(node, Integer.MAX_VALUE))
        .thenComparing(Comparator.naturalOrder());
  }

  /** The slowest machines are left over, and so are those that their zone has too many of. */
  private static List<List<Member>> deal(List<Member> bySpeed, int copies) {
    int count = columns(bySpeed, copies);
    long mostOfAZone = count * mostInAColumn(bySpeed, copies);
    List<List<Member>> columns =
        Stream.<List<Member>>generate(ArrayList::new).limit(count).toList();
    Map<String, Integer> byZone = new HashMap<>();
    int dealt = 0;
    for (Member member : bySpeed) {
      if (dealt < count * copies
          && byZone.merge(member.getZone(), 1, Integer::sum) <= mostOfAZone) {
        // The slowest of the first row get the fastest of the others.
        columns.get(dealt < count ? dealt : count - 1 - dealt % count).add(member);
        dealt++;
      }
    }
    return columns;
  }

  /** Trades machines with other columns, within a row if it can, while that parts a zone's. */
  private static void separateZones(List<Member> column, List<List<Member>> columns) {
    int rows = column.size();
    for (int shift = 0; shift < rows; shift++) {
      for (int row = rows - 1; row >= 0; row--) {
        for (List<Member> other : columns) {
          if (inZoneOf(column.get(row), column) == 1) {
            break;
          }
          int otherRow = (row + shift) % rows;
          Member mine = column.get(row);
          Member theirs = other.get(otherRow);
          if (inZoneOf(mine, column) - inZoneOf(mine, other) > 1
              && inZoneOf(theirs, other) > inZoneOf(theirs, column)) {
            column.set(row, theirs);
            other.set(otherRow, mine);
          }
        }
      }
    }
  }

  private static long inZoneOf(Member member, List<Member> column) {
    return column.stream().filter(other -> other.getZone().equals(member.getZone())).count();
  }

  private static long mostInAColumn(List<Member> machines, int copies) {
    return Math.ceilDiv(
        copies, Math.max(1, machines.stream().map(Member::getZone).distinct().count()));
  }
}
