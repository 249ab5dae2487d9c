package io.freshet.runtime.system;

import com.google.common.base.Splitter;
import io.freshet.runtime.DiskWaits;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Times a query now and then. What it spent neither on a core nor in line for one, it waited for
 * mapped pages. Without Linux's counters, none is found to wait.
 */
final class SampledDiskWaits implements DiskWaits {
  /** More would leave indexing too small a share of busy cores. */
  static final int MOST_QUERIES_A_CORE = 4;

  private static final Path SCHEDULER = Path.of("/proc/thread-self/schedstat");
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final long GAP_NANOS = Duration.ofMillis(25).toNanos();
  private static final double RECENCY = 0.03;

  /** So that one long query, or one pause of the collector, does not decide. */
  private static final double LONGEST_SAMPLE_NANOS = Duration.ofMillis(5).toNanos();

  /** So a costly query is still found out soon. */
  private static final double MOST_STRETCH = Integer.getInteger("stretch", 4);

  private final boolean hasCounters = Files.isReadable(SCHEDULER);
  private volatile long sampledNanos = System.nanoTime();
  private volatile int queriesACore = 1;
  private volatile double stretch = 1;
  private double allTime;
  private double ownTime;
  private double working;
  private double waiting;

  @Override
  public void watch(Runnable work) {
    if (!hasCounters || System.nanoTime() - sampledNanos < GAP_NANOS) {
      work.run();
      return;
    }
    sampledNanos = System.nanoTime();
    long inLine = nanosInLine();
    long onCore = THREADS.getCurrentThreadCpuTime();
    long began = System.nanoTime();
    work.run();
    long took = System.nanoTime() - began;
    long worked = THREADS.getCurrentThreadCpuTime() - onCore;
    long inLineAfter = nanosInLine();
    if (inLine > 0 && inLineAfter > 0 && worked > 0) {
      add(worked, Math.max(0, took - worked - (inLineAfter - inLine)));
      addStretch(took, Math.max(worked, took - (inLineAfter - inLine)));
    }
  }

  synchronized void addStretch(long tookNanos, long ownNanos) {
    double weight = Math.min(1, LONGEST_SAMPLE_NANOS / ownNanos);
    allTime += RECENCY * (weight * tookNanos - allTime);
    ownTime += RECENCY * (weight * ownNanos - ownTime);
    stretch = Math.clamp(allTime / ownTime, 1, MOST_STRETCH);
  }

  @Override
  public double stretch() {
    return stretch;
  }

  synchronized void add(long workedNanos, long waitedNanos) {
    double weight = Math.min(1, LONGEST_SAMPLE_NANOS / (workedNanos + waitedNanos));
    working += RECENCY * (weight * workedNanos - working);
    waiting += RECENCY * (weight * waitedNanos - waiting);
    queriesACore = Math.clamp(Math.round(1.25 + waiting / working), 1, MOST_QUERIES_A_CORE);
  }

  @Override
  public int queriesACore() {
    return queriesACore;
  }

  /** 0 if it cannot be read. */
  private static long nanosInLine() {
    try {
      return Long.parseLong(Splitter.on(' ').splitToList(Files.readString(SCHEDULER)).get(1));
    } catch (IOException _) {
      return 0;
    }
  }
}
