package io.freshet.control;

import io.freshet.consensus.Consensus;
import io.freshet.runtime.Defence;
import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.system.RuntimeSettings;
import io.freshet.runtime.system.SystemRuntime;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Measures the cut alone, on three processes. Each releases one shard 40 times a second and reads
 * 300 times a second, open-loop. Then the control leader is killed or frozen.
 *
 * <p>Arguments: an empty folder, the first of three ports, and {@code KILL} or {@code STOP}.
 */
final class CutBenchmark {
  private static final int NODES = 3;
  private static final int READS_A_SECOND = 300;
  private static final int RELEASES_A_SECOND = 40;

  private final List<Long> reads = new ArrayList<>();
  private final List<Long> releases = new ArrayList<>();
  private final Environment env;
  private final Control control;
  private long sequence;
  private int failed;
  private Duration cpuBefore = Duration.ZERO;
  private long nanosBefore;

  private CutBenchmark(Environment env, List<NodeId> seeds) {
    this.env = env;
    NodeSettings node = new NodeSettings(EnumSet.allOf(Role.class), "", "", seeds);
    control = new Control(env, new Consensus(env), node, ClusterSettings.of(NODES), _ -> {});
    control.hostShards((_, store) -> new Tally(store));
  }

  static void main(String[] args) throws Exception {
    if (args[2].matches("[0-9]")) {
      runNode(Path.of(args[0]), Integer.parseInt(args[1]), Integer.parseInt(args[2]));
      return;
    }
    List<Process> nodes = new ArrayList<>();
    try {
      for (int i = 0; i < NODES; i++) {
        nodes.add(
            new ProcessBuilder(
                    ProcessHandle.current().info().command().orElseThrow(),
                    "-Xmx512m",
                    "-XX:ActiveProcessorCount=2",
                    "-cp",
                    System.getProperty("java.class.path"),
                    CutBenchmark.class.getName(),
                    args[0],
                    args[1],
                    Integer.toString(i))
                .redirectError(Path.of(args[0], i + ".log").toFile())
                .start());
      }
      report("warm-up", nodes, 30);
      Process leader = report("healthy", nodes, 15);
      new ProcessBuilder("kill", "-" + args[2], Long.toString(leader.pid())).start().waitFor();
      report(args[2], nodes.stream().filter(node -> !node.equals(leader)).toList(), 6);
    } finally {
      nodes.forEach(Process::destroyForcibly);
    }
  }

  /** Prints each node's figures for the next seconds, and gives the control leader. */
  private static Process report(String phase, List<Process> nodes, int seconds) throws Exception {
    Thread.sleep(Duration.ofSeconds(seconds));
    Process leader = null;
    for (Process node : nodes) {
      node.getOutputStream().write('\n');
      node.getOutputStream().flush();
      BufferedReader output = node.inputReader();
      String line = output.readLine();
      System.out.println(phase + " " + line);
      leader = line.endsWith("leads") ? node : leader;
    }
    return leader;
  }

  private static void runNode(Path folder, int firstPort, int number) throws IOException {
    List<NodeId> seeds =
        IntStream.range(0, NODES)
            .mapToObj(i -> new NodeId("127.0.0.1:" + (firstPort + i)))
            .toList();
    InetSocketAddress bind =
        new InetSocketAddress(java.net.InetAddress.getLoopbackAddress(), firstPort + number);
    Environment env =
        SystemRuntime.start(
                new RuntimeSettings(seeds.get(number), bind, folder.resolve("node" + number), null),
                new SimpleMeterRegistry(),
                EnumSet.allOf(Defence.class),
                _ -> Runtime.getRuntime().halt(1))
            .environment();
    CutBenchmark node =
        CompletableFuture.supplyAsync(() -> new CutBenchmark(env, seeds), env.loop()).join();
    node.offer(READS_A_SECOND, node.reads, () -> node.control.cuts().read());
    node.offer(
        RELEASES_A_SECOND,
        node.releases,
        () -> node.control.cuts().release(number, ++node.sequence));
    while (System.in.read() >= 0) {
      env.loop().execute(node::print);
    }
    Runtime.getRuntime().halt(0);
  }

  private void offer(int perSecond, List<Long> nanos, Supplier<CompletableFuture<?>> call) {
    Random random = new Random();
    Thread.ofPlatform()
        .start(() -> {
          for (long next = System.nanoTime();
              ;
              next += (long) (random.nextExponential() * 1e9 / perSecond)) {
            LockSupport.parkNanos(next - System.nanoTime());
            long due = next;
            env.loop()
                .execute(() ->
                    call.get()
                        .whenComplete((_, failure) -> {
                          nanos.add(System.nanoTime() - due);
                          failed += failure == null ? 0 : 1;
                        }));
          }
        });
  }

  private void print() {
    Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    System.out.printf(
        "read %s  release %s  failed %d  cpu %.1f%%%s%n",
        takePercentiles(reads),
        takePercentiles(releases),
        failed,
        100.0 * cpu.minus(cpuBefore).toNanos() / (System.nanoTime() - nanosBefore),
        env.self().equals(control.admin().status().leader()) ? "  leads" : "");
    failed = 0;
    cpuBefore = cpu;
    nanosBefore = System.nanoTime();
  }

  private static String takePercentiles(List<Long> nanos) {
    List<Double> millis = nanos.stream().sorted().map(each -> each / 1e6).toList();
    nanos.clear();
    return "p50 %.2f p99 %.2f max %.0f ms"
        .formatted(
            millis.get(millis.size() / 2), millis.get(millis.size() * 99 / 100), millis.getLast());
  }
}
