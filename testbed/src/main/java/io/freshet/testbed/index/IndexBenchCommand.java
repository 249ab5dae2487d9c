package io.freshet.testbed.index;

import static java.util.Objects.requireNonNull;

import io.freshet.cli.Subcommand;
import io.freshet.cli.cluster.Quillmarket;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.search.IndexView;
import io.freshet.search.ShardIndex;
import io.freshet.search.index.ShardIndexes;
import io.freshet.testbed.index.Recording.Generation;
import io.freshet.testbed.workload.Catalogue;
import io.freshet.testbed.workload.ChangeStream;
import io.freshet.testbed.workload.Content;
import io.freshet.testbed.workload.Mix;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.apache.lucene.util.IOUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Loads a node's shards, applies live traffic to them at a set rate, and reopens them. */
@Command(
    name = "bench-index",
    header = "Times one node's search indexes alone.",
    description = "Example: freshet bench-index --dir timing --rate 60000",
    showDefaultValues = true)
public final class IndexBenchCommand implements Subcommand {
  private static final int ITEMS_PER_LOAD_ROUND = 3000;
  private static final Duration VIEW_LIFE = Duration.ofMillis(500);
  private static final Duration ROUND = Duration.ofMillis(40);
  private static final int ROUNDS_PER_SECOND = 25;

  @Option(names = "--dir", description = "A folder for the run's own, which it removes.")
  private Path dir = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--items")
  private int items = 500_000;

  @Option(names = "--shards")
  private int shardCount = 3;

  @Option(names = "--rate", description = "Changes a second.")
  private int rate = 60_000;

  @Option(names = "--seconds", description = "Of traffic. The first third only warms up.")
  private int seconds = 60;

  @Option(names = "--mix", description = "One of ${COMPLETION-CANDIDATES}.")
  private Mix mix = Mix.QUILLMARKET;

  @Option(names = "--queries", description = "Queries a second, whose CPU is counted apart.")
  private int queryRate = 100;

  @Option(names = "--bulk", description = "Bulk rows a second, which count as changes too.")
  private int bulkRate = 0;

  @Option(names = "--seed")
  private long seed = 1;

  private final List<ShardIndex> shards = new ArrayList<>();
  private final ArrayDeque<SortedMap<Integer, IndexView>> views = new ArrayDeque<>();

  @Override
  public Integer call() throws IOException {
    if (items < 1 || shardCount < 1 || rate < ROUNDS_PER_SECOND || seconds < 1) {
      throw new InvalidInputException(
          "--items, --shards and --seconds must be at least 1, and --rate " + ROUNDS_PER_SECOND);
    }
    Configuration configuration = Configuration.parse(Quillmarket.yaml());
    Path own = Files.createTempDirectory(Files.createDirectories(dir), "bench-index");
    Path recording = own.resolve("generations");
    Path data = own.resolve("index");
    try (ShardIndexes node = new ShardIndexes(data, Runtime.getRuntime().maxMemory());
        DataInputStream in = record(recording, configuration)) {
      liveHeapBytes();
      open(node, configuration);
      load(in, configuration);
      traffic(in, configuration);
      System.out.printf(
          "heap %d MB, disk %d MB%n", liveHeapBytes() / 1_000_000, size(data) / 1_000_000);
      System.out.println("bytes an item in columns and tables: " + node.heldBytes() / items);
      close();
      System.out.println("bytes an item on the disk when closed: " + sizesByPart(data));
      long start = System.nanoTime();
      open(node, configuration);
      System.out.printf("reopen %.2f s%n", (System.nanoTime() - start) / 1e9);
      close();
    } finally {
      IOUtils.rm(own);
    }
    return 0;
  }

  private DataInputStream record(Path file, Configuration configuration) throws IOException {
    Catalogue catalogue = new Catalogue(seed, Content.of(mix, false));
    try (Recording recording = new Recording(file, configuration, catalogue, shardCount)) {
      for (int from = 0; from < items; from += ITEMS_PER_LOAD_ROUND) {
        recording.addLoad(from, Math.min(items, from + ITEMS_PER_LOAD_ROUND));
      }
      ChangeStream stream = new ChangeStream(seed, items, mix);
      for (int round = 0; round < seconds * ROUNDS_PER_SECOND; round++) {
        recording.addScores(bulkRowsBefore(round), bulkRowsBefore(round + 1), items);
        recording.addChanges(stream, changesBefore(round), changesBefore(round + 1));
      }
    }
    return new DataInputStream(new BufferedInputStream(Files.newInputStream(file)));
  }

