package io.freshet.testbed.index;

import io.freshet.model.config.Configuration;
import io.freshet.search.IndexView;
import io.freshet.testbed.queries.LocalSearches;
import io.freshet.testbed.workload.QueryStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Runs viewers' queries on the calling thread, and keeps the CPU that each kind took. */
final class TimedQueries {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final Map<String, LongSummaryStatistics> nanosByKind = new TreeMap<>();
  private final QueryStream stream;
  private final LocalSearches node;
  private long number;

  TimedQueries(Configuration configuration, long seed) {
    this.node = new LocalSearches(configuration);
    this.stream = new QueryStream(seed);
  }

  /** Ranks the next query's hits, and reads their records. */
  void runNext(SortedMap<Integer, IndexView> views) throws IOException {
    long before = THREADS.getCurrentThreadCpuTime();
    var query = stream.at(number++);
    node.run(query.toJson(), views);
    String kind = query.vector() != null ? "vector" : query.sorted() ? "sorted" : "ranked";
    nanosByKind
        .computeIfAbsent(kind, _ -> new LongSummaryStatistics())
        .accept(THREADS.getCurrentThreadCpuTime() - before);
  }

  void forgetTimes() {
    nanosByKind.clear();
  }

  long totalNanos() {
    return nanosByKind.values().stream().mapToLong(LongSummaryStatistics::getSum).sum();
  }

  @Override
  public String toString() {
    return nanosByKind.entrySet().stream()
        .map(kind -> "%s %.0f us".formatted(kind.getKey(), kind.getValue().getAverage() / 1e3))
        .collect(Collectors.joining(", "));
  }
}
