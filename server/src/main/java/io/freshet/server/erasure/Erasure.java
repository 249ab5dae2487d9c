package io.freshet.server.erasure;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Maps;
import io.freshet.control.ClusterMap;
import io.freshet.control.Control;
import io.freshet.control.Placement;
import io.freshet.control.wire.Split;
import io.freshet.model.Cell;
import io.freshet.model.Fence;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.UnavailableException;
import io.freshet.server.routes.Fences;
import io.freshet.sources.stream.ErasedLetters;
import io.freshet.sources.support.Task;
import io.freshet.staging.Staging;
import io.freshet.staging.StagingService;
import io.freshet.staging.rules.Erasures;
import io.freshet.staging.rules.FieldEdits;
import io.freshet.staging.rules.Parents;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the {@link Order}s. Before one is stored, what it covers has left the rows and the dead
 * letters, so that only old bytes remain for the nodes to drop.
 */
public final class Erasure {
  private static final Logger LOG = LoggerFactory.getLogger(Erasure.class);

  /**
   * A pass that begins this long after the last has as long again to end within the promised 30.
   */
  private static final Duration BETWEEN_PASSES = Duration.ofDays(15);

  private static final Duration TICK = Duration.ofSeconds(2);
  private static final Duration TIME_TO_SPREAD = Duration.ofSeconds(20);
  private static final Duration BETWEEN_TRIES = Duration.ofSeconds(1);
  private static final int TRIES_IN_A_PASS = 600;
  private static final int PAGE_ROWS = 1000;

  /**
   * @param erased what had the id: {@code item}, or the names of linked groups
   */
  public record Begun(long round, List<String> erased) {}

  /** Thrown for an id that has nothing to erase. */
  public static final class NotDeletedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** Whether something with the id is alive. */
    public final boolean exists;

