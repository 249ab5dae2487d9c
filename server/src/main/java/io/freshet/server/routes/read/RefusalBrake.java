package io.freshet.server.routes.read;

import java.time.Duration;

/**
 * Says which refusals of searches are held back. Refusing at once frees a connection for the next
 * search, so a flood would take the whole of the thread that reads changes too. Any thread may
 * call.
 */
final class RefusalBrake {
  /** As long as {@code Retry-After} asks clients to wait anyway. */
  static final Duration HOLD = Duration.ofSeconds(1);

  static final int PROMPT_IN_A_HOLD = 200;

  /** A request keeps its memory meanwhile. */
  private static final int MOST_BYTES = 4 << 10;

  private long sinceNanos;
  private int refused;

  synchronized boolean holds(int bodyBytes, long nowNanos) {
    if (refused == 0 || nowNanos - sinceNanos >= HOLD.toNanos()) {
      sinceNanos = nowNanos;
      refused = 0;
    }
    return ++refused > PROMPT_IN_A_HOLD && bodyBytes <= MOST_BYTES;
  }
}
