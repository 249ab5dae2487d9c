package io.freshet.sources.resolve;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Keeps the requests to one server to a rate that may change. They are spaced evenly, and each
 * counts against the rate until a second after its answer. So however they bunch up on their way,
 * the server never sees more than the rate in any second. Any thread may call.
 */
public final class Budget {
  public static final Account UNLIMITED = new Budget(() -> Double.POSITIVE_INFINITY).account(true);
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

  /** One sender's access to the budget. */
  public final class Account {
    private final boolean urgent;

    private Account(boolean urgent) {
      this.urgent = urgent;
    }

    /**
     * Waits for a request's turn, which must end in {@link #answered} or {@link #unused}. Says
     * false if there is no budget at all.
     */
    boolean awaitTurn() throws InterruptedException {
      return !isLimited() || take(urgent);
    }

    void answered() {
      settle(true);
    }

    void unused() {
      settle(false);
    }
  }

  private final DoubleSupplier perSecond;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition urgentTurnTaken = lock.newCondition();
  private final Deque<Long> recentAnswers = new ArrayDeque<>();
  private int unanswered;
  private int urgentWaiting;
  private long nextAt = System.nanoTime();

  private Budget(DoubleSupplier perSecond) {
    this.perSecond = perSecond;
  }

  /**
   * Gives each lookup the budget of its primary. Those with the same primary pool their rates.
   *
   * @param share the part of each budget that is this node's
   */
  public static Function<LookupSettings, Budget> byPrimary(
      Collection<LookupSettings> lookups, DoubleSupplier share) {
    Map<String, Budget> budgets = new HashMap<>();
    lookups.stream()
        .collect(
            Collectors.groupingBy(
                lookup -> lookup.primaryServer,
                Collectors.summingLong(lookup -> lookup.primaryPerSecond)))
        .forEach(
            (server, rate) -> budgets.put(server, new Budget(() -> rate * share.getAsDouble())));
    return lookup -> requireNonNull(budgets.get(lookup.primaryServer));
  }

  /**
   * @param urgent whether its requests go before those of all accounts that are not
   */
  Account account(boolean urgent) {
    return new Account(urgent);
  }

  private boolean take(boolean urgent) throws InterruptedException {
    lock.lockInterruptibly();
    urgentWaiting += urgent ? 1 : 0;
    try {
      for (double rate = perSecond.getAsDouble(); rate > 0; rate = perSecond.getAsDouble()) {
        long gap = (long) (SECOND_NANOS / rate);
        long early = nextAt - System.nanoTime();
        if (early <= 0
            && counted() < Math.max(1, Math.floor(rate))
            && (urgent || urgentWaiting == 0)) {
          // A late start may be made up for, by one request at most.
          nextAt = Math.max(nextAt + gap, System.nanoTime());
          unanswered++;
          return true;
        }
        var _ = urgentTurnTaken.awaitNanos(early > 0 ? early : gap / 4);
      }
      return false;
    } finally {
      if (urgent) {
        urgentWaiting--;
        urgentTurnTaken.signalAll();
      }
      lock.unlock();
    }
  }

  private void settle(boolean answered) {
    if (!isLimited()) {
      return;
    }
    lock.lock();
    try {
      unanswered--;
      if (answered) {
        recentAnswers.add(System.nanoTime());
      }
    } finally {
      lock.unlock();
    }
  }

  private boolean isLimited() {
    return Double.isFinite(perSecond.getAsDouble());
  }

  private int counted() {
    while (!recentAnswers.isEmpty()
        && System.nanoTime() - recentAnswers.getFirst() > SECOND_NANOS) {
      recentAnswers.removeFirst();
    }
    return unanswered + recentAnswers.size();
  }
}
