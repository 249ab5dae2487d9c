package io.freshet.staging.leader;

import io.freshet.staging.wire.Batch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds how much of a shard's backlog takedowns and deletes may take ahead of their turn. Drafts
 * and purges look like takedowns, and a flood of them would otherwise shut out every other write.
 *
 * @param <Q> names a queue
 */
final class UrgentShares<Q> {
  /** All queues share this. It is well below the backlog at which live writes are held back. */
  private static final long WINDOW_BYTES = 2 << 20;

  /** A change counts as at least so much, so the window holds 4,096. */
  private static final long LEAST_CHANGE_BYTES = 512;

  private record Charge<Q>(Q queue, long bytes) {}

  private record Applied<Q>(long sequence, List<Charge<Q>> charges) {}

  private final Deque<Applied<Q>> unreleased = new ArrayDeque<>();
  private final Map<Q, Long> spent = new HashMap<>();
  private List<Charge<Q>> proposed = new ArrayList<>();

  /** A queue with nothing in the backlog always has room. */
  boolean hasRoom(Q queue) {
    return !spent.containsKey(queue) || spent.get(queue) < WINDOW_BYTES / spent.size();
  }

  void took(Q queue, Batch batch) {
    long bytes = Math.max(batch.getChanges().size(), batch.getCount() * LEAST_CHANGE_BYTES);
    if (bytes > 0) {
      proposed.add(new Charge<>(queue, bytes));
      spent.merge(queue, bytes, Long::sum);
    }
  }

  /** Call it while no entry is in flight. */
  void backlogIs(long cut, long head) {
    if (!proposed.isEmpty()) {
      unreleased.add(new Applied<>(head, proposed));
      proposed = new ArrayList<>();
    }
    while (!unreleased.isEmpty() && unreleased.element().sequence() <= cut) {
      for (Charge<Q> charge : unreleased.remove().charges()) {
        spent.computeIfPresent(
            charge.queue(), (_, bytes) -> bytes == charge.bytes() ? null : bytes - charge.bytes());
      }
    }
  }
}
