package io.freshet.server.jobs;

import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Tells how long pieces of work will still take, from their pace in the last minutes. */
public final class TimeLeft {
  private static final long WINDOW_NANOS = Duration.ofMinutes(2).toNanos();
  private static final long LEAST_NANOS = Duration.ofSeconds(1).toNanos();

  /** A share that is only estimated may fall a little. One that falls further has begun again. */
  private static final double SETBACK = 0.05;

  private record Look(long nanos, double share) {}

  /** The pace is counted from the older, which the newer replaces once it is a window old. */
  private record Looks(Look older, Look newer, double lastShare) {}

  private final LongSupplier clock;
  private final Map<Object, Looks> byWork =
      CacheBuilder.newBuilder().maximumSize(2000).<Object, Looks>build().asMap();

  public TimeLeft() {
    this(System::nanoTime);
  }

  TimeLeft(LongSupplier clock) {
    this.clock = clock;
  }

  /**
   * @param share how much of the work is done now, from 0 to 1
   * @return null until the work has been seen to move, and once it is all done
   */
  public @Nullable Long seconds(Object work, double share) {
    Look now = new Look(clock.getAsLong(), share);
    Look from = byWork.compute(work, (_, looks) -> next(looks, now)).older();
    long nanos = now.nanos() - from.nanos();
    return nanos < LEAST_NANOS || share <= from.share() || share >= 1
        ? null
        : Long.valueOf(Math.max(1, Math.round(nanos / 1e9 * (1 - share) / (share - from.share()))));
  }

  private static Looks next(@Nullable Looks looks, Look now) {
    if (looks == null || now.share() == 0 || now.share() < looks.lastShare() - SETBACK) {
      return new Looks(now, now, now.share());
    }
    return now.nanos() - looks.newer().nanos() > WINDOW_NANOS
        ? new Looks(looks.newer(), now, now.share())
        : new Looks(looks.older(), looks.newer(), now.share());
  }

  void forget(Object work) {
    byWork.remove(work);
  }

  /** Such as {@code 40 s}, {@code 12 min} or {@code 2 h 5 min}. */
  public static String describe(long seconds) {
    long minutes = Math.ceilDiv(seconds, 60);
    return seconds < 100
        ? seconds + " s"
        : minutes < 100 ? minutes + " min" : minutes / 60 + " h " + minutes % 60 + " min";
  }
}
