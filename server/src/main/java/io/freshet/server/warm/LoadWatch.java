package io.freshet.server.warm;

/** Tells from regular looks at a shard's count of items when {@link LoadPractice} is due. */
final class LoadWatch {
  private static final long LEAST_ITEMS_GAINED = 5_000;

  /** A shorter load would notice the compiler's work. */
  private static final int LOOKS_OF_A_LONG_LOAD = 5;

  private long items = Long.MAX_VALUE;
  private int growingLooks;
  private boolean wasLoaded;
  private boolean wasCurrent;
  private boolean fellBehind;

  void saw(long itemsNow) {
    growingLooks = itemsNow - items >= LEAST_ITEMS_GAINED ? growingLooks + 1 : 0;
    wasLoaded |= growingLooks > 0;
    items = itemsNow;
  }

  /** The shard did not answer. */
  void sawNothing() {
    growingLooks = 0;
  }

  /** True once, when replicas that were current and then were not have all caught up again. */
  boolean hasReopened(boolean anyIsBehind) {
    boolean has = fellBehind && !anyIsBehind;
    fellBehind = wasCurrent && anyIsBehind;
    wasCurrent |= !anyIsBehind;
    return has;
  }

  boolean isInALongLoad() {
    return growingLooks >= LOOKS_OF_A_LONG_LOAD;
  }

  boolean callsForPractice(boolean nodeIsIdle) {
    return isInALongLoad() || (wasLoaded && nodeIsIdle);
  }
}
