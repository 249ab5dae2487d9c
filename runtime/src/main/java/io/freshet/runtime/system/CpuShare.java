package io.freshet.runtime.system;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The share of its cores that this node has lately been left, by the host of its virtual machine
 * and by other programs. The node's own load must not lower it, or work would chase the idle
 * machines round the fleet (journal/slow-nodes.md).
 */
final class CpuShare {
  static final Duration PERIOD = Duration.ofSeconds(2);

  /** So the last 20 s weigh two thirds, and a grave loss shows sooner than a slight one. */
  private static final double WEIGHT_OF_A_PERIOD = 0.1;

  /** A network's tunnels and a mesh's proxies do up to so much for each second of the node's. */
  private static final double WORK_ON_ITS_BEHALF = 0.5;

  private final CpuCounters counters = new CpuCounters(Path.of("/proc"));
  private final int cores = Runtime.getRuntime().availableProcessors();
  private long sampledNanos = System.nanoTime();
  private volatile double share = 1;
  private volatile long coresId;
  private volatile double busyShare;

  /** From 0 to 1. */
  double share() {
    return share;
  }

  /** The share of the cores that was not idle in the last period, whoever used it. */
  double busyShare() {
    return busyShare;
  }

  long coresId() {
    return coresId;
  }

  /** One thread calls it, once a {@link #PERIOD}. Without Linux's counters the share stays 1. */
  void sample() {
    try {
      long now = System.nanoTime();
      add(counters.next(), Duration.ofNanos(now - sampledNanos));
      sampledNanos = now;
      coresId = counters.coresId();
    } catch (IOException notLinux) {
      share = 1;
    }
  }

  /** A period weighs by its length, since a starved node's samples come late. */
  synchronized void add(CpuCounters.Period period, Duration length) {
    if (period.all() > 0) {
      double periods = length.toNanos() / (double) PERIOD.toNanos();
      share += (1 - Math.pow(1 - WEIGHT_OF_A_PERIOD, periods)) * (shareIn(period) - share);
      // A container's quota may be far less than the cores on which it runs.
      double ofQuota = period.ran() / (double) (cores * PERIOD.toSeconds());
      busyShare =
          Math.clamp((period.busy() + period.stolen()) / period.all(), Math.min(1, ofQuota), 1);
    }
  }

  /**
   * Other programs count only as far as they both fill the cores and keep the node waiting. Its
   * threads also wait for each other, and a program of low priority fills cores at no cost.
   */
  private static double shareIn(CpuCounters.Period period) {
    double others = Math.max(0, period.busy() - (1 + WORK_ON_ITS_BEHALF) * period.ran());
    double wanted = period.ran() + period.waited();
    double served = wanted == 0 ? 1 : period.ran() / wanted;
    double given = 1 - period.stolen() / period.all();
    return Math.clamp(Math.max(given - others / period.all(), given * served), 0, 1);
  }
}
