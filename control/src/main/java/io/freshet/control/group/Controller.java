package io.freshet.control.group;

import com.google.common.collect.Iterables;
import io.freshet.consensus.Replica;
import io.freshet.control.CollectionId;
import io.freshet.control.layout.Layout;
import io.freshet.control.layout.MissingCopies;
import io.freshet.control.layout.Observations;
import io.freshet.control.layout.Planner;
import io.freshet.control.wire.Bulletin;
import io.freshet.control.wire.Command;
import io.freshet.control.wire.Delta;
import io.freshet.control.wire.Epoch;
import io.freshet.control.wire.GroupMembers;
import io.freshet.control.wire.Heartbeat;
import io.freshet.control.wire.Member;
import io.freshet.control.wire.Reply;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the control leader does for as long as it leads: it listens, plans and tells. */
final class Controller {
  private static final Logger LOG = LoggerFactory.getLogger(Controller.class);
  private static final int TICKS_BETWEEN_CALLS = 4;
  private static final int TICKS_BETWEEN_HANDOVERS = 100;

  /** Every node applies every delta, so a large fleet gathers its news for longer. */
  private static final int MEMBERS_A_TICK_BETWEEN_PLANS = 200;

  private final Environment env;
  private final Replica<ControlMachine, Reply> replica;
  private final ControlMachine machine;
  private final Executor planner;
  private final List<String> seeds;
  private final List<String> founders;
  private final Roster roster;
  private final ControlServer.Sealer sealer;
  private final PlanningTurns turns = new PlanningTurns();
  private final Loop.Timer ticker;
  private final Map<Long, CollectionWatch> collections = new TreeMap<>();
  private GroupMembers controllers = GroupMembers.getDefaultInstance();
  private long plannedVersion;
  private long ticks;
  private long plannedAtTick;
  private boolean planAgainAtOnce;
  private boolean hasNews = true;
  private boolean planning;
  private boolean stopped;

  Controller(
      Environment env,
      Replica<ControlMachine, Reply> replica,
      ControlMachine machine,
      ControlServer.Seat seat,
      ControlServer.Sealer sealer,
      @Nullable NodeId formerLeader) {
    this.env = env;
    this.replica = replica;
    this.machine = machine;
    this.seeds = seat.seeds().stream().map(NodeId::address).toList();
    founders = seat.founders();
    planner = env.workers().serial("planner");
    roster = new Roster(machine.layout());
    roster.resumeWaits(machine.layout(), seat::absenceOf);
    if (formerLeader != null) {
      roster.suspect(formerLeader.address());
    }
    this.sealer = sealer;
    ticker = env.loop().repeat(Roster.TICK, this::tick);
    LOG.info("{} leads the control group of cluster {}", env.self(), machine.layout().cluster());
    callSilentNodes();
  }

  ControlMachine machine() {
    return machine;
  }

  void stop() {
    stopped = true;
    ticker.cancel();
  }

  /** Takes a node's own heartbeat, and those that it carries as a deputy. */
  Reply heartbeat(NodeId from, Heartbeat beat, List<Heartbeat> carried) {
    boolean urgent = false;
    for (Heartbeat each : Iterables.concat(List.of(beat), carried)) {
      boolean isNews = roster.heard(from.address(), each);
      hasNews |= isNews;
      urgent |= isNews && Protocol.isUrgent(each);
    }
    if (urgent) {
      plan();
    }
    return Reply.newBuilder().addAllDeltas(machine.deltasAfter(beat.getVersion())).build();
  }

  List<String> missingCopies() {
    return MissingCopies.of(machine.layout(), roster.heartbeats(), Layout.reportWithLag(replica));
  }

  List<String> warnings() {
    return Warnings.of(machine.layout(), roster.heartbeats());
  }

  long oldestVersion() {
    return roster.oldestVersion();
  }

  CompletableFuture<Reply> propose(Command command) {
    Layout before = machine.layout();
    return replica
        .propose(command.toByteString())
        .thenApply(reply -> {
          if (reply.getAccepted()) {
            changed(command.getChange());
          } else if (command.hasWrites() && machine.layout().version() != before.version()) {
            tell(roster.direct(), machine.deltasAfter(before.version()));
          }
          return reply;
        });
  }

  /** Reads the machine linearizably. */
  CompletableFuture<Reply> read(Function<ControlMachine, Reply> query) {
    return replica.readBarrier().thenApply(_ -> query.apply(machine));
  }

  private void changed(Delta delta) {
    hasNews = true;
    roster.forget(delta.getForgottenList());
    tell(roster.direct(), List.of(delta));
    logSplits(0, delta);
    delta.getCollectionsList().forEach(change -> logSplits(change.getNumber(), change.getOwn()));
    for (Member member : delta.getMembersList()) {
      LOG.info(
          "node {} is {}{}, at speed {}{}",
          member.getAddress(),
          member.getAlive() ? "alive" : "not alive",
          member.getDraining() ? " and draining" : "",
          member.getSpeed(),
          member.getSlow() ? " (slow)" : "");
    }
  }

