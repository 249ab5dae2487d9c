package io.freshet.testbed.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import io.freshet.cli.CommandException;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Tasks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;

/** A peer's nodes, numbered as they are launched. They end when this process does. */
final class PeerProcesses implements AutoCloseable {
  private static final Duration START_LIMIT = Duration.ofMinutes(5);

  private final String name;
  private final Path dir;
  private final List<String> cpus;
  private final List<Process> processes = new CopyOnWriteArrayList<>();

  /**
   * @param cpus a list of CPUs for each node, or none
   */
  PeerProcesses(String name, Path dir, List<String> cpus) {
    this.name = name;
    this.dir = dir;
    this.cpus = cpus;
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  static String resource(String name) {
    try {
      return Resources.toString(Resources.getResource(PeerProcesses.class, name), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void launch(List<String> program, Path folder, Map<String, String> variables) throws IOException {
    int node = processes.size();
    List<String> command = new ArrayList<>();
    if (!cpus.isEmpty()) {
      command.addAll(List.of("taskset", "-c", cpus.get(node)));
    }
    command.addAll(program);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(output(node).toFile());
    builder.environment().putAll(variables);
    processes.add(builder.start());
  }

  /** Returns once every node answers a GET of the path. */
  void await(List<String> urls, String path) throws IOException {
    long deadline = System.nanoTime() + START_LIMIT.toNanos();
    try (Http http = new Http(urls, Duration.ofSeconds(5))) {
      while (!IntStream.range(0, urls.size()).allMatch(node -> http.get(node, path).isOk())) {
        requireRunning();
        if (System.nanoTime() > deadline) {
          throw new CommandException(
              name + " has not started after " + START_LIMIT.toSeconds() + " s");
        }
        Tasks.sleep(Duration.ofMillis(250));
      }
    }
  }

  List<ProcessHandle> handles() {
    return processes.stream().map(Process::toHandle).toList();
  }

  private Path output(int node) {
    return dir.resolve("node" + node + ".out");
  }

  private void requireRunning() throws IOException {
    for (int node = 0; node < processes.size(); node++) {
      if (!processes.get(node).isAlive()) {
        List<String> lines = Files.readAllLines(output(node));
        throw new CommandException(
            "a node of "
                + name
                + " has stopped:\n"
                + String.join("\n", lines.subList(Math.max(0, lines.size() - 30), lines.size())));
      }
    }
  }

  @Override
  public void close() {
    processes.forEach(Process::destroyForcibly);
    processes.stream().filter(Process::isAlive).forEach(process -> process.onExit().join());
  }
}
