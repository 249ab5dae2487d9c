package io.freshet.search.query.admission;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.model.json.Json;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Loop;
import io.freshet.runtime.OverloadedException;
import io.freshet.search.query.wire.Standing;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Gateways in front of one queue that answers 1,000 searches a second. Times are simulated. */
class SearchAdmissionTest {
  private static final long WORK_NANOS = 1_000_000;
  private static final long TRIP_NANOS = 20_000_000;
  private static final JsonNode COMMON = Json.readTree("{\"q\":\"a\"}".getBytes(UTF_8));
  private static final JsonNode RARE = Json.readTree("{\"q\":\"a\",\"limit\":1}".getBytes(UTF_8));

  private final World world = new World(1);
  private final Environment environment = world.node("a").environment();
  private final Loop loop = environment.loop();
  private final List<SearchAdmission> gateways = new ArrayList<>();
  private final List<Long> millis = new ArrayList<>();
  private long busyUntilNanos = loop.nanoTime();
  private long longestWaitNanos;
  private int refused;
  private int rareRefused;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 96})
  void tenTimesTheCapacityIsAnsweredNearItAndPromptly(int count) {
    start(count);
    offer(10_000, 8);
    millis.clear();
    rareRefused = 0;
    offer(10_000, 5);
    assertThat(millis).hasSizeGreaterThan(4_700);
    Collections.sort(millis);
    assertThat(millis.get(millis.size() * 99 / 100)).isLessThan(1000);
    assertThat(rareRefused).isZero();

    offer(500, 3);
    refused = 0;
    offer(800, 5);
    assertThat(refused).as("once the overload is over").isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 24, 96})
  void aSuddenFloodBuildsNoLongQueueOnTheNodes(int count) {
    start(count);
    offer(600, 10);
    offer(10_000, 5);
    assertThat(Duration.ofNanos(longestWaitNanos)).isLessThan(Duration.ofSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 100, 200, 400})
  void rareSearchesDoNotKeepTheLimitDownOnceTheNodesAreIdle(int rare) {
    start(1);
    commonAnswered(rare, Duration.ZERO);
    commonAnswered(rare, Duration.ofMillis(400));
    commonAnswered(rare, Duration.ZERO);
    commonAnswered(rare, Duration.ZERO);
    assertThat(commonAnswered(rare, Duration.ZERO)).isGreaterThan(470);
  }

  /** Offers 500 common searches and some of ten other kinds, at random times within 10 s. */
  private int commonAnswered(int rare, Duration wait) {
    AtomicInteger answered = new AtomicInteger();
    loop.execute(() -> {
      for (int i = 0; i < 500 + rare; i++) {
        JsonNode search = i < 500 ? COMMON : Json.MAPPER.createObjectNode().put("k" + i % 10, 1);
        loop.schedule(
            Duration.ofMillis(loop.random().nextInt(10_000)),
            () -> arriveAt(wait, 200, search, answered));
      }
    });
    world.runFor(Duration.ofSeconds(10));
    return answered.get();
  }

  private void arriveAt(
      Duration wait, int workMillis, JsonNode search, AtomicInteger commonAnswered) {
    try {
      SearchAdmission.Ticket ticket = gateways.getFirst().admit(search, "");
      Runnable answer =
          () -> {
            ticket.answered(wait.toNanos(), workMillis * WORK_NANOS);
            ticket.end();
            commonAnswered.addAndGet(search.equals(COMMON) ? 1 : 0);
          };
      ticket.awaitTurn().thenRun(() -> loop.schedule(wait.plusMillis(workMillis), answer));
    } catch (OverloadedException _) {
      count(search);
    }
  }

  @Test
  void quickSearchesGoOnFromTheStartOfAFloodOfCostlyOnes() {
    start(1);
    JsonNode costly = Json.MAPPER.createObjectNode().put("typos", true);
    AtomicInteger answered = new AtomicInteger();
    loop.execute(() -> {
      for (int i = 0; i < 250; i++) {
        loop.schedule(
            Duration.ofMillis(40L * i), () -> arriveAt(Duration.ZERO, 40, COMMON, answered));
      }
      for (int i = 0; i < 4000; i++) {
        loop.schedule(
            Duration.ofMillis(2000 + 2L * i),
            () -> arriveAt(Duration.ofSeconds(3), 200, costly, answered));
      }
    });
    world.runFor(Duration.ofSeconds(11));
    assertThat(answered.get()).as("of 250").isGreaterThan(200);
  }

  /** The flood has the viewers' own shape, or ten shapes. Its searches wait long on the nodes. */
  @ParameterizedTest
  @CsvSource({"1, 2", "10, 2", "1, 100", "10, 100"})
  void oneKeysFloodOfCostlySearchesNeverMakesAnotherKeyWait(int shapes, int viewersMillis) {
    start(1);
    Set<Standing.Line> floodsLines = new HashSet<>();
    List<Standing.Line> viewersLines = new ArrayList<>();
    loop.execute(() -> {
      for (int i = 0; i < 5000; i++) {
        JsonNode search =
            i % shapes == 0 ? COMMON : Json.MAPPER.createObjectNode().put("k" + i % shapes, 1);
        loop.schedule(
            Duration.ofMillis(3000 + 2L * i),
            () -> send(search, "flood", 600, 600, floodsLines::add));
      }
      for (int i = 0; i < 120; i++) {
        loop.schedule(
            Duration.ofMillis(100L * i),
            () -> {
              int before = viewersLines.size();
              send(COMMON, "viewers", 0, viewersMillis, viewersLines::add);
              assertThat(viewersLines).as("it starts at once").hasSize(before + 1);
            });
      }
    });
    world.runFor(Duration.ofSeconds(13));

    assertThat(refused).isGreaterThan(4000);
    assertThat(floodsLines).contains(Standing.Line.LINE_HEAVY);
    assertThat(viewersLines.subList(40, 120)).containsOnly(Standing.Line.LINE_PROMPT);
  }

  private void send(
      JsonNode search, String key, int waitMillis, int workMillis, Consumer<Standing.Line> began) {
    try {
      SearchAdmission.Ticket ticket = gateways.getFirst().admit(search, key);
      Runnable answer =
          () -> {
            ticket.answered(waitMillis * WORK_NANOS, workMillis * WORK_NANOS);
            ticket.end();
          };
      ticket
          .awaitTurn()
          .thenRun(() -> {
            began.accept(ticket.standing().getLine());
            loop.schedule(Duration.ofMillis(waitMillis + workMillis), answer);
          });
    } catch (OverloadedException _) {
      refused++;
    }
  }

  @Test
  void aGatewayThatCannotReadFastEnoughRefusesOnlyTheFrequentKindsOfTheFloodsKey() {
    start(1);
    SearchAdmission gateway = gateways.getFirst();
    IntStream.range(0, 100).forEach(_ -> gateway.admit(COMMON, "flood"));
    IntStream.range(0, 20).forEach(_ -> gateway.admit(COMMON, "viewers"));
    gateway.admit(RARE, "flood");

    gateway.shed();

    assertThatThrownBy(() -> gateway.admit(COMMON, "flood"))
        .isInstanceOf(OverloadedException.class);
    gateway.admit(COMMON, "viewers");
    gateway.admit(RARE, "flood");
    world.runFor(Duration.ofMillis(20));
    gateway.admit(COMMON, "flood");
  }

  @Test
  void aLongTextOrAnotherKeyMakesAnotherKind() {
    JsonNode pasted = Json.MAPPER.createObjectNode().put("q", "word ".repeat(100));
    JsonNode typed = Json.MAPPER.createObjectNode().put("q", "red shoes");
    assertThat(Kind.of(typed, "a"))
        .isEqualTo(Kind.of(COMMON, "a"))
        .isNotEqualTo(Kind.of(pasted, "a"))
        .isNotEqualTo(Kind.of(typed, "b"));
  }

  /** As when reads by id, which go first, keep the query threads waiting for the disk. */
  @Test
  void aWaitThatSearchesDoNotCauseStopsNeitherAFloodNorTheCheapSearchesBesideIt() {
    start(1);
    Duration wait = Duration.ofMillis(50);
    AtomicInteger answered = new AtomicInteger();
    loop.execute(() -> {
      for (int i = 0; i < 20_000; i++) {
        JsonNode search = i % 40 == 0 ? RARE : COMMON;
        int workMillis = i % 40 == 0 ? 1 : 10;
        loop.schedule(Duration.ofMillis(i), () -> arriveAt(wait, workMillis, search, answered));
      }
    });
    world.runFor(Duration.ofSeconds(10));
    answered.set(0);
    rareRefused = 0;
    world.runFor(Duration.ofSeconds(10));

    assertThat(rareRefused).as("of 250").isZero();
    assertThat(answered.get()).as("eight at a time, for 60 ms each").isGreaterThan(1200);
  }

  @Test
  void nodesThatAnswerNothingYetGetNoMoreThanTheGatewaysFirstTurns() {
    start(96);
    long stalledUntil = loop.nanoTime() + Duration.ofSeconds(4).toNanos();
    busyUntilNanos = stalledUntil;
    offer(2000, 3);
    assertThat((busyUntilNanos - stalledUntil) / WORK_NANOS).isLessThan(1200);

    offer(600, 15);
    refused = 0;
    offer(600, 5);
    assertThat(refused).isZero();
  }

  @Test
  void aPauseOfTheNodesRefusesNobody() {
    start(3);
    offer(600, 2);
    busyUntilNanos = loop.nanoTime() + Duration.ofMillis(600).toNanos();
    offer(600, 5);
    assertThat(refused).isZero();
  }

  /** As a hub does that has just come back, and must first connect to every node. */
  @Test
  void aSlowStartBeforeIdleNodesRefusesNobody() {
    gateways.add(SearchAdmission.ofHub(environment));
    AtomicInteger answered = new AtomicInteger();
    loop.execute(() -> {
      for (int i = 0; i < 2000; i++) {
        int takesMillis = i < 32 ? 400 : 20;
        loop.schedule(
            Duration.ofMillis(i), () -> arriveAt(Duration.ZERO, takesMillis, COMMON, answered));
      }
    });
    world.runFor(Duration.ofSeconds(3));
    assertThat(answered).hasValue(2000);
  }

  /** As when a zone is lost. The nodes' waits are too long for the limit to grow quickly. */
  @Test
  void aHubKeepsItsRateWhenAllSearchesTakeLonger() {
    gateways.add(SearchAdmission.ofHub(environment));
    AtomicInteger answered = new AtomicInteger();
    loop.execute(() -> {
      for (int i = 0; i < 15_000; i++) {
        boolean isSlow = i >= 10_000;
        loop.schedule(
            Duration.ofMillis(i),
            () ->
                arriveAt(Duration.ofMillis(isSlow ? 70 : 0), isSlow ? 200 : 50, COMMON, answered));
      }
    });
    world.runFor(Duration.ofSeconds(16));
    assertThat(answered).hasValue(15_000);
  }

  private void start(int count) {
    for (int i = 0; i < count; i++) {
      gateways.add(SearchAdmission.ofGateway(environment));
      gateways.getLast().shareAmong(count);
    }
  }

  private void offer(int perSecond, int seconds) {
    loop.execute(() -> {
      for (int i = 0; i < perSecond * seconds; i++) {
        JsonNode search = i % 500 == 0 ? RARE : COMMON;
        loop.schedule(Duration.ofSeconds(i).dividedBy(perSecond), () -> arrive(search));
      }
    });
    world.runFor(Duration.ofSeconds(seconds));
  }

  private void arrive(JsonNode search) {
    long arrived = loop.nanoTime();
    try {
      SearchAdmission.Ticket ticket =
          gateways.get(loop.random().nextInt(gateways.size())).admit(search, "");
      ticket
          .awaitTurn()
          .whenComplete((_, failure) -> {
            if (failure == null) {
              run(ticket, arrived);
            } else {
              count(search);
            }
          });
    } catch (OverloadedException _) {
      count(search);
    }
  }

  private void count(JsonNode refusedSearch) {
    refused++;
    rareRefused += refusedSearch.equals(RARE) ? 1 : 0;
  }

  private void run(SearchAdmission.Ticket ticket, long arrived) {
    long waited = Math.max(0, busyUntilNanos - loop.nanoTime());
    longestWaitNanos = Math.max(longestWaitNanos, waited);
    busyUntilNanos = loop.nanoTime() + waited + WORK_NANOS;
    loop.schedule(
        Duration.ofNanos(waited + WORK_NANOS + TRIP_NANOS),
        () -> {
          ticket.answered(waited, WORK_NANOS);
          ticket.end();
          millis.add((loop.nanoTime() - arrived) / 1_000_000);
        });
  }
}
