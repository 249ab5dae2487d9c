package io.freshet.staging.shard;

import static java.util.Objects.requireNonNull;

import io.freshet.runtime.Disk;
import io.freshet.runtime.ScratchFile;
import io.freshet.runtime.StoreException;
import java.io.UncheckedIOException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Large values of a {@link ChangeLog} that the heap has no room for. A failure counts as one of the
 * store's, so that the replica starts again from its log.
 */
final class SpilledValues {
  private static final Logger LOG = LoggerFactory.getLogger(SpilledValues.class);

  private final ScratchFile file;
  private long bytes;

  SpilledValues(Disk disk) {
    this.file = use(disk::scratch);
  }

  long append(byte[] value) {
    bytes += value.length;
    return use(() -> file.append(value));
  }

  /** Any thread may call. */
  byte[] read(long place, int length) {
    return use(() -> file.read(place, length));
  }

  long bytes() {
    return bytes;
  }

  void close() {
    try {
      file.close();
    } catch (UncheckedIOException e) {
      LOG.warn("A scratch file may stay until the next start: {}", e.getMessage());
    }
  }

  private static <T> T use(Supplier<T> work) {
    try {
      return work.get();
    } catch (UncheckedIOException e) {
      throw new StoreException(String.valueOf(e.getMessage()), requireNonNull(e.getCause()), false);
    }
  }
}
