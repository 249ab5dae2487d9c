package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.testbed.api.Caller.Answer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Timeout(180)
class HttpApiTest {
  private static LocalCluster cluster;
  private static Caller node;

  @BeforeAll
  static void start(@TempDir Path dir) throws IOException {
    cluster =
        LocalCluster.builder(dir)
            .nodes(1)
            .yaml(Caller.YAML)
            .nodeFlags("--shards=2")
            .jvmOptions("-Xmx256m")
            .start();
    node = new Caller(cluster.url(0));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void eachLineIsAnsweredInOrderAndBadOnesStopNoOther() {
    Answer answer =
        node.write(
            put("lines", "catalog", 7, "{'title':'Pumpernickel'}"),
            "",
            "{broken",
            put("lines", "catalog", 6, "{}"),
            "{'id':'lines','group':'engagement','add':{'views':2},'writer':'w','seq':1}\r",
            "{'id':'lines','group':'engagement','add':{'views':2},'writer':'w','seq':1}",
            "{'id':'lines','group':'engagement','expect':null,'fields':{'views':9}}");
    assertThat(answer.outcomes())
        .containsExactly("applied", "invalid", "superseded", "applied", "duplicate", "conflict");
    assertThat(answer.status()).isEqualTo(400);
    assertThat(answer.headers().firstValue("Freshet-Failed")).contains("2");
    assertThat(answer.lines().get(1).get("line").asInt()).isEqualTo(3);
    assertThat(answer.lines().get(5).at("/fields/views").asInt()).isEqualTo(2);
    Answer found =
        node.send("POST", "/v1/search", "{'q':'pumpernickel','wait_for':'" + answer.token() + "'}");
    assertThat(found.json().at("/hits/0/groups/engagement/fields/views").asInt()).isEqualTo(2);
  }

  @Test
  void gzippedChangesAreAppliedOnlyIfTheBodyIsWhole() throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (GZIPOutputStream out = new GZIPOutputStream(packed)) {
      for (int i = 0; i < 3000; i++) {
        out.write(
            (put("packed" + i, "quality", 1, "{}").replace('\'', '"') + "\n")
                .getBytes(StandardCharsets.UTF_8));
      }
    }
    byte[] cutShort = Arrays.copyOf(packed.toByteArray(), packed.size() - 1);
    assertThat(node.send("POST", "/v1/changes", cutShort, "Content-Encoding", "gzip").body())
        .contains("cut short");
    assertThat(
            node.send("POST", "/v1/changes", packed.toByteArray(), "Content-Encoding", "gzip")
                .outcomes())
        .hasSize(3000)
        .contains("applied")
        .isSubsetOf("applied", "throttled");
  }

  @Test
  void aShortTimeoutIsNotBlamedOnAMissingReplica() {
    assertThat(
            IntStream.range(0, 600)
                .parallel()
                .mapToObj(i ->
                    node.send(
                            "POST",
                            "/v1/search",
                            "{'q':'bread','timeout_ms':%d}".formatted(1 + i % 3))
                        .body()))
        .noneMatch(body -> body.contains("no search replica"));
  }

  @Test
  void aLargePageComesWhole() {
    String token =
        node.write(
                IntStream.range(0, 200)
                    .mapToObj(n -> put("page-" + n, "catalog", 1, "{'title':'Spelt'}"))
                    .toArray(String[]::new))
            .token();
    Answer found =
        node.send("POST", "/v1/search", "{'q':'spelt','limit':1000,'wait_for':'" + token + "'}");
    assertThat(found.json().get("hits").findValuesAsString("title"))
        .hasSize(200)
        .containsOnly("Spelt");
  }

  @Test
  void anyIdCanBeReadBack() {
    String token =
        node.write(put("a/b+c %é", "catalog", 1, "{}"), put("..", "catalog", 1, "{}")).token();
    assertThat(
            node.get("/v1/items/a%2Fb+c%20%25%C3%A9?wait_for=" + token).json().get("id").asString())
        .isEqualTo("a/b+c %é");
    assertThat(node.get("/v1/items/%2E%2E").json().get("id").asString()).isEqualTo("..");
  }

  @Test
  void hiddenAndDeletedItemsShowOnlyInStaging() {
    String token =
        node.write(
                put("hidden", "catalog", 1, "{}"),
                "{'id':'hidden','group':'moderation','announce':4}",
                "{'id':'gone','delete':true,'version':2}")
            .token();
    assertThat(node.get("/v1/items/hidden?wait_for=" + token).status()).isEqualTo(404);
    assertThat(node.get("/v1/staging/hidden").json().at("/groups/moderation/owed").asInt())
        .isEqualTo(4);
    assertThat(node.get("/v1/staging/gone").json().get("deleted").asBoolean()).isTrue();
    assertThat(node.get("/v1/staging/never").status()).isEqualTo(404);
  }

