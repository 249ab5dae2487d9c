package io.freshet.control.layout;

import io.freshet.control.Role;
import io.freshet.control.wire.Copies;
import io.freshet.control.wire.GroupMembers;
import io.freshet.control.wire.Heartbeat;
import io.freshet.control.wire.Member;
import io.freshet.control.wire.Shard;
import io.freshet.control.wire.Split;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Takes every shard one step towards the placement that it should have. */
final class ShardPlanner {
  private static final int SEPARATE_ASSEMBLERS = 2;

  /** How much faster a machine must be to take a leadership for its speed alone. */
  private static final double WORTH_A_TRANSFER = 1.5;

  private final Layout layout;
  private final Observations seen;
  private final List<Shard> shards;
  private final Speeds speeds;
  private final Spread staging;
  private final Spread search;
  private final Spread assemblers;
  private final boolean searchFollowsStaging;
  private final List<Pace> paces = new ArrayList<>();
  private final Map<String, Integer> leads = new HashMap<>();

  private ShardPlanner(Layout layout, Observations seen, List<Shard> shards) {
    this.layout = layout;
    this.seen = seen;
    this.shards = shards;
    speeds = new Speeds(layout.members().values());
    staging = spread(Role.STAGING, Shard::getStaging);
    search = spread(Role.SEARCH, Shard::getSearch);
    assemblers =
        new Spread(
            layout,
            Role.ASSEMBLER,
            Pace.unlimited(),
            shards.stream().map(Shard::getAssemblersList));
    // Otherwise, following would leave some search nodes idle.
    searchFollowsStaging = layout.candidates(Role.STAGING).equals(layout.candidates(Role.SEARCH));
    shards.forEach(shard -> leads.merge(shard.getStaging().getWanted(0), 1, Integer::sum));
  }

  /** Every shard as it should be next; none while the first placement must wait. */
  static List<Shard> plan(Layout layout, Observations seen) {
    if (layout.shards().isEmpty()) {
      return layout.placementWaitsFor() != null
          ? List.of()
          : new ShardPlanner(layout, seen, List.of()).placeFirst();
    }
    SplitPlanner splits = new SplitPlanner(layout, seen);
    List<Shard> shards = new ArrayList<>(layout.shards());
    Shard child = splits.nextChild();
    if (child != null) {
      new ShardPlanner(layout, seen, layout.shards()).placeChild(child).ifPresent(shards::add);
    }
    for (Shard shard : layout.shards()) {
      if (splits.hasLostAFounder(shard)) {
        Split.Builder again =
            shard.getSplit().toBuilder().setAttempt(shard.getSplit().getAttempt() + 1);
        new ShardPlanner(
                layout, seen, shards.stream().filter(other -> !other.equals(shard)).toList())
            .placeChild(shard.toBuilder().setSplit(again).build())
            .ifPresent(placed -> shards.set(shard.getNumber(), placed));
      }
    }
    ShardPlanner planner = new ShardPlanner(layout, seen, shards);
    // Splits fill the new nodes by themselves, and a shard that is moving cannot be split.
    if (splits.isUnderWay() || shards.size() > layout.shards().size()) {
      planner.paces.forEach(Pace::stopRebalancing);
    }
    return shards.stream().map(planner::step).map(splits::advance).toList();
  }

  /** Places a new shard, if it can have as many copies as its parent, all on steady nodes. */
  private Optional<Shard> placeChild(Shard child) {
    Shard parent = layout.shards().get(child.getSplit().getParent());
    Copies replicas = nextStaging(Copies.getDefaultInstance());
    Copies copies = nextSearch(Copies.getDefaultInstance(), replicas);
    if (!isFull(replicas, parent.getStaging()) || !isFull(copies, parent.getSearch())) {
      return Optional.empty();
    }
    return Optional.of(
        child.toBuilder()
            .setStaging(replicas)
            .setSearch(copies)
            .clearAssemblers()
            .addAllAssemblers(nextAssemblers(List.of(), replicas))
            .build());
  }

  private boolean isFull(Copies copies, Copies model) {
    return copies.getWantedCount() >= model.getWantedCount()
        && seen.steady().containsAll(copies.getWantedList());
  }

  private Spread spread(Role role, Function<Shard, Copies> kind) {
    List<Copies> all = shards.stream().map(kind).toList();
    Pace pace = all.isEmpty() ? Pace.unlimited() : Pace.of(layout, all);
    paces.add(pace);
    return new Spread(
        layout,
        role,
        pace,
        all.stream().map(Copies::getWantedList),
        Rows.order(layout, role, layout.policy().getStagingCopies()));
  }

