package io.freshet.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.freshet.consensus.StateMachine;
import io.freshet.runtime.KeyValueStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Stands in for a shard: it counts its entries. */
final class Tally implements StateMachine<Long> {
  private static final byte[] COUNT_KEY = {'n'};

  private final KeyValueStore store;
  private long applied;
  private long count;

  Tally(KeyValueStore store) {
    this.store = store;
    applied = stored(StateMachine.appliedIndexKey());
    count = stored(COUNT_KEY);
  }

  private long stored(byte[] key) {
    byte[] value = store.get(key);
    return value == null ? 0 : Longs.fromByteArray(value);
  }

  long count() {
    return count;
  }

  @Override
  public Long apply(long index, ByteString entry) {
    applied = index;
    return ++count;
  }

  @Override
  public CompletableFuture<Void> writeBack() {
    store.write(
        List.of(
            new KeyValueStore.Write(StateMachine.appliedIndexKey(), Longs.toByteArray(applied)),
            new KeyValueStore.Write(COUNT_KEY, Longs.toByteArray(count))));
    return completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> close() {
    return completedFuture(null);
  }
}
