package io.freshet.testbed.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.cli.Subcommand;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.cluster.LocalClusterBuilder;
import io.freshet.model.InvalidInputException;
import io.freshet.testbed.load.FreshetTarget;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Tasks;
import io.freshet.testbed.sources.ConnectorTimer;
import io.freshet.testbed.sources.RealSources;
import io.freshet.testbed.sources.ScoreFiles;
import io.freshet.testbed.sources.SourceProbes;
import io.freshet.testbed.sources.SourceTraffic;
import io.freshet.testbed.workload.Catalogue;
import io.freshet.testbed.workload.QueryStream;
import io.freshet.testbed.workload.Search;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Pattern;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code freshet bench-sources}. */
@Command(
    name = "bench-sources",
    header = "Times the way from real PostgreSQL and Kafka servers to search, or each connector.",
    description = "Example: freshet bench-sources --rate 4444 --seconds 60")
@SuppressWarnings("NullAway.Init") // picocli sets the fields
public final class SourceBenchCommand implements Subcommand {
  private static final int PROBES_A_SECOND = 10;
  private static final int OPEN_SEARCHES = 1000;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  @Spec private CommandSpec spec;

  @Option(
      names = "--connectors",
      paramLabel = "CHANGES",
      description = "Times each connector on a backlog of this size, each with a new cluster.")
  private @Nullable Integer backlog;

  @Option(
      names = "--only",
      paramLabel = "REGEX",
      description = "With --connectors, times only those whose lines have this, such as Debezium.")
  private Pattern only = Pattern.compile("");

  @Option(names = "--items", description = "Items to load (default: ${DEFAULT-VALUE}).")
  private int items = 20_000;

  @Option(names = "--rate", description = "Live changes a second (default: ${DEFAULT-VALUE}).")
  private int rate = 4444;

  @Option(names = "--queries", description = "Searches a second (default: ${DEFAULT-VALUE}).")
  private int searches = 0;

  @Option(names = "--warm-up", description = "Seconds before timing (default: ${DEFAULT-VALUE}).")
  private int warmUp = 30;

  @Option(names = "--seconds", description = "How long to time (default: ${DEFAULT-VALUE}).")
  private int seconds = 60;

  @Option(names = "--seed", description = "The workload's seed (default: ${DEFAULT-VALUE}).")
  private long seed = 1;

  @Option(
      names = "--sources-host",
      description =
          "With --url, this machine's host at which the nodes reach its servers. Kafka and the"
              + " services ask for no login there (default: ${DEFAULT-VALUE}).")
  private String host = "127.0.0.1";

  @Mixin private LocalOptions local;
  @Mixin private ClusterOptions remote;

  @Override
  public Integer call() throws IOException {
    if (items < 1
        || rate < 1
        || seconds < 1
        || warmUp < 0
        || searches < 0
        || (backlog != null && backlog < 10_000)) {
      throw new InvalidInputException(
          "--items, --rate and --seconds must be above 0, and --connectors at least 10000");
    }
    if (remote.isRemote() && backlog != null) {
      throw new InvalidInputException("--connectors starts its own clusters, and takes no --url");
    }
    PrintWriter out = spec.commandLine().getOut();
    if (backlog != null) {
      timeConnectors(new ConnectorTimer(new Catalogue(seed), backlog), out);
    } else {
      timeFreshness(out);
    }
    return 0;
  }

  private void timeConnectors(ConnectorTimer timer, PrintWriter out) throws IOException {
    for (ConnectorTimer.Backlog each : ConnectorTimer.Backlog.values()) {
      if (only.matcher(each.label).find()) {
        try (Scratch scratch = local.scratch()) {
          ConnectorTimer.Rate timed = timer.time(each, local.builder(scratch, out::println));
          out.printf(
              "%s: %,d rows a second staged (%,d once warm), %,d searchable, %.1f us of CPU each%n",
              each.label, timed.staged(), timed.warm(), timed.searchable(), timed.cpuMicros());
        }
      }
    }
  }

  private void timeFreshness(PrintWriter out) throws IOException {
    try (Scratch scratch = local.scratch()) {
      // Before the servers start, which then keep off the nodes' cores.
      LocalClusterBuilder nodes = remote.isRemote() ? null : local.builder(scratch, out::println);
      try (RealSources sources = new RealSources(new Catalogue(seed), host);
          LocalCluster cluster = nodes == null ? null : nodes.yaml(sources.yaml()).start();
          Http http =
              cluster == null ? remote.connect(TIMEOUT) : new Http(cluster.urls(), TIMEOUT)) {
        if (cluster == null) {
          http.call(0, "PUT", "/v1/config", sources.yaml().getBytes(UTF_8))
              .require("apply the configuration");
        }
        List<String> flags =
            cluster == null ? remote.asFlags() : List.of("--url=" + cluster.url(0));
        probe(sources, http, new ScoreFiles(sources.catalogue(), scratch.path(), flags), out);
      }
    }
  }

  private void probe(RealSources sources, Http http, ScoreFiles files, PrintWriter out) {
    SourceTraffic traffic = new SourceTraffic(sources, http, items);
    SourceProbes probes = new SourceProbes(sources, http, PROBES_A_SECOND);
    traffic.loadScoresWith(files);
    traffic.load();
    traffic.awaitEqual(PATIENCE);
    out.printf("%,d items are searchable%n", items);
    AtomicBoolean stop = new AtomicBoolean();
    try (Tasks tasks = new Tasks()) {
      tasks.start(() -> {
        long began = System.nanoTime();
        long written = traffic.run(rate, stop::get);
        out.printf(
            "%,.0f changes a second were written%n", written * 1e9 / (System.nanoTime() - began));
      });
      tasks.start(() -> search(new FreshetTarget(http, sources.catalogue(), true), stop, out));
      try {
        probes.run(Duration.ofSeconds(warmUp));
        files.micros().reset();
        SourceProbes.Times times = probes.run(Duration.ofSeconds(seconds));
        print("UPDATE in PostgreSQL", times.updates(), out);
        print("takedown through Kafka", times.takedowns(), out);
        print("import of a file", files.micros().copy(), out);
      } finally {
        stop.set(true);
      }
    }
    traffic.awaitEqual(PATIENCE);
    out.println("the index equals the sources");
  }

  /** The searches only load the cluster. {@code bench} times them, and checks their answers. */
  private void search(FreshetTarget cluster, AtomicBoolean stop, PrintWriter out) {
    if (searches == 0) {
      return;
    }
    QueryStream queries = new QueryStream(seed);
    LongAdder answered = new LongAdder();
    long began = System.nanoTime();
    try (Tasks open = new Tasks(OPEN_SEARCHES)) {
      for (long number = 0; !stop.get(); number++) {
        Tasks.sleepUntil(began + number * 1_000_000_000 / searches);
        Search search = queries.at(number);
        open.start(
            () -> answered.add(cluster.search(cluster.http().pick(), search).isOk() ? 1 : 0));
      }
    }
    out.printf(
        "%,.0f searches a second were answered%n",
        answered.sum() * 1e9 / (System.nanoTime() - began));
  }

  private static void print(String what, Histogram micros, PrintWriter out) {
    out.printf(
        "%-24s %,d probes, searchable after p50 %,d ms, p99 %,d ms, max %,d ms%n",
        what,
        micros.getTotalCount(),
        micros.getValueAtPercentile(50) / 1000,
        micros.getValueAtPercentile(99) / 1000,
        micros.getMaxValue() / 1000);
  }
}
