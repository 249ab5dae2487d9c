package io.freshet.testbed.faults.strike;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.freshet.testbed.load.Http;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** In a key's filter, {@code now} is the cluster's time. */
class KeysTimeTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String CONFIGURATION = "{owner: a, groups: {a: {fields: {at: timestamp}}}}";
  private static final String KEY =
      "{'name':'viewer','roles':['search','feed'],'filter':{'a.at':{'lte':'now'}}}";

  @Test
  void aGatewayWithAWrongClockShowsWhatTheOthersShow(@TempDir Path dir)
      throws IOException, InterruptedException {
    assumeTrue(Clocks.canBeSet(), "It needs libfaketime");
    Nodes.Layout layout = new Nodes.Layout(Nodes.Layout.COMBINED, 0, true, null, null, null);
    try (Nodes nodes = new Nodes(dir, layout, List.of(Fault.CLOCK_JUMPS), CONFIGURATION);
        Http http = nodes.access().http()) {
      publish(http, "published", Duration.ofSeconds(-1));
      publish(http, "embargoed", Duration.ofMinutes(30));
      String key =
          http.call(0, "POST", "/v1/keys", json(KEY)).require("make a key").get("key").asString();
      nodes.clocks().set(1, Duration.ofHours(1));
      nodes.clocks().set(2, Duration.ofMinutes(-3));
      Thread.sleep(2500);

      for (int node : nodes.all()) {
        assertThat(
                List.of(
                    read(http, key, node, "/v1/search", "{}"),
                    read(http, key, node, "/v1/searches", "{'searches':[{}]}"),
                    read(http, key, node, "/v1/items/published", "")))
            .allSatisfy(
                reply -> assertThat(reply).contains("\"published\"").doesNotContain("embargoed"));
        assertThat(read(http, key, node, "/v1/items/embargoed", "")).isEmpty();
        assertThat(read(http, key, node, "/v1/feed/records", "")).doesNotContain("embargoed");
      }
      publish(http, "soon", Duration.ofSeconds(2));
      await().atMost(PATIENCE).until(() -> read(http, key, 2, "/v1/search", "{}").contains("soon"));
    }
  }

  private static void publish(Http http, String id, Duration from) {
    byte[] line =
        json(
            "{'id':'%s','group':'a','version':1,'fields':{'at':%d}}"
                .formatted(id, Instant.now().plus(from).toEpochMilli()));
    await().atMost(PATIENCE).until(() -> http.call(0, "POST", "/v1/changes", line).isOk());
    await().atMost(PATIENCE).until(() -> http.get(0, "/v1/items/" + id).isOk());
  }

  /** The first reply that is an answer; empty if it found nothing. */
  private static String read(Http http, String key, int node, String path, String body) {
    Http.Reply reply =
        await()
            .atMost(PATIENCE)
            .until(
                () -> http.callWith(key, node, body.isEmpty() ? "GET" : "POST", path, json(body)),
                one -> one.isOk() || one.status() == 404);
    return reply.isOk() ? new String(reply.body(), UTF_8) : "";
  }

  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }
}
