package io.freshet.testbed.faults.history;

import java.time.Duration;

/**
 * Numbered items that are each served for a short time, one after another. Item n opens at tick n,
 * so the items that a query shows tell the cluster's time.
 */
public final class Programme {
  /** It ends the configuration's groups. */
  public static final String GROUP_AND_RULE =
      """
        slot: {fields: {number: long, opens: timestamp, closes: timestamp}}
      serve: {from: slot.opens, until: slot.closes}
      """;

  public static final Duration TICK = Duration.ofMillis(250);
  public static final int TICKS_OPEN = 4;

  /** The items that are open then stay so. */
  public static final int LAST_TICK = 4800;

  /** How far the clocks go at {@link Event.Act#MOST_CLOCKS_AHEAD}. */
  public static final Duration LEAD_OF_MOST_CLOCKS = Duration.ofSeconds(20);

  private Programme() {}

  public static long tickAfter(Duration time) {
    return Math.clamp(time.dividedBy(TICK), 0, LAST_TICK);
  }

  public static boolean isOpen(long number, long tick) {
    return number <= tick && tick < number + TICKS_OPEN;
  }
}
