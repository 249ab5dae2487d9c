package io.freshet.search.query;

import io.freshet.model.Cut;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Gathers queries for one read of the cut. A read begins once those that wait are a fair share of
 * those being ranked, and as many as the {@link Crowd} promises. So a lone query waits for nothing,
 * and batches grow only with the load. On the loop only, but for {@link #arrive}.
 */
final class SharedReads {
  private static final Duration LONGEST_WAIT = Duration.ofMillis(10);

  private final Loop loop;
  private final LoneReads cuts;
  private final Crowd crowd;

  /** A batch is in one stage at a time, so with fewer some cores would idle. */
  private final int batchesAtOnce;

  private final Queue<Runnable> arrivals = new LinkedBlockingQueue<>();
  private CompletableFuture<Cut> next = new CompletableFuture<>();
  private Loop.@Nullable Timer patience;
  private int waiting;
  private int reading;
  private int ranking;
  private boolean isTakingIn;

  /** So many arrivals could not begin a read, and a timer will take them in at the latest. */
  private volatile int unhurried;

  SharedReads(Loop loop, LoneReads cuts, int cores) {
    this.batchesAtOnce = Math.max(2, cores);
    this.loop = loop;
    this.cuts = cuts;
    this.crowd = new Crowd(batchesAtOnce, loop.nanoTime());
  }

  /**
   * Begins a query on the loop, which is woken only if that could hasten it. Any thread may call.
   */
  void arrive(Runnable start) {
    arrivals.add(start);
    if (arrivals.size() > unhurried) {
      loop.execute(this::beginIfDue);
    }
  }

  /** A read that begins after this call. */
  CompletableFuture<Cut> join() {
    CompletableFuture<Cut> read = next;
    waiting++;
    crowd.joined(waiting + reading + ranking, loop.nanoTime());
    beginIfDue();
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
    if (isTakingIn) {
      return;
    }
    takeIn();
    if (waiting == 0) {
      return;
    }
    int wanted = Math.max(ranking / (batchesAtOnce - 1), crowd.worthAwaiting());
    int lacking = Math.min(wanted, crowd.enough()) - waiting;
    if (reading == 0 && lacking <= 0) {
      begin();
      return;
    }
    if (patience == null) {
      patience =
          loop.schedule(
              LONGEST_WAIT,
              () -> {
                takeIn();
                begin();
              });
    }
    unhurried = reading > 0 ? Integer.MAX_VALUE : lacking - 1;
  }

  private void takeIn() {
    // First, so that whatever this misses wakes the loop.
    unhurried = 0;
    isTakingIn = true;
    for (int left = arrivals.size(); left > 0; left--) {
      arrivals.remove().run();
    }
    isTakingIn = false;
  }

  private void begin() {
    int members = waiting;
    CompletableFuture<Cut> read = next;
    next = new CompletableFuture<>();
    waiting = 0;
    reading += members;
    if (patience != null) {
      patience.cancel();
      patience = null;
    }
    long began = loop.nanoTime();
    cuts.read()
        .whenComplete((cut, failure) -> {
          crowd.readTook(loop.nanoTime() - began);
          var _ =
              failure == null
                  ? read.complete(cut)
                  : read.completeExceptionally(Futures.cause(failure));
          // By then its searches have formed their batch, and count as being ranked.
          loop.execute(() -> {
            reading -= members;
            beginIfDue();
          });
        });
  }
}
