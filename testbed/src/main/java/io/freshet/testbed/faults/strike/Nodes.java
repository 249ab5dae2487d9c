package io.freshet.testbed.faults.strike;

import static java.util.Objects.requireNonNull;

import com.google.common.io.Resources;
import io.freshet.cli.CommandException;
import io.freshet.cli.Main;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.cluster.NodeProcess;
import io.freshet.cli.cluster.Ports;
import io.freshet.cli.credentials.CredentialsCommand;
import io.freshet.runtime.Defence;
import io.freshet.testbed.bench.UndefendedNode;
import io.freshet.testbed.faults.clients.Access;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/**
 * The processes of a trial. Unlike those of a {@link LocalCluster}, they can differ in roles and
 * disks, speak TLS, and reach each other through a {@link Relay}.
 */
public final class Nodes implements AutoCloseable {
  /**
   * @param roles of each node, as {@code --roles} takes them. Those with a gateway come first.
   * @param port the first one, or 0 for free ones
   * @param smallDisk where the first staging node keeps its data, if not with the others
   * @param earlier the {@code lib} folder of a release that each node runs until it is upgraded
   * @param later the class path that a node runs from then on
   */
  public record Layout(
      List<String> roles,
      int port,
      boolean tls,
      @Nullable Defence without,
      @Nullable Path smallDisk,
      @Nullable Path earlier,
      String later) {
    public Layout(
        List<String> roles,
        int port,
        boolean tls,
        @Nullable Defence without,
        @Nullable Path smallDisk,
        @Nullable Path earlier) {
      this(roles, port, tls, without, smallDisk, earlier, OWN_CLASS_PATH);
    }

    public static final List<String> COMBINED =
        Collections.nCopies(3, "control,staging,assembler,search,gateway,source");
    public static final List<String> SEPARATE =
        Stream.of(
                Collections.nCopies(3, "control,gateway,source"),
                Collections.nCopies(3, "staging"),
                Collections.nCopies(2, "assembler"),
                Collections.nCopies(3, "search"))
            .flatMap(List::stream)
            .toList();

    /** No node holds more than a quarter of the shards, so searches travel in batches, by hubs. */
    public static final List<String> WIDE =
        Stream.of(
                Collections.nCopies(3, "control,staging,assembler,gateway,source"),
                Collections.nCopies(8, "search"))
            .flatMap(List::stream)
            .toList();

    /** The control group can be lost without any shard. */
    public static final List<String> CONTROL_APART =
        Stream.of(
                Collections.nCopies(3, "control,gateway"),
                Collections.nCopies(3, "staging,assembler,search,gateway,source"))
            .flatMap(List::stream)
            .toList();

    /** Adds a node like the last one that has the staging role. */
    public static List<String> withSpare(List<String> roles) {
      String staging = roles.stream().filter(it -> it.contains("staging")).toList().getLast();
      return Stream.concat(roles.stream(), Stream.of(staging)).toList();
    }
  }

  private static final String OWN_CLASS_PATH = System.getProperty("java.class.path");

  private final Map<Integer, NodeProcess> processes = new ConcurrentHashMap<>();
  private final Set<Integer> upgraded = new HashSet<>();
  private final Thread killAtExit = new Thread(() -> kill(all()));
  private final Path dir;
  private final Layout layout;
  private final Ports ports;
  private final @Nullable Relay relay;
  private final @Nullable Clocks clocks;

  public Nodes(Path dir, Layout layout, List<Fault> faults, String configuration)
      throws IOException {
    boolean relayed = faults.stream().anyMatch(Fault::needsRelay);
    clocks = faults.stream().anyMatch(Fault::setsClocks) ? new Clocks(dir) : null;
    this.dir = dir;
    this.layout = layout;
    ports = layout.port() == 0 ? Ports.free(layout.roles().size()) : new Ports(layout.port());
    relay = relayed ? new Relay(all().stream().map(ports::peerPort).toList()) : null;
    Files.writeString(dir.resolve("config.yaml"), configuration);
    Files.write(
        dir.resolve("node.options"),
        Resources.toByteArray(Resources.getResource(LocalCluster.class, "node.options")));
    for (int node : all()) {
      StringBuilder hosts = new StringBuilder("127.0.0.1 localhost\n");
      for (int peer : all()) {
        String address = relayed && peer != node ? Relay.addressFor(node) : "127.0.0.1";
        hosts.append(address).append(' ').append(host(peer)).append('\n');
      }
      Files.writeString(dir.resolve("hosts" + node), hosts);
    }
    if (layout.tls()) {
      new CommandLine(new CredentialsCommand())
          .setOut(new PrintWriter(Writer.nullWriter()))
          .execute("--dir=" + dir.resolve("secrets"), "--host=127.0.0.1");
    }
    Runtime.getRuntime().addShutdownHook(killAtExit);
    all().forEach(this::start);
  }

  public Access access() {
    String scheme = layout.tls() ? "https://" : "http://";
    List<String> urls =
        withRole("gateway").stream().map(node -> scheme + ports.http(node)).toList();
    return layout.tls()
        ? new Access(urls, dir.resolve("secrets/ca.pem"), dir.resolve("secrets/admin.key"))
        : new Access(urls, null, null);
  }

