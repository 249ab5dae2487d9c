package io.freshet.control.cut;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.freshet.control.Metadata;
import io.freshet.control.Watermarks;
import io.freshet.control.group.Callbacks;
import io.freshet.control.layout.Layout;
import io.freshet.control.recovery.Inherited;
import io.freshet.runtime.Environment;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Moves the time of the cut on, as an assembler moves a shard's sequence: the control leader
 * commits a time, and then releases it. It is one that most keepers' clocks have reached, so one
 * wrong clock changes nothing. It runs for good from the first schedule or {@link #start} on, so
 * that no later reader meets an old time.
 */
public final class CutClock {
  private static final String KEY = "cut/time";
  private static final Duration TICK = Duration.ofMillis(250);
  private static final Duration MOST_DOUBT = Duration.ofDays(3650);

  private final Environment env;
  private final Metadata metadata;
  private final QuorumCuts cuts;
  private final Supplier<Layout> layouts;
  private final BooleanSupplier isNeeded;
  private final BooleanSupplier isLeader;
  private boolean isTicking;
  private long currentAsOfNanos = Watermarks.NEVER;

  /** This node leads, and found at its last look that no time was ever committed. */
  private boolean isUnused;

  public CutClock(
      Environment env,
      Metadata metadata,
      QuorumCuts cuts,
      Supplier<Layout> layouts,
      BooleanSupplier isNeeded,
      BooleanSupplier isLeader) {
    this.env = env;
    this.metadata = metadata;
    this.cuts = cuts;
    this.layouts = layouts;
    this.isNeeded = isNeeded;
    this.isLeader = isLeader;
    env.loop().repeat(TICK, this::tick);
  }

  /** Has the leader begin at its next tick. The request may be lost, and may be repeated. */
  public static void start(Metadata metadata) {
    var _ = metadata.compareAndSet(KEY, 0, ByteString.copyFrom(Longs.toByteArray(0)));
  }

  /** No time that was released is past it. It is 0 if there is none. */
  public static CompletableFuture<Long> committed(Metadata metadata) {
    return metadata.get(KEY).thenApply(CutClock::millisIn);
  }

  /** On the leader: the moment of the loop's clock as of which the released time is not behind. */
  public long currentAsOfNanos() {
    return isUnused && !isNeeded.getAsBoolean() ? Long.MAX_VALUE : currentAsOfNanos;
  }

  /**
   * Carries the time over to a control group that is founded anew, and gives it. It stays 0 if
   * nothing shows that the cluster kept one.
   *
   * @param known the latest that a node has read or kept
   * @param present by most nodes' clocks. It stands in for a later time that only lost nodes knew
   */
  public static long recover(Inherited metadata, long known, long present, boolean isNeeded) {
    Optional<Metadata.Entry> stored = metadata.get(KEY);
    if (stored.isEmpty() && known == 0 && !isNeeded) {
      return 0;
    }
    long millis = Longs.max(millisIn(stored), known, present);
    metadata.put(KEY, ByteString.copyFrom(Longs.toByteArray(millis)));
    return millis;
  }

  private static long millisIn(Optional<Metadata.Entry> stored) {
    return stored.map(entry -> Longs.fromByteArray(entry.value().toByteArray())).orElse(0L);
  }

  private void tick() {
    boolean leads = isLeader.getAsBoolean() && !layouts.get().epochs().isEmpty();
    isUnused &= leads && !isNeeded.getAsBoolean();
    if (leads && !isTicking) {
      isTicking = true;
      Callbacks.whenDone(
          env.loop(),
          metadata.get(KEY).thenComposeAsync(this::advance, env.loop()),
          _ -> isTicking = false,
          _ -> isTicking = false);
    }
  }

  private CompletableFuture<Boolean> advance(Optional<Metadata.Entry> stored) {
    isUnused = stored.isEmpty() && !isNeeded.getAsBoolean();
    if (isUnused) {
      return completedFuture(false);
    }
    long askedAt = env.loop().nanoTime();
    return KeeperClocks.ask(env, layouts.get().epochs().getFirst())
        .thenCompose(reached -> {
          long millis = Math.max(reached.reachedAfter(millisIn(stored)), millisIn(stored));
          return metadata
              .compareAndSet(
                  KEY,
                  stored.map(Metadata.Entry::revision).orElse(0L),
                  ByteString.copyFrom(Longs.toByteArray(millis)))
              .thenComposeAsync(
                  won -> won ? release(millis, reached, askedAt) : completedFuture(false),
                  env.loop());
        });
  }

  private CompletableFuture<Boolean> release(long millis, KeeperClocks reached, long askedAt) {
    return cuts.releaseTime(millis)
        .thenApplyAsync(
            _ -> {
              long doubt = Math.clamp(reached.atMost() - millis, 0, MOST_DOUBT.toMillis());
              currentAsOfNanos = askedAt - Duration.ofMillis(doubt).toNanos();
              return true;
            },
            env.loop());
  }
}
