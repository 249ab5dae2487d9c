package io.freshet.search.index.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.MemorySegmentAccessInput;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MappedFilesTest {
  @Test
  void runOfTenMillionOfTheLongestVectorsIsMappedInOnePiece(@TempDir Path folder)
      throws IOException {
    long length = 10_000_000L * 4096 * 9 / 8;
    try (RandomAccessFile sparse = new RandomAccessFile(folder.resolve("run").toFile(), "rw")) {
      sparse.setLength(length);
    }
    try (Directory directory = MappedFiles.in(folder);
        IndexInput in = directory.openInput("run", IOContext.DEFAULT)) {
      assertThat(((MemorySegmentAccessInput) in).segmentSliceOrNull(0, length)).isNotNull();
    }
  }
}
