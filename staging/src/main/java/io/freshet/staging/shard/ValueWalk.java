package io.freshet.staging.shard;

import com.google.protobuf.ByteString;
import io.freshet.model.RowKeys;
import io.freshet.runtime.Futures;
import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Goes once through the large values that an earlier release left in a store, a page at a time,
 * while the shard serves. Its place is stored with the shard, and a page that fails is done again.
 */
final class ValueWalk {
  private static final int PAGE_BYTES = 4 << 20;
  private static final int BYTES_AROUND_A_VALUE = 256;
  private static final Duration RETRY = Duration.ofSeconds(1);

  /**
   * @param onWorker sees a page in the task that read it, so no write-back falls between the two
   * @param onLoop finishes with what that gave, and the next page's key, which is empty at the end
   */
  record Work<T>(
      Duration pause,
      Function<List<KeyValueStore.Write>, T> onWorker,
      BiFunction<T, byte[], CompletableFuture<?>> onLoop) {}

  private record Page<T>(T result, ByteString next) {}

  private ByteString from;

  /**
   * @param begins whether the store has just come from that release
   * @param stored otherwise, what {@link #place} gave
   */
  ValueWalk(boolean begins, ByteString stored) {
    from = begins ? ByteString.copyFrom(RowKeys.firstLargeValue()) : stored;
  }

  ByteString place() {
    return from;
  }

  boolean isOver() {
    return from.isEmpty();
  }

  <T> void start(Shard shard, Loop loop, Executor worker, Work<T> work) {
    goOnAfter(work.pause, shard, loop, worker, work);
  }

  private <T> void goOnAfter(
      Duration pause, Shard shard, Loop loop, Executor worker, Work<T> work) {
    if (!isOver()) {
      loop.schedule(pause, () -> takePage(shard, loop, worker, work));
    }
  }

  private <T> void takePage(Shard shard, Loop loop, Executor worker, Work<T> work) {
    if (shard.isClosed()) {
      return;
    }
    byte[] first = from.toByteArray();
    Futures.guard(
        loop,
        Futures.supply(loop, worker, () -> read(shard.store, first, work))
            .thenCompose(page ->
                work.onLoop
                    .apply(page.result, page.next.toByteArray())
                    .thenRun(() -> from = page.next))
            .handle((_, failure) -> {
              goOnAfter(failure == null ? work.pause : RETRY, shard, loop, worker, work);
              return failure == null;
            }));
  }

  private static <T> Page<T> read(KeyValueStore store, byte[] first, Work<T> work) {
    List<KeyValueStore.Write> values = new ArrayList<>();
    ByteString[] next = {ByteString.EMPTY};
    long[] bytes = {0};
    try (KeyValueStore.Snapshot snapshot = store.snapshot()) {
      snapshot.scan(
          first,
          RowKeys.pastLastLargeValue(),
          (key, value) -> {
            if (bytes[0] > PAGE_BYTES) {
              next[0] = ByteString.copyFrom(key);
              return false;
            }
            bytes[0] += BYTES_AROUND_A_VALUE + value.length;
            return values.add(new KeyValueStore.Write(key, value));
          });
    }
    return new Page<>(work.onWorker.apply(values), next[0]);
  }
}
