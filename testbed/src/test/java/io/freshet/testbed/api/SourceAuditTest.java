package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.freshet.cli.cluster.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class SourceAuditTest {
  @Test
  void aTakedownThatWasNeverSentIsFoundAndServed(@TempDir Path folder)
      throws IOException, InterruptedException {
    HttpServer source =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1024);
    source.createContext(
        "/",
        exchange -> {
          boolean banned = exchange.getRequestURI().getPath().equals("/v7");
          byte[] body =
              "{\"version\":%d,\"fields\":{\"state\":\"%s\"}}"
                  .formatted(banned ? 2 : 1, banned ? "taken_down" : "fine")
                  .getBytes(UTF_8);
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    source.start();
    String yaml =
        Caller.YAML.replace(
            "    hide_when:",
            "    lookup: {url: 'http://127.0.0.1:%d/{id}', audit_per_second: 0}\n    hide_when:"
                .formatted(source.getAddress().getPort()));
    try (LocalCluster cluster =
        LocalCluster.builder(folder).nodes(1).yaml(yaml).jvmOptions("-Xmx512m").start()) {
      Caller node = new Caller(cluster.url(0));
      String token =
          node.write(
                  IntStream.range(0, 250)
                      .boxed()
                      .flatMap(i ->
                          Stream.of(
                              put("v" + i, "catalog", 1, "{'title':'a'}"),
                              put("v" + i, "moderation", 1, "{'state':'fine'}")))
                      .toArray(String[]::new))
              .token();
      assertThat(node.get("/v1/items/v7?wait_for=" + token).status()).isEqualTo(200);

      Caller.Run found = node.command("audit", "--sources", "--json");
      assertThat(found.exitCode()).isEqualTo(1);
      assertThat(found.out())
          .contains(
              "\"compared\":250,\"unchecked\":0,\"missed\":1,\"examples\":[{\"id\":\"v7\",\"group\":\"moderation\",\"version\":\"2\"}]");
      while (node.get("/v1/items/v7").status() != 404) {
        Thread.sleep(50);
      }
      assertThat(node.command("audit", "--sources").exitCode()).isZero();

      source.stop(0);
      assertThat(node.send("POST", "/v1/audit/sources", "").json().get("unchecked").asInt())
          .isPositive();
      assertThat(node.command("audit", "--sources").exitCode()).isEqualTo(1);
    } finally {
      source.stop(0);
    }
  }
}
