package io.freshet.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.control.wire.Split;
import io.freshet.model.Fence;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ShardingTest {
  // Shard 0 gave its upper half to 2, which gave its own to 3. Shard 4 is being filled from 1.
  private final Sharding sharding =
      new Sharding(
          List.of(
              shard(0, 0, null),
              shard(1, 0x8000_0000, null),
              shard(2, 0x4000_0000, child(0, 100, Split.Stage.STAGE_SERVING)),
              shard(3, 0x6000_0000, child(2, 300, Split.Stage.STAGE_SERVING)),
              shard(4, 0xC000_0000, child(1, 0, Split.Stage.STAGE_COPYING))));

  @Test
  void hashesBelongOnlyToShardsThatServe() {
    assertThat(
            IntStream.of(0, 0x3FFF_FFFF, 0x4000_0000, 0x6000_0000, 0x8000_0000, -1)
                .map(sharding::shardOf))
        .containsExactly(0, 0, 2, 3, 1, 1);
    assertThat(IntStream.range(0, 4).map(sharding::lastHash))
        .containsExactly(0x3FFF_FFFF, -1, 0x5FFF_FFFF, 0x7FFF_FFFF);
    assertThat(IntStream.range(0, 4).map(sharding::splitsOf)).containsExactly(1, 0, 1, 0);
  }

  @Test
  void olderFenceCountsForAChildAsForTheShardThatHadItsItems() {
    assertThat(sharding.sequenceOf(Fence.parse("0.70_1.5"), 3)).isEqualTo(70);
    assertThat(sharding.sequenceOf(Fence.parse("0.500_1.5_2.250"), 3)).isEqualTo(250);
    assertThat(sharding.sequenceOf(Fence.parse("0.101_1.5"), 2))
        .as("not past the seal")
        .isEqualTo(100);
  }

  @Test
  void fenceIsWholeOnlyIfItNamesTheShardsOfSomeTime() {
    assertThat(Stream.of("0.1_1.1", "0.1_1.1_2.1", "0.1_1.1_2.1_3.1").map(Fence::parse))
        .allMatch(sharding::isWhole);
    assertThat(Stream.of("0.1", "0.1_2.1", "0.1_1.1_3.1", "0.1_1.1_2.1_3.1_4.1").map(Fence::parse))
        .noneMatch(sharding::isWhole);
    assertThat(sharding.isBehind(Fence.parse("0.1_1.1_2.1_3.1_4.1"))).isTrue();
  }

  private static Split child(int parent, long sealedAt, Split.Stage stage) {
    return Split.newBuilder().setParent(parent).setSealedAt(sealedAt).setStage(stage).build();
  }

  private static Placement shard(int number, int firstHash, @Nullable Split split) {
    return new Placement(number, firstHash, List.of(), List.of(), List.of(), split);
  }
}
