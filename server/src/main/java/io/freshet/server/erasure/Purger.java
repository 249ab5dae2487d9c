package io.freshet.server.erasure;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.Empty;
import com.google.protobuf.StringValue;
import io.freshet.consensus.Consensus;
import io.freshet.control.ClusterMap;
import io.freshet.control.Control;
import io.freshet.control.IdlePolls;
import io.freshet.model.json.Json;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.search.query.QueryCoordinator;
import io.freshet.search.replica.Cleaning;
import io.freshet.search.replica.SearchReplicas;
import io.freshet.staging.StagingService;
import io.freshet.staging.shard.StorePurge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One node's work on the {@link Order}: its staging stores and its indexes, each one at a time, and
 * then its control store and its log. On the loop only.
 */
public final class Purger {
  private static final Rpc.Method<BytesValue, BytesValue> REPORT =
      new Rpc.Method<>("erasure.report", BytesValue.parser(), BytesValue.parser());

  /** The same for an operator, who waits. */
  static final Rpc.Method<BytesValue, BytesValue> HURRY =
      new Rpc.Method<>("erasure.hurry", BytesValue.parser(), BytesValue.parser());

  /** Gives what keeps a node from going on, a line for each thing. */
  static final Rpc.Method<Empty, StringValue> OBSTACLES =
      new Rpc.Method<>("erasure.obstacles", Empty.parser(), StringValue.parser());

  /** A replica of the control group that has this key's revision has all that came before it. */
  private static final String BARRIER = "erasure/barrier";

  private static final Duration HURRY_LASTS = Duration.ofMinutes(10);
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration BUSY_TICK = Duration.ofMillis(100);
  private static final Duration UNHURRIED_TICK = Duration.ofSeconds(2);
  private static final Duration IDLE_TICK = Duration.ofSeconds(30);
  private static final Duration AFTER_NO_ROOM = Duration.ofSeconds(10);

  /** Unhurried, a copy of an index rests so many times as long as it works. */
  private static final int USUAL_REST = 4;

  /**
   * @param left what the node has yet to do for the round that was asked about; null if nothing
   * @param indexes the shards whose index it has yet to write anew
   * @param stuck those of them that it cannot, so that no other node waits for its turn
   * @param current the shards whose searches it answers
   */
  record Report(
      @Nullable String left, List<Integer> indexes, List<Integer> stuck, List<Integer> current) {
    boolean isStuck(int shard) {
      return stuck.contains(shard);
    }

    boolean isCurrent(int shard) {
      return current.contains(shard);
    }
  }

  /**
   * Asks whether a round is done, and which indexes an order still finds unclean.
   *
   * @param heedsPassWait always true. Without it, a node of 0.6.0 takes the asker for one of 0.5.0
   */
  record Question(long round, Order order, boolean heedsPassWait) {
    Question(long round, Order order) {
      this(round, order, true);
    }
  }

  private final Environment env;
  private final Loop loop;
  private final Control control;
  private final Consensus consensus;
  private final StagingService staging;
  private final SearchReplicas search;
  private final QueryCoordinator queries;

  /** By shard, why its index cannot be written anew. */
  private final SortedMap<Integer, String> stuckIndexes = new TreeMap<>();

  /** The last order that it has carried out in full since it started. */
  private @Nullable Order done;

  private @Nullable Order newest;
  private String doing = "has yet to begin";
  private boolean isWorking;
  private long hurriedUntilNanos;

  public Purger(
      Environment env,
      Control control,
      Consensus consensus,
      StagingService staging,
      SearchReplicas search,
      QueryCoordinator queries) {
    this.queries = queries;
    this.env = env;
    this.loop = env.loop();
    this.control = control;
    this.consensus = consensus;
    this.staging = staging;
    this.search = search;
  }

  void start() {
    hurriedUntilNanos = loop.nanoTime();
    env.rpc()
        .serve(
            REPORT,
            (_, question) -> report(decode(question, Question.class)).thenApply(Purger::encode));
    env.rpc()
        .serve(
            HURRY,
            (_, question) -> {
              hurriedUntilNanos = loop.nanoTime() + HURRY_LASTS.toNanos();
              return report(decode(question, Question.class)).thenApply(Purger::encode);
            });
    env.rpc()
        .serve(
            OBSTACLES, (_, _) -> completedFuture(StringValue.of(String.join("\n", obstacles()))));
    IdlePolls.repeat(loop, control.view(), IDLE_TICK, this::wake);
  }

  private List<String> obstacles() {
    List<String> obstacles = new ArrayList<>(stuckIndexes.values());
    staging
        .purges()
        .forEach((shard, purge) -> {
          if (purge != null && purge.obstacle() != null) {
            obstacles.add(
                "cannot write its staging store of shard " + shard + " anew: " + purge.obstacle());
          }
        });
    return obstacles;
  }

  private static BytesValue encode(Record message) {
    return BytesValue.of(ByteString.copyFrom(Json.MAPPER.writeValueAsBytes(message)));
  }

  private static <T> T decode(BytesValue message, Class<T> type) {
    return Json.MAPPER.readValue(message.getValue().toByteArray(), type);
  }

