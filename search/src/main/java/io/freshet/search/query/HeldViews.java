package io.freshet.search.query;

import static java.util.Objects.requireNonNull;

import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.search.IndexView;
import io.freshet.search.Views;
import io.freshet.search.query.StepTimes.Step;
import io.freshet.search.query.wire.QueryRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * This node's views, and those that it keeps for slow searches. A search ranks and then fetches at
 * one cut, and a replica lets go of a view soon after the cut has left it. On the loop only.
 */
final class HeldViews implements Views {
  /** Past this a view is not kept, and its search starts over. */
  private static final int MOST_HELD = 1024;

  /** Past this another replica would answer sooner. */
  private static final Duration LONGEST_WAIT = Duration.ofMillis(10);

  private record Key(int shard, long index, long sequence) {}

  private record Hold(IndexView view, long untilNanos) {}

  private final Loop loop;
  private final Views current;
  private final StepTimes times;
  private final Map<Key, Hold> held = new HashMap<>();

  HeldViews(Loop loop, Views current, StepTimes times) {
    this.times = times;
    this.loop = loop;
    this.current = current;
  }

  @Override
  public @Nullable IndexView acquire(int shard, long index, long sequence) {
    IndexView view = current.acquire(shard, index, sequence);
    Hold hold = view == null ? held.get(new Key(shard, index, sequence)) : null;
    return hold != null && hold.view().tryRetain() ? hold.view() : view;
  }

  /** Answers a call, but first gives those of its views that are about to open a short time. */
  <T> CompletableFuture<T> onceOpen(QueryRequest call, Supplier<CompletableFuture<T>> answer) {
    CompletableFuture<?>[] opening =
        call.getShardsList().stream()
            .map(cut -> current.opening(cut.getShard(), call.getIndex(), cut.getSequence()))
            .filter(Objects::nonNull)
            .toArray(CompletableFuture<?>[]::new);
    if (opening.length == 0) {
      return answer.get();
    }
    CompletableFuture<Void> open = CompletableFuture.allOf(opening);
    Loop.Timer limit = loop.schedule(LONGEST_WAIT, () -> open.complete(null));
    // If the caller has cancelled the result by then, the answer is never begun.
    CompletableFuture<CompletableFuture<T>> begun =
        times.time(Step.VIEW, open).thenApply(_ -> answer.get());
    open.thenRun(limit::cancel);
    CompletableFuture<T> result = Futures.cancelling(begun, begun.thenCompose(reply -> reply));
    begun.thenAccept(reply -> Futures.cancelling(reply, result));
    return result;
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
