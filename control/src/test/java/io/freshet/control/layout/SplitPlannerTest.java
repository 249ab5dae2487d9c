package io.freshet.control.layout;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.control.wire.Copies;
import io.freshet.control.wire.Delta;
import io.freshet.control.wire.GroupMembers;
import io.freshet.control.wire.Heartbeat;
import io.freshet.control.wire.Policy;
import io.freshet.control.wire.Shard;
import io.freshet.control.wire.ShardReport;
import io.freshet.control.wire.Split;
import io.freshet.control.wire.StoredLayout;
import io.freshet.model.config.Configuration;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SplitPlannerTest {
  private static final ShardReport SPLITTABLE =
      ShardReport.newBuilder().setSplittable(true).setSequenceBound(64).build();

  @Test
  void shardsAreSplitOnceEveryCopyOfTheHalvesCanHaveItsOwnMachine() {
    assertThat(nextChild(layout(17), SPLITTABLE)).isNull();
    Shard child = requireNonNull(nextChild(layout(18), SPLITTABLE));
    assertThat(child.getNumber()).isEqualTo(3);
    assertThat(child.getFirstHash()).isEqualTo((int) ((1L << 32) / 6));
  }

  @Test
  void oversizedShardIsSplitInAnyCluster() {
    assertThat(nextChild(layout(3), SPLITTABLE.toBuilder().setOversized(true).build())).isNotNull();
  }

  @Test
  void reportFromBeforeASplitDoesNotSplitItsShardAgain() {
    ShardReport before = SPLITTABLE.toBuilder().setOversized(true).setHandovers(0).build();
    Layout whole = layout(3);
    Shard.Builder child = requireNonNull(nextChild(whole, before)).toBuilder();
    child.getSplitBuilder().setStage(Split.Stage.STAGE_SERVING);
    Layout split = whole.with(whole.change().addShards(child).build());

    assertThat(requireNonNull(nextChild(split, before)).getSplit().getParent()).isEqualTo(1);
    ShardReport after = before.toBuilder().setHandovers(1).build();
    assertThat(requireNonNull(nextChild(split, after)).getSplit().getParent()).isZero();
  }

  @Test
  void noSplitBeginsThatAValueWouldStall() {
    ShardReport report = SPLITTABLE.toBuilder().setOversized(true).setImmovable(true).build();
    assertThat(nextChild(layout(3), report)).isNull();
  }

  @Test
  void givenNumberOfShardsStaysUntilTheOperatorSaysOtherwise() {
    Policy.Builder fixed = Policy.newBuilder().setStagingCopies(3).setShards(3);
    assertThat(nextChild(with(layout(18), fixed), SPLITTABLE)).isNull();
    assertThat(nextChild(with(layout(18), fixed.clone().setAutomaticSplits(true)), SPLITTABLE))
        .isNotNull();
    assertThat(nextChild(with(layout(3), fixed.clone().setLeastShards(4)), SPLITTABLE)).isNotNull();
  }

  @Test
  void layoutKeepsTheFirstFormatUntilItHasASplit() throws IOException {
    Layout whole = layout(18);
    Layout split =
        whole.with(whole.change().addShards(requireNonNull(nextChild(whole, SPLITTABLE))).build());

    assertThat(StoredLayout.parseFrom(whole.encode()).getFormat()).isEqualTo(1);
    assertThat(StoredLayout.parseFrom(split.encode()).getFormat()).isEqualTo(2);
    assertThat(Layout.decode(split.encode())).isEqualTo(split);
  }

  private static Layout with(Layout layout, Policy.Builder policy) {
    return layout.with(layout.change().setPolicy(policy).build());
  }

  /** Three shards, all on the first node. */
  private static Layout layout(int nodes) {
    Delta.Builder delta =
        Layout.NONE
            .change()
            .setWhole(true)
            .setPolicy(Policy.newBuilder().setStagingCopies(3))
            .setConfiguration(
                Configuration.parse("owner: a\ngroups: {a: {fields: {b: text}}}").encode());
    for (int node = 0; node < nodes; node++) {
      delta.addMembersBuilder().setAddress("n" + node).addRoles("STAGING").setAlive(true);
    }
    Copies copies = Copies.newBuilder().addWanted("n0").build();
    for (int shard = 0; shard < 3; shard++) {
      delta
          .addShardsBuilder()
          .setNumber(shard)
          .setFirstHash((int) (((long) shard << 32) / 3))
          .setStaging(copies)
          .setSearch(copies);
    }
    return Layout.NONE.with(delta.build());
  }

  private static @Nullable Shard nextChild(Layout layout, ShardReport report) {
    Heartbeat.Builder beat = Heartbeat.newBuilder();
    for (int shard = 0; shard < 3; shard++) {
      beat.putShardReports(shard, report).addStagingReady(shard).addSearchReady(shard);
    }
    Observations seen =
        new Observations(
            Map.of("n0", beat.build()),
            GroupMembers.getDefaultInstance(),
            layout.members().keySet(),
            Set.of(),
            List.of(),
            Map.of(),
            false);
    return new SplitPlanner(layout, seen).nextChild();
  }
}