  private long changesBefore(int round) {
    return (long) round * rate / ROUNDS_PER_SECOND;
  }

  private long bulkRowsBefore(int round) {
    return (long) round * bulkRate / ROUNDS_PER_SECOND;
  }

  private void load(DataInputStream in, Configuration configuration) throws IOException {
    CpuUse before = CpuUse.now();
    long start = System.nanoTime();
    for (int from = 0; from < items; from += ITEMS_PER_LOAD_ROUND) {
      applyRound(in, configuration);
    }
    System.out.printf(
        "load %.0f items/s, each %s%n",
        items * 1e9 / (System.nanoTime() - start), CpuUse.now().each(before, items));
  }

  private void traffic(DataInputStream in, Configuration configuration) throws IOException {
    int rounds = seconds * ROUNDS_PER_SECOND;
    int warmUp = rounds / 3;
    TimedQueries queries = new TimedQueries(configuration, seed);
    Histogram roundNanos = new Histogram(2);
    CpuUse before = CpuUse.now();
    long due = System.nanoTime();
    for (int round = 0; round < rounds; round++) {
      if (round == warmUp) {
        queries.forgetTimes();
        roundNanos.reset();
        before = CpuUse.now();
      }
      due += ROUND.toNanos();
      LockSupport.parkNanos(due - System.nanoTime());
      long start = System.nanoTime();
      applyRound(in, configuration);
      roundNanos.recordValue(System.nanoTime() - start);
      for (int left = (queryRate + round % ROUNDS_PER_SECOND) / ROUNDS_PER_SECOND;
          left > 0;
          left--) {
        // The cut is always a little behind the newest view.
        queries.runNext(List.copyOf(views).get(Math.max(0, views.size() - 2)));
      }
    }
    long changes = changesBefore(rounds) - changesBefore(warmUp) + bulkRowsBefore(rounds - warmUp);
    System.out.printf(
        "change %s%nround p50 %.1f ms, p99 %.1f ms, max %.1f ms; ended %.1f s late%nquery %s%n",
        CpuUse.now().less(queries.totalNanos()).each(before, changes),
        roundNanos.getValueAtPercentile(50) / 1e6,
        roundNanos.getValueAtPercentile(99) / 1e6,
        roundNanos.getMaxValue() / 1e6,
        (System.nanoTime() - due) / 1e9,
        queries);
  }

  private void applyRound(DataInputStream in, Configuration configuration) throws IOException {
    SortedMap<Integer, IndexView> opened = new TreeMap<>();
    for (ShardIndex shard : shards) {
      Generation generation = Generation.readFrom(in);
      shard.apply(configuration, generation.records(), generation.reached());
      opened.put(opened.size(), shard.openView());
    }
    views.add(opened);
    releaseViewsPast(VIEW_LIFE.dividedBy(ROUND));
  }

  private void releaseViewsPast(long kept) {
    while (views.size() > kept) {
      views.remove().values().forEach(IndexView::release);
    }
  }

  private void open(ShardIndexes node, Configuration configuration) {
    for (int shard = 0; shard < shardCount; shard++) {
      shards.add(node.open(shard, configuration));
    }
  }

  private void close() {
    releaseViewsPast(0);
    shards.forEach(ShardIndex::close);
    shards.clear();
  }

  private static long liveHeapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private SortedMap<String, Long> sizesByPart(Path data) {
    SortedMap<String, Long> sizes = new TreeMap<>();
    for (java.io.File shard : requireNonNull(data.toFile().listFiles())) {
      for (java.io.File part : requireNonNull(shard.listFiles())) {
        sizes.merge(part.getName().replaceAll("-.*", ""), size(part.toPath()), Long::sum);
      }
    }
    sizes.replaceAll((_, bytes) -> bytes / items);
    return sizes;
  }

  private static long size(Path folder) {
    return com.google.common.collect.Streams.stream(
            com.google.common.io.Files.fileTraverser().breadthFirst(folder.toFile()))
        .mapToLong(java.io.File::length)
        .sum();
  }
}
