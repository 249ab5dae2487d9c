package io.freshet.testbed.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import io.freshet.cli.CommandException;
import io.freshet.cli.Subcommand;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.cluster.LocalClusterBuilder;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Names;
import io.freshet.testbed.load.Driver;
import io.freshet.testbed.load.Findings.Check;
import io.freshet.testbed.load.FreshetTarget;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Measurement;
import io.freshet.testbed.load.ModerationSource;
import io.freshet.testbed.load.Phase;
import io.freshet.testbed.load.Plan;
import io.freshet.testbed.load.Recall;
import io.freshet.testbed.load.Rehearsal;
import io.freshet.testbed.load.Tasks;
import io.freshet.testbed.load.Window;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** {@code freshet bench}. */
@Command(
    name = "bench",
    header = "Runs the Quillmarket workload, times it and checks every answer.",
    description = "Example: freshet bench --items 100000 --rate 4444 --bulk --seconds 30",
    subcommands = {CompareCommand.class, MergeCommand.class})
@SuppressWarnings("NullAway.Init") // picocli sets the fields
public final class BenchCommand implements Subcommand {
  /** Connections are opened this long before a common start, since idle ones are closed. */
  private static final Duration TIME_TO_CONNECT = Duration.ofSeconds(3);

  @Spec private CommandSpec spec;
  @Mixin private LoadOptions load;

  @Option(
      names = "--no-lookups",
      description = "Sends moderation with its values, and not as events to look up.")
  private boolean noLookups;

  @Option(
      names = "--scenario",
      description =
          "Stages a failure: lagging-replica, hot-items, bulk-flood, all-at-once, drain, grow, rolling-restart,"
              + " one-ban, ban-beside-busy-parents, ban or reindex. The last two also come as NAME-with-crash.")
  private @Nullable String scenarioName;

  @Option(
      names = "--scale",
      description = "The scenario's size, where 1 is full size (the default).")
  private double scale = 1;

  @Option(
      names = "--no-defence",
      description = "Takes away what beats the scenario, so that a check must fail.")
  private boolean noDefence;

  @Option(
      names = "--verify",
      paramLabel = "ITEMS",
      description = "How many items' final state is checked (default: all).")
  private int verify = Integer.MAX_VALUE;

  @Option(
      names = "--recall",
      paramLabel = "SEARCHES",
      description = "At the end, measures vector recall@20 on so many searches (default: none).")
  private int recall;

  @Option(
      names = "--rehearsal",
      paramLabel = "SECONDS",
      description = "First warms this process up, without the cluster (default: ${DEFAULT-VALUE}).")
  private int rehearsal = 10;

  @Option(
      names = "--patience",
      paramLabel = "SECONDS",
      description =
          "How long a write may stay unsearchable before a check fails (default: ${DEFAULT-VALUE}).")
  private int patience = 60;

  @Option(
      names = "--timeout",
      paramLabel = "MS",
      description = "How long one attempt of a request may take (default: ${DEFAULT-VALUE}).")
  private int timeout = 10_000;

  @Option(
      names = "--json",
      description = "Prints one JSON object, and sends the tables to standard error.")
  private boolean json;

  @Option(
      names = "--out",
      description = "Writes the result to a file, with histograms and a timeline.")
  private @Nullable Path outFile;

  @Mixin private LocalOptions local;
  @Mixin private RemoteOptions remote;

  @Override
  public Integer call() throws IOException {
    Plan plan = load.plan();
    List<Phase> phases = remote.loadOnly ? List.of() : load.phases();
    Scenario scenario = scenarioName == null ? null : scenario(scenarioName);
    refuseContradictions(scenario);
    Report report;
    try (Closer running = Closer.create()) {
      Scratch scratch = local.scratch();
      running.register(scratch::close);
      if (!phases.isEmpty()) {
        rehearse(scratch);
      }
      report = run(connect(plan, scenario, scratch, running), phases, scenario);
    }
    report.printChecks(tables());
    if (outFile != null) {
      Files.writeString(outFile, report.toJson(true) + "\n");
    }
    if (json) {
      spec.commandLine().getOut().println(report.toJson(false));
    }
    return report.passed() ? 0 : 1;
  }

