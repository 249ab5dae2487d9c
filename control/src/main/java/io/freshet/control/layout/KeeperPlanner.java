package io.freshet.control.layout;

import com.google.common.hash.Hashing;
import com.google.common.math.IntMath;
import io.freshet.control.Cuts;
import io.freshet.control.Recoveries;
import io.freshet.control.Role;
import io.freshet.control.wire.Epoch;
import io.freshet.control.wire.Heartbeat;
import io.freshet.control.wire.Keeper;
import io.freshet.control.wire.Shard;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the keepers of the cut. They hold no data worth copying, so one that dies or restarts is
 * replaced at once. That takes two steps: the epoch is marked as ending, so that any later leader
 * finishes the job, and once it is sealed the next one begins.
 */
public final class KeeperPlanner {
  /** A keeper then takes about 1,300 releases a second, however large the cluster is. */
  public static final int SHARDS_A_RANGE = 32;

  /** Where the first range's vectors hold the time of the cut, once there is one. */
  public static final int TIME_PLACE = SHARDS_A_RANGE;

  /**
   * Nodes of one speed get shards in the order of addresses. In that order the busy keepers of a
   * large cluster would hold all the copies of the same shards, and searches could not turn to a
   * freer node.
   */
  private static final Comparator<String> SHUFFLED =
      Comparator.comparingInt(
              (String node) -> Hashing.murmur3_32_fixed().hashUnencodedChars(node).asInt())
          .thenComparing(Comparator.naturalOrder());

  /** Its keepers carry so little that any node which is not slow will do. */
  private static final int SMALL_CLUSTER = 8;

  private final Layout layout;
  private final Observations seen;
  private final Spread spread;

  private KeeperPlanner(Layout layout, Observations seen, List<Shard> shards) {
    this.layout = layout;
    this.seen = seen;
    Set<String> leaders =
        shards.stream().map(shard -> shard.getStaging().getWanted(0)).collect(Collectors.toSet());
    Speeds speeds = new Speeds(layout.members().values());
    spread =
        new Spread(
            layout,
            Role.CONTROL,
            Pace.unlimited(),
            layout.epochs().stream().map(Layout::keepers),
            layout.members().size() <= SMALL_CLUSTER
                ? Comparator.naturalOrder()
                : Comparator.<String, Boolean>comparing(leaders::contains)
                    .thenComparing(layout::member, speeds.fastestFirst())
                    .thenComparing(SHUFFLED));
  }

  /**
   * The epochs that change.
   *
   * @param opened a child that waits to be admitted
   */
  static List<Epoch> plan(
      Layout layout, Observations seen, List<Shard> shards, @Nullable Shard opened) {
    KeeperPlanner planner = new KeeperPlanner(layout, seen, shards);
    if (layout.epochs().isEmpty()) {
      return IntStream.range(0, IntMath.divide(shards.size(), SHARDS_A_RANGE, RoundingMode.CEILING))
          .mapToObj(range -> planner.first(range, shards.size()))
          .toList();
    }
    List<Epoch> affected = opened == null ? List.of() : affectedBy(layout, opened);
    boolean ending =
        affected.stream().allMatch(epoch -> epoch.getEnding() || planner.canSeal(epoch));
    return layout.epochs().stream()
        .map(epoch ->
            ending && affected.contains(epoch) ? planner.ending(epoch) : planner.step(epoch))
        .filter(epoch -> !epoch.equals(layout.epochs().get(epoch.getRange())))
        .toList();
  }

  /**
   * The epochs that take a child into the cut; none until those that they follow are sealed. From
   * then on no query can be answered under the old map, in which the parent has the child's items.
   */
  static List<Epoch> admit(Layout layout, Observations seen, Shard child) {
    List<Epoch> affected = affectedBy(layout, child);
    if (!seen.floors().keySet().containsAll(affected)) {
      return List.of();
    }
    KeeperPlanner planner = new KeeperPlanner(layout, seen, layout.shards());
    List<Epoch> next = new ArrayList<>(affected.stream().map(planner::step).toList());
    int range = child.getNumber() / SHARDS_A_RANGE;
    if (range == layout.epochs().size()) {
      next.add(planner.first(range, child.getNumber()));
    }
    next.add(next.removeLast().toBuilder().addFloor(child.getSplit().getOpenedAt()).build());
    return next;
  }

