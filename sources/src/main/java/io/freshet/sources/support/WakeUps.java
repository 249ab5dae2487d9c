package io.freshet.sources.support;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/** Lets whoever makes a debt wake this node's resolver for it, which otherwise looks but rarely. */
public final class WakeUps {
  private final Map<Long, Semaphore> bells = new ConcurrentHashMap<>();

  /** Has a permit whenever the group may have new debts in the shard. */
  public Semaphore bell(int group, int shard) {
    return bells.computeIfAbsent(key(group, shard), _ -> new Semaphore(0));
  }

  public void ring(int group, int shard) {
    Semaphore bell = bells.get(key(group, shard));
    if (bell != null && bell.availablePermits() == 0) {
      bell.release();
    }
  }

  public static long key(int group, int shard) {
    return (long) group << Integer.SIZE | shard;
  }
}
