package io.freshet.testbed.sources;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.Defence;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.Sources;
import io.freshet.staging.LetterStore;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UncountedLettersTest {
  private static final String YAML =
      """
      owner: catalog
      groups: {catalog: {fields: {title: text}}}
      sources:
        db: {type: postgres, url: "${env:FRESHET_TEST_UNSET}", tables: [{table: v, group: catalog}]}
      """;

  @Test
  void lettersWhoseShardIsAwayAreNotCountedAsNone(@TempDir Path folder) {
    LetterStore away =
        new MemoryLetters() {
          @Override
          public synchronized CompletableFuture<Size> size(String source) {
            return failedFuture(new UnavailableException("no leader"));
          }
        };
    try (LoneSources node = new LoneSources(YAML, folder, EnumSet.allOf(Defence.class))) {
      Sources sources =
          node.start(
              new MemoryStaging(node::configuration) {
                @Override
                public LetterStore letters() {
                  return away;
                }
              });
      Rig.eventually(() -> assertThat(sources.status().join()).isNotEmpty());
      assertThat((Object) sources.status().join().getFirst().deadLetters()).isNull();
    }
  }
}
