package io.freshet.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.level.Release;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PurgeBesideReadsTest {
  private static final byte[] KEY = {'k'};

  /** The value is large, so that a get is nearly always under way when a compaction ends. */
  @Test
  void aPurgeEndsThoughAGetWasTheLastToUseAnOldTable(@TempDir Path data) {
    try (FileDisk disk = FileDisk.open(data, Release.THIS, 1 << 20);
        KeyValueStore store = disk.openStore("store")) {
      store.write(List.of(new KeyValueStore.Write(KEY, new byte[4 << 20])));
      for (int round = 0; round < 20; round++) {
        CompletableFuture<Void> purge =
            CompletableFuture.runAsync(store::purge).orTimeout(30, TimeUnit.SECONDS);
        while (!purge.isDone()) {
          assertThat(store.get(KEY)).isNotNull();
        }
        assertThat(purge).succeedsWithin(Duration.ZERO);
      }
    }
  }
}
