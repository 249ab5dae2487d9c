package io.freshet.testbed.simulate;

/** What a run is held to. */
public enum Check {
  /** A staging read shows every write that was acknowledged before it began. */
  ACKNOWLEDGED_WRITES_SURVIVE,
  /** A bulk row replaces neither a newer value nor a stream value of its own version. */
  BULK_NEVER_OVERWRITES,
  /** Outcomes follow the write rules; counters and compare-and-swaps count each write once. */
  WRITES_APPLY_ONCE,
  /** A query shows nothing older than any query that ended before it began, on any node. */
  READS_NEVER_GO_BACKWARDS,
  /** No served value is older than a version announced within the cut. */
  NEVER_OLDER_THAN_ANNOUNCED,
  /** A view or an answer holds the writes up to its sequence and no others, on every replica. */
  SERVED_EXACTLY_AT_THE_CUT,
  /** Every value belongs to its version, and hidden items are hidden. */
  RECORDS_ARE_TRUE,
  /** A deleted item never returns. Only a stated creation uses its id, and inherits no value. */
  DELETED_STAYS_DELETED,
  /** A withdrawn item is hidden until a higher version, or a later read of its source, finds it. */
  WITHDRAWN_UNTIL_FOUND,
  /** A takedown outlasts its item, and binds a new one under the same id. */
  TAKEDOWNS_BIND,
  /** In a healthy cluster, a live write is served within five seconds of being sent. */
  FRESH_WHEN_HEALTHY,
  /** While one machine is down, searches through the others are answered within a second. */
  SEARCHES_GO_ON,
  /** An overload costs refusals. It multiplies no work, and most of the capacity is still served. */
  NEVER_COLLAPSES,
  /** After healing, every write is decided, every copy is back, and records equal their rows. */
  CONVERGES,
  /** No node stops itself, and nothing fails in a way that it does not declare. */
  NODES_KEEP_RUNNING
}
