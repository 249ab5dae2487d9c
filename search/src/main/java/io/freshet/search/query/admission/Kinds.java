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

  private final int[] arrived = new int[1024];
  private int admitted;
  private int admittedAsRare;
  private long halvedNanos;

  Kinds(long nowNanos) {
    halvedNanos = nowNanos;
  }

  static int of(JsonNode search) {
    int digitsOfLimit = (int) Math.log10(Math.max(1, search.path("limit").asInt(0)));
    return 31 * (31 * hashOfKeys(search) + digitsOfLimit) + hashOfKeys(search.path("filter"));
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
    int recent = ++arrived[Math.floorMod(kind ^ (kind >>> 16), arrived.length)];
    return recent <= FEW + RARE_SHARE * admitted
        && admittedAsRare <= 2 * FEW + SHARE_FOR_ALL_RARE * admitted;
  }

  void admitted(boolean asRare) {
    admitted++;
    admittedAsRare += asRare ? 1 : 0;
  }
}
