package io.freshet.testbed.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import io.freshet.cli.Subcommand;
import io.freshet.model.InvalidInputException;
import io.freshet.runtime.Defence;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Tasks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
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
  static final String HISTORY = "history.jsonl.gz";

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
      names = "--seconds",
      description = "How long a fault lasts; with --url, the load (default: ${DEFAULT-VALUE}).")
  private int seconds = 10;

  @Option(names = "--separate-roles", description = "Runs 11 specialised nodes in place of 3.")
  private boolean separateRoles;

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
      description = "A file system of 1 to 4 GiB that full-disk may fill.")
  private @Nullable Path smallDisk;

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
      description = "With --url: where the nodes reach this program's stand-in source.")
  private String lookupAddress = "127.0.0.1";

  @Override
  public Integer call() throws IOException {
    if (rate < 1 || seconds < 1) {
      throw new InvalidInputException("--rate and --seconds must be at least 1");
    }
    Files.createDirectories(dir);
    if (!urls.isEmpty()) {
      return runRemote() ? 0 : 1;
    }
    if (smallDisk == null && faults.contains(Fault.FULL_DISK)) {
      throw new InvalidInputException("full-disk needs --small-disk");
    }
    boolean held = true;
    for (Fault fault : faults.isEmpty() ? List.of(Fault.values()) : faults) {
      if (fault == Fault.FULL_DISK && smallDisk == null) {
        say("full-disk: skipped, for want of --small-disk");
      } else {
        held &= runLocal(fault);
      }
    }
    return held ? 0 : 1;
  }

  private boolean runLocal(Fault fault) throws IOException {
    say(fault + ", seed " + seed);
    Path folder = Files.createTempDirectory(dir, "faults-" + fault + "-").toRealPath();
    Path small =
        fault == Fault.FULL_DISK && smallDisk != null
            ? Files.createTempDirectory(smallDisk, "faults-")
            : null;
    List<String> roles = separateRoles ? Nodes.Layout.SEPARATE : Nodes.Layout.COMBINED;
    Nodes.Layout layout = new Nodes.Layout(roles, port, tls, without, small);
    LocalTrial trial =
        new LocalTrial(List.of(fault), layout, seed, rate, Duration.ofSeconds(seconds), !untimed);
    boolean held = report(fault.toString(), trial.run(folder, this::say), folder);
    if (held) {
      Disks.wipe(folder);
    }
    if (small != null) {
      Disks.wipe(small);
    }
    return held;
  }

  private boolean runRemote() throws IOException {
    try (LaggingSource source = new LaggingSource(HostAndPort.fromString(lookupAddress));
        Http http =
            new Http(urls, authority, System.getenv("FRESHET_API_KEY"), Trial.CLIENT_TIMEOUT)) {
      http.call(0, "PUT", "/v1/config", Group.configuration(source.url()).getBytes(UTF_8))
          .require("apply the configuration");
      Recorder recorder = new Recorder(http, source);
      Duration length = Duration.ofSeconds(seconds);
      Trial.Result result =
          new Trial(http, recorder)
              .run(
                  seed,
                  rate,
                  length,
                  !untimed,
                  _ -> {
                    say(
                        "the load starts at "
                            + Event.seconds(recorder.now())
                            + ", "
                            + Instant.now());
                    Tasks.sleep(length);
                  });
      if (!result.findings().broken().isEmpty()) {
        recorder.save(dir.resolve(HISTORY));
      }
      return report("remote", result, dir);
    }
  }

  private boolean report(String name, Trial.Result result, Path folder) {
    boolean held = result.findings().broken().isEmpty();
    say(
        result.summary()
            + result.findings()
            + (held ? "PASS " + name : "FAIL " + name + "; see " + folder));
    return held;
  }

  private void say(String text) {
    spec.commandLine().getOut().println(text);
    spec.commandLine().getOut().flush();
  }
}
