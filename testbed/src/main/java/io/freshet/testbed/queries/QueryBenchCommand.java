package io.freshet.testbed.queries;

import io.freshet.cli.Subcommand;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Names;
import io.freshet.search.query.wire.QueryReply;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.workload.Search;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "bench-queries",
    header = "Times each kind of query on one thread while the index changes, or through HTTP.",
    description = "Example: freshet bench-queries --dir timing --items 500000")
public final class QueryBenchCommand implements Subcommand {
  /** A replica on a busy fleet opens 25 views a second. */
  private static final Duration VIEW_LIFE = Duration.ofMillis(40);

  private static final Duration TURN = Duration.ofSeconds(1);

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private static final int RECALL_SEARCHES = 200;

  /** Runs one query, and says how many microseconds it took. */
  private interface Timed {
    long run(ObjectNode body) throws IOException;
  }

  private static final class Subject {
    @Option(names = "--dir", description = "Where the index is built, and kept for the next run.")
    Path folder = Path.of("");

    @Option(
        names = "--url",
        description =
            "Times whole requests to this node instead, after 'bench --load-only' with the same seed and items.")
    @Nullable String url;
  }

  @ArgGroup(multiplicity = "1")
  private Subject subject = new Subject();

  @Option(names = "--items", description = "Default: ${DEFAULT-VALUE}.")
  private int items = 500_000;

  @Option(names = "--shards", description = "Default: ${DEFAULT-VALUE}.")
  private int shards = 3;

  @Option(
      names = "--load",
      description =
          "FULL; DENSE, with a twentieth of the changes; NOISE, the same with vectors that have no topics; or QUICK, the same with no vectors. Default: ${DEFAULT-VALUE}.")
  private ChangingIndexes.Load load = ChangingIndexes.Load.FULL;

  @Option(names = "--seed", description = "Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Option(
      names = "--seconds",
      description = "For each kind, and as long again to warm up. Default: ${DEFAULT-VALUE}.")
  private double seconds = 2;

  @Option(names = "--only", split = ",", description = "The kinds to time. Default: all.")
  private List<String> only = new ArrayList<>();

  @Option(
      names = "--changes",
      description = "Live changes for each view. Default: ${DEFAULT-VALUE}.")
  private int changes = 100;

  @Option(names = "--bulk-rows", description = "New quality scores for each view. Default: none.")
  private int bulkRows;

  @Option(
      names = "--nodes",
      description =
          "Times one of so many nodes that share a search: it ranks its few hits, and neither parses nor fetches. Default: 1.")
  private int nodes = 1;

  @Option(names = "--rate", description = "Searches a second. Default: as many as it can.")
  private int rate;

  @Option(
      names = "--packages",
      description =
          "Takes the text and the words from what 'apt-cache dumpavail' wrote to this file.")
  private @Nullable Path packages;

  private @Nullable PackageList text;

  @Override
  public Integer call() throws IOException {
    text = packages == null ? null : PackageList.read(packages);
    QueryKinds draws = new QueryKinds(seed, items, text);
    Map<String, Supplier<ObjectNode>> kinds = draws.byName();
    for (String name : only) {
      if (!kinds.containsKey(name)) {
        throw new InvalidInputException(Names.unknown("kind", name, kinds.keySet()));
      }
    }
    kinds.keySet().removeIf(name -> !only.isEmpty() && !only.contains(name));
    if (subject.url != null) {
      timeRequests(kinds, subject.url);
    } else {
      timeIndexes(kinds, draws);
    }
    return 0;
  }

  private void timeRequests(Map<String, Supplier<ObjectNode>> kinds, String url)
      throws IOException {
    try (Http http = new Http(List.of(url), Duration.ofMinutes(1))) {
      http.get(0, "/v1/cut").require("reach the node");
      print(
          "Microseconds",
          kinds,
          () -> {},
          body -> {
            long start = System.nanoTime();
            Http.Reply reply = http.post(0, "/v1/search", body);
            if (!reply.isOk()) {
              reply.require("search");
            }
            return (System.nanoTime() - start) / 1000;
          });
    }
  }

