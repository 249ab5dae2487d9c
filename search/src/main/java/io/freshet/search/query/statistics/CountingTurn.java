package io.freshet.search.query.statistics;

import com.google.protobuf.ByteString;
import io.freshet.control.Metadata;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Lets one gateway count words while the others wait. After a load they all lack a table at the
 * same moment. It only saves work: which table holds does not depend on it. On the loop only.
 */
final class CountingTurn {
  private static final String KEY = "word-count-turn";
  private static final ByteString TAKEN = ByteString.copyFromUtf8("taken");
  private static final Duration LOOK_PERIOD = Duration.ofMillis(100);

  /** Its holder may be gone, so after this long one more gateway counts. */
  private static final Duration LONGEST_TURN = Duration.ofSeconds(1);

  record State(long revision, boolean taken) {}

  private final Loop loop;
  private final Metadata metadata;

  CountingTurn(Loop loop, Metadata metadata) {
    this.loop = loop;
    this.metadata = metadata;
  }

  CompletableFuture<State> look() {
    return metadata
        .get(KEY)
        .thenApplyAsync(
            stored ->
                stored
                    .map(entry -> new State(entry.revision(), !entry.value().isEmpty()))
                    .orElse(new State(0, /* taken= */ false)),
            loop);
  }

  /**
   * Ends when this count has, or another gateway's.
   *
   * @param before seen before the tables were read, so that no count since then is repeated
   */
  CompletableFuture<Void> runOrAwait(State before, Supplier<CompletableFuture<Void>> count) {
    return before.taken ? await(before, loop.nanoTime(), count) : take(before, count);
  }

  private CompletableFuture<Void> take(State seen, Supplier<CompletableFuture<Void>> count) {
    return metadata
        .compareAndSet(KEY, seen.revision, TAKEN)
        .thenComposeAsync(
            won ->
                won
                    ? count.get().whenComplete((_, _) -> giveBack())
                    : await(seen, loop.nanoTime(), count),
            loop);
  }

  /** If that fails, the turn runs out. */
  private void giveBack() {
    var _ = metadata.put(KEY, ByteString.EMPTY);
  }

  private CompletableFuture<Void> await(
      State seen, long sinceNanos, Supplier<CompletableFuture<Void>> count) {
    return Futures.delay(loop, LOOK_PERIOD)
        .thenCompose(_ -> look())
        .thenCompose(now -> {
          if (!now.taken) {
            return CompletableFuture.allOf();
          }
          long since = now.equals(seen) ? sinceNanos : loop.nanoTime();
          return loop.nanoTime() - since < LONGEST_TURN.toNanos()
              ? await(now, since, count)
              : take(now, count);
        });
  }
}
