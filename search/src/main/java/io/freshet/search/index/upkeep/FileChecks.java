package io.freshet.search.index.upkeep;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/** Has other threads read and check an index's files, while the one that opens it decodes them. */
public final class FileChecks {
  /** Files are named by rising numbers, and are mostly wanted in that order. */
  private static final Comparator<Path> BY_NUMBER =
      Comparator.comparingInt((Path file) -> file.toString().length()).thenComparing(file -> file);

  private final Executor threads;
  private final Map<Path, Job<Path>> begun = new HashMap<>();

  public FileChecks(Executor threads) {
    this.threads = threads;
  }

  /** Begins to check the files in those of an index's folders that match a glob. */
  public void begin(Path index, String glob) throws IOException {
    try (DirectoryStream<Path> folders = Files.newDirectoryStream(index, glob)) {
      for (Path folder : folders) {
        try (Stream<Path> found = Files.walk(folder)) {
          found.filter(Files::isRegularFile).sorted(BY_NUMBER).forEach(this::begin);
        }
      }
    }
  }

  private void begin(Path file) {
    begun.put(
        file,
        Job.start(
            threads,
            () -> {
              MappedFiles.check(file);
              return file;
            }));
  }

  /** As {@link MappedFiles#check}. */
  public void require(Path file) throws IOException {
    Job<Path> job = begun.remove(file);
    if (job == null || job.abandon() == null) {
      MappedFiles.check(file);
    }
  }

  /** Gives up the checks of files that no checkpoint named. */
  public void end() {
    begun.values().forEach(Job::abandon);
    begun.clear();
  }
}
