package io.freshet.testbed.faults.strike;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.freshet.cli.Main;
import io.freshet.testbed.faults.clients.ByteSearch;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.sources.ServerProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The cluster erases by itself once enough days have passed. */
class UnaskedErasureTest {
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final String CONFIGURATION = "{owner: a, groups: {a: {fields: {title: text}}}}";
  private static final byte[] LINES =
      """
      {"id":"gone","group":"a","version":1,"fields":{"title":"qzsecret"}}
      {"id":"gone","delete":true,"version":2}
      """
          .getBytes(UTF_8);

  private final List<String> refused = new CopyOnWriteArrayList<>();

  @Test
  void aDeletedItemLeavesTheDisksOnItsSixteenthDayBesideWritesAndBackups(@TempDir Path dir)
      throws Exception {
    assumeTrue(Clocks.canBeSet(), "It needs libfaketime");
    Nodes.Layout layout = new Nodes.Layout(Nodes.Layout.COMBINED, 0, false, null, null, null);
    try (Nodes nodes = new Nodes(dir, layout, List.of(Fault.CLOCK_JUMPS), CONFIGURATION);
        Http http = nodes.access().http()) {
      await().atMost(PATIENCE).until(() -> http.call(0, "POST", "/v1/changes", LINES).isOk());
      // The days count from the first order.
      await().atMost(PATIENCE).until(() -> !find("erasure/order", nodes).isEmpty());
      assertThat(find("qzsecret", nodes)).isNotEmpty();

      AtomicInteger written = new AtomicInteger();
      Process backup = backUp(nodes, dir);
      for (int node : nodes.all()) {
        nodes.clocks().set(node, Duration.ofDays(16));
      }

      await()
          .atMost(PATIENCE)
          .until(() -> {
            write(http, written);
            return http.get(0, "/v1/erasure?round=1").isOk();
          });
      assertThat(backup.waitFor()).as("the backup beside the pass").isZero();
      backup = backUp(nodes, dir);
      await()
          .atMost(PATIENCE)
          .untilAsserted(() -> {
            write(http, written);
            // Asking hurries a pass that has begun, and begins none.
            Http.Reply first = http.get(0, "/v1/erasure?round=1");
            assertThat(first.toString()).contains("\"done\":true");
          });
      assertThat(find("qzsecret", nodes)).isEmpty();
      assertThat(backup.waitFor()).as("the backup beside the rewriting").isZero();
      assertThat(refused).isEmpty();
      byte[] count = "{\"q\":\"rye\",\"count\":true}".getBytes(UTF_8);
      await()
          .atMost(PATIENCE)
          .until(() ->
              http.call(0, "POST", "/v1/search", count).json().path("total").asInt(0)
                  == written.get());
    }
  }

  /** A busy machine may ask for a resend, but not for lack of room. */
  private void write(Http http, AtomicInteger written) {
    byte[] line =
        "{\"id\":\"i%d\",\"group\":\"a\",\"version\":1,\"fields\":{\"title\":\"%s\"}}"
            .formatted(written.incrementAndGet(), "a loaf of rye ".repeat(8))
            .getBytes(UTF_8);
    await()
        .pollDelay(Duration.ZERO)
        .atMost(PATIENCE)
        .until(() -> {
          Http.Reply reply = http.call(0, "POST", "/v1/changes", line);
          if (reply.toString().contains("room")) {
            refused.add(reply.toString());
          }
          return reply.isOk();
        });
  }

  private static Process backUp(Nodes nodes, Path dir) throws IOException {
    return ServerProcess.java(
            Main.class.getName(),
            "backup",
            Files.createTempDirectory(dir, "backup").toString(),
            "--url=" + nodes.access().urls().getFirst())
        .redirectErrorStream(true)
        .redirectOutput(dir.resolve("backup.log").toFile())
        .start();
  }

  private static List<String> find(String word, Nodes nodes) {
    return ByteSearch.find(List.of(word), nodes.disks());
  }
}
