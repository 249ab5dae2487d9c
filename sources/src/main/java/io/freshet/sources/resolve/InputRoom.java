package io.freshet.sources.resolve;

import io.freshet.staging.Staging;
import java.util.concurrent.Semaphore;

/**
 * Bounds the bytes of the inputs that a node holds while it derives from them. Retries have a half
 * of their own, so they never keep a first try waiting. Any thread may call.
 */
public final class InputRoom {
  /** For debts that have no inputs. */
  static final InputRoom NONE = new InputRoom(0);

  private final int half;
  private final Semaphore ofFirstTries;
  private final Semaphore ofRetries;

  InputRoom(long bytes) {
    half = Math.clamp(bytes / 2, 0, Integer.MAX_VALUE);
    ofFirstTries = new Semaphore(half, true);
    ofRetries = new Semaphore(half, true);
  }

  static int bytesOf(Staging.Debt debt) {
    return debt.inputs() == null ? 0 : debt.inputs().bytes().length;
  }

  boolean tryTake(Payer.Claim claim) {
    return halfFor(claim).tryAcquire(weight(claim));
  }

  void take(Payer.Claim claim) throws InterruptedException {
    halfFor(claim).acquire(weight(claim));
  }

  void giveBack(Payer.Claim claim) {
    halfFor(claim).release(weight(claim));
  }

  private Semaphore halfFor(Payer.Claim claim) {
    return claim.tries() == 0 ? ofFirstTries : ofRetries;
  }

  /** An input that is larger than the room goes alone. */
  private int weight(Payer.Claim claim) {
    return Math.min(bytesOf(claim.debt()), half);
  }
}
