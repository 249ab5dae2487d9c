package io.freshet.testbed.bench;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/** A new folder for one run. It is deleted at the end, also when the run is interrupted. */
public final class Scratch implements AutoCloseable {
  private final Path path;
  private final boolean keep;

  public Scratch(Path parent, String prefix, boolean keep) throws IOException {
    path = Files.createTempDirectory(Files.createDirectories(parent), prefix).toRealPath();
    this.keep = keep;
    Runtime.getRuntime().addShutdownHook(new Thread(this::closeAfterChildren));
  }

  public Path path() {
    return path;
  }

  /** Other hooks kill the nodes, which must not be writing while their files go. */
  private void closeAfterChildren() {
    if (!keep && Files.exists(path)) {
      ProcessHandle.current()
          .children()
          .forEach(child -> child.onExit().completeOnTimeout(child, 5, TimeUnit.SECONDS).join());
      close();
    }
  }

  @Override
  public synchronized void close() {
    try {
      if (!keep && Files.exists(path)) {
        MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
