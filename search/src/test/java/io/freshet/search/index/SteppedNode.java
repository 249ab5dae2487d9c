package io.freshet.search.index;

import io.freshet.model.config.Configuration;
import io.freshet.runtime.level.Release;
import io.freshet.search.ShardIndex;
import io.freshet.search.index.upkeep.Lanes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** A node whose clock and background work move only when a test says so, in a seeded order. */
final class SteppedNode {
  private final List<ArrayDeque<Runnable>> lanes =
      Stream.generate(ArrayDeque<Runnable>::new).limit(5).toList();
  final NodeResources resources;
  private final Random random;
  long freeDiskBytes = Long.MAX_VALUE;
  private long now;
  private long cacheBytes = Long.MAX_VALUE;

  SteppedNode(Random random, long heapBytes) {
    this(random, heapBytes, 0);
  }

  SteppedNode(Random random, long heapBytes, long idleBytes) {
    this.random = random;
    resources =
        new NodeResources(
            new Lanes(
                lanes.get(0)::add,
                lanes.get(1)::add,
                lanes.get(2)::add,
                lanes.get(3)::add,
                lanes.get(4)::add),
            () -> now,
            heapBytes,
            idleBytes,
            () -> cacheBytes,
            () -> freeDiskBytes,
            Release.THIS::newestLevel);
  }

  SteppedNode withAFullPageCache() {
    cacheBytes = 0;
    resources.keeper.makeRound();
    return this;
  }

  ShardIndex open(Path folder) throws IOException {
    return open(folder, ModelShard.CONFIGURATION);
  }

  ShardIndex open(Path folder, Configuration configuration) throws IOException {
    return new ColumnarIndex(resources, folder, configuration);
  }

  /** Lets a second pass, in which each lane may or may not get its work done. */
  void step() {
    now += Duration.ofSeconds(1).toNanos();
    for (ArrayDeque<Runnable> lane : lanes) {
      for (int left = random.nextInt(2 * lane.size() + 1); left > 0 && !lane.isEmpty(); left--) {
        lane.remove().run();
      }
    }
  }

  /** Lets a second pass on a machine so busy that the lanes of low priority get nothing done. */
  void stepWithoutSpareTime() {
    now += Duration.ofSeconds(1).toNanos();
    for (int lane : new int[] {0, 3, 4}) {
      while (!lanes.get(lane).isEmpty()) {
        lanes.get(lane).remove().run();
      }
    }
  }

  /** What a crash at this moment would leave: every finished write is synced. */
  static Path crashImage(Path folder, Path image) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.toList()) {
        Files.copy(file, image.resolve(folder.relativize(file)));
      }
    }
    return image;
  }
}
