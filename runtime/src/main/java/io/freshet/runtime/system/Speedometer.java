package io.freshet.runtime.system;

import java.time.Duration;
import java.util.Random;
import java.util.zip.Deflater;

/**
 * Measures how fast one core of this machine can work: the best time for a fixed task. How much of
 * its cores the node gets is the {@link CpuShare}.
 *
 * <p>The task is native code, so it is as fast before the JIT has run as after. Only its best time
 * counts, because a node's own load slows the other thread of the same core. If that counted, work
 * would chase the idle machines round the fleet.
 */
final class Speedometer {
  /** Short, so that some sample falls in the idle moments between a start and a load. */
  static final Duration PERIOD = Duration.ofSeconds(1);

  private static final int TASK_BYTES = 32 << 10;
  private static final int FIRST_TASKS = 100;
  private static final int TASKS_A_PERIOD = 2;

  private final byte[] text = new byte[TASK_BYTES];
  private final byte[] packed = new byte[TASK_BYTES];
  private long bestNanos = Long.MAX_VALUE;
  private volatile int speed;

  /** Measures for some tens of milliseconds. */
  Speedometer() {
    Random letters = new Random(0);
    for (int i = 0; i < text.length; i++) {
      text[i] = (byte) ('a' + letters.nextInt(16));
    }
    sample(FIRST_TASKS);
  }

  /** Tasks a second. */
  int speed() {
    return speed;
  }

  /** One thread calls it, once a {@link #PERIOD}. */
  void sample() {
    sample(TASKS_A_PERIOD);
  }

  private void sample(int tasks) {
    for (int i = 0; i < tasks; i++) {
      bestNanos = Math.min(bestNanos, timeTask());
    }
    speed = (int) Math.max(1, 1e9 / bestNanos);
  }

  private long timeTask() {
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED)) {
      deflater.setInput(text);
      deflater.finish();
      long began = System.nanoTime();
      deflater.deflate(packed);
      return System.nanoTime() - began;
    }
  }
}
