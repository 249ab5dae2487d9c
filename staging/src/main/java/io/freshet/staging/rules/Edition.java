package io.freshet.staging.rules;

/** The rules under which a log entry was made. It must be decided by them on every replica. */
public enum Edition {
  /**
   * Up to release 0.2.0: a tombstone has no cells, no cell has marks, and no loser leaves a trace.
   */
  WITHOUT_MARKS,
  CURRENT
}
