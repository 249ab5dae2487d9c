package io.freshet.staging;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.staging.wire.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Thin writes to six shards from several gateways, in simulated time. */
class WriteHubTest {
  private static final int SHARDS = 6;

  private final StagingCluster cluster =
      new StagingCluster(1, "owner: catalog\ngroups: {catalog: {fields: {title: text}}}");
  private final Random random = new Random(1);
  private final Set<Long> roundsOfShard0 = new HashSet<>();
  private final List<Outcome> outcomes = new ArrayList<>();
  private final LongSummaryStatistics millis = new LongSummaryStatistics();
  private int hub;
  private long version;
  private int wrongAnswers;

  @BeforeEach
  void split() {
    cluster.splitInto(SHARDS);
    cluster.world.runFor(Duration.ofSeconds(10));
    hub =
        IntStream.range(0, 3)
            .filter(n -> cluster.node(n).id().equals(cluster.map().placement(0).staging().get(1)))
            .findAny()
            .orElseThrow();
  }

  @Test
  void aLoneWriteDoesNotWaitForATick() {
    for (int i = 0; i < 20; i++) {
      write((hub + 1) % 3, "shop");
      cluster.world.runFor(Duration.ofMillis(333));
    }

    assertThat(millis.getCount()).isEqualTo(20);
    assertThat(millis.getMax()).isLessThan(25);
  }

  @ParameterizedTest
  @CsvSource({"true, 24, 30, 40", "false, 48, 55, 28"})
  void writesOfManySourcesShareOneRoundInATickAndWaitForOnlyOne(
      boolean isShortOfCpu, int least, int most, int meanMillis) {
    if (isShortOfCpu) {
      cluster.runShortOfCpu();
    }
    startPeak();
    cluster.world.runFor(Duration.ofSeconds(1));
    roundsOfShard0.clear();

    cluster.world.runFor(Duration.ofSeconds(4));

    assertThat(roundsOfShard0.size() / 4).isBetween(least, most);
    assertThat(millis.getAverage()).isLessThan(meanMillis);
    assertThat(outcomes).containsOnly(Outcome.APPLIED);
    assertThat(wrongAnswers).isZero();
  }

  @Test
  void writesGoRoundAFrozenHub() {
    startPeak();
    cluster.world.runFor(Duration.ofSeconds(1));
    long before = millis.getCount();

    cluster.node(hub).pause();
    cluster.world.runFor(Duration.ofSeconds(3));

    assertThat(millis.getCount() - before).isGreaterThan(500);
    assertThat(millis.getMax()).isLessThan(1000);
    assertThat(outcomes).isSubsetOf(Outcome.APPLIED, Outcome.DUPLICATE);
    assertThat(wrongAnswers).isZero();
  }

  @Test
  void writesThatGoRoundAHubWhichOnlyStallsAreNoDuplicatesOfThemselves() {
    startPeak();
    cluster.world.runFor(Duration.ofSeconds(1));
    NodeId stalling = cluster.node(hub).id();
    boolean[] hasPassedOn = {false};
    cluster
        .world
        .network()
        .observe(message ->
            hasPassedOn[0] |=
                message.from().equals(stalling) && message.body() instanceof WriteRequest);
    cluster.world.runUntil(() -> hasPassedOn[0]);

    cluster.node(hub).pause();
    cluster.world.runFor(Duration.ofMillis(280));
    cluster.node(hub).resume();
    cluster.world.runFor(Duration.ofSeconds(1));

    assertThat(outcomes).containsOnly(Outcome.APPLIED);
    assertThat(wrongAnswers).isZero();
  }

  /** 200 requests a second, through the nodes that are not the hub. */
  private void startPeak() {
    for (int gateway : List.of((hub + 1) % 3, (hub + 2) % 3)) {
      loopOf(gateway)
          .repeat(
              Duration.ofMillis(1),
              () -> {
                if (random.nextInt(10) == 0) {
                  write(gateway, "source-" + random.nextInt(4));
                }
              });
    }
  }

  private void write(int gateway, String source) {
    List<Change.Put> puts = Stream.generate(this::put).limit(4 * SHARDS).toList();
    Duration sentAt = cluster.world.now();
    cluster
        .service(gateway)
        .client()
        .write(cluster.configuration(), Origin.live(source), puts)
        .thenAccept(results -> {
          millis.accept(cluster.world.now().minus(sentAt).toMillis());
          for (int i = 0; i < puts.size(); i++) {
            WriteResult result = results.get(i);
            outcomes.add(result.outcome());
            wrongAnswers += puts.get(i).version().equals(result.version()) ? 0 : 1;
            if (result.shard() == 0) {
              roundsOfShard0.add(result.sequence());
            }
          }
        });
  }

  private Change.Put put() {
    return new Change.Put(ItemId.of("item-" + ++version), 0, Version.of(version), Fields.of("rye"));
  }

  private Loop loopOf(int node) {
    return cluster.node(node).environment().loop();
  }
}
