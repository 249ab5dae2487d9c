package io.freshet.testbed.index;

import static java.util.Objects.requireNonNull;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The CPU that this process has used, in nanoseconds: in all, and by kind of thread. */
record CpuUse(long total, SortedMap<String, Long> byKind) {
  private static final String APPLY = "apply";

  static CpuUse now() throws IOException {
    SortedMap<String, Long> byKind = new TreeMap<>();
    Path self = Path.of("/proc/thread-self").toRealPath();
    try (Stream<Path> threads = Files.list(requireNonNull(self.getParent()))) {
      for (Path thread : threads.toList()) {
        try {
          String kind =
              thread.equals(self) ? APPLY : kind(Files.readString(thread.resolve("comm")));
          long nanos = Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ")[0]);
          byKind.merge(kind, nanos, Long::sum);
        } catch (NoSuchFileException ended) {
          // Its time stays in the total.
        }
      }
    }
    byKind.remove("");
    return new CpuUse(
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime(),
        byKind);
  }

  private static String kind(String name) {
    if (name.startsWith("GC ") || name.startsWith("G1 ")) {
      return "GC";
    }
    return name.startsWith("index-") ? name.strip() : "";
  }

  /** Without some of the applying thread's time. */
  CpuUse less(long nanos) {
    SortedMap<String, Long> rest = new TreeMap<>(byKind);
    rest.merge(APPLY, -nanos, Long::sum);
    return new CpuUse(total - nanos, rest);
  }

  /** Microseconds for each of {@code count} things done since {@code earlier}. */
  String each(CpuUse earlier, long count) {
    long used = total - earlier.total;
    long rest = used;
    StringBuilder parts = new StringBuilder();
    for (Map.Entry<String, Long> kind : byKind.entrySet()) {
      long own = kind.getValue() - earlier.byKind.getOrDefault(kind.getKey(), 0L);
      parts.append("%s %.2f, ".formatted(kind.getKey(), own / 1e3 / count));
      rest -= own;
    }
    return "%.2f us (%sJIT and other %.2f)"
        .formatted(used / 1e3 / count, parts, rest / 1e3 / count);
  }
}
