package io.freshet.control.layout;

import io.freshet.control.Role;
import io.freshet.control.wire.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the nodes for one kind of duty, one set of copies at a time, keeping count of the load.
 *
 * <p>A place is better if fewer other copies share its machine, and then its zone, then if its node
 * is not full, then if it is among the favoured nodes, then if its node has less load for its speed
 * and cores. A copy moves only to a strictly better place, so the moves come to an end.
 */
final class Spread {
  private record Place(
      boolean unusable,
      int clashes,
      boolean full,
      boolean unfavoured,
      double burden,
      String node) {}

  /** A slow node gets about half as much, but its first copy before another gets a second. */
  private static final int BURDEN = 4;

  private static final int BURDEN_IF_SLOW = 7;

  /** More than all the copies that can share a zone. */
  private static final int CLASHES_ON_A_MACHINE = 1000;

  /** A lost copy must not make another node short of room, which would stop all bulk rows. */
  private static final double REPAIRED_UP_TO = 0.95;

  /** A drain, or a set that has one live copy, may take a node's last room short of its reserve. */
  private static final double RESCUED_UP_TO = 1.1;

  /** Any other move must leave some room, so that it is not soon undone. */
  private static final double MOVED_UP_TO = 0.9;

  private static final Comparator<Place> BY_COST =
      Comparator.comparing(Place::unusable)
          .thenComparingInt(Place::clashes)
          .thenComparing(Place::full)
          .thenComparing(Place::unfavoured)
          .thenComparingDouble(Place::burden);

  private final Layout layout;
  private final Speeds speeds;
  private final Role role;
  private final Pace pace;
  private final Map<String, Integer> loads = new HashMap<>();
  private final NavigableSet<String> candidates;
  private final int zones;
  private final int machines;
  private final List<String> absent;

  /**
   * @param duties the nodes of every set of copies of this kind
   */
  Spread(Layout layout, Role role, Pace pace, Stream<? extends List<String>> duties) {
    this(layout, role, pace, duties, Comparator.naturalOrder());
  }

  /**
   * @param ties orders the nodes that have the same load
   */
  Spread(
      Layout layout,
      Role role,
      Pace pace,
      Stream<? extends List<String>> duties,
      Comparator<String> ties) {
    this.candidates = new TreeSet<>(Comparator.comparingDouble(this::turn).thenComparing(ties));
    this.layout = layout;
    this.speeds = new Speeds(layout.members().values());
    this.role = role;
    this.pace = pace;
    duties.flatMap(List::stream).forEach(node -> loads.merge(node, 1, Integer::sum));
    List<Member> members = layout.candidates(role);
    members.forEach(member -> candidates.add(member.getAddress()));
    absent =
        layout.members().values().stream()
            .filter(member -> !member.getAlive() && Layout.accepts(member, role))
            .map(Member::getAddress)
            .toList();
    zones = (int) members.stream().map(Member::getZone).distinct().count();
    machines = (int) candidates.stream().map(Spread::machine).distinct().count();
  }

  /**
   * Brings a set to its size, and replaces nodes that are gone or may no longer have the duty. Such
   * a node stays while there is no other.
   */
  List<String> repair(List<String> present, int size, Predicate<String> gone, Needs needs) {
    List<String> nodes = new ArrayList<>(present);
    while (nodes.size() > size) {
      String worst =
          nodes.stream().filter(gone).findFirst().orElseGet(() -> worst(nodes, needs).node());
      nodes.remove(worst);
      addLoad(worst, -1);
      needs.fit().remove(worst);
    }
    for (String node : List.copyOf(nodes)) {
      if (gone.test(node) || !accepts(node)) {
        Place better = best(nodes, node, needs, fullestFor(layout, nodes));
        if (better != null && pace.tryRepair(better.node())) {
          replace(nodes, node, better.node(), needs);
        }
      }
    }
    while (nodes.size() < size) {
      Place added = best(nodes, null, needs, fullestFor(layout, nodes));
      if (added == null || !pace.tryRepair(added.node())) {
        break;
      }
      nodes.add(added.node());
      addLoad(added.node(), 1);
      needs.fit().add(added.node());
    }
    return nodes;
  }

