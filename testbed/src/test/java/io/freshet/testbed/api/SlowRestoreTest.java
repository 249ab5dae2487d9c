package io.freshet.testbed.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.freshet.cli.cluster.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The job goes on as soon as the last part is in, even if the command has not heard that yet. */
@Timeout(300)
class SlowRestoreTest {
  private static final String YAML = "{owner: catalog, groups: {catalog: {fields: {title: text}}}}";

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final CountDownLatch refusedReport = new CountDownLatch(1);

  @TempDir Path folder;

  @Test
  void reportOfProgressAfterTheLastPartFailsNoRestore() throws IOException {
    Path backup = folder.resolve("backup");
    try (LocalCluster old = start("old")) {
      Caller node = new Caller(old.url(0));
      node.write(Caller.put("a", "catalog", 1, "{'title':'A'}"));
      assertThat(node.command("backup", backup).exitCode()).isZero();
    }
    HttpServer relay =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 50);
    try (LocalCluster fresh = start("new")) {
      relay.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
      relay.createContext("/", exchange -> pass(exchange, fresh.url(0)));
      relay.start();
      Caller.Run restore =
          new Caller("http://127.0.0.1:" + relay.getAddress().getPort()).command("restore", backup);

      assertThat(refusedReport.getCount()).isZero();
      assertThat(restore.exitCode()).as(restore.err()).isZero();
      assertThat(new Caller(fresh.url(0)).send("POST", "/v1/search", "{}").body())
          .contains("\"id\":\"a\"");
    } finally {
      relay.stop(0);
      http.shutdownNow();
    }
  }

  /** Holds back the answer to each part's mark, so that a report of progress passes it. */
  private void pass(HttpExchange exchange, String node) throws IOException {
    try (exchange) {
      byte[] body = exchange.getRequestBody().readAllBytes();
      HttpResponse<byte[]> answer =
          http.sendAsync(
                  HttpRequest.newBuilder(URI.create(node + exchange.getRequestURI()))
                      .method(
                          exchange.getRequestMethod(), HttpRequest.BodyPublishers.ofByteArray(body))
                      .build(),
                  HttpResponse.BodyHandlers.ofByteArray())
              .join();
      if (exchange.getRequestURI().getPath().endsWith("/restore/parts")) {
        if (answer.statusCode() == 409) {
          refusedReport.countDown();
        } else if (!new String(body, ISO_8859_1).contains("\"bits\":\"\"")) {
          var _ = Uninterruptibles.awaitUninterruptibly(refusedReport, Duration.ofSeconds(10));
        }
      }
      answer
          .headers()
          .firstValue("Content-Type")
          .ifPresent(type -> exchange.getResponseHeaders().set("Content-Type", type));
      exchange.sendResponseHeaders(answer.statusCode(), 0);
      exchange.getResponseBody().write(answer.body());
    }
  }

  private LocalCluster start(String name) throws IOException {
    return LocalCluster.builder(folder.resolve(name))
        .nodes(1)
        .yaml(YAML)
        .jvmOptions("-Xmx512m")
        .start();
  }
}