  /** Those of the parent's range, and then of the child's. */
  private static List<Epoch> affectedBy(Layout layout, Shard child) {
    return IntStream.of(child.getSplit().getParent(), child.getNumber())
        .map(shard -> shard / SHARDS_A_RANGE)
        .distinct()
        .filter(range -> range < layout.epochs().size())
        .mapToObj(layout.epochs()::get)
        .toList();
  }

  private Epoch first(int range, int shards) {
    int size = Math.min(SHARDS_A_RANGE, shards - range * SHARDS_A_RANGE);
    // Keepers take an epoch with a lower number for that of a control group which is shut out.
    Epoch none =
        Epoch.newBuilder()
            .setRange(range)
            .setNumber(Recoveries.firstCount(layout.recovery()))
            .build();
    return successor(none, Collections.nCopies(size, 0L));
  }

  private Epoch step(Epoch epoch) {
    if (epoch.getEnding()) {
      List<Long> floor = seen.floors().get(epoch);
      return floor == null ? epoch : successor(epoch, floor);
    }
    boolean ends =
        canSeal(epoch)
            && (!keepers(epoch).equals(epoch.getKeepersList()) || !recovering(epoch).isEmpty());
    return ends ? ending(epoch) : epoch;
  }

  private Epoch ending(Epoch epoch) {
    return epoch.getEnding()
        ? epoch
        : epoch.toBuilder().setEnding(true).addAllRecovering(recovering(epoch)).build();
  }

  /** The places with an unknown cut whose shards have a leader again. */
  private List<Integer> recovering(Epoch epoch) {
    int first = epoch.getRange() * SHARDS_A_RANGE;
    return epoch.getUnknownList().stream()
        .filter(place ->
            seen.heartbeats().values().stream().anyMatch(beat -> beat.containsLed(first + place)))
        .toList();
  }

  /**
   * Sealing less than a majority would help nobody, and might stop those who can still reach one.
   */
  private boolean canSeal(Epoch epoch) {
    long reachable = Layout.keepers(epoch).stream().filter(seen.heartbeats()::containsKey).count();
    return 2 * reachable > epoch.getKeepersCount();
  }

  private Epoch successor(Epoch epoch, List<Long> found) {
    boolean hasTime = found.size() > TIME_PLACE;
    List<Long> floor = hasTime ? found.subList(0, epoch.getFloorCount()) : found;
    return Epoch.newBuilder()
        .setFloorMillis(hasTime ? found.get(TIME_PLACE) : 0)
        .setRange(epoch.getRange())
        .setNumber(epoch.getNumber() + 1)
        .addAllKeepers(keepers(epoch))
        .addAllFloor(floor.stream().map(least -> Math.max(0, least)).toList())
        .addAllUnknown(
            IntStream.range(0, floor.size())
                .filter(place -> floor.get(place) == Cuts.UNKNOWN)
                .boxed()
                .toList())
        .build();
  }

  private List<Keeper> keepers(Epoch epoch) {
    // Fewer only once the control group has shrunk, which shows that those who stay are alive.
    int size =
        Math.min(
            Layout.holders(layout.controllers()).size(),
            Planner.controllersWanted(layout.policy()));
    List<String> present = Layout.keepers(epoch);
    List<String> live = spread.repair(present, size, node -> !layout.isAlive(node), Needs.none());
    return spread.rebalance(live, seen.steady(), Needs.none()).stream()
        .map(node -> {
          // Without a heartbeat the run is unknown, and counts as restarted until one comes.
          Heartbeat beat = seen.heartbeats().get(node);
          return beat == null && present.contains(node)
              ? epoch.getKeepers(present.indexOf(node))
              : Keeper.newBuilder()
                  .setAddress(node)
                  .setIncarnation(beat == null ? 0 : beat.getIncarnation())
                  .build();
        })
        .toList();
  }
}
