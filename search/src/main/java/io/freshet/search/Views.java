package io.freshet.search;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The views that this node's search replicas hold. Any thread may call. */
public interface Views {
  /**
   * One index of the shard at exactly this sequence, which the caller must release; null if it is
   * not held.
   */
  @Nullable IndexView acquire(int shard, long index, long sequence);

  /**
   * Null unless the view is not held yet but about to open. Then the future completes on the loop,
   * never with a failure, when it is worth trying {@link #acquire} again. A busy disk can delay
   * that for long. Call it on the loop.
   */
  default @Nullable CompletableFuture<Void> opening(int shard, long index, long sequence) {
    return null;
  }

  /** Whether a gateway with this version of the configuration may have missed a restore's start. */
  default boolean isClosedUnknownTo(long configuration) {
    return false;
  }

  /**
   * Whether queries have switched from this index to a later one, or from the ranking of this
   * version of the configuration.
   */
  default boolean isReplaced(long index, long configuration) {
    return false;
  }

  /** Whether a source's gap has closed the cluster to viewers. */
  default boolean isClosedByGap() {
    return false;
  }
}