  @Test
  void fenceFromTheFutureOrOfOneShardIsRefused() {
    String row = "{'id':'asof','group':'engagement','fields':{'views':1}}";
    assertThat(node.send("POST", "/v1/changes?bulk=j&as_of=0.999999999_1.999999999", row).body())
        .contains("ahead of this cluster");
    assertThat(node.send("POST", "/v1/changes?bulk=j&as_of=0.1", row).body())
        .contains("each of the 2 shards");
    String fence = node.get("/v1/fence").json().get("fence").asString();
    assertThat(node.send("POST", "/v1/changes?bulk=j&as_of=" + fence, row).outcomes())
        .containsExactly("applied");
  }

  @Test
  void errorsNameTheirCause() {
    assertThat(node.get("/v1/serch").body()).contains("not_found", "did you mean '/v1/search'");
    assertThat(node.get("/v1/search").status()).isEqualTo(405);
    assertThat(node.get("/v1/cut?waitfor=0.1").body()).contains("did you mean 'wait_for'");
    assertThat(node.get("/v1/cut?wait_for=0.999999999&timeout_ms=50").status()).isEqualTo(504);
    assertThat(node.send("POST", "/v1/search", "{'q':").body()).contains("malformed JSON");
    assertThat(node.send("PUT", "/v1/copies", "{'serch':1}").body())
        .contains("did you mean 'search'");
    assertThat(node.send("PUT", "/v1/config", "owner: nobody").status()).isEqualTo(400);
    assertThat(node.get("/v1/keys").status()).isEqualTo(409);
  }

  @Test
  void finishingAnUpgradeThatWasNotBegunChangesNothing() {
    JsonNode before = node.get("/v1/upgrade").json();
    assertThat(before.get("unfinished").asBoolean()).isFalse();
    assertThat(before.get("level")).isEqualTo(before.at("/nodes/0/newest_level"));
    assertThat(node.send("POST", "/v1/upgrade/finish", "").json()).isEqualTo(before);
    assertThat(node.get("/v1/status").json().at("/nodes/0/release"))
        .isEqualTo(before.at("/nodes/0/release"));
  }

  @Test
  void nodeDescribesItself() {
    for (String path :
        List.of(
            "/v1/status",
            "/v1/node",
            "/v1/config",
            "/v1/sources",
            "/v1/jobs",
            "/health/live",
            "/health/ready",
            "/v1/openapi.yaml")) {
      assertThat(node.get(path).status()).as(path).isEqualTo(200);
    }
    assertThat(node.get("/v1/status").json().get("shards").findValues("leader")).hasSize(2);
    assertThat(node.get("/metrics").body())
        .contains("freshet_http_requests_seconds_count{route=\"GET /v1/status\",status=\"200\"}");
  }

  @Test
  void newFieldCanBeWrittenOnceItsConfigurationIsApplied() {
    String yaml = Caller.YAML + "  extra:\n    fields: {n: long}\n";
    assertThat(node.send("POST", "/v1/config/plan", yaml).json().get("steps")).hasSize(1);
    assertThat(node.write(put("config", "extra", 1, "{'n':1}")).outcomes())
        .containsExactly("invalid");
    assertThat(node.send("PUT", "/v1/config", yaml).status()).isEqualTo(200);
    assertThat(node.write(put("config", "extra", 1, "{'n':1}")).outcomes())
        .containsExactly("applied");
  }

  @Test
  void foreignPageCannotWrite() throws IOException {
    String line = put("page", "catalog", 1, "{}");
    for (String origin : List.of("http://pages.example", "null", "http://127.0.0.1:1")) {
      assertThat(node.send("POST", "/v1/changes", line, "Origin", origin).status()).isEqualTo(403);
    }
    assertThat(
            raw(
                "GET /v1/status HTTP/1.1\r\nHost: 127.0.0.1.pages.example\r\nConnection: close\r\n\r\n"))
        .startsWith("HTTP/1.1 403");
    assertThat(node.get("/v1/staging/page").status()).isEqualTo(404);
    assertThat(
            node.send(
                    "POST",
                    "/v1/changes",
                    line,
                    "Origin",
                    cluster.url(0),
                    "Content-Type",
                    "application/x-www-form-urlencoded")
                .status())
        .isEqualTo(200);
  }

  @Test
  void requestsPastALimitAreRefusedWhole() throws IOException {
    assertThat(node.send("POST", "/v1/search", " ".repeat(2 << 20)).status()).isEqualTo(413);
    assertThat(node.send("POST", "/v1/search", "[".repeat(5000)).body()).contains("nesting");
    assertThat(node.write(put("many", "catalog", 1, "{}") + "\n".repeat(200_001)).status())
        .isEqualTo(413);
    assertThat(node.get("/v1/staging/many").status()).isEqualTo(404);
    assertThat(raw("GET /" + "x".repeat(40_000) + " HTTP/1.1\r\n\r\n")).contains("too_large");
  }

