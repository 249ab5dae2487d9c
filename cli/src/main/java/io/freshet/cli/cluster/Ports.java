package io.freshet.cli.cluster;

import io.freshet.cli.CommandException;
import io.freshet.model.InvalidInputException;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A local cluster's ports: HTTP from {@code first}, and node-to-node traffic from 500 above. */
public record Ports(int first) {
  static final int MAX_NODES = 500;
  private static final Duration RELEASE_LIMIT = Duration.ofSeconds(5);
  private static final int MOST_CLAIMS = 100;
  private static final Deque<DatagramSocket> CLAIMS = new ArrayDeque<>();

  public Ports {
    if (first < 1 || first > 65_536 - 2 * MAX_NODES) {
      throw new InvalidInputException("the port must be from 1 to 64536, not " + first);
    }
  }

  /** Claims free ports, below the range that systems give to outgoing connections. */
  public static Ports free(int nodes) {
    return ThreadLocalRandom.current()
        .ints(1000, 10_000, 15_000)
        .mapToObj(Ports::new)
        .filter(ports ->
            IntStream.range(0, nodes)
                .allMatch(node -> claim(ports.httpPort(node)) && claim(ports.peerPort(node))))
        .findFirst()
        .orElseThrow(() -> new CommandException("no free ports were found from 10000 to 15999"));
  }

  public int httpPort(int node) {
    return first + node;
  }

  public int peerPort(int node) {
    return first + MAX_NODES + node;
  }

  public String http(int node) {
    return "127.0.0.1:" + httpPort(node);
  }

  public String peer(int node) {
    return "127.0.0.1:" + peerPort(node);
  }

  /**
   * Waits a little, since a node that was just killed holds its ports until its memory is freed.
   */
  void awaitFree(int node) {
    awaitFree(node, RELEASE_LIMIT);
  }

  void awaitFree(int node, Duration limit) {
    long deadline = System.nanoTime() + limit.toNanos();
    for (Optional<Integer> port = taken(node); port.isPresent(); port = taken(node)) {
      if (System.nanoTime() - deadline > 0) {
        throw new CommandException(
            "port " + port.get() + " is in use by another program; choose another --port");
      }
      LocalCluster.sleep(Duration.ofMillis(50));
    }
  }

  /** One of the node's ports that some process listens on. */
  private Optional<Integer> taken(int node) {
    return Stream.of(httpPort(node), peerPort(node)).filter(Ports::isTaken).findFirst();
  }

  /**
   * Whether a port is free, and no process has claimed it. A server leaves its port free while it
   * starts or is down, so the claim holds the UDP port of that number. It lasts until this process
   * ends or has made {@value #MOST_CLAIMS} more.
   */
  public static synchronized boolean claim(int port) {
    try {
      CLAIMS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
    } catch (IOException claimed) {
      return false;
    }
    // Only now, since the test would itself keep the port from its owner for a moment.
    if (isTaken(port)) {
      CLAIMS.removeLast().close();
      return false;
    }
    if (CLAIMS.size() > MOST_CLAIMS) {
      CLAIMS.removeFirst().close();
    }
    return true;
  }

  /** Whether this process could not listen on a loopback port just now. */
  private static boolean isTaken(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return false;
    } catch (IOException e) {
      return true;
    }
  }
}
