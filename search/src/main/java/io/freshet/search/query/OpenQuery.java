package io.freshet.search.query;

import static io.freshet.runtime.Futures.cause;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.control.FoundCut;
import io.freshet.model.Cut;
import io.freshet.model.Fence;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Loop;
import io.freshet.runtime.Spares;
import io.freshet.runtime.Spares.Use;
import io.freshet.runtime.UnavailableException;
import io.freshet.search.query.admission.SearchAdmission.Ticket;
import io.freshet.search.query.route.Attempt;
import io.freshet.search.query.route.OpenCalls;
import io.freshet.search.query.route.ShardsUnansweredException;
import io.freshet.search.query.route.Timetable;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One query from its arrival to its answer or its deadline. It waits for a cut that covers the
 * awaited writes, does its work at that cut, and starts over with a newer cut if no replica of some
 * shard could answer.
 */
final class OpenQuery<T> {
  private static final Duration FIRST_PAUSE = Duration.ofMillis(2);
  private static final int MOST_DOUBLINGS = 5;

  private final Environment environment;
  private final Loop loop;
  private final Spares spares;
  private final ClusterView cluster;
  private final CutReader cuts;

  private final Duration timeout;
  private final long deadlineNanos;
  private final Function<Attempt, CompletableFuture<T>> work;
  private final CompletableFuture<T> result = new CompletableFuture<>();

  private final OpenCalls calls = new OpenCalls();

  private Fence waitFor = Fence.NONE;
  private @Nullable Ticket hubTicket;
  private int failedAttempts;
  private int callsPaidFor;
  private boolean needsTime;
  private boolean hasBegun;
  private boolean isRanking;
  private boolean isTurnedDown;
  private long beganNanos;
  private long nanosUntilAttempt;
  private long nanosUntilFirstAttempt = Long.MAX_VALUE;
  private Supplier<CompletableFuture<FoundCut>> read;

  /** What to report if the deadline comes now. */
  private Supplier<UnavailableException> obstacle =
      () -> late("the searches before it were too slow");

  OpenQuery(
      Environment environment,
      ClusterView cluster,
      CutReader cuts,
      Duration timeout,
      Function<Attempt, CompletableFuture<T>> work) {
    this.environment = environment;
    this.loop = environment.loop();
    this.spares = environment.rpc().spares();
    this.cluster = cluster;
    this.cuts = cuts;
    this.read = cuts::now;
    this.timeout = timeout;
    this.deadlineNanos = loop.nanoTime() + timeout.toNanos();
    this.work = work;
  }

  CompletableFuture<T> result() {
    return result;
  }

  /** Makes it set off together with other searches that ask so many nodes. */
  void batch(double nodes) {
    read = () -> cuts.inBatch(nodes);
  }

  /**
   * As {@link #batch}, in this hub's next turn. Among a few hubs, a further attempt does not wait
   * for a turn.
   */
  void batchInTurn(Timetable timetable, double nodes) {
    read =
        () ->
            failedAttempts == 0 || timetable.isOneOfMany()
                ? cuts.inTurn(timetable, nodes)
                : cuts.inBatch(nodes);
  }

  /** Makes it wait until the cut has a time, also without a schedule. */
  void needTime() {
    needsTime = true;
  }

  /** Notes that a hub is working on it. A hub does not say what it waits for. */
  void handOver() {
    isRanking = true;
    obstacle = () -> late("its hub could not read the cut, or the search replicas were too slow");
  }

  /** Notes that its gateway is its hub too, and has given it a second ticket for that. */
  void runAsOwnHub(Ticket ticket) {
    hubTicket = ticket;
  }

  @Nullable Ticket hubTicket() {
    return hubTicket;
  }

  /** Notes that its hub had no room for it. */
  void turnDown() {
    isTurnedDown = true;
  }

  /** Whether it has had no cut so far, or has had to start over. */
  boolean isStuck() {
    return !isRanking || failedAttempts > 0;
  }

  boolean beganOver(Duration ago) {
    return hasBegun && loop.nanoTime() - beganNanos >= ago.toNanos();
  }

  /** Whether it was turned down, or ended at its deadline while every node was working on it. */
  boolean wasTooSlow() {
    return isTurnedDown || (isRanking && failedAttempts == 0 && !remaining().isPositive());
  }

  /**
   * From its turn until its last attempt: the wait for writes, for cuts, and in failed attempts.
   */
  int microsUntilAttempt() {
    return (int) TimeUnit.NANOSECONDS.toMicros(nanosUntilAttempt);
  }

  Duration remaining() {
    return Duration.ofNanos(deadlineNanos - loop.nanoTime());
  }

  /**
   * Call it on the loop, which then runs everything else.
   *
   * @param turn completes on the loop when it may begin
   * @param awaited gives what the cut must reach
   */
  void start(
      CompletableFuture<?> turn, Supplier<CompletableFuture<Fence>> awaited, Runnable whenDone) {
    Loop.Timer deadline =
        loop.schedule(remaining(), () -> result.completeExceptionally(obstacle.get()));
    // The caller may cancel the result from its own thread.
    result.whenCompleteAsync(
        (_, _) -> {
          deadline.cancel();
          calls.abandon();
          whenDone.run();
        },
        loop);
    turn.thenCompose(_ -> begin(awaited))
        .exceptionally(failure -> {
          result.completeExceptionally(cause(failure));
          return null;
        });
  }

