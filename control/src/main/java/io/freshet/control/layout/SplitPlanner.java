package io.freshet.control.layout;

import io.freshet.control.ClusterSettings;
import io.freshet.control.Recoveries;
import io.freshet.control.Role;
import io.freshet.control.wire.GroupMembers;
import io.freshet.control.wire.Heartbeat;
import io.freshet.control.wire.Member;
import io.freshet.control.wire.Shard;
import io.freshet.control.wire.ShardReport;
import io.freshet.control.wire.Split;
import io.freshet.control.wire.Split.Stage;
import io.freshet.model.config.Configuration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides which shard is split next, and moves each split through its stages. Children are filled
 * side by side, but begin to serve in the order of their numbers.
 */
public final class SplitPlanner {
  private static final int NODES_A_SPLIT = 8;

  private final Layout layout;
  private final Observations seen;

  SplitPlanner(Layout layout, Observations seen) {
    this.layout = layout;
    this.seen = seen;
  }

  /** Why no split can begin, whatever the shards are like; null if one can. */
  public static @Nullable String obstacle(Layout layout) {
    if (layout.configuration().isEmpty()) {
      return "the cluster has no configuration yet";
    }
    return Configuration.decode(layout.configuration()).indexes().size() > 1
        ? "a second index is being built"
        : null;
  }

  /** Whether the cluster splits its shards by itself. */
  public static boolean isAutomatic(Layout layout) {
    return layout.policy().hasAutomaticSplits()
        ? layout.policy().getAutomaticSplits()
        : layout.policy().getShards() == 0;
  }

  /** The shard that should be added now, without its places; null if none should. */
  @Nullable Shard nextChild() {
    List<Shard> filling = layout.shards().subList(layout.servingShards(), layout.shards().size());
    List<Member> machines =
        layout.candidates(Role.STAGING).stream()
            .filter(member -> seen.steady().contains(member.getAddress()))
            .toList();
    if (layout.shards().size() >= ClusterSettings.MAX_SHARDS
        || filling.size() >= Math.max(1, machines.size() / NODES_A_SPLIT)) {
      return null;
    }
    int columns = Rows.columns(machines, layout.policy().getStagingCopies());
    long[] widths = Widths.of(layout.shards());
    long widest = Arrays.stream(widths).max().orElse(0);
    boolean asked = layout.shards().size() < layout.policy().getLeastShards();
    Set<Integer> busy =
        filling.stream().map(child -> child.getSplit().getParent()).collect(Collectors.toSet());
    for (Shard parent : layout.shards().subList(0, layout.servingShards())) {
      long width = widths[parent.getNumber()];
      ShardReport report = report(parent);
      // The widest go first, so that the shards stay of one size.
      boolean wide = 2 * width > widest + 1 && width > 1;
      // Short of that, a split would relieve no machine, and every search would pay for it.
      boolean halvesHaveColumns =
          !layout.policy().getSplitsOnlyForSize() && (width + 1) * columns > 2 * Widths.HASHES;
      boolean outgrown = (wide && halvesHaveColumns) || (report.getOversized() && width > 1);
      if (((asked && wide) || (outgrown && isAutomatic(layout)))
          && report.getSplittable()
          && !report.getImmovable()
          && !busy.contains(parent.getNumber())
          && isCurrent(report, parent)
          && isWhole(parent)) {
        return obstacle(layout) == null ? childOf(parent, width, report) : null;
      }
    }
    return null;
  }

  /** A report from before a shard's last split describes twice the items that it has. */
  private boolean isCurrent(ShardReport report, Shard shard) {
    return !report.hasHandovers()
        || report.getHandovers()
            >= layout.shards().stream()
                .filter(
                    child -> child.hasSplit() && child.getSplit().getParent() == shard.getNumber())
                .count();
  }

  private Shard childOf(Shard parent, long width, ShardReport report) {
    return Shard.newBuilder()
        .setNumber(layout.shards().size())
        .setFirstHash(parent.getFirstHash() + (int) (width / 2))
        .setSplit(
            Split.newBuilder()
                .setParent(parent.getNumber())
                // A group that was shut out may have begun another child of this number.
                .setAttempt(Recoveries.skip(layout.recovery()))
                .setFirstSequence(report.getSequenceBound()))
        .build();
  }

  /** Whether a shard is being filled, or is dropping what it handed over. */
  boolean isUnderWay() {
    return layout.servingShards() < layout.shards().size()
        || (layout.hasSplits()
            && layout.shards().stream()
                .map(this::report)
                .anyMatch(report -> report.getSequenceBound() > 0 && !report.getSplittable()));
  }

  /** Whether a child's group may never be founded, because one of its founders is gone. */
  boolean hasLostAFounder(Shard shard) {
    return shard.hasSplit()
        && !shard.getFounded()
        && !shard.getStaging().getWantedList().stream().allMatch(layout::isAlive);
  }

  /** A child in its next stage, short of serving. */
  Shard advance(Shard shard) {
    if (!shard.hasSplit() || !shard.getFounded()) {
      return shard;
    }
    Stage stage =
        switch (shard.getSplit().getStage()) {
          case STAGE_FOUNDING -> Stage.STAGE_COPYING;
          case STAGE_COPYING -> mayTakeOver(shard) ? Stage.STAGE_TAKING_OVER : Stage.STAGE_COPYING;
          default -> shard.getSplit().getStage();
        };
    return shard.toBuilder().setSplit(shard.getSplit().toBuilder().setStage(stage)).build();
  }

  /** The parent takes no writes from its seal to the switch, so all that this needs must be up. */
  private boolean mayTakeOver(Shard child) {
    return child.getNumber() == layout.servingShards()
        && report(child).getCaughtUp()
        && isWhole(child)
        && isWhole(layout.shards().get(child.getSplit().getParent()));
  }

  /** The next child as it will serve, if it holds all that its sealed parent had. */
  @Nullable Shard opened() {
    if (layout.servingShards() == layout.shards().size()) {
      return null;
    }
    Shard child = layout.shards().get(layout.servingShards());
    ShardReport report = report(child);
    return report.getOpenedAt() == 0
        ? null
        : child.toBuilder()
            .setSplit(
                child.getSplit().toBuilder()
                    .setStage(Stage.STAGE_SERVING)
                    .setSealedAt(report.getSealedAt())
                    .setOpenedAt(report.getOpenedAt()))
            .build();
  }

  /** Whether every copy that the shard should have is up and has caught up. */
  private boolean isWhole(Shard shard) {
    return Layout.isSettled(shard.getStaging())
        && Layout.isSettled(shard.getSearch())
        && shard.getStaging().getWantedList().stream()
            .allMatch(node -> beat(node).getStagingReadyList().contains(shard.getNumber()))
        && shard.getSearch().getWantedList().stream()
            .allMatch(node -> beat(node).getSearchReadyList().contains(shard.getNumber()));
  }

  private ShardReport report(Shard shard) {
    return Layout.holders(shard.getStaging()).stream()
        .map(this::beat)
        .filter(beat ->
            beat.getLedOrDefault(shard.getNumber(), GroupMembers.getDefaultInstance()).getAttempt()
                == Layout.attempt(shard))
        .map(beat -> beat.getShardReportsMap().get(shard.getNumber()))
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(ShardReport::getOpenedAt))
        .orElse(ShardReport.getDefaultInstance());
  }

  private Heartbeat beat(String node) {
    return seen.heartbeats().getOrDefault(node, Heartbeat.getDefaultInstance());
  }
}
