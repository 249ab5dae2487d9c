package io.freshet.sources.resolve;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.LifeVersion;
import io.freshet.model.Outcome;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Names;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Backoff;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Running;
import io.freshet.sources.support.Task;
import io.freshet.staging.Origin;
import io.freshet.staging.Staging;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Pays one group's debts in one shard. It sweeps through them in id order and starts a try for each
 * that is due, without waiting for the answer. So a stuck debt costs the others only its place in
 * the sweep.
 *
 * <p>It remembers the pauses of a bounded number of debts. The rest are tried in rounds that share
 * one pause. A sweep is long by then, as it is when retries wait for room, so a second resolver
 * pays the {@link RecentDebts}.
 */
public final class Resolver implements Running {
  private static final int PAGE = 1000;
  private static final int PAGE_BYTES = 1 << 20;
  private static final int MAX_UNSTAGED_BYTES = 32 << 20;
  private static final int MAX_REMEMBERED = 50_000;
  private static final long BUSY_GAP_NANOS = Duration.ofMillis(10).toNanos();
  private static final long FIRST_RETRY_NANOS = Duration.ofMillis(50).toNanos();
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long ROUND_GAP_NANOS = Duration.ofSeconds(30).toNanos();
  private static final Duration WRITE_PATIENCE = Duration.ofMinutes(1);

  /** Which debts a resolver pays, and how eagerly. */
  public enum Lane {
    LIVE(4096, Duration.ofMillis(500)),
    /** Live debts that only this node makes, so that it hardly needs to look for them. */
    RARE(1024, Duration.ofSeconds(10)),
    /** The newest live debts of a shard that has very many. */
    RECENT(4096, Duration.ofMillis(50)),
    BULK(1024, Duration.ofSeconds(1));

    private final int maxInFlight;
    private final long idleGapNanos;

    Lane(int maxInFlight, Duration idleGap) {
      this.maxInFlight = maxInFlight;
      this.idleGapNanos = idleGap.toNanos();
    }
  }

  /** The debts of a resolver. */
  public record Scope(int group, int shard, Lane lane) {}

  /** Lists debts in the order of their ids. */
  interface Debts {
    List<Staging.Debt> page(@Nullable ItemId after, int limit) throws InterruptedException;
  }

  private static final class Attempt {
    final LifeVersion owed;
    final long firstSeen = System.nanoTime();
    int tries;
    long lastSweep;
    volatile boolean inFlight;
    volatile boolean failed;
    volatile boolean refused;
    final AtomicInteger unanswered = new AtomicInteger();
    volatile long dueAt = firstSeen;

    Attempt(LifeVersion owed) {
      this.owed = owed;
    }
  }

  private final Context context;
  private final Scope scope;
  private final Payer payer;
  private final Activity activity;
  private final Endpoint<Change, WriteResult> writes;
  private final Semaphore room;
  private final Semaphore wakeUps;
  private final Map<ItemId, Attempt> attempts = new HashMap<>();
  private final Debts debts;

  /** Of the round's tries, how many more succeeded than failed. */
  private final AtomicLong roundGain = new AtomicLong();

  /** Of the answers that wait for staging. */
  private final AtomicLong unstagedBytes = new AtomicLong();

  private final Task task;

  /** Follows the size of the inputs, so that a page has about {@link #PAGE_BYTES}. */
  private int pageSize = 1;

  private long sweepStartedAt;
  private long recentSince = Long.MIN_VALUE;
  private long heldUpUntil = System.nanoTime();
  private long sweeps;
  private long nextRoundAt = System.nanoTime();
  private boolean inRound;
  private long crowdedSweep = Long.MIN_VALUE;
  private volatile @Nullable Resolver ofRecentDebts;

  public Resolver(Context context, Scope scope, Payer payer, Activity activity) {
    this(
        context,
        scope,
        payer,
        activity,
        (after, limit) ->
            Task.await(
                context
                    .staging()
                    .debts(scope.shard(), scope.group(), scope.lane() == Lane.BULK, after, limit)));
  }

  private Resolver(Context context, Scope scope, Payer payer, Activity activity, Debts debts) {
    this.debts = debts;
    this.context = context;
    this.scope = scope;
    this.payer = payer;
    this.activity = activity;
    room = new Semaphore(scope.lane().maxInFlight);
    wakeUps =
        scope.lane() == Lane.LIVE || scope.lane() == Lane.RARE
            ? context.wakeUps().bell(scope.group(), scope.shard())
            : new Semaphore(0);
    writes = new Endpoint<>("staging", this::write, new Endpoint.Limits(PAGE, 2), Budget.UNLIMITED);
    task = Task.light("resolver", activity, this::run);
  }

