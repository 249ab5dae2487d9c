package io.freshet.control.group;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells a cluster that holds its data from one that is empty or being loaded. Optional copies wait
 * for that, since they would slow the load, and might have to give way before it ends.
 */
final class Growth {
  static final long CALM_TICKS = Duration.ofSeconds(30).dividedBy(Roster.TICK);

  /** Growth by less than both of these within the calm time is ordinary traffic. */
  private static final double LOAD_SHARE = 0.01;

  private static final long LOAD_ITEMS = 10_000;

  private final Map<Integer, Long> itemsByShard = new HashMap<>();
  private long itemsBefore;
  private long ticks;
  private boolean calm;

  void heard(Map<Integer, Long> items) {
    itemsByShard.putAll(items);
  }

  /** Lets a tick pass, and says whether that changed {@link #isCalm}. */
  boolean tick() {
    boolean wasCalm = calm;
    long items = itemsByShard.values().stream().mapToLong(Long::longValue).sum();
    if (itemsBefore == 0 || items - itemsBefore > Math.max(LOAD_ITEMS, LOAD_SHARE * itemsBefore)) {
      calm = false;
      startPeriod(items);
    } else if (++ticks >= CALM_TICKS) {
      calm = true;
      startPeriod(items);
    }
    return calm != wasCalm;
  }

  boolean isCalm() {
    return calm;
  }

  private void startPeriod(long items) {
    itemsBefore = items;
    ticks = 0;
  }
}