  private void logSplits(long collection, Delta change) {
    Optional.ofNullable(collections.get(collection))
        .ifPresent(watch -> watch.logSplits(change.getShardsList()));
  }

  private void callSilentNodes() {
    tell(roster.nextToCall(machine.layout(), seeds), List.of());
  }

  private void tell(List<String> nodes, List<Delta> deltas) {
    Bulletin bulletin =
        Bulletin.newBuilder()
            .setCluster(machine.layout().cluster())
            .addAllDeltas(deltas)
            .addAllFounders(founders)
            .build();
    nodes.forEach(node -> env.rpc().send(new NodeId(node), Protocol.BULLETIN, bulletin));
  }

  private void tick() {
    ticks++;
    hasNews |= roster.tick(machine.layout());
    if (ticks % TICKS_BETWEEN_CALLS == 0) {
      callSilentNodes();
    }
    if (ticks % TICKS_BETWEEN_HANDOVERS == 0) {
      handOverIfSlow();
    }
    if (planning
        || ticks - plannedAtTick
            < machine.layout().members().size() / MEMBERS_A_TICK_BETWEEN_PLANS) {
      return;
    }
    // A plan takes tens of milliseconds in a large fleet, so an idle leader makes none.
    if (hasNews
        || !controllers.equals(Layout.report(replica.members()))
        || machine.layout().version() != plannedVersion) {
      plan();
    } else if (turns.anyIsDue()) {
      plan(/* isNews= */ false);
    }
  }

  private void handOverIfSlow() {
    Layout layout = machine.layout();
    Member self = layout.members().get(env.self().address());
    if (self != null && self.getSlow()) {
      controllers.getVotersList().stream()
          .filter(layout.controllers().getWantedList()::contains)
          .filter(node -> layout.isReady(node) && !layout.member(node).getSlow())
          .findFirst()
          .ifPresent(
              node -> Futures.guard(env.loop(), replica.transferLeadership(new NodeId(node))));
    }
  }

  private void plan() {
    plan(/* isNews= */ true);
  }

  private void plan(boolean isNews) {
    if (planning || stopped) {
      planAgainAtOnce = true;
      return;
    }
    planning = true;
    planAgainAtOnce = false;
    hasNews = false;
    Layout layout = machine.layout();

    plannedVersion = layout.version();
    controllers = Layout.report(replica.members());
    Delta news = roster.news(layout);
    Map<CollectionId, Observations> seen = followCollections(layout, isNews);
    // Off the loop, which must keep up the control group's heartbeats meanwhile.
    Futures.guard(
        env.loop(),
        Futures.supply(env.loop(), planner, () -> Planner.planAll(layout, news, seen))
            .thenAccept(delta -> enact(layout, delta)));
  }

  private void enact(Layout layout, Delta delta) {
    if (stopped || !layout.isChangedBy(delta)) {
      planned();
      return;
    }
    Callbacks.whenDone(
        env.loop(),
        propose(Command.newBuilder().setChange(delta).build()),
        reply -> proposed(reply.getAccepted()),
        _ -> proposed(false));
  }

  private void proposed(boolean applied) {
    hasNews = true;
    // Queries wait from an epoch's sealing until the next begins, so that cannot wait for a tick.
    planAgainAtOnce |= applied && isEndingAnEpoch(machine.layout());
    planned();
  }

  private void planned() {
    planning = false;
    plannedAtTick = ticks;
    if (planAgainAtOnce) {
      plan();
    }
  }

  private static boolean isEndingAnEpoch(Layout layout) {
    return layout.epochs().stream().anyMatch(Epoch::getEnding)
        || layout.collections().values().stream().anyMatch(part -> isEndingAnEpoch(part.own()));
  }

  private Map<CollectionId, Observations> followCollections(Layout layout, boolean isNews) {
    collections.keySet().removeIf(layout::hasDropped);
    Observations ofNodes = roster.observations(layout, controllers);
    Map<CollectionId, Observations> seen = new HashMap<>();
    Set<CollectionId> chosen = turns.next(layout, ofNodes.heartbeats(), isNews);
    for (CollectionId id :
        Iterables.filter(layout.collectionIds(), id -> id.isDefault() || chosen.contains(id))) {
      CollectionWatch watch =
          collections.computeIfAbsent(
              id.number(), _ -> new CollectionWatch(env, id, sealer, this::plan));
      seen.put(id, watch.follow(layout, ofNodes));
    }
    return seen;
  }
}
