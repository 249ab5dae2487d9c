package io.freshet.search.query.admission;

import java.time.Duration;
import tools.jackson.databind.JsonNode;

/**
 * Tells rare kinds of search from common ones, so that one page's flood does not shut out the
 * searches of another. Searches are of one kind if they have the same keys, filter on the same
 * fields, and ask for about as many hits.
 */
final class Kinds {
  private static final long HALF_LIFE_NANOS = Duration.ofSeconds(1).toNanos();

  // Of the searches that are let in.
  private static final double RARE_SHARE = 0.1;
  private static final double SHARE_FOR_ALL_RARE = 0.3;

  /** So many always count as rare, where a gateway takes too few searches for shares. */
  private static final int FEW = 4;

  // A kind is slight if the commonest comes so many times as often, and takes so many times as
  // long.
  private static final int TIMES_AS_OFTEN = 4;
  private static final int TIMES_AS_LONG = 3;

  private static final double SLOWEST_RISE = 1.05;
  private static final int SLOTS = 1024;

  private final int[] arrived = new int[SLOTS];

  /** The quickest recent answer, so that a queue hardly counts; 0 while none is known. */
  private final long[] quickestNanos = new long[SLOTS];

  private int commonest;
  private int admitted;
  private int admittedAsRare;
  private long halvedNanos;

  Kinds(long nowNanos) {
    halvedNanos = nowNanos;
  }

  static int of(JsonNode search) {
    int digitsOfLimit = (int) Math.log10(Math.max(1, search.path("limit").asInt(0)));
    int hash = 31 * (31 * hashOfKeys(search) + digitsOfLimit) + hashOfKeys(search.path("filter"));
    return Math.floorMod(hash ^ (hash >>> 16), SLOTS);
  }

  private static int hashOfKeys(JsonNode object) {
    int hash = 0;
    for (String key : object.propertyNames()) {
      hash += key.hashCode();
    }
    return hash;
  }

  /** Counts a search, and says whether it is of a rare kind. */
  boolean arrives(int kind, long nowNanos) {
    int halvings = (int) Math.min(31, (nowNanos - halvedNanos) / HALF_LIFE_NANOS);
    if (halvings > 0) {
      halvedNanos = nowNanos;
      admitted >>= halvings;
      admittedAsRare >>= halvings;
      for (int i = 0; i < arrived.length; i++) {
        arrived[i] >>= halvings;
      }
    }
    int recent = ++arrived[kind];
    commonest = recent > arrived[commonest] ? kind : commonest;
    return recent <= FEW + RARE_SHARE * admitted
        && admittedAsRare <= 2 * FEW + SHARE_FOR_ALL_RARE * admitted;
  }

  /**
   * Whether it asks for next to nothing beside a flood of costly searches. So few of those are let
   * in that it would never count as rare.
   */
  boolean isSlight(int kind) {
    return arrived[kind] * TIMES_AS_OFTEN <= arrived[commonest]
        && quickestNanos[kind] > 0
        && quickestNanos[kind] * TIMES_AS_LONG <= quickestNanos[commonest];
  }

  void took(int kind, long nanos) {
    long before = quickestNanos[kind];
    quickestNanos[kind] = before == 0 ? nanos : Math.min(nanos, (long) (before * SLOWEST_RISE));
  }

  /** A flood's first answers may be seconds away, and its kind must be known as costly before. */
  void isStillOpenAfter(int kind, long nanos) {
    if (kind == commonest) {
      quickestNanos[kind] = Math.max(quickestNanos[kind], nanos);
    }
  }

  void admitted(boolean asRare) {
    admitted++;
    admittedAsRare += asRare ? 1 : 0;
  }
}
