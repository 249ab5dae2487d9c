package io.freshet.cli.processes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ExitCode;

/** Runs a machine's nodes as child processes, each watched by a thread of its own. */
public final class Supervisor {
  private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);
  private static final Duration PAUSE = Duration.ofSeconds(2);

  /** If all nodes fail within this time, the cause is the machine's, and the command fails too. */
  private static final Duration TOGETHER = Duration.ofSeconds(10);

  private final int count;
  private final IntFunction<List<String>> commands;
  private final CompletableFuture<Integer> exitCode = new CompletableFuture<>();
  private final Map<Integer, Process> running = new HashMap<>();
  private final Map<Integer, Long> failedAt = new HashMap<>();

  private Supervisor(int count, IntFunction<List<String>> commands) {
    this.count = count;
    this.commands = commands;
  }

  /**
   * Runs nodes with this JVM's options, until it is told to stop or they cannot run.
   *
   * @param arguments gives a node's main class and its arguments
   * @return the command's exit code
   */
  public static int run(Processes processes, IntFunction<List<String>> arguments) {
    List<String> jvm = new ArrayList<>();
    jvm.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    jvm.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    jvm.addAll(
        processes.shareOf(
            Runtime.getRuntime().availableProcessors(),
            ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getInit(),
            Runtime.getRuntime().maxMemory()));
    jvm.addAll(List.of("-cp", System.getProperty("java.class.path")));
    return new Supervisor(
            processes.count(),
            node -> {
              List<String> command = new ArrayList<>(jvm);
              command.addAll(arguments.apply(node));
              return command;
            })
        .run();
  }

  /** In a node: ends it at once when its supervisor is killed, which closes its standard input. */
  public static void endWithSupervisor() {
    Thread.ofPlatform()
        .daemon()
        .name("supervisor-watch")
        .start(() -> {
          try {
            System.in.transferTo(OutputStream.nullOutputStream());
          } catch (IOException closed) {
            LOG.debug("The supervisor's pipe has failed", closed);
          }
          Runtime.getRuntime().halt(ExitCode.SOFTWARE);
        });
  }

  private int run() {
    Runtime.getRuntime().addShutdownHook(new Thread(this::stop, "freshet-stop"));
    for (int each = 0; each < count; each++) {
      int node = each;
      Thread.ofPlatform().daemon().name("process-" + node).start(() -> keepRunning(node));
    }
    int code = exitCode.join();
    stop();
    return code;
  }

  private void keepRunning(int node) {
    try {
      for (Process process = start(node); process != null; process = start(node)) {
        try (BufferedReader log = process.inputReader(UTF_8)) {
          log.lines().forEach(line -> System.err.println("[" + node + "] " + line));
        }
        ended(node, process.onExit().join().exitValue());
        Uninterruptibles.sleepUninterruptibly(PAUSE);
      }
    } catch (IOException | RuntimeException e) {
      LOG.error("Process {} cannot be run, so all stop", node, e);
      exitCode.complete(ExitCode.SOFTWARE);
    }
  }

  /** Null once the command is ending. */
  private synchronized @Nullable Process start(int node) throws IOException {
    if (exitCode.isDone()) {
      return null;
    }
    ProcessBuilder builder = new ProcessBuilder(commands.apply(node)).redirectErrorStream(true);
    builder
        .environment()
        .put(
            "MALLOC_ARENA_MAX",
            "" + Math.ceilDiv(Runtime.getRuntime().availableProcessors(), count));
    Process process = builder.start();
    running.put(node, process);
    LOG.info("Process {} has started with pid {}", node, process.pid());
    return process;
  }

  private synchronized void ended(int node, int code) {
    long now = System.nanoTime();
    if (code == ExitCode.SOFTWARE) {
      failedAt.put(node, now);
    }
    failedAt.values().removeIf(at -> now - at > TOGETHER.toNanos());
    if (code == ExitCode.USAGE || failedAt.size() == count) {
      exitCode.complete(code);
    } else if (!exitCode.isDone()) {
      LOG.warn(
          "Process {} has ended with code {}, and starts again in {} s",
          node,
          code,
          PAUSE.toSeconds());
    }
  }

  /** Asks every node to stop, which hands its leaderships over, and waits for them. */
  private void stop() {
    List<Process> stopping;
    synchronized (this) {
      exitCode.complete(ExitCode.OK);
      stopping = List.copyOf(running.values());
    }
    // Process.destroy would also close the node's input, and so end it at once.
    stopping.forEach(process -> process.toHandle().destroy());
    stopping.forEach(process -> process.onExit().join());
  }
}
