package io.freshet.control.cut;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.freshet.control.Metadata;
import io.freshet.control.group.Callbacks;
import io.freshet.control.layout.Layout;
import io.freshet.control.wire.Epoch;
import io.freshet.control.wire.KeeperCall;
import io.freshet.control.wire.KeeperReply;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Moves the time of the cut on, as an assembler moves a shard's sequence: the control leader
 * commits a time, and then releases it. It is one that most keepers' clocks have reached, so one
 * wrong clock changes nothing. It runs from the first configuration with a schedule on, so that a
 * later one never meets an old time.
 */
public final class CutClock {
  private static final String KEY = "cut/time";
  private static final Duration TICK = Duration.ofMillis(250);
  private static final long NO_ANSWER = 0;

  private final Environment env;
  private final Metadata metadata;
  private final QuorumCuts cuts;
  private final Supplier<Layout> layouts;
  private final BooleanSupplier isNeeded;
  private final BooleanSupplier isLeader;
  private boolean isTicking;

  /** This node has found, since it began to lead, that no time was ever committed. */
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

  /** No time that was released is past it. It is 0 if there is none. */
  public static CompletableFuture<Long> committed(Metadata metadata) {
    return metadata.get(KEY).thenApply(CutClock::millisIn);
  }

  private static long millisIn(Optional<Metadata.Entry> stored) {
    return stored.map(entry -> Longs.fromByteArray(entry.value().toByteArray())).orElse(0L);
  }

  private void tick() {
    boolean leads = isLeader.getAsBoolean() && !layouts.get().epochs().isEmpty();
    isUnused &= leads && !isNeeded.getAsBoolean();
    if (leads && !isUnused && !isTicking) {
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
    return reachedByMost()
        .thenCompose(reached -> {
          long millis = Math.max(reached, millisIn(stored));
          return metadata
              .compareAndSet(
                  KEY,
                  stored.map(Metadata.Entry::revision).orElse(0L),
                  ByteString.copyFrom(Longs.toByteArray(millis)))
              .thenComposeAsync(
                  won ->
                      won ? cuts.releaseTime(millis).thenApply(_ -> true) : completedFuture(false),
                  env.loop());
        });
  }

  private CompletableFuture<Long> reachedByMost() {
    Epoch epoch = layouts.get().epochs().getFirst();
    return Futures.all(
            epoch.getKeepersList().stream()
                .map(keeper ->
                    KeeperService.call(
                            env.rpc(), epoch, keeper, KeeperCall.newBuilder().setAskClock(true))
                        .thenApply(KeeperReply::getClockMillis)
                        .exceptionally(_ -> NO_ANSWER))
                .toList())
        .thenApply(clocks ->
            clocks.stream().sorted(Comparator.reverseOrder()).toList().get(clocks.size() / 2));
  }
}
