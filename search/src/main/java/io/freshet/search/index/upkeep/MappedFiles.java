package io.freshet.search.index.upkeep;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.store.NoLockFactory;
import org.apache.lucene.store.ReadAdvice;

/** Maps the files that are read at random. */
public final class MappedFiles {
  /** Each file is read as one segment, and Lucene would cut it at 16 GiB. */
  private static final long MAX_PIECE_BYTES = 1L << 40;

  private MappedFiles() {}

  /**
   * Without the advice, Linux reads up to megabytes around each page that is not in memory, and
   * pushes as much out of the page cache.
   */
  public static MMapDirectory in(Path folder) throws IOException {
    MMapDirectory directory = new MMapDirectory(folder, NoLockFactory.INSTANCE, MAX_PIECE_BYTES);
    directory.setReadAdvice((_, _) -> Optional.of(ReadAdvice.RANDOM));
    return directory;
  }

  /** Brings a file, or a folder's files, into the page cache faster than a mapping would. */
  public static void load(Path path) throws IOException {
    try (Stream<Path> found = Files.walk(path)) {
      for (Path file : found.filter(Files::isRegularFile).toList()) {
        Files.copy(file, OutputStream.nullOutputStream());
      }
    }
  }
}
