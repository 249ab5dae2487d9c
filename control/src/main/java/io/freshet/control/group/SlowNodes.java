package io.freshet.control.group;

import io.freshet.control.layout.Speeds;
import io.freshet.control.wire.Condition;
import io.freshet.control.wire.Heartbeat;
import io.freshet.control.wire.Member;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides which nodes are marked as slow: those whose cores are much slower than most, and those
 * that are left a much smaller share of their cores. See journal/slow-nodes.md.
 *
 * <p>A node that has been relieved may look well for that reason alone. So a mark for a small share
 * outlasts its cause, and twice as long each time that it returns.
 */
final class SlowNodes {
  private static final double STARVED_BELOW = 0.75;
  static final double STARVED_UNTIL = 0.85;
  private static final Duration FIRST_HOLD = Duration.ofSeconds(30);
  private static final int MOST_DOUBLINGS = 5;
  private static final Duration MEMORY = Duration.ofMinutes(30);

  /** Each shard needs a copy that is not marked, to take over from those that are. */
  private static final int NODES_A_MARK = 3;

  /** Every node applies each change of the marks, so a large fleet gathers them for longer. */
  private static final Duration PERIOD_FOR_A_NODE = Duration.ofMillis(40);

  private static final Duration SHORTEST_PERIOD = Duration.ofSeconds(1);

  /** The times that a node has been marked, beyond the first, and when it last looked slow. */
  private record History(int returns, Duration seenAt) {}

  private final Set<String> marked = new HashSet<>();

  /** Only these keep their marks for cores that are somewhat slow, which mark no node. */
  private final Set<String> withSlowCores = new HashSet<>();

  private final Map<String, History> histories = new HashMap<>();
  private Duration judgedAt = Duration.ZERO;

  /** A new control leader goes on from the marks of the last one. */
  SlowNodes(Collection<Member> members) {
    members.stream()
        .filter(Member::getSlow)
        .forEach(member -> hold(member.getAddress(), Duration.ZERO));
  }

  boolean isSlow(String node) {
    return marked.contains(node);
  }

  boolean isDue(Duration now, int members) {
    Duration waited = now.minus(judgedAt);
    return waited.compareTo(SHORTEST_PERIOD) >= 0
        && waited.compareTo(PERIOD_FOR_A_NODE.multipliedBy(members)) >= 0;
  }

  /**
   * Says whether any mark has changed.
   *
   * @param now how long this leader has led
   * @param reported the last heartbeat of each live node
   */
  boolean judge(Duration now, Collection<Heartbeat> reported) {
    judgedAt = now;
    List<Heartbeat> beats = withSharedCoresAlike(reported);
    Set<String> before = Set.copyOf(marked);
    Speeds speeds = new Speeds(beats.stream().map(Heartbeat::getSelf).toList());
    for (Heartbeat beat : beats) {
      if (speeds.hasSlowCores(beat.getSelf(), withSlowCores.remove(address(beat)))) {
        withSlowCores.add(address(beat));
      }
    }
    double usual = usualShare(beats);
    List<Heartbeat> worstFirst =
        beats.stream()
            .filter(beat -> isStarved(beat, usual) || withSlowCores.contains(address(beat)))
            .sorted(
                Comparator.comparingDouble(
                        (Heartbeat beat) -> share(beat) * speeds.relative(beat.getSelf()))
                    .thenComparing(SlowNodes::address))
            .toList();
    Set<String> lookSlow = worstFirst.stream().map(SlowNodes::address).collect(Collectors.toSet());
    for (Heartbeat beat : beats) {
      // Sparing it would now give its work to nodes that are far worse off.
      if (usual < STARVED_BELOW * share(beat) && !lookSlow.contains(address(beat))) {
        marked.remove(address(beat));
      }
    }
    marked.removeIf(node -> !lookSlow.contains(node) && hasLapsed(node, now));
    for (Heartbeat beat : worstFirst) {
      if (isSlow(address(beat)) || marked.size() < Math.max(1, beats.size() / NODES_A_MARK)) {
        if (isStarved(beat, usual)) {
          hold(address(beat), now);
        }
        marked.add(address(beat));
      }
    }
    withSlowCores.retainAll(marked);
    histories.values().removeIf(history -> now.minus(history.seenAt()).compareTo(MEMORY) > 0);
    return !marked.equals(before);
  }

  /**
   * Nodes that share their cores take them from each other, and the idlest is left the least.
   * Sparing it would move its work to the same cores, so each counts as the best of them.
   */
  private static List<Heartbeat> withSharedCoresAlike(Collection<Heartbeat> beats) {
    Map<Long, Integer> leastLost = new HashMap<>();
    beats.stream()
        .map(Heartbeat::getCondition)
        .filter(condition -> condition.getCoresId() != 0)
        .forEach(condition ->
            leastLost.merge(condition.getCoresId(), condition.getLostCpuPercent(), Math::min));
    return beats.stream()
        .map(beat -> {
          Condition own = beat.getCondition();
          int lost = leastLost.getOrDefault(own.getCoresId(), own.getLostCpuPercent());
          return lost == own.getLostCpuPercent()
              ? beat
              : beat.toBuilder().setCondition(own.toBuilder().setLostCpuPercent(lost)).build();
        })
        .toList();
  }

  /** The median of the shares of their cores that the nodes are left. */
  static double usualShare(Collection<Heartbeat> beats) {
    double[] shares = beats.stream().mapToDouble(SlowNodes::share).sorted().toArray();
    return shares.length == 0 ? 1 : shares[shares.length / 2];
  }

  static double share(Heartbeat beat) {
    return 1 - beat.getCondition().getLostCpuPercent() / 100.0;
  }

  private boolean isStarved(Heartbeat beat, double usual) {
    return share(beat) < usual * (isSlow(address(beat)) ? STARVED_UNTIL : STARVED_BELOW);
  }

  private void hold(String node, Duration now) {
    History earlier = histories.get(node);
    int added = marked.add(node) ? 1 : 0;
    histories.put(node, new History(earlier == null ? 0 : earlier.returns() + added, now));
  }

  private boolean hasLapsed(String node, Duration now) {
    History history = histories.get(node);
    return history == null
        || now.minus(history.seenAt())
                .compareTo(
                    FIRST_HOLD.multipliedBy(1L << Math.min(MOST_DOUBLINGS, history.returns())))
            > 0;
  }

  private static String address(Heartbeat beat) {
    return beat.getSelf().getAddress();
  }
}
