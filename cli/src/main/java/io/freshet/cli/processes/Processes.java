package io.freshet.cli.processes;

import com.google.common.net.HostAndPort;
import io.freshet.model.InvalidInputException;
import io.freshet.runtime.system.MachineShare;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How the nodes of one command divide its folder, its ports and its machine. They are numbered from
 * 0, and node 0 has the folder and the ports that a single node would have.
 */
public record Processes(int count) {
  private static final int MOST = 64;
  private static final int LAST_PORT = 65_535;
  private static final long LEAST_HEAP_BYTES = 256 << 20;

  /** A node keeps about this many cores busy with changes, and has been sized for this heap. */
  private static final int CORES_A_NODE = 2;

  private static final long ADVISED_HEAP_BYTES = 900 << 20;

  public Processes {
    if (count < 1 || count > MOST) {
      throw new InvalidInputException("--processes takes 1 to " + MOST + ", not " + count);
    }
  }

  /** How many nodes would make the most of these cores and this heap. */
  public static int advised(int cores, long heapBytes) {
    return Math.clamp(Math.min(cores / CORES_A_NODE, heapBytes / ADVISED_HEAP_BYTES), 1, MOST);
  }

  public static Path folderOf(int node, Path data) {
    return node == 0 ? data : data.resolve(MachineShare.OTHER_NODES).resolve("" + node);
  }

  public static HostAndPort addressOf(int node, HostAndPort first) {
    return HostAndPort.fromParts(first.getHost(), first.getPort() + node);
  }

  /**
   * A node that is left out would take its copies with it, and nobody would have asked for that.
   */
  public void requireAllOf(Path data) throws IOException {
    Path others = data.resolve(MachineShare.OTHER_NODES);
    if (!Files.isDirectory(others)) {
      return;
    }
    List<Path> started = IntStream.range(1, count).mapToObj(node -> folderOf(node, data)).toList();
    try (Stream<Path> folders = Files.list(others)) {
      List<Path> left = folders.filter(folder -> !started.contains(folder)).sorted().toList();
      if (!left.isEmpty()) {
        throw new InvalidInputException(
            ("--processes %d leaves out the nodes in %s. Give the earlier number. To run fewer, drain"
                    + " those nodes first, and then delete their folders")
                .formatted(count, left));
      }
    }
  }

  public void requirePorts(HostAndPort clients, HostAndPort peers) {
    boolean overlap =
        clients.getHost().equals(peers.getHost())
            && Math.abs(clients.getPort() - peers.getPort()) < count;
    if (overlap || Math.max(clients.getPort(), peers.getPort()) + count - 1 > LAST_PORT) {
      throw new InvalidInputException(
          ("--processes %d takes that many ports from each of --http and --address, and those from"
                  + " %d and %d overlap or pass 65535")
              .formatted(count, clients.getPort(), peers.getPort()));
    }
  }

  /** The JVM options that give one node its share of these cores and this heap. */
  List<String> shareOf(int cores, long firstHeapBytes, long heapBytes) {
    long heap = heapBytes / count;
    if (heap < LEAST_HEAP_BYTES) {
      throw new InvalidInputException(
          ("--processes %d would divide a heap of %d MiB, and each node needs at least %d MiB."
                  + " Run fewer, or raise -Xmx in FRESHET_JAVA_OPTS")
              .formatted(count, heapBytes >> 20, LEAST_HEAP_BYTES >> 20));
    }
    return List.of(
        "-D" + MachineShare.PROPERTY + "=" + count,
        "-XX:ActiveProcessorCount=" + Math.ceilDiv(cores, count),
        "-Xms" + (Math.min(firstHeapBytes, heap) >> 20) + "m",
        "-Xmx" + (heap >> 20) + "m");
  }
}
