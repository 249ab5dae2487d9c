package io.freshet.sources.compare;

import static java.util.Objects.requireNonNullElse;

import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;

/** How any node asks for a source to be compared with its database. */
public final class Comparisons {
  private Comparisons() {}

  /**
   * Asks for a comparison of all rows and fields that begins after this call, and returns once the
   * request is durable. It does not name the source in replies; an open gap does that, and starts a
   * comparison by itself. Call it once for each finding, and not at each look, since each call
   * costs a reading of the table. A source without {@code database} ignores it.
   */
  public static void callFor(Context context, String source) throws InterruptedException {
    long now = System.currentTimeMillis();
    lastCall(context, source).update(last -> Math.max(now, requireNonNullElse(last, 0L) + 1));
  }

  /** It rises with each call. */
  static Stored<Long> lastCall(Context context, String source) {
    return new Stored<>(context.metadata(), "sources/comparison-wanted/" + source, Long.class);
  }
}
