package io.freshet.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.freshet.model.ItemId;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ChangeWriterTest {
  private static final Change CHANGE = Change.add("a", "engagement", Map.of("views", 1));
  private static final String OF_A_QUICK_SHARD = "quick";
  private static final String OF_A_SLOW_SHARD = "slow";
  private static final String DOCUMENT = "{\"price\":1.000000000000000001,\"tax\":0.10}";

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 50);
  private final CompletableFuture<String> outcome = new CompletableFuture<>();
  private final List<String> received = new CopyOnWriteArrayList<>();
  private final FreshetClient client =
      FreshetClient.builder("http://127.0.0.1:" + server.getAddress().getPort())
          .retryFor(Duration.ZERO)
          .build();
  private final ChangeWriter writer = client.newWriter("test");

  ChangeWriterTest() throws IOException {
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", this::answer);
    server.start();
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      String reply =
          "{\"id\":\"a\",\"groups\":{\"g\":{\"version\":1,\"fields\":" + DOCUMENT + "}}}";
      if (!body.isEmpty()) {
        received.add(body);
        exchange.getResponseHeaders().set("Content-Type", "application/x-ndjson");
        String said =
            body.contains(OF_A_QUICK_SHARD) && !body.contains(OF_A_SLOW_SHARD)
                ? "applied"
                : outcome.join();
        reply = ("{\"outcome\":\"" + said + "\"}\n").repeat((int) body.lines().count());
      }
      exchange.sendResponseHeaders(200, reply.length());
      exchange.getResponseBody().write(reply.getBytes(UTF_8));
    }
  }

  @AfterEach
  void stop() {
    outcome.complete("applied");
    client.close();
    server.stop(0);
  }

  @Test
  void aChangeThatWasGivenUpEndsItsRoundOfSeqs() {
    outcome.complete("unavailable");
    writer.write(CHANGE).join();
    writer.write(CHANGE).join();
    assertThat(received.getFirst()).contains("\"in-rounds:", "\"seq\":1}");
    assertThat(received.getLast()).contains("\"seq\":1000000000001}");
  }

  @Test
  void aShardThatDoesNotAnswerHoldsUpNoOtherShardsChanges() {
    List<CompletableFuture<WriteResult>> ofOtherShards = new ArrayList<>();
    for (int item = 0; item < 400; item++) {
      String id = "item-" + item;
      // The first of four shards has the hashes that begin with two zeros.
      boolean isSlow = ItemId.of(id).hash() >>> 30 == 0;
      CompletableFuture<WriteResult> result =
          writer.write(Change.add(id, isSlow ? OF_A_SLOW_SHARD : OF_A_QUICK_SHARD, Map.of("n", 1)));
      if (!isSlow) {
        ofOtherShards.add(result);
      }
    }

    assertThat(ofOtherShards)
        .hasSizeGreaterThan(250)
        .allMatch(result -> result.join().outcome() == WriteResult.Outcome.APPLIED);
  }

  @Test
  void callsThatFillTheCommonPoolAreAnswered() {
    assertThat(onEachWorkerOfTheCommonPool(() -> client.call(Request.of("GET", "/"))))
        .succeedsWithin(Duration.ofSeconds(20));
  }

  @Test
  void writesThatFillTheCommonPoolFindRoom() {
    Change large = Change.put("a", "catalog", Version.of(1), Map.of("text", "x".repeat(1 << 20)));
    // These leave no room for another, and none is answered before every worker is taken.
    for (int i = 0; i < 15; i++) {
      var _ = writer.write(large);
    }
    Runnable writes =
        () -> {
          outcome.complete("applied");
          var _ = writer.write(large);
        };
    assertThat(onEachWorkerOfTheCommonPool(writes)).succeedsWithin(Duration.ofSeconds(20));
  }

  private static CompletableFuture<Void> onEachWorkerOfTheCommonPool(Runnable work) {
    int workers = ForkJoinPool.getCommonPoolParallelism();
    CountDownLatch begun = new CountDownLatch(workers);
    Runnable together =
        () -> {
          begun.countDown();
          while (begun.getCount() > 0) {
            Thread.onSpinWait();
          }
          work.run();
        };
    return CompletableFuture.allOf(
        Stream.generate(() -> CompletableFuture.runAsync(together))
            .limit(workers)
            .toArray(CompletableFuture<?>[]::new));
  }

  @Test
  void changeThatComesWhileTheWriterClosesIsRefused() throws InterruptedException {
    CompletableFuture<WriteResult> accepted = writer.write(CHANGE);
    Thread closing = Thread.ofPlatform().start(writer::close);
    while (closing.getState() != Thread.State.WAITING) {
      closing.join(1);
    }
    assertThatThrownBy(() -> writer.write(CHANGE).isDone()).hasMessage("the writer is closed");
    outcome.complete("applied");
    closing.join();
    assertThat(accepted.join().outcome()).isEqualTo(WriteResult.Outcome.APPLIED);
  }

  @Test
  void anotherThreadsFlushDoesNotTakeAFailureAway() {
    outcome.complete("invalid");
    var _ = writer.write(CHANGE);
    assertThatThrownBy(
            () -> CompletableFuture.runAsync(writer::flush, Thread::startVirtualThread).join())
        .hasMessageContaining("1 changes failed");
    assertThatThrownBy(writer::flush).hasMessageContaining("1 changes failed");
    writer.close();
  }

  @Test
  void queuedBatchesShareThePatienceOfTheFirst() {
    List<CompletableFuture<WriteResult>> results =
        Stream.generate(() -> writer.write(CHANGE)).limit(20_000).toList();
    outcome.complete("unavailable");
    assertThatThrownBy(writer::flush).hasMessageContaining("20000 changes failed");
    assertThat(received).hasSize(2);
    assertThat(results.getLast().join().outcome()).isEqualTo(WriteResult.Outcome.THROTTLED);

    assertThat(writer.write(CHANGE).join().outcome()).isEqualTo(WriteResult.Outcome.UNAVAILABLE);
    assertThat(received).hasSize(3);
  }

  @Test
  void updateWritesBackEveryDigitOfWhatItDidNotTouch() {
    outcome.complete("applied");
    client.update("a", "g", fields -> fields);
    assertThat(received.getFirst()).contains(DOCUMENT);
  }
}