    private NotDeletedException(ItemId id, boolean exists) {
      super(
          Names.quote(id.toString())
              + (exists
                  ? " has not been deleted. Delete it at its source first"
                  : " is the id of no item and no parent"));
      this.exists = exists;
    }
  }

  private final Environment env;
  private final Control control;
  private final StagingService shards;
  private final Staging staging;

  private final Purger purger;
  private CompletableFuture<?> ownPass = completedFuture(true);

  public Erasure(Environment env, Control control, StagingService shards, Purger purger) {

    this.env = env;
    this.control = control;
    this.shards = shards;
    this.staging = shards.client();

    this.purger = purger;
  }

  public void start() {
    env.loop()
        .execute(() -> {
          purger.start();
          env.loop().repeat(TICK, this::tick);
        });
  }

  private void tick() {
    if (ownPass.isDone() && env.self().equals(control.admin().status().leader())) {
      ownPass =
          Task.inBackground(this::passIfDue)
              .exceptionally(failure -> {
                LOG.debug(
                    "The pass of erasure begins again: {}", Futures.cause(failure).getMessage());
                return false;
              });
    }
  }

  /** Has every deleted item and parent erased now. */
  public CompletableFuture<Long> askForPass() {
    return Task.inBackground(() -> update(Order::askingForPass).passesAsked());
  }

  /** Erases whatever had this id and is deleted. It is safe to repeat. */
  public CompletableFuture<Begun> erase(ItemId id) {
    return Task.inBackground(() -> eraseNow(id));
  }

  /**
   * What is still to be done, in words.
   *
   * @param round 0 for the latest, with any pass that was asked for
   */
  public CompletableFuture<List<String>> left(long round) {
    return Order.read(control.metadata())
        .thenComposeAsync(
            stored -> {
              Order order = stored.map(Order.Stored::order).orElse(null);
              if (order == null || order.round() < round) {
                return round == 0
                    ? completedFuture(List.of())
                    : failedFuture(new InvalidInputException("this cluster has had no such round"));
              }
              if (round == 0 && (order.awaitsPass() || order.round() == 0)) {
                return completedFuture(
                    order.awaitsPass() ? List.of("the rows are being looked through") : List.of());
              }
              return Futures.all(
                      map().nodes().keySet().stream()
                          .map(node ->
                              Purger.ask(
                                      env.rpc(),
                                      Purger.HURRY,
                                      node,
                                      new Purger.Question(
                                          round == 0 ? order.round() : round, order))
                                  .handle((report, _) ->
                                      Optional.ofNullable(
                                              report == null ? "does not answer" : report.left())
                                          .map(left -> "node " + node + " " + left)))
                          .toList())
                  .thenApply(all -> all.stream().flatMap(Optional::stream).toList());
            },
            env.loop());
  }

  private Begun eraseNow(ItemId id) throws InterruptedException {
    ClusterMap map = mapWithoutSplits();
    Configuration configuration = configuration();
    Row item = Task.await(staging.read(id));
    boolean exists = item.sequence() > 0;
    List<ItemId> rows = new ArrayList<>(item.isDeleted() ? List.of(id) : List.of());
    List<String> erased = new ArrayList<>(item.isDeleted() ? List.of("item") : List.of());
    Set<Integer> groups = new HashSet<>();
    for (GroupSpec group : configuration.groups()) {
      Cell parent =
          group.link() == null
              ? null
              : Task.await(staging.readParent(group.id(), id)).cell(group.id());
      // Over HTTP, a parent is deleted by writing it without fields.
      if (parent != null
          && parent.version() != null
          && (!parent.hasRow() || holdsOnlyItsBan(group, parent))) {
        rows.add(Parents.id(group.id(), id.utf8()));
        erased.add(group.name());
        groups.add(group.id());
      } else if (parent == null && item.isDeleted()) {
        groups.add(group.id());
      }
      exists |= parent != null && parent.latest() != null;
    }
    if (rows.isEmpty()) {
      throw new NotDeletedException(id, exists);
    }
    ErasedLetters letters = new ErasedLetters(staging, configuration);
    Set<Integer> touched = new TreeSet<>();
    for (String source : letters.sources()) {
      addWithAncestors(map.shardOf(ItemId.of(source)), map, touched);
    }
    letters.removeAllOf(
        id,
        group ->
            groups.contains(group) || (item.isDeleted() && configuration.group(group) == null));
    addWithAncestors(map.shardOf(id), map, touched);
    if (rows.stream().anyMatch(Parents::isParent)) {
      map.shards().forEach(shard -> touched.add(shard.shard()));
    }
    for (int shard : touched) {
      Task.await(
          shards.erase(
              shard,
              rows.stream().filter(row -> map.shardOf(row) == shard).toList(),
              /* wholly= */ true));
    }
    Fence through = new Fence(Maps.filterKeys(settle().sequences(), touched::contains));
    requireNoSplitSince(map);
    return new Begun(update(order -> order.plus(through)).round(), erased);
  }

  private static boolean holdsOnlyItsBan(GroupSpec group, Cell parent) {
    Fields value = requireNonNull(parent.fields());
    return Fields.EMPTY.equals(value)
        || (group.hides(value) && FieldEdits.only(value, group.hideWhen().keySet()).equals(value));
  }

  /** A shard's files may still hold what it has handed to a child. */
  private static void addWithAncestors(int shard, ClusterMap map, Set<Integer> to) {
    Split split = map.placement(shard).split();
    if (to.add(shard) && split != null) {
      addWithAncestors(split.getParent(), map, to);
    }
  }

  private boolean passIfDue() throws InterruptedException {
    long now = env.loop().wallMillis();
    Optional<Order.Stored> stored = Task.await(Order.read(control.metadata()));
    Order before = stored.isPresent() ? stored.get().order() : update(first -> first);
    // A clock that was far ahead must not put the next pass off.
    if (!before.awaitsPass()
        && Math.abs(now - before.pass().beganMillis()) < BETWEEN_PASSES.toMillis()) {
      return false;
    }
    ClusterMap map = mapWithoutSplits();
    Fence began = Task.await(staging.fence());
    new ErasedLetters(staging, configuration()).removeOvertaken();
    for (Placement shard : map.shards()) {
      eraseDeletedRows(shard.shard(), before.pass().through().getOrDefault(shard.shard(), 0L));
    }
    Fence through = patiently(this::settle);
    requireNoSplitSince(map);
    update(order ->
        order.plus(through).after(new Order.Pass(now, began.sequences(), before.passesAsked())));
    return true;
  }

  private void eraseDeletedRows(int shard, long changedAfter) throws InterruptedException {
    Configuration configuration = configuration();
    ItemId next = null;
    do {
      ItemId from = next;
      Staging.Page page =
          patiently(
              () -> Task.await(staging.scanWithParents(shard, changedAfter, from, PAGE_ROWS)));
      List<ItemId> ids =
          page.items().stream()
              .filter(item ->
                  !new Erasures(
                          configuration, item.row(), _ -> Fields.EMPTY, page.sequence() + 1, false)
                      .erased(item.id())
                      .equals(item.row()))
              .map(Staging.Item::id)
              .toList();
      if (!ids.isEmpty() || page.next() == null) {
        patiently(
            () -> Task.await(shards.erase(shard, ids, /* wholly= */ false).thenApply(_ -> true)));
      }
      next = page.next();
    } while (next != null);
  }

  private interface Step<T> {
    T take() throws InterruptedException;
  }

  /** A pass may take hours, so one change of leader must not send it back to its start. */
  private <T> T patiently(Step<T> step) throws InterruptedException {
    for (int tries = 1; ; tries++) {
      try {
        return step.take();
      } catch (UnavailableException e) {
        if (tries == TRIES_IN_A_PASS) {
          throw e;
        }
        Thread.sleep(BETWEEN_TRIES);
      }
    }
  }

  /** A fence past all writes so far and their fan-outs. */
  private Fence settle() throws InterruptedException {
    Configuration configuration = configuration();
    Fence token =
        Fence.parse(
            Fences.tokenThrough(configuration, Task.await(staging.fence())), configuration.epoch());
    Task.await(staging.settle(token, TIME_TO_SPREAD));
    return Task.await(staging.fence());
  }

  /** A child that was begun meanwhile may have taken a row before it was erased. */
  private void requireNoSplitSince(ClusterMap began) throws InterruptedException {
    Task.await(control.admin().catchUp());
    if (map().placements().size() != began.shards().size()) {
      throw new UnavailableException("a shard was split meanwhile, so erasure must begin again");
    }
  }

  private ClusterMap mapWithoutSplits() {
    ClusterMap map = map();
    if (map.placements().size() != map.shards().size()) {
      throw new UnavailableException("a shard is being split, and erasure waits for that");
    }
    return map;
  }

  private Order update(UnaryOperator<Order> change) throws InterruptedException {
    return Order.update(control.metadata(), env.loop().wallMillis(), change);
  }

  private ClusterMap map() {
    return Optional.ofNullable(control.view().map())
        .orElseThrow(() -> new UnavailableException("this node has not joined its cluster yet"));
  }

  private Configuration configuration() {
    return Optional.ofNullable(map().configuration())
        .orElseThrow(() -> new UnavailableException("the cluster has no configuration yet"));
  }
}
