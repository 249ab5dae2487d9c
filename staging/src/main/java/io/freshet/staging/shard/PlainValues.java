package io.freshet.staging.shard;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.freshet.model.Fields;
import io.freshet.runtime.Disk;
import io.freshet.runtime.Environment;
import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.UnavailableException;
import io.freshet.staging.wire.ShardState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Packs, in place, the values that releases up to 0.4.0 stored plain. A value is right in either
 * form, so this may be cut short anywhere.
 */
final class PlainValues {
  /** Until compactions have caught up, a value takes room in both forms. */
  private static final long FREE_BYTES_NEEDED = 1L << 30;

  /** It then takes about a third of a core. */
  private static final Duration PAUSE = Duration.ofMillis(60);

  private final ValueWalk walk;

  PlainValues(ShardState state) {
    walk =
        new ValueWalk(
            state.getFormat() < ShardFormat.FIRST_WITH_PACKED_VALUES, state.getUnpackedFrom());
  }

  void saveTo(ShardState.Builder state) {
    state.setUnpackedFrom(walk.place());
  }

  void pack(Shard shard, Environment env, Executor worker) {
    walk.start(
        shard,
        env.loop(),
        worker,
        new ValueWalk.Work<>(
            PAUSE,
            page -> packPage(shard, env.disk(), page),
            packed ->
                packed
                    ? completedFuture(true)
                    : failedFuture(new UnavailableException("the disk is nearly full"))));
  }

  private static boolean packPage(Shard shard, Disk disk, List<KeyValueStore.Write> page) {
    if (disk.freeBytes() < FREE_BYTES_NEEDED) {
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
    StoredValues.Lessons lessons = shard.values.lessons();
    writes.addAll(lessons.writes());
    shard.store.write(writes);
    shard.values.markStored(lessons);
    return true;
  }
}
