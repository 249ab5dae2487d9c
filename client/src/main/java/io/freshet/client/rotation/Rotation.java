package io.freshet.client.rotation;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.freshet.client.rotation.Gateway.Standing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The gateways of one cluster, numbered from 0. It has no thread: health is checked only while
 * requests flow, and only of a gateway that has given cause.
 *
 * <p>The futures that it is given must end in bounded time and never exceptionally, and cancelling
 * one must drop its request.
 */
public final class Rotation {
  /** How long a health check may take. */
  public static final Duration CHECK_TIMEOUT = Duration.ofSeconds(2);

  /** Few enough that a request cannot fell every gateway. */
  private static final int MOST_ATTEMPTS = 5;

  /** With a third of the gateways lost, one tick in eighty finds none that lives. */
  private static final int SCOUTS_A_TICK = 4;

  private static final long TICK = MILLISECONDS.toNanos(50);
  private static final long LEAST_QUIET = MILLISECONDS.toNanos(150);
  private static final long MOST_QUIET = SECONDS.toNanos(1);
  private static final long PATIENT_SILENCE = SECONDS.toNanos(2);

  /** Sends a GET that needs no key, and ends within {@link #CHECK_TIMEOUT}. */
  public interface HealthCheck {
    CompletableFuture<? extends Answer> get(int gateway, String path);
  }

  /**
   * @param attempts if above 1, another attempt may have had an effect that the answer does not
   *     show
   */
  public record Result<T>(T answer, int attempts) {}

  private final LongSupplier clock;
  private final List<Gateway> gateways;
  private final Spares readSpares = new Spares();
  private final Spares writeSpares = new Spares();
  private volatile int turn;

  public Rotation(int count, HealthCheck health) {
    this(count, System::nanoTime, health);
  }

  /**
   * @param clock in nanoseconds; it decides which requests are late and which gateways silent
   */
  public Rotation(int count, LongSupplier clock, HealthCheck health) {
    this.clock = clock;
    gateways =
        IntStream.range(0, count)
            .mapToObj(number -> new Gateway(number, clock, path -> health.get(number, path)))
            .toList();
  }

  /**
   * The least busy of the gateways that are ready, or else of those that answer, or else of all.
   */
  public int pick() {
    return pick(Urgency.READ).number;
  }

  private Gateway pick(Urgency urgency) {
    return requireNonNull(best(urgency, _ -> true, Standing.SILENT));
  }

  /** Learns from a request whose gateway the caller has chosen. */
  public <T extends Answer> CompletableFuture<T> watch(int number, CompletableFuture<T> answer) {
    Gateway gateway = gateways.get(number);
    gateway.began();
    return answer.whenComplete((ended, _) -> gateway.ended(ended));
  }

  /** Sends a request to the best gateway, and to others as its urgency allows. */
  public <T extends Answer> Result<T> send(
      Urgency urgency, IntFunction<CompletableFuture<T>> sender) throws InterruptedException {
    return new Delivery<>(urgency, sender).run();
  }

  private @Nullable Gateway best(Urgency urgency, Predicate<Gateway> eligible, Standing worst) {
    if (gateways.size() == 1) {
      return eligible.test(gateways.getFirst()) ? gateways.getFirst() : null;
    }
    long now = clock.getAsLong();
    int first = turn;
    Gateway best = null;
    Standing bestStanding = worst;
    long leastLoad = Long.MAX_VALUE;
    for (int i = 0; i < gateways.size() && (leastLoad > 0 || bestStanding != Standing.READY); i++) {
      Gateway gateway = gateways.get((first + i) % gateways.size());
      Standing standing = gateway.standing(now);
      int order = standing.compareTo(bestStanding);
      long load = urgency == Urgency.PATIENT ? gateway.loadForBulk(now) : gateway.load(now);
      if ((order < 0 || (order == 0 && load < leastLoad)) && eligible.test(gateway)) {
        best = gateway;
        bestStanding = standing;
        leastLoad = load;
      }
    }
    if (best != null) {
      turn = best.number + 1;
    }
    return best;
  }

  private record Attempt<T>(Gateway gateway, long sent, CompletableFuture<T> answer) {}

  /** One request, on the caller's thread. */
  private final class Delivery<T extends Answer> {
    private final Urgency urgency;
    private final IntFunction<CompletableFuture<T>> sender;
    private final Spares spares;
    private final List<Gateway> tried = new ArrayList<>();

    /** The oldest comes first. */
    private final List<Attempt<T>> open = new ArrayList<>();

    private final BlockingQueue<Attempt<T>> ended = new LinkedBlockingQueue<>();

    /** What to return if no open attempt does better. */
    private @Nullable T fallback;

    /** When a gateway that holds the request last seemed alive. */
    private long trustedAt;

    Delivery(Urgency urgency, IntFunction<CompletableFuture<T>> sender) {
      this.urgency = urgency;
      this.sender = sender;
      spares = urgency == Urgency.WRITE ? writeSpares : readSpares;
    }

