package io.freshet.control.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import io.freshet.control.Admin;
import io.freshet.control.ClusterSettings;
import io.freshet.control.ControlStatus;
import io.freshet.control.Role;
import io.freshet.control.Upgrade;
import io.freshet.control.layout.CollectionChanges;
import io.freshet.control.layout.FurtherCopies;
import io.freshet.control.layout.Layout;
import io.freshet.control.layout.Levels;
import io.freshet.control.layout.SplitPlanner;
import io.freshet.control.wire.Command;
import io.freshet.control.wire.Copies;
import io.freshet.control.wire.Delta;
import io.freshet.control.wire.Member;
import io.freshet.control.wire.Reply;
import io.freshet.control.wire.Request;
import io.freshet.control.wire.Shard;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.LateRules;
import io.freshet.model.config.Names;
import io.freshet.model.config.Plan;
import io.freshet.model.config.TableHistory;
import io.freshet.model.config.ZonedBounds;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Pauses;
import io.freshet.runtime.UnavailableException;
import io.freshet.runtime.level.Release;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes an operator's change on the latest layout, and again if another change came first. */
public final class AdminClient implements Admin {
  private static final Duration CALL_LIMIT = Duration.ofSeconds(10);
  private static final Duration POLL_PAUSE = Duration.ofMillis(20);
  private static final Duration SPREAD_LIMIT = Duration.ofSeconds(20);
  private static final Duration STATUS_LIMIT = Duration.ofSeconds(1);
  private static final Duration CATCH_UP_LIMIT = Duration.ofSeconds(2);
  private static final int MAX_ATTEMPTS = 20;

  private final Environment env;
  private final LocalLayout local;
  private final CollectionLayout own;
  private final LeaderLink link;
  private final ControlSeat seat;
  private final Consumer<Configuration> validator;
  private CompletableFuture<?> lastCatchUp = completedFuture(true);
  private @Nullable CompletableFuture<Void> nextCatchUp;

  public AdminClient(
      Environment env,
      LocalLayout local,
      CollectionLayout own,
      LeaderLink link,
      ControlSeat seat,
      Consumer<Configuration> validator) {
    this.env = env;
    this.local = local;
    this.own = own;
    this.link = link;
    this.seat = seat;
    this.validator = validator;
  }

  @Override
  public CompletableFuture<Plan> plan(String yaml) {
    return plan(
        present -> present == null ? Plan.first(Configuration.parse(yaml)) : present.next(yaml));
  }

  private CompletableFuture<Plan> plan(Function<@Nullable Configuration, Plan> planner) {
    return Futures.onLoop(env.loop(), this::refresh)
        .thenComposeAsync(
            _ -> {
              Configuration present = own.configuration();
              return Futures.supply(
                  env.loop(), local.worker(), () -> valid(planner.apply(present)));
            },
            env.loop());
  }

  private Plan valid(Plan plan) {
    validator.accept(plan.target());
    return plan;
  }

  @Override
  public CompletableFuture<Plan> planRollback() {
    return plan(present -> existing(present).rollback());
  }

  /** One read runs at a time, and all who call meanwhile share the next. */
  @Override
  public CompletableFuture<Void> catchUp() {
    return Futures.onLoop(
        env.loop(),
        () -> {
          if (nextCatchUp == null) {
            nextCatchUp =
                lastCatchUp
                    .handle((_, _) -> true)
                    .thenComposeAsync(
                        _ -> {
                          nextCatchUp = null;
                          return link.call(
                                  Request.newBuilder().setDeltasAfter(local.latest().version()),
                                  CATCH_UP_LIMIT)
                              .thenRun(() -> {});
                        },
                        env.loop());
            lastCatchUp = nextCatchUp;
          }
          return nextCatchUp.copy();
        });
  }

  @Override
  public CompletableFuture<Configuration> configuration() {
    return Futures.onLoop(env.loop(), this::refresh).thenApply(_ -> existing(own.configuration()));
  }

  private static Configuration existing(@Nullable Configuration present) {
    if (present == null) {
      throw new InvalidInputException("the cluster has no configuration yet");
    }
    return present;
  }