  private void run() throws InterruptedException {

    long gap = BUSY_GAP_NANOS;
    while (true) {
      long started = System.nanoTime();
      wakeUps.drainPermits();
      gap = sweep() ? BUSY_GAP_NANOS : Math.min(2 * gap, scope.lane().idleGapNanos);
      if (wakeUps.tryAcquire(Math.min(gap, nanosToNextRetry()), TimeUnit.NANOSECONDS)) {
        gap = BUSY_GAP_NANOS / 2;
      }
      TimeUnit.NANOSECONDS.sleep(started + BUSY_GAP_NANOS - System.nanoTime());
    }
  }

  /** Says whether it started any try. */
  private boolean sweep() throws InterruptedException {
    sweeps++;
    sweepStartedAt = System.nanoTime();
    inRound = roundGain.get() > 0 || System.nanoTime() - nextRoundAt >= 0;
    if (inRound) {
      roundGain.set(0);
    }
    boolean startedAny = false;
    ItemId after = null;
    while (true) {
      List<Staging.Debt> page = debts.page(after, pageSize);
      long bytes = page.stream().mapToLong(InputRoom::bytesOf).sum();
      // Staging cuts a page short only at some megabytes, so a small one saves asking for the next.
      boolean last = page.size() < pageSize && bytes < PAGE_BYTES;
      if (!page.isEmpty()) {
        pageSize = Math.clamp((long) PAGE_BYTES * page.size() / (bytes + 1), 1, PAGE);
      }
      boolean started = false;
      for (Staging.Debt debt : page) {
        started |= !debt.isForOtherSpelling() && tryIfDue(debt);
      }
      startedAny |= started;
      if (last) {
        attempts.values().removeIf(attempt -> attempt.lastSweep < sweeps);
        if (crowdedSweep < sweeps && System.nanoTime() - heldUpUntil >= 0) {
          stopPayingRecentDebts();
        } else if (crowdedSweep == sweeps && inRound) {
          nextRoundAt = System.nanoTime() + ROUND_GAP_NANOS;
        }
        return startedAny;
      }
      if (!started) {
        TimeUnit.NANOSECONDS.sleep(BUSY_GAP_NANOS);
      }
      after = page.getLast().id();
    }
  }

  private boolean tryIfDue(Staging.Debt debt) throws InterruptedException {
    Attempt attempt = attemptAt(debt);
    boolean remembered = attempts.containsKey(debt.id());
    if (!remembered) {
      crowdedSweep = sweeps;
      payRecentDebts();
      if (!inRound) {
        return false;
      }
    }
    attempt.lastSweep = sweeps;
    if (attempt.failed && System.nanoTime() - sweepStartedAt > SECOND_NANOS) {
      noteHeldUp();
    }
    if (attempt.inFlight || attempt.dueAt - System.nanoTime() > 0) {
      return false;
    }
    Duration age = Duration.ofNanos(System.nanoTime() - attempt.firstSeen);
    Payer.Claim claim =
        new Payer.Claim(debt, attempt.tries, age, attempt.refused, attempt.unanswered.get());
    // Notices are followed from before the last place is gone, or a new debt could fall between.
    if (claim.tries() > 0 && room.availablePermits() <= 1) {
      noteHeldUp();
    }
    if (!takeRoom(claim)) {
      return false;
    }
    attempt.tries++;
    attempt.inFlight = true;
    completedFuture(claim)
        .thenCompose(payer::pay)
        .whenComplete((_, failure) -> {
          if (failure != null && failure.getCause() instanceof Endpoint.UnansweredException) {
            attempt.unanswered.incrementAndGet();
          }
        })
        .thenCompose(this::stage)
        .whenComplete((_, failure) -> {
          if (!remembered) {
            roundGain.addAndGet(failure == null ? 1 : -1);
          }
          finish(claim, attempt, failure);
        });
    return true;
  }

  /**
   * Waits for room, except with a recent debt's retry, which the sweep through all debts has too.
   */
  private boolean takeRoom(Payer.Claim claim) throws InterruptedException {
    if (room.tryAcquire()) {
      if (payer.inputRoom().tryTake(claim)) {
        return true;
      }
      room.release();
    }
    if (claim.tries() > 0) {
      if (scope.lane() == Lane.RECENT) {
        return false;
      }
      noteHeldUp();
      // A debt from just before the recent ones is left to the sweep, so one whole sweep hurries.
      if (sweeps <= recentSince + 1 && crowdedSweep < sweeps - 1) {
        return false;
      }
    }
    room.acquire();
    payer.inputRoom().take(claim);
    return true;
  }

