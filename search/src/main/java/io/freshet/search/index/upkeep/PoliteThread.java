package io.freshet.search.index.upkeep;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs long {@link Job}s, and rests between their steps while other threads want the cores.
 *
 * <p>It has the usual priority. The kernel would never raise a lower one again, so on a busy
 * machine whoever came to wait for a job would wait for minutes. See journal/polite-upkeep.md.
 */
public final class PoliteThread extends Thread {
  private static final Duration TURN = Duration.ofMillis(4);

  /** A turn that had to wait for a core earns a rest of so many times that wait. */
  private static final int REST_PER_WAIT = 8;

  /** So a job that nobody waits for still gets about a fifth of what other threads do. */
  private static final Duration LONGEST_REST = TURN.multipliedBy(4);

  /**
   * While there are searches it sleeps this often, as briefly as it can. Linux then gives its core
   * to a thread that waits for this one or for another.
   */
  private static final Duration BETWEEN_NAPS = Duration.ofNanos(400_000);

  /** What a nap takes beyond this counts as waiting for a core. */
  private static final Duration USUAL_NAP = Duration.ofNanos(150_000);

  private final BooleanSupplier isSearched;
  private long nappedNanos;
  private @Nullable Job<?> job;
  private long turnStartNanos;
  private long cpuNanosAtTurnStart;

  public PoliteThread(String name, Runnable task, BooleanSupplier isSearched) {
    super(task, name);
    this.isSearched = isSearched;
    setDaemon(true);
  }

  /** Long work calls this between its steps. On any other kind of thread it does nothing. */
  public static void giveWay() {
    if (Thread.currentThread() instanceof PoliteThread thread) {
      long now = System.nanoTime();
      if (now - thread.turnStartNanos > TURN.toNanos()) {
        thread.endTurn();
      } else if (now - thread.nappedNanos > BETWEEN_NAPS.toNanos()) {
        thread.napBesideSearches(now);
      }
    }
  }

  private void napBesideSearches(long now) {
    nappedNanos = now;
    if (job != null && !job.isHurried() && isSearched.getAsBoolean()) {
      LockSupport.parkNanos(1);
      nappedNanos = System.nanoTime();
      turnStartNanos += Math.min(nappedNanos - now, USUAL_NAP.toNanos());
    }
  }

  static void begin(Job<?> job) {
    if (Thread.currentThread() instanceof PoliteThread thread) {
      thread.job = job;
      thread.turnStartNanos = System.nanoTime();
      thread.cpuNanosAtTurnStart = cpuNanos();
    }
  }

  /** A job is not kept alive by the thread that ran it. */
  static void end() {
    if (Thread.currentThread() instanceof PoliteThread thread) {
      thread.job = null;
    }
  }

  private void endTurn() {
    long now = System.nanoTime();
    long cpu = cpuNanos();
    long rest =
        job == null || job.isHurried()
            ? 0
            : restAfter(now - turnStartNanos, cpu - cpuNanosAtTurnStart);
    LockSupport.parkNanos(rest);
    // Waking late counts as waiting for a core.
    turnStartNanos = now + rest;
    cpuNanosAtTurnStart = cpu;
  }

  static long restAfter(long turnNanos, long cpuNanos) {
    // Any wait is a little late, and such lateness must not feed itself.
    long waited = turnNanos - cpuNanos - TURN.toNanos() / 16;
    return Math.clamp(REST_PER_WAIT * waited, 0, LONGEST_REST.toNanos());
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
