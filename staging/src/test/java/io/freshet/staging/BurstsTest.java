package io.freshet.staging;

import static io.freshet.model.Outcome.APPLIED;
import static io.freshet.model.Outcome.THROTTLED;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A shard acknowledges only what its index has shown that it can serve in time. */
class BurstsTest {
  private static final String YAML =
      """
      owner: catalog
      groups:
        catalog: {fields: {title: text}}
        review: {fields: {state: keyword}, hide_when: {state: [down]}}
        stats: {fields: {tier: keyword}}
      """;
  private static final int CATALOG = 0;
  private static final int REVIEW = 1;
  private static final int STATS = 2;
  private static final Duration STEP = Duration.ofMillis(100);

  private final StagingCluster cluster = new StagingCluster(1, YAML, 1 << 30);
  private final List<ItemId> ids;
  private Origin origin = Origin.live("edits");
  private long version;
  private long indexed;

  BurstsTest() {
    cluster.world.runFor(Duration.ofSeconds(10));
    ids =
        IntStream.iterate(0, n -> n + 1)
            .mapToObj(n -> ItemId.of("n" + n))
            .filter(id -> cluster.map().shardOf(id) == 0)
            .limit(30_000)
            .toList();
  }

  @ParameterizedTest
  @CsvSource({
    "title edits of long items, 8000, 1, 400",
    "texts of just under 4 KiB, 400, 3900, 8",
    "a node of one slow core, 500, 1, 30"
  })
  void suddenFloodIsServedInTime(String what, int offered, int bytes, int served) {
    assertThat(flood(CATALOG, offered, bytes, served, 100))
        .as(what)
        .isLessThan(Duration.ofSeconds(4));
    assertThat(indexed).as("the index is kept busy").isGreaterThan(served * 80L);
  }

  @Test
  void cheapChangesEarnNoRoomForDearOnes() {
    flood(STATS, 3000, 1, 5000, 20);
    assertThat(flood(CATALOG, 8000, 1, 400, 60)).isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void cheapChangesOfAGroupWithTextEarnLittleRoomForItsDearOnes() {
    flood(CATALOG, 3000, 1, 5000, 20);
    assertThat(flood(CATALOG, 8000, 1, 200, 60)).isLessThan(Duration.ofSeconds(3));
  }

  @Test
  void norDoCheapBulkRows() {
    origin = Origin.bulk("import");
    flood(CATALOG, 30_000, 1, 30_000, 25);
    assertThat(flood(CATALOG, 30_000, 1, 200, 40)).isLessThan(Duration.ofSeconds(4));
  }

  @Test
  void roomThatWasEarnedEndsWithIdleness() {
    flood(CATALOG, 3000, 1, 5000, 20);
    flood(CATALOG, 1, 1, 5000, 50);
    assertThat(flood(CATALOG, 8000, 1, 400, 60)).isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void quickIndexTakesALargeRequestWhole() {
    cluster.releaseTime = Duration.ofMillis(100);
    assertThat(send(puts(CATALOG, 30_000, "t"))).containsOnly(APPLIED);
  }

  @Test
  void senderThatRepeatsWholeRequestsGetsToTheirEnd() {
    cluster.indexAt(300);
    List<Change> lines = puts(CATALOG, 30_000, "t");
    assertThat(IntStream.range(0, 30).anyMatch(_ -> !send(lines).contains(THROTTLED))).isTrue();
    cluster.world.runFor(Duration.ofSeconds(10));
    assertThat(send(lines)).containsOnly(Outcome.DUPLICATE);
  }

  @Test
  void takedownsAndDeletesPassAFullWindow() {
    flood(CATALOG, 8000, 1, 1, 20);
    assertThat(send(puts(CATALOG, 4000, "t"))).containsOnly(THROTTLED);
    assertThat(send(puts(REVIEW, 2000, "down"))).containsOnly(APPLIED);
    assertThat(send(each(10_000, id -> new Change.Delete(id, CATALOG, Version.of(1000)))))
        .containsOnly(APPLIED);
  }

  @Test
  void smallWritePassesTheLargeOneBeforeIt() {
    cluster.indexAt(0);
    assertThat(send(puts(CATALOG, 1, "x".repeat(400_000)))).containsOnly(APPLIED);
    assertThat(send(puts(CATALOG, 1, "t"))).containsOnly(APPLIED);
  }

  @Test
  void writesGoOnWhileTheCutCannotMove() {
    cluster.releases = false;
    send(puts(CATALOG, 1, "t"));
    cluster.world.runFor(Duration.ofSeconds(2));
    assertThat(send(puts(CATALOG, 9000, "t"))).containsOnly(APPLIED);
    assertThat(send(puts(CATALOG, 9000, "t"))).contains(THROTTLED);
  }

  /** Offers and serves so many changes in each step, and gives the longest that one waited. */
  private Duration flood(int group, int offered, int bytes, int served, int steps) {
    cluster.index = notice -> notice.getShard() == 0 ? indexed : notice.getSequence();
    Deque<Long> unservedHeads = new ArrayDeque<>();
    int longest = 0;
    for (int step = 0; step < steps; step++) {
      List<Change> lines = puts(group, offered, "x".repeat(bytes));
      var _ = cluster.staging().write(cluster.configuration(), origin, lines);
      cluster.world.runFor(STEP);
      unservedHeads.add(cluster.machine(0).sequence());
      indexed = Math.min(unservedHeads.getLast(), indexed + served);
      unservedHeads.removeIf(head -> head <= indexed);
      longest = Math.max(longest, unservedHeads.size());
    }
    return STEP.multipliedBy(longest);
  }

  private List<Change> puts(int group, int count, String value) {
    Version next = Version.of(++version);
    return each(count, id -> new Change.Put(id, group, next, Fields.of(value)));
  }

  private List<Change> each(int count, Function<ItemId, Change> change) {
    return ids.stream().limit(count).map(change).toList();
  }

  private List<Outcome> send(List<Change> lines) {
    return cluster
        .world
        .await(cluster.staging().write(cluster.configuration(), origin, lines))
        .stream()
        .map(WriteResult::outcome)
        .distinct()
        .toList();
  }
}
