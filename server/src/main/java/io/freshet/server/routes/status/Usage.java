package io.freshet.server.routes.status;

import io.freshet.runtime.Environment;
import io.freshet.runtime.network.SocketTransport;
import io.freshet.server.routes.write.OutcomeCounters;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * This process's use of its machine, since it started.
 *
 * @param outcomes of the lines that it has answered as a gateway
 * @param sentMessages to other nodes, by method
 * @param machine what all of the machine's processes and its kernel have used since it booted. Most
 *     of a message's cost shows only there. Empty except on Linux
 */
record Usage(
    String id,
    double cpuSeconds,
    long heapUsedBytes,
    double uptimeSeconds,
    Map<String, Long> outcomes,
    Map<String, Long> sentMessages,
    long sentBytes,
    long logFsyncs,
    Map<String, Number> machine) {
  private static final double JIFFIES_A_SECOND = 100;

  static Usage of(Environment environment) {
    Runtime jvm = Runtime.getRuntime();
    MeterRegistry meters = environment.meters();
    Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    Map<String, Long> messages = new TreeMap<>();
    for (Counter sent : meters.find(SocketTransport.SENT_BY_METHOD).counters()) {
      messages.put(sent.getId().getTag("method"), (long) sent.count());
    }
    return new Usage(
        environment.self().address(),
        cpu.toMillis() / 1e3,
        jvm.totalMemory() - jvm.freeMemory(),
        ManagementFactory.getRuntimeMXBean().getUptime() / 1e3,
        OutcomeCounters.totals(meters),
        messages,
        (long) meters.counter(SocketTransport.SENT_BYTES).count(),
        (long) meters.counter("freshet.raft.fsyncs").count(),
        ofMachine());
  }

  private static Map<String, Number> ofMachine() {
    try {
      List<String> cpu = rows("/proc/stat", "cpu ").getFirst();
      // User, nice, system, interrupts and soft interrupts: all but idle, waiting and stolen time.
      long busy = IntStream.of(1, 2, 3, 6, 7).mapToLong(at -> Long.parseLong(cpu.get(at))).sum();
      List<List<String>> tcp = rows("/proc/net/snmp", "Tcp:");
      long segments = Long.parseLong(tcp.getLast().get(tcp.getFirst().indexOf("OutSegs")));
      return Map.of("cpu_seconds", busy / JIFFIES_A_SECOND, "sent_tcp_segments", segments);
    } catch (IOException notLinux) {
      return Map.of();
    }
  }

  private static List<List<String>> rows(String file, String start) throws IOException {
    return Files.readAllLines(Path.of(file)).stream()
        .filter(line -> line.startsWith(start))
        .map(line -> List.of(line.split(" +")))
        .toList();
  }
}