  /** How full a node may get for a copy that this set lacks. */
  static double fullestFor(Layout layout, List<String> nodes) {
    return nodes.stream().filter(layout::isAlive).count() < 2
            || nodes.stream().anyMatch(node -> layout.isAlive(node) && layout.isDrained(node))
        ? RESCUED_UP_TO
        : REPAIRED_UP_TO;
  }

  /**
   * Sends a copy that is still arriving beside others to a node that has none, such as the
   * replacement of the node that was lost. It would else be made twice.
   */
  List<String> redirect(
      List<String> present, List<String> joining, Set<String> steady, Needs needs) {
    List<String> nodes = new ArrayList<>(present);
    for (String node : holdsData() ? joining : List.<String>of()) {
      if (nodes.contains(node) && load(node) > 1) {
        Place better = best(nodes, node, needs, MOVED_UP_TO);
        if (better != null
            && load(better.node()) == 0
            && isWorthAMove(held(node, nodes, needs), better, steady, needs)
            && pace.tryRepair(better.node())) {
          replace(nodes, node, better.node(), needs);
        }
      }
    }
    return nodes;
  }

  private static boolean isWorthAMove(Place from, Place to, Set<String> steady, Needs needs) {
    return BY_COST.compare(to, from) < 0
        && (!needs.onlyFavoured() || !to.unfavoured() || isForced(from, to))
        && steady.contains(to.node());
  }

  /** How many nodes may have the duty, alive or not, leaving out the lost ones. */
  int nodesBesides(Set<String> lost) {
    return candidates.size() + (int) absent.stream().filter(node -> !lost.contains(node)).count();
  }

  /** Moves at most one copy to a better place, and only among steady nodes. */
  List<String> rebalance(List<String> present, Set<String> steady, Needs needs) {
    if (!pace.mayMakeRoom() || !steady.containsAll(present)) {
      return present;
    }
    List<Place> worstFirst =
        present.stream()
            .map(node -> held(node, present, needs))
            .filter(place -> place.full() || pace.mayRebalance())
            .sorted(BY_COST.reversed())
            .toList();
    for (Place place : worstFirst) {
      Place better =
          mayBeBettered(place, present, needs)
              ? best(present, place.node(), needs, MOVED_UP_TO)
              : null;
      if (better != null
          && isWorthAMove(place, better, steady, needs)
          && pace.tryRebalance(better.node())) {
        List<String> nodes = new ArrayList<>(present);
        replace(nodes, place.node(), better.node(), needs);
        return nodes;
      }
    }
    return present;
  }

  /** Spares the search for a place, which in a full fleet would try every node. */
  private boolean mayBeBettered(Place place, List<String> present, Needs needs) {
    return place.unusable()
        || place.clashes() > 0
        || place.full()
        || !present.containsAll(needs.favoured())
        || burden(candidates.first(), load(candidates.first())) < place.burden();
  }

  private static boolean isForced(Place from, Place to) {
    return from.unusable() || from.full() || to.clashes() < from.clashes();
  }

  /**
   * The best place outside a set, for a copy that joins it or replaces one of it.
   *
   * @param fullest how full it may make its node
   */
  private @Nullable Place best(
      List<String> nodes, @Nullable String replaced, Needs needs, double fullest) {
    List<String> others = nodes.stream().filter(node -> !node.equals(replaced)).toList();
    Predicate<String> isOpen = node -> !nodes.contains(node) && needs.fit().taking(node) <= fullest;
    List<Place> places = new ArrayList<>();
    for (String node : needs.favoured()) {
      if (candidates.contains(node) && isOpen.test(node)) {
        places.add(offered(node, others, needs));
      }
    }
    int fewestClashes = fewestClashes(others);
    for (String node : candidates) {
      if (isOpen.test(node)) {
        places.add(offered(node, others, needs));
        if (places.getLast().clashes() <= fewestClashes && !places.getLast().full()) {
          break; // Candidates come in their turn.
        }
      }
    }
    return places.stream().min(BY_COST).orElse(null);
  }

