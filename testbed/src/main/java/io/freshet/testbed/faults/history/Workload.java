package io.freshet.testbed.faults.history;

import java.util.Locale;

/** What a trial's clients do while the faults strike. */
public enum Workload {
  /** The main load, and the clients of the features. */
  USUAL,
  /**
   * Adds {@link Correction}s, and reused ids that one plain search by a word finds. Its pages are
   * short.
   */
  CORRECTIONS,
  /** Adds {@link Family}s, which have child tables and atomic writes. */
  CHILDREN,
  /** Adds {@link Reel}s that keys of each kind read, a {@link Programme}, and erasures. */
  SIGHT,

  /** A {@link Listing} in place of the usual load, whose owner group no table can fill. */
  SWEEPS;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
