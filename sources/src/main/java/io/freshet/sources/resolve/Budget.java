package io.freshet.sources.resolve;

import static java.util.Objects.requireNonNull;

import io.freshet.sources.resolve.Endpoint.Priority;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Keeps the requests to one server to a rate that may change. They are spaced evenly, and each
 * counts against the rate until a second after its answer. So however they bunch up on their way,
 * the server never sees more than the rate in any second. Any thread may call.
 */
public final class Budget {
  public static final Account UNLIMITED = new Budget(() -> Double.POSITIVE_INFINITY).account(true);
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

  /** Senders of one rank take turns. The last two get a few of those of any but the first. */
  private enum Rank {
    URGENT,
    DUE,
    RETRY,
    BULK
  }

  /** One sender's access to the budget. */
  public final class Account {
    private final boolean canHide;

    private Account(boolean canHide) {
      this.canHide = canHide;
    }

    /**
     * Waits for a request's turn, which must end in {@link #answered} or {@link #unused}. Says
     * false if there is no budget at all.
     *
     * @param foremost that of the questions that wait, which may change meanwhile
     */
    boolean awaitTurn(Supplier<Priority> foremost) throws InterruptedException {
      return !isLimited() || take(() -> rankOf(foremost.get()));
    }

    private Rank rankOf(Priority priority) {
      if (priority.isBulk()) {
        return Rank.BULK;
      }
      if (priority.isNew()) {
        return canHide ? Rank.URGENT : Rank.DUE;
      }
      return (canHide || priority == Priority.HOT) ? Rank.DUE : Rank.RETRY;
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
  private final Condition turnTaken = lock.newCondition();
  private final Deque<Long> recentAnswers = new ArrayDeque<>();
  private final List<Supplier<Rank>> waiting = new ArrayList<>();
  private int unanswered;
  private int turns;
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
   * @param canHide whether its debts hide their items, so that its new questions go first
   */
  Account account(boolean canHide) {
    return new Account(canHide);
  }

  private boolean take(Supplier<Rank> sender) throws InterruptedException {
    lock.lockInterruptibly();
    try {
      waiting.add(sender);
      for (double rate = perSecond.getAsDouble(); rate > 0; rate = perSecond.getAsDouble()) {
        long gap = (long) (SECOND_NANOS / rate);
        long early = nextAt - System.nanoTime();
        if (early <= 0 && counted() < Math.max(1, Math.floor(rate)) && sender.equals(next())) {
          // A late start may be made up for, by one request at most.
          nextAt = Math.max(nextAt + gap, System.nanoTime());
          unanswered++;
          turns = (turns + 1) % Questions.TURN_OF_BULK;
          return true;
        }
        var _ = turnTaken.awaitNanos(early > 0 ? early : gap / 4);
      }
      return false;
    } finally {
      waiting.remove(sender);
      turnTaken.signalAll();
      lock.unlock();
    }
  }

  private Supplier<Rank> next() {
    List<Rank> ranks = waiting.stream().map(Supplier::get).toList();
    Rank first = Collections.min(ranks);
    return waiting.get((turns == 0 && first != Rank.URGENT) ? 0 : ranks.indexOf(first));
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
