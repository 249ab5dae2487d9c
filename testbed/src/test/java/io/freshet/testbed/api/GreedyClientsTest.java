package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.freshet.cli.cluster.LocalCluster;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Clients that ask for far more than a node's heap, or never finish. Each shard has one copy. */
@Timeout(300)
class GreedyClientsTest {
  private static final int ITEMS = 120;
  private static final String BODY = "oat ".repeat(25_000);
  private static final String PAGE =
      "{\"q\":\"report\",\"limit\":" + ITEMS + ",\"timeout_ms\":60000}";

  private static LocalCluster cluster;
  private static Caller node;
  private static String beforeTheCounters;
  private final List<Socket> sockets = new ArrayList<>();

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    cluster =
        LocalCluster.builder(folder)
            .nodes(2)
            .jvmOptions("-Xmx256m")
            .flagsOf(0, "--search-copies", "1")
            .flagsOf(1, "--search-copies", "1")
            .yaml(
                "{owner: catalog, groups: {catalog: {fields: {title: text, body: json}}, stats: {fields: {views: long}}}}")
            .start();
    node = new Caller(cluster.url(0));
    for (int i = 0; i < ITEMS; i++) {
      node.write(put("r" + i, "catalog", 1, "{'title':'report','body':'" + BODY + "'}"));
    }
    beforeTheCounters = node.get("/v1/fence").json().path("fence").asString();
    Caller.Answer counted = node.write(lines("r", "stats", ITEMS, "{'views':1}"));
    node.get(
        "/v1/cut?timeout_ms=60000&wait_for="
            + counted.headers().firstValue("Freshet-Token").orElseThrow());
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @AfterEach
  void everythingIsGivenBack() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    await()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(
            () -> assertThat(node.get("/metrics").body()).contains("freshet_http_held_bytes 0.0"));
  }

  @Test
  void largePagesAreWholeOrRefused() throws Exception {
    List<Future<Integer>> statuses = new ArrayList<>();
    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < 48; i++) {
        statuses.add(clients.submit(GreedyClientsTest::askForTheLargePage));
      }
    }
    assertThat(statuses).map(Future::get).contains(200).isSubsetOf(200, 429);
  }

  @Test
  void theFeedGivesLargeRecordsInShortPages() {
    Set<String> ids = new HashSet<>();
    String cursor = beforeTheCounters;
    for (int page = 0; page < ITEMS; page++) {
      Caller.Answer answer = node.get("/v1/feed/records?cursor=" + cursor);
      assertThat(answer.body().length()).isLessThan(5 << 20);
      answer.json().path("entries").forEach(entry -> ids.add(entry.path("id").asString()));
      cursor = answer.json().path("cursor").asString();
    }
    assertThat(ids).containsAll(IntStream.range(0, ITEMS).mapToObj(i -> "r" + i).toList());
  }

  @Test
  void clientsThatDoNotReadGiveWay() throws IOException {
    for (int i = 0; i < 8; i++) {
      sendAndStall("/v1/search", PAGE.length(), PAGE);
    }
    await()
        .pollDelay(Duration.ofSeconds(3))
        .atMost(Duration.ofSeconds(30))
        .until(() -> askForTheLargePage() == 200);
  }

  @Test
  void uploadsThatStallGiveWay() throws IOException {
    String start =
        String.join("\n", lines("never", "catalog", 30, "{'title':'" + "x".repeat(900) + "'}"));
    for (int i = 0; i < 400; i++) {
      sendAndStall("/v1/changes", 30_000_000, start);
    }
    String body = String.join("\n", lines("w", "stats", 1000, "{'views':2}"));
    await()
        .pollDelay(Duration.ofSeconds(3))
        .atMost(Duration.ofSeconds(30))
        .until(() -> node.send("POST", "/v1/changes", body).status() == 200);
    assertThat(node.get("/v1/staging/never0").status()).isEqualTo(404);
  }

  @Test
  void uploadsThatWaitForTheirTurnLoseNoLine() throws Exception {
    String fields = "{'title':'" + "x".repeat(200) + "'}";
    List<Future<Caller.Answer>> answers = new ArrayList<>();
    try (var clients = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < 30; i++) {
        String body = String.join("\n", lines("turn" + i + "-", "catalog", 100, fields));
        answers.add(clients.submit(() -> node.send("POST", "/v1/changes", body)));
      }
    }
    for (Future<Caller.Answer> answer : answers) {
      assertThat(answer.get().body().lines())
          .hasSize(100)
          .noneMatch(line -> line.contains("invalid"));
    }
  }

  private static int askForTheLargePage() {
    Caller.Answer answer = node.send("POST", "/v1/search", PAGE);
    if (answer.status() == 200) {
      JsonNode hits = answer.json().path("hits");
      assertThat(
              hits.valueStream()
                  .map(hit -> hit.at("/groups/catalog/fields/body").asString().equals(BODY)))
          .hasSize(ITEMS)
          .containsOnly(true);
    }
    return answer.status();
  }

  private static String[] lines(String prefix, String group, int count, String fields) {
    return IntStream.range(0, count)
        .mapToObj(i -> put(prefix + i, group, 1, fields))
        .toArray(String[]::new);
  }

  private void sendAndStall(String path, int declaredBytes, String body) throws IOException {
    URI url = URI.create(cluster.url(0));
    Socket socket = new Socket();
    sockets.add(socket);
    socket.setReceiveBufferSize(8192);
    socket.connect(new InetSocketAddress(url.getHost(), url.getPort()));
    String head =
        "POST "
            + path
            + " HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: "
            + declaredBytes
            + "\r\n\r\n";
    socket.getOutputStream().write((head + body).getBytes(UTF_8));
  }
}
