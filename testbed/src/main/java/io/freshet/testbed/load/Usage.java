package io.freshet.testbed.load;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.DoubleStream;
import tools.jackson.databind.JsonNode;

/**
 * What one node has used so far. An amount that the node does not report is absent.
 *
 * @param amounts each under the name of the figure that its rate makes
 */
public record Usage(Map<String, Double> amounts) {
  static final String MACHINE_CORES = "machine_cores_busy";
  static final String SEGMENTS = "tcp_segments_per_second";
  static final String MESSAGES = "messages_per_second";
  static final String BYTES = "peer_bytes_per_second";
  static final String FSYNCS = "log_fsyncs_per_second";

  /** For nodes of which only the processes' CPU seconds are known. */
  public static List<Usage> ofCpu(double[] seconds) {
    return DoubleStream.of(seconds)
        .mapToObj(used -> new Usage(Map.of(Measurement.NODE_CORES, used)))
        .toList();
  }

  /**
   * Reads the answers of {@code /v1/node} and {@code /metrics}.
   *
   * @param withMachine false if another node answers for the same machine
   */
  static Usage read(JsonNode node, String metrics, boolean withMachine) {
    Map<String, Double> amounts = new TreeMap<>(Steps.read(metrics));
    Map.of(
            Measurement.NODE_CORES,
            "/cpu_seconds",
            BYTES,
            "/sent_bytes",
            FSYNCS,
            "/log_fsyncs",
            MACHINE_CORES,
            "/machine/cpu_seconds",
            SEGMENTS,
            "/machine/sent_tcp_segments")
        .forEach((name, pointer) -> {
          if (node.at(pointer).isNumber() && (withMachine || !pointer.startsWith("/machine"))) {
            amounts.put(name, node.at(pointer).asDouble());
          }
        });
    node.path("sent_messages")
        .forEachEntry((method, count) -> {
          amounts.put(MESSAGES + "." + method, count.asDouble());
          amounts.merge(MESSAGES, count.asDouble(), Double::sum);
        });
    return new Usage(amounts);
  }

  /** What all nodes used between two readings. Nothing if one restarted or did not answer. */
  static SortedMap<String, Double> between(List<Usage> before, List<Usage> after) {
    SortedMap<String, Double> used = new TreeMap<>();
    for (int node = 0; node < after.size(); node++) {
      if (node >= before.size() || !(after.get(node).cpu() >= before.get(node).cpu())) {
        return new TreeMap<>();
      }
      Map<String, Double> earlier = before.get(node).amounts;
      after
          .get(node)
          .amounts
          .forEach((name, amount) ->
              used.merge(name, amount - earlier.getOrDefault(name, 0.0), Double::sum));
    }
    return used;
  }

  /** The process's CPU seconds; NaN if they are unknown. */
  public double cpu() {
    return amounts.getOrDefault(Measurement.NODE_CORES, Double.NaN);
  }
}
