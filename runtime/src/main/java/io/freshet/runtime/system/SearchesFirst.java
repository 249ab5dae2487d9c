package io.freshet.runtime.system;

import io.freshet.runtime.ThreadPriority;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the optimising compiler and RocksDB's compaction out of the way of searches, on Linux. One
 * such thread at a usual priority takes a whole core, and all other work then queues for the rest.
 * A process has one of these. See journal/searches-before-upkeep.md.
 *
 * <p>They give way only while the cores have time to spare, so neither starves. A process that may
 * not raise a priority again lowers the compiler once, by less, and after its most urgent work.
 */
public final class SearchesFirst implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SearchesFirst.class);
  private static final Duration PERIOD = Duration.ofMillis(250);
  private static final int PERIODS_A_LOOK_FOR_THREADS = 8;

  /** Past this share of full cores, raised searches would starve the log and the index's writer. */
  private static final double MOST_SHARE_OF_RAISED_QUERIES = 0.2;

  /** By then the code that runs most has been compiled. */
  private static final double COMPILER_SECONDS_BEFORE_A_LASTING_STEP = 15;

  static final double LEAST_SPARE_CORES = 0.25;

  /**
   * A cold node's code costs twice as much, so on a quarter of a core the compiler would leave it
   * at half its capacity for three minutes. See journal/plain-ranking.md.
   */
  private static final double LEAST_SPARE_CORES_WHILE_COLD = 0.55;

  private static final double COMPILER_SECONDS_WHILE_COLD = 50;

  /** A kind of thread, by the start of the name that Linux shows. */
  enum Kind {
    COMPILER("C2 Compiler"),

    /**
     * It always goes first. Its work is a few seconds in all, and until that is done the raised
     * threads run in the interpreter, fill the cores and would starve it.
     */
    QUICK_COMPILER("C1 Compiler"),

    COMPACTION("rocksdb:low"),
    QUERY("freshet-query");

    private final String prefix;

    Kind(String prefix) {
      this.prefix = prefix;
    }
  }

  /**
   * What one period has shown.
   *
   * @param hasRoom as {@link SpareTime} judges it
   * @param hasAmpleRoom the same for a compiler that has much to do
   * @param queryShare the share of the cores that ran queries
   * @param compilerSeconds the compiler's CPU time since the process began
   */
  record Load(boolean hasRoom, boolean hasAmpleRoom, double queryShare, double compilerSeconds) {}

  private final Path proc = Path.of("/proc");
  private final CpuCounters counters = new CpuCounters(proc);
  private final Map<String, Kind> kinds = new HashMap<>();
  private final Map<String, ThreadPriority> given = new HashMap<>();
  private final Thread thread =
      Thread.ofPlatform().daemon().name("priorities").unstarted(this::run);
  private final SpareTime spareTime = new SpareTime(LEAST_SPARE_CORES);
  private final SpareTime ampleTime = new SpareTime(LEAST_SPARE_CORES_WHILE_COLD);
  private double compilerSeconds;
  private long measuredNanos = System.nanoTime();

  public SearchesFirst() {
    thread.start();
  }

  /** The priorities for the next period. A kind that is left out stays as it is. */
  static Map<Kind, ThreadPriority> choose(Load load, boolean mayRaise) {
    boolean hasRoom = load.hasRoom();
    if (!mayRaise) {
      return hasRoom && load.compilerSeconds() >= COMPILER_SECONDS_BEFORE_A_LASTING_STEP
          ? Map.of(Kind.COMPILER, ThreadPriority.MODEST)
          : Map.of();
    }
    return Map.of(
        Kind.COMPILER,
        ofCompiler(load),
        Kind.QUICK_COMPILER,
        ThreadPriority.URGENT,
        Kind.COMPACTION,
        hasRoom ? ThreadPriority.IDLE : ThreadPriority.UPKEEP,
        Kind.QUERY,
        hasRoom || load.queryShare() <= MOST_SHARE_OF_RAISED_QUERIES
            ? ThreadPriority.BRISK
            : ThreadPriority.USUAL);
  }

  private static ThreadPriority ofCompiler(Load load) {
    if (load.compilerSeconds() < COMPILER_SECONDS_WHILE_COLD && !load.hasAmpleRoom()) {
      return ThreadPriority.STEADY;
    }
    return load.hasRoom() ? ThreadPriority.IDLE : ThreadPriority.USUAL;
  }

  private void run() {
    boolean mayRaise = ThreadPriority.URGENT.take();
    try {
      for (long period = 0; ; period++) {
        if (period % PERIODS_A_LOOK_FOR_THREADS == 0) {
          findThreads();
        }
        give(choose(measure(), mayRaise));
        Thread.sleep(PERIOD);
      }
    } catch (IOException e) {
      LOG.debug("The threads' priorities are left alone, for lack of Linux's counters", e);
    } catch (InterruptedException e) {
      LOG.debug("The node is stopping");
    } finally {
      // No thread is left in the idle class with nobody to take it out.
      give(choose(new Load(false, false, 1, 0), mayRaise));
    }
  }

  private void findThreads() throws IOException {
    Map<String, Kind> found = new HashMap<>();
    try (DirectoryStream<Path> tasks = Files.newDirectoryStream(proc.resolve("self/task"))) {
      for (Path task : tasks) {
        String name = nameOf(task);
        for (Kind kind : Kind.values()) {
          if (name.startsWith(kind.prefix)) {
            found.put(task.getFileName().toString(), kind);
          }
        }
      }
    }
    kinds.clear();
    kinds.putAll(found);
  }

  private static String nameOf(Path task) {
    try {
      return Files.readString(task.resolve("comm"));
    } catch (IOException ended) {
      return "";
    }
  }

  private Load measure() throws IOException {
    CpuCounters.Period period = counters.next(kinds::containsKey);
    double seconds = (System.nanoTime() - measuredNanos) / 1e9;
    measuredNanos = System.nanoTime();
    // The id of a thread that has ended may go to another process.
    kinds.keySet().retainAll(counters.ranByThread().keySet());
    given.keySet().retainAll(kinds.keySet());
    Map<Kind, Double> ran = new EnumMap<>(Kind.class);
    kinds.forEach(
        (id, kind) -> ran.merge(kind, counters.ranByThread().getOrDefault(id, 0.0), Double::sum));
    double compiling = ran.getOrDefault(Kind.COMPILER, 0.0);
    compilerSeconds += compiling;
    double spare =
        period.all()
            - period.busy()
            - period.stolen()
            + compiling
            + ran.getOrDefault(Kind.COMPACTION, 0.0);
    return period.all() == 0
        ? new Load(false, false, 0, compilerSeconds)
        : new Load(
            spareTime.hasRoomAfter(spare / seconds),
            ampleTime.hasRoomAfter(spare / seconds),
            ran.getOrDefault(Kind.QUERY, 0.0) / period.all(),
            compilerSeconds);
  }

  private void give(Map<Kind, ThreadPriority> chosen) {
    kinds.forEach((id, kind) -> {
      ThreadPriority priority = chosen.get(kind);
      if (priority != null && given.put(id, priority) != priority) {
        var _ = priority.giveTo(Integer.parseInt(id));
      }
    });
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
