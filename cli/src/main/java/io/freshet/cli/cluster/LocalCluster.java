package io.freshet.cli.cluster;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.google.common.io.Resources;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.OperatingSystemMXBean;
import io.freshet.cli.CommandException;
import io.freshet.model.InvalidInputException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of node processes on this machine, numbered from 0. Node {@code i} keeps its data in
 * {@code dir/node<i>} and its log in {@code dir/node<i>.log}. Any thread may call it.
 */
public final class LocalCluster implements AutoCloseable {
  private static final Duration START_LIMIT = Duration.ofMinutes(3);
  private static final Duration HEALTH_LIMIT = Duration.ofSeconds(10);
  private static final Duration STOP_LIMIT = Duration.ofSeconds(30);
  private static final long MAX_DEFAULT_HEAP_MIB = 3072;
  static final String CONFIG = "config.yaml";
  private static final String OPTIONS = "node.options";
  private static final String PROCESSES = "--processes=";

  private final LocalClusterBuilder settings;
  private final Path dir;
  private final Ports ports;
  private final int seeds;
  private final List<String> flags;
  private final int size;

  /** With {@code --processes} each command stands for a machine, and runs so many nodes. */
  private final int nodesEach;

  private final boolean isNew;
  private final Map<Integer, NodeProcess> processes = new ConcurrentHashMap<>();
  private final Thread killAtExit = new Thread(this::killAll);

  public static LocalClusterBuilder builder(Path dir) {
    return new LocalClusterBuilder(dir);
  }

  /** A heap for each of so many processes: together two fifths of the memory, and 3 GiB at most. */
  public static long heapMib(int nodes) {
    return heapMib(nodes, 40);
  }

  private static long heapMib(int nodes, int percent) {
    long memory =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return Math.clamp((memory >> 20) * percent / 100 / nodes, 256, MAX_DEFAULT_HEAP_MIB);
  }

  static LocalCluster start(LocalClusterBuilder settings) throws IOException {
    Files.createDirectories(settings.dir);
    try (FileChannel _ = lock(settings.dir)) {
      LocalCluster cluster = new LocalCluster(settings, ClusterFile.read(settings.dir));
      cluster.startMissing();
      return cluster;
    }
  }

  /** Stops the cluster that a folder holds, and keeps its data. */
  static void stop(Path dir) throws IOException {
    if (ClusterFile.read(dir) == null) {
      throw new InvalidInputException(dir + " holds no cluster: it has no cluster.json");
    }
    try (FileChannel _ = lock(dir)) {
      new LocalCluster(builder(dir), ClusterFile.read(dir)).stop();
    }
  }

