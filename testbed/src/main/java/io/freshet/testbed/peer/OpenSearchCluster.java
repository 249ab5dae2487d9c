package io.freshet.testbed.peer;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.cluster.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** OpenSearch nodes on loopback, each with the heap that a local Freshet node would get. */
public final class OpenSearchCluster implements AutoCloseable {
  private final Path environment;
  private final Path dir;
  private final int nodes;
  private final Ports ports;
  private final PeerProcesses processes;

  /**
   * @param cpus a list of CPUs for each node, or none
   */
  public OpenSearchCluster(Path environment, Path dir, int nodes, List<String> cpus) {
    this.environment = environment;
    this.dir = dir;
    this.nodes = nodes;
    processes = new PeerProcesses("OpenSearch", dir, cpus);
    ports = Ports.free(nodes);
  }

  /** Returns the nodes' URLs once all have joined. */
  public List<String> start() throws IOException {
    // The package ships neither, and OpenSearch needs both.
    Files.createDirectories(CondaPackage.OPENSEARCH.home(environment).resolve("plugins"));
    Files.createDirectories(CondaPackage.OPENSEARCH.home(environment).resolve("extensions"));
    Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwx--x--x"));
    for (int node = 0; node < nodes; node++) {
      launch(configure(node));
    }
    List<String> urls =
        IntStream.range(0, nodes).mapToObj(node -> "http://" + ports.http(node)).toList();
    processes.await(urls, "/_cluster/health?timeout=1s&wait_for_nodes=" + nodes);
    return urls;
  }

  public List<ProcessHandle> handles() {
    return processes.handles();
  }

  private Path configure(int node) throws IOException {
    Path shipped = CondaPackage.OPENSEARCH.home(environment).resolve("config");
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
            + PeerProcesses.resource("jvm.options"));
    Files.writeString(
        folder.resolve("config/opensearch.yml"),
        PeerProcesses.resource("opensearch.yml")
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
    // OpenSearch refuses to run as root, so root runs it as nobody.
    if (CondaPackage.isRoot()) {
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

  private void launch(Path folder) throws IOException {
    List<String> command = new ArrayList<>();
    if (CondaPackage.isRoot()) {
      command.addAll(List.of("setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups"));
    }
    command.add(CondaPackage.OPENSEARCH.home(environment).resolve("bin/opensearch").toString());
    processes.launch(
        command,
        folder,
        Map.of(
            "OPENSEARCH_JAVA_HOME", environment.resolve("lib/jvm").toString(),
            "OPENSEARCH_PATH_CONF", folder.resolve("config").toString(),
            "OPENSEARCH_TMPDIR", folder.resolve("tmp").toString(),
            "HOME", folder.resolve("tmp").toString()));
  }

  @Override
  public void close() {
    processes.close();
  }
}
