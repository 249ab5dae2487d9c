package io.freshet.staging.shard;

import io.freshet.model.Outcome;
import io.freshet.staging.StagingMethods;
import io.freshet.staging.rules.Edition;
import io.freshet.staging.rules.WriteRules.Decision;
import java.util.List;

/**
 * Bounds the large values that one log entry rewrites. A change of a few bytes rewrites its group's
 * whole value, and those of the groups that follow from it, so an entry's own size says nothing of
 * its work. Past the bound, a change that would add to that work is throttled, and with it the rest
 * of its batch, which must not overtake it.
 */
public final class Rewrites {
  public static final Decision CUT =
      new Decision(Outcome.THROTTLED, null, null, List.of(), null, StagingMethods.ENTRY_IS_FULL);

  /** It decides what an entry applies, so another bound needs another {@link Edition}. */
  private static final int MOST_BYTES = 8 << 20;

  private final Rows rows;
  private final long limit;

  Rewrites(Rows rows, Edition edition) {
    this.rows = rows;
    this.limit = edition.isSince04() ? rows.surplusBytes() + MOST_BYTES : Long.MAX_VALUE;
  }

  boolean isFull() {
    return rows.surplusBytes() >= limit;
  }

  boolean hasRoomFor(Rows.Held held, Decision decision) {
    return !isFull() || Rows.surplusOf(held.withLargeValues(decision.touched())) == 0;
  }
}
