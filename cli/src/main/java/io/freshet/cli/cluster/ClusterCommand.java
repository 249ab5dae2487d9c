package io.freshet.cli.cluster;

import io.freshet.cli.Subcommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code freshet cluster}. */
@Command(
    name = "cluster",
    header = "Starts and stops a cluster on this machine.",
    description = "Example: freshet cluster start --dir data",
    subcommands = {ClusterCommand.Start.class, ClusterCommand.Stop.class})
@SuppressWarnings("NullAway.Init") // picocli sets the fields
public final class ClusterCommand implements Subcommand {
  public static final int DEFAULT_PORT = 7400;

  @Spec private CommandSpec spec;

  @Override
  public Integer call() {
    throw new ParameterException(spec.commandLine(), "say 'cluster start' or 'cluster stop'");
  }

  @Command(
      name = "start",
      header = "Starts each node that is not running, and returns when the cluster serves.",
      description = "Example: freshet cluster start --dir data --config freshet.yaml --nodes 3")
  static final class Start implements Subcommand {
    @Spec private CommandSpec spec;

    @Option(
        names = "--dir",
        required = true,
        description = "Holds the data, logs and cluster.json.")
    private Path dir;

    @Option(
        names = "--config",
        description = "A new cluster's configuration (default: Quillmarket's 12 groups).")
    private @Nullable Path config;

    @Option(
        names = "--nodes",
        description = "How many nodes (default: 3). A higher number adds some.")
    private @Nullable Integer nodes;

    @Option(
        names = "--port",
        description =
            "The first HTTP port (default: " + DEFAULT_PORT + "). The next 999 may be used.")
    private @Nullable Integer port;

    @Option(names = "--node-flag", description = "A flag for every node, such as --shards=8.")
    private String[] nodeFlags = {};

    @Option(
        names = "--jvm-option",
        description = "A JVM option for the nodes started now. {node} stands for a node's number.")
    private String[] jvmOptions = {};

    @Override
    public Integer call() throws IOException {
      LocalClusterBuilder builder =
          LocalCluster.builder(dir)
              .detached(DEFAULT_PORT)
              .nodeFlags(nodeFlags)
              .jvmOptions(jvmOptions);
      if (config != null) {
        builder.config(config);
        noteIfUnused(config);
      }
      if (nodes != null) {
        builder.nodes(nodes);
      }
      if (port != null) {
        builder.port(port);
      }
      builder.start().urls().forEach(spec.commandLine().getOut()::println);
      return ExitCode.OK;
    }

    private void noteIfUnused(Path given) throws IOException {
      if (ClusterFile.read(dir) != null
          && Files.mismatch(given, dir.resolve(LocalCluster.CONFIG)) >= 0) {
        spec.commandLine()
            .getErr()
            .println(
                "freshet: this cluster keeps the configuration it has. To change it, run"
                    + " 'freshet config apply "
                    + given
                    + "'.");
      }
    }
  }

  @Command(
      name = "stop",
      header = "Stops the nodes, and keeps their data.",
      description = "Example: freshet cluster stop --dir data")
  static final class Stop implements Subcommand {
    @Option(names = "--dir", required = true, description = "The cluster's folder.")
    private Path dir;

    @Override
    public Integer call() throws IOException {
      LocalCluster.stop(dir);
      return ExitCode.OK;
    }
  }
}
