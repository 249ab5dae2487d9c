package io.freshet.sources.resolve;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Pays one group's debts in one shard. It sweeps through them in id order and starts a try for each
 * that is due, without waiting for the answer. So a stuck debt costs the others only its place in
 * the sweep.
 */
public final class Resolver implements Running {
  private static final int PAGE = 1000;
  private static final int MAX_REMEMBERED = 50_000;
  private static final long BUSY_GAP_NANOS = Duration.ofMillis(10).toNanos();
  private static final long FIRST_RETRY_NANOS = Duration.ofMillis(50).toNanos();
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();
  private static final Duration WRITE_PATIENCE = Duration.ofMinutes(1);

  /** Which debts a resolver pays, and how eagerly. */
  public enum Lane {
    LIVE(4096, Duration.ofMillis(500)),
    /** Live debts that only this node makes, so that it hardly needs to look for them. */
    RARE(1024, Duration.ofSeconds(10)),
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

  private static final class Attempt {
    final Version version;
    final long firstSeen = System.nanoTime();
    int tries;
    long lastSweep;
    volatile boolean inFlight;
    volatile long dueAt = firstSeen;

    Attempt(Version version) {
      this.version = version;
    }
  }

  private final Context context;
  private final Scope scope;
  private final Payer payer;
  private final Activity activity;
  private final Endpoint<Change, WriteResult> writes;
  private final Semaphore room;
  private final Semaphore wakeUps;
  private final LinkedHashMap<ItemId, Attempt> attempts = new LinkedHashMap<>();
  private final Task task;
  private long sweeps;

  public Resolver(Context context, Scope scope, Payer payer, Activity activity) {
    this.context = context;
    this.scope = scope;
    this.payer = payer;
    this.activity = activity;
    room = new Semaphore(scope.lane().maxInFlight);
    wakeUps =
        scope.lane() != Lane.BULK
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
    boolean startedAny = false;
    ItemId after = null;
    while (true) {
      List<Staging.Debt> page =
          Task.await(
              context
                  .staging()
                  .debts(scope.shard(), scope.group(), scope.lane() == Lane.BULK, after, PAGE));
      boolean started = false;
      for (Staging.Debt debt : page) {
        started |= tryIfDue(debt);
      }
      startedAny |= started;
      if (isLast(page)) {
        attempts.values().removeIf(attempt -> attempt.lastSweep < sweeps);
        return startedAny;
      }
      if (!started) {
        TimeUnit.NANOSECONDS.sleep(BUSY_GAP_NANOS);
      }
      after = page.getLast().id();
    }
  }

  /** Staging cuts a page short only at some megabytes, so a small one saves asking for the next. */
  private static boolean isLast(List<Staging.Debt> page) {
    long bytes = 0;
    for (Staging.Debt debt : page) {
      bytes += debt.inputs() == null ? 0 : debt.inputs().bytes().length;
    }
    return page.size() < PAGE && bytes < 1 << 20;
  }

  private boolean tryIfDue(Staging.Debt debt) throws InterruptedException {
    Attempt attempt = attemptAt(debt);
    attempt.lastSweep = sweeps;
    if (attempt.inFlight || attempt.dueAt - System.nanoTime() > 0) {
      return false;
    }
    room.acquire();
    attempt.inFlight = true;
    Duration age = Duration.ofNanos(System.nanoTime() - attempt.firstSeen);
    completedFuture(new Payer.Claim(debt, attempt.tries++, age))
        .thenCompose(payer::pay)
        .thenCompose(change -> writes.ask(change, Endpoint.Priority.FIRST_TRY, WRITE_PATIENCE))
        .whenComplete((_, failure) -> finish(debt, attempt, failure));
    return true;
  }

  private Attempt attemptAt(Staging.Debt debt) {
    Attempt attempt = attempts.get(debt.id());
    if (attempt == null || debt.version().isAfter(attempt.version)) {
      attempt = new Attempt(debt.version());
      attempts.put(debt.id(), attempt);
      if (attempts.size() > MAX_REMEMBERED) {
        attempts.pollFirstEntry();
      }
    }
    return attempt;
  }

  private void finish(Staging.Debt debt, Attempt attempt, @Nullable Throwable failure) {
    long now = System.nanoTime();
    long age = now - attempt.firstSeen;
    // A page that was read before the payment may still show the debt, so a paid one rests too.
    attempt.dueAt = now + (failure == null ? SECOND_NANOS : retryGap(age, failure));
    attempt.inFlight = false;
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
    Origin origin = new Origin(activity.name(), scope.lane() == Lane.BULK);
    return Task.await(context.writer().write(context.configuration(), origin, changes)).stream()
        .<Supplier<WriteResult>>map(result -> () -> requireAccepted(result))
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
    writes.close();
  }
}