  static CompletableFuture<Report> ask(
      Rpc rpc, Rpc.Method<BytesValue, BytesValue> how, NodeId node, Question question) {
    return rpc.call(node, how, encode(question), REPORT_TIMEOUT)
        .thenApply(reply -> decode(reply, Report.class));
  }

  /** It goes by the replicas that the node has now, since one may have come after the work. */
  private CompletableFuture<Report> report(Question question) {
    hearOf(question.order());
    Order ended = done;
    return search
        .unclean(question.order().fence())
        .thenCombine(
            isClean(ended),
            (indexes, isClean) -> {
              if (ended != null && ended.round() >= question.round() && isClean) {
                return new Report(null, indexes, List.of(), search.current());
              }
              wake();
              return new Report(
                  obstacles().stream().findFirst().orElse(doing),
                  indexes,
                  List.copyOf(stuckIndexes.keySet()),
                  search.current());
            });
  }

  private Order hearOf(Order order) {
    Order later = newest == null || order.round() > newest.round() ? order : newest;
    newest = later;
    return later;
  }

  private boolean isHurried() {
    return loop.nanoTime() - hurriedUntilNanos < 0;
  }

  private CompletableFuture<Boolean> isClean(@Nullable Order order) {
    return order == null
        ? completedFuture(false)
        : search
            .unclean(order.fence())
            .thenApply(indexes -> indexes.isEmpty() && areStoresClean(order));
  }

  private boolean areStoresClean(Order order) {
    return uncleanStores(order).isEmpty() && !control.hasUnpurgedStore();
  }

  private void wake() {
    if (isWorking || control.view().map() == null) {
      return;
    }
    isWorking = true;
    Order ended = done;
    Futures.guard(
        loop,
        Order.STORED
            .read(control.metadata())
            .thenComposeAsync(
                stored ->
                    stored.isEmpty() || stored.get().round() == 0
                        ? completedFuture(true)
                        : isClean(ended)
                            .thenCompose(isClean ->
                                isClean && requireNonNull(ended).round() == stored.get().round()
                                    ? completedFuture(true)
                                    : carryOut(stored.get())),
                loop)
            .handleAsync(
                (_, failure) -> {
                  isWorking = false;
                  doing =
                      failure == null
                          ? "has yet to begin"
                          : "tries again, after: " + Futures.cause(failure).getMessage();
                  return true;
                },
                loop));
  }

  private CompletableFuture<Boolean> carryOut(Order order) {
    if (done != null && !areStoresClean(done)) {
      // The log of a new replica may have brought old entries.
      done = null;
    }
    return repeat(() -> completedFuture(purgeStores(order)))
        .thenCompose(_ -> cleanIndexesUntil(order, () -> List.of(env.self())))
        .thenCompose(_ -> control.hasStore() ? purgeControl(order) : completedFuture(true))
        .thenCompose(_ -> {
          doing = "is dropping its log";
          BooleanSupplier isGone = consensus.beginLogAnew();
          return repeat(() -> completedFuture(isGone.getAsBoolean() ? null : BUSY_TICK));
        })
        .thenApply(_ -> {
          done = order;
          return true;
        });
  }

  /** The tables of words are counted from the indexes, so every node's must be clean first. */
  private CompletableFuture<Boolean> purgeControl(Order order) {
    return cleanIndexesUntil(order, () -> requireNonNull(control.view().map()).nodes().keySet())
        .thenCompose(
            _ -> queries.dropUnusedWords(control.admin()::catchUp, staging::makeEmptyChange))
        .thenCompose(
            _ -> control.metadata().put(BARRIER, ByteString.copyFromUtf8(env.self().address())))
        .thenCompose(_ -> control.metadata().get(BARRIER))
        .thenComposeAsync(
            barrier -> {
              doing = "is writing its store of the control group anew";
              return repeat(() ->
                  control
                      .purgeOnceAt(barrier.orElseThrow().revision())
                      .thenApply(isDone -> isDone ? null : BUSY_TICK));
            },
            loop);
  }

  /** Runs a step again after the pause that it gives, until it gives none. */
  private CompletableFuture<Boolean> repeat(Supplier<CompletableFuture<@Nullable Duration>> step) {
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    new Runnable() {
      @Override
      public void run() {
        var _ =
            step.get()
                .whenCompleteAsync(
                    (pause, failure) -> {
                      if (failure != null) {
                        ended.completeExceptionally(failure);
                      } else if (pause == null) {
                        ended.complete(true);
                      } else {
                        loop.schedule(pause, this);
                      }
                    },
                    loop);
      }
    }.run();
    return ended;
  }

  private Map<Integer, @Nullable StorePurge> uncleanStores(Order order) {
    Map<Integer, @Nullable StorePurge> stores = staging.purges();
    stores
        .entrySet()
        .removeIf(store ->
            (store.getValue() == null ? 0 : store.getValue().through())
                >= order.through().getOrDefault(store.getKey(), 0L));
    return stores;
  }

