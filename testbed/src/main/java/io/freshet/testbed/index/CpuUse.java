package io.freshet.testbed.index;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The CPU that this process has used, in nanoseconds: in all, and by the name of a live thread. */
record CpuUse(long total, SortedMap<String, Long> byThread) {
  static CpuUse now() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    SortedMap<String, Long> byThread = new TreeMap<>();
    for (ThreadInfo thread : threads.dumpAllThreads(false, false, 0)) {
      byThread.merge(
          thread.getThreadName(), threads.getThreadCpuTime(thread.getThreadId()), Long::sum);
    }
    return new CpuUse(
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime(),
        byThread);
  }

  /** Without some of the calling thread's time. */
  CpuUse less(long nanos) {
    SortedMap<String, Long> rest = new TreeMap<>(byThread);
    rest.merge(Thread.currentThread().getName(), -nanos, Long::sum);
    return new CpuUse(total - nanos, rest);
  }

  /** Microseconds for each of {@code count} things done since {@code earlier}. */
  String each(CpuUse earlier, long count) {
    long used = total - earlier.total;
    long rest = used;
    StringBuilder parts = new StringBuilder();
    for (Map.Entry<String, Long> thread : byThread.entrySet()) {
      long own = thread.getValue() - earlier.byThread.getOrDefault(thread.getKey(), 0L);
      if (own > used / 200) {
        parts.append("%s %.2f, ".formatted(thread.getKey(), own / 1e3 / count));
        rest -= own;
      }
    }
    return "%.2f us (%sGC, JIT and other %.2f)"
        .formatted(used / 1e3 / count, parts, rest / 1e3 / count);
  }
}
