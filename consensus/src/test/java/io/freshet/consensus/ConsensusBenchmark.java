package io.freshet.consensus;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.freshet.runtime.Defence;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.system.RuntimeSettings;
import io.freshet.runtime.system.SystemRuntime;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Measures three nodes on real sockets and disks, all in this process, with a machine that does
 * nothing. Its arguments are an empty folder, the first of three ports, and the number of groups.
 */
final class ConsensusBenchmark {
  private static final int SECONDS = 5;

  private static final class Idle implements StateMachine<Long> {
    @Override
    public Long apply(long index, ByteString entry) {
      return index;
    }

    @Override
    public CompletableFuture<Void> writeBack() {
      return completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> close() {
      return completedFuture(null);
    }
  }

  private record Node(SystemRuntime runtime, List<Replica<Idle, Long>> replicas) {
    Loop loop() {
      return runtime.environment().loop();
    }

    boolean leads(int group) {
      return CompletableFuture.supplyAsync(replicas.get(group)::isLeader, loop()).join();
    }
  }

  private final Path folder;
  private final int firstPort;
  private final int groups;
  private final MeterRegistry meters = new SimpleMeterRegistry();
  private final Node[] nodes = new Node[3];

  private ConsensusBenchmark(Path folder, int firstPort, int groups) {
    this.folder = folder;
    this.firstPort = firstPort;
    this.groups = groups;
  }

  public static void main(String[] args) throws InterruptedException {
    new ConsensusBenchmark(Path.of(args[0]), Integer.parseInt(args[1]), Integer.parseInt(args[2]))
        .run();
    System.exit(0);
  }

  private void run() throws InterruptedException {
    Arrays.setAll(nodes, this::start);
    for (int i = 0; i < 3; i++) {
      load("warm-up", 10_000, 200);
    }
    load("load", 300, 2000);
    load("load", 3000, 2000);
    load("load", 20_000, 200);
    load("load", 200, 200_000);
    Thread.sleep(2000);
    long before = cpuNanos();
    Thread.sleep(SECONDS * 1000L);
    System.out.printf("idle: %.2f%% of a core a node%n", (cpuNanos() - before) / 3e7 / SECONDS);
    for (int i = 0; i < 5; i++) {
      failOver("process ends", node -> node.runtime().close());
      failOver(
          "loop freezes", node -> node.loop().execute(() -> LockSupport.parkNanos(2_000_000_000L)));
    }
  }

  private NodeId id(int node) {
    return new NodeId("127.0.0.1:" + (firstPort + node));
  }

  private Node start(int node) {
    InetSocketAddress bind =
        new InetSocketAddress(InetAddress.getLoopbackAddress(), firstPort + node);
    SystemRuntime runtime =
        SystemRuntime.start(
            new RuntimeSettings(id(node), bind, folder.resolve("node" + node), null),
            meters,
            EnumSet.allOf(Defence.class),
            Throwable::printStackTrace);
    Supplier<Node> open =
        () -> {
          Consensus consensus = new Consensus(runtime.environment());
          List<NodeId> founders = List.of(id(0), id(1), id(2));
          List<Replica<Idle, Long>> replicas = new ArrayList<>();
          for (int group = 0; group < groups; group++) {
            replicas.add(consensus.open("g" + group, founders, _ -> new Idle()));
          }
          return new Node(runtime, replicas);
        };
    return CompletableFuture.supplyAsync(open, runtime.environment().loop()).join();
  }

  private int awaitLeader(int group, int except) {
    for (int node = 0; ; node = (node + 1) % nodes.length) {
      if (node != except && nodes[node].leads(group)) {
        return node;
      }
      LockSupport.parkNanos(500_000);
    }
  }

  /** Proposes at a fixed rate, and times each entry from when it was due. */
  private void load(String name, int rate, int bytes) throws InterruptedException {
    List<Node> leaders =
        IntStream.range(0, groups).mapToObj(g -> nodes[awaitLeader(g, -1)]).toList();
    ByteString entry = ByteString.copyFrom(new byte[bytes]);
    long[] latencies = new long[rate * SECONDS];
    CountDownLatch open = new CountDownLatch(latencies.length);
    AtomicInteger failed = new AtomicInteger();
    double electionsBefore = meters.counter("freshet.raft.leaderships").count();
    long cpuBefore = cpuNanos();
    long began = System.nanoTime();
    for (int i = 0; i < latencies.length; i++) {
      int number = i;
      long due = began + i * 1_000_000_000L / rate;
      LockSupport.parkNanos(due - System.nanoTime());
      Node leader = leaders.get(i % groups);
      Futures.onLoop(leader.loop(), () -> leader.replicas().get(number % groups).propose(entry))
          .whenComplete((_, failure) -> {
            latencies[number] = System.nanoTime() - due;
            failed.addAndGet(failure == null ? 0 : 1);
            open.countDown();
          });
    }
    open.await();
    Arrays.sort(latencies);
    System.out.printf(
        "%s: %d/s of %d B: %.0f us of CPU an entry on all nodes, p50 %.1f ms, p99 %.1f ms,"
            + " %d failed, %.0f elections%n",
        name,
        rate,
        bytes,
        (cpuNanos() - cpuBefore) / 1e3 / latencies.length,
        latencies[latencies.length / 2] / 1e6,
        latencies[latencies.length * 99 / 100] / 1e6,
        failed.get(),
        meters.counter("freshet.raft.leaderships").count() - electionsBefore);
  }

  private void failOver(String name, Consumer<Node> fault) throws InterruptedException {
    int old = awaitLeader(0, -1);
    long began = System.nanoTime();
    fault.accept(nodes[old]);
    awaitLeader(0, old);
    System.out.printf("%s: a leader after %.0f ms%n", name, (System.nanoTime() - began) / 1e6);
    nodes[old].runtime().close();
    nodes[old] = start(old);
    Thread.sleep(2000);
  }

  /** Of the whole process but this thread, which only makes the load. */
  private static long cpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos()
        - ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
