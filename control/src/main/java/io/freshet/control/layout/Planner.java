package io.freshet.control.layout;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.freshet.control.ClusterSettings;
import io.freshet.control.CollectionId;
import io.freshet.control.Role;
import io.freshet.control.wire.Connectors;
import io.freshet.control.wire.Copies;
import io.freshet.control.wire.Delta;
import io.freshet.control.wire.Epoch;
import io.freshet.control.wire.Member;
import io.freshet.control.wire.Policy;
import io.freshet.control.wire.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Decides the next step of placement, healing and rebalancing. */
public final class Planner {
  private Planner() {}

  /**
   * Plans each collection in turn, as {@link #plan} does one.
   *
   * @param seen for {@code default}, and for those of the others that are to be planned now
   */
  public static Delta planAll(Layout present, Delta news, Map<CollectionId, Observations> seen) {
    Delta first =
        plan(
            present.of(CollectionId.DEFAULT), news, requireNonNull(seen.get(CollectionId.DEFAULT)));
    if (present.collections().isEmpty()) {
      return first;
    }
    Delta.Builder delta = first.toBuilder();
    Layout after = present.with(first);
    OtherDuties others = new OtherDuties();
    others.count(after);
    for (Layout.Part part : present.collections().values()) {
      if (!seen.containsKey(part.id())) {
        others.count(part.own());
        continue;
      }
      Layout own = after.of(part.id());
      Delta crowding =
          Delta.newBuilder().setVersion(own.version()).addAllMembers(others.notedIn(own)).build();
      Delta step = plan(own, crowding, requireNonNull(seen.get(part.id())));
      others.count(own.with(step));
      Layout.addTo(delta, part.id(), step);
    }
    return delta.build();
  }

  /**
   * @param news the changes of membership that the step takes into account, and includes
   * @return the delta that follows {@code present}; it may change nothing
   */
  public static Delta plan(Layout present, Delta news, Observations seen) {
    Layout layout = present.with(news);
    Delta.Builder delta = news.toBuilder();
    List<Shard> shards = new ArrayList<>(ShardPlanner.plan(layout, seen));
    Shard opened = new SplitPlanner(layout, seen).opened();
    List<Epoch> switched = opened == null ? List.of() : KeeperPlanner.admit(layout, seen, opened);
    if (opened != null && !switched.isEmpty()) {
      // In one delta, so that whoever reads the new epochs has the new map.
      shards.set(
          opened.getNumber(),
          shards.get(opened.getNumber()).toBuilder().setSplit(opened.getSplit()).build());
      delta.addAllEpochs(switched);
    } else {
      delta.addAllEpochs(KeeperPlanner.plan(layout, seen, shards, opened));
    }
    for (Shard shard : shards) {
      if (shard.getNumber() >= layout.shards().size()
          || !shard.equals(layout.shards().get(shard.getNumber()))) {
        delta.addShards(shard);
      }
    }
    if (!layout.shards().isEmpty()) {
      Copies controllers = controllers(layout, seen);
      if (!controllers.equals(layout.controllers())) {
        delta.setControllers(controllers);
      }
      Connectors connectors = connectors(layout, seen);
      if (!connectors.equals(layout.connectors())) {
        delta.setConnectors(connectors);
      }
    } else if (!shards.isEmpty()) {
      delta.setLevel(Levels.first(layout));
    }
    return delta.build();
  }

  /** Three, or five if staging is to outlive the loss of two nodes. */
  static int controllersWanted(Policy policy) {
    return policy.getStagingCopies() >= 5 ? 5 : 3;
  }

  static Copies next(
      Copies copies, Spread spread, int size, Needs needs, Observations seen, long version) {
    List<String> wanted = nextNodes(copies.getWantedList(), copies, spread, size, needs, seen);
    return Handover.towards(copies, wanted, version);
  }

  /** Repairs a set of replicas, or else, if nothing of it is moving, rebalances it. */
  static List<String> nextNodes(
      List<String> present,
      Copies copies,
      Spread spread,
      int size,
      Needs needs,
      Observations seen) {
    // Without a stand-in, a lost node keeps its place in a small set, where its return is cheap and
    // dropping it would gain nothing. A larger set lets it go.
    int reachable = Math.max(ClusterSettings.DEFAULT_COPIES, spread.nodesBesides(seen.lost()));
    List<String> wanted =
        spread.repair(present, Math.min(size, reachable), seen.lost()::contains, needs);
    if (!wanted.equals(present)) {
      return wanted;
    }
    return Layout.isSettled(copies)
        ? spread.rebalance(present, seen.steady(), needs)
        : spread.redirect(present, copies.getJoiningList(), seen.steady(), needs);
  }

  private static Copies controllers(Layout layout, Observations seen) {
    Copies copies = Handover.afterReport(layout.controllers(), seen.controllers());
    Spread spread =
        new Spread(layout, Role.CONTROL, Pace.unlimited(), Stream.of(copies.getWantedList()));
    // The group shrinks for a drain that has no stand-in, which the staging copies must allow.
    long eligible =
        layout.members().values().stream().filter(m -> Layout.accepts(m, Role.CONTROL)).count()
            + copies.getWantedList().stream()
                .filter(node -> !layout.members().containsKey(node))
                .count();
    int size = Math.clamp(eligible, 1, controllersWanted(layout.policy()));
    return next(copies, spread, size, Needs.none(), seen, layout.version());
  }

  /**
   * A connector resumes from its checkpoint, so it moves as soon as its node seems dead, or has a
   * bad disk.
   */
  private static Connectors connectors(Layout layout, Observations seen) {
    Map<String, List<String>> present = new TreeMap<>();
    for (String source : seen.sources()) {
      String node = layout.connectors().getNodeBySourceMap().get(source);
      present.put(source, node == null ? List.of() : List.of(node));
    }
    Spread spread = new Spread(layout, Role.SOURCE, Pace.unlimited(), present.values().stream());
    Set<String> warm = Sets.filter(seen.steady(), layout::isReady);
    Set<String> fit =
        layout.candidates(Role.SOURCE).stream().map(Member::getAddress).collect(Collectors.toSet());
    Connectors.Builder next = Connectors.newBuilder();
    present.forEach((source, runner) -> {
      List<String> live = spread.repair(runner, 1, node -> !fit.contains(node), Needs.none());
      spread.rebalance(live, warm, Needs.none()).stream()
          .filter(layout.members()::containsKey)
          .forEach(node -> next.putNodeBySource(source, node));
    });
    return next.build();
  }
}