  private List<Shard> placeFirst() {
    int configured = layout.policy().getShards();
    int count = configured > 0 ? configured : Rows.firstShards(layout);
    List<Shard> placed = new ArrayList<>();
    for (int number = 0; number < count; number++) {
      Copies replicas = withLeastBusyLeader(nextStaging(Copies.getDefaultInstance()));
      placed.add(
          Shard.newBuilder()
              .setNumber(number)
              .setFirstHash((int) (((long) number << Integer.SIZE) / count))
              .setStaging(replicas)
              .setSearch(nextSearch(Copies.getDefaultInstance(), replicas))
              .addAllAssemblers(nextAssemblers(List.of(), replicas))
              .build());
    }
    return placed;
  }

  private Shard step(Shard shard) {
    Copies replicas = shard.getStaging();
    GroupMembers members = leadersReport(shard);
    // A group without a leader cannot move, and its absent members are its only way back.
    if (members != null) {
      leads.merge(replicas.getWanted(0), -1, Integer::sum);
      replicas = withLeastBusyLeader(nextStaging(Handover.afterReport(replicas, members)));
    }
    Copies copies = Handover.afterReadiness(shard.getSearch(), node -> isReady(node, shard));
    return shard.toBuilder()
        .setFounded(shard.getFounded() || members != null)
        .setStaging(replicas)
        .setSearch(nextSearch(copies, replicas))
        .clearAssemblers()
        .addAllAssemblers(nextAssemblers(shard.getAssemblersList(), replicas))
        .build();
  }

  private Copies nextStaging(Copies copies) {
    return Planner.next(
        copies, staging, layout.policy().getStagingCopies(), List.of(), seen, layout.version());
  }

  private Copies nextSearch(Copies copies, Copies replicas) {
    List<String> favoured = searchFollowsStaging ? replicas.getWantedList() : List.of();
    return Planner.next(
        copies, search, layout.policy().getSearchCopies(), favoured, seen, layout.version());
  }

  /** Prefers the replica whose node would lead the least for its speed, and counts the choice. */
  private Copies withLeastBusyLeader(Copies copies) {
    List<String> wanted = new ArrayList<>(copies.getWantedList());
    if (shards.isEmpty() || (Layout.isSettled(copies) && seen.steady().containsAll(wanted))) {
      String leader = Collections.min(wanted, Comparator.comparingDouble(this::burdenOfLeading));
      if (shards.isEmpty() || isWorthATransfer(wanted.getFirst(), leader)) {
        Collections.swap(wanted, 0, wanted.indexOf(leader));
      }
    }
    leads.merge(wanted.getFirst(), 1, Integer::sum);
    return copies.toBuilder().clearWanted().addAllWanted(wanted).build();
  }

  private boolean isWorthATransfer(String from, String to) {
    return leads.getOrDefault(to, 0) < leads.getOrDefault(from, 0)
        || burdenOfLeading(to) * WORTH_A_TRANSFER < burdenOfLeading(from);
  }

  private double burdenOfLeading(String node) {
    Member member = layout.members().getOrDefault(node, Member.getDefaultInstance());
    return (leads.getOrDefault(node, 0) + 1) / speeds.relative(member);
  }

  private List<String> nextAssemblers(List<String> present, Copies replicas) {
    List<String> own =
        Layout.holders(replicas).stream().filter(this::canAssemble).sorted().toList();
    return own.stream().anyMatch(layout::isAlive)
        ? own
        : assemblers.repair(present, SEPARATE_ASSEMBLERS, node -> !layout.isAlive(node), List.of());
  }

  private boolean canAssemble(String node) {
    Member member = layout.members().get(node);
    return member != null && member.getRolesList().contains(Role.ASSEMBLER.name());
  }

  private @Nullable GroupMembers leadersReport(Shard shard) {
    for (String node : Layout.holders(shard.getStaging())) {
      Heartbeat beat = heartbeatSince(node, shard.getStaging());
      GroupMembers members = beat == null ? null : beat.getLedMap().get(shard.getNumber());
      if (members != null && members.getAttempt() == shard.getSplit().getAttempt()) {
        return members;
      }
    }
    return null;
  }

  private boolean isReady(String node, Shard shard) {
    Heartbeat beat = heartbeatSince(node, shard.getSearch());
    return beat != null && beat.getSearchReadyList().contains(shard.getNumber());
  }

  private @Nullable Heartbeat heartbeatSince(String node, Copies copies) {
    Heartbeat beat = seen.heartbeats().get(node);
    return beat != null && beat.getVersion() >= copies.getChangedAt() ? beat : null;
  }
}
