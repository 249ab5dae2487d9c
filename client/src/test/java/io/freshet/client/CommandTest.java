package io.freshet.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class CommandTest {
  private static void reply(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(body.replace('\'', '"').getBytes(UTF_8));
    }
  }

  @Test
  void aYesThatWasHeldUpUntilItWasOutdatedIsNotGivenAgain() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    AtomicInteger yeses = new AtomicInteger();
    server.createContext("/v1/revision", exchange -> reply(exchange, 200, "{'revision':'1.1'}"));
    server.createContext(
        "/v1/sources",
        exchange -> {
          if (yeses.incrementAndGet() == 1) {
            new CompletableFuture<>().completeOnTimeout(true, 1100, TimeUnit.MILLISECONDS).join();
          }
          reply(exchange, 412, "{'error':{'code':'outdated','message':'changed','retry':false}}");
        });
    server.start();
    try (FreshetClient client =
        FreshetClient.builder("http://127.0.0.1:" + server.getAddress().getPort()).build()) {
      assertThatThrownBy(() -> client.command(Request.of("POST", "/v1/sources/shop/resume")))
          .hasMessage("changed");
      assertThat(yeses).hasValue(1);
    } finally {
      server.stop(0);
    }
  }
}
