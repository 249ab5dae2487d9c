package io.freshet.testbed.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.client.Change;
import io.freshet.client.ChangeWriter;
import io.freshet.client.FeedPage;
import io.freshet.client.FreshetClient;
import io.freshet.client.FreshetException;
import io.freshet.client.Item;
import io.freshet.client.SearchReply;
import io.freshet.client.Version;
import io.freshet.client.WriteResult;
import io.freshet.model.Fence;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class ClientTest {
  private static LocalCluster cluster;
  private static FreshetClient client;

  @BeforeAll
  static void start(@TempDir Path dir) throws IOException {
    cluster = LocalCluster.builder(dir).nodes(3).yaml(Caller.YAML).jvmOptions("-Xmx256m").start();
    client = FreshetClient.builder(cluster.urls().toArray(String[]::new)).build();
  }

  @AfterAll
  static void stop() {
    client.close();
    cluster.close();
  }

  @Test
  void countersStayExactWhileANodeIsKilled() throws IOException {
    int items = 10;
    int rounds = 3000;
    try (ChangeWriter writer = client.newWriter("counters")) {
      for (int round = 0; round < rounds; round++) {
        CompletableFuture<WriteResult> last = null;
        for (int item = 0; item < items; item++) {
          last = writer.write(Change.add("counter" + item, "engagement", Map.of("views", 1)));
        }
        if (round == rounds / 3) {
          last.thenRunAsync(() -> cluster.kill(0));
        }
      }
    }
    assertThat(cluster.isRunning(0)).isFalse();
    for (int item = 0; item < items; item++) {
      assertThat(
              client
                  .stagingRow("counter" + item)
                  .orElseThrow()
                  .field("engagement", "views")
                  .asInt())
          .isEqualTo(rounds);
    }
    cluster.restart(0);
    cluster.awaitServing();
  }

  @Test
  void frozenGatewayIsLeftWithoutWaitingForTheTimeout() {
    cluster.pause(2);
    try (FreshetClient patient =
        FreshetClient.builder(cluster.url(2), cluster.url(1)).timeout(Duration.ofDays(1)).build()) {
      assertThat(
              patient
                  .write(Change.add("frozen", "engagement", Map.of("views", 1)))
                  .outcome()
                  .isFailure())
          .isFalse();
    } finally {
      cluster.resume(2);
    }
    cluster.awaitServing();
    assertThat(client.stagingRow("frozen").orElseThrow().field("engagement", "views").asInt())
        .isEqualTo(1);
  }

  @Test
  void concurrentUpdatesLoseNothing() {
    List<CompletableFuture<Void>> writers = new ArrayList<>();
    for (int writer = 0; writer < 4; writer++) {
      writers.add(
          CompletableFuture.runAsync(
              () -> {
                for (int update = 0; update < 25; update++) {
                  client.update(
                      "shared",
                      "engagement",
                      fields -> fields.put("views", fields.path("views").asLong(0) + 1));
                }
              },
              Thread::startVirtualThread));
    }
    writers.forEach(CompletableFuture::join);
    assertThat(client.stagingRow("shared").orElseThrow().field("engagement", "views").asInt())
        .isEqualTo(100);
  }

  @Test
  void flushGivesATokenForSearchAndReportsFailures() {
    try (ChangeWriter writer = client.newWriter("catalog")) {
      IntStream.range(0, 20)
          .forEach(item ->
              writer.write(
                  Change.put(
                      "loaf" + item, "catalog", Version.of(1, 2), Map.of("title", "spelt"))));
      SearchReply reply =
          client.search(Map.of("q", "spelt", "count", true, "wait_for", writer.flush()));
      assertThat(reply.total()).isEqualTo(20);
      assertThat(reply.hits().getFirst().groups().get("catalog").version())
          .isEqualTo(Version.of(1, 2));
      List<SearchReply> both =
          client.searchAll(
              List.of(Map.of("q", "spelt", "limit", 3), Map.of("q", "quinoa", "profile", true)));
      assertThat(both).map(one -> one.hits().size()).containsExactly(3, 0);
      assertThat(both.getLast().profile().has("rank_ms")).isTrue();
      assertThat(both.getLast().cut()).isNotNull().isEqualTo(both.getFirst().cut());
      assertThat(List.of(reply, both.getLast()))
          .allMatch(one -> one.tookMs() > 0 && one.requestId().length() == 32);

      writer.write(Change.put("loaf0", "catalog", Version.of(2), Map.of("titel", "x")));
      assertThatThrownBy(writer::flush)
          .isInstanceOf(FreshetException.class)
          .hasMessageContaining("did you mean 'title'");
    }
    assertThat(client.item("no such item")).isEmpty();
  }

  @Test
  void feedNeverShowsAValueOlderThanAnnounced() {
    String cursor = client.fence();
    client.write(Change.put("fed", "catalog", Version.of(1), Map.of("title", "old")));
    client.write(Change.announce("fed", "catalog", Version.of(2)));
    client.write(Change.delete("unfed", Version.of(1)));
    assertThat(client.notices(cursor).entries())
        .contains(new FeedPage.Notice("fed", "catalog", Version.of(2)));
    Map<String, Item> records = readAll(cursor);
    assertThat(records.get("fed").groups().get("catalog"))
        .isEqualTo(new Item.Group(null, null, Version.of(2), false));
    assertThat(records.get("unfed").visibility()).isEqualTo("deleted");
  }

  @Test
  void feedCatchesUpByScanAfterItsNoticesAreGone() throws IOException {
    String cursor = client.fence();
    try (ChangeWriter writer = client.newWriter("catalog")) {
      IntStream.range(0, 5000)
          .forEach(item ->
              writer.write(
                  Change.put(
                      "scanned" + item, "catalog", Version.of(1), Map.of("title", "t" + item))));
      // A node of this heap keeps 32,768 notices of a shard.
      IntStream.rangeClosed(1, 33_000)
          .forEach(
              version -> writer.write(Change.put("hot", "quality", Version.of(version), Map.of())));
    }
    Map<String, Item> records = readAll(cursor);
    assertThat(records).hasSize(5001);
    assertThat(records.get("scanned77").field("catalog", "title").asString()).isEqualTo("t77");
    assertThat(records.get("hot").groups().get("quality").version()).isEqualTo(Version.of(33_000));
  }

  /** Reads until the cursor has reached the present, checking the first page's shape on the way. */
  private static Map<String, Item> readAll(String from) {
    Fence end = Fence.parse(client.fence());
    assertThat(new Caller(cluster.url(1)).get("/v1/feed/records?limit=5&cursor=" + from).status())
        .isEqualTo(200);
    Map<String, Item> records = new HashMap<>();
    for (String cursor = from; !covers(cursor, end); ) {
      FeedPage<Item> page = client.records(cursor);
      page.entries().forEach(record -> records.put(record.id(), record));
      cursor = page.cursor();
    }
    return records;
  }

  /** A cursor that is in no scan is a fence, and the index that it reads. */
  private static boolean covers(String cursor, Fence end) {
    String place = cursor.replaceFirst("~i[^~]*$", "");
    return !place.contains("~") && Fence.parse(place).covers(end);
  }
}
