package io.freshet.staging;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.simulation.SimulatedNode;
import io.freshet.staging.leader.Crowding;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How many rounds a shard makes, and how long writes wait for them, in simulated time. */
class CommitTickTest {
  private static final String YAML =
      """
      owner: catalog
      groups:
        catalog: {fields: {title: text}}
        notes: {versions: staging, fields: {note: text}}
      """;
  private static final int SECONDS = 5;

  private final StagingCluster cluster = new StagingCluster(1, YAML);
  private final Loop loop = cluster.node(0).environment().loop();
  private final Random random = new Random(1);

  /** The sequences at which the entries of shard 0 ended. */
  private final Set<Long> rounds = new HashSet<>();

  private long version;

  @BeforeEach
  void settle() {
    cluster.world.runFor(Duration.ofSeconds(10));
  }

  @ParameterizedTest
  @CsvSource({"true, 25, 35", "false, 50, 65"})
  void aBusyShardMakesAboutOneRoundInATickThoughSomeChangesAreUrgent(
      boolean isShortOfCpu, int least, int most) {
    if (isShortOfCpu) {
      cluster.runShortOfCpu();
    }
    double quiet = quietMillis();
    startPeak();
    List<Double> deletes = timeEvery(137, () -> new Change.Delete(anyItem(), 0, Version.of(1)));
    cluster.world.runFor(Duration.ofSeconds(1));
    rounds.clear();
    cluster.world.runFor(Duration.ofSeconds(SECONDS));

    assertThat(rounds.size() / SECONDS).isBetween(least, most);
    assertThat(mean(deletes)).isLessThan(1.5 * quiet);
  }

  @Test
  void aBatchForSeveralLeadersWaitsForHalfATickOnAverage() {
    double quiet = quietMillis();
    cluster.splitInto(3);
    cluster.world.runFor(Duration.ofSeconds(20));
    List<Double> times = new ArrayList<>();
    loop.repeat(
        Duration.ofMillis(3),
        () -> {
          long start = loop.nanoTime();
          List<Change> batch =
              Stream.<Change>generate(() ->
                      new Change.Put(
                          ItemId.of("item-" + ++version), 0, Version.of(1), Fields.of("title")))
                  .limit(20)
                  .toList();
          write("source-" + random.nextInt(20), batch)
              .thenRun(() -> times.add((loop.nanoTime() - start) / 1e6));
        });
    cluster.world.runFor(Duration.ofSeconds(SECONDS));

    assertThat(mean(times) - quiet).isLessThan(13);
  }

