package io.freshet.server.resources;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;

/**
 * How much of the heap G1 cannot free. The old generation also holds garbage, until a marking cycle
 * has found it and the collections after that have run. So its use is a saw-tooth, and what counts
 * is the lowest point over a whole cycle.
 */
final class LiveHeap {
  /** G1 counts two pauses for each marking cycle. */
  private static final int PAUSES_PER_CYCLE = 2;

  private long cycle;
  private long lowestOfLastCycle;
  private long lowestOfThisCycle;

  /** Samples this JVM. Under another collector than G1, the answer stays 0. */
  long sample() {
    long used =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getName().equals("G1 Old Gen"))
            .map(MemoryPoolMXBean::getUsage)
            .mapToLong(usage -> usage.getUsed())
            .sum();
    return sample(used, count("G1 Concurrent GC") / PAUSES_PER_CYCLE + count("G1 Old Generation"));
  }

  /**
   * @param cycles how many marking cycles and full collections have ended
   */
  long sample(long oldGenerationBytes, long cycles) {
    if (cycles != cycle) {
      cycle = cycles;
      lowestOfLastCycle = lowestOfThisCycle;
      lowestOfThisCycle = oldGenerationBytes;
    }
    lowestOfThisCycle = Math.min(lowestOfThisCycle, oldGenerationBytes);
    return Math.min(lowestOfLastCycle, lowestOfThisCycle);
  }

  private static long count(String collector) {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .filter(bean -> bean.getName().equals(collector))
        .mapToLong(GarbageCollectorMXBean::getCollectionCount)
        .sum();
  }
}