  private @Nullable Duration purgeStores(Order order) {
    Map<Integer, @Nullable StorePurge> stores = uncleanStores(order);
    doing =
        stores.values().stream().anyMatch(purge -> purge != null && purge.awaitsReaders())
            ? "waits for a backup or another reader of its staging stores"
            : "is writing anew its staging stores of shards " + stores.keySet();
    stores.forEach((shard, purge) -> {
      if (purge != null
          && stores.values().stream().noneMatch(other -> other != null && other.isRunning())) {
        purge.beginOnceAt(order.fence().sequence(shard), this::isHurried);
      }
    });
    return stores.isEmpty() ? null : BUSY_TICK;
  }

  /** Goes on until every index of some nodes is clean by an order. */
  private CompletableFuture<Boolean> cleanIndexesUntil(
      Order order, Supplier<Collection<NodeId>> nodes) {
    return repeat(() ->
        allReport(nodes.get(), order, report -> report.indexes().isEmpty())
            .thenCompose(are ->
                are
                    ? completedFuture(null)
                    : cleanAnIndex(hearOf(order))
                        .thenApply(_ -> isHurried() ? BUSY_TICK : UNHURRIED_TICK)));
  }

  /**
   * It goes by the newest order, or nodes at different rounds would wait for each other's turns. It
   * picks a shard by chance, so that one which must wait holds up no other.
   */
  private CompletableFuture<Boolean> cleanAnIndex(Order order) {
    return search
        .unclean(order.fence())
        .thenCompose(shards -> {
          stuckIndexes.keySet().retainAll(shards);
          if (shards.isEmpty()) {
            doing = "waits for the other nodes' indexes";
            return Futures.delay(loop, isHurried() ? BUSY_TICK.multipliedBy(3) : IDLE_TICK)
                .thenApply(_ -> false);
          }
          int shard = shards.get(loop.random().nextInt(shards.size()));
          // A replica answers nothing while it switches to its copy, so they take turns.
          return allReport(
                  before(shard),
                  order,
                  report -> !report.indexes().contains(shard) || report.isStuck(shard))
              .thenCompose(hasTurn -> {
                doing =
                    (hasTurn ? "is writing anew" : "waits for its turn to write anew")
                        + " its indexes of shards "
                        + shards;
                if (!hasTurn) {
                  stuckIndexes.remove(shard);
                  return completedFuture(false);
                }
                return repeat(() -> cleanSome(shard, order));
              });
        });
  }

  private CompletableFuture<@Nullable Duration> cleanSome(int shard, Order order) {
    long began = loop.nanoTime();
    return search
        .clean(shard, order.fence().sequence(shard))
        .thenCompose(state -> {
          if (stuckIndexes.compute(shard, (_, _) -> obstacleOf(state, shard)) != null) {
            return (state == Cleaning.FAILED ? completedFuture(false) : refill(shard, order))
                .thenCompose(_ -> Futures.delay(loop, AFTER_NO_ROOM))
                .thenApply(_ -> null);
          }
          return completedFuture(
              state == Cleaning.UNDER_WAY
                  ? Duration.ofNanos((loop.nanoTime() - began) * (isHurried() ? 0 : USUAL_REST))
                  : null);
        });
  }

  private static @Nullable String obstacleOf(Cleaning state, int shard) {
    String copy = " a second copy of its index of shard " + shard;
    return switch (state) {
      case DONE, UNDER_WAY, BEHIND -> null;
      case NO_DISK -> "has no room on its disk for" + copy;
      case NO_MEMORY -> "has no room in its memory for" + copy;
      case FAILED -> "cannot write" + copy + ", and its log says why";
    };
  }

  /**
   * Without room for a copy, an index makes way for its successor. That is only for the first
   * replica in turn, and only while all the others answer.
   */
  private CompletableFuture<Boolean> refill(int shard, Order order) {
    List<NodeId> others =
        requireNonNull(control.view().map()).placement(shard).search().stream()
            .filter(node -> !node.equals(env.self()))
            .toList();
    return allReport(before(shard), order, report -> !report.indexes().contains(shard))
        .thenCompose(
            hasTurn -> allReport(others, order, report -> hasTurn && report.isCurrent(shard)))
        .thenCompose(may ->
            may && !others.isEmpty()
                ? search.refill(shard, order.fence().sequence(shard))
                : completedFuture(false))
        .thenApply(hasBegun -> hasBegun && stuckIndexes.remove(shard) != null);
  }

  private List<NodeId> before(int shard) {
    ClusterMap map = requireNonNull(control.view().map());
    return map.placement(shard).search().stream()
        .takeWhile(node -> !node.equals(env.self()))
        .filter(map::isAlive)
        .toList();
  }

  /** Whether some nodes have all answered, and as they should. */
  private CompletableFuture<Boolean> allReport(
      Collection<NodeId> nodes, Order order, Predicate<Report> suits) {
    return Futures.all(
            nodes.stream()
                .map(node ->
                    ask(env.rpc(), REPORT, node, new Question(order.round(), order))
                        .handle((report, _) -> report != null && suits.test(report)))
                .toList())
        .thenApply(all -> !all.contains(false));
  }
}
