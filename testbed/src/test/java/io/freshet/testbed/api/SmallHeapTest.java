package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.freshet.cli.cluster.LocalCluster;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Legal requests that together ask for more than the heap. The node must outlive each test. */
@Timeout(600)
class SmallHeapTest {
  private static final String YAML =
      """
      owner: catalog
      groups:
        catalog: {fields: {title: text, body: json, more: json}}
        stats: {versions: staging, fields: {body: json}}
      """;
  private static final int LARGE_ITEMS = 140;

  private static LocalCluster cluster;
  private static Caller node;

  private final List<Socket> sockets = new ArrayList<>();

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    cluster = LocalCluster.builder(folder).nodes(1).jvmOptions("-Xmx256m").yaml(YAML).start();
    node = new Caller(cluster.url(0));
    String half = "x".repeat(1_000_000);
    for (int i = 0; i < LARGE_ITEMS; i++) {
      write(put("large" + i, "catalog", 1, "{'body':'" + half + "','more':'" + half + "'}"));
    }
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @AfterEach
  void theNodeLives() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    assertThat(cluster.isRunning(0)).as(Files.readString(cluster.log(0))).isTrue();
    await().atMost(Duration.ofMinutes(1)).until(() -> node.get("/v1/items/large0").status() == 200);
  }

  @Test
  void anAuditKeepsNoLargeRows() {
    String fence = node.get("/v1/fence").json().path("fence").asString();
    node.get("/v1/cut?timeout_ms=60000&wait_for=" + fence);
    Caller.Answer page = node.send("POST", "/v1/audit", "");
    assertThat(page.status()).as(page.body()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/staging/large0", "/v1/feed/records", "/v1/explain/large0"})
  void aBurstOfReadsOfLargeRowsIsAnsweredOrRefused(String path) throws IOException {
    for (int i = 0; i < 500; i++) {
      send("GET " + path + " HTTP/1.1\r\nHost: 127.0.0.1\r\n");
    }
    for (Socket socket : sockets) {
      socket.getOutputStream().write("\r\n".getBytes(UTF_8));
    }
    Set<String> starts = new HashSet<>();
    for (Socket socket : sockets) {
      try (socket) {
        starts.add(new String(socket.getInputStream().readNBytes(12), UTF_8));
      } catch (SocketException gaveWay) {
        starts.add("");
      }
    }
    // A client that has not read its reply yet may have had to give way.
    assertThat(starts)
        .contains("HTTP/1.1 200")
        .isSubsetOf("HTTP/1.1 200", "HTTP/1.1 429", "HTTP/1.1 503", "");
  }

  @Test
  void theConflictsOfOneRequestSendBackAFewMebibytesOfValues() {
    write(
        "{'id':'counted','group':'stats','expect':null,'fields':{'body':'"
            + "x".repeat(100_000)
            + "'}}");
    // Long lines, so that they go to staging in many slices.
    String line =
        "{'id':'counted','group':'stats','expect':null,'fields':{}" + " ".repeat(20_000) + "}";
    Caller.Answer answer = node.write(Collections.nCopies(400, line).toArray(String[]::new));
    assertThat(answer.outcomes()).contains("conflict");
    assertThat(answer.body().length()).isLessThan(5 << 20);
    assertThat(answer.lines())
        .filteredOn(one -> one.has("version"))
        .isNotEmpty()
        .allMatch(one -> one.has("fields"));
  }

  @Test
  void aRequestMayHaveAHundredHeaders() throws IOException {
    String head = "GET /v1/fence HTTP/1.1\r\nHost: 127.0.0.1\r\nConnection: close\r\n";
    assertThat(answerTo(head + "a: b\r\n".repeat(98) + "\r\n")).startsWith("HTTP/1.1 200");
    assertThat(answerTo(head + "a: b\r\n".repeat(99) + "\r\n"))
        .startsWith("HTTP/1.1 413")
        .contains("100 headers");
  }

  @Test
  void theHeaviestHeadsGiveWayOnceTheyFillTheirShare() throws IOException {
    Socket light = send("GET /v1/fence HTTP/1.1\r\nHost: 127.0.0.1\r\n");
    for (int i = 0; i < 200; i++) {
      send("GET /" + "x".repeat(32_000) + " HTTP/1.1\r\na: " + "x".repeat(32_000));
    }
    // Each weighs nearly 200 KB, and all may have 16 MiB.
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() ->
            assertThat(node.get("/metrics").body())
                .containsPattern("freshet_http_connections \\d\\d\\.0"));
    light.getOutputStream().write("Connection: close\r\n\r\n".getBytes(UTF_8));
    assertThat(new String(light.getInputStream().readAllBytes(), UTF_8)).startsWith("HTTP/1.1 200");
  }

  @Test
  void jobsAreBoundedInNumberAndSizeAndOneGroupPushesOutNoOther() {
    node.send("PUT", "/v1/jobs/nightly", "{'group':'catalog','start':true}");
    for (int i = 0; i < 510; i++) {
      assertThat(node.send("PUT", "/v1/jobs/run" + i, "{'group':'stats'}").status()).isEqualTo(200);
    }
    assertThat(node.get("/v1/jobs").json().get("jobs").findValuesAsString("name"))
        .hasSize(500)
        .contains("nightly", "run509")
        .doesNotContain("run0");
    String token =
        IntStream.range(0, 5000).mapToObj(shard -> shard + ".1").collect(Collectors.joining("_"));
    assertThat(
            node.send("PUT", "/v1/jobs/long", "{'group':'stats','token':'" + token + "'}").status())
        .isEqualTo(400);
  }

  private static void write(String... lines) {
    await()
        .pollDelay(Duration.ZERO)
        .atMost(Duration.ofMinutes(2))
        .until(() -> node.write(lines).status() == 200);
  }

  private String answerTo(String request) throws IOException {
    return new String(send(request).getInputStream().readAllBytes(), UTF_8);
  }

  private Socket send(String text) throws IOException {
    URI url = URI.create(cluster.url(0));
    Socket socket = new Socket(url.getHost(), url.getPort());
    sockets.add(socket);
    try {
      socket.getOutputStream().write(text.getBytes(UTF_8));
    } catch (SocketException closedByTheNode) {
      socket.close();
    }
    return socket;
  }
}
