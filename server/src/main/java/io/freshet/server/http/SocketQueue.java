package io.freshet.server.http;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Notices that searches come faster than the event loops read them. They then queue in the sockets,
 * where no request can pass another, so some must be refused although the nodes have no queue.
 *
 * <p>The queue's length is how many searches were read while one waited. A pause also makes it
 * long, so it has to stay long for a while. Any thread may call.
 */
final class SocketQueue {
  private static final int SEARCHES_A_SAMPLE = 16;

  /** More than the clients of a gateway keep open unless they flood it. */
  private static final int SAMPLES_OF_A_FLOOD = 75;

  /** During a flood it is kept to about 25 ms. */
  private static final int SAMPLES_IN_A_FLOOD = 8;

  private static final long LONGER_THAN_A_PAUSE_NANOS = Duration.ofMillis(400).toNanos();
  private static final long FLOOD_LASTS_NANOS = Duration.ofSeconds(5).toNanos();

  private final long[] readAtNanos = new long[SAMPLES_OF_A_FLOOD];
  private long searches;
  private long samples;
  private long longSinceNanos;
  private long longAtNanos;
  private long floodsUntilNanos;

  SocketQueue(long nowNanos) {
    longAtNanos = nowNanos - LONGER_THAN_A_PAUSE_NANOS;
    floodsUntilNanos = nowNanos;
  }

  /**
   * Counts a search that has been read. Says for a few of them whether the queue is too long.
   *
   * @param arrivedNanos when it reached its socket
   */
  synchronized boolean isTooLong(long nowNanos, LongSupplier arrivedNanos) {
    if (++searches % SEARCHES_A_SAMPLE != 0) {
      return false;
    }
    long arrived = arrivedNanos.getAsLong();
    if (waitedFor(SAMPLES_OF_A_FLOOD, arrived)) {
      if (nowNanos - longAtNanos >= LONGER_THAN_A_PAUSE_NANOS / 2) {
        longSinceNanos = nowNanos;
      }
      longAtNanos = nowNanos;
      if (nowNanos - longSinceNanos >= LONGER_THAN_A_PAUSE_NANOS) {
        floodsUntilNanos = nowNanos + FLOOD_LASTS_NANOS;
      }
    }
    boolean tooLong = floodsUntilNanos - nowNanos > 0 && waitedFor(SAMPLES_IN_A_FLOOD, arrived);
    if (tooLong) {
      floodsUntilNanos = nowNanos + FLOOD_LASTS_NANOS;
    }
    readAtNanos[(int) (samples++ % SAMPLES_OF_A_FLOOD)] = nowNanos;
    return tooLong;
  }

  /** Thousands of new connections are sign enough. */
  synchronized void expectAFlood(long nowNanos) {
    floodsUntilNanos = nowNanos + FLOOD_LASTS_NANOS;
  }

  private boolean waitedFor(int earlierSamples, long arrivedNanos) {
    return samples >= earlierSamples
        && readAtNanos[(int) ((samples - earlierSamples) % SAMPLES_OF_A_FLOOD)] - arrivedNanos > 0;
  }
}
