package io.freshet.control.layout;

import io.freshet.control.Role;
import io.freshet.control.layout.Capacity.Kind;
import io.freshet.control.wire.Copies;
import io.freshet.control.wire.GroupMembers;
import io.freshet.control.wire.Heartbeat;
import io.freshet.control.wire.Shard;
import io.freshet.control.wire.Split;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
  private final Capacity capacity;
  private final Pace stagingPace;
  private final Pace searchPace;
  private final Spread staging;
  private final Spread stagingOfFollowers;
  private final Spread search;
  private final Spread assemblers;
  private final boolean searchFollowsStaging;
  private final Map<String, Integer> leads = new HashMap<>();

  /**
   * @param shards all of them, by number; one that is to be placed has no copies yet
   */
  private ShardPlanner(Layout layout, Observations seen, List<Shard> shards) {
    this.layout = layout;
    this.seen = seen;
    this.shards = shards;
    speeds = new Speeds(layout.members().values());
    // An empty cluster has measured nothing.
    capacity = new Capacity(shards, layout.shards().isEmpty() ? Map.of() : seen.heartbeats());
    stagingPace = pace(Shard::getStaging);
    searchPace = pace(Shard::getSearch);
    Function<Shard, List<String>> replicas = shard -> shard.getStaging().getWantedList();
    staging =
        spread(
            Role.STAGING,
            stagingPace,
            shards.stream().filter(shard -> !shard.hasBeside()).map(replicas));
    stagingOfFollowers = spread(Role.STAGING, stagingPace, shards.stream().map(replicas));
    search = spread(Role.SEARCH, searchPace, shards.stream().map(FurtherCopies::required));
    assemblers =
        new Spread(
            layout,
            Role.ASSEMBLER,
            Pace.unlimited(),
            shards.stream().map(Shard::getAssemblersList));
    // Otherwise, following would leave some search nodes idle.
    searchFollowsStaging = layout.candidates(Role.STAGING).equals(layout.candidates(Role.SEARCH));
    shards.stream()
        .flatMap(shard -> shard.getStaging().getWantedList().stream().limit(1))
        .forEach(leader -> leads.merge(leader, 1, Integer::sum));
  }

  /** Every shard as it should be next; none while the first placement must wait. */
  static List<Shard> plan(Layout layout, Observations seen) {
    if (layout.shards().isEmpty()) {
      return layout.placementWaitsFor() != null ? List.of() : placeFirst(layout, seen);
    }
    SplitPlanner splits = new SplitPlanner(layout, seen);
    List<Shard> shards = new ArrayList<>(layout.shards());
    Shard child = splits.nextChild();
    if (child != null) {
      placeChild(layout, seen, shards, child).ifPresent(shards::add);
    }
    for (Shard shard : layout.shards()) {
      if (splits.hasLostAFounder(shard)) {
        Split.Builder again =
            shard.getSplit().toBuilder().setAttempt(shard.getSplit().getAttempt() + 1);
        placeChild(layout, seen, shards, shard.toBuilder().setSplit(again).build())
            .ifPresent(placed -> shards.set(shard.getNumber(), placed));
      } else if (!shard.hasSplit() && !shard.getFounded()) {
        shards.set(shard.getNumber(), withoutLostFounders(layout, seen, shards, shard));
      }
    }
    // Splits fill the new nodes by themselves, and a shard that is moving cannot be split.
    boolean splitting = splits.isUnderWay() || shards.size() > layout.shards().size();
    ShardPlanner planner =
        new ShardPlanner(
            layout,
            seen,
            seen.calm() && !splitting ? Bundles.regroup(layout, seen.lost(), shards) : shards);
    if (splitting) {
      // A split waits for room, so the moves that make room must not wait for the split.
      planner.stagingPace.onlyMakeRoom();
      planner.searchPace.onlyMakeRoom();
    }
    return planner.stepAll().stream().map(splits::advance).toList();
  }

  private static List<Shard> placeFirst(Layout layout, Observations seen) {
    int configured = layout.policy().getShards();
    int count = configured > 0 ? configured : Rows.firstShards(layout);
    List<Shard> shards =
        IntStream.range(0, count)
            .mapToObj(number ->
                Shard.newBuilder()
                    .setNumber(number)
                    .setFirstHash((int) (number * Widths.HASHES / count))
                    .build())
            .toList();
    return shards.stream().map(new ShardPlanner(layout, seen, shards)::place).toList();
  }

  /** A group is founded only by all its founders, so one that has lost some begins anew. */
  private static Shard withoutLostFounders(
      Layout layout, Observations seen, List<Shard> shards, Shard shard) {
    List<String> founders = shard.getStaging().getWantedList();
    List<String> left = founders.stream().filter(node -> !seen.lost().contains(node)).toList();
    if (left.equals(founders)) {
      return shard;
    }
    List<String> next =
        new Spread(
                layout,
                Role.STAGING,
                Pace.unlimited(),
                shards.stream().map(each -> each.getStaging().getWantedList()))
            .repair(left, founders.size(), seen.lost()::contains, Needs.none());
    return next.isEmpty()
        ? shard
        : shard.toBuilder()
            .setAttempt(shard.getAttempt() + 1)
            .setStaging(Handover.towards(Copies.getDefaultInstance(), next, layout.version()))
            .build();
  }

  /** Places a new shard, if it can have as many copies as its parent, all on steady nodes. */
  private static Optional<Shard> placeChild(
      Layout layout, Observations seen, List<Shard> shards, Shard child) {
    Shard bare = child.toBuilder().clearStaging().clearSearch().clearAssemblers().build();
    List<Shard> all = Layout.replaced(shards, List.of(bare), Shard::getNumber, shard -> shard);
    Shard parent = shards.get(child.getSplit().getParent());
    return Optional.of(new ShardPlanner(layout, seen, all).place(bare))
        .filter(placed ->
            placed.getStaging().getWantedCount() >= parent.getStaging().getWantedCount()
                && placed.getSearch().getWantedCount() >= FurtherCopies.required(parent).size()
                && seen.steady().containsAll(placed.getStaging().getWantedList())
                && seen.steady().containsAll(placed.getSearch().getWantedList()));
  }

  private Pace pace(Function<Shard, Copies> kind) {
    return layout.shards().isEmpty()
        ? Pace.unlimited()
        : Pace.of(layout, shards.stream().map(kind).toList());
  }

  private Spread spread(Role role, Pace pace, Stream<List<String>> duties) {
    List<List<String>> sets = duties.toList();
    Set<String> inUse = sets.stream().flatMap(List::stream).collect(Collectors.toSet());
    int copies =
        role == Role.STAGING
            ? layout.policy().getStagingCopies()
            : layout.policy().getSearchCopies();
    return new Spread(layout, role, pace, sets.stream(), Rows.order(layout, role, copies, inUse));
  }

  private Shard place(Shard shard) {
    Copies replicas = nextStaging(shard, shard.getStaging());
    return following(shard, layout.shards().isEmpty() ? withLeastBusyLeader(replicas) : replicas);
  }

  private List<Shard> stepAll() {
    // Of the copies on one node, the latest to arrive is the first to leave. So a repair is undone
    // when a replacement comes, and no other shard moves.
    List<Shard> next = new ArrayList<>(shards);
    shards.stream()
        .sorted(Comparator.comparingLong(ShardPlanner::movedAt).reversed())
        .forEachOrdered(shard -> next.set(shard.getNumber(), step(shard)));
    // A copy that is required has the first claim to a machine.
    if (!next.stream().map(Shard::getStaging).allMatch(Layout::isSettled)) {
      searchPace.stopRebalancing();
    }
    return new FurtherCopies(layout, seen, capacity, searchPace, next).plan();
  }

  private static long movedAt(Shard shard) {
    return Math.max(shard.getStaging().getChangedAt(), shard.getSearch().getChangedAt());
  }

  private Shard step(Shard shard) {
    Copies replicas = shard.getStaging();
    GroupMembers members = leadersReport(shard);
    // A group without a leader cannot move, and its absent members are its only way back.
    if (members != null) {
      leads.merge(replicas.getWanted(0), -1, Integer::sum);
      replicas = withLeastBusyLeader(nextStaging(shard, Handover.afterReport(replicas, members)));
    }
    return following(
        shard.toBuilder()
            .setFounded(shard.getFounded() || members != null)
            .setSearch(Handover.afterReadiness(shard.getSearch(), node -> isReady(node, shard)))
            .build(),
        replicas);
  }

  private Copies nextStaging(Shard shard, Copies copies) {
    List<String> beside =
        shard.hasBeside() ? shards.get(shard.getBeside()).getStaging().getWantedList() : List.of();
    return Planner.next(
        copies,
        shard.hasBeside() ? stagingOfFollowers : staging,
        layout.policy().getStagingCopies(),
        new Needs(capacity.fit(Kind.STAGING, shard), beside, shard.hasBeside()),
        seen,
        layout.version());
  }

  /** A shard with these staging copies, and its search copies and assemblers after them. */
  private Shard following(Shard shard, Copies replicas) {
    List<String> favoured = searchFollowsStaging ? replicas.getWantedList() : List.of();
    List<String> required =
        Planner.nextNodes(
            FurtherCopies.required(shard),
            shard.getSearch(),
            search,
            layout.policy().getSearchCopies(),
            new Needs(capacity.fit(Kind.SEARCH, shard), favoured, false),
            seen);
    return FurtherCopies.with(shard, required, shard.getFurtherList(), layout.version()).toBuilder()
        .setStaging(replicas)
        .clearAssemblers()
        .addAllAssemblers(nextAssemblers(shard.getAssemblersList(), replicas))
        .build();
  }

  /**
   * Prefers the replica whose node is not slow, and would lead the least for its cores and their
   * speed. Counts the choice.
   */
  private Copies withLeastBusyLeader(Copies copies) {
    List<String> wanted = new ArrayList<>(copies.getWantedList());
    if (layout.shards().isEmpty()
        || (Layout.isSettled(copies) && seen.steady().containsAll(wanted))) {
      String leader =
          Collections.min(
              wanted,
              Comparator.comparing(this::isSlow).thenComparingDouble(this::burdenOfLeading));
      if (layout.shards().isEmpty() || isWorthATransfer(wanted.getFirst(), leader)) {
        Collections.swap(wanted, 0, wanted.indexOf(leader));
      }
    }
    leads.merge(wanted.getFirst(), 1, Integer::sum);
    return copies.toBuilder().clearWanted().addAllWanted(wanted).build();
  }

  private boolean isWorthATransfer(String from, String to) {
    return (isSlow(from) && !isSlow(to))
        || leads.getOrDefault(to, 0) < leads.getOrDefault(from, 0)
        || burdenOfLeading(to) * WORTH_A_TRANSFER < burdenOfLeading(from);
  }

  private boolean isSlow(String node) {
    return layout.member(node).getSlow();
  }

  private double burdenOfLeading(String node) {
    return (leads.getOrDefault(node, 0) + 1 + (layout.shards().isEmpty() ? ledBeside(node) : 0))
        / speeds.power(layout.member(node))
        * (1 + OtherDuties.burdenOfLeading(layout.member(node)));
  }

  /** What the other nodes of its machine lead counts half, since they share its cores. */
  private double ledBeside(String node) {
    String machine = Spread.machine(node);
    return leads.entrySet().stream()
            .filter(
                led -> !led.getKey().equals(node) && Spread.machine(led.getKey()).equals(machine))
            .mapToInt(Map.Entry::getValue)
            .sum()
        / 2.0;
  }

  private List<String> nextAssemblers(List<String> present, Copies replicas) {
    List<String> own =
        Layout.holders(replicas).stream().filter(this::canAssemble).sorted().toList();
    return own.stream().anyMatch(layout::isAlive)
        ? own
        : assemblers.repair(
            present, SEPARATE_ASSEMBLERS, node -> !layout.isAlive(node), Needs.none());
  }

  private boolean canAssemble(String node) {
    return layout.member(node).getRolesList().contains(Role.ASSEMBLER.name());
  }

  private @Nullable GroupMembers leadersReport(Shard shard) {
    for (String node : Layout.holders(shard.getStaging())) {
      Heartbeat beat = heartbeatSince(node, shard.getStaging());
      GroupMembers members = beat == null ? null : beat.getLedMap().get(shard.getNumber());
      if (members != null && members.getAttempt() == Layout.attempt(shard)) {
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