  private CompletableFuture<WriteResult> stage(Change answer) {
    int bytes = answer.valueBytes();
    CompletableFuture<WriteResult> written =
        unstagedBytes.addAndGet(bytes) > MAX_UNSTAGED_BYTES
            ? failedFuture(new UnavailableException("staging is behind with the answers"))
            : writes.ask(answer, Endpoint.Priority.FIRST_TRY, WRITE_PATIENCE);
    return written
        .whenComplete((_, _) -> unstagedBytes.addAndGet(-bytes))
        .thenCompose(result ->
            result.outcome() == Outcome.CONFLICT
                ? payer.contradicted(answer).thenApply(_ -> result)
                : completedFuture(result))
        .thenApply(Resolver::requireAccepted);
  }

  private Attempt attemptAt(Staging.Debt debt) {
    Attempt known = attempts.get(debt.id());
    if (known != null && !debt.owed().isAfter(known.owed)) {
      return known;
    }
    Attempt attempt = new Attempt(debt.owed());
    boolean fits = known != null || attempts.size() < MAX_REMEMBERED;
    if (fits) {
      attempts.put(debt.id(), attempt);
    }
    // In a crowd, a debt that is not known may be old, so it must not go ahead of the new ones.
    attempt.tries = !fits || (known == null && crowdedSweep >= sweeps - 1) ? 1 : 0;
    return attempt;
  }

  /** Failing debts make the sweep slow, and likely the next ones too. */
  private void noteHeldUp() throws InterruptedException {
    heldUpUntil = System.nanoTime() + ROUND_GAP_NANOS;
    payRecentDebts();
  }

  private void payRecentDebts() throws InterruptedException {
    // A linked group's debts are its parents', which have no notices.
    if (ofRecentDebts == null
        && scope.lane() != Lane.BULK
        && scope.lane() != Lane.RECENT
        && !context.isLinked(scope.group())) {
      recentSince = sweeps;
      Scope recent = new Scope(scope.group(), scope.shard(), Lane.RECENT);
      ofRecentDebts =
          new Resolver(context, recent, payer, activity, new RecentDebts(context, recent));
    }
  }

  private void stopPayingRecentDebts() {
    Resolver running = ofRecentDebts;
    ofRecentDebts = null;
    if (running != null) {
      running.close();
    }
  }

  private void finish(Payer.Claim claim, Attempt attempt, @Nullable Throwable failure) {
    Staging.Debt debt = claim.debt();
    long now = System.nanoTime();
    long age = now - attempt.firstSeen;
    // A page that was read before the payment may still show the debt, so a paid one rests too.
    attempt.dueAt = now + (failure == null ? SECOND_NANOS : retryGap(age, failure));
    attempt.failed = failure != null;
    if (failure != null && failure.getCause() instanceof Endpoint.RefusedAloneException) {
      attempt.refused = true;
    }
    attempt.inFlight = false;
    payer.inputRoom().giveBack(claim);
    room.release();
    if (failure == null) {
      activity.count(1);
    } else if (age > SECOND_NANOS) {
      activity.problem(
          "item %s owes version %s: %s"
              .formatted(
                  Names.quote(debt.id().toString()), debt.version(), Activity.describe(failure)));
    }
  }

  /** Grows with the debt's age: to a second while freshness is at stake, and to 30 s at last. */
  private static long retryGap(long ageNanos, Throwable failure) {
    if (failure.getCause() instanceof Endpoint.ExpiredException) {
      // It has waited already, and a further pause would leave the budget unused.
      return 0;
    }
    long longest = Math.clamp(ageNanos / 32, SECOND_NANOS, 30 * SECOND_NANOS);
    return Backoff.jitter(Math.clamp(ageNanos / 3, FIRST_RETRY_NANOS, longest));
  }

  private long nanosToNextRetry() {
    long now = System.nanoTime();
    long soonest = Long.MAX_VALUE;
    for (Attempt attempt : attempts.values()) {
      soonest = Math.min(soonest, attempt.inFlight ? FIRST_RETRY_NANOS : attempt.dueAt - now);
    }
    return soonest;
  }

  private List<Supplier<WriteResult>> write(List<Change> changes) throws InterruptedException {
    Origin origin =
        scope.lane() == Lane.BULK
            ? payer.bulkOrigin(activity.name())
            : Origin.fetchedLive(activity.name());
    return Task.await(context.writer().write(context.configuration(), origin, changes)).stream()
        .<Supplier<WriteResult>>map(result -> () -> result)
        .toList();
  }

  private static WriteResult requireAccepted(WriteResult result) {
    if (result.outcome().isFailure()) {
      throw new UnavailableException(
          "staging answers " + result.outcome().label() + ": " + result.reason());
    }
    return result;
  }

  @Override
  public void close() {
    task.close();
    stopPayingRecentDebts();
    writes.close();
  }
}
