package io.freshet.assembly;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a search replica has only just fallen behind, so that bulk rows should wait for it.
 * Left behind by a load, it would outlast staging's notices, and then scan the shard for far longer
 * than the load had saved.
 */
final class Straggling {
  /** Longer than a large merge holds a replica up. One that needs more is given up. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** For copying the last files of a first load, and opening the index. */
  private static final Duration PATIENCE_AFTER_A_REST = Duration.ofMinutes(2);

  private @Nullable Long restEndedAtNanos;
  private boolean wasPrompt;
  private long promptAtNanos;

  /** Call it in place of {@link #isWorthWaitingFor} while the replica says that it rests. */
  boolean isEndingARest(boolean hasBuilder, long nowNanos) {
    long endedAtNanos = restEndedAtNanos == null || hasBuilder ? nowNanos : restEndedAtNanos;
    restEndedAtNanos = endedAtNanos;
    wasPrompt = true;
    promptAtNanos = nowNanos;
    return !hasBuilder && nowNanos - endedAtNanos < PATIENCE_AFTER_A_REST.toNanos();
  }

  /** Call it at least on every tick. */
  boolean isWorthWaitingFor(boolean isPrompt, long nowNanos) {
    restEndedAtNanos = null;
    if (isPrompt) {
      wasPrompt = true;
      promptAtNanos = nowNanos;
    }
    return !isPrompt && wasPrompt && nowNanos - promptAtNanos < PATIENCE.toNanos();
  }
}
