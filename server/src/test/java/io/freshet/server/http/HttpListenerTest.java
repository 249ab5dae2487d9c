package io.freshet.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.freshet.runtime.ThreadPriority;
import io.freshet.runtime.memory.MemoryBudget;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class HttpListenerTest {
  private static final int NICENESS_FIELD = 16;

  @Test
  void aNodesRequestsAreReadAheadOfItsSearchesAndIndexing() throws IOException {
    assumeTrue(
        supplyAsync(ThreadPriority.EAGER::take, task -> Thread.ofPlatform().start(task)).join(),
        "this process may not raise priorities");
    int port;
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = free.getLocalPort();
    }
    Route route = Route.get("/niceness", _ -> completedFuture(Reply.value(niceness())));
    MemoryBudget budget = new MemoryBudget(16 << 20, System::nanoTime);
    try (HttpListener listener =
        new HttpListener(List.of(route), Door.forLoopback(), budget, new SimpleMeterRegistry())) {
      listener
          .favoured()
          .listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), null);
      try (InputStream reply =
          URI.create("http://127.0.0.1:" + port + "/niceness").toURL().openStream()) {
        assertThat(new String(reply.readAllBytes(), StandardCharsets.UTF_8).strip())
            .isEqualTo("-8");
      }
    }
  }

  private static int niceness() {
    try {
      String stat = Files.readString(Path.of("/proc/thread-self/stat"));
      return Integer.parseInt(
          stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[NICENESS_FIELD]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