  private void refuseContradictions(@Nullable Scenario scenario) {
    refuseIf(
        verify < 1 || timeout < 1 || !(scale > 0),
        "--verify, --timeout and --scale must be above 0");
    refuseIf(
        !(load.bulkRate > 0) || load.bulkRows < 1, "--bulk-rate and --bulk-rows must be above 0");
    refuseIf(
        recall < 0 || (recall > 0 && load.noVectors), "--recall takes a count, and needs vectors");
    refuseIf(
        remote.awaitReady && (remote.resume == null || remote.configure),
        "--await-ready needs --resume, and no --configure");
    refuseIf(
        noDefence && (scenario == null || scenario.defence() == null),
        "--no-defence needs a --scenario that has one");
    refuseIf(
        noDefence && (remote.isRemote() || local.release != null),
        "--no-defence needs nodes that this build starts");
    refuseIf(
        scenario != null && load.hasBulk(),
        "a --scenario brings its own bulk load, so leave out --bulk");
    refuseIf(
        !remote.isRemote() && (load.parts > 1 || remote.resume != null || remote.loadOnly),
        "--parts, --resume and --load-only need a --url");
    refuseIf(
        remote.lookupAddress != null && (load.parts > 1 || !remote.configure),
        "--lookup-address needs --configure, and a single load machine");
  }

  private static void refuseIf(boolean contradiction, String message) {
    if (contradiction) {
      throw new InvalidInputException(message);
    }
  }

  private static Scenario scenario(String name) {
    Map<String, Scenario> all = new TreeMap<>();
    ServiceLoader.load(Scenario.class).forEach(each -> all.put(each.name(), each));
    Scenario scenario = all.get(name);
    if (scenario == null) {
      throw new InvalidInputException(Names.unknown("scenario", name, all.keySet()));
    }
    return scenario;
  }

  private void rehearse(Scratch scratch) {
    if (rehearsal > 0) {
      progress("rehearsing for " + rehearsal + " s, without the cluster");
      Rehearsal.run(
          Duration.ofSeconds(rehearsal),
          remote.usesTls() ? scratch.path().resolve("rehearsal") : null);
    }
  }

  private Scenario.Stage connect(
      Plan plan, @Nullable Scenario scenario, Scratch scratch, Closer running) throws IOException {
    ModerationSource moderation = null;
    HostAndPort listener = remote.lookupListener();
    if (scenario != null) {
      running.register(scenario::close);
      if (listener != null) {
        scenario.listenOn(listener.getHost());
      }
      scenario.setUp(scale, Files.createDirectory(scratch.path().resolve("scenario")));
      moderation = scenario.moderation(plan.catalogue());
    }
    if (moderation == null && !noLookups && listener != null) {
      ModerationService service = new ModerationService(plan.catalogue(), listener);
      running.register(service::close);
      moderation = service;
    }
    String yaml =
        Configurations.quillmarket(
            !load.noVectors, moderation, scenario == null ? "" : scenario.extraGroups());
    Http http;
    LocalCluster cluster = null;
    if (remote.isRemote()) {
      http = remote.connect(Duration.ofMillis(timeout));
    } else {
      LocalClusterBuilder builder = local.builder(scratch, this::progress).yaml(yaml);
      if (scenario != null) {
        builder.nodeFlags(scenario.nodeFlags().toArray(String[]::new));
      }
      if (scenario != null && noDefence) {
        builder.mainClass(UndefendedNode.class, requireNonNull(scenario.defence()).name());
      }
      progress("starting " + local.nodes + " nodes in " + scratch.path());
      cluster = builder.start();
      running.register(cluster::close);
      http = new Http(cluster.urls(), Duration.ofMillis(timeout));
    }
    running.register(http::close);
    if (!remote.awaitReady) {
      http.get(Http.ANY, "/v1/node").require("reach the cluster");
    }
    if (remote.configure) {
      http.call(0, "PUT", "/v1/config", yaml.getBytes(UTF_8)).require("apply the configuration");
    }
    FreshetTarget target = new FreshetTarget(http, plan.catalogue(), !load.noVectors);
    return new Scenario.Stage(
        new Driver(plan, target, target::usage, moderation), yaml, cluster, 0);
  }

