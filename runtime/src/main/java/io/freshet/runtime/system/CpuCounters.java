package io.freshet.runtime.system;

import com.google.common.base.Splitter;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Reads from Linux where the time of this process's cores has gone. One thread calls it. */
final class CpuCounters {
  /**
   * The seconds of one period.
   *
   * @param all of the cores on which the process may run
   * @param busy of those, in any program
   * @param stolen of those, taken by the host of a virtual machine
   * @param ran that this process's threads ran
   * @param waited that they were ready to run, and had no core
   */
  record Period(double all, double busy, double stolen, double ran, double waited) {}

  private record ThreadTimes(long ranNanos, long waitedNanos) {}

  private static final Splitter WORDS = Splitter.on(' ').omitEmptyStrings().trimResults();
  private static final String ALLOWED = "Cpus_allowed_list:";
  private static final double TICKS_A_SECOND = 100;

  // The columns of a core's line in /proc/stat, after its name.
  private static final int LAST_OF_PROGRAMS = 2;
  private static final int STEAL = 7;

  private final Path proc;
  private final Map<Integer, long[]> cores = new HashMap<>();
  private Map<String, ThreadTimes> threads = Map.of();
  private final Map<String, Double> ranByThread = new HashMap<>();

  CpuCounters(Path proc) {
    this.proc = proc;
  }

  /** Ends a period. The first one has no time. */
  Period next() throws IOException {
    return next(_ -> true);
  }

  /** The same, but it counts only the threads whose ids pass a test. */
  Period next(Predicate<String> isCounted) throws IOException {
    BitSet allowed = allowedCores();
    long all = 0;
    long busy = 0;
    long stolen = 0;
    for (String line : Files.readAllLines(proc.resolve("stat"))) {
      if (!line.startsWith("cpu") || line.startsWith("cpu ")) {
        continue;
      }
      List<String> words = WORDS.splitToList(line);
      int core = Integer.parseInt(words.getFirst().substring("cpu".length()));
      long[] now = words.stream().skip(1).mapToLong(Long::parseLong).toArray();
      long[] before = cores.put(core, now);
      for (int column = 0; before != null && allowed.get(core) && column <= STEAL; column++) {
        long ticks = now[column] - before[column];
        all += ticks;
        busy += column <= LAST_OF_PROGRAMS ? ticks : 0;
        stolen += column == STEAL ? ticks : 0;
      }
    }
    ThreadTimes own = threadsSinceLast(isCounted);
    return new Period(
        all / TICKS_A_SECOND,
        busy / TICKS_A_SECOND,
        stolen / TICKS_A_SECOND,
        own.ranNanos() / 1e9,
        own.waitedNanos() / 1e9);
  }

  /** By id, the seconds that each counted thread ran in the last period. */
  Map<String, Double> ranByThread() {
    return ranByThread;
  }

  /** The same number for all processes that run on the same cores, under the same limits. */
  long coresId() throws IOException {
    Hasher hasher = Hashing.murmur3_128().newHasher().putBytes(allowedCores().toByteArray());
    for (String file : List.of("sys/kernel/random/boot_id", "sys/kernel/hostname", "self/cgroup")) {
      hasher.putBytes(Files.readAllBytes(proc.resolve(file)));
    }
    return hasher.hash().asLong();
  }

  private BitSet allowedCores() throws IOException {
    BitSet allowed = new BitSet();
    for (String line : Files.readAllLines(proc.resolve("self/status"))) {
      if (line.startsWith(ALLOWED)) {
        for (String range : Splitter.on(',').split(line.substring(ALLOWED.length()).strip())) {
          List<String> ends = Splitter.on('-').splitToList(range);
          allowed.set(Integer.parseInt(ends.getFirst()), Integer.parseInt(ends.getLast()) + 1);
        }
      }
    }
    return allowed;
  }

  private ThreadTimes threadsSinceLast(Predicate<String> isCounted) throws IOException {
    Map<String, ThreadTimes> found = new HashMap<>();
    long ran = 0;
    long waited = 0;
    ranByThread.clear();
    try (DirectoryStream<Path> tasks = Files.newDirectoryStream(proc.resolve("self/task"))) {
      for (Path task : tasks) {
        String id = task.getFileName().toString();
        if (!isCounted.test(id)) {
          continue;
        }
        List<String> words;
        try {
          words = WORDS.splitToList(Files.readString(task.resolve("schedstat")));
        } catch (IOException ended) {
          continue;
        }
        ThreadTimes now =
            new ThreadTimes(Long.parseLong(words.get(0)), Long.parseLong(words.get(1)));
        ThreadTimes before = threads.getOrDefault(id, new ThreadTimes(0, 0));
        found.put(id, now);
        ranByThread.put(id, Math.max(0, now.ranNanos() - before.ranNanos()) / 1e9);
        ran += Math.max(0, now.ranNanos() - before.ranNanos());
        waited += Math.max(0, now.waitedNanos() - before.waitedNanos());
      }
    }
    threads = found;
    return new ThreadTimes(ran, waited);
  }
}
