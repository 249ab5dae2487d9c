package io.freshet.search.query;

import io.freshet.control.Cuts;
import io.freshet.model.Cut;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gathers queries for one read of the cut while earlier searches keep the replicas busy. A read
 * begins once as many wait as are being ranked. So a lone query waits for nothing, and batches grow
 * only with the load. On the loop only.
 */
final class SharedReads {
  private static final Duration LONGEST_WAIT = Duration.ofMillis(10);

  private final Loop loop;
  private final Cuts cuts;
  private CompletableFuture<Cut> next = new CompletableFuture<>();
  private Loop.@Nullable Timer patience;
  private int waiting;
  private int reading;
  private int ranking;

  SharedReads(Loop loop, Cuts cuts) {
    this.loop = loop;
    this.cuts = cuts;
  }

  /** A read that begins after this call. */
  CompletableFuture<Cut> join() {
    CompletableFuture<Cut> read = next;
    waiting++;
    beginIfDue();
    if (waiting > 0 && patience == null) {
      patience = loop.schedule(LONGEST_WAIT, this::begin);
    }
    return read;
  }

  /** So many searches are being ranked until the future ends. */
  void rankingUntil(int searches, CompletableFuture<?> end) {
    ranking += searches;
    end.whenComplete((_, _) -> {
      ranking -= searches;
      beginIfDue();
    });
  }

  private void beginIfDue() {
    if (waiting > 0 && reading == 0 && waiting >= ranking) {
      begin();
    }
  }

  private void begin() {
    CompletableFuture<Cut> read = next;
    next = new CompletableFuture<>();
    waiting = 0;
    reading++;
    if (patience != null) {
      patience.cancel();
      patience = null;
    }
    cuts.read()
        .whenComplete((cut, failure) -> {
          var _ =
              failure == null
                  ? read.complete(cut)
                  : read.completeExceptionally(Futures.cause(failure));
          // By then its searches have formed their batch, and count as being ranked.
          loop.execute(() -> {
            reading--;
            beginIfDue();
          });
        });
  }
}
