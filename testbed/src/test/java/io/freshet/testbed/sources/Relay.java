package io.freshet.testbed.sources;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;

/** Passes connections on to a port of this machine, and can lose them as a vanished server does. */
final class Relay implements AutoCloseable {
  private final ServerSocket door = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final Set<Socket> silenced = ConcurrentHashMap.newKeySet();
  private final AtomicLong bytesToBreak = new AtomicLong();
  private volatile CompletableFuture<Boolean> resumed = CompletableFuture.completedFuture(true);

  Relay(int target) throws IOException {
    Thread.startVirtualThread(() -> accept(target));
  }

  int port() {
    return door.getLocalPort();
  }

  /** They pass nothing any more, not even their end. */
  void silenceOpenConnections() {
    silenced.addAll(sockets);
  }

  /** Keeps all bytes back until {@link #resume}, and loses none. */
  void pause() {
    resumed = new CompletableFuture<>();
  }

  void resume() {
    resumed.complete(true);
  }

  /** The connection that passes the last of so many more bytes is closed in mid-flight. */
  void breakAfter(long bytes) {
    bytesToBreak.set(bytes);
  }

  boolean isToBreak() {
    return bytesToBreak.get() > 0;
  }

  private void accept(int target) {
    try {
      while (true) {
        Socket client = door.accept();
        Socket server = new Socket(door.getInetAddress(), target);
        sockets.addAll(List.of(client, server));
        Thread.startVirtualThread(() -> pass(client, server));
        Thread.startVirtualThread(() -> pass(server, client));
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private void pass(Socket from, Socket to) {
    byte[] bytes = new byte[8192];
    try {
      for (int count;
          (count = from.getInputStream().read(bytes)) >= 0 && !silenced.contains(to); ) {
        resumed.join();
        long left = bytesToBreak.addAndGet(-count);
        if (left <= 0 && left + count > 0) {
          from.close();
          break;
        }
        to.getOutputStream().write(bytes, 0, count);
      }
      if (!silenced.contains(to)) {
        to.close();
      }
    } catch (IOException closed) {
      // The other direction has ended the connection.
    }
  }

  @Override
  public void close() throws IOException {
    resume();
    door.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
