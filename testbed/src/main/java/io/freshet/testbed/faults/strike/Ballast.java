package io.freshet.testbed.faults.strike;

import com.google.common.util.concurrent.Uninterruptibles;
import io.freshet.testbed.load.Tasks;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;

/** Keeps a file system full, as a runaway log does: it takes whatever room a node frees. */
final class Ballast implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofMillis(2);

  private final Path file;
  private final Thread writer;
  private volatile boolean closed;

  Ballast(Path file) throws IOException {
    this.file = file;
    Disks.fill(file);
    writer = Thread.ofPlatform().daemon().start(this::grow);
  }

  private void grow() {
    byte[] block = new byte[4096];
    while (!closed) {
      try (OutputStream out = Files.newOutputStream(file, StandardOpenOption.APPEND)) {
        while (!closed) {
          out.write(block);
        }
      } catch (IOException full) {
        Tasks.sleep(PAUSE);
      }
    }
  }

  @Override
  public void close() throws IOException {
    closed = true;
    Uninterruptibles.joinUninterruptibly(writer);
    Files.delete(file);
  }
}
