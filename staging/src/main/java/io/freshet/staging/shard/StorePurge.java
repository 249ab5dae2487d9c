package io.freshet.staging.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.UnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rids one replica's store of all that its rows no longer hold. The words and dictionaries of
 * packing were learned from deleted values too, so every value moves to a new codebook first. It
 * may be cut short anywhere. Use it on the loop.
 */
public final class StorePurge {
  private static final Logger LOG = LoggerFactory.getLogger(StorePurge.class);

  /** It is written once the files are clean, so it is true of any copy of the store that has it. */
  private static final byte[] MARK = {'~'};

  private static final Duration HURRIED_PAUSE = Duration.ofMillis(30);
  private static final Duration USUAL_PAUSE = Duration.ofMillis(600);

  /** Of those that take no snapshot. */
  private static final Duration LONGEST_READ = Duration.ofMinutes(5);

  private static final long FREE_BYTES_NEEDED = 512 << 20;
  private static final long FREE_BYTES_BESIDE_A_COMPACTION = 256 << 20;

  private final Shard shard;
  private final Environment env;
  private final Executor writeBack;
  private long through;
  private boolean isRunning;
  private boolean awaitsReaders;
  private @Nullable String obstacle;

  StorePurge(Shard shard, Environment env, Executor writeBack) {
    this.shard = shard;
    this.env = env;
    this.writeBack = writeBack;
    byte[] mark = shard.store.get(MARK);
    through = mark == null ? 0 : Longs.fromByteArray(mark);
  }

  /** The store has nothing that was replaced or deleted up to this sequence. */
  public long through() {
    return through;
  }

  /** Why the last try failed; null if it did not, or the next has got further. */
  public @Nullable String obstacle() {
    return obstacle;
  }

  public boolean awaitsReaders() {
    return awaitsReaders;
  }

  public boolean isRunning() {
    return isRunning && !shard.isClosed();
  }

  /**
   * Begins a purge, unless the replica has yet to reach a sequence or to drop what a split took.
   */
  public void beginOnceAt(long sequence, BooleanSupplier isHurried) {
    long reached = shard.sequence();
    if (isRunning || reached < sequence || shard.splits.lineage().hasLeftoverItems()) {
      return;
    }
    isRunning = true;
    Futures.guard(
        env.loop(),
        shard
            .writeBack()
            .thenCompose(_ -> Futures.run(env.loop(), compacting(), this::requireRoom))
            .thenCompose(_ -> renewCodebook(isHurried))
            .thenCompose(_ ->
                Futures.run(
                    env.loop(),
                    compacting(),
                    () -> {
                      requireRoom();
                      shard.store.purge();
                      shard.store.write(
                          List.of(new KeyValueStore.Write(MARK, Longs.toByteArray(reached))));
                    }))
            .handle((_, failure) -> {
              if (failure == null) {
                through = reached;
                isRunning = false;
              } else if (!shard.isClosed()) {
                obstacle = String.valueOf(Futures.cause(failure).getMessage());
                LOG.warn("A store could not be purged, and is tried again: {}", obstacle);
                env.loop().schedule(Duration.ofSeconds(5), () -> isRunning = false);
              }
              return true;
            }));
  }

  private Executor compacting() {
    return env.workers().serial("staging-compact");
  }

  private void requireRoom() {
    long needed =
        Math.max(FREE_BYTES_NEEDED, shard.store.bytesToPurge() + FREE_BYTES_BESIDE_A_COMPACTION);
    if (env.disk().freeBytes() < needed) {
      throw new UnavailableException("it needs " + (needed >> 20) + " MiB of free disk");
    }
  }

  /** A codebook that an earlier purge began may have learned what was deleted since. */
  private CompletableFuture<Boolean> renewCodebook(BooleanSupplier isHurried) {
    obstacle = null;
    SplittableRandom random = new SplittableRandom(env.loop().random().nextLong());
    return Futures.supply(env.loop(), writeBack, () -> shard.values.beginCodebook(random))
        .thenCompose(isNew ->
            // A batch that is being gathered may hold values of the former codebook.
            shard
                .writeBack()
                .thenCompose(_ -> repackAll(isHurried))
                .thenCompose(
                    _ -> Futures.supply(env.loop(), writeBack, shard.values::endFormerCodebook))
                .thenCompose(this::freeOnceUnread)
                .thenCompose(_ -> isNew ? completedFuture(true) : renewCodebook(isHurried)));
  }

  /** A backup may read one snapshot for hours. No other codebook begins meanwhile. */
  private CompletableFuture<Boolean> freeOnceUnread(Runnable free) {
    CompletableFuture<Boolean> unread = new CompletableFuture<>();
    awaitReaders(shard.store.presentSnapshotsEnded(), unread);
    return unread.thenApply(_ -> {
      env.loop().schedule(LONGEST_READ, free);
      return true;
    });
  }

  private void awaitReaders(BooleanSupplier haveEnded, CompletableFuture<Boolean> ended) {
    awaitsReaders = !haveEnded.getAsBoolean();
    if (!awaitsReaders) {
      ended.complete(true);
    } else if (!shard.isClosed()) {
      env.loop().schedule(HURRIED_PAUSE, () -> awaitReaders(haveEnded, ended));
    }
  }

  private CompletableFuture<Boolean> repackAll(BooleanSupplier isHurried) {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    new ValueWalk(/* begins= */ true, ByteString.EMPTY)
        .start(
            shard,
            env.loop(),
            writeBack,
            new ValueWalk.Work<>(
                HURRIED_PAUSE,
                this::repack,
                (isDone, next) ->
                    isDone
                        ? Futures.delay(
                                env.loop(), isHurried.getAsBoolean() ? Duration.ZERO : USUAL_PAUSE)
                            .thenApply(_ -> next.length == 0 && done.complete(true))
                        : failedFuture(new UnavailableException("the disk is nearly full"))));
    return done;
  }

  private boolean repack(List<KeyValueStore.Write> page) {
    boolean hasRoom = env.disk().freeBytes() >= FREE_BYTES_NEEDED;
    if (hasRoom) {
      shard.values.repack(page);
    }
    return hasRoom;
  }
}
