package io.freshet.testbed.bench;

import io.freshet.cli.Subcommand;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.testbed.bench.Contest.Measure;
import io.freshet.testbed.load.Driver;
import io.freshet.testbed.load.FreshetTarget;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Measurement;
import io.freshet.testbed.load.Plan;
import io.freshet.testbed.peer.CondaPackage;
import io.freshet.testbed.peer.OpenSearchCluster;
import io.freshet.testbed.peer.OpenSearchTarget;
import io.freshet.testbed.peer.OpenSearchTarget.Replication;
import io.freshet.testbed.text.Corpus;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** {@code freshet bench compare}. */
@Command(
    name = "compare",
    header = "Runs Freshet and its peers in turn, on the same cores and workload.",
    description = "Example: freshet bench compare --quick --json")
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class CompareCommand implements Subcommand {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int VERIFIED_ITEMS = 20_000;

  /** OpenSearch is two sides, one for each kind of replication. */
  enum Side {
    FRESHET,
    DOCUMENT,
    SEGMENT;

    String label() {
      return this == FRESHET ? "freshet" : "opensearch_" + name().toLowerCase(Locale.ROOT);
    }
  }

  enum Peer {
    OPENSEARCH,
    SOLR
  }

  @Spec private CommandSpec spec;

  @Option(
      names = "--quick",
      description =
          "200,000 items, 12 seconds a figure, and only segment replication: about 11 minutes.")
  private boolean quick;

  @Option(
      names = "--json",
      description = "Prints one JSON object, and sends the table to standard error.")
  private boolean json;

  @Option(
      names = "--peer",
      split = ",",
      description =
          "opensearch, solr or both. By default Solr is left out with --quick, --side or --measure,"
              + " unless there is --text.")
  private Set<Peer> peers = EnumSet.noneOf(Peer.class);

  @Option(
      names = "--text",
      description =
          "The text of the contest with Solr. Each line is a name, a tab or ' - ', and a summary"
              + " (default: made-up words).")
  private @Nullable Path text;

  @Option(
      names = "--solr-home",
      description = "A conda environment with Solr (default: micromamba makes one).")
  private @Nullable Path solrHome;

  @Option(
      names = "--side",
      split = ",",
      description = "Only some of: freshet, and OpenSearch with document or segment replication.")
  private Set<Side> sides = EnumSet.noneOf(Side.class);

  @Option(
      names = "--measure",
      split = ",",
      description = "Only some of: changes, text, bulk, freshness, queries.")
  private Set<Measure> measures = EnumSet.allOf(Measure.class);

  @Option(names = "--items", description = "Items in the index (default: 500,000).")
  private @Nullable Integer items;

  @Option(names = "--seconds", description = "How long each figure is measured (default: 300).")
  private @Nullable Integer seconds;

  @Option(names = "--seed", description = "Chooses all data (default: a fresh one).")
  private long seed = LoadOptions.freshSeed();

  @Option(
      names = "--peer-home",
      description = "A conda environment with OpenSearch (default: micromamba makes one).")
  private @Nullable Path peerHome;

  @Mixin private LocalOptions local;

  private final Map<Side, Map<Measure, Double>> figures = new EnumMap<>(Side.class);
  private final ObjectNode result = JsonMapper.shared().createObjectNode();
  private boolean passed = true;

  @Override
  public Integer call() throws IOException {
    Plan plan =
        new Plan(
            seed, items != null ? items : quick ? 200_000 : 500_000, 0, 1, LoadOptions.CONNECTIONS);
    Duration length = Duration.ofSeconds(seconds != null ? seconds : quick ? 12 : 300);
    if (peers.isEmpty()) {
      boolean isWhole = !quick && sides.isEmpty() && measures.size() == Measure.values().length;
      peers = isWhole || text != null ? EnumSet.allOf(Peer.class) : EnumSet.of(Peer.OPENSEARCH);
    }
    result.put("seed", seed).put("items", plan.items()).put("seconds", length.toSeconds());
    result.put("nodes", local.nodes).putPOJO("cpus", local.cpus(this::progress));
    PrintWriter table = json ? spec.commandLine().getErr() : spec.commandLine().getOut();
    if (peers.contains(Peer.SOLR)) {
      Corpus corpus =
          text == null ? Corpus.madeUp(seed, plan.items()) : Corpus.read(text, seed, plan.items());
      new SolrContest(local, length, this::progress)
          .run(CondaPackage.SOLR.find(solrHome, this::progress), corpus, result, table);
    }
    if (peers.contains(Peer.OPENSEARCH)) {
      runSides(plan, length);
      summarize(table);
    }
    result.put("passed", passed);
    if (json) {
      spec.commandLine().getOut().println(result);
    }
    return passed ? 0 : 1;
  }

  private void runSides(Plan plan, Duration length) throws IOException {
    if (sides.isEmpty()) {
      sides = quick ? EnumSet.of(Side.FRESHET, Side.SEGMENT) : EnumSet.allOf(Side.class);
    }
    Path peer =
        sides.equals(Set.of(Side.FRESHET))
            ? null
            : CondaPackage.OPENSEARCH.find(peerHome, this::progress);
    if (sides.contains(Side.FRESHET)) {
      runFreshet(plan, length);
    }
    if (peer != null) {
      runPeer(peer, plan, length);
    }
  }

  private void runFreshet(Plan plan, Duration length) throws IOException {
    String copies = "" + Math.min(3, local.nodes);
    try (Scratch scratch = local.scratch();
        LocalCluster cluster =
            local
                .builder(scratch, this::progress)
                .yaml(Configurations.quillmarket(false, null, ""))
                .nodeFlags("--staging-copies", copies, "--search-copies", copies)
                .start();
        Http http = new Http(cluster.urls(), TIMEOUT)) {
      List<ProcessHandle> nodes = cluster.handles();
      Driver driver =
          new Driver(
              plan, new FreshetTarget(http, plan.catalogue(), false), () -> Cpus.used(nodes), null);
      contest(Side.FRESHET, driver, driver.load(), length);
    }
  }

  /** Both kinds of replication run on the same nodes, which spares the second their warm-up. */
  private void runPeer(Path home, Plan plan, Duration length) throws IOException {
    try (Scratch scratch = local.scratch();
        OpenSearchCluster cluster =
            new OpenSearchCluster(home, scratch.path(), local.nodes, local.cpus(this::progress));
        Http http = new Http(cluster.start(), TIMEOUT)) {
      OpenSearchTarget target = new OpenSearchTarget(http, plan.catalogue());
      for (Side side : EnumSet.range(Side.DOCUMENT, Side.SEGMENT)) {
        if (sides.contains(side)) {
          Driver driver = new Driver(plan, target, () -> Cpus.used(cluster.handles()), null);
          target.createIndex(side == Side.SEGMENT ? Replication.SEGMENT : Replication.DOCUMENT);
          double loaded = driver.load();
          target.finishLoading();
          contest(side, driver, loaded, length);
        }
      }
    }
  }

  private void contest(Side side, Driver driver, double loadedPerSecond, Duration length) {
    ObjectNode details = result.withObjectProperty("details").putObject(side.label());
    Measurement.put(details, "loaded_items_per_second", loadedPerSecond);
    progress("%s: loaded %,.0f items/s".formatted(side.label(), loadedPerSecond));
    driver.prepareProbes();
    Contest contest =
        new Contest(
            driver, side == Side.FRESHET, length, line -> progress(side.label() + ": " + line));
    contest.churn();
    Map<Measure, Double> taken = new EnumMap<>(Measure.class);
    for (Measure measure : EnumSet.copyOf(measures)) {
      if (measure == Measure.QUERIES && driver.target() instanceof OpenSearchTarget peer) {
        peer.tuneForReads();
      }
      Measurement phase = contest.take(measure);
      if (phase != null) {
        taken.put(measure, measure.of(phase));
        details.set(measure.name().toLowerCase(Locale.ROOT), phase.toJson());
      }
    }
    driver.verify(VERIFIED_ITEMS);
    details.set("checks", Report.toJson(driver.findings()));
    if (driver.failedChecks().isEmpty()) {
      figures.put(side, taken);
    } else {
      passed = false;
      progress(side.label() + " failed a check, and has no figures: " + details.get("checks"));
    }
  }

  /** For each measure, the peer gets the better figure of its two kinds of replication. */
  private void summarize(PrintWriter table) {
    ObjectNode headline = JsonMapper.shared().createObjectNode();
    table.printf(
        "%n%-26s %12s %12s %12s %9s%n", "", "Freshet", "OpenSearch", "OpenSearch", "times");
    table.printf("%-26s %12s %12s %12s %9s%n", "", "", "document", "segment", "better");
    for (Measure measure : EnumSet.copyOf(measures)) {
      double ours = figure(Side.FRESHET, measure);
      double document = figure(Side.DOCUMENT, measure);
      double segment = figure(Side.SEGMENT, measure);
      double theirs =
          Double.isNaN(document) || measure.advantage(segment, document) > 1 ? segment : document;
      double ratio = measure.advantage(ours, theirs);
      for (Side side : sides) {
        Measurement.put(
            result.withObjectProperty(side.label()), measure.figure, figure(side, measure));
      }
      Measurement.put(result.withObjectProperty("opensearch"), measure.figure, theirs);
      Measurement.put(headline, measure.ratio, ratio);
      table.println(
          "%-26s %,12.0f %,12.0f %,12.0f %9.2f"
              .formatted(measure.figure.replace('_', ' '), ours, document, segment, ratio)
              .replace("NaN", "  -"));
    }
    Measurement.put(headline, Measure.FRESHNESS.figure, figure(Side.FRESHET, Measure.FRESHNESS));
    result.setAll(headline);
  }

  private double figure(Side side, Measure measure) {
    return figures.getOrDefault(side, Map.of()).getOrDefault(measure, Double.NaN);
  }

  private void progress(String step) {
    spec.commandLine().getErr().println("bench: " + step);
  }
}
