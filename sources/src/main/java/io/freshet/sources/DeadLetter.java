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
   * The letters that a replay or a discard is about.
   *
   * @param position names one letter; if it is null, they are the first {@code limit} above {@code
   *     after}
   * @param seenAt when its sender chose it. A later letter is taken only by its position
   */
  public record Selection(@Nullable String position, String after, long limit, Instant seenAt) {
    public static final Selection ALL = new Selection(null, "", Long.MAX_VALUE);

    public Selection(@Nullable String position, String after, long limit) {
      this(position, after, limit, Instant.MAX);
    }

    /** A letter that is dated in the future was dated by a wrong clock, and counts as seen. */
    public boolean cameBefore(Instant letterAt) {
      return letterAt.isAfter(seenAt) && !letterAt.isAfter(Instant.now());
    }
  }

  /**
   * What a replay did.
   *
   * @param replayed letters that staging has now, and that are gone
   * @param remaining letters that still cannot be used
   * @param next where to go on, if it stopped at its limit
   */
  public record Replay(long replayed, long remaining, @Nullable String next) {}

  /**
   * What a discard did.
   *
   * @param next where to go on, if it stopped at its limit
   */
  public record Discard(long discarded, @Nullable String next) {}
}
