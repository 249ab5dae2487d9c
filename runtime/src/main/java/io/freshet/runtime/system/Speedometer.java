package io.freshet.runtime.system;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.Random;
import java.util.zip.Deflater;

/**
 * Measures how fast one core of this machine works, by timing a fixed task now and then.
 *
 * <p>The task is native code, so it is as fast before the JIT has run as after. It is timed by the
 * thread's CPU clock, so waiting behind the node's own work does not count.
 */
final class Speedometer {
  private static final int TASK_BYTES = 32 << 10;
  private static final int SAMPLES = 32;

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final byte[] text = new byte[TASK_BYTES];
  private final byte[] packed = new byte[TASK_BYTES];
  private final long[] nanos = new long[SAMPLES];
  private int next;
  private volatile int speed;

  /** Takes a full set of samples, in some tens of milliseconds. */
  Speedometer() {
    Random letters = new Random(0);
    for (int i = 0; i < text.length; i++) {
      text[i] = (byte) ('a' + letters.nextInt(16));
    }
    for (int i = 0; i < SAMPLES; i++) {
      sample();
    }
  }

  /** Tasks a second. */
  int speed() {
    return speed;
  }

  /** Replaces the oldest sample. One thread at a time may call. */
  void sample() {
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED)) {
      deflater.setInput(text);
      deflater.finish();
      long began = threads.getCurrentThreadCpuTime();
      deflater.deflate(packed);
      nanos[next] = threads.getCurrentThreadCpuTime() - began;
    }
    next = (next + 1) % SAMPLES;
    // A good sample stands for all, since a node's own load slows the other thread of its core.
    long good = Arrays.stream(nanos).sorted().toArray()[SAMPLES / 4];
    speed = good <= 0 ? 0 : Math.clamp(1_000_000_000 / good, 1, Integer.MAX_VALUE);
  }
}
