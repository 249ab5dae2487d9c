package io.freshet.staging;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Comparators;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What waits for a follower that cannot keep up with the other two copies. */
class SlowFollowerTest {
  private static final String YAML = "{owner: a, groups: {a: {fields: {title: text}}}}";
  private static final Origin BULK = Origin.bulk("load");

  /** Its leaders keep 2 MiB of entries. */
  private final StagingCluster cluster = new StagingCluster(1, YAML, 16 << 20);

  private final ItemId item = ItemId.of("a");
  private final SimulatedNode follower;

  SlowFollowerTest() {
    cluster.world.runFor(ofSeconds(30));
    follower = cluster.node(cluster.leaderOf(cluster.map().shardOf(item)) == 1 ? 2 : 1);
  }

  @Test
  void bulkRowsWaitSoThatASlowFollowerNeedsNoCopy() {
    follower.disk().slowDown(ofMillis(700));

    longestOfManyWrites(BULK);

    assertThat(copiesOnceHealed()).isZero();
  }

  @Test
  void liveWritesLeaveItBehind() {
    follower.disk().slowDown(ofMillis(700));

    assertThat(longestOfManyWrites(Origin.live("edits"))).isLessThan(ofMillis(300));
    assertThat(copiesOnceHealed()).isPositive();
  }

  @Test
  void frozenFollowerHoldsNothingUp() {
    follower.pause();
    cluster.world.runFor(ofSeconds(2));

    assertThat(longestOfManyWrites(BULK)).isLessThan(ofMillis(300));
  }

  @Test
  void followerThatAnswersButTakesNothingIsSoonLeftBehind() {
    follower.disk().hang();

    assertThat(longestOfManyWrites(BULK)).isBetween(ofSeconds(4), ofSeconds(6));
  }

  /** Writes 20 MB, and resends what is throttled. */
  private Duration longestOfManyWrites(Origin origin) {
    Duration longest = Duration.ZERO;
    for (int version = 1; version <= 200; version++) {
      Fields title = Fields.of(version + "x".repeat(100_000));
      List<Change> row = List.of(new Change.Put(item, 0, Version.of(version), title));
      Duration began = cluster.world.now();
      cluster.eventually(() -> {
        var results = cluster.staging().write(cluster.configuration(), origin, row);
        return cluster.world.await(results).getFirst().outcome() == Outcome.APPLIED;
      });
      longest = Comparators.max(longest, cluster.world.now().minus(began));
      cluster.world.runFor(ofMillis(30));
    }
    return longest;
  }

  private double copiesOnceHealed() {
    follower.disk().heal();
    cluster.world.runFor(ofSeconds(30));
    return follower.environment().meters().counter("freshet.raft.copies").count();
  }
}
