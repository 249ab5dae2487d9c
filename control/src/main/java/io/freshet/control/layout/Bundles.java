package io.freshet.control.layout;

import io.freshet.control.Role;
import io.freshet.control.wire.Member;
import io.freshet.control.wire.Shard;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Gathers the shards of a finely split cluster into one bundle for each column of machines. The
 * first shard of a bundle is placed as any other, and the rest follow it. So they share their
 * messages, and a search asks as few nodes as if they had been merged.
 */
final class Bundles {
  /** The numbers of the shards that follow, by that of the shard that they follow. */
  private final Map<Integer, List<Integer>> followers = new TreeMap<>();

  private final List<Shard> shards;

  private Bundles(List<Shard> shards) {
    this.shards = shards;
    shards.stream()
        .filter(shard -> !shard.hasBeside())
        .forEach(shard -> followers.put(shard.getNumber(), new ArrayList<>()));
    shards.stream()
        .filter(Shard::hasBeside)
        .forEach(shard -> followersOf(shard.getBeside()).add(shard.getNumber()));
  }

  /** The shards, with as many bundles as the machines call for, and as few of them changed. */
  static List<Shard> regroup(Layout layout, Set<String> lost, List<Shard> shards) {
    Bundles bundles = new Bundles(shards);
    int wanted = bundles.wanted(layout, lost);
    if (wanted == bundles.followers.size()) {
      return shards;
    }
    bundles.dissolveDownTo(wanted);
    bundles.evenOut(wanted);
    List<Shard> next = new ArrayList<>(shards);
    next.replaceAll(shard -> shard.toBuilder().clearBeside().build());
    bundles.followers.forEach((head, numbers) ->
        numbers.forEach(
            number -> next.set(number, next.get(number).toBuilder().setBeside(head).build())));
    return next;
  }

  private int wanted(Layout layout, Set<String> lost) {
    List<Member> machines =
        layout.members().values().stream()
            .filter(member -> Layout.accepts(member, Role.STAGING))
            .filter(member -> !lost.contains(member.getAddress()))
            .toList();
    int copies = layout.policy().getStagingCopies();
    int columns = Rows.columns(machines, copies);
    int count = shards.size();
    boolean bundled = followers.size() < count;
    boolean pays =
        columns >= Rows.LEAST_SHARDS && (bundled ? count > columns : count >= 2 * columns);
    // No machine may hold more than the fullest would without bundles.
    return pays && Math.ceilDiv(count, columns) <= Math.ceilDiv(count * copies, machines.size())
        ? columns
        : count;
  }

  /** Keeps the largest bundles that lie on different machines, and shares out the others. */
  private void dissolveDownTo(int wanted) {
    List<Integer> heads = new ArrayList<>(followers.keySet());
    heads.sort(Comparator.comparingInt(this::size).reversed());
    List<Integer> loose = new ArrayList<>();
    Set<String> taken = new HashSet<>();
    for (int kept = 0; kept < wanted && !heads.isEmpty(); kept++) {
      Integer head = Collections.min(heads, Comparator.comparingLong(at -> overlap(at, taken)));
      heads.remove(/* element */ head);
      taken.addAll(nodes(head));
    }
    for (int head : heads) {
      loose.add(head);
      loose.addAll(followersOf(head));
      followers.remove(head);
    }
    int most = Math.ceilDiv(shards.size(), wanted);
    for (int number : loose) {
      Set<String> present = Set.copyOf(nodes(number));
      int head =
          Collections.min(
              followers.keySet(),
              Comparator.comparing((Integer at) -> size(at) >= most)
                  .thenComparingLong(at -> -overlap(at, present))
                  .thenComparingInt(this::size));
      followersOf(head).add(number);
    }
  }

  private void evenOut(int wanted) {
    Comparator<Integer> bySize = Comparator.comparingInt(this::size);
    while (followers.size() < wanted) {
      int freed = followersOf(Collections.max(followers.keySet(), bySize)).removeLast();
      followers.put(freed, new ArrayList<>());
    }
    while (true) {
      int largest = Collections.max(followers.keySet(), bySize);
      int smallest = Collections.min(followers.keySet(), bySize);
      if (size(largest) - size(smallest) <= 1) {
        return;
      }
      followersOf(smallest).add(followersOf(largest).removeLast());
    }
  }

  private List<Integer> followersOf(int head) {
    return followers.computeIfAbsent(head, _ -> new ArrayList<>());
  }

  private int size(int head) {
    return 1 + followersOf(head).size();
  }

  private List<String> nodes(int number) {
    return shards.get(number).getStaging().getWantedList();
  }

  private long overlap(int number, Set<String> others) {
    return nodes(number).stream().filter(others::contains).count();
  }
}
