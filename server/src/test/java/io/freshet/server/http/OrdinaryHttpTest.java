package io.freshet.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.freshet.runtime.memory.MemoryBudget;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** What common clients and monitors expect of any HTTP server. */
class OrdinaryHttpTest {
  private static final InetAddress HOST = InetAddress.getLoopbackAddress();
  private static final HttpClient CLIENT = HttpClient.newHttpClient();
  private static final HttpListener LISTENER =
      new HttpListener(
          List.of(
              Route.post(
                  "/echo",
                  call -> call.body().thenApply(body -> Reply.of("text/plain", () -> body))),
              Route.get("/pieces/{count}", call -> completedFuture(pieces(call.path("count"))))),
          Door.forLoopback(),
          new MemoryBudget(1 << 30, System::nanoTime),
          new SimpleMeterRegistry());
  private static int port;

  @BeforeAll
  static void listen() throws IOException {
    try (ServerSocket free = new ServerSocket(0, 1, HOST)) {
      port = free.getLocalPort();
    }
    LISTENER.listen(new InetSocketAddress(HOST, port), null);
  }

  @AfterAll
  static void stop() {
    CLIENT.close();
    LISTENER.close();
  }

  @Test
  void headIsAnsweredAsGetWithoutTheBody() throws IOException {
    for (String path : List.of("/pieces/1", "/pieces/3")) {
      assertThat(exchange("GET " + path)).startsWith("HTTP/1.1 200").contains("piece");
      assertThat(exchange("HEAD " + path).split("\r\n\r\n", -1))
          .satisfiesExactly(
              head -> assertThat(head).startsWith("HTTP/1.1 200"),
              body -> assertThat(body).isEmpty());
    }
  }

  @Test
  void aRefusedMethodIsToldTheOthers() throws IOException {
    assertThat(exchange("DELETE /pieces/1"))
        .startsWith("HTTP/1.1 405")
        .contains("Allow: GET, HEAD\r\n");
  }

  @Test
  void gzippedBodiesArriveWhole() throws Exception {
    Random random = new Random(1);
    for (int length : List.of(0, 1, 65_535, 65_536, 65_537, 300_000, Call.MAX_JSON_BYTES)) {
      String text =
          random.ints(length, 'a', 'z').mapToObj(Character::toString).collect(Collectors.joining());
      int cut = random.nextInt(length + 1);
      byte[] twoMembers = Bytes.concat(gzip(text.substring(0, cut)), gzip(text.substring(cut)));
      assertThat(echo("gzip", gzip(text)).body()).isEqualTo(text);
      assertThat(echo("GZIP", twoMembers).body()).isEqualTo(text);
    }
  }

  @Test
  void theLimitHoldsAfterUnpacking() throws Exception {
    assertThat(echo("gzip", gzip("a".repeat(Call.MAX_JSON_BYTES + 1))).statusCode()).isEqualTo(413);
  }

  @Test
  void aBodyThatIsCutShortIsRefusedWhereverItEnds() throws Exception {
    byte[] member = gzip("one line\n");
    byte[] both = Bytes.concat(member, member);
    for (int length = 1; length < both.length; length++) {
      assertThat(echo("gzip", Arrays.copyOf(both, length)).statusCode())
          .as("%d bytes", length)
          .isEqualTo(length == member.length ? 200 : 400);
    }
  }

  @Test
  void otherPackingsAreNamedAndACharacterSetIsIgnored() throws Exception {
    assertThat(echo("zstd", new byte[9]).body()).contains("not with zstd");
    assertThat(echo("UTF-8", "plain".getBytes(UTF_8)).body()).isEqualTo("plain");
  }

  private static Reply pieces(String count) {
    return new Reply(
        200,
        "text/plain",
        Map.of(),
        Collections.nCopies(Integer.parseInt(count), "piece".getBytes(UTF_8)));
  }

  private static String exchange(String request) throws IOException {
    try (Socket socket = new Socket(HOST, port)) {
      socket.setSoTimeout(30_000);
      socket
          .getOutputStream()
          .write(
              (request + " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")
                  .getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static HttpResponse<String> echo(String coding, byte[] body) throws Exception {
    return CLIENT.send(
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/echo"))
            .header("Content-Encoding", coding)
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private static byte[] gzip(String text) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (GZIPOutputStream out = new GZIPOutputStream(packed)) {
      out.write(text.getBytes(UTF_8));
    }
    return packed.toByteArray();
  }
}
