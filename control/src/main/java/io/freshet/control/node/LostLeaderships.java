package io.freshet.control.node;

import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Remembers how often a shard's preferred leader has lost its leadership. Once may be a restart. A
 * node that keeps losing it stalls the shard each time, so it waits ever longer to get it back.
 */
final class LostLeaderships {
  private static final long FIRST_WAIT_NANOS = Duration.ofSeconds(30).toNanos();
  private static final int MOST_DOUBLINGS = 4;
  private static final long MEMORY_NANOS = Duration.ofMinutes(15).toNanos();

  private static final class History {
    final NodeId preferred;
    boolean leads;
    int losses;
    long lostAtNanos;

    History(NodeId preferred) {
      this.preferred = preferred;
    }
  }

  private final Loop loop;
  private final Map<Integer, History> byShard = new HashMap<>();

  LostLeaderships(Loop loop) {
    this.loop = loop;
  }

  /** Notes who leads a shard now, as far as this node's replica knows. */
  void observe(int shard, NodeId preferred, @Nullable NodeId leader) {
    History history = byShard.get(shard);
    if (history == null || !history.preferred.equals(preferred)) {
      history = new History(preferred);
      byShard.put(shard, history);
    }
    if (leader == null) {
      return;
    }
    if (history.leads && !leader.equals(preferred)) {
      history.losses = sinceLoss(history) > MEMORY_NANOS ? 1 : history.losses + 1;
      history.lostAtNanos = loop.nanoTime();
    }
    history.leads = leader.equals(preferred);
  }

  boolean mustWait(int shard) {
    History history = byShard.get(shard);
    return history != null
        && history.losses > 1
        && sinceLoss(history) < FIRST_WAIT_NANOS << Math.min(MOST_DOUBLINGS, history.losses - 2);
  }

  private long sinceLoss(History history) {
    return loop.nanoTime() - history.lostAtNanos;
  }
}