  /** The way in through one node, which need not be a gateway. */
  Access accessTo(int node) {
    Access all = access();
    String url = (layout.tls() ? "https://" : "http://") + ports.http(node);
    return new Access(List.of(url), all.authority(), all.keyFile());
  }

  List<Integer> all() {
    return IntStream.range(0, layout.roles().size()).boxed().toList();
  }

  List<Integer> withRole(String role) {
    return all().stream().filter(node -> layout.roles().get(node).contains(role)).toList();
  }

  Optional<Integer> named(String address) {
    return all().stream().filter(node -> address(node).equals(address)).findFirst();
  }

  Relay relay() {
    return requireNonNull(relay);
  }

  Clocks clocks() {
    return requireNonNull(clocks);
  }

  public List<Path> disks() {
    return all().stream().map(this::data).toList();
  }

  Path data(int node) {
    Path small = node == withRole("staging").getFirst() ? layout.smallDisk() : null;
    return Objects.requireNonNullElse(small, dir).resolve(host(node));
  }

  public String configuration() throws IOException {
    return Files.readString(dir.resolve("config.yaml"));
  }

  Path log(int node) {
    return NodeProcess.log(dir.resolve(host(node)));
  }

  /** Fails if a node that nobody stopped has ended. */
  void requireRunning() {
    processes.forEach((node, process) -> {
      if (!process.isRunning()) {
        throw new CommandException("node " + node + " has stopped itself; see " + log(node));
      }
    });
  }

  /** From its next start, the node runs the later release. */
  void upgrade(int node) {
    upgraded.add(node);
  }

  void rollBack(int node) {
    upgraded.remove(node);
  }

  boolean isRunning(int node) {
    return processes.containsKey(node) && processes.get(node).isRunning();
  }

  public void start(int node) {
    Path earlier = upgraded.contains(node) ? null : layout.earlier();
    List<String> command = new ArrayList<>();
    command.add("@" + Objects.requireNonNullElse(earlier, dir).resolve("node.options"));
    command.add("-Xmx" + Math.min(1024, LocalCluster.heapMib(all().size())) + "m");
    command.add("-XX:ActiveProcessorCount=2");
    command.add("-Djdk.net.hosts.file=" + dir.resolve("hosts" + node));
    String first = earlier == null ? OWN_CLASS_PATH : earlier + "/*";
    command.addAll(List.of("-cp", upgraded.contains(node) ? layout.later() : first));
    command.addAll(
        layout.without() == null
            ? List.of(Main.class.getName(), "node")
            : List.of(UndefendedNode.class.getName(), layout.without().name()));
    command.add("--data=" + data(node));
    command.add("--config=" + dir.resolve("config.yaml"));
    command.add("--http=" + ports.http(node));
    command.add("--address=" + address(node));
    command.add("--seeds=" + String.join(",", address(0), address(1), address(2)));
    command.add("--nodes=" + all().size());
    command.add("--roles=" + layout.roles().get(node));
    if (layout.roles().equals(Layout.WIDE)) {
      command.addAll(List.of("--shards=4", "--search-copies=2"));
    }
    if (layout.tls()) {
      command.add("--credentials=" + dir.resolve("secrets/node"));
    }
    try {
      List<String> wrapper = clocks == null ? List.of() : clocks.wrapper(node);
      // The name places the log, which must not be on a disk that a fault fills.
      processes.put(node, NodeProcess.start(wrapper, dir.resolve(host(node)), command));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Ends the nodes at the same moment, as {@code kill -9} does. */
  void kill(List<Integer> nodes) {
    List<ProcessHandle> doomed =
        nodes.stream()
            .map(processes::remove)
            .filter(Objects::nonNull)
            .flatMap(process -> process.handle().stream())
            .toList();
    doomed.forEach(ProcessHandle::destroyForcibly);
    doomed.forEach(process -> process.onExit().join());
  }

  /** Kills the nodes, and drops what they kept in their machines' memory, as a reboot would. */
  void powerOff(List<Integer> nodes) throws IOException {
    List<Path> notes = new ArrayList<>();
    for (int node : nodes) {
      notes.addAll(Disks.openInMemory(pid(node)));
    }
    kill(nodes);
    for (Path note : notes) {
      Files.delete(note);
    }
  }

  /** Asks a node to stop, and says whether it has within a minute. */
  boolean stop(int node) {
    requireRunning();
    ProcessHandle process = requireNonNull(processes.get(node)).handle().orElseThrow();
    process.destroy();
    boolean stopped =
        !process.onExit().completeOnTimeout(process, 1, TimeUnit.MINUTES).join().isAlive();
    kill(List.of(node));
    return stopped;
  }

  long pid(int node) {
    return requireNonNull(processes.get(node)).pid();
  }

  void signal(int node, String name) {
    requireNonNull(processes.get(node)).signal(name);
  }

  private static String host(int node) {
    return "n" + node + ".test";
  }

  String address(int node) {
    return host(node) + ":" + ports.peerPort(node);
  }

  @Override
  public void close() throws IOException {
    kill(all());
    Runtime.getRuntime().removeShutdownHook(killAtExit);
    if (relay != null) {
      relay.close();
    }
  }
}
