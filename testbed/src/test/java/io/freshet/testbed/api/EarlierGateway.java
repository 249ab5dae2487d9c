package io.freshet.testbed.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import tools.jackson.databind.node.ObjectNode;

/** Passes reads on to a node, but takes and names only what 0.3.0's backup routes did. */
final class EarlierGateway implements AutoCloseable {
  private static final String ROWS = "/v1/backup/rows";
  private static final String REFUSAL =
      "{\"error\":{\"code\":\"invalid\",\"message\":\"unknown parameter\"}}";

  private final Caller node;
  private final HttpServer server;
  private volatile boolean isUpgradeDue;
  private volatile boolean isUpgraded;

  EarlierGateway(String nodeUrl) throws IOException {
    node = new Caller(nodeUrl);
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answer);
    server.start();
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  void upgradeBeforeTheNextRows() {
    isUpgradeDue = true;
  }

  private void answer(HttpExchange exchange) throws IOException {
    String target = exchange.getRequestURI().toString();
    isUpgraded |= isUpgradeDue && target.startsWith(ROWS);
    boolean isOldRows = !isUpgraded && target.startsWith(ROWS);
    if (isOldRows && (target.contains("builds_on=") || target.contains("format="))) {
      reply(exchange, 400, REFUSAL);
      return;
    }
    Caller.Answer answer = node.get(isOldRows ? target + "&format=5" : target);
    boolean isOldStart = !isUpgraded && target.equals("/v1/backup");
    reply(
        exchange,
        answer.status(),
        isOldStart ? ((ObjectNode) answer.json()).without("format").toString() : answer.body());
  }

  private static void reply(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.getResponseHeaders().add("Content-Type", "application/json");
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
