package io.freshet.testbed.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.client.FreshetClient;
import io.freshet.client.Request;
import io.freshet.runtime.Pauses;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

@Timeout(300)
class LateRequestsTest {
  record Command(String method, String path, String body) {}

  private static final String JOB = "/v1/jobs/nightly";

  static final List<Command> COMMANDS =
      List.of(
          new Command("PUT", "/v1/config", Caller.YAML + "  late: {fields: {note: text}}\n"),
          new Command("POST", "/v1/config/rollback", ""),
          new Command("DELETE", "/v1/config/change", ""),
          new Command("PUT", "/v1/copies", "{\"search\":2}"),
          new Command("PUT", "/v1/nodes/any/drain", ""),
          new Command("POST", "/v1/sources/any/resume", ""),
          new Command("DELETE", "/v1/sources/any/dead-letters", ""),
          new Command("DELETE", "/v1/keys/any", ""));

  private static LocalCluster cluster;
  private static FreshetClient client;
  private static Caller node;

  @BeforeAll
  static void start(@TempDir Path dir) throws IOException {
    cluster = LocalCluster.builder(dir).nodes(1).yaml(Caller.YAML).jvmOptions("-Xmx512m").start();
    client = FreshetClient.builder(cluster.url(0)).build();
    node = new Caller(cluster.url(0));
  }

  @AfterAll
  static void stop() {
    client.close();
    cluster.close();
  }

  private static String revisionOf(String path) {
    return node.get("/v1/revision?of=" + path).json().get("revision").asString();
  }

  private static void giveAnotherCommand() {
    assertThat(node.command("copies", "search", 1).exitCode()).isZero();
  }

  private static Socket sent(Command command) throws IOException {
    URI url = URI.create(cluster.url(0));
    Socket socket = new Socket(url.getHost(), url.getPort());
    String text =
        "%s %s HTTP/1.1\r\nHost: %s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(
                command.method,
                command.path,
                url.getAuthority(),
                command.body.length(),
                command.body);
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }

  @ParameterizedTest
  @FieldSource("COMMANDS")
  void aCommandThatWaitedThroughAPauseIsDropped(Command command) throws Exception {
    pause();
    try (Socket waiting = sent(command)) {
      Thread.sleep(Pauses.SHORTEST.plusMillis(200));
      cluster.resume(0);
      assertThat(new String(waiting.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 503")
          .contains("waited through a pause");
    }
    assertThat(node.get("/v1/config").json().get("groups").has("late")).isFalse();
  }

  private static void pause() {
    cluster.pause(0);
    Awaitility.await().ignoreExceptions().until(LateRequestsTest::hasStopped);
  }

  /** A signal reaches a process's threads only some time after it was sent. */
  private static boolean hasStopped() throws IOException {
    String pid = Long.toString(cluster.handles().getFirst().pid());
    try (var threads = Files.newDirectoryStream(Path.of("/proc", pid, "task"))) {
      for (Path thread : threads) {
        if (!Files.readString(thread.resolve("status")).contains("(stopped)")) {
          return false;
        }
      }
    }
    return true;
  }

  @Test
  void soIsAJobsReport() throws Exception {
    aCommandThatWaitedThroughAPauseIsDropped(new Command("PUT", JOB, "{\"group\":\"quality\"}"));
  }

  @ParameterizedTest
  @FieldSource("COMMANDS")
  void aCommandThatWasHeldUpElsewhereCannotFollowALaterOne(Command command) {
    String seen = revisionOf(command.path);
    giveAnotherCommand();
    assertThat(node.send(command.method, command.path, command.body, "If-Match", seen).status())
        .isEqualTo(412);
  }

  @Test
  void theClientDecidesAgainIfAnotherCommandCameBetween() {
    AtomicInteger decisions = new AtomicInteger();
    client.command(
        Request.of("PUT", "/v1/config").withBody(Caller.YAML.getBytes(UTF_8)),
        request -> {
          if (decisions.incrementAndGet() == 1) {
            giveAnotherCommand();
          }
          return request;
        });
    assertThat(decisions).hasValueGreaterThan(1);
  }

  @Test
  void aCommandIsNotOutdatedByItsOwnFirstCopy() {
    String seen = revisionOf("/v1/copies");
    for (int copy = 0; copy < 2; copy++) {
      assertThat(node.send("PUT", "/v1/copies", "{'search':1}", "If-Match", seen).status())
          .isEqualTo(200);
    }
  }

  /** As over TLS, where only the handshake's first message waits. */
  @Test
  void aCommandWhoseFirstBytesWaitedThroughAPauseIsDropped() throws Exception {
    URI url = URI.create(cluster.url(0));
    pause();
    try (Socket waiting = new Socket(url.getHost(), url.getPort())) {
      waiting.getOutputStream().write("DELETE".getBytes(UTF_8));
      Thread.sleep(Pauses.SHORTEST.plusMillis(200));
      cluster.resume(0);
      node.get("/v1/revision");
      String rest =
          " /v1/config/change HTTP/1.1\r\nHost: %s\r\nConnection: close\r\n\r\n"
              .formatted(url.getAuthority());
      waiting.getOutputStream().write(rest.getBytes(UTF_8));
      assertThat(new String(waiting.getInputStream().readAllBytes(), UTF_8))
          .contains("waited through a pause");
    }
  }

  @Test
  void aLateReportLeavesAFinishedJobAlone() {
    String seen = revisionOf(JOB);
    client.command(
        Request.of("PUT", JOB).withJson(Map.of("group", "quality", "done", true, "rows", 2)));
    assertThat(node.send("PUT", JOB, "{'group':'quality','start':true}", "If-Match", seen).status())
        .isEqualTo(412);
    assertThat(node.get(JOB).json().get("state").asString()).isEqualTo("done");
  }
}