  /** A lower bound on the clashes of any candidate with these nodes. */
  private int fewestClashes(List<String> others) {
    return CLASHES_ON_A_MACHINE * fewestSharing(others, Spread::machine, machines)
        + fewestSharing(others, this::zone, zones);
  }

  private int fewestSharing(List<String> others, UnaryOperator<String> domainOf, int domains) {
    Map<String, Long> byDomain =
        others.stream()
            .filter(candidates::contains)
            .collect(Collectors.groupingBy(domainOf, Collectors.counting()));
    return byDomain.isEmpty() || byDomain.size() < domains
        ? 0
        : Collections.min(byDomain.values()).intValue();
  }

  private static int sharing(String node, List<String> others, UnaryOperator<String> domainOf) {
    String domain = domainOf.apply(node);
    return (int) others.stream().map(domainOf).filter(domain::equals).count();
  }

  /** The host of a node's address, which the nodes of one {@code --processes} share. */
  static String machine(String node) {
    int port = node.lastIndexOf(':');
    return port < 0 ? node : node.substring(0, port);
  }

  private Place worst(List<String> nodes, Needs needs) {
    return Collections.max(
        nodes.reversed().stream().map(node -> held(node, nodes, needs)).toList(), BY_COST);
  }

  /** The place that a copy has, costed as if it were not there yet. */
  private Place held(String node, List<String> nodes, Needs needs) {
    List<String> others = nodes.stream().filter(other -> !other.equals(node)).toList();
    double burden = burden(node, load(node) - 1) - OtherDuties.allowance(layout.member(node), role);
    return place(node, others, needs, burden, needs.fit().holding(node) > 1);
  }

  private Place offered(String node, List<String> others, Needs needs) {
    return place(
        node, others, needs, burden(node, load(node)), needs.fit().taking(node) > MOVED_UP_TO);
  }

  private Place place(String node, List<String> others, Needs needs, double burden, boolean full) {
    int clashes =
        CLASHES_ON_A_MACHINE * sharing(node, others, Spread::machine)
            + sharing(node, others, this::zone);
    boolean unfavoured = !needs.favoured().contains(node);
    return new Place(!candidates.contains(node), clashes, full, unfavoured, burden, node);
  }

  /** Slow machines get their first data in turn, or the last shards would have no other. */
  private double turn(String node) {
    return holdsData() && load(node) == 0
        ? OtherDuties.burden(layout.member(node), role)
        : burden(node, load(node));
  }

  private boolean holdsData() {
    return role == Role.STAGING || role == Role.SEARCH;
  }

  /**
   * What a node would bear with one copy beside this load. The first weighs the same on any size,
   * so a small machine is not left idle.
   */
  private double burden(String node, int load) {
    Member member = layout.member(node);
    boolean slow = holdsData() ? speeds.isSlowForGood(member) : member.getSlow();
    return (load / speeds.size(member) + 1) * (slow ? BURDEN_IF_SLOW : BURDEN)
        + OtherDuties.burden(member, role);
  }

  private void replace(List<String> nodes, String from, String to, Needs needs) {
    needs.fit().remove(from);
    needs.fit().add(to);
    nodes.set(nodes.indexOf(from), to);
    addLoad(from, -1);
    addLoad(to, 1);
  }

  private void addLoad(String node, int change) {
    boolean candidate = candidates.remove(node);
    loads.merge(node, change, Integer::sum);
    if (candidate) {
      candidates.add(node);
    }
  }

  private int load(String node) {
    return loads.getOrDefault(node, 0);
  }

  // A founder may be a controller before its first heartbeat has made it a member.
  private boolean accepts(String node) {
    Member member = layout.members().get(node);
    return member == null || Layout.accepts(member, role);
  }

  private String zone(String node) {
    Member member = layout.members().get(node);
    return member == null ? node : member.getZone();
  }
}
