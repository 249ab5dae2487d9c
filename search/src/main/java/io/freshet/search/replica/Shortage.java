package io.freshet.search.replica;

import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import io.freshet.runtime.Loop;
import io.freshet.search.index.upkeep.DiskRoom;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.apache.lucene.index.CorruptIndexException;

/**
 * Tells a machine's lack of room or of file handles from damage, and says when an index that met
 * one should be opened again. For a replica's worker.
 */
final class Shortage {
  /** With less, an index that was opened again would fail again before it had a view. */
  private static final long LEAST_FREE_BYTES = 64 << 20;

  private static final Duration FIRST_PAUSE = Duration.ofSeconds(1);
  private static final Duration LONGEST_PAUSE = Duration.ofMinutes(1);

  private final Loop loop;
  private final LongSupplier freeBytes;
  private Duration pause = FIRST_PAUSE;
  private long untilNanos;

  Shortage(Loop loop, LongSupplier freeBytes) {
    this.loop = loop;
    this.freeBytes = freeBytes;
    untilNanos = loop.nanoTime() - LONGEST_PAUSE.toNanos();
  }

  /** Whether a shortage explains the failure. If so, the wait for its end begins. */
  boolean explains(Throwable failure) {
    List<Throwable> causes =
        Throwables.getCausalChain(failure).stream().filter(IOException.class::isInstance).toList();
    boolean explained =
        !causes.isEmpty()
            && causes.stream().noneMatch(CorruptIndexException.class::isInstance)
            && (DiskRoom.isShortage(failure) || isDiskFull());
    if (explained) {
      boolean isBack = loop.nanoTime() - untilNanos < LONGEST_PAUSE.toNanos();
      pause = isBack ? Comparators.min(pause.multipliedBy(2), LONGEST_PAUSE) : FIRST_PAUSE;
      untilNanos = loop.nanoTime() + pause.toNanos();
    }
    return explained;
  }

  boolean mayBeOver() {
    return loop.nanoTime() - untilNanos >= 0 && !isDiskFull();
  }

  private boolean isDiskFull() {
    return freeBytes.getAsLong() < LEAST_FREE_BYTES;
  }
}
