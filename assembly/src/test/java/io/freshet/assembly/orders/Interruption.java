package io.freshet.assembly.orders;

/** What may happen to a row between two lines. */
enum Interruption {
  /** All lines so far were decided by the rules of release 0.6.0. */
  UPGRADE,
  /** The rows go through a backup into a new shard. */
  RESTORE,
  /** The rows move to the child of a split. */
  SPLIT,
  /** The regular pass of erasure reaches the row. */
  ERASURE,
  /** A sweep finds that the source lacks the subject's row. */
  WITHDRAWAL
}
