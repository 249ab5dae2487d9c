package io.freshet.control;

/**
 * Keeps the counts of successive control groups apart. The versions of layouts, the revisions of
 * metadata and the numbers of the cut's epochs all carry their group's recovery in their high bits.
 * So each is above all those of earlier groups, however far those have counted.
 */
public final class Recoveries {
  private static final int COUNT_BITS = 40;

  /** More than a group gives out in the moments that no surviving node may have heard of. */
  private static final int NUMBERS_SKIPPED = 1000;

  private Recoveries() {}

  /** The recovery that founded the group which gave out this version, revision or number. */
  public static long of(long count) {
    return count >>> COUNT_BITS;
  }

  /** Where the group that a recovery founds begins to count. */
  public static long firstCount(long recovery) {
    return recovery << COUNT_BITS;
  }

  /**
   * How far a recovery moves on the small numbers: configurations' versions and shards' attempts.
   */
  public static int skip(long recovery) {
    return Math.toIntExact(recovery * NUMBERS_SKIPPED);
  }
}
