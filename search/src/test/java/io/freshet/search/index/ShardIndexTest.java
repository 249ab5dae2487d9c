package io.freshet.search.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.search.Progress;
import io.freshet.search.ShardIndex;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardIndexTest {
  @TempDir Path folder;

  private ShardIndexes indexes() {
    return new ShardIndexes(folder, 1 << 20, ModelVectors::open);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void everyOpenViewShowsItsOwnSequence(long seed) throws IOException {
    Random random = new Random(seed);
    ModelShard shard = new ModelShard(random, 600);
    List<ViewCheck> open = new ArrayList<>();
    try (ShardIndexes indexes = indexes();
        ShardIndex index = indexes.open(0, ModelShard.CONFIGURATION)) {
      for (int generation = 0; generation < 150; generation++) {
        open.add(advance(index, shard.change(1 + random.nextInt(120))));
        while (!open.isEmpty() && random.nextInt(12) < open.size()) {
          ViewCheck old = open.remove(random.nextInt(open.size()));
          if (random.nextInt(4) == 0) {
            old.run(shard);
          }
          old.view().release();
          assertThat(old.view().tryRetain()).isFalse();
        }
      }
      open.forEach(check -> check.view().release());
    }
  }

  @Test
  void piecesSurviveARestartAndOlderRecordsAreSkipped() throws IOException {
    ModelShard shard = new ModelShard(new Random(4), 400);
    ModelShard.State first = shard.change(2000);
    ModelShard.State second = shard.change(500);
    Progress mixed = new Progress(first.sequence(), second.sequence());
    try (ShardIndexes indexes = indexes()) {
      try (ShardIndex index = indexes.open(0, ModelShard.CONFIGURATION)) {
        index.apply(ModelShard.CONFIGURATION, second.changedAfter(0).subList(0, 200), mixed);
        index.apply(ModelShard.CONFIGURATION, first.changedAfter(0), mixed);
      }
      try (ShardIndex index = indexes.open(0, ModelShard.CONFIGURATION)) {
        assertThat(index.progress()).isEqualTo(mixed);
        ViewCheck check = advance(index, shard.change(100));
        check.run(shard);
        check.view().release();
      }
      indexes.delete(0);
      try (ShardIndex index = indexes.open(0, ModelShard.CONFIGURATION)) {
        assertThat(index.progress()).isEqualTo(Progress.EMPTY);
      }
    }
  }

  private static ViewCheck advance(ShardIndex index, ModelShard.State to) {
    index.apply(
        ModelShard.CONFIGURATION,
        to.changedAfter(index.progress().oldest()),
        new Progress(to.sequence(), to.sequence()));
    return new ViewCheck((SearchView) index.openView(), to);
  }
}
