package io.freshet.runtime.system;

import com.google.common.base.Splitter;
import com.google.common.collect.EvictingQueue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * How much of the CPU time that a virtual machine asks for its host really gives it.
 *
 * <p>Less work means less stolen, so a machine that has been relieved would soon look well again.
 * The figure therefore follows the bad periods among the last, and ignores idle ones.
 */
final class StolenTime {
  private static final int PERIODS = 30;
  private static final double LEAST_DEMAND = 0.25;

  // The columns of the first line of /proc/stat, after its label.
  private static final int IDLE = 3;
  private static final int IO_WAIT = 4;
  private static final int STEAL = 7;

  private final Queue<Double> shares = EvictingQueue.create(PERIODS);
  private long[] before = new long[0];

  /** Ends a period. Without Linux's counters, nothing counts as stolen. */
  void sample() {
    try (Stream<String> lines = Files.lines(Path.of("/proc/stat"))) {
      lines.findFirst().ifPresent(this::sample);
    } catch (IOException notLinux) {
      shares.clear();
    }
  }

  void sample(String line) {
    long[] now =
        Splitter.on(' ')
            .omitEmptyStrings()
            .splitToStream(line)
            .skip(1)
            .mapToLong(Long::parseLong)
            .toArray();
    if (before.length > STEAL) {
      double all = 0;
      for (int column = 0; column <= STEAL; column++) {
        all += now[column] - before[column];
      }
      double demand = all - (now[IDLE] - before[IDLE]) - (now[IO_WAIT] - before[IO_WAIT]);
      if (demand > LEAST_DEMAND * all) {
        shares.add(Math.clamp(1 - (now[STEAL] - before[STEAL]) / demand, 0, 1));
      }
    }
    before = now;
  }

  /** The share that was given in the second worst period, since one alone proves little. */
  double shareGiven() {
    return shares.stream().sorted().skip(1).findFirst().orElse(1.0);
  }
}
