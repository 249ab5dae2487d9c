package io.freshet.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.freshet.client.FreshetClient;
import io.freshet.model.json.Json;
import io.freshet.server.backup.folder.Manifest;
import io.freshet.storage.Location;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CarriedRestoreTest {
  private static final String EMPTY_BACKUP =
      """
      {"format": 6, "cluster": "9a48798731f7", "configuration": 1, "fence": "0.1",
       "yaml": "{owner: items, groups: {items: {fields: {born: long}}}}",
       "epoch": "", "takenAt": "2027-01-10T11:05:27.506Z", "cursors": {}, "items": 0,
       "shards": [{"first": 0, "last": 4294967295}], "runs": [[]], "state": []}
      """;

  @Test
  void aJobWithNoPartToWaitForMayHaveGoneOn(@TempDir Path folder) throws Exception {
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/", CarriedRestoreTest::refuse);
    node.start();
    try (FreshetClient client =
        FreshetClient.builder("http://127.0.0.1:" + node.getAddress().getPort()).build()) {
      Manifest point = Json.MAPPER.readValue(EMPTY_BACKUP, Manifest.class);
      CarriedRestore restore = new CarriedRestore(client, Location.of(folder), point, 1);

      assertThatNoException()
          .isThrownBy(() -> restore.run(false, new Narrator(new PrintWriter(Writer.nullWriter()))));
    } finally {
      node.stop(0);
    }
  }

  private static void refuse(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] reply =
          "{\"error\":{\"code\":\"conflict\",\"message\":\"no longer loads\",\"retry\":false}}"
              .getBytes(UTF_8);
      exchange.sendResponseHeaders(409, reply.length);
      exchange.getResponseBody().write(reply);
    }
  }
}
