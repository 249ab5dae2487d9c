package io.freshet.assembly;

import java.time.Duration;

/**
 * Tells whether a search replica has only just fallen behind, so that bulk rows should wait for it.
 * Left behind by a load, it would outlast staging's notices, and then scan the shard for far longer
 * than the load had saved.
 */
final class Straggling {
  /** Longer than a large merge holds a replica up. One that needs more is given up. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private boolean wasPrompt;
  private long promptAtNanos;

  /** Call it at least on every tick. */
  boolean isWorthWaitingFor(boolean isPrompt, long nowNanos) {
    if (isPrompt) {
      wasPrompt = true;
      promptAtNanos = nowNanos;
    }
    return !isPrompt && wasPrompt && nowNanos - promptAtNanos < PATIENCE.toNanos();
  }
}
