package io.freshet.search.replica;

import java.time.Duration;

/** Tells whether a replica takes longer than the promise to reach the cuts that it hears of. */
final class Trailing {
  private static final long LIMIT_NANOS = Duration.ofSeconds(5).toNanos();

  private long cut;
  private long awaited = Long.MIN_VALUE;
  private long awaitedSinceNanos;
  private boolean farBehind;

  /** Returns whether the cut has moved on from one that was heard of before. */
  boolean heardOf(long newCut) {
    boolean hasMoved = cut > 0 && newCut > cut;
    cut = Math.max(cut, newCut);
    return hasMoved;
  }

  /** Call it a few times a second. Only a cut that is reached in time ends being far behind. */
  void reached(long newestView, long nowNanos) {
    boolean late = newestView < cut && nowNanos - awaitedSinceNanos > LIMIT_NANOS;
    if (newestView >= awaited) {
      farBehind &= late;
      awaited = cut > 0 ? cut : Long.MIN_VALUE;
      awaitedSinceNanos = nowNanos;
    } else {
      farBehind |= late;
    }
  }

  boolean isFarBehind() {
    return farBehind;
  }
}
