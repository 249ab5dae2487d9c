package io.freshet.staging.client;

import io.freshet.model.Fence;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Extends a fence over the answers to the links that its writes set. An item is pending, and may be
 * hidden, from the write that sets its link until its parent has been read, and whoever waits for
 * that write does not want to see this. Since it is a true state of the item all the same, the wait
 * is short, and a fence stays as it is if staging cannot say.
 */
final class LinkWait {
  private static final Duration LONGEST = Duration.ofSeconds(2);
  private static final Duration POLL = Duration.ofMillis(10);

  /**
   * Asks a shard's leader for a sequence that covers the links set up to this one; 0 if none does
   * yet.
   */
  interface Leaders {
    CompletableFuture<Long> linkedThrough(int shard, long sequence);
  }

  private final Loop loop;
  private final Leaders leaders;
  private final SortedMap<Integer, Long> sequences;
  private final CompletableFuture<Fence> extended = new CompletableFuture<>();
  private int unanswered;

  private LinkWait(Loop loop, Leaders leaders, Fence fence) {
    this.loop = loop;
    this.leaders = leaders;
    this.sequences = new TreeMap<>(fence.sequences());
    this.unanswered = sequences.size();
  }

  /**
   * Call it on the loop. The future never fails.
   *
   * @param timeout that of the whole query, of which this takes half at most
   */
  static CompletableFuture<Fence> extend(
      Loop loop, Leaders leaders, Fence fence, Duration timeout) {
    LinkWait wait = new LinkWait(loop, leaders, fence);
    loop.schedule(Collections.min(List.of(LONGEST, timeout.dividedBy(2))), wait::finish);
    fence.sequences().forEach(wait::ask);
    return wait.extended;
  }

  private void ask(int shard, long sequence) {
    Futures.guard(
        loop,
        leaders
            .linkedThrough(shard, sequence)
            .exceptionally(_ -> sequence)
            .thenAccept(through -> {
              if (through >= sequence) {
                sequences.put(shard, through);
                if (--unanswered == 0) {
                  finish();
                }
              } else if (!extended.isDone()) {
                loop.schedule(POLL, () -> ask(shard, sequence));
              }
            }));
  }

  private void finish() {
    extended.complete(new Fence(new TreeMap<>(sequences)));
  }
}
