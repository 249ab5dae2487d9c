package io.freshet.testbed.faults;

import com.google.common.collect.Sets;
import com.google.common.net.HostAndPort;
import io.freshet.cli.Subcommand;
import io.freshet.model.InvalidInputException;
import io.freshet.runtime.Defence;
import io.freshet.testbed.faults.clients.Access;
import io.freshet.testbed.faults.clients.Feature;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Workload;
import io.freshet.testbed.faults.outside.Outside;
import io.freshet.testbed.faults.strike.Clocks;
import io.freshet.testbed.faults.strike.Disks;
import io.freshet.testbed.faults.strike.Fault;
import io.freshet.testbed.faults.strike.LoopDisk;
import io.freshet.testbed.faults.strike.Nodes;
import io.freshet.testbed.load.Tasks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "faults",
    header = "Records what clients see while nodes fail under load, and checks each promise.",
    description = {
      "Example: freshet faults --fault kill-shard-leader --seed 7",
      "It exits with 0 if every promise held. A failed run keeps its logs and its history.",
      ""
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields
public final class FaultsCommand implements Subcommand {
  @Spec private CommandSpec spec;

  @Option(
      names = "--fault",
      split = ",",
      description = "Each gets a new cluster (default: all). One of: ${COMPLETION-CANDIDATES}.")
  private List<Fault> faults = new ArrayList<>();

  @Option(names = "--seed", description = "Chooses the changes and the victims, not the timing.")
  private long seed = 1;

  @Option(
      names = "--rate",
      description = "Live changes a second, and as many bulk rows (default: ${DEFAULT-VALUE}).")
  private int rate = 4444;

  @Option(
      names = "--items",
      description = "How many items carry the load (default: ${DEFAULT-VALUE}).")
  private int items = 8000;

  @Option(
      names = "--seconds",
      description = "How long a fault lasts; with --url, the load (default: ${DEFAULT-VALUE}).")
  private int seconds = 10;

  @Option(names = "--separate-roles", description = "Runs 11 specialised nodes in place of 3.")
  private boolean separateRoles;

  @Option(names = "--wide", description = "Runs 11 nodes, of which a search must ask four.")
  private boolean wide;

  @Option(
      names = "--collections",
      description =
          "Also loads, splits, backs up and checks a second collection with the same ids.")
  private boolean collections;

  @Option(names = "--tls", description = "Runs the nodes with credentials.")
  private boolean tls;

  @Option(
      names = "--without",
      paramLabel = "DEFENCE",
      description = "Plants a bug, by taking away one of: ${COMPLETION-CANDIDATES}.")
  private @Nullable Defence without;

  @Option(names = "--untimed", description = "Reports freshness, and does not judge it.")
  private boolean untimed;

  @Option(
      names = "--small-disk",
      paramLabel = "DIR",
      description = "A file system of 1 to 4 GiB that a fault may fill. Root needs none.")
  private @Nullable Path smallDisk;

  @Option(
      names = "--upgrade-from",
      paramLabel = "DIR",
      description = "The lib folder of an earlier release, on which the nodes of an upgrade start.")
  private @Nullable Path earlier;

  @Option(
      names = "--leave-out",
      split = ",",
      paramLabel = "FEATURE",
      description = "Any of: ${COMPLETION-CANDIDATES}.")
  private Set<Feature> leftOut = EnumSet.noneOf(Feature.class);

  @Option(
      names = "--workload",
      description = "One of: ${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
  private Workload workload = Workload.USUAL;

  @Option(names = "--dir", description = "Where the runs keep their files.")
  private Path dir = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--port", description = "The nodes' first port (default: free ones).")
  private int port;

  @Option(
      names = "--url",
      split = ",",
      description =
          "The gateways of a running test cluster, which you strike yourself. This applies a"
              + " configuration of its own. An admin key is read from FRESHET_API_KEY.")
  private List<String> urls = List.of();

  @Option(names = "--ca", description = "With --url: the authority's PEM file.")
  private @Nullable Path authority;

  @Option(
      names = "--lookup-address",
      paramLabel = "HOST:PORT",
      description = "With --url: where the nodes reach this program's stand-in services.")
  private String lookupAddress = "127.0.0.1";

  @Override
  public Integer call() throws IOException {
    if (rate < 1 || items < 1 || seconds < 1) {
      throw new InvalidInputException("--rate, --items and --seconds must be at least 1");
    }
    boolean needsTables = workload == Workload.SWEEPS || workload == Workload.CHILDREN;
    if (needsTables && (!urls.isEmpty() || leftOut.contains(Feature.CONNECTORS))) {
      throw new InvalidInputException(
          "--workload " + workload + " needs the connectors, and so no --url");
    }
    if (workload == Workload.SIGHT && !urls.isEmpty()) {
      throw new InvalidInputException(
          "--workload sight reads the nodes' files, and so takes no --url");
    }
    if (collections && !urls.isEmpty()) {
      throw new InvalidInputException("--collections takes no --url");
    }
    tls |= workload == Workload.SIGHT;
    Files.createDirectories(dir);
    if (!urls.isEmpty()) {
      return runRemote() ? 0 : 1;
    }
    for (Fault fault : faults) {
      if (need(fault) != null) {
        throw new InvalidInputException(fault + " needs " + need(fault));
      }
    }
    boolean held = true;
    for (Fault fault : faults.isEmpty() ? List.of(Fault.values()) : faults) {
      if (need(fault) != null) {
        say(fault + ": skipped, for want of " + need(fault));
      } else {
        held &= runLocal(fault);
      }
    }
    return held ? 0 : 1;
  }

  /** What a fault needs and was not given. */
  private @Nullable String need(Fault fault) {
    if (wide && (separateRoles || fault.movesReplicas() || fault.takesControlAway())) {
      return "another layout than --wide";
    }
    if (needsLoopDisk(fault) && !LoopDisk.canBeMade()) {
      return (fault.fillsADisk() ? "--small-disk, or " : "") + "root and Linux's loop devices";
    }
    if (fault == Fault.STARVED_NODE && !Files.exists(Path.of("/proc/self/schedstat"))) {
      return "Linux";
    }
    if (fault.setsClocks() && !Clocks.canBeSet()) {
      return "libfaketime";
    }
    if (fault.changesRelease() && earlier == null) {
      return "--upgrade-from";
    }
    if ((fault.needsMainLoad() && workload == Workload.SWEEPS)
        // A snapshot copies one table after another, and so shows no transaction whole.
        || (fault == Fault.LOSE_SLOT && workload == Workload.CHILDREN)
        || (fault == Fault.RENAME_COLUMN && workload == Workload.SWEEPS)
        || (fault == Fault.UPGRADE && workload != Workload.USUAL)) {
      return "the usual workload";
    }
    return fault.needsConnectors() && leftOut.contains(Feature.CONNECTORS)
        ? "the connectors"
        : null;
  }

  /** Only a file system that the trial made itself is ever frozen. */
  private boolean needsLoopDisk(Fault fault) {
    return fault.freezesADisk() || (fault.fillsADisk() && smallDisk == null);
  }

  private Trial.Load load() {
    return new Trial.Load(seed, rate, items, Sets.complementOf(leftOut, Feature.class), workload);
  }

  private boolean runLocal(Fault fault) throws IOException {
    say(fault + ", seed " + seed);
    Path folder = Files.createTempDirectory(dir, "faults-" + fault + "-").toRealPath();
    Trial.Result result;
    if (needsLoopDisk(fault)) {
      try (LoopDisk disk = new LoopDisk(folder)) {
        result = runIn(folder, disk.folder(), fault);
      }
    } else if (fault.fillsADisk() && smallDisk != null) {
      Path small = Files.createTempDirectory(smallDisk, "faults-");
      result = runIn(folder, small, fault);
      Disks.wipe(small);
    } else {
      result = runIn(folder, null, fault);
    }
    return report(fault.toString(), result, folder);
  }

  private Trial.Result runIn(Path folder, @Nullable Path small, Fault fault) throws IOException {
    Path first = fault.changesRelease() && earlier != null ? earlier.toRealPath() : null;
    List<String> roles =
        wide ? Nodes.Layout.WIDE : separateRoles ? Nodes.Layout.SEPARATE : Nodes.Layout.COMBINED;
    if (fault.takesControlAway() && !separateRoles) {
      roles = Nodes.Layout.CONTROL_APART;
    }
    if (fault.movesReplicas()) {
      roles = Nodes.Layout.withSpare(roles);
    }
    // No release before 0.7.0 has trees.
    Trial.Load usual = first == null ? load() : load().without(Feature.TREES);
    Trial.Load load =
        fault != Fault.UPGRADE ? usual : usual.without(Feature.REUSE, Feature.RANKING);
    Nodes.Layout layout =
        new Nodes.Layout(roles, port, tls || fault.needsKeys(), without, small, first);
    LocalTrial trial =
        new LocalTrial(
            List.of(fault), layout, load, Duration.ofSeconds(seconds), !untimed, collections);
    return trial.run(folder, this::say);
  }

  private boolean runRemote() throws IOException {
    // Their servers listen only on this machine.
    leftOut.add(Feature.CONNECTORS);
    Path folder = Files.createTempDirectory(dir, "faults-remote-").toRealPath();
    try (Outside outside = new Outside(HostAndPort.fromString(lookupAddress), false);
        Trial trial = new Trial(new Access(urls, authority, null), outside, folder, List.of())) {
      trial.operator.configure(outside.configuration(workload));
      Duration length = Duration.ofSeconds(seconds);
      List<Integer> all = IntStream.range(0, urls.size()).boxed().toList();
      Trial.Result result =
          trial.run(
              load(),
              length,
              !untimed,
              _ -> {
                long start = trial.recorder.note("may be struck", all).start();
                say("the load starts at " + Event.seconds(start) + ", " + Instant.now());
                Tasks.sleep(length);
                trial.recorder.note("are left alone", all);
              });
      return report("remote", result, folder);
    }
  }

  private boolean report(String name, Trial.Result result, Path folder) throws IOException {
    boolean held = result.findings().broken().isEmpty();
    say(
        result.summary()
            + result.findings()
            + (held ? "PASS " + name : "FAIL " + name + "; see " + folder));
    if (held) {
      Disks.wipe(folder);
    }
    return held;
  }

  private void say(String text) {
    spec.commandLine().getOut().println(text);
    spec.commandLine().getOut().flush();
  }
}
