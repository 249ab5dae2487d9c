package io.freshet.sources.postgres.slot;

import io.freshet.sources.postgres.wire.PgOutput;

/**
 * Proves that the log which a session reads is the one that earlier sessions read.
 *
 * <p>A server whose disk was put back has the same timeline and the same slot, and soon passes the
 * same positions. Its slot is behind, but so is any after a crash. The two differ in what they send
 * again: only the true log has the last commit that was read, at its position and with its time.
 */
public final class Continuity {
  private final String server;
  private Epoch.Trail last;
  private boolean proven;

  /**
   * @param slotAt the slot's confirmed position, which only a reader of the true log advances
   * @param server when the server started
   */
  public Continuity(Epoch.Trail last, long slotAt, String server) {
    this.last = last;
    this.server = server;
    proven = last.commit() < slotAt;
  }

  /** Notes a commit, unless it shows the log to be another. */
  public synchronized boolean admits(PgOutput.Begin transaction) {
    if (transaction.commit() < last.commit()) {
      return true;
    }
    proven |= transaction.commit() == last.commit() && transaction.time() == last.time();
    if (proven) {
      last = new Epoch.Trail(transaction.commit(), transaction.time(), server, false);
    }
    return proven;
  }

  /** Until then, nothing may be acknowledged. */
  public synchronized boolean isProven() {
    return proven;
  }

  /**
   * @param exact whether no reader has read past this one, and it reads no more
   */
  public synchronized Epoch.Trail trail(boolean exact) {
    return new Epoch.Trail(last.commit(), last.time(), server, exact);
  }
}