  private CompletableFuture<Void> begin(Supplier<CompletableFuture<Fence>> awaited) {
    if (result.isDone()) {
      return CompletableFuture.allOf();
    }
    hasBegun = true;
    beganNanos = loop.nanoTime();
    obstacle = () -> late("the awaited write has not reached all its items");
    CompletableFuture<Fence> fence = awaited.get();
    return fence.isDone()
        ? fence.thenAccept(this::awaitCut)
        : fence.thenAcceptAsync(this::awaitCut, loop);
  }

  private void awaitCut(Fence fence) {
    waitFor = fence;
    awaitKeepers();
    useCut(read.get());
  }

  private void useCut(CompletableFuture<FoundCut> cut) {
    long configured = configurationVersion();
    // A cut from before a change of configuration may have been answered for under the earlier one.
    cut.thenAccept(
            found -> {
              if (configured == configurationVersion()) {
                atCut(found);
              } else {
                useCut(cuts.soon());
              }
            })
        .exceptionally(failure -> {
          if (cause(failure) instanceof UnavailableException unread) {
            startOver("the cut could not be read: " + unread.getMessage());
          } else {
            result.completeExceptionally(cause(failure));
          }
          return null;
        });
  }

  private long configurationVersion() {
    Configuration configuration = requireNonNull(cluster.map()).configuration();
    return configuration == null ? 0 : configuration.version();
  }

  private void atCut(FoundCut found) {
    if (result.isDone()) {
      return;
    }
    Cut cut = found.cut();
    ClusterMap map = requireNonNull(cluster.map());
    int shards = map.shards().size();
    if (cut.shards() != shards) {
      // A split came between the two, and they would disagree about who has its items.
      useCut(cuts.soon());
      return;
    }
    // Only a map that goes with a cut is known to have every shard that gave out a token.
    int named = waitFor.sequences().isEmpty() ? 0 : waitFor.sequences().lastKey();
    if (named >= shards) {
      throw new InvalidInputException(
          "the token names shard " + named + ", but this cluster has only " + shards);
    }
    Configuration configuration = map.configuration();
    if ((needsTime || (configuration != null && configuration.schedule().isSet()))
        && cuts.millis() == 0) {
      obstacle = () -> late("the control group has not set the time by which items are served");
      useCut(cuts.soon());
      return;
    }
    if (!cut.covers(waitFor)) {
      obstacle = () -> new CutTimeoutException(waitFor, cut.toFence(), timeout);
      useCut(cuts.soon());
      return;
    }
    if (failedAttempts == 0 && remaining().isPositive()) {
      obstacle = () -> late("the search replicas were too slow");
    }
    isRanking = true;
    nanosUntilAttempt = loop.nanoTime() - beganNanos;
    nanosUntilFirstAttempt = Math.min(nanosUntilFirstAttempt, nanosUntilAttempt);
    long earlierNanos = nanosUntilAttempt - nanosUntilFirstAttempt;
    work.apply(new Attempt(map, cut, deadlineNanos, failedAttempts, calls, true, earlierNanos))
        .whenComplete((answer, failure) -> {
          if (!found.confirmed().isDone()) {
            awaitKeepers();
          }
          found
              .confirmed()
              .whenComplete((_, unconfirmed) -> {
                if (unconfirmed == null) {
                  endAttempt(map, answer, failure);
                } else {
                  startOver("the cut could not be read: " + cause(unconfirmed).getMessage());
                }
              });
        });
  }

  private void awaitKeepers() {
    obstacle = () -> late("the time ran out while the cut was being read");
    isRanking = false;
  }

  private void endAttempt(ClusterMap map, T answer, @Nullable Throwable failure) {
    if (environment.hasShutOut(map.recovery())) {
      // Its keepers may have gone on alone, at a cut that the new ones have passed.
      startOver("the control group has been recovered meanwhile");
    } else if (failure == null) {
      result.complete(answer);
    } else if (cause(failure) instanceof ShardsUnansweredException unanswered) {
      startOver(String.valueOf(unanswered.getMessage()));
    } else {
      result.completeExceptionally(cause(failure));
    }
  }

  private void startOver(String why) {
    if (!remaining().isPositive()) {
      // The attempt failed for lack of time, which says nothing of the replicas. The timer is due.
      return;
    }
    obstacle = () -> late(why);
    Duration pause = FIRST_PAUSE.multipliedBy(1L << Math.min(failedAttempts++, MOST_DOUBLINGS));
    int wasted = calls.count() - callsPaidFor;
    callsPaidFor += wasted;
    if (!spares.pay(failedAttempts == 1 ? Use.FAILOVER : Use.RETRY, wasted)) {
      Duration age = Duration.ofNanos(loop.nanoTime() - beganNanos);
      pause = pause.plus(Comparators.min(Spares.UNPAID_WAIT, age.dividedBy(2)));
    }
    loop.schedule(
        pause,
        () -> {
          if (!result.isDone()) {
            useCut(read.get());
          }
        });
  }

  private UnavailableException late(String why) {
    return new UnavailableException("no answer within " + timeout.toMillis() + " ms: " + why);
  }
}