  private Report run(Scenario.Stage empty, List<Phase> phases, @Nullable Scenario scenario) {
    Driver driver = empty.driver();
    double rate = 0;
    ObjectNode about = JsonMapper.shared().valueToTree(driver.plan());
    about.put("lookups", driver.sendsEvents()).put("vectors", !load.noVectors);
    driver.setPatience(Duration.ofSeconds(patience));
    driver.timeDirectly(load.directEvery);
    if (remote.resume == null) {
      progress("loading %,d items with seed %d".formatted(load.items, load.seed));
      rate = driver.load(this::progress, !load.openLoad);
      Measurement.put(about, "loaded_items_per_second", rate);
      progress("loaded %,.0f items a second".formatted(rate));
    } else {
      driver.resume(Collections.min(remote.resume), Collections.max(remote.resume), load.mix);
    }
    List<Measurement> measured = new ArrayList<>();
    Recall recalled = null;
    try {
      if (!phases.isEmpty()) {
        prepare(new Scenario.Stage(driver, empty.yaml(), empty.cluster(), rate), scenario);
        phases.forEach(phase -> measure(driver, phase, scenario, measured));
        progress("checking the final state; the next change is " + driver.position());
        driver.verify(verify);
        recalled = recall > 0 ? driver.recall(recall) : null;
      }
    } catch (CommandException e) {
      driver.findings().fail(Check.RUN_IS_FINISHED, requireNonNull(e.getMessage()));
    }
    // After a load gave up, the changes between the two numbers are in doubt.
    String resume =
        LongStream.of(driver.acknowledged(), driver.position())
            .distinct()
            .mapToObj(Long::toString)
            .collect(Collectors.joining(","));
    progress("to go on from here, give --resume " + resume);
    about.put("next_change", driver.position()).put("resume", resume);
    return new Report(about, measured, driver.findings(), recalled);
  }

  private void prepare(Scenario.Stage stage, @Nullable Scenario scenario) {
    if (remote.awaitReady) {
      progress("waiting until every node is ready");
      RemoteOptions.awaitReady(stage.driver().target().http());
    }
    if (scenario != null) {
      scenario.prepare(stage);
    }
    stage.driver().prepareProbes();
    if (remote.startAt != null) {
      Tasks.sleep(Duration.between(Instant.now(), remote.startAt).minus(TIME_TO_CONNECT));
    }
    double first = load.queries.getFirst();
    double queries = first == Phase.FLAT_OUT ? 0 : first / load.parts;
    stage.driver().target().http().openConnections(queries);
    if (remote.startAt != null) {
      Duration wait = Duration.between(Instant.now(), remote.startAt);
      if (wait.isNegative()) {
        progress("starting " + -wait.toMillis() + " ms after --start-at");
      }
      Tasks.sleep(wait);
    }
  }

  /** Adds to {@code measured} even if the load gives up. */
  private void measure(
      Driver driver, Phase phase, @Nullable Scenario scenario, List<Measurement> measured) {
    progress(
        "warming up for %d s, then measuring for %d s"
            .formatted(load.warmUp, phase.length().toSeconds()));
    int earlier = measured.size();
    try {
      Measurement measurement =
          driver.run(
              phase,
              window -> {
                measured.add(window.measurement());
                runBeside(driver, window, scenario);
              });
      if (scenario != null) {
        scenario.judge(driver, measurement);
      }
    } finally {
      measured.stream().skip(earlier).forEach(each -> Report.print(each, tables()));
    }
  }

  private void runBeside(Driver driver, Window window, @Nullable Scenario scenario) {
    if (scenario != null) {
      scenario.run(driver, window);
    } else if (load.hasBulk()) {
      driver.bulkLoad(window, load.bulkRows, load.bulkConnections(), load.bulkRate);
    }
  }

  private PrintWriter tables() {
    return json ? spec.commandLine().getErr() : spec.commandLine().getOut();
  }

  private void progress(String step) {
    spec.commandLine().getErr().println("bench: " + step);
  }
}
