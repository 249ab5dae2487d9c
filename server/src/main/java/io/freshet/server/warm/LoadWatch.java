package io.freshet.server.warm;

/** Tells from regular looks at a shard's count of items when {@link LoadPractice} is due. */
final class LoadWatch {
  private static final long LEAST_ITEMS_GAINED = 5_000;

  /** A shorter load would notice the compiler's work. */
  private static final int LOOKS_OF_A_LONG_LOAD = 5;

  private long items = Long.MAX_VALUE;
  private int growingLooks;
  private boolean wasLoaded;

  void saw(long itemsNow) {
    growingLooks = itemsNow - items >= LEAST_ITEMS_GAINED ? growingLooks + 1 : 0;
    wasLoaded |= growingLooks > 0;
    items = itemsNow;
  }

  /** The shard did not answer. */
  void sawNothing() {
    growingLooks = 0;
  }

  boolean isGrowing() {
    return growingLooks > 0;
  }

  boolean isInALongLoad() {
    return growingLooks >= LOOKS_OF_A_LONG_LOAD;
  }

  boolean callsForPractice(boolean nodeIsIdle) {
    return isInALongLoad() || (wasLoaded && nodeIsIdle);
  }
}
