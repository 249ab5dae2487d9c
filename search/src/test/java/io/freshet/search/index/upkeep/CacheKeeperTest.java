package io.freshet.search.index.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.search.index.upkeep.CacheKeeper.Kept;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CacheKeeperTest {
  @TempDir Path folder;
  private long cacheBytes;
  private final CacheKeeper keeper = new CacheKeeper(() -> cacheBytes);

  @Test
  void keepsWhatFitsAndNothingWhileEverythingDoes() throws IOException {
    Path large = Files.write(folder.resolve("large"), new byte[9000]);
    Path small = Files.write(folder.resolve("small"), new byte[1000]);
    keeper.keep(folder, List.of(large, folder.resolve("merged"), small));

    cacheBytes = 100_000;
    assertThat(keeper.choose()).isEmpty();
    cacheBytes = 20_000;
    assertThat(keeper.choose()).containsExactly(new Kept(small, 1000, 0), new Kept(large, 9000, 0));
    cacheBytes = 5000;
    assertThat(keeper.choose())
        .containsExactly(new Kept(small, 1000, 560), new Kept(large, 9000, 5040));
    keeper.keep(folder, List.of());
    assertThat(keeper.choose()).isEmpty();
  }

  @Test
  void aFileThatTwoIndexesShareCountsOnce() throws IOException {
    Path first = Files.write(folder.resolve("first"), new byte[1000]);
    keeper.keep(folder.resolve("1"), List.of(first));
    keeper.keep(folder.resolve("2"), List.of(Files.createLink(folder.resolve("second"), first)));
    cacheBytes = 4000;
    assertThat(keeper.choose()).extracting(Kept::bytes).containsExactly(1000L);
  }
}
