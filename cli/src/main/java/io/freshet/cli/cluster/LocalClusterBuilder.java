package io.freshet.cli.cluster;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.freshet.cli.Main;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.server.warm.AheadOfTimeCache;
import io.freshet.sources.Sources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link LocalCluster} is started with. A folder that holds a cluster keeps its port, flags
 * and configuration.
 */
public final class LocalClusterBuilder {
  final Path dir;
  @Nullable Integer nodes;
  @Nullable Integer port;
  @Nullable Path secrets;
  int fallbackPort;
  String yaml = Quillmarket.yaml();
  final List<String> nodeFlags = new ArrayList<>();
  private final ListMultimap<Integer, String> ownFlags = ArrayListMultimap.create();
  private final List<String> jvmOptions = new ArrayList<>();
  private List<String> cpus = List.of();
  private String classPath = System.getProperty("java.class.path");
  private List<String> entry = List.of(Main.class.getName(), "node");
  boolean detached;
  boolean forTrying;

  LocalClusterBuilder(Path dir) {
    this.dir = dir;
  }

  /** By default, as many as the folder holds, or 3. A higher number adds nodes. */
  public LocalClusterBuilder nodes(int count) {
    if (count < 1 || count > Ports.MAX_NODES) {
      throw new InvalidInputException("a local cluster has 1 to 500 nodes, not " + count);
    }
    nodes = count;
    return this;
  }

  /** The first HTTP port. By default, free ports are picked. */
  public LocalClusterBuilder port(int first) {
    port = first;
    return this;
  }

  /** Runs the nodes with TLS and keys, from a folder that {@code freshet credentials} has made. */
  public LocalClusterBuilder secrets(Path folder) {
    secrets = folder;
    return this;
  }

  public LocalClusterBuilder config(Path file) throws IOException {
    return yaml(Files.readString(file));
  }

  /** The first configuration. By default it is {@link Quillmarket}'s. */
  public LocalClusterBuilder yaml(String text) {
    Sources.validate(Configuration.parse(text));
    yaml = text;
    return this;
  }

  /** Adds flags of the {@code node} command. */
  public LocalClusterBuilder nodeFlags(String... more) {
    nodeFlags.addAll(List.of(more));
    return this;
  }

  /** Adds flags for one node alone, such as its roles. The folder does not remember them. */
  public LocalClusterBuilder flagsOf(int node, String... more) {
    ownFlags.putAll(node, List.of(more));
    return this;
  }

  /** Adds JVM options, in which {@code {node}} stands for the node's number. */
  public LocalClusterBuilder jvmOptions(String... more) {
    jvmOptions.addAll(List.of(more));
    return this;
  }

  /** Pins each node to its own list of CPUs, such as {@code 0-1}. It needs Linux's taskset. */
  public LocalClusterBuilder cpus(List<String> ofEachNode) {
    cpus = List.copyOf(ofEachNode);
    return this;
  }

  /** Runs the nodes from other jars than this program's. */
  public LocalClusterBuilder classPath(String path) {
    classPath = path;
    return this;
  }

  /** Runs another main class, which gets the flags of {@code node} after these arguments. */
  public LocalClusterBuilder mainClass(Class<?> main, String... arguments) {
    entry = Stream.concat(Stream.of(main.getName()), Stream.of(arguments)).toList();
    return this;
  }

  /** A new cluster then skips its rehearsal, since a person waits for it with little load. */
  public LocalClusterBuilder forTrying() {
    forTrying = true;
    return this;
  }

  /** Lets the nodes outlive this program, on a port that people can remember. */
  LocalClusterBuilder detached(int defaultPort) {
    detached = true;
    fallbackPort = defaultPort;
    return this;
  }

  /** Starts each node that is not running, and returns when all of them serve. */
  public LocalCluster start() throws IOException {
    return LocalCluster.start(this);
  }

  /** The programs that a node's JVM is started through. */
  List<String> wrapper(int node) {
    List<String> wrapper = new ArrayList<>();
    // In a session of its own, a node survives the terminal that started it.
    if (detached && Files.isExecutable(Path.of("/usr/bin/setsid"))) {
      wrapper.add("/usr/bin/setsid");
    } else if (Files.isExecutable(Path.of("/usr/bin/nohup"))) {
      // A paused node is sent SIGHUP when the shell of its process group ends.
      wrapper.add("/usr/bin/nohup");
    }
    if (!cpus.isEmpty()) {
      wrapper.addAll(List.of("taskset", "-c", cpus.get(node % cpus.size())));
    }
    return wrapper;
  }

  /** The JVM's arguments that were asked for, up to the flags of {@code node}. */
  List<String> jvmArguments(int node) {
    List<String> arguments = new ArrayList<>();
    jvmOptions.forEach(option -> arguments.add(option.replace("{node}", "" + node)));
    if (arguments.stream().noneMatch(option -> option.matches(".*(AOT|Xshare|SharedArchive).*"))) {
      arguments.addAll(AheadOfTimeCache.optionsFor(classPath));
    }
    arguments.addAll(List.of("-cp", classPath));
    arguments.addAll(entry);
    return arguments;
  }

  List<String> ownFlags(int node) {
    return ownFlags.get(node);
  }
}