  @Override
  public CompletableFuture<Void> install(Configuration next) {
    return editEverywhere(
        ofCollection(layout ->
            configured(
                layout,
                layout.level() >= Release.LEVEL_07
                    ? ZonedBounds.notedIn(next, own.configuration())
                    : next)));
  }

  /** Turns a change of this collection into one of the cluster. */
  private Function<Layout, Delta.Builder> ofCollection(Function<Layout, Delta.Builder> change) {
    return whole -> {
      if (!whole.has(own.id())) {
        throw new InvalidInputException("the collection " + own.id().name() + " has been dropped");
      }
      return Layout.addTo(whole.change(), own.id(), change.apply(whole.of(own.id())).build());
    };
  }

  @Override
  public CompletableFuture<Plan> planCollection(String name, String yaml) {
    return plan(_ -> {
      CollectionChanges.requireRoom(local.latest(), name);
      return Plan.first(Configuration.parse(yaml));
    });
  }

  @Override
  public CompletableFuture<Void> create(String name, Configuration first) {
    return Futures.onLoop(
        env.loop(),
        () -> {
          // No token, fence or cursor of any other collection is of this epoch.
          long epoch = env.loop().random().nextLong(1L << 28, 1L << 32);
          return editEverywhere(
              layout -> CollectionChanges.create(layout, name, first.beginningIn(epoch)));
        });
  }

  @Override
  public CompletableFuture<Void> drop() {
    return editEverywhere(layout -> CollectionChanges.drop(layout, own.id()));
  }

  @Override
  public Upgrade upgrade() {
    return Levels.upgradeOf(local.latest());
  }

  @Override
  public CompletableFuture<Void> finishUpgrade() {
    return editEverywhere(Levels::finish);
  }

  private CompletableFuture<Void> editEverywhere(Function<Layout, Delta.Builder> change) {
    return Futures.onLoop(
        env.loop(),
        () -> {
          long deadline = env.loop().nanoTime() + SPREAD_LIMIT.toNanos();
          return editUnlessPaused(change)
              .thenCompose(version -> awaitEverywhere(version, deadline))
              .thenRun(() -> {});
        });
  }

  private Delta.Builder configured(Layout layout, Configuration next) {
    Configuration present = own.configuration();
    Configuration noted = LateRules.notedIn(next);
    if (layout.level() >= Release.LEVEL_07 && present != null) {
      noted = TableHistory.notedIn(noted, present);
    }
    ByteString encoded = noted.encode();
    if (List.of(encoded, next.encode()).contains(layout.configuration())) {
      return layout.change();
    }
    if (next.version() != (present == null ? 0 : present.version()) + 1) {
      throw new InvalidInputException(
          "another configuration was applied meanwhile; look at the plan again, then apply again");
    }
    if (next.building() != null && layout.servingShards() < layout.shards().size()) {
      throw new InvalidInputException(
          "this change needs a second index, which cannot be built while a shard is being split;"
              + " apply it again once `freshet status` shows no split");
    }
    return layout.change().setConfiguration(encoded);
  }

  private CompletableFuture<Long> awaitEverywhere(long version, long deadlineNanos) {
    if (env.loop().nanoTime() - deadlineNanos > 0) {
      throw new UnavailableException(
          "the change is stored, but some live node has not confirmed it yet");
    }
    return link.call(Request.newBuilder().setOldestVersion(true), CALL_LIMIT)
        .thenCompose(oldest ->
            oldest.getNumber() >= version
                ? completedFuture(version)
                : Futures.delay(env.loop(), POLL_PAUSE)
                    .thenCompose(_ -> awaitEverywhere(version, deadlineNanos)));
  }