    Result<T> run() throws InterruptedException {
      start(pick(urgency));
      try {
        while (true) {
          Attempt<T> attempt = Waits.managed(() -> ended.poll(TICK, NANOSECONDS));
          T answer = attempt == null ? lookAtOpenAttempts() : settle(attempt);
          if (answer != null) {
            return new Result<>(answer, tried.size());
          }
        }
      } finally {
        for (Attempt<T> left : open) {
          left.answer().cancel(true);
          left.gateway().abandoned(left.gateway() != tried.getLast());
        }
      }
    }

    private void start(Gateway gateway) {
      Attempt<T> attempt = new Attempt<>(gateway, clock.getAsLong(), sender.apply(gateway.number));
      gateway.began();
      trustedAt = attempt.sent();
      tried.add(gateway);
      open.add(attempt);
      var _ = attempt.answer().whenComplete((_, _) -> ended.add(attempt));
    }

    /** The answer to return, or null to wait on. A refusal is never sent elsewhere. */
    private @Nullable T settle(Attempt<T> attempt) {
      T answer = attempt.answer().join();
      Verdict verdict = answer.verdict();
      long took = clock.getAsLong() - attempt.sent();
      boolean oldest = open.indexOf(attempt) == 0;
      open.remove(attempt);
      attempt.gateway().ended(answer);
      if (verdict == Verdict.ANSWERED && urgency.isPrompt()) {
        spares.answered(took);
      }
      if (verdict == Verdict.ANSWERED || (verdict == Verdict.REFUSED && oldest)) {
        return answer;
      }
      if (fallback == null || verdict.wasHeard()) {
        fallback = answer;
      }
      // A gateway that is not ready says so at once. A slow 503 is the cluster's own.
      boolean anotherMayServe =
          switch (verdict) {
            case NOT_SENT -> true;
            case NO_ANSWER -> urgency != Urgency.ONCE;
            case UNAVAILABLE -> urgency != Urgency.ONCE && took < Spares.LEAST_WAIT;
            case ANSWERED, REFUSED -> false;
          };
      Gateway next = open.isEmpty() && anotherMayServe ? next(Standing.DOUBTED) : null;
      if (next != null) {
        start(next);
      }
      return open.isEmpty() ? fallback : null;
    }

    /** Tells a frozen gateway from a slow answer. Returns an answer only to end the wait. */
    private @Nullable T lookAtOpenAttempts() {
      if (gateways.size() == 1) {
        return null;
      }
      long now = clock.getAsLong();
      long age = now - open.getLast().sent();
      boolean allSilent = true;
      for (Attempt<T> attempt : open) {
        if (now - attempt.sent() >= LEAST_QUIET) {
          long quiet = urgency.isPrompt() ? (now - attempt.sent()) / 4 : MOST_QUIET;
          attempt.gateway().askIfQuiet(now, Math.clamp(quiet, LEAST_QUIET, MOST_QUIET));
        }
        allSilent &= attempt.gateway().isSilent(now, urgency.isPrompt() ? 0 : PATIENT_SILENCE);
      }
      if (urgency == Urgency.ONCE) {
        return null;
      }
      if (open.stream().allMatch(attempt -> attempt.gateway().hasOwedFor(now, TICK))) {
        scout(now);
      } else {
        trustedAt = now;
      }
      if (allSilent) {
        return leaveSilentGateways();
      }
      boolean late = urgency.isPrompt() && tried.size() == 1 && age >= Spares.LEAST_WAIT;
      Gateway next = late ? next(Standing.READY) : null;
      if (next != null && spares.take(age)) {
        start(next);
      }
      return null;
    }

    /** Gateways fall silent a zone at a time, so the next must first prove that it lives. */
    private void scout(long now) {
      List<Gateway> untried = new ArrayList<>(gateways);
      untried.removeIf(it -> tried.contains(it) || it.standing(now) == Standing.SILENT);
      if (untried.stream().noneMatch(it -> it.wasHeardSince(trustedAt))) {
        Collections.shuffle(untried);
        untried.stream().limit(SCOUTS_A_TICK).forEach(it -> it.askIfQuiet(now, 0));
      }
    }

    /** What a silent gateway holds is no load on the cluster, so moving it needs no budget. */
    private @Nullable T leaveSilentGateways() {
      if (fallback != null && isLastWord(fallback.verdict())) {
        return fallback;
      }
      Gateway alive = next(Standing.DOUBTED, it -> it.wasHeardSince(trustedAt));
      if (alive != null) {
        start(alive);
      }
      return null;
    }

    /** Whether the caller's own retry is a better hope than a silent gateway. */
    private boolean isLastWord(Verdict verdict) {
      return verdict == Verdict.REFUSED
          || tried.size() == MOST_ATTEMPTS
          || (verdict.wasHeard() && next(Standing.DOUBTED) == null);
    }

    private @Nullable Gateway next(Standing worst) {
      return next(worst, _ -> true);
    }

    private @Nullable Gateway next(Standing worst, Predicate<Gateway> eligible) {
      return tried.size() < MOST_ATTEMPTS
          ? best(urgency, eligible.and(it -> !tried.contains(it)), worst)
          : null;
    }
  }
}
