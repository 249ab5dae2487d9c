package io.freshet.testbed.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import io.freshet.cli.CommandException;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.cluster.Ports;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Tasks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** OpenSearch nodes on loopback, each with the heap that a local Freshet node would get. */
public final class OpenSearchCluster implements AutoCloseable {
  private static final Duration START_LIMIT = Duration.ofMinutes(5);

  private final Path environment;
  private final Path dir;
  private final int nodes;
  private final List<String> cpus;
  private final Ports ports;
  private final List<Process> processes = new CopyOnWriteArrayList<>();

  /**
   * @param cpus a list of CPUs for each node, or none
   */
  public OpenSearchCluster(Path environment, Path dir, int nodes, List<String> cpus) {
    this.environment = environment;
    this.dir = dir;
    this.nodes = nodes;
    this.cpus = cpus;
    ports = Ports.free(nodes);
  }

  /** Returns the nodes' URLs once all have joined. */
  public List<String> start() throws IOException {
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwx--x--x"));
    for (int node = 0; node < nodes; node++) {
      launch(node, configure(node));
    }
    List<String> urls =
        IntStream.range(0, nodes).mapToObj(node -> "http://" + ports.http(node)).toList();
    long deadline = System.nanoTime() + START_LIMIT.toNanos();
    try (Http http = new Http(urls, Duration.ofSeconds(5))) {
      while (!IntStream.range(0, nodes)
          .allMatch(node ->
              http.get(node, "/_cluster/health?timeout=1s&wait_for_nodes=" + nodes).isOk())) {
        requireRunning();
        if (System.nanoTime() > deadline) {
          throw new CommandException(
              "OpenSearch has not started after " + START_LIMIT.toSeconds() + " s");
        }
        Tasks.sleep(Duration.ofMillis(250));
      }
    }
    return urls;
  }

  public List<ProcessHandle> handles() {
    return processes.stream().map(Process::toHandle).toList();
  }

  static String resource(String name) {
    try {
      return Resources.toString(Resources.getResource(OpenSearchCluster.class, name), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path configure(int node) throws IOException {
    Path shipped = OpenSearchPackage.home(environment).resolve("config");
    Path folder = dir.resolve("node" + node);
    for (String name : List.of("config", "data", "logs", "tmp")) {
      Files.createDirectories(folder.resolve(name));
    }
    Files.copy(shipped.resolve("log4j2.properties"), folder.resolve("config/log4j2.properties"));
    long heap = LocalCluster.heapMib(nodes);
    Files.writeString(
        folder.resolve("config/jvm.options"),
        Files.readString(shipped.resolve("jvm.options"))
                .replace("-Xms1g", "-Xms" + heap + "m")
                .replace("-Xmx1g", "-Xmx" + heap + "m")
                .replace("logs/", folder + "/logs/")
                .replace("HeapDumpPath=data", "HeapDumpPath=" + folder + "/data")
            + resource("jvm.options"));
    Files.writeString(
        folder.resolve("config/opensearch.yml"),
        resource("opensearch.yml")
            + String.join(
                "\n",
                "node.name: node" + node,
                "path.data: " + folder.resolve("data"),
                "path.logs: " + folder.resolve("logs"),
                "http.port: " + ports.httpPort(node),
                "transport.port: " + ports.peerPort(node),
                "discovery.seed_hosts: "
                    + IntStream.range(0, nodes)
                        .mapToObj(each -> '"' + ports.peer(each) + '"')
                        .toList(),
                "cluster.initial_cluster_manager_nodes: "
                    + IntStream.range(0, nodes).mapToObj(each -> "node" + each).toList()));
    if (OpenSearchPackage.isRoot()) {
      UserPrincipal nobody =
          dir.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody");
      try (Stream<Path> files = Files.walk(folder)) {
        for (Path file : files.toList()) {
          Files.setOwner(file, nobody);
        }
      }
    }
    return folder;
  }

  private void launch(int node, Path folder) throws IOException {
    List<String> command = new ArrayList<>();
    if (!cpus.isEmpty()) {
      command.addAll(List.of("taskset", "-c", cpus.get(node)));
    }
    if (OpenSearchPackage.isRoot()) {
      command.addAll(List.of("setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups"));
    }
    command.add(OpenSearchPackage.home(environment).resolve("bin/opensearch").toString());
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(output(node).toFile());
    builder.environment().put("OPENSEARCH_JAVA_HOME", environment.resolve("lib/jvm").toString());
    builder.environment().put("OPENSEARCH_PATH_CONF", folder.resolve("config").toString());
    builder.environment().put("OPENSEARCH_TMPDIR", folder.resolve("tmp").toString());
    builder.environment().put("HOME", folder.resolve("tmp").toString());
    processes.add(builder.start());
  }

  private Path output(int node) {
    return dir.resolve("node" + node + ".out");
  }

  private void requireRunning() throws IOException {
    for (int node = 0; node < nodes; node++) {
      if (!processes.get(node).isAlive()) {
        List<String> lines = Files.readAllLines(output(node));
        throw new CommandException(
            "an OpenSearch node has stopped:\n"
                + String.join("\n", lines.subList(Math.max(0, lines.size() - 30), lines.size())));
      }
    }
  }

  @Override
  public void close() {
    processes.forEach(Process::destroyForcibly);
    processes.forEach(process -> process.onExit().join());
  }
}