  private LocalCluster(LocalClusterBuilder settings, @Nullable ClusterFile known)
      throws IOException {
    this.settings = settings;
    dir = settings.dir.toRealPath();
    isNew = known == null;
    if (known == null) {
      size = Objects.requireNonNullElse(settings.nodes, 3);
      flags = List.copyOf(settings.nodeFlags);
      nodesEach = processesIn(flags, size);
      int port = Objects.requireNonNullElse(settings.port, settings.fallbackPort);
      ports = port == 0 && settings.port == null ? Ports.free(size * nodesEach) : new Ports(port);
      seeds = Math.min(3, size);
      // It may hold the sources' passwords.
      Files.deleteIfExists(dir.resolve(CONFIG));
      Files.createFile(
          dir.resolve(CONFIG),
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      Files.writeString(dir.resolve(CONFIG), settings.yaml);
      return;
    }
    size = Math.max(known.nodes().size(), Objects.requireNonNullElse(settings.nodes, 1));
    ports = new Ports(known.port());
    seeds = known.seeds();
    flags = settings.nodeFlags.isEmpty() ? known.flags() : List.copyOf(settings.nodeFlags);
    nodesEach = processesIn(flags, size);
    if (nodesEach != processesIn(known.flags(), size)) {
      throw new InvalidInputException(
          "the cluster in %s was made with another --processes, and its nodes know each other by address"
              .formatted(dir));
    }
    if (settings.port != null && settings.port != known.port()) {
      throw new InvalidInputException(
          "the cluster in %s was made with --port %d, and its nodes know each other by address"
              .formatted(dir, known.port()));
    }
    for (int node = 0; node < known.nodes().size(); node++) {
      processes.put(node, new NodeProcess(known.nodes().get(node).pid(), data(node)));
    }
  }

  private static int processesIn(List<String> flags, int size) {
    String given =
        flags.stream()
            .filter(flag -> flag.startsWith(PROCESSES))
            .map(flag -> flag.substring(PROCESSES.length()))
            .findAny()
            .orElse("1");
    Integer each = Ints.tryParse(given);
    if (each == null || each < 1 || each > Ports.MAX_NODES / size) {
      throw new InvalidInputException(
          "--processes takes 1 to %d here, not %s".formatted(Ports.MAX_NODES / size, given));
    }
    return each;
  }

  public int size() {
    return size;
  }

  public String url(int node) {
    return urlAt(node * nodesEach);
  }

  /** Those of all nodes, also where a command runs several. */
  public List<String> urls() {
    return IntStream.range(0, size * nodesEach).mapToObj(this::urlAt).toList();
  }

  private String urlAt(int place) {
    return (settings.secrets == null ? "http://" : "https://") + ports.http(place);
  }

  public Path data(int node) {
    return dir.resolve("node" + node);
  }

  public Path log(int node) {
    return NodeProcess.log(data(node));
  }

  public boolean isRunning(int node) {
    return processes.containsKey(node) && process(node).isRunning();
  }

  /** The processes of the nodes that are running. */
  public List<ProcessHandle> handles() {
    return processes.values().stream().flatMap(process -> process.handle().stream()).toList();
  }

  /** Ends a node as {@code kill -9} does, and returns when it is gone. */
  public void kill(int node) {
    kill(List.of(process(node)));
  }

  /** The nodes that a command runs end by themselves, a moment after it. */
  private void kill(Collection<NodeProcess> commands) {
    List<NodeProcess> all = new ArrayList<>(commands);
    if (nodesEach > 1) {
      commands.forEach(command -> all.addAll(command.children()));
    }
    commands.stream()
        .flatMap(command -> command.handle().stream())
        .toList()
        .forEach(ProcessHandle::destroyForcibly);
    long deadline = System.nanoTime() + STOP_LIMIT.toNanos();
    all.forEach(process -> process.awaitExit(deadline));
  }

  /** Asks a node to stop, and says whether it has done so within 30 seconds. */
  public boolean stopOne(int node) {
    process(node).handle().ifPresent(ProcessHandle::destroy);
    return process(node).awaitExit(System.nanoTime() + STOP_LIMIT.toNanos());
  }

  /** Ends all nodes at the same moment. */
  public void killAll() {
    kill(List.copyOf(processes.values()));
  }

  /** Freezes a node. Its connections stay open. */
  public void pause(int node) {
    process(node).signal("STOP");
  }

  public void resume(int node) {
    process(node).signal("CONT");
  }

  /**
   * Starts a node on the data it has, killing it first if it runs. Does not wait until it serves.
   */
  public void restart(int node) throws IOException {
    kill(node);
    // A killed process loses its command line first, and its ports only with its last thread.
    portsOf(node).forEach(at -> ports.awaitFree(at, STOP_LIMIT));
    launch(node);
  }

  /** Returns when every node serves, and fails if one exits or takes too long. */
  public void awaitServing() {
    long deadline = System.nanoTime() + START_LIMIT.toNanos();
    try (Readiness readiness = new Readiness(settings.secrets)) {
      List<String> urls = urls();
      for (int at = 0; at < urls.size(); at++) {
        int node = at / nodesEach;
        Optional<String> why = readiness.obstacle(urls.get(at));
        while (why.isPresent()) {
          requireAllRunning();
          if (System.nanoTime() - deadline > 0) {
            throw new CommandException(
                "node %d does not serve after %d s: %s. Its log is %s"
                    .formatted(node, START_LIMIT.toSeconds(), why.get(), log(node)));
          }
          sleep(Duration.ofMillis(50));
          why = readiness.obstacle(urls.get(at));
        }
      }
      // A source that is down keeps a cluster unhealthy, and must not keep it from starting.
      long settled = System.nanoTime() + HEALTH_LIMIT.toNanos();
      while (!readiness.isHealthy(url(0)) && System.nanoTime() - settled < 0) {
        sleep(Duration.ofMillis(50));
      }
    }
  }

  /** Asks the nodes to stop, and kills those that have not done so in 30 seconds. */
  public void stop() {
    long deadline = System.nanoTime() + STOP_LIMIT.toNanos();
    handles().forEach(ProcessHandle::destroy);
    processes.values().forEach(process -> process.awaitExit(deadline));
    killAll();
  }

  /** Kills the nodes, which loses nothing that they acknowledged, and keeps their data. */
  @Override
  public void close() {
    killAll();
    try {
      Runtime.getRuntime().removeShutdownHook(killAtExit);
    } catch (IllegalStateException exiting) {
      // The hook is running, and has nothing left to do.
    }
  }

  private void startMissing() throws IOException {
    List<Integer> missing = IntStream.range(0, size).filter(n -> !isRunning(n)).boxed().toList();
    missing.forEach(node -> portsOf(node).forEach(ports::awaitFree));
    try (InputStream options = Resources.getResource(getClass(), OPTIONS).openStream()) {
      Files.copy(options, dir.resolve(OPTIONS), REPLACE_EXISTING);
    }
    if (!settings.detached) {
      Runtime.getRuntime().addShutdownHook(killAtExit);
    }
    try {
      for (int node : missing) {
        launch(node);
      }
      awaitServing();
    } catch (IOException | RuntimeException e) {
      missing.stream().filter(processes::containsKey).forEach(this::kill);
      if (isNew) {
        // Or the next try would inherit the flags and configuration that did not work.
        ClusterFile.delete(dir);
      }
      throw e;
    }
  }

  private synchronized void launch(int node) throws IOException {
    Files.createDirectories(data(node));
    processes.put(node, NodeProcess.start(settings.wrapper(node), data(node), javaArguments(node)));
    List<ClusterFile.Node> nodes = new ArrayList<>();
    for (int n = 0; n < size; n++) {
      long pid = processes.containsKey(n) ? process(n).pid() : -1;
      nodes.add(new ClusterFile.Node(url(n), pid, data(n).toString()));
    }
    new ClusterFile(ClusterFile.FORMAT, ports.first(), seeds, flags, nodes).write(dir);
  }

  private List<String> javaArguments(int node) {
    List<String> arguments = new ArrayList<>();
    long heapMib = nodesEach * heapMib(size * nodesEach, /* percent= */ 25);
    arguments.addAll(List.of("@" + dir.resolve(OPTIONS), "-Xmx" + heapMib + "m"));
    arguments.addAll(settings.jvmArguments(node));
    arguments.add("--data=" + data(node));
    arguments.add("--config=" + dir.resolve(CONFIG));
    arguments.add("--http=" + ports.http(node * nodesEach));
    arguments.add("--address=" + ports.peer(node * nodesEach));
    arguments.add("--nodes=" + size * nodesEach);
    arguments.add(
        IntStream.range(0, seeds)
            .mapToObj(seed -> ports.peer(seed * nodesEach))
            .collect(Collectors.joining(",", "--seeds=", "")));
    if (isNew
        && settings.forTrying
        && flags.stream().noneMatch(it -> it.startsWith("--rehearse"))) {
      arguments.add("--rehearse=0");
    }
    if (settings.secrets != null) {
      arguments.add("--credentials=" + settings.secrets.resolve("node"));
    }
    arguments.addAll(flags);
    arguments.addAll(settings.ownFlags(node));
    if (nodesEach > 1 && arguments.stream().noneMatch(it -> it.startsWith("--zone"))) {
      // All share one host, which would otherwise be their zone.
      arguments.add("--zone=machine" + node);
    }
    return arguments;
  }

  private IntStream portsOf(int node) {
    return IntStream.range(node * nodesEach, (node + 1) * nodesEach);
  }

  private void requireAllRunning() {
    for (int node = 0; node < size; node++) {
      if (!isRunning(node)) {
        throw new CommandException(
            "node %d has stopped. %s ends:\n%s"
                .formatted(node, log(node), process(node).lastWords()));
      }
    }
  }

  private NodeProcess process(int node) {
    return requireNonNull(processes.get(node), "no such node");
  }

  /** Keeps two commands from starting or stopping one folder's nodes at once. */
  private static FileChannel lock(Path dir) throws IOException {
    FileChannel channel = FileChannel.open(dir.resolve("cluster.lock"), CREATE, WRITE);
    channel.lock();
    return channel;
  }

  static void sleep(Duration time) {
    Uninterruptibles.sleepUninterruptibly(time);
  }
}
