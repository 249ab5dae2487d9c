package io.freshet.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The client's timeout is a day, so whatever ends here did not wait for it. */
@Timeout(60)
class GatewaysTest {
  private static final Change CHANGE = Change.add("a", "engagement", Map.of("views", 1));

  /** A clock that runs so many times slower leaves a busy machine time to answer health checks. */
  private static final int SLOW_MOTION = 5;

  private enum Mood {
    WELL,
    FROZEN,
    STARTING,
    REFUSING,
    /** Healthy, and never done with a request. */
    STUCK,
    SLOW
  }

  private static final class StandIn {
    final HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 200);
    final CountDownLatch end = new CountDownLatch(1);
    final AtomicInteger requests = new AtomicInteger();
    volatile Mood mood = Mood.WELL;

    StandIn() throws IOException {
      server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
      server.createContext("/", this::handle);
      server.start();
    }

    private void handle(HttpExchange exchange) throws IOException {
      String path = exchange.getRequestURI().getPath();
      boolean work = path.startsWith("/v1");
      requests.addAndGet(work ? 1 : 0);
      Mood now = mood;
      try (exchange) {
        exchange.getRequestBody().readAllBytes();
        if (now == Mood.FROZEN || (work && now == Mood.STUCK)) {
          end.await();
        } else if (work && (now == Mood.SLOW || now == Mood.WELL)) {
          Thread.sleep(now == Mood.SLOW ? 600 * SLOW_MOTION : 10);
        }
        if (now == Mood.STARTING && !path.equals("/health/live")) {
          reply(exchange, 503, error("unavailable"));
        } else if (path.equals("/v1/changes")) {
          exchange.getResponseHeaders().set("Content-Type", "application/x-ndjson");
          boolean refuse = now == Mood.REFUSING;
          reply(
              exchange,
              refuse ? 429 : 200,
              "{\"outcome\":\"%s\"}\n".formatted(refuse ? "throttled" : "applied"));
        } else if (work && now == Mood.REFUSING) {
          reply(exchange, 429, error("throttled"));
        } else {
          reply(exchange, 200, "{\"hits\":[]}");
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }

    private static String error(String code) {
      return "{\"error\":{\"code\":\"%s\",\"message\":\"no\",\"retry\":true}}".formatted(code);
    }

    private static void reply(HttpExchange exchange, int status, String body) throws IOException {
      exchange.sendResponseHeaders(status, body.length());
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }

    void stop() {
      end.countDown();
      server.stop(0);
    }
  }

  private volatile LongSupplier clock = System::nanoTime;

  private final StandIn first = new StandIn();
  private final StandIn second = new StandIn();
  private final FreshetClient client =
      FreshetClient.builder(
              Stream.of(first, second)
                  .map(it -> "http://127.0.0.1:" + it.server.getAddress().getPort())
                  .toArray(String[]::new))
          .timeout(Duration.ofDays(1))
          .retryFor(Duration.ZERO)
          .clock(() -> clock.getAsLong())
          .build();

  GatewaysTest() throws IOException {}

  @AfterEach
  void stop() {
    client.close();
    first.stop();
    second.stop();
  }

  /** No request is late then, however busy the machine is. */
  private void stopTheClock() {
    long now = System.nanoTime();
    clock = () -> now;
  }

  /** Returns how many failed. */
  private long search(int times, int atOnce) {
    List<Future<SearchReply>> replies;
    try (ExecutorService threads = Executors.newFixedThreadPool(atOnce)) {
      replies =
          Stream.generate(() -> threads.submit(() -> client.search(Map.of())))
              .limit(times)
              .toList();
    }
    return replies.stream().filter(reply -> reply.state() != Future.State.SUCCESS).count();
  }

  @Test
  void allThatAFrozenGatewayHoldsIsMovedAndItGetsNoMore() {
    first.mood = Mood.FROZEN;
    assertThat(search(60, 60)).isZero();
    int held = first.requests.get();
    assertThat(search(20, 1)).isZero();
    assertThat(first.requests).hasValue(held);
  }

  @Test
  void aGatewayThatIsNotReadyIsLeftOutUntilItIs() {
    first.mood = Mood.STARTING;
    stopTheClock();
    assertThat(search(40, 1)).isZero();
    assertThat(first.requests).hasValue(1);

    first.mood = Mood.WELL;
    clock = System::nanoTime;
    while (first.requests.get() < 5) {
      client.search(Map.of());
    }
  }

  @Test
  void aDeadGatewayFailsNotEvenWhatCannotBeRepeated() {
    first.stop();
    client.call(Request.of("POST", "/v1/keys"));
    assertThat(search(10, 2)).isZero();
  }

  @Test
  void whatCannotBeRepeatedReachesOneGatewayOnly() {
    first.mood = Mood.STARTING;
    assertThatThrownBy(() -> client.call(Request.of("POST", "/v1/keys")))
        .isInstanceOf(FreshetException.class);
    assertThat(second.requests).hasValue(0);
  }

  @Test
  void aGatewayThatRefusesAtOnceDrawsNoTrafficAndItsRefusalsStand() {
    first.mood = Mood.REFUSING;
    stopTheClock();
    long failed = search(400, 8);
    assertThat(failed).isEqualTo(first.requests.get()).isBetween(1L, 200L);
  }

  @Test
  void aLateRequestGoesToASecondGateway() {
    first.mood = Mood.STUCK;
    assertThat(client.write(CHANGE).outcome()).isEqualTo(WriteResult.Outcome.APPLIED);
  }

  @Test
  void aSlowClusterIsNotAskedTwice() {
    long start = System.nanoTime();
    clock = () -> start + (System.nanoTime() - start) / SLOW_MOTION;
    assertThat(search(100, 50)).isZero();
    int before = first.requests.get() + second.requests.get();
    first.mood = Mood.SLOW;
    second.mood = Mood.SLOW;
    assertThat(search(200, 50)).isZero();
    assertThat(first.requests.get() + second.requests.get() - before).isLessThan(260);
  }

  @Test
  void aRefusalDoesNotHideThatAFrozenGatewayMayApplyTheWrite() {
    first.mood = Mood.FROZEN;
    second.mood = Mood.REFUSING;
    assertThat(client.write(CHANGE).outcome()).isEqualTo(WriteResult.Outcome.UNAVAILABLE);
  }
}
