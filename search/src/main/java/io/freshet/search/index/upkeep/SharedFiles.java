package io.freshet.search.index.upkeep;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A second index starts with hard links to the first one's files. Neither may change those. */
public final class SharedFiles {
  private SharedFiles() {}

  /** Whether another index has the file too, so that it may be neither cut nor written over. */
  public static boolean isShared(Path file) throws IOException {
    return Files.exists(file) && (int) Files.getAttribute(file, "unix:nlink") > 1;
  }
}
