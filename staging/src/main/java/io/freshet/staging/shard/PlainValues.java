package io.freshet.staging.shard;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.freshet.model.Fields;
import io.freshet.model.RowKeys;
import io.freshet.runtime.Environment;
import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.UnavailableException;
import io.freshet.staging.wire.ShardState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Packs, in place, the values that releases up to 0.4.0 stored plain. A value is right in either
 * form, so this may be cut short anywhere.
 */
final class PlainValues {
  /** A value takes room in both forms until its range is compacted. */
  private static final int PAGES_PER_COMPACTION = 64;

  private static final long FREE_BYTES_NEEDED = 1L << 30;

  /** It then takes about a third of a core. */
  private static final Duration PAUSE = Duration.ofMillis(60);

  private final Shard shard;
  private final Environment env;
  private final ValueWalk walk;
  private byte[] uncompactedFrom = RowKeys.firstLargeValue();
  private int pages;

  PlainValues(Shard shard, Environment env, ShardState state) {
    this.shard = shard;
    this.env = env;
    this.walk =
        new ValueWalk(
            state.getFormat() < ShardFormat.FIRST_WITH_PACKED_VALUES, state.getUnpackedFrom());
  }

  void saveTo(ShardState.Builder state) {
    state.setUnpackedFrom(walk.place());
  }

  void pack(Executor writeBack) {
    walk.start(
        shard, env.loop(), writeBack, new ValueWalk.Work<>(PAUSE, this::packPage, this::endPage));
  }

  private boolean packPage(List<KeyValueStore.Write> page) {
    if (env.disk().freeBytes() < FREE_BYTES_NEEDED) {
      return false;
    }
    List<KeyValueStore.Write> writes = new ArrayList<>();
    for (KeyValueStore.Write stored : page) {
      byte[] value = requireNonNull(stored.value());
      byte[] packed = StoredValues.isPacked(value) ? value : shard.values.pack(Fields.wrap(value));
      if (packed.length < value.length) {
        writes.add(new KeyValueStore.Write(stored.key(), packed));
      }
    }
    shard.values.storeWithLessons(writes);
    return true;
  }

  private CompletableFuture<?> endPage(boolean isPacked, byte[] next) {
    if (!isPacked) {
      return failedFuture(new UnavailableException("the disk is nearly full"));
    }
    if (next.length > 0 && ++pages % PAGES_PER_COMPACTION != 0) {
      return completedFuture(true);
    }
    byte[] to = next.length > 0 ? next : RowKeys.pastLastLargeValue();
    return shard.compact(uncompactedFrom, to).thenRun(() -> uncompactedFrom = to);
  }
}
