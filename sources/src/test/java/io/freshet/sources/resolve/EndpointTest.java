package io.freshet.sources.resolve;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.sources.resolve.Endpoint.Priority;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EndpointTest {
  @Test
  void failingRetriesDoNotCloseTheServerToAFirstTry() {
    Endpoint.Transport<String, String> server =
        ids -> {
          if (ids.contains("stuck")) {
            throw new IOException("HTTP status 503");
          }
          return echo(ids);
        };
    try (Endpoint<String, String> endpoint = open(server, 1, 1)) {
      for (int i = 0; i < 30; i++) {
        assertThat(ask(endpoint, "stuck", Priority.RETRY).join()).isEqualTo("failed");
      }
      assertThat(ask(endpoint, "good", Priority.FIRST_TRY).join()).isEqualTo("good");
    }
  }

  @ParameterizedTest
  @CsvSource({"429, false", "503, true"})
  void rateLimitMakesNoSuspects(int status, boolean isSuspect) {
    Endpoint.Transport<String, String> server =
        ids -> {
          new HttpService.Reply(status, new byte[0]).json(ids.size());
          return echo(ids);
        };
    try (Endpoint<String, String> endpoint = open(server, 1, 1)) {
      Throwable failure =
          endpoint.ask("a", Priority.RETRY, Duration.ofMinutes(5)).handle((_, e) -> e).join();
      assertThat(failure).hasMessageContaining("status " + status);
      assertThat(failure instanceof Endpoint.UnansweredException).isEqualTo(isSuspect);
    }
  }

  @Test
  void suspectsBatchesGrowWhileEachRestHelps() {
    AtomicInteger requests = new AtomicInteger();
    AtomicInteger largestTaken = new AtomicInteger();
    Endpoint.Transport<String, String> server =
        ids -> {
          // Twelve failures open the breaker.
          if (requests.getAndIncrement() % 13 != 0) {
            throw new IOException("HTTP status 503");
          }
          largestTaken.accumulateAndGet(ids.size(), Math::max);
          return echo(ids);
        };
    try (Endpoint<String, String> endpoint = open(server, 128, 1)) {
      while (largestTaken.get() < 8 && requests.get() < 13 * 20) {
        IntStream.range(0, 1000)
            .mapToObj(_ -> ask(endpoint, "old", Priority.UNANSWERED_BEFORE))
            .toList()
            .forEach(CompletableFuture::join);
      }
      assertThat(largestTaken).hasValueGreaterThanOrEqualTo(8);
    }
  }

  @Test
  void hangingRetriesLeaveRoomForAFirstTry() throws InterruptedException {
    Semaphore hanging = new Semaphore(0);
    CountDownLatch end = new CountDownLatch(1);
    Endpoint.Transport<String, String> server =
        ids -> {
          if (ids.contains("good")) {
            return echo(ids);
          }
          if (ids.contains("hangs")) {
            hanging.release();
            end.await();
          }
          throw new IOException("no answer");
        };
    try (Endpoint<String, String> endpoint = open(server, 1, 4)) {
      ask(endpoint, "timed out", Priority.RETRY).join();
      IntStream.range(0, 8).forEach(_ -> ask(endpoint, "hangs", Priority.RETRY));
      hanging.acquire(3);
      for (int i = 0; i < 20; i++) {
        assertThat(ask(endpoint, "good", Priority.FIRST_TRY).join()).isEqualTo("good");
      }
    } finally {
      end.countDown();
    }
  }

  @Test
  void unansweredQuestionGetsThePlaceThatNewOnesLeave() throws InterruptedException {
    Semaphore slow = new Semaphore(0);
    CountDownLatch end = new CountDownLatch(1);
    Endpoint.Transport<String, String> server =
        ids -> {
          if (ids.contains("lost")) {
            throw new IOException("no answer");
          }
          if (ids.contains("slow")) {
            slow.release();
            end.await();
          }
          return echo(ids);
        };
    try (Endpoint<String, String> endpoint = open(server, 1, 4)) {
      ask(endpoint, "lost", Priority.UNANSWERED_BEFORE).join();
      IntStream.range(0, 3).forEach(_ -> ask(endpoint, "slow", Priority.FIRST_TRY));
      slow.acquire(3);
      assertThat(ask(endpoint, "old", Priority.UNANSWERED_BEFORE).join()).isEqualTo("old");
    } finally {
      end.countDown();
    }
  }

  @Test
  void bulkWorkGetsAPlaceThoughHotItemsHoldMost() throws InterruptedException {
    Semaphore slow = new Semaphore(0);
    CountDownLatch end = new CountDownLatch(1);
    Endpoint.Transport<String, String> server =
        ids -> {
          if (ids.contains("hot")) {
            slow.release();
            end.await();
          }
          return echo(ids);
        };
    try (Endpoint<String, String> endpoint = open(server, 1, 4)) {
      IntStream.range(0, 3).forEach(_ -> ask(endpoint, "hot", Priority.HOT));
      slow.acquire(3);
      assertThat(ask(endpoint, "bulk", Priority.BULK))
          .succeedsWithin(Duration.ofSeconds(20))
          .isEqualTo("bulk");
    } finally {
      end.countDown();
    }
  }

  /** A new question comes during every request, so one always waits. */
  @ParameterizedTest
  @CsvSource({"0, 70", "200, 400"})
  void backlogThatTheServerTakesIsNotStarvedByNewQuestions(int badEvery, int mostRequests) {
    CountDownLatch allAsked = new CountDownLatch(1);
    AtomicInteger requests = new AtomicInteger();
    AtomicInteger lastOfBacklog = new AtomicInteger();
    AtomicReference<Endpoint<String, String>> self = new AtomicReference<>();
    Endpoint.Transport<String, String> server =
        ids -> {
          allAsked.await();
          var _ = ask(self.get(), "edit", Priority.FIRST_TRY);
          int number = requests.incrementAndGet();
          if (!ids.contains("edit")) {
            lastOfBacklog.set(number);
          }
          if (ids.contains("bad")) {
            throw new Endpoint.RefusedException("HTTP status 500");
          }
          return echo(ids);
        };
    try (Endpoint<String, String> endpoint = open(server, 128, 1)) {
      self.set(endpoint);
      List<CompletableFuture<String>> backlog =
          IntStream.rangeClosed(1, 2000)
              .mapToObj(n -> badEvery > 0 && n % badEvery == 0 ? "bad" : "old")
              .map(id -> ask(endpoint, id, Priority.REFUSED_BEFORE))
              .toList();
      allAsked.countDown();
      assertThat(backlog.stream().map(CompletableFuture::join).filter("old"::equals))
          .hasSize(badEvery == 0 ? 2000 : 2000 - 2000 / badEvery);
      assertThat(lastOfBacklog).hasValueLessThan(mostRequests);
    }
  }

  private static Endpoint<String, String> open(
      Endpoint.Transport<String, String> server, int batchSize, int concurrency) {
    return new Endpoint<>(
        "test", server, new Endpoint.Limits(batchSize, concurrency), Budget.UNLIMITED);
  }

  private static CompletableFuture<String> ask(
      Endpoint<String, String> endpoint, String id, Priority priority) {
    return endpoint.ask(id, priority, Duration.ofMinutes(5)).exceptionally(_ -> "failed");
  }

  private static List<Supplier<String>> echo(List<String> ids) {
    return ids.stream().<Supplier<String>>map(id -> () -> id).toList();
  }
}