  @Override
  public CompletableFuture<Void> drain(NodeId node) {
    return edit(layout -> {
      Delta.Builder delta = draining(layout, node, true);
      Layout after = layout.with(delta.build());
      String address = node.address();
      requireRoom(after, address, Role.STAGING, layout.allShards().map(Shard::getStaging));
      requireRoom(after, address, Role.SEARCH, layout.allShards().map(Shard::getSearch));
      requireRoom(after, address, Role.CONTROL, Stream.of(layout.controllers()));
      if (Layout.accepts(layout.member(address), Role.ASSEMBLER)) {
        requireAnother(after, address, Role.ASSEMBLER);
      }
      if (Layout.accepts(layout.member(address), Role.SOURCE) && needsSourceNode()) {
        requireAnother(after, address, Role.SOURCE);
      }
      return delta;
    });
  }

  private boolean needsSourceNode() {
    return local.collections().stream()
        .map(CollectionLayout::configuration)
        .anyMatch(AdminClient::needsSourceNode);
  }

  private static boolean needsSourceNode(@Nullable Configuration present) {
    return present != null
        && (!present.sources().isEmpty()
            || present.groups().stream()
                .anyMatch(group -> group.lookup() != null || group.derive() != null));
  }

  private static void requireAnother(Layout after, String node, Role role) {
    if (after.candidates(role).isEmpty()) {
      throw new InvalidInputException(
          "draining %s would leave no live node with the %s role; add one first"
              .formatted(node, role.label()));
    }
  }

  /**
   * Refuses a drain that could never finish, or would leave the control group frailer than staging.
   */
  private static void requireRoom(Layout after, String node, Role role, Stream<Copies> all) {
    int configured =
        role == Role.SEARCH ? after.policy().getSearchCopies() : after.policy().getStagingCopies();
    int needed =
        all.filter(copies -> copies.getWantedList().contains(node))
            .mapToInt(copies -> Math.min(configured, copies.getWantedCount()))
            .max()
            .orElse(0);
    int left = after.candidates(role).size();
    if (left < needed) {
      throw new InvalidInputException(
          "draining %s would leave %d %s nodes for %d copies, not counting those that are down; add a node or lower the copies first"
              .formatted(node, left, role.label(), needed));
    }
  }

  @Override
  public CompletableFuture<Void> undrain(NodeId node) {
    return edit(layout -> draining(layout, node, false));
  }

  private static Delta.Builder draining(Layout layout, NodeId node, boolean draining) {
    Member member = layout.members().get(node.address());
    if (member == null && layout.isDrained(node.address())) {
      return draining ? layout.change() : layout.retire(layout.change(), List.of(node.address()));
    }
    if (member == null) {
      throw new InvalidInputException(
          Names.unknown("node", node.address(), layout.members().keySet()));
    }
    return member.getDraining() == draining
        ? layout.change()
        : layout.change().addMembers(member.toBuilder().setDraining(draining));
  }

  @Override
  public CompletableFuture<Void> setStagingCopies(int copies) {
    return edit(layout -> {
      ClusterSettings.checkStagingCopies(copies);
      return layout.change().setPolicy(layout.policy().toBuilder().setStagingCopies(copies));
    });
  }

  @Override
  public CompletableFuture<Void> setSearchCopies(int copies) {
    return edit(layout -> {
      ClusterSettings.checkSearchCopies(copies);
      return layout
          .change()
          .setPolicy(FurtherCopies.withSearchCopies(layout.policy().toBuilder(), copies));
    });
  }

  @Override
  public CompletableFuture<Void> splitInto(int shards) {
    return edit(
        ofCollection(layout -> {
          if (shards < layout.shards().size() || shards > ClusterSettings.MAX_SHARDS) {
            throw new InvalidInputException(
                "shards are never merged, so their number must be from %d to %d, not %d"
                    .formatted(layout.shards().size(), ClusterSettings.MAX_SHARDS, shards));
          }
          String obstacle = shards > layout.shards().size() ? SplitPlanner.obstacle(layout) : null;
          if (obstacle != null) {
            throw new InvalidInputException("no shard can be split now: " + obstacle);
          }
          return layout.change().setPolicy(layout.policy().toBuilder().setLeastShards(shards));
        }));
  }

  @Override
  public CompletableFuture<Void> setAutomaticSplits(boolean automatic) {
    return edit(
        ofCollection(layout ->
            layout.change().setPolicy(layout.policy().toBuilder().setAutomaticSplits(automatic))));
  }

