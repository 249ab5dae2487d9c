package io.freshet.testbed.peer;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.cluster.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** One Solr on loopback, without ZooKeeper, with the heap that a local Freshet node would get. */
public final class SolrNode implements AutoCloseable {
  static final String CORE = "/solr/items";

  private final Path environment;
  private final Path dir;
  private final Ports ports = Ports.free(1);
  private final PeerProcesses processes;

  /**
   * @param cpus one list of CPUs, or none
   */
  public SolrNode(Path environment, Path dir, List<String> cpus) {
    this.environment = environment;
    this.dir = dir;
    processes = new PeerProcesses("Solr", dir, cpus);
  }

  /** Returns its URL once it serves. */
  public String start() throws IOException {
    Path home = dir.resolve("solr");
    Path settings = Files.createDirectories(home.resolve("items/conf"));
    Files.writeString(home.resolve("items/core.properties"), "");
    for (String name : List.of("solrconfig.xml", "schema.xml")) {
      Files.writeString(settings.resolve(name), PeerProcesses.resource(name));
    }
    processes.launch(
        List.of(
            CondaPackage.SOLR.home(environment).resolve("bin/solr").toString(),
            "start",
            "-f",
            "--force",
            "--user-managed",
            "--solr-home",
            home.toString()),
        home,
        Map.of(
            "SOLR_JAVA_HOME", environment.resolve("lib/jvm").toString(),
            "SOLR_HEAP", LocalCluster.heapMib(1) + "m",
            "SOLR_HOST_BIND", "127.0.0.1",
            "SOLR_PORT_LISTEN", Integer.toString(ports.httpPort(0)),
            "STOP_PORT", Integer.toString(ports.peerPort(0)),
            "SOLR_PID_DIR", home.toString(),
            "SOLR_LOGS_DIR", home.resolve("logs").toString(),
            "SOLR_LOG_LEVEL", "WARN",
            "SOLR_LOGS_REQUESTLOG_ENABLED", "false"));
    String url = "http://" + ports.http(0);
    processes.await(List.of(url), CORE + "/select?q=ready");
    return url;
  }

  public List<ProcessHandle> handles() {
    return processes.handles();
  }

  @Override
  public void close() {
    processes.close();
  }
}
