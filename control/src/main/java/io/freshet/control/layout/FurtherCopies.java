package io.freshet.control.layout;

import io.freshet.control.ClusterSettings;
import io.freshet.control.Role;
import io.freshet.control.wire.Member;
import io.freshet.control.wire.Policy;
import io.freshet.control.wire.Shard;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Turns spare room into search copies beyond the configured number, and takes them back.
 *
 * <p>Every copy applies every change, and a search costs the same wherever it runs. So room alone
 * is no reason for a copy. One is made only where it lets searches use more or better cores: on a
 * machine that has no search copy, and on a faster machine where a shard has several slow ones. One
 * slow copy needs no stand-in: searches avoid it, and hosts that starve a machine come and go.
 */
public final class FurtherCopies {
  private static final double MADE_UP_TO = 0.8;
  private static final double KEPT_UP_TO = 0.95;

  private final Layout layout;
  private final Observations seen;
  private final Capacity capacity;
  private final Pace pace;
  private final Speeds speeds;
  private final List<Shard> shards;
  private final int required;
  private final Map<String, Integer> requiredOn = new HashMap<>();
  private final Map<String, Integer> furtherOn = new HashMap<>();
  private final Map<String, Integer> leads = new HashMap<>();
  private final int usualCopies;

  FurtherCopies(
      Layout layout, Observations seen, Capacity capacity, Pace pace, List<Shard> shards) {
    this.layout = layout;
    this.seen = seen;
    this.capacity = capacity;
    this.pace = pace;
    this.shards = new ArrayList<>(shards);
    speeds = new Speeds(layout.members().values());
    required = layout.policy().getSearchCopies();
    for (Shard shard : shards) {
      required(shard).forEach(node -> requiredOn.merge(node, 1, Integer::sum));
      leads.merge(shard.getStaging().getWanted(0), 1, Integer::sum);
    }
    usualCopies = Math.max(1, shards.size() * required / Math.max(1, requiredOn.size()));
  }

  /** Sets the number of search copies, or with 0 leaves it to the cluster. */
  public static Policy.Builder withSearchCopies(Policy.Builder policy, int copies) {
    return policy
        .setSearchCopies(copies == 0 ? ClusterSettings.DEFAULT_COPIES : copies)
        .setSearchCopiesGiven(copies != 0);
  }

  private static boolean areAllowed(Policy policy) {
    // Release 0.2.0 did not note whether the number was given.
    return !policy.getSearchCopiesGiven()
        && policy.getSearchCopies() == ClusterSettings.DEFAULT_COPIES;
  }

  /** The nodes of a shard's search copies, without the further ones. */
  static List<String> required(Shard shard) {
    return shard.getSearch().getWantedList().stream()
        .filter(node -> !shard.getFurtherList().contains(node))
        .toList();
  }

  /** A shard with these search copies. A further one that is now required counts as that. */
  static Shard with(Shard shard, List<String> required, List<String> further, long version) {
    List<String> besides = further.stream().filter(node -> !required.contains(node)).toList();
    List<String> wanted = Stream.concat(required.stream(), besides.stream()).toList();
    return shard.toBuilder()
        .setSearch(Handover.towards(shard.getSearch(), wanted, version))
        .clearFurther()
        .addAllFurther(besides)
        .build();
  }

  List<Shard> plan() {
    shards.replaceAll(this::withoutNeedless);
    if (areAllowed(layout.policy()) && seen.calm()) {
      List<Member> machines =
          layout.candidates(Role.SEARCH).stream()
              .filter(member -> seen.steady().contains(member.getAddress()))
              .sorted(Comparator.comparingDouble(this::burden))
              .toList();
      // Spare machines come first, since each may make a stand-in needless.
      machines.stream().filter(this::isSpare).forEach(this::offer);
      machines.stream().filter(member -> !isSpare(member)).forEach(this::offer);
    }
    return shards;
  }

  private Shard withoutNeedless(Shard shard) {
    List<String> kept = new ArrayList<>();
    Capacity.Fit fit = capacity.fit(Capacity.Kind.FURTHER, shard);
    for (String node : shard.getFurtherList()) {
      Member member = layout.member(node);
      List<String> others = Stream.concat(required(shard).stream(), kept.stream()).toList();
      if (areAllowed(layout.policy())
          && Layout.accepts(member, Role.SEARCH)
          && !seen.lost().contains(node)
          && fit.holding(node) <= KEPT_UP_TO
          && helps(member, others)) {
        kept.add(node);
        furtherOn.merge(node, 1, Integer::sum);
      } else {
        fit.remove(node);
      }
    }
    return with(shard, required(shard), kept, layout.version());
  }

  /** Gives a machine a copy of the shard whose searches have the least speed to draw on. */
  private void offer(Member member) {
    String node = member.getAddress();
    if (!pace.mayRebalance()) {
      return;
    }
    shards.stream()
        .filter(shard -> helps(member, shard.getSearch().getWantedList()) && mayCopy(shard, node))
        .min(Comparator.comparingDouble(this::speedOfCopies))
        .filter(shard -> Layout.isSettled(shard.getSearch()) && pace.tryRebalance(node))
        .ifPresent(shard -> {
          List<String> further = new ArrayList<>(shard.getFurtherList());
          further.add(node);
          capacity.fit(Capacity.Kind.FURTHER, shard).add(node);
          shards.set(shard.getNumber(), with(shard, required(shard), further, layout.version()));
        });
  }

  private boolean mayCopy(Shard shard, String node) {
    return !Layout.holders(shard.getSearch()).contains(node)
        && required(shard).size() >= required
        && seen.steady().containsAll(shard.getSearch().getWantedList())
        && capacity.fit(Capacity.Kind.FURTHER, shard).taking(node) <= MADE_UP_TO;
  }

  /** Whether a further copy on this machine would be worth its cost, beside these others. */
  private boolean helps(Member member, List<String> others) {
    if (others.size() >= 2 * required
        || furtherOn.getOrDefault(member.getAddress(), 0) >= usualCopies) {
      return false;
    }
    return isSpare(member)
        || (!speeds.isSlowForGood(member)
            && others.stream().filter(node -> !speeds.isSlowForGood(layout.member(node))).count()
                < required - 1);
  }

  private boolean isSpare(Member member) {
    return !requiredOn.containsKey(member.getAddress());
  }

  private double burden(Member member) {
    String node = member.getAddress();
    int duties =
        requiredOn.getOrDefault(node, 0)
            + furtherOn.getOrDefault(node, 0)
            + leads.getOrDefault(node, 0);
    return (duties + 1) / speeds.power(member);
  }

  private double speedOfCopies(Shard shard) {
    return shard.getSearch().getWantedList().stream()
        .mapToDouble(node -> speeds.power(layout.member(node)))
        .sum();
  }
}
