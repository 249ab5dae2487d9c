package io.freshet.testbed.faults.strike;

import io.freshet.testbed.load.Tasks;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Carries the traffic between local nodes, so that it can be cut in either direction. A cut link
 * holds its bytes back in silence, and delivers them late if the connection outlives the cut.
 *
 * <p>Each node resolves its peers' names to a loopback address of its own. The address that a
 * connection arrives at thus tells its sender, and the port its receiver, also under TLS.
 */
final class Relay implements AutoCloseable {
  private record Link(int from, int to) {}

  private final Set<Link> cut = ConcurrentHashMap.newKeySet();
  private final List<ServerSocket> listeners = new ArrayList<>();

  Relay(List<Integer> peerPorts) throws IOException {
    for (int from = 0; from < peerPorts.size(); from++) {
      for (int to = 0; to < peerPorts.size(); to++) {
        ServerSocket listener =
            new ServerSocket(peerPorts.get(to), 0, InetAddress.getByName(addressFor(from)));
        listeners.add(listener);
        Link link = new Link(from, to);
        Thread.startVirtualThread(() -> accept(listener, link));
      }
    }
  }

  /** Where this node must dial its peers. */
  static String addressFor(int node) {
    return "127.0.1." + (node + 1);
  }

  void cut(int from, int to) {
    cut.add(new Link(from, to));
  }

  void heal() {
    cut.clear();
  }

  private void accept(ServerSocket listener, Link link) {
    try {
      while (true) {
        Socket caller = listener.accept();
        Thread.startVirtualThread(() -> connect(caller, link));
      }
    } catch (IOException closed) {
      // The relay has ended.
    }
  }

  private void connect(Socket caller, Link link) {
    awaitOpen(link);
    try (caller;
        Socket callee = new Socket(InetAddress.getLoopbackAddress(), caller.getLocalPort())) {
      Thread.startVirtualThread(() -> pump(callee, caller, new Link(link.to(), link.from())));
      pump(caller, callee, link);
    } catch (IOException down) {
      // The caller sees its connection end.
    }
  }

  private void pump(Socket from, Socket to, Link link) {
    byte[] buffer = new byte[1 << 16];
    try (to;
        Closeable _ = () -> awaitOpen(link)) {
      to.setTcpNoDelay(true);
      for (int count; (count = from.getInputStream().read(buffer)) > 0; ) {
        awaitOpen(link);
        to.getOutputStream().write(buffer, 0, count);
      }
    } catch (IOException broken) {
      // The other end learns of it as soon as the link is open.
    }
  }

  private void awaitOpen(Link link) {
    while (cut.contains(link)) {
      Tasks.sleep(Duration.ofMillis(20));
    }
  }

  @Override
  public void close() throws IOException {
    heal();
    for (ServerSocket listener : listeners) {
      listener.close();
    }
  }
}
