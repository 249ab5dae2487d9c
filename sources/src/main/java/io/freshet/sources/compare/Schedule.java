package io.freshet.sources.compare;

import io.freshet.model.config.Setting;
import io.freshet.sources.support.Settings;
import java.time.Duration;

/**
 * How often a source is compared with its database.
 *
 * @param hiding the longest that a takedown or a delete may stay both unnoticed and unmarked
 * @param all the time between the starts of two comparisons of all fields
 */
public record Schedule(Duration hiding, Duration all) {
  private static final int YEAR_SECONDS = 366 * 86_400;

  /**
   * @param block a source's {@code database}
   */
  public static Schedule of(Setting block) {
    return new Schedule(
        Duration.ofSeconds(
            Settings.integer(block.get("compare_hiding_seconds"), 10, YEAR_SECONDS, 300)),
        Duration.ofSeconds(
            Settings.integer(block.get("compare_all_seconds"), 10, YEAR_SECONDS, 86_400)));
  }
}