  private void timeIndexes(Map<String, Supplier<ObjectNode>> kinds, QueryKinds draws)
      throws IOException {
    LocalSearches node = new LocalSearches(ChangingIndexes.CONFIGURATION);
    try (ChangingIndexes indexes =
        new ChangingIndexes(subject.folder, seed, items, shards, load, text)) {
      print(
          "CPU microseconds",
          kinds,
          () -> {
            if (bulkRows > 0) {
              indexes.loadQuality(bulkRows);
            }
            indexes.change(changes);
          },
          body -> {
            var call = nodes == 1 ? null : node.callFor(body, 1.0 / nodes, indexes.views());
            long start = THREADS.getCurrentThreadCpuTime();
            if (call == null) {
              node.run(body, indexes.views());
            } else {
              node.answer(call, indexes.views());
            }
            return (THREADS.getCurrentThreadCpuTime() - start) / 1000;
          });
      System.out.printf(
          "The writer's CPU for a generation: %d microseconds%n", indexes.meanMicros());
      if (kinds.containsKey("vector")) {
        List<Search> searches =
            Stream.generate(draws::vectorSearch).limit(RECALL_SEARCHES).toList();
        List<VectorRecall.Ranked> hits = new ArrayList<>();
        for (Search search : searches) {
          var call =
              node.callFor(
                  search.toJson().put("limit", VectorRecall.DEPTH), 1.0 / nodes, indexes.views());
          QueryReply.Builder reply = node.answer(call, indexes.views());
          hits.add(
              new VectorRecall.Ranked(
                  reply.getNeighboursList(),
                  call.getDepth(),
                  reply.hasLeastCosine() ? reply.getLeastCosine() : -1));
        }
        System.out.printf(
            "Vector recall@%d: %.3f%n",
            VectorRecall.DEPTH, new VectorRecall(searches, indexes.views().values()).of(hits));
      }
    }
  }

  /** The first query of a kind meets cold code and caches. It is not in the other columns. */
  private void print(
      String unit, Map<String, Supplier<ObjectNode>> kinds, Runnable newView, Timed query)
      throws IOException {
    Map<String, Long> first = new HashMap<>();
    for (Map.Entry<String, Supplier<ObjectNode>> kind : kinds.entrySet()) {
      first.put(kind.getKey(), query.run(kind.getValue().get()));
    }
    takeTurns(kinds, newView, query);
    System.out.printf(
        "%-20s %8s %8s %8s %8s %8s %8s%n", unit, "mean", "p50", "p99", "p99.9", "first", "queries");
    for (Map.Entry<String, Histogram> kind : takeTurns(kinds, newView, query).entrySet()) {
      Histogram micros = kind.getValue();
      System.out.printf(
          "%-20s %8.0f %8d %8d %8d %8d %8d%n",
          kind.getKey(),
          micros.getMean(),
          micros.getValueAtPercentile(50),
          micros.getValueAtPercentile(99),
          micros.getValueAtPercentile(99.9),
          first.get(kind.getKey()),
          micros.getTotalCount());
    }
  }

  /** Each kind has many short turns, so that all meet the same changes of the machine's speed. */
  private Map<String, Histogram> takeTurns(
      Map<String, Supplier<ObjectNode>> kinds, Runnable newView, Timed query) throws IOException {
    Map<String, Histogram> micros = new LinkedHashMap<>();
    for (long left = (long) (seconds * 1e9); left > 0; left -= TURN.toNanos()) {
      for (Map.Entry<String, Supplier<ObjectNode>> kind : kinds.entrySet()) {
        micros
            .computeIfAbsent(kind.getKey(), _ -> new Histogram(3))
            .add(time(kind.getValue(), Math.min(left, TURN.toNanos()), newView, query));
      }
    }
    return micros;
  }

  private Histogram time(Supplier<ObjectNode> kind, long nanos, Runnable newView, Timed query)
      throws IOException {
    Histogram micros = new Histogram(3);
    for (long end = System.nanoTime() + nanos; System.nanoTime() < end; ) {
      newView.run();
      long stale = System.nanoTime() + VIEW_LIFE.toNanos();
      long due = Math.ceilDiv(rate * VIEW_LIFE.toMillis(), 1000);
      for (int done = 0; rate > 0 ? done < due : System.nanoTime() < stale; done++) {
        micros.recordValue(query.run(kind.get()));
      }
      LockSupport.parkNanos(stale - System.nanoTime());
    }
    return micros;
  }
}