  private CompletableFuture<Void> edit(Function<Layout, Delta.Builder> change) {
    return Futures.onLoop(env.loop(), () -> editUnlessPaused(change)).thenRun(() -> {});
  }

  /** Gives a version that includes the change. */
  private CompletableFuture<Long> editUnlessPaused(Function<Layout, Delta.Builder> change) {
    Pauses pauses = new Pauses(env.loop());
    long began = env.loop().nanoTime();
    Function<Layout, Delta.Builder> ifStillWanted =
        layout -> {
          // Its sender may have made it through another node meanwhile, and then reversed it.
          if (pauses.happenedSince(began)) {
            throw new UnavailableException("this node paused while it made the change; try again");
          }
          return change.apply(layout);
        };
    return edit(ifStillWanted, MAX_ATTEMPTS).whenComplete((_, _) -> pauses.close());
  }

  private CompletableFuture<Long> edit(Function<Layout, Delta.Builder> change, int attemptsLeft) {
    if (attemptsLeft == 0) {
      return failedFuture(new UnavailableException("the cluster map keeps changing; try again"));
    }
    return refresh()
        .thenCompose(_ -> {
          Layout layout = local.latest();
          Delta delta = change.apply(layout).build();
          if (!layout.isChangedBy(delta)) {
            return completedFuture(layout.version());
          }
          Command.Builder command = Command.newBuilder().setChange(delta);
          return link.call(Request.newBuilder().setCommand(command), CALL_LIMIT)
              .thenCompose(reply ->
                  reply.getAccepted()
                      ? refresh().thenApply(_ -> delta.getVersion())
                      : edit(change, attemptsLeft - 1));
        });
  }

  /** Brings this node's layout up to every change made before the call. */
  private CompletableFuture<Reply> refresh() {
    return link.call(Request.newBuilder().setDeltasAfter(local.latest().version()), CALL_LIMIT);
  }

  @Override
  public CompletableFuture<List<String>> missingCopies() {
    return Futures.onLoop(
            env.loop(), () -> link.call(Request.newBuilder().setMissingCopies(true), STATUS_LIMIT))
        .thenApply(Reply::getMissingCopiesList);
  }

  @Override
  public CompletableFuture<List<String>> warnings() {
    if (!env.level().isSince07()) {
      return CompletableFuture.completedFuture(List.of());
    }
    return Futures.onLoop(
            env.loop(), () -> link.call(Request.newBuilder().setWarnings(true), STATUS_LIMIT))
        .thenApply(Reply::getWarningsList);
  }

  @Override
  public ControlStatus status() {
    Layout layout = local.latest();
    NodeId leader = link.recentLeader();
    return new ControlStatus(
        leader,
        Layout.nodeIds(Layout.holders(layout.controllers())),
        layout.policy().getStagingCopies(),
        layout.policy().getSearchCopies(),
        layout
            .allCopies()
            .mapToInt(copies -> Math.max(copies.getJoiningCount(), copies.getLeavingCount()))
            .sum(),
        problem(layout, leader),
        Math.max(own.latest().shards().size(), own.latest().policy().getLeastShards()),
        SplitPlanner.isAutomatic(own.latest()),
        layout.members().values().stream()
            .filter(Member::getDraining)
            .map(Member::getAddress)
            .collect(Collectors.toMap(NodeId::new, layout::dutiesOf)));
  }

  private @Nullable String problem(Layout layout, @Nullable NodeId leader) {
    String founding = seat.foundingWaitsFor();
    if (!layout.exists() && founding != null) {
      return "founding the cluster waits for " + founding;
    }
    String rival = seat.rivalCluster();
    if (rival != null) {
      return rival;
    }
    if (leader == null && env.hasShutOut(layout.recovery())) {
      return "a recovery has shut the control group out, and this node has not heard from a new one";
    }
    if (leader == null) {
      return "no control leader answers: " + link.lastProblem();
    }
    String placement = own.latest().shards().isEmpty() ? own.latest().placementWaitsFor() : null;
    return placement == null ? null : "the first placement waits for " + placement;
  }
}
