package io.freshet.runtime;

/**
 * A safeguard that the testbed can take away, to show that its checkers notice. A production node
 * has no way to run without one.
 */
public enum Defence {
  FSYNC_BEFORE_ACK,
  TRUE_MAJORITY,
  DISK_CHECK,
  FETCH_FENCE,
  EXACT_CUT,
  PERMANENT_TOMBSTONES,
  BULK_PRECEDENCE,
  BULK_PACING,
  LOOKUP_FENCE,
  RECOVERY_FENCE
}
