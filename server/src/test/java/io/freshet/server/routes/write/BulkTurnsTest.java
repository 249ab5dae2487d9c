package io.freshet.server.routes.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.staging.Origin;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Gateways in front of a queue that takes rows at a fixed rate, in made-up time. */
class BulkTurnsTest {
  private static final Configuration CONFIGURATION =
      Configuration.parse("owner: catalog\ngroups: {catalog: {fields: {title: text}}}");
  private static final Change ROW = new Change.Put(ItemId.of("a"), 0, Version.of(1), Fields.EMPTY);
  private static final WriteResult ANSWER = WriteResult.refused(Outcome.SUPERSEDED, "");
  private static final int BATCH = 2000;

  private record Queued(int rows, long atNanos, CompletableFuture<List<WriteResult>> reply) {}

  private final Deque<Queued> queue = new ArrayDeque<>();
  private final Random random = new Random(1);
  private long now;
  private long parsed;
  private long applied;

  /** A connection that sends one batch after another, and again what comes back. */
  private class Client implements BulkTurns.Rows {
    int left;
    long progressAtNanos;
    long longestWithoutProgress;
    long longestRequest;

    void send(List<BulkTurns> gateways) {
      left = left == 0 ? BATCH : left;
      long sentAt = now;
      var _ =
          gateways
              .get(random.nextInt(gateways.size()))
              .send(CONFIGURATION, Origin.bulk("job"), this, Runnable::run)
              .thenRun(() -> {
                longestRequest = Math.max(longestRequest, now - sentAt);
                send(gateways);
              });
    }

    @Override
    public int left() {
      return left;
    }

    @Override
    public List<Change> nextSlice(int rows, int bytes) {
      left -= rows;
      parsed += rows;
      return Collections.nCopies(rows, ROW);
    }

    @Override
    public void settle(List<WriteResult> results) {
      applied += results.size();
      longestWithoutProgress = Math.max(longestWithoutProgress, now - progressAtNanos);
      progressAtNanos = now;
    }
  }

  private BulkTurns gateway() {
    return new BulkTurns(
        (_, _, rows) -> {
          queue.add(new Queued(rows.size(), now, new CompletableFuture<>()));
          return queue.getLast().reply();
        },
        () -> now);
  }

  /** Gives the longest wait in the queue. */
  private Duration serve(int rowsASecond, int seconds) {
    long longest = 0;
    for (long end = now + Duration.ofSeconds(seconds).toNanos(); now < end; ) {
      Queued next = queue.remove();
      now += next.rows() * 1_000_000_000L / rowsASecond;
      longest = Math.max(longest, now - next.atNanos());
      next.reply().complete(Collections.nCopies(next.rows(), ANSWER));
    }
    return Duration.ofNanos(longest);
  }

  @ParameterizedTest
  @CsvSource({"96, 32000", "96, 8000", "3, 1000", "3, 200000"})
  void everyConnectionOfAFloodGetsOnAndNoRowIsParsedTwice(int gatewayCount, int rowsASecond) {
    List<BulkTurns> gateways = Stream.generate(this::gateway).limit(gatewayCount).toList();
    List<Client> clients = Stream.generate(Client::new).limit(640).toList();
    clients.forEach(client -> client.send(gateways));

    serve(rowsASecond, 40);
    clients.forEach(client -> client.longestRequest = 0);

    assertThat(serve(rowsASecond, 80)).isLessThan(Duration.ofSeconds(4));
    assertThat(parsed - queue.stream().mapToLong(Queued::rows).sum()).isEqualTo(applied);
    for (Client client : clients) {
      long longest = Math.max(client.longestWithoutProgress, now - client.progressAtNanos);
      assertThat(Duration.ofNanos(longest)).isLessThan(Duration.ofSeconds(40));
      assertThat(Duration.ofNanos(client.longestRequest)).isLessThan(Duration.ofSeconds(9));
    }
  }

  @Test
  void longRequestIsNotCutShortWhileStagingKeepsUp() {
    Client client = new Client();
    client.left = 200_000;

    CompletableFuture<?> done =
        gateway().send(CONFIGURATION, Origin.bulk("job"), client, Runnable::run);
    serve(20_000, 10);

    assertThat(done).isCompleted();
    assertThat(applied).isEqualTo(200_000);
  }

  @Test
  void requestThatFailsLeavesTheOthersOfItsRound() {
    BulkTurns gateway = gateway();
    List<Client> clients =
        List.of(
            new Client(),
            new Client() {
              @Override
              public List<Change> nextSlice(int rows, int bytes) {
                throw new InvalidInputException("bad");
              }
            },
            new Client());
    List<CompletableFuture<?>> done = new ArrayList<>();
    for (Client client : clients) {
      client.left = BATCH;
      done.add(gateway.send(CONFIGURATION, Origin.bulk("job"), client, Runnable::run));
    }

    serve(2 * BATCH, 1);

    assertThat(done.get(0)).isCompleted();
    assertThat(done.get(1)).isCompletedExceptionally();
    assertThat(done.get(2)).isCompleted();
    assertThat(applied).isEqualTo(2 * BATCH);
  }
}