  @Test
  void fullMemoryThrottlesBulkButLetsATakedownIn() throws Exception {
    byte[] rows =
        (put("held", "catalog", 1, "{'title':'" + "x".repeat(1000) + "'}").replace('\'', '"')
                + "\n")
            .repeat(8000)
            .getBytes(UTF_8);
    String bulkRow;
    Answer throttled;
    int attempt = 0;
    do {
      assertThat(++attempt).as("attempts whose upload was dropped").isLessThan(10);
      bulkRow = put("waiting" + attempt, "quality", 1, "{}");
      try (Socket upload = connect()) {
        OutputStream out = upload.getOutputStream();
        out.write(
            "POST /v1/changes?bulk=j HTTP/1.1\r\nHost: localhost\r\nContent-Length: 30000000\r\n\r\n"
                .getBytes(UTF_8));
        out.write(rows);
        awaitHeld(bytes -> bytes >= 4L * rows.length);
        throttled = node.send("POST", "/v1/changes?bulk=k", bulkRow + "\n" + bulkRow);
        if (throttled.status() == 200) {
          // An upload that has been silent for a second gives way. Nothing else may let rows in.
          awaitHeld(bytes -> bytes == 0);
        } else {
          assertThat(
                  node.write(put("urgent", "moderation", 1, "{'state':'taken_down'}")).outcomes())
              .containsExactly("applied");
        }
      }
    } while (throttled.status() == 200);
    assertThat(throttled.outcomes()).containsExactly("throttled", "throttled");
    assertThat(throttled.status()).isEqualTo(429);
    assertThat(throttled.headers().firstValue("Retry-After")).isPresent();
    awaitHeld(bytes -> bytes == 0);
    assertThat(node.send("POST", "/v1/changes?bulk=k", bulkRow).outcomes())
        .containsExactly("applied");
    assertThat(node.get("/v1/staging/held").status()).isEqualTo(404);
  }

  @Test
  void mangledRequestsNeverGiveAServerError() throws IOException {
    List<String> sound =
        List.of(
            request(
                "PUT /v1/jobs/j",
                "{\"group\":\"quality\",\"rows\":1,\"progress\":0.5,\"outcomes\":{\"applied\":1},\"token\":\"0.1\"}"),
            request("POST /v1/config/plan", Caller.YAML),
            request(
                "POST /v1/changes?bulk=j&as_of=0.1_1.1",
                "{\"id\":\"fuzz\",\"group\":\"engagement\",\"fields\":{\"views\":1}}"),
            request("GET /v1/feed/records?cursor=0.0_1.0~1.1.61&limit=2", ""),
            request("GET /v1/staging/a%C3%A9?group=catalog", ""));
    Random random = new Random(1);
    for (int round = 0; round < 1500; round++) {
      char[] request = sound.get(round % sound.size()).toCharArray();
      for (int edits = 1 + random.nextInt(2); edits > 0; edits--) {
        request[random.nextInt(request.length)] =
            random.nextBoolean()
                ? (char) random.nextInt(128)
                : request[random.nextInt(request.length)];
      }
      try (Socket socket = connect()) {
        socket.getOutputStream().write(new String(request).getBytes(UTF_8));
        socket.setSoTimeout(200);
        assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
            .as(new String(request))
            .doesNotEndWith(" 500");
      } catch (SocketTimeoutException | SocketException e) {
        // The edit left the request unfinished, or the node hung up on it.
      }
    }
    assertThat(Files.readString(cluster.log(0))).doesNotContain("ERROR");
  }

  private static String request(String line, String body) {
    return line
        + " HTTP/1.1\r\nHost: localhost\r\nContent-Length: "
        + body.length()
        + "\r\n\r\n"
        + body;
  }

  private static void awaitHeld(LongPredicate wanted) throws InterruptedException {
    String name = "freshet_http_held_bytes ";
    while (node.get("/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith(name))
        .noneMatch(line -> wanted.test((long) Double.parseDouble(line.substring(name.length()))))) {
      Thread.sleep(20);
    }
  }

  private static Socket connect() throws IOException {
    return new Socket(InetAddress.getLoopbackAddress(), URI.create(cluster.url(0)).getPort());
  }

  private static String raw(String request) throws IOException {
    try (Socket socket = connect()) {
      socket.getOutputStream().write(request.getBytes(UTF_8));
      byte[] reply = new byte[2000];
      return new String(reply, 0, socket.getInputStream().read(reply), UTF_8);
    }
  }
}