  @Test
  void anExpectDoesNotWaitInABusyShard() {
    double quiet = quietMillis();
    startPeak();
    List<Double> expects =
        timeEvery(137, () -> new Change.Expect(anyItem(), 1, null, Fields.of("x"), null));
    cluster.world.runFor(Duration.ofSeconds(SECONDS));

    assertThat(mean(expects)).isLessThan(1.5 * quiet);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 16})
  void sendersThatWaitForEachAnswerAreNotHeldToTheTick(int senders) {
    double quiet = quietMillis();
    List<Double> times = new ArrayList<>();
    for (int i = 0; i < senders; i++) {
      sendInTurn(times);
    }
    cluster.world.runFor(Duration.ofSeconds(SECONDS));

    // Several share the shard's one entry in flight.
    assertThat(mean(times)).isLessThan((senders == 1 ? 1.2 : 2.4) * quiet);
  }

  @Test
  void aSenderThatWaitsForEachAnswerGetsAQuarterTickInABusyShard() {
    double quiet = quietMillis();
    startPeak();
    List<Double> times = new ArrayList<>();
    sendInTurn(times);
    cluster.world.runFor(Duration.ofSeconds(SECONDS));

    assertThat(mean(times)).isLessThan(quiet + 11);
  }

  @Test
  void smallConcurrentWritesEachGetTheirOwnAnswers() {
    List<CompletableFuture<Boolean>> right = new ArrayList<>();
    Loop.Timer sending =
        loop.repeat(
            Duration.ofNanos(250_000),
            () -> {
              Change.Put put = (Change.Put) put();
              right.add(
                  cluster
                      .staging()
                      .write(cluster.configuration(), Origin.live("shop"), List.of(put))
                      .thenApply(results -> put.version().equals(results.getFirst().version())));
            });
    cluster.world.runFor(Duration.ofSeconds(1));
    sending.cancel();

    assertThat(cluster.world.await(Futures.all(right))).hasSizeGreaterThan(3000).containsOnly(true);
  }

  @Test
  void bulkRowsSlowDownWhileSearchesWaitAndComeBackByDegrees() {
    cluster.runShortOfCpu();
    boolean[] searchesWait = {true};
    reportSearches(20, () -> searchesWait[0]);
    startPeak();
    cluster.world.runFor(Duration.ofSeconds(2));
    int[] rows = {0};
    for (int i = 0; i < 16; i++) {
      importInTurn(rows);
    }
    assertThat(rowsASecond(rows, 1)).isBetween(1800, 4200);
    rounds.clear();
    assertThat(rowsASecond(rows, 2)).isBetween(1800, 2200);
    assertThat(rounds.size() / 2).isLessThanOrEqualTo(35);

    searchesWait[0] = false;
    assertThat(rowsASecond(rows, 2)).isBetween(2000, 2850);
    cluster.world.runFor(Duration.ofSeconds(3));
    assertThat(rowsASecond(rows, 2)).isGreaterThan(7000);
  }

  @Test
  void theLeastRateOfBulkRowsHoldsOnALeaderThatStalls() {
    reportSearches(20, () -> true);
    startPeak();
    int[] rows = {0};
    for (int i = 0; i < 16; i++) {
      importInTurn(rows);
    }
    cluster.world.runFor(Duration.ofSeconds(3));
    SimulatedNode leader = cluster.node(cluster.leaderOf(0));
    int before = rows[0];

    for (int stall = 0; stall < 10; stall++) {
      leader.pause();
      cluster.world.runFor(Duration.ofMillis(250));
      leader.resume();
      cluster.world.runFor(Duration.ofMillis(250));
    }

    assertThat((rows[0] - before) / 5).isGreaterThan(1900);
  }

  @Test
  void aJobBesideLiveWritesStartsSlowlyAndSoonRunsFree() {
    startPeak();
    cluster.world.runFor(Duration.ofSeconds(2));
    int[] rows = {0};
    for (int i = 0; i < 16; i++) {
      importInTurn(rows);
    }

    assertThat(rowsASecond(rows, 1)).isBetween(2500, 6500);
    cluster.world.runFor(Duration.ofSeconds(2));
    assertThat(rowsASecond(rows, 1)).isGreaterThan(25_000);
  }

  @Test
  void bulkRowsAreModestBesideManySearchesThatDoNotWait() {
    reportSearches(500, () -> false);
    startPeak();
    cluster.world.runFor(Duration.ofSeconds(2));
    int[] rows = {0};
    for (int i = 0; i < 16; i++) {
      importInTurn(rows);
    }
    cluster.world.runFor(Duration.ofSeconds(1));

    assertThat(rowsASecond(rows, 3)).isBetween(3500, 4200);
  }

  private void reportSearches(int calls, BooleanSupplier waited) {
    cluster
        .node(1)
        .environment()
        .loop()
        .repeat(
            Crowding.PERIOD,
            () -> cluster.service(1).crowding().report(calls, waited.getAsBoolean()));
  }

  private int rowsASecond(int[] rows, int seconds) {
    int before = rows[0];
    cluster.world.runFor(Duration.ofSeconds(seconds));
    return (rows[0] - before) / seconds;
  }

  private void importInTurn(int[] rows) {
    cluster
        .staging()
        .write(
            cluster.configuration(),
            Origin.bulk("job"),
            Stream.generate(this::put).limit(256).toList())
        .thenAccept(results -> {
          rows[0] += (int) results.stream().filter(row -> row.outcome() == Outcome.APPLIED).count();
          importInTurn(rows);
        });
  }

  private double quietMillis() {
    List<Double> times = new ArrayList<>();
    for (int i = 0; i < 50; i++) {
      Change alone = new Change.Expect(anyItem(), 1, null, Fields.of("x"), null);
      cluster.world.await(timed("quiet", alone, times));
    }
    return mean(times);
  }

  /** 200 requests and 2,400 changes a second. */
  private void startPeak() {
    loop.repeat(
        Duration.ofMillis(1),
        () -> {
          if (random.nextInt(5) == 0) {
            write("peak", Stream.generate(this::put).limit(12).toList());
          }
        });
  }

  private List<Double> timeEvery(int millis, Supplier<Change> changes) {
    List<Double> times = new ArrayList<>();
    loop.repeat(Duration.ofMillis(millis), () -> timed("timed", changes.get(), times));
    return times;
  }

  private void sendInTurn(List<Double> times) {
    timed("patient", put(), times).thenRun(() -> sendInTurn(times));
  }

  private CompletableFuture<?> timed(String source, Change change, List<Double> times) {
    long start = loop.nanoTime();
    return write(source, List.of(change)).thenRun(() -> times.add((loop.nanoTime() - start) / 1e6));
  }

  private CompletableFuture<?> write(String source, List<Change> changes) {
    return cluster
        .staging()
        .write(cluster.configuration(), Origin.live(source), changes)
        .thenAccept(results -> results.stream().map(WriteResult::sequence).forEach(rounds::add));
  }

  private Change put() {
    return new Change.Put(anyItem(), 0, Version.of(++version), Fields.of("title"));
  }

  private ItemId anyItem() {
    return Stream.generate(() -> ItemId.of("item-" + random.nextInt()))
        .filter(id -> cluster.map().shardOf(id) == 0)
        .findFirst()
        .orElseThrow();
  }

  private static double mean(List<Double> values) {
    return values.stream().mapToDouble(value -> value).average().orElseThrow();
  }
}
