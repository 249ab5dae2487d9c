package io.freshet.runtime;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;

/**
 * A node's one budget for the calls that a fault adds: retries, hedges and detours. It earns a
 * tenth of the calls that are answered, so a fault never multiplies the work, and slow peers that
 * look faulty are not buried. On the loop only.
 */
public final class Spares {
  /** What the calls are for. Each use must leave something for those before it. */
  public enum Use {
    /** To ask another in place of a peer that seems to be gone, or cannot answer. */
    FAILOVER(0),
    /** To ask again. */
    RETRY(0.25),
    /** To be quicker, where waiting would do. */
    HEDGE(0.5);

    private final double leaves;

    Use(double shareOfRest) {
      leaves = shareOfRest * AT_REST;
    }
  }

  /** What must be done, and is not paid for, goes ahead after about this long. */
  public static final Duration UNPAID_WAIT = Duration.ofMillis(300);

  private static final double EARNED_BY_AN_ANSWER = 0.1;

  /** The balance tends to this, so a quiet node has some calls, and no node saves for ever. */
  private static final double AT_REST = 100;

  private static final double MEMORY_NANOS = Duration.ofSeconds(10).toNanos();

  private final Loop loop;
  private final Counter paid;
  private final Counter denied;
  private double balance = AT_REST / 2;
  private long settledNanos;

  public Spares(Loop loop, MeterRegistry meters) {
    this.loop = loop;
    this.settledNanos = loop.nanoTime();
    this.paid = meters.counter("freshet.rpc.spares.paid");
    this.denied = meters.counter("freshet.rpc.spares.denied");
  }

  /** A peer has answered a call. */
  public void earn() {
    balance += EARNED_BY_AN_ANSWER;
  }

  /** Pays for so many calls, if it can. */
  public boolean pay(Use use, int calls) {
    long now = loop.nanoTime();
    balance = AT_REST + (balance - AT_REST) * StrictMath.exp((settledNanos - now) / MEMORY_NANOS);
    settledNanos = now;
    if (calls > 0 && balance - calls < use.leaves) {
      denied.increment();
      return false;
    }
    balance -= calls;
    paid.increment(calls);
    return true;
  }

  /** The pause before so many calls: the wanted one if they are paid for, and else a long one. */
  public Duration pause(Use use, int calls, Duration wanted) {
    long unpaid = UNPAID_WAIT.toNanos();
    return pay(use, calls)
        ? wanted
        : wanted.plusNanos(loop.random().nextLong(unpaid * 2 / 3, unpaid * 4 / 3));
  }
}
