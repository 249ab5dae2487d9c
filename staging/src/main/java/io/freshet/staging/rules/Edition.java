package io.freshet.staging.rules;

/**
 * The rules under which a log entry was made. It must be decided by them on every replica, since
 * one may have applied it before an upgrade and another after it. So whatever alters a row, a
 * sequence, a writer's window or a link's key belongs to a new edition.
 */
public enum Edition {
  /**
   * Up to release 0.2.0: a tombstone has no cells, no cell has marks, and no loser leaves a trace.
   */
  WITHOUT_MARKS,
  /** Release 0.3.0. */
  WITHOUT_PLACES,
  /** From release 0.4.0. */
  WITH_PLACES,
  /** As that, but a withdrawal also keeps the inputs by which a rollback would hide its item. */
  WITH_INPUTS_FOR_ROLLBACKS,
  /**
   * As that, but a parent's removal also keeps a ban that a rollback would bring back, and a
   * correction remembers the write that it replaced.
   */
  WITH_BANS_FOR_ROLLBACKS,
  /** From release 0.5.0. */
  WITH_LIVES,
  /** From release 0.6.0. */
  WITH_ONE_ORDER,
  /** From release 0.7.0. */
  WITH_RISING_CELLS;

  public static final Edition CURRENT = WITH_RISING_CELLS;

  public boolean keepsMarks() {
    return this != WITHOUT_MARKS;
  }

  /** Whether the rules are those of release 0.4.0, or later ones. */
  public boolean isSince04() {
    return compareTo(WITH_PLACES) >= 0;
  }

  /** Whether the rules are those of release 0.5.0, or later ones. */
  public boolean isSince05() {
    return compareTo(WITH_LIVES) >= 0;
  }

  /** Whether the rules are those of release 0.6.0, or later ones. */
  public boolean isSince06() {
    return compareTo(WITH_ONE_ORDER) >= 0;
  }

  /** Whether the rules are those of release 0.7.0, or later ones. */
  public boolean isSince07() {
    return compareTo(WITH_RISING_CELLS) >= 0;
  }

  boolean keepsInputsForRollbacks() {
    return compareTo(WITH_INPUTS_FOR_ROLLBACKS) >= 0;
  }

  boolean remembersCorrections() {
    return compareTo(WITH_BANS_FOR_ROLLBACKS) >= 0;
  }

  boolean keepsBansForRollbacks() {
    return compareTo(WITH_BANS_FOR_ROLLBACKS) >= 0;
  }
}
