package io.freshet.testbed.simulate;

import static java.util.Objects.requireNonNull;

import io.freshet.cli.Subcommand;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Names;
import io.freshet.runtime.Defence;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code freshet simulate}. */
@Command(
    name = "simulate",
    header = "Runs a simulated cluster under faults, and checks every promise.",
    description = "Example: freshet simulate --nodes 5 --seed 7")
public final class SimulateCommand implements Subcommand {
  private static final int MAX_NODES = 2000;

  @Spec private @Nullable CommandSpec spec;

  @Option(names = "--nodes", paramLabel = "N", description = "How many nodes (default: 5).")
  private int nodes = 5;

  @Option(names = "--seed", paramLabel = "S", description = "Decides the whole run (default: 1).")
  private long seed = 1;

  @Option(
      names = "--seeds",
      paramLabel = "COUNT",
      description = "Runs this many seeds from S on, on all cores.")
  private int seeds = 1;

  @Option(
      names = "--scenario",
      paramLabel = "NAME",
      description =
          "random (default), old-disk, snapshot, one-down, power-cut, flood, overload, uneven, busy-hosts, cold-hosts, fleet, rebuild, quiet-switch, removal, chains, split, grow, regroup or recovery.")
  private String scenario = "random";

  @Option(
      names = "--without",
      paramLabel = "DEFENCE",
      description =
          "Takes a safeguard away, to see a check fail: fsync-before-ack, disk-check, fetch-fence, exact-cut, permanent-tombstones, bulk-precedence, bulk-pacing or recovery-fence.")
  private List<String> without = new ArrayList<>();

  @Option(
      names = "--collections",
      description =
          "Adds a second collection with the same traffic and checks, and a third that is made and dropped. With an even seed the faults aim at the second.")
  private boolean collections;

  @Option(
      names = "--verbose",
      description =
          "Prints the nodes' logs, with simulated times. Given twice, also every message.")
  private boolean[] verbose = {};

  @Override
  public Integer call() {
    configureLogs();
    // A shard then decides each plain put by all the rules too.
    getClass().getClassLoader().setPackageAssertionStatus("io.freshet.staging.shard", true);
    Scenario chosen = named("scenario", scenario, EnumSet.allOf(Scenario.class));
    if (nodes < chosen.minimumNodes() || nodes > MAX_NODES) {
      throw new InvalidInputException(
          "--nodes must be from %d to %d, not %d"
              .formatted(chosen.minimumNodes(), MAX_NODES, nodes));
    }
    if (collections && !Scenario.WITH_COLLECTIONS.contains(chosen)) {
      throw new InvalidInputException(
          "--collections goes with the scenarios "
              + Scenario.WITH_COLLECTIONS.stream().map(Trial::label).toList());
    }
    if (seeds < 1) {
      throw new InvalidInputException("--seeds must be at least 1, not " + seeds);
    }
    // Lookups call real servers, so they are not simulated.
    Set<Defence> simulated = EnumSet.complementOf(EnumSet.of(Defence.LOOKUP_FENCE));
    Set<Defence> removed =
        without.stream().map(name -> named("defence", name, simulated)).collect(Collectors.toSet());
    PrintWriter out = requireNonNull(spec).commandLine().getOut();
    return seeds == 1
        ? runOne(new Trial(chosen, nodes, seed, removed, collections), out)
        : runMany(i -> new Trial(chosen, nodes, seed + i, removed, collections), out);
  }

  /** The thread's name carries the simulated time and the node, in place of the real time. */
  private void configureLogs() {
    Map.of(
            "showDateTime",
            "false",
            "showThreadName",
            "true",
            "log.io.microraft",
            "off",
            "log.io.freshet",
            verbose.length > 0 ? "info" : "off",
            "log." + Referee.class.getName(),
            verbose.length > 1 ? "trace" : "off")
        .forEach((key, value) -> System.setProperty("org.slf4j.simpleLogger." + key, value));
  }

  private int runOne(Trial trial, PrintWriter out) {
    Simulation simulation = new Simulation(trial, out::println);
    if (verbose.length > 0) {
      simulation.world.labelLogs();
    }
    Report report = simulation.run();
    out.printf(
        "%d writes and %d reads in %d simulated seconds, %d steps; digest %s%n",
        report.writes(),
        report.reads(),
        report.simulated().toSeconds(),
        report.steps(),
        report.digest());
    Violation violation = report.violation();
    if (violation == null) {
      out.println("Every promise held.");
      return 0;
    }
    if (violation.getCause() != null) {
      violation.getCause().printStackTrace(out);
    }
    out.println(describe(trial, violation));
    return 1;
  }

  private int runMany(IntFunction<Trial> trials, PrintWriter out) {
    AtomicLong writes = new AtomicLong();
    AtomicLong reads = new AtomicLong();
    AtomicInteger failures = new AtomicInteger();
    AtomicInteger next = new AtomicInteger();
    IntStream.range(0, seeds)
        .parallel()
        .forEach(_ -> {
          Report report = trials.apply(next.getAndIncrement()).run();
          writes.addAndGet(report.writes());
          reads.addAndGet(report.reads());
          Violation violation = report.violation();
          if (violation != null) {
            failures.incrementAndGet();
            out.println(describe(report.trial(), violation));
          }
        });
    out.printf(
        "%d of %d seeds kept every promise, over %s writes and %s reads.%n",
        seeds - failures.get(), seeds, writes, reads);
    return failures.get() == 0 ? 0 : 1;
  }

  private static String describe(Trial trial, Violation violation) {
    return "FAILED " + violation.getMessage() + "\n  replay: " + trial.replayCommand();
  }

  private static <E extends Enum<E>> E named(String kind, String name, Set<E> choices) {
    return choices.stream()
        .filter(choice -> Trial.label(choice).equals(name))
        .findFirst()
        .orElseThrow(() ->
            new InvalidInputException(
                Names.unknown(kind, name, choices.stream().map(Trial::label).toList())));
  }
}
