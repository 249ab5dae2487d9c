package io.freshet.testbed.sources;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.freshet.cli.CommandException;
import io.freshet.cli.cluster.Ports;
import io.freshet.testbed.load.Tasks;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A child process that serves from a temporary folder, and ends with this program at the latest.
 */
public final class ServerProcess implements AutoCloseable {
  private static final Set<Integer> GIVEN_PORTS = ConcurrentHashMap.newKeySet();
  private static final Duration START_LIMIT = Duration.ofMinutes(2);

  final Path folder;
  private final String name;
  private final Thread closeAtExit = new Thread(this::remove);
  private volatile @Nullable Process process;

  ServerProcess(String name) throws IOException {
    this.name = name;
    folder = Files.createTempDirectory("freshet-" + name);
    Runtime.getRuntime().addShutdownHook(closeAtExit);
  }

  public static int freePort() throws IOException {
    for (int tries = 0; tries < 100; tries++) {
      // Below the ports of outgoing connections, which some systems start at 16,384. Among those, a
      // client that dials a server before it is up may be connected to itself, and take its port.
      int port = ThreadLocalRandom.current().nextInt(2_000, 5_000);
      if (GIVEN_PORTS.add(port) && Ports.claim(port)) {
        return port;
      }
    }
    throw new IOException("no free port was found from 2000 to 4999");
  }

  /** A JVM with this program's class path. */
  public static ProcessBuilder java(String... arguments) {
    ProcessBuilder command =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx512m",
            "-cp",
            Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator)));
    command.command().addAll(List.of(arguments));
    return command;
  }

  Path log() {
    return folder.resolve("server.log");
  }

  /** Runs a command to its end. */
  void run(ProcessBuilder command) throws IOException {
    Process server = process;
    int status = launch(command).onExit().join().exitValue();
    process = server;
    if (status != 0) {
      throw failure("could not be set up");
    }
  }

  /** Starts the server, and returns once it is ready. */
  void start(ProcessBuilder command, BooleanSupplier ready) throws IOException {
    Process started = launch(command);
    long deadline = System.nanoTime() + START_LIMIT.toNanos();
    while (!ready.getAsBoolean()) {
      if (!started.isAlive() || System.nanoTime() - deadline > 0) {
        throw failure("did not start");
      }
      Tasks.sleep(Duration.ofMillis(50));
    }
  }

  /** Ends the server and its children as {@code kill -9} does. */
  void kill() {
    Process running = process;
    // The id of one that has ended may be a stranger's by now, and the calls below go by the id.
    if (running != null && running.isAlive()) {
      List<ProcessHandle> family =
          Stream.concat(Stream.of(running.toHandle()), running.descendants()).toList();
      family.forEach(ProcessHandle::destroyForcibly);
      running.onExit().join();
    }
  }

  private Process launch(ProcessBuilder command) throws IOException {
    Process started =
        command
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log().toFile()))
            .start();
    process = started;
    return started;
  }

  /** It quotes the end of the server's log. */
  CommandException failure(String what) {
    List<String> lines;
    try {
      lines = Files.readAllLines(log());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    List<String> last = lines.subList(Math.max(0, lines.size() - 15), lines.size());
    return new CommandException(name + " " + what + ":\n" + String.join("\n", last));
  }

  private synchronized void remove() {
    kill();
    try {
      if (Files.exists(folder)) {
        MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    remove();
    try {
      Runtime.getRuntime().removeShutdownHook(closeAtExit);
    } catch (IllegalStateException exiting) {
      // The hook is running, and has nothing left to do.
    }
  }
}
