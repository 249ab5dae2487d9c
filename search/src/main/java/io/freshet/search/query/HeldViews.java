package io.freshet.search.query;

import static java.util.Objects.requireNonNull;

import io.freshet.runtime.Loop;
import io.freshet.search.IndexView;
import io.freshet.search.Views;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * This node's views, and those that it keeps for slow searches. A search ranks and then fetches at
 * one cut, and a replica lets go of a view soon after the cut has left it. On the loop only.
 */
final class HeldViews implements Views {
  /** Past this a view is not kept, and its search starts over. */
  private static final int MOST_HELD = 1024;

  private record Key(int shard, long index, long sequence) {}

  private record Hold(IndexView view, long untilNanos) {}

  private final Loop loop;
  private final Views current;
  private final Map<Key, Hold> held = new HashMap<>();

  HeldViews(Loop loop, Views current) {
    this.loop = loop;
    this.current = current;
  }

  @Override
  public @Nullable IndexView acquire(int shard, long index, long sequence) {
    IndexView view = current.acquire(shard, index, sequence);
    Hold hold = view == null ? held.get(new Key(shard, index, sequence)) : null;
    return hold != null && hold.view().tryRetain() ? hold.view() : view;
  }

  /** Keeps a view for at least so long, and says whether it could. */
  boolean hold(int shard, long index, long sequence, Duration time) {
    Key key = new Key(shard, index, sequence);
    long until = loop.nanoTime() + time.toNanos();
    Hold earlier = held.get(key);
    if (earlier != null) {
      if (until - earlier.untilNanos() > 0) {
        held.put(key, new Hold(earlier.view(), until));
      }
      return true;
    }
    IndexView view = held.size() < MOST_HELD ? current.acquire(shard, index, sequence) : null;
    if (view != null) {
      held.put(key, new Hold(view, until));
      releaseWhenDue(key);
    }
    return view != null;
  }

  private void releaseWhenDue(Key key) {
    Hold hold = requireNonNull(held.get(key));
    long left = hold.untilNanos() - loop.nanoTime();
    if (left > 0) {
      loop.schedule(Duration.ofNanos(left), () -> releaseWhenDue(key));
    } else {
      held.remove(key);
      hold.view().release();
    }
  }
}
