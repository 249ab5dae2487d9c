package io.freshet.search;

import org.jspecify.annotations.Nullable;

/** The views that this node's search replicas hold. Any thread may call. */
public interface Views {
  /**
   * One index of the shard at exactly this sequence, which the caller must release; null if it is
   * not held.
   */
  @Nullable IndexView acquire(int shard, long index, long sequence);
}
