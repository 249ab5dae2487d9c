package io.freshet.testbed.bench;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.cluster.LocalClusterBuilder;
import io.freshet.model.InvalidInputException;
import io.freshet.server.warm.AheadOfTimeCache;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that shape a cluster which a benchmark starts itself. */
final class LocalOptions {
  @Option(names = "--nodes", description = "Nodes to start (default: ${DEFAULT-VALUE}).")
  int nodes = 3;

  @Option(
      names = "--cores",
      description =
          "Cores for each node (default: ${DEFAULT-VALUE}), from the first that this command may"
              + " use; the load takes the rest. 0 pins nothing.")
  int cores = 2;

  @Option(
      names = "--processes",
      description = "Runs so many nodes in place of each, which share its cores (default: 1).")
  int processes = 1;

  @Option(names = "--dir", description = "Where the run's folder is made. It needs a real disk.")
  Path dir = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--keep", description = "Keeps the run's folder, with the nodes' logs and data.")
  boolean keep;

  @Option(names = "--node-flag", description = "A flag for every node, such as --shards=6.")
  String[] nodeFlags = {};

  @Option(
      names = "--jvm-option",
      description = "A JVM option for every node. {node} stands for its number.")
  String[] jvmOptions = {};

  @Option(
      names = "--nodes-from",
      description = "Runs the nodes of another build: an unpacked release.")
  @Nullable Path release;

  private @Nullable List<String> cpus;

  /** The CPUs of each node, or none if they are not pinned. The first call moves this process. */
  List<String> cpus(Consumer<String> progress) throws IOException {
    if (cpus == null) {
      cpus = Cpus.divide(nodes, cores);
      progress.accept(
          cpus.isEmpty()
              ? "the nodes are not pinned, and share their cores with the load"
              : "the nodes get CPUs " + String.join(" | ", cpus));
    }
    return cpus;
  }

  Scratch scratch() throws IOException {
    return new Scratch(dir, "freshet-bench-", keep);
  }

  LocalClusterBuilder builder(Scratch scratch, Consumer<String> progress) throws IOException {
    LocalClusterBuilder builder =
        LocalCluster.builder(scratch.path().resolve("freshet"))
            .nodes(nodes)
            .cpus(cpus(progress))
            .nodeFlags(nodeFlags)
            .jvmOptions(jvmOptions);
    if (processes != 1) {
      builder.nodeFlags("--processes=" + processes);
    }
    if (release != null) {
      Path lib = release.toAbsolutePath().resolve("lib");
      if (!Files.isDirectory(lib)) {
        throw new InvalidInputException(
            release + " is no release of Freshet: it has no lib folder");
      }
      builder.classPath(AheadOfTimeCache.classPathOf(lib));
    }
    return builder;
  }
}
