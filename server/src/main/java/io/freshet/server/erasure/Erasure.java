package io.freshet.server.erasure;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Maps;
import com.google.protobuf.Empty;
import io.freshet.control.ClusterMap;
import io.freshet.control.Control;
import io.freshet.control.Placement;
import io.freshet.control.recovery.Inherited;
import io.freshet.control.wire.Split;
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
import io.freshet.runtime.NodeId;
import io.freshet.runtime.UnavailableException;
import io.freshet.server.routes.Fences;
import io.freshet.sources.stream.ErasedLetters;
import io.freshet.sources.support.Task;
import io.freshet.staging.Staging;
import io.freshet.staging.Staging.Item;
import io.freshet.staging.StagingService;
import io.freshet.staging.rules.Edition;
import io.freshet.staging.rules.Erasures;
import io.freshet.staging.rules.Parents;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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
  private static final Duration ASK_TIMEOUT = Duration.ofSeconds(1);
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
    if (ownPass.isDone() && isLeader()) {
      ownPass =
          Task.inBackground(this::passIfDue)
              .exceptionally(failure -> {
                LOG.debug(
                    "The pass of erasure begins again: {}", Futures.cause(failure).getMessage());
                return false;
              });
    }
  }

  private boolean isLeader() {
    return env.self().equals(control.admin().status().leader());
  }

  /**
   * The last orders may be lost with the control group, and nodes remember their rounds as done. So
   * a round above all of those covers every shard up to its head. Any round may have been waiting
   * for a pass, so all wait for one.
   */
  public static void recover(Inherited metadata, Fence heads, long millis) {
    Order last = Order.STORED.read(metadata).orElse(Order.first(millis));
    long round = Math.max(last.round() + 1, TimeUnit.MILLISECONDS.toSeconds(millis));
    Order.STORED.write(
        metadata, new Order(round, heads.sequences(), last.pass(), last.passesAsked()));
    PassWait.STORED.write(metadata, PassWait.NONE.holdingFrom(1).wantingPassAt(round));
  }

  /** Has every deleted item and parent erased now. */
  public CompletableFuture<?> askForPass() {
    return Task.inBackground(() -> update(Order::askingForPass));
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
    return readWait()
        .thenCompose(wait ->
            Order.STORED
                .read(control.metadata())
                .thenComposeAsync(
                    order -> left(round, wait, order.orElse(Order.first(0))), env.loop()));
  }

  private CompletableFuture<List<String>> left(long round, PassWait wait, Order order) {
    if (order.round() < round) {
      return failedFuture(new InvalidInputException("this cluster has had no such round"));
    }
    OptionalLong last = wait.completing(round, order);
    if (last.isEmpty()) {
      return completedFuture(List.of("the rows are being looked through"));
    }
    if (last.getAsLong() == 0) {
      return completedFuture(List.of());
    }
    Purger.Question question = new Purger.Question(last.getAsLong(), order);
    return Futures.all(map().nodes().keySet().stream().map(node -> leftOn(node, question)).toList())
        .thenApply(all -> all.stream().flatMap(Optional::stream).toList());
  }

  private CompletableFuture<Optional<String>> leftOn(NodeId node, Purger.Question question) {
    return Purger.ask(env.rpc(), Purger.HURRY, node, question)
        .handle((report, _) ->
            Optional.ofNullable(report == null ? "does not answer" : report.left())
                .map(left -> "node " + node + " " + left));
  }

  /** What keeps erasure from going on, on the nodes that answer. Any thread may call. */
  public CompletableFuture<List<String>> problems() {

    return Futures.onLoop(
            env.loop(),
            () ->
                Futures.all(
                    map().nodes().keySet().stream()
                        .filter(map()::isAlive)
                        .map(this::problemsOf)
                        .toList()))
        .thenApply(all -> all.stream().flatMap(List::stream).toList());
  }

  private CompletableFuture<List<String>> problemsOf(NodeId node) {
    return env.rpc()
        .call(node, Purger.OBSTACLES, Empty.getDefaultInstance(), ASK_TIMEOUT)
        .thenApply(reply ->
            reply
                .getValue()
                .lines()
                .map(line -> "erasure cannot go on: node " + node + " " + line)
                .toList())
        .exceptionally(_ -> List.of());
  }

  private Begun eraseNow(ItemId id) throws InterruptedException {
    Task.await(control.admin().catchUp());
    ClusterMap map = mapWithoutSplits();
    Configuration configuration = configuration();
    Orphans orphans = new Orphans(staging, configuration);
    List<Item> rows = deletedRowsOf(id, orphans);
    List<ItemId> ids = toCut(configuration, rows, /* wholly= */ true);
    boolean isTidy = order().isTidyUnder(configuration);
    ErasedLetters letters = new ErasedLetters(staging, configuration);
    Set<Integer> touched = new TreeSet<>();
    for (String source : letters.sources()) {
      addWithAncestors(map.shardOf(ItemId.of(source)), map, touched);
    }
    letters.removeAllOf(id, rows.stream().map(Item::id).toList());
    addWithAncestors(map.shardOf(id), map, touched);
    if (!isTidy
        || rows.stream().anyMatch(row -> row.id().isApart())
        || mayHaveChildRows(configuration)) {
      map.shards().forEach(shard -> touched.add(shard.shard()));
    }
    for (int shard : touched) {
      Task.await(
          shards.erase(
              shard,
              ids.stream().filter(row -> map.shardOf(row) == shard).toList(),
              /* wholly= */ true));
    }
    Fence through = new Fence(Maps.filterKeys(settle().sequences(), touched::contains));
    requireNoSplitSince(map);
    long round = update(order -> order.plus(through)).round();
    if (!isTidy && (orphans.mayExist() || bringsLinksBack(configuration))) {
      updateWait(wait -> wait.holdingFrom(round));
    }
    return new Begun(
        round, rows.stream().map(row -> nameOf(row.id(), configuration)).distinct().toList());
  }

  /** The item and the parents that had the id, and are deleted. There is at least one. */
  private List<Item> deletedRowsOf(ItemId id, Orphans orphans) throws InterruptedException {
    List<ItemId> ids = new ArrayList<>(List.of(id));
    for (int group = 0; group < orphans.configuration().fieldIdsUsed().size(); group++) {
      GroupSpec spec = Erasures.specOf(orphans.configuration(), group);
      if (spec == null || spec.link() != null) {
        ids.add(Parents.id(group, id.utf8()));
      }
    }
    Map<ItemId, Row> rows = Task.await(staging.rows(ids));
    List<Item> written =
        ids.stream()
            .map(one -> new Item(one, requireNonNull(rows.get(one))))
            .filter(one -> !one.row().cells().isEmpty() || one.row().isDeleted())
            .toList();
    // A pass drops the rows of groups that are gone for good, whether or not the id is deleted.
    List<Item> known = written.stream().filter(one -> !orphans.isGoneForGood(one)).toList();
    List<Item> found = known.isEmpty() ? written : known;
    List<Item> orphaned = orphans.among(found);
    boolean meansAParent = !requireNonNull(rows.get(id)).isDeleted();
    List<Item> ended = orphans.ended(orphaned, meansAParent);
    List<Item> deleted =
        found.stream()
            .filter(one -> ended.contains(one) || orphans.isDeleted(one.id(), one.row()))
            .toList();
    // Nothing can delete these, so it is these that the operator means if nothing else is deleted.
    List<Item> meant = deleted.isEmpty() && orphaned.equals(found) ? orphaned : deleted;
    if (meant.isEmpty()) {
      throw new NotDeletedException(id, !found.isEmpty());
    }
    return meant;
  }

  private static String nameOf(ItemId row, Configuration configuration) {
    if (!row.isApart()) {
      return "item";
    }
    GroupSpec group = Erasures.specOf(configuration, Parents.groupOf(row));
    return group == null ? "a removed group" : group.name();
  }

  /** A child's own row lies in any shard, and names its item no more once it is deleted. */
  private static boolean mayHaveChildRows(Configuration configuration) {
    return configuration.groups().stream()
        .anyMatch(group -> group.many() && configuration.connectorOf(group) != null);
  }

  /** Those of the rows that have something to lose. */
  private static List<ItemId> toCut(Configuration configuration, List<Item> rows, boolean wholly) {
    List<ItemId> ids = new ArrayList<>();
    for (Item item : rows) {
      Row row = item.row();
      Row left =
          new Erasures(
                  configuration,
                  row,
                  _ -> Fields.EMPTY,
                  row.sequence() + 1,
                  Edition.CURRENT,
                  wholly)
              .erased(item.id());
      if (!left.equals(row)) {
        ids.add(item.id());
      }
    }
    return ids;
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
    boolean isAwaited = Task.await(readWait()).isOpen();
    Order before = order();
    // A clock that was far ahead must not put the next pass off.
    boolean isDue =
        before.awaitsPass()
            || Math.abs(now - before.pass().beganMillis()) >= BETWEEN_PASSES.toMillis();
    if (!isAwaited && !(isDue && isLeader())) {
      return false;
    }
    Task.await(control.admin().catchUp());
    ClusterMap map = mapWithoutSplits();
    Configuration configuration = configuration();
    requireNoLinksBackSince(configuration);
    Fence began = Task.await(staging.fence());
    boolean leftChildren = false;

    for (Placement shard : map.shards()) {
      // Under another configuration or release, a row that has not changed may have more to lose.
      long changedAfter =
          Objects.equals(before.pass().tidyUnder(), configuration.version())
                  && !new Orphans(staging, configuration).mayHaveParents()
              ? before.pass().through().getOrDefault(shard.shard(), 0L)
              : 0;
      leftChildren |= eraseRows(configuration, shard.shard(), changedAfter);
    }
    patiently(() -> new ErasedLetters(staging, configuration).removeOvertaken());
    Fence through = patiently(this::settle);
    requireNoSplitSince(map);
    requireNoLinksBackSince(configuration);

    Long tidyUnder = leftChildren ? null : configuration.version();
    Order.Pass ended = new Order.Pass(now, began.sequences(), before.passesAsked(), tidyUnder);
    long made = update(order -> order.plus(through).after(ended)).round();
    updateWait(wait -> wait.afterPass(before.round(), made));
    return true;
  }

  /** Says whether it has left orphaned children, whose items may yet be deleted. */
  private boolean eraseRows(Configuration configuration, int shard, long changedAfter)
      throws InterruptedException {
    Orphans orphans = new Orphans(staging, configuration);
    boolean leftChildren = false;
    ItemId next = null;
    do {
      ItemId from = next;
      Staging.Page page =
          patiently(
              () -> Task.await(staging.scanWithParents(shard, changedAfter, from, PAGE_ROWS)));
      List<Item> orphaned = orphans.among(page.items());
      List<Item> ended = patiently(() -> orphans.ended(orphaned, /* isNamed= */ false));
      leftChildren |=
          orphaned.stream().filter(orphans::isChild).count()
              > ended.stream().filter(orphans::isChild).count();
      List<ItemId> wholly = toCut(configuration, ended, /* wholly= */ true);
      if (!wholly.isEmpty()) {
        cut(shard, wholly, /* wholly= */ true);
      }
      List<ItemId> ids = toCut(configuration, page.items(), /* wholly= */ false);
      if (!ids.isEmpty() || page.next() == null) {
        cut(shard, ids, /* wholly= */ false);
      }
      next = page.next();
    } while (next != null);
    return leftChildren;
  }

  private void cut(int shard, List<ItemId> ids, boolean wholly) throws InterruptedException {
    patiently(() -> Task.await(shards.erase(shard, ids, wholly).thenApply(_ -> true)));
  }

  /** Whether a linked group is kept that a configuration does not serve. Its copies may be old. */
  private boolean bringsLinksBack(Configuration served) {
    return Parents.linkedGroups(configuration()).stream()
        .anyMatch(group -> served.group(group.id()) == null);
  }

  private void requireNoLinksBackSince(Configuration began) {
    if (bringsLinksBack(began)) {
      throw new UnavailableException("a linked group is being added, and erasure waits for that");
    }
  }

  private Order order() throws InterruptedException {
    Optional<Order> stored = Task.await(Order.STORED.read(control.metadata()));
    return stored.isPresent() ? stored.get() : update(first -> first);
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
    return Order.STORED.update(control.metadata(), Order.first(env.loop().wallMillis()), change);
  }

  private CompletableFuture<PassWait> readWait() {
    return PassWait.STORED
        .read(control.metadata())
        .thenApply(stored -> stored.orElse(PassWait.NONE));
  }

  private PassWait updateWait(UnaryOperator<PassWait> change) throws InterruptedException {
    return PassWait.STORED.update(control.metadata(), PassWait.NONE, change);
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
