package io.freshet.search.vector;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldRef;
import io.freshet.search.ShardIndex;
import io.freshet.search.index.SearchView;
import io.freshet.search.index.ShardIndexes;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The fixture is an index that release 0.1.0 wrote. Item n of 30 had its vector replaced by (2n,
 * 20, 0, …, 1). Every tenth item is deleted, and item 1 is hidden.
 */
class EarlierReleaseTest {
  private static final Configuration CONFIGURATION =
      Configuration.parse("{owner: embedding, groups: {embedding: {fields: {vector: vector}}}}");

  @Test
  void itsVectorsAreFoundAtTheFirstStartAndAtTheNext(@TempDir Path folder) throws IOException {
    try (FileSystem zip =
            FileSystems.newFileSystem(Path.of("src/test/resources/vectors-0.1.0.zip"));
        Stream<Path> files = Files.walk(zip.getPath("shard-0-index-0"))) {
      for (Path file : files.toList()) {
        Files.copy(file, folder.resolve(file.toString()));
      }
    }
    for (int start = 0; start < 2; start++) {
      try (ShardIndexes indexes = new ShardIndexes(folder, 1 << 20);
          ShardIndex index = indexes.open(0, CONFIGURATION)) {
        SearchView view = (SearchView) index.openView();
        float[] target = new float[12];
        target[0] = 1;
        VectorScan scan = new VectorScan(new FieldRef(0, 0), target, 100);
        scan.add(0, view.vectors(), new Only(30, _ -> true));
        Map<String, Float> found = new HashMap<>();
        for (VectorScan.Candidate candidate : scan.bestFirst()) {
          assertThat(found.put(view.id(candidate.ordinal()).toString(), candidate.highestCosine()))
              .isNull();
        }
        assertThat(found).hasSize(27);
        for (int n : IntStream.range(0, 30).filter(n -> n % 10 != 0).toArray()) {
          assertThat(found.get("item-" + n) - 2 * n / Math.sqrt(4 * n * n + 401))
              .isBetween(-0.002, 0.01);
        }
        view.release();
      }
    }
    assertThat(folder.resolve("shard-0-index-0/vectors")).isEmptyDirectory();
  }
}
