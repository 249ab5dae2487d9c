package io.freshet.testbed.queries;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import io.freshet.cli.Subcommand;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Names;
import io.freshet.search.IndexView;
import io.freshet.search.query.execute.Deadline;
import io.freshet.search.query.execute.NodeSearch;
import io.freshet.search.query.execute.RecordFetcher;
import io.freshet.search.query.execute.SegmentCache;
import io.freshet.search.query.request.RequestParser;
import io.freshet.search.query.request.SearchRequest;
import io.freshet.search.query.wire.QueryReply;
import io.freshet.search.query.wire.RankedItem;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "bench-queries",
    header = "Time each kind of query on one thread, while the index changes.",
    description = "Example: freshet bench-queries --dir timing --items 500000")
public final class QueryBenchCommand implements Subcommand {
  /** About what a node sees at peak: new views every 25 ms, each with hundreds of changes. */
  private static final Duration VIEW_LIFE = Duration.ofMillis(25);

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int CHANGES_PER_VIEW = 100;

  @Option(
      names = "--dir",
      required = true,
      description = "Where the index is built, and kept for the next run.")
  private Path folder = Path.of("");

  @Option(names = "--items", description = "Default: ${DEFAULT-VALUE}.")
  private int items = 500_000;

  @Option(names = "--shards", description = "Default: ${DEFAULT-VALUE}.")
  private int shards = 3;

  @Option(names = "--seed", description = "Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Option(
      names = "--seconds",
      description = "For each kind, and as long again to warm up. Default: ${DEFAULT-VALUE}.")
  private double seconds = 2;

  @Option(names = "--only", split = ",", description = "The kinds to time. Default: all.")
  private List<String> only = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    Map<String, Supplier<ObjectNode>> kinds = new QueryKinds(seed, items).byName();
    for (String name : only) {
      if (!kinds.containsKey(name)) {
        throw new InvalidInputException(Names.unknown("kind", name, kinds.keySet()));
      }
    }
    kinds.keySet().removeIf(name -> !only.isEmpty() && !only.contains(name));
    SegmentCache cache = new SegmentCache(Runtime.getRuntime().maxMemory());
    try (ChangingIndexes indexes = new ChangingIndexes(folder, seed, items, shards)) {
      for (Supplier<ObjectNode> kind : kinds.values()) {
        time(indexes, cache, kind);
      }
      System.out.printf(
          "%-20s %8s %8s %8s %8s%n", "CPU microseconds", "mean", "p50", "p99", "queries");
      for (Map.Entry<String, Supplier<ObjectNode>> kind : kinds.entrySet()) {
        Histogram micros = time(indexes, cache, kind.getValue());
        System.out.printf(
            "%-20s %8.0f %8d %8d %8d%n",
            kind.getKey(),
            micros.getMean(),
            micros.getValueAtPercentile(50),
            micros.getValueAtPercentile(99),
            micros.getTotalCount());
      }
    }
    return 0;
  }

  private Histogram time(ChangingIndexes indexes, SegmentCache cache, Supplier<ObjectNode> kind)
      throws IOException {
    Histogram micros = new Histogram(3);
    for (long end = System.nanoTime() + (long) (seconds * 1e9); System.nanoTime() < end; ) {
      indexes.change(CHANGES_PER_VIEW);
      for (long stale = System.nanoTime() + VIEW_LIFE.toNanos(); System.nanoTime() < stale; ) {
        ObjectNode body = kind.get();
        long start = THREADS.getCurrentThreadCpuTime();
        run(cache, body, indexes.views());
        micros.recordValue((THREADS.getCurrentThreadCpuTime() - start) / 1000);
      }
    }
    return micros;
  }

  private static void run(SegmentCache cache, JsonNode body, SortedMap<Integer, IndexView> views)
      throws IOException {
    SearchRequest request = RequestParser.parse(body, ChangingIndexes.CONFIGURATION);
    Deadline deadline = new Deadline(System::nanoTime, Duration.ofMinutes(1));
    QueryReply.Builder reply = QueryReply.newBuilder();
    new NodeSearch(request.search(), views, cache, deadline).answer(reply);
    RecordFetcher fetcher = new RecordFetcher(requireNonNull(request.fetch()), deadline);
    List<RankedItem> hits =
        request.search().hasVector() ? reply.getNeighboursList() : reply.getHitsList();
    for (RankedItem hit : hits.subList(0, Math.min(hits.size(), request.limit()))) {
      verify(fetcher.fetch(requireNonNull(views.get(hit.getShard())), hit.getId()).isPresent());
    }
  }
}
