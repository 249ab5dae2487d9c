package io.freshet.server.resources;

import io.freshet.runtime.memory.HeapShare;
import io.freshet.staging.wire.Allowance;

/**
 * How near a node's heap is to full, by two measures. The collector's covers everything, but comes
 * late. The indexes' own count covers only their items, and is exact.
 *
 * @param liveBytes what the collector cannot free
 * @param itemBytes what the indexes hold for their items
 */
record HeapRoom(long heapBytes, long liveBytes, long itemBytes) {
  static final double SHORT = 0.75;
  static final double OUT = 0.85;

  /** Growth is granted up to here, so that it does reach {@link #OUT}, and status says so. */
  private static final double GRANTED = 0.86;

  /** Changes that were acknowledged in the last few seconds may not be indexed yet. */
  private static final int SECONDS_OF_BACKLOG = 4;

  /** Edits can widen columns, and so spend the reserve. Takedowns then go on, up to here. */
  private static final double LAST = 0.95;

  /** The same for the indexes' own count, which leaves out the rest of the node. */
  private static final double LAST_FOR_ITEMS = 0.85;

  /** New values stop well short of this share for items, and edits stop at it. */
  private static final double LAST_FOR_EDITS = 0.55;

  /** So slowly that the collector's measure keeps up. */
  private static final int SECONDS_FOR_THE_LAST = 64;

  /** One group's values, and a little besides, always fit. */
  private static final long LEAST_ITEM_BYTES = 3 << 20;

  /** Half of what a message between nodes may hold. */
  private static final long MOST_ITEM_BYTES = 32 << 20;

  /** The share of the heap that is live. Full indexes count as {@link #OUT}. */
  double pressure() {
    return Math.max((double) liveBytes / heapBytes, OUT * itemBytes / itemShare());
  }

  /** What may be added in the next second. */
  Allowance allowance(boolean isOut) {
    double left =
        Math.min(GRANTED * heapBytes - liveBytes, GRANTED / OUT * itemShare() - itemBytes);
    return Allowance.newBuilder()
        .setGrowthBytes(isOut ? 0 : Math.max(0, (long) left / SECONDS_OF_BACKLOG))
        .setItemBytes(
            Math.clamp(HeapShare.ONE_ITEM.of(heapBytes), LEAST_ITEM_BYTES, MOST_ITEM_BYTES))
        .setReserveIsSpent(itemBytes > HeapShare.INDEXED_ITEMS_AND_RESERVE.of(heapBytes))
        .setStopsEdits(itemBytes > LAST_FOR_EDITS * heapBytes)
        .setCopyBytes(reserveForCopies() / SECONDS_OF_BACKLOG)
        .setTakedownBytes(lastBytes() / SECONDS_FOR_THE_LAST)
        .build();
  }

  private long lastBytes() {
    return Math.max(
        0, (long) Math.min(LAST * heapBytes - liveBytes, LAST_FOR_ITEMS * heapBytes - itemBytes));
  }

  /** One line makes any number of copies, so they must leave half of the reserve to takedowns. */
  private long reserveForCopies() {
    long half = (HeapShare.INDEXED_ITEMS_AND_RESERVE.of(heapBytes) - itemShare()) / 2;
    return Math.clamp(itemShare() + half - itemBytes, 0, half);
  }

  /** What the indexes may hold for their items before the node is short of heap. */
  long itemLimit() {
    return (long) (SHORT / OUT * itemShare());
  }

  private long itemShare() {
    return HeapShare.INDEXED_ITEMS.of(heapBytes);
  }
}
