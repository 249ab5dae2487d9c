package io.freshet.model;

import org.jspecify.annotations.Nullable;

/**
 * The answer to one change.
 *
 * @param version the group's version after the change, or the one that it lost to
 * @param sequence a sequence of the shard that reflects the outcome; 0 if no shard decided it
 * @param current on a conflict, the stored value
 * @param reason why the change failed, for the user
 */
public record WriteResult(
    Outcome outcome,
    @Nullable Version version,
    int shard,
    long sequence,
    @Nullable Fields current,
    @Nullable String reason) {
  /** Begins the reason for a change that is throttled until its item is smaller. */
  public static final String ITEM_TOO_LARGE = "the item would hold more than";

  /** A change that never reached a shard's log, or whose fate is unknown. */
  public static WriteResult refused(Outcome outcome, String reason) {
    return new WriteResult(outcome, null, 0, 0, null, reason);
  }

  /** Whether no resend will pass as long as the item stays as it is. */
  public boolean findsItemTooLarge() {
    return outcome == Outcome.THROTTLED && reason != null && reason.startsWith(ITEM_TOO_LARGE);
  }

  /** What a query waits for to see this outcome. */
  public Fence token() {
    return Fence.of(shard, sequence);
  }
}
