package io.freshet.search.query;

import io.freshet.control.Cuts;
import io.freshet.model.Fence;
import io.freshet.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads the cut, and makes all who wait for a later one share the same reads. On the loop only. */
final class CutReader {
  private static final Duration POLL_PERIOD = Duration.ofMillis(5);

  private final Loop loop;
  private final Cuts cuts;
  private @Nullable CompletableFuture<Fence> nextPoll;

  CutReader(Loop loop, Cuts cuts) {
    this.loop = loop;
    this.cuts = cuts;
  }

  CompletableFuture<Fence> now() {
    return cuts.read();
  }

  /** A read that begins after a short pause, and so after this call. */
  CompletableFuture<Fence> soon() {
    if (nextPoll == null) {
      CompletableFuture<Void> due = new CompletableFuture<>();
      nextPoll = due.thenCompose(_ -> cuts.read());
      loop.schedule(
          POLL_PERIOD,
          () -> {
            nextPoll = null;
            due.complete(null);
          });
    }
    return nextPoll;
  }
}
