package io.freshet.search.index;

import static io.freshet.search.index.ShardIndexTest.advance;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.freshet.search.IndexView;
import io.freshet.search.ShardIndex;
import io.freshet.search.index.upkeep.DiskRoom;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An index's background work on a disk that is short, or that fills under it. */
class ShortDiskTest {
  @TempDir Path folder;
  private final Random random = new Random(7);
  private final ModelShard shard = new ModelShard(random, 3000);
  private final SteppedNode node = new SteppedNode(random, 1 << 20);

  @Test
  void mergesWaitForRoom() throws IOException {
    try (ShardIndex index = node.open(folder)) {
      node.freeDiskBytes = DiskRoom.KEPT_FREE_BYTES;
      fill(index);
      long segments = textSegments();
      idle(index);
      assertThat(textSegments()).isGreaterThanOrEqualTo(segments).isGreaterThan(8);

      node.freeDiskBytes = Long.MAX_VALUE;
      idle(index);
      assertThat(textSegments()).isLessThan(4);
      advance(index, shard.change(1)).run(shard);
    }
  }

  @Test
  void aMergeThatFailsLeavesNoFile() throws IOException {
    try (ShardIndex index = node.open(folder)) {
      node.freeDiskBytes = 0;
      fill(index);
      List<Path> before = plainFiles();
      for (int id = 0; id < 2000; id++) {
        Files.createDirectory(folder.resolve("text/" + id + ".terms"));
      }

      node.freeDiskBytes = Long.MAX_VALUE;
      assertThat(catchThrowable(() -> idle(index))).hasMessageContaining(".terms");
      assertThat(plainFiles()).isSubsetOf(before);
    }
  }

  @Test
  void anIdleIndexFreesWhatItHasCleaned() throws IOException {
    try (ShardIndex index = node.open(folder)) {
      IndexView view = editWithoutRoom(index);
      long before = recordBytes();

      node.freeDiskBytes = DiskRoom.KEPT_FREE_BYTES - 1;
      for (int second = 0; second < 2000; second++) {
        node.step();
        if (index.tidy()) {
          view.release();
          view = index.openView();
        }
      }
      view.release();
      assertThat(recordBytes()).isLessThan(before * 9 / 10);
    }
  }

  @Test
  void cleaningWaitsForRoom() throws IOException {
    try (ShardIndex index = node.open(folder)) {
      IndexView view = editWithoutRoom(index);
      node.freeDiskBytes = DiskRoom.KEPT_FREE_BYTES / 2;
      index.save();
      long before = recordBytes();
      idle(index);
      index.save();
      assertThat(recordBytes()).isLessThanOrEqualTo(before);
      view.release();
    }
  }

  /** Leaves garbage in the logs, and gives the view that a replica would hold. */
  private IndexView editWithoutRoom(ShardIndex index) {
    node.freeDiskBytes = 0;
    fill(index);
    return advance(index, shard.change(3000)).view();
  }

  private long recordBytes() throws IOException {
    long bytes = 0;
    for (String log : List.of("records", "amendments", "values")) {
      try (Stream<Path> files = Files.list(folder.resolve(log))) {
        bytes += files.mapToLong(file -> file.toFile().length()).sum();
      }
    }
    return bytes;
  }

  private void fill(ShardIndex index) {
    for (int generation = 0; generation < 30; generation++) {
      advance(index, shard.change(200)).view().release();
      node.step();
    }
    idle(index);
  }

  private void idle(ShardIndex index) {
    for (int second = 0; second < 700; second++) {
      node.step();
      index.tidy();
    }
  }

  private List<Path> plainFiles() throws IOException {
    try (Stream<Path> files = Files.list(folder.resolve("text"))) {
      return files.filter(Files::isRegularFile).toList();
    }
  }

  private long textSegments() throws IOException {
    return plainFiles().size();
  }
}
