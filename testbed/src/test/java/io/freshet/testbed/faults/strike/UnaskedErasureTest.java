package io.freshet.testbed.faults.strike;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.freshet.testbed.faults.clients.ByteSearch;
import io.freshet.testbed.load.Http;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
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

  @Test
  void aDeletedItemLeavesTheDisksOnItsSixteenthDay(@TempDir Path dir) throws IOException {
    assumeTrue(Clocks.canBeSet(), "It needs libfaketime");
    Nodes.Layout layout = new Nodes.Layout(Nodes.Layout.COMBINED, 0, false, null, null, null);
    try (Nodes nodes = new Nodes(dir, layout, List.of(Fault.CLOCK_JUMPS), CONFIGURATION);
        Http http = nodes.access().http()) {
      await().atMost(PATIENCE).until(() -> http.call(0, "POST", "/v1/changes", LINES).isOk());
      // The days count from the first order.
      await().atMost(PATIENCE).until(() -> !find("erasure/order", nodes).isEmpty());
      assertThat(find("qzsecret", nodes)).isNotEmpty();

      for (int node : nodes.all()) {
        nodes.clocks().set(node, Duration.ofDays(16));
      }

      await()
          .atMost(PATIENCE)
          .untilAsserted(() -> {
            // Asking hurries a pass that has begun, and begins none.
            Http.Reply first = http.get(0, "/v1/erasure?round=1");
            assertThat(first.toString()).contains("\"done\":true");
          });
      assertThat(find("qzsecret", nodes)).isEmpty();
    }
  }

  private static List<String> find(String word, Nodes nodes) {
    return ByteSearch.find(List.of(word), nodes.disks());
  }
}
