package io.freshet.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.freshet.runtime.memory.MemoryBudget;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;

class CrowdsLoopsTest {
  private static final InetAddress HERE = InetAddress.getLoopbackAddress();

  @Test
  void aCrowdIsReadByAsManyEventLoopsAgainWhichUsualClientsNeverGet() throws IOException {
    int port;
    try (ServerSocket free = new ServerSocket(0, 1, HERE)) {
      port = free.getLocalPort();
    }
    Route route =
        Route.get("/thread", _ -> completedFuture(Reply.value(Thread.currentThread().getName())));
    MemoryBudget budget = new MemoryBudget(256 << 20, System::nanoTime);
    try (HttpListener listener =
        new HttpListener(List.of(route), Door.forLoopback(), budget, new SimpleMeterRegistry())) {
      listener.listen(new InetSocketAddress(HERE, port), null);

      Set<String> usual = threadsOf(port, 32);
      assertThat(Sets.difference(threadsOf(port, 1500), usual)).hasSameSizeAs(usual);
    }
  }

  /** The threads that answer so many connections, which are all opened first. */
  private static Set<String> threadsOf(int port, int connections) throws IOException {
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < connections) {
        sockets.add(new Socket(HERE, port));
      }
      Set<String> threads = new HashSet<>();
      for (Socket socket : sockets) {
        socket
            .getOutputStream()
            .write(
                "GET /thread HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"
                    .getBytes(UTF_8));
        String reply = new String(socket.getInputStream().readAllBytes(), UTF_8);
        threads.add(reply.substring(reply.indexOf("\r\n\r\n")).strip());
      }
      return threads;
    } finally {
      IOUtils.close(sockets);
    }
  }
}
