package io.freshet.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.cli.CommandException;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A node's process, which may have been started by another program. */
public record NodeProcess(long pid, Path data) {
  private static final Duration POLL = Duration.ofMillis(10);

  /**
   * @param wrapper programs such as {@code taskset}, which replace themselves with the JVM
   */
  public static NodeProcess start(List<String> wrapper, Path data, List<String> javaArguments)
      throws IOException {
    List<String> command = new ArrayList<>(wrapper);
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(mark(data));
    command.add("-Djava.io.tmpdir=" + System.getProperty("java.io.tmpdir"));
    command.addAll(javaArguments);
    ProcessBuilder builder = new ProcessBuilder(command);
    // As in bin/freshet.
    builder
        .environment()
        .putIfAbsent(
            "MALLOC_ARENA_MAX", Integer.toString(Runtime.getRuntime().availableProcessors()));
    Process process =
        builder
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log(data).toFile()))
            .start();
    // A process has no command line for a moment at each exec, and would pass for one that ended.
    while (process.isAlive()) {
      Optional<NodeProcess> node =
          Stream.concat(Stream.of(process.toHandle()), process.descendants())
              .filter(NodeProcess::isJvm)
              .map(jvm -> new NodeProcess(jvm.pid(), data))
              .filter(NodeProcess::isRunning)
              .findFirst();
      if (node.isPresent()) {
        return node.get();
      }
      LocalCluster.sleep(POLL);
    }
    return new NodeProcess(process.pid(), data);
  }

  /** {@code java} may be a link to, or a script around, the program that runs this JVM too. */
  private static boolean isJvm(ProcessHandle process) {
    Optional<String> program = process.info().command();
    return program.orElse("").endsWith("/java")
        || program.equals(ProcessHandle.current().info().command());
  }

  public static Path log(Path data) {
    return data.resolveSibling(data.getFileName() + ".log");
  }

  private static String mark(Path data) {
    return "-Dfreshet.local.node=" + data;
  }

  /** The process, unless it has ended. A process id alone may since have gone to a stranger. */
  public Optional<ProcessHandle> handle() {
    return ProcessHandle.of(pid)
        .filter(process -> process.info().commandLine().orElse("").contains(mark(data) + " "));
  }

  /** The nodes that it runs for {@code --processes}. They inherit its mark. */
  List<NodeProcess> children() {
    return handle().stream()
        .flatMap(ProcessHandle::children)
        .map(child -> new NodeProcess(child.pid(), data))
        .toList();
  }

  public boolean isRunning() {
    return handle().isPresent();
  }

  public void signal(String name) {
    if (!isRunning()) {
      throw new CommandException(
          "the node in " + data + " is not running. Its log ends:\n" + lastWords());
    }
    try {
      // Java can send only TERM and KILL.
      new ProcessBuilder("sh", "-c", "kill -" + name + " " + pid).start().onExit().join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether the process was gone by the deadline, a reading of {@link System#nanoTime}. */
  boolean awaitExit(long deadline) {
    while (isRunning()) {
      if (System.nanoTime() - deadline > 0) {
        return false;
      }
      LocalCluster.sleep(POLL);
    }
    return true;
  }

  /** The end of the log, for an error message. */
  String lastWords() {
    try {
      List<String> lines = new String(Files.readAllBytes(log(data)), UTF_8).lines().toList();
      return String.join("\n", lines.subList(Math.max(0, lines.size() - 8), lines.size()));
    } catch (IOException e) {
      return "(" + log(data) + " cannot be read)";
    }
  }
}
