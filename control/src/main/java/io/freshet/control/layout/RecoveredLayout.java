package io.freshet.control.layout;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.freshet.control.Recoveries;
import io.freshet.control.Role;
import io.freshet.control.wire.Copies;
import io.freshet.control.wire.Delta;
import io.freshet.control.wire.Epoch;
import io.freshet.control.wire.Keeper;
import io.freshet.control.wire.LedShard;
import io.freshet.control.wire.Member;
import io.freshet.control.wire.NodeReport;
import io.freshet.control.wire.Shard;
import io.freshet.control.wire.Split;
import io.freshet.model.config.Configuration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the first layout of a control group that is founded anew. It starts from the newest layout
 * that is left, and goes by the shards' own logs wherever those know more.
 *
 * @param reports by address, from the nodes that answered
 * @param led by number, every shard that serves or that its parent was sealed for, and maybe others
 */
public record RecoveredLayout(
    long recovery, Layout newest, Map<String, NodeReport> reports, Map<Integer, LedShard> led) {

  /**
   * The layout, still with the configuration and the gaps that it had.
   *
   * @param founder the group's only voter at first. It hands over like any other that is not wanted
   * @param millis the least that the time of the cut is
   */
  public Delta.Builder whole(String founder, long millis) {
    Layout layout =
        newest.with(newest.change().addAllMembers(members()).addAllShards(shards()).build());
    List<String> seats =
        new Spread(layout, Role.CONTROL, Pace.unlimited(), Stream.empty())
            .repair(
                List.of(), Planner.controllersWanted(layout.policy()), _ -> false, Needs.none());
    Copies controllers =
        Handover.towards(
            Copies.newBuilder().addWanted(founder).build(),
            seats.isEmpty() ? List.of(founder) : seats,
            firstNumber());
    return layout.whole().toBuilder()
        .setVersion(firstNumber())
        .setControllers(controllers)
        .clearEpochs()
        .addAllEpochs(epochs(layout, controllers.getWantedList(), millis));
  }

  private long firstNumber() {
    return Recoveries.firstCount(recovery) + 1;
  }

  private List<Member> members() {
    return newest.members().values().stream()
        .map(member -> {
          NodeReport report = reports.get(member.getAddress());
          return report == null
              ? member.toBuilder().setAlive(false).setDeputy(false).build()
              : member.toBuilder()
                  .setAlive(true)
                  .clearRoles()
                  .addAllRoles(report.getSelf().getRolesList())
                  .build();
        })
        .toList();
  }

  private List<Shard> shards() {
    return newest.shards().stream().map(this::asItIs).toList();
  }

  private Shard asItIs(Shard shard) {
    Shard.Builder next = shard.toBuilder();
    LedShard found = led.get(shard.getNumber());
    if (found == null) {
      if (!shard.getFounded() && shard.hasSplit()) {
        next.getSplitBuilder().setAttempt(Recoveries.skip(recovery));
      }
      return next.build();
    }
    // A voter that the layout left out would give its replica up.
    next.setFounded(true).setStaging(Handover.afterReport(shard.getStaging(), found.getMembers()));
    if (found.getOpenedAt() > 0) {
      // It may have served and taken writes, so its parent must not answer for its items again.
      next.getSplitBuilder()
          .setStage(Split.Stage.STAGE_SERVING)
          .setSealedAt(found.getSealedAt())
          .setOpenedAt(found.getOpenedAt());
    }
    return next.build();
  }

  /**
   * The newest that a layout or a shard has. Its version is above any that an absent node may hold,
   * so every node and shard takes it, and no number of an index is given out twice.
   */
  public @Nullable Configuration configuration() {
    return Stream.concat(
            Stream.of(newest.configuration()),
            led.values().stream().map(LedShard::getConfiguration))
        .filter(encoded -> !encoded.isEmpty())
        .distinct()
        .map(Configuration::decode)
        .max(Comparator.comparingLong(Configuration::version))
        .map(latest -> latest.skipping(Recoveries.skip(recovery)))
        .orElse(null);
  }

  /**
   * Only committed changes are ever released, so no earlier cut was past the shards' heads. The new
   * version of the configuration takes a sequence in each shard, and the cut begins there, so that
   * no cut is served under both groups.
   */
  private List<Epoch> epochs(Layout layout, List<String> nodes, long millis) {
    List<Keeper> keepers =
        nodes.stream()
            .map(node ->
                Keeper.newBuilder()
                    .setAddress(node)
                    .setIncarnation(requireNonNull(reports.get(node)).getIncarnation())
                    .build())
            .toList();
    int step = configuration() == null ? 0 : 1;
    List<Long> heads =
        layout.shards().subList(0, layout.servingShards()).stream()
            .map(shard -> led.get(shard.getNumber()))
            // A shard that has no group yet holds nothing.
            .map(found -> found == null ? 0 : found.getHead() + step)
            .toList();
    List<Epoch> epochs = new ArrayList<>();
    for (List<Long> floor : Lists.partition(heads, KeeperPlanner.SHARDS_A_RANGE)) {
      epochs.add(
          Epoch.newBuilder()
              .setRange(epochs.size())
              .setNumber(firstNumber())
              .addAllKeepers(keepers)
              .addAllFloor(floor)
              .setFloorMillis(epochs.isEmpty() ? millis : 0)
              .build());
    }
    return epochs;
  }
}
