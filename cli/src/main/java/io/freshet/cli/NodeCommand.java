package io.freshet.cli;

import com.google.common.net.HostAndPort;
import io.freshet.cli.cluster.ClusterCommand;
import io.freshet.cli.processes.Processes;
import io.freshet.cli.processes.Supervisor;
import io.freshet.control.ClusterSettings;
import io.freshet.control.NodeSettings;
import io.freshet.control.Role;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Names;
import io.freshet.runtime.Defence;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.UnavailableException;
import io.freshet.runtime.system.SearchesFirst;
import io.freshet.server.Server;
import io.freshet.server.ServerSettings;
import io.freshet.server.security.NodeCredentials;
import io.freshet.server.warm.Warming;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs one node until it is told to stop. */
@Command(
    name = "node",
    header = "Runs one node, for real machines.",
    description = {
      "Example: freshet node --data /var/lib/freshet --http a.example:7400 --address a.example:7500 \\",
      "           --seeds a.example:7500,b.example:7500,c.example:7500 --credentials /etc/freshet/node",
      ""
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields
public class NodeCommand implements Subcommand {
  private static final int DEFAULT_PEER_PORT = ClusterCommand.DEFAULT_PORT + 100;
  private static final String PROCESS = "--process-number";

  @Spec private CommandSpec spec;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      required = true,
      description = "The node's own folder.")
  private Path data = Path.of("");

  @Option(
      names = "--http",
      paramLabel = "HOST:PORT",
      description = "Where clients reach it (default: ${DEFAULT-VALUE}).")
  private String http = "127.0.0.1:" + ClusterCommand.DEFAULT_PORT;

  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      description =
          "Where its peers reach it; also its name (default: the host of --http, port "
              + DEFAULT_PEER_PORT
              + ").")
  private @Nullable String address;

  @Option(
      names = "--bind",
      paramLabel = "HOST",
      description = "Listens on this interface instead, such as 0.0.0.0.")
  private @Nullable String bind;

  @Option(
      names = "--seeds",
      paramLabel = "HOST:PORT",
      split = ",",
      description =
          "The --address of the first three nodes, the same on every node. None: it runs alone.")
  private List<String> seeds = new ArrayList<>();

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "The node folder from 'freshet credentials'. Needed beyond loopback.")
  private @Nullable Path credentials;

  @Option(
      names = "--roles",
      paramLabel = "ROLE",
      split = ",",
      description = "Any of control, staging, assembler, search, gateway, source (default: all).")
  private List<Role> roles = new ArrayList<>();

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description = "Its failure domain (default: its host).")
  private String zone = "";

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The configuration, if the cluster has none yet.")
  private @Nullable Path config;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description =
          "A new cluster waits for this many nodes (default: the number of seeds, times --processes).")
  private @Nullable Integer nodes;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description =
          "A new cluster's shards, which are then split only on request (default: about one for each three nodes, and more as it grows).")
  private int shards;

  @Option(
      names = "--staging-copies",
      paramLabel = "N",
      description = "A new cluster's Raft replicas of each shard (default: ${DEFAULT-VALUE}).")
  private int stagingCopies = ClusterSettings.DEFAULT_COPIES;

  @Option(
      names = "--search-copies",
      paramLabel = "N",
      description =
          "A new cluster's search replicas of each shard (default: 3, and more where machines are spare or slow).")
  private int searchCopies;

  @Option(
      names = "--replace-after",
      paramLabel = "SECONDS",
      description =
          "How long a new cluster lets a node be away before it replaces its replicas (default: 60).")
  private @Nullable Integer replaceAfter;

  @Option(
      names = "--rehearse",
      paramLabel = "SECONDS",
      defaultValue = "${env:FRESHET_REHEARSE:-" + Warming.Plan.USUAL_SECONDS + "}",
      description =
          "Until how long after its start it may warm up; 0 for not at all (default: FRESHET_REHEARSE, or "
              + Warming.Plan.USUAL_SECONDS
              + ").")
  private int rehearse;

  @Option(
      names = "--processes",
      paramLabel = "N",
      description =
          "Runs N nodes, on the ports from those of --http and --address upwards. One for each two cores takes the most changes (default: ${DEFAULT-VALUE}).")
  private int processes = 1;

  /** Which of a supervisor's nodes this is. */
  @Option(names = PROCESS, hidden = true)
  private @Nullable Integer process;

  @Override
  public Integer call() throws IOException {
    NativeLibraries.requireUsableFolder();
    if (process != null) {
      Supervisor.endWithSupervisor();
      return runNode();
    }
    Processes all = new Processes(processes);
    all.requireAllOf(data);
    if (processes == 1) {
      adviseMoreProcesses();
      return runNode();
    }
    all.requirePorts(clients(), peers());
    // What every node would refuse is refused once, here.
    var _ = settings();
    List<String> given = spec.root().commandLine().getParseResult().originalArgs();
    return Supervisor.run(
        all,
        node ->
            Stream.of(entry(), given, List.of(PROCESS + "=" + node))
                .flatMap(List::stream)
                .toList());
  }

  private static void adviseMoreProcesses() {
    Runtime jvm = Runtime.getRuntime();
    int advised = Processes.advised(jvm.availableProcessors(), jvm.maxMemory());
    if (advised > 1) {
      LoggerFactory.getLogger(NodeCommand.class)
          .info(
              "One node cannot keep these {} cores busy with changes. If it has them to itself,"
                  + " --processes {} takes more changes and loads faster",
              jvm.availableProcessors(),
              advised);
    }
  }

  private int runNode() throws IOException {
    try (SearchesFirst _ = new SearchesFirst()) {
      return runServer();
    }
  }

  private int runServer() throws IOException {
    Server server;
    try {
      server = Server.start(settings(), defences());
    } catch (UncheckedIOException e) {
      throw new CommandException(String.valueOf(e.getMessage()));
    }
    Runtime.getRuntime().addShutdownHook(new Thread(server::close, "freshet-stop"));
    Optional<Throwable> failure = server.awaitStop();
    if (failure.isPresent()) {
      Throwable cause = failure.get();
      throw new CommandException(
          "the node has stopped itself: "
              + (cause instanceof UnavailableException ? cause.getMessage() : cause));
    }
    return 0;
  }

  /** All of them. Only the testbed overrides this. */
  protected Set<Defence> defences() {
    return EnumSet.allOf(Defence.class);
  }

  /** The main class of a supervisor's nodes, and the arguments that it takes itself. */
  protected List<String> entry() {
    return List.of(Main.class.getName());
  }

  private HostAndPort clients() {
    return parse("--http", http, ClusterCommand.DEFAULT_PORT);
  }

  private HostAndPort peers() {
    return parse("--address", address != null ? address : clients().getHost(), DEFAULT_PEER_PORT);
  }

  /** Without seeds, the nodes of one command are a cluster, which the first one founds. */
  private List<String> seeds() {
    return seeds.isEmpty() && processes > 1 ? List.of(peers().toString()) : seeds;
  }

  private ServerSettings settings() throws IOException {
    if (rehearse < 0) {
      throw new InvalidInputException("--rehearse takes 0 seconds or more");
    }
    int number = process == null ? 0 : process;
    HostAndPort clients = Processes.addressOf(number, clients());
    HostAndPort peers = Processes.addressOf(number, peers());
    InetSocketAddress peerBind = bound(peers);
    NodeSettings node =
        new NodeSettings(
            roles.isEmpty() ? EnumSet.allOf(Role.class) : EnumSet.copyOf(roles),
            zone,
            (credentials == null ? "http://" : "https://") + clients,
            seeds().stream()
                .map(seed -> new NodeId(parse("--seeds", seed, DEFAULT_PEER_PORT).toString()))
                .toList(),
            !peerBind.isUnresolved() && !peerBind.getAddress().isLoopbackAddress());
    return new ServerSettings(
        Processes.folderOf(number, data),
        new NodeId(peers.toString()),
        peerBind,
        bound(clients),
        node,
        clusterSettings(),
        credentials == null ? null : new NodeCredentials(credentials),
        Duration.ofSeconds(rehearse));
  }

  private ClusterSettings clusterSettings() throws IOException {
    int machines = Math.max(1, seeds.size());
    // A number that does not pass the seeds' can only have counted machines.
    int first =
        nodes != null && nodes > machines ? nodes : (nodes != null ? nodes : machines) * processes;
    ClusterSettings cluster =
        ClusterSettings.of(first)
            .withShards(shards)
            .withCopies(stagingCopies, searchCopies)
            .withConfiguration(
                config == null ? null : Configuration.parse(Files.readString(config)));
    return replaceAfter == null
        ? cluster
        : cluster.withReplaceAfter(Duration.ofSeconds(replaceAfter));
  }

  private InetSocketAddress bound(HostAndPort advertised) {
    return new InetSocketAddress(bind != null ? bind : advertised.getHost(), advertised.getPort());
  }

  private static HostAndPort parse(String flag, String text, int defaultPort) {
    try {
      HostAndPort parsed = HostAndPort.fromString(text).withDefaultPort(defaultPort);
      if (!parsed.getHost().isEmpty() && parsed.getPort() > 0) {
        return parsed;
      }
    } catch (IllegalArgumentException e) {
      throw new InvalidInputException(flag + " takes HOST:PORT: " + e.getMessage());
    }
    throw new InvalidInputException(flag + " takes HOST:PORT, not " + Names.quote(text));
  }
}
