package io.freshet.control.recovery;

import com.google.common.base.Joiner;
import com.google.common.collect.Iterables;
import io.freshet.control.Recoveries;
import io.freshet.control.layout.Layout;
import io.freshet.control.wire.NodeReport;
import io.freshet.control.wire.StoreReport;
import io.freshet.runtime.level.Release;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Whether a recovery is needed and can be made, and what it would start from.
 *
 * @param isLost whether the control group cannot get a leader from the nodes that answer
 * @param isUnfinished whether that is because an earlier recovery has shut it out
 * @param obstacles why a recovery is refused, each with its remedy; empty if it is not
 * @param survivor the node whose store of the group would be used; null if none is left
 * @param emptied the group's members that answer, but no longer have their stores
 * @param absent the nodes that do not answer
 */
public record Prospect(
    boolean isLost,
    boolean isUnfinished,
    List<String> obstacles,
    @Nullable String survivor,
    List<String> emptied,
    List<String> absent) {
  private static final int MOST_NAMED = 8;

  static Prospect refused(String why) {
    return new Prospect(false, false, List.of(why), null, List.of(), List.of());
  }

  static Prospect of(Survey survey) {
    if (survey.newest().shards().isEmpty()) {
      return refused("the cluster has no shards yet, so it holds nothing to recover");
    }
    if (!survey.nodesThat(NodeReport::getHearsLeader).isEmpty()) {
      return refused("the control group has a leader, so it needs no recovery");
    }
    if (hasMajority(survey)) {
      return refused(
          "most members of the control group are up with their data, so it needs no recovery."
              + " If it finds no leader, `freshet status` says why");
    }
    return new Prospect(
        /* isLost= */ true,
        survey.recovery() > survey.newest().recovery(),
        obstacles(survey),
        survey.survivor().map(Map.Entry::getKey).orElse(null),
        survey.nodesThat(report -> !report.hasStore() && !report.getStoreWaits()).stream()
            .filter(Layout.holders(survey.newest().controllers())::contains)
            .toList(),
        List.copyOf(survey.silent()));
  }

  /** One voter alone would be leading, so it counts as a majority only by that. */
  private static boolean hasMajority(Survey survey) {
    Optional<StoreReport> newest = survey.survivor().map(best -> best.getValue().getStore());
    List<String> voters = newest.map(store -> List.copyOf(store.getVotersList())).orElse(List.of());
    long up =
        survey
            .nodesThat(report ->
                report.hasStore()
                    && Recoveries.of(report.getStore().getRevision()) == survey.recovery())
            .stream()
            .filter(voters::contains)
            .count();
    return up > 1 && 2 * up > voters.size();
  }

  private static List<String> obstacles(Survey survey) {
    List<String> obstacles = new ArrayList<>();
    if (survey.newest().level() < Release.LEVEL_07) {
      obstacles.add(
          "a recovery needs level %d, and the cluster had not finished its upgrade to it. Bring the lost members back, or restore a backup"
              .formatted(Release.LEVEL_07));
    }
    survey
        .nodesThat(NodeReport::getIsRecovering)
        .forEach(
            node -> obstacles.add("node " + node + " is running a recovery; wait for its end"));
    survey
        .nodesThat(NodeReport::getStoreWaits)
        .forEach(node ->
            obstacles.add(
                "node %s has a store of the control group, but waits for witnesses of its disk. Run `freshet vouch` for it if that disk is current, or else stop it"
                    .formatted(node)));
    List<String> shards = survey.shardsLackingMajority(survey.reports().keySet());
    if (!shards.isEmpty()) {
      obstacles.add(withoutMajority(shards));
    }
    return obstacles;
  }

  static String withoutMajority(List<String> shards) {
    return "no leader with a majority of the staging copies answers for %s %s, so acknowledged writes could be missing. Start those nodes, or restore a backup"
        .formatted(shards.size() == 1 ? "shard" : "shards", named(shards));
  }

  /** The first few, for a sentence. */
  public static String named(Collection<?> all) {
    return Joiner.on(", ").join(Iterables.limit(all, MOST_NAMED))
        + (all.size() > MOST_NAMED ? " and " + (all.size() - MOST_NAMED) + " more" : "");
  }

  /** Whether a recovery would help, and would not be refused. */
  public boolean isRemedy() {
    return isLost && obstacles.isEmpty();
  }
}
