package io.freshet.control.layout;

import com.google.common.collect.Iterables;
import io.freshet.control.Upgrade;
import io.freshet.control.wire.Delta;
import io.freshet.control.wire.Member;
import io.freshet.model.InvalidInputException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** When the cluster's level may rise. */
public final class Levels {
  private static final int MOST_NAMED = 5;

  private Levels() {}

  public static Upgrade upgradeOf(Layout layout) {
    int target =
        Math.max(layout.level(), needed(layout).mapToInt(Member::getNewestLevel).max().orElse(0));
    return new Upgrade(
        layout.level(),
        target,
        target == layout.level()
            ? List.of()
            : needed(layout).flatMap(member -> obstacle(member, target).stream()).toList(),
        layout.members().values().stream().map(Levels::node).toList());
  }

  /**
   * The delta that finishes the upgrade. It changes nothing if none is under way.
   *
   * @throws InvalidInputException if a node would be left behind
   */
  public static Delta.Builder finish(Layout layout) {
    Upgrade upgrade = upgradeOf(layout);
    List<String> obstacles = upgrade.obstacles();
    if (!obstacles.isEmpty()) {
      throw new InvalidInputException(
          "the upgrade cannot be finished: "
              + String.join("; ", Iterables.limit(obstacles, MOST_NAMED))
              + (obstacles.size() > MOST_NAMED
                  ? "; `freshet upgrade status` names the others"
                  : ""));
    }
    return upgrade.isUnfinished()
        ? layout.change().setLevel(upgrade.targetLevel())
        : layout.change();
  }

  /** A new cluster has nothing to go back to, so it begins at the newest level that all have. */
  static int first(Layout layout) {
    return needed(layout).mapToInt(Member::getNewestLevel).min().orElse(0);
  }

  private static Stream<Member> needed(Layout layout) {
    return layout.members().values().stream()
        .filter(member ->
            member.getAlive()
                || !member.getDraining()
                || !layout.dutiesOf(member.getAddress()).isEmpty());
  }

  /** A node that is down may be on its way back to the older release. */
  private static Optional<String> obstacle(Member member, int target) {
    String node = "node " + member.getAddress();
    if (!member.getAlive()) {
      return Optional.of(node + " is down, so start it or drain it");
    }
    return member.getNewestLevel() < target
        ? Optional.of(node + " still runs release " + member.getRelease())
        : Optional.empty();
  }

  private static Upgrade.Node node(Member member) {
    return new Upgrade.Node(
        member.getAddress(),
        member.getRelease(),
        member.getOldestLevel(),
        member.getNewestLevel(),
        member.getAlive());
  }
}
