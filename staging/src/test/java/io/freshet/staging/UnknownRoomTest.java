package io.freshet.staging;

import static io.freshet.model.Outcome.APPLIED;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.staging.wire.RoomReport;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Writes while each search replica of a shard is down or loading. */
class UnknownRoomTest {
  private static final RoomReport PLENTY =
      RoomReport.newBuilder().setSlots(1 << 30).setItemBytes(1 << 20).build();
  private static final int SHARDS = 3;
  private static final int WIDE = 250;
  private static final Origin LIVE = Origin.live("test");

  @Test
  void shardThatMayBeFullGrowsLittleUntilASearchNodeKnowsItsRoom() {
    StagingCluster small = clusterThatExpectsReports(200);
    int taken = fill(small, 1, 200);
    assertThat(taken).isBetween(1, 20);

    small.service(1).room().report(PLENTY.toBuilder().setIsOpening(true).build());
    assertThat(fill(small, 2, 200)).isEqualTo(taken);
    assertThat(applied(small, List.of(put("0", 2, 1, Fields.of("down"))))).isEqualTo(1);

    small.service(1).room().report(PLENTY);
    assertThat(fill(small, 3, 200)).isEqualTo(200);
  }

  @Test
  void shardThatCannotBeFullTakesWritesBeforeAnyGrant() {
    assertThat(fill(clusterThatExpectsReports(30), 1, 30)).isEqualTo(30);
  }

  @Test
  void rowsThatWaitForTheirOwnerCountTowardsHowFullAShardIs() {
    assertThat(fill(clusterThatExpectsReports(200, 1), 2, 200)).isBetween(1, 20);
    assertThat(fill(clusterThatExpectsReports(30, 1), 2, 30)).isEqualTo(30);
  }

  @Test
  void editsThatAddNothingLeaveTheRoomForNewValues() {
    StagingCluster edited = clusterThatExpectsReports(200);
    for (int item = 0; item < 200; item++) {
      assertThat(applied(edited, List.of(put("" + item, 0, 2, Fields.EMPTY)))).isEqualTo(1);
    }
    assertThat(addTitledItems(edited)).isEqualTo(addTitledItems(clusterThatExpectsReports(200)));
  }

  private static int addTitledItems(StagingCluster small) {
    int items = 2000;
    int taken =
        applied(
            small,
            IntStream.range(0, items).mapToObj(n -> put("new" + n, 0, 1, Fields.of("t"))).toList());
    assertThat(taken).isBetween(1, items - 1);
    return taken;
  }

  private static StagingCluster clusterThatExpectsReports(int items) {
    return clusterThatExpectsReports(items, 0);
  }

  /** The widest values of 120 items would be all that its indexes may hold. */
  private static StagingCluster clusterThatExpectsReports(int items, int group) {
    String fields =
        IntStream.range(0, WIDE).mapToObj(n -> "f" + n + ": long").collect(joining(", "));
    StagingCluster small =
        new StagingCluster(
            1,
            """
            owner: catalog
            groups:
              catalog: {fields: {title: text}}
              stats: {fields: {%s}}
              moderation: {fields: {state: keyword}, hide_when: {state: [down]}}
            """
                .formatted(fields),
            4 << 20);
    small.world.runFor(Duration.ofSeconds(30));
    small.write(
        IntStream.range(0, items).mapToObj(n -> put("" + n, group, 1, Fields.EMPTY)).toList());
    IntStream.range(0, SHARDS).forEach(node -> small.service(node).room().expectReports());
    return small;
  }

  /** Gives each item wide values, and says how many took them. */
  private static int fill(StagingCluster small, long version, int items) {
    small.world.runFor(Duration.ofMillis(100));
    Fields wide = Fields.of(LongStream.range(0, WIDE).boxed().toArray());
    return applied(
        small, IntStream.range(0, items).mapToObj(n -> put("" + n, 1, version, wide)).toList());
  }

  private static int applied(StagingCluster small, List<Change> changes) {
    List<WriteResult> results =
        small.world.await(small.staging().write(small.configuration(), LIVE, changes));
    return (int) results.stream().filter(result -> result.outcome() == APPLIED).count();
  }

  private static Change put(String id, int group, long version, Fields fields) {
    return new Change.Put(ItemId.of(id), group, Version.of(version), fields);
  }
}
