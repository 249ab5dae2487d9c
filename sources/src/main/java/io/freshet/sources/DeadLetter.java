package io.freshet.sources;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * An event that could not be used.
 *
 * @param position where the source holds the event; it names the letter within its source
 * @param item the item that the event is about, if that much could be read
 * @param event the event as text
 */
public record DeadLetter(
    String source,
    String position,
    @Nullable String item,
    String reason,
    String event,
    Instant at) {
  /**
   * What a replay did.
   *
   * @param replayed letters that staging has now, and that are gone
   * @param remaining letters that still cannot be used
   */
  public record Replay(long replayed, long remaining) {}
}
