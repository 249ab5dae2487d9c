package io.freshet.server.backup.restore;

import io.freshet.server.backup.take.BackupState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One write's worth of a part, as the part has it.
 *
 * @param block a {@link Block}'s frame
 * @param lines rows of a backup of 0.4.0 or earlier
 */
@SuppressWarnings("ArrayRecordComponent")
public record Portion(
    byte @Nullable [] block,
    @Nullable List<byte[]> lines,
    @Nullable List<BackupState.Entry> state) {
  /**
   * @param lines how many cells or lines of rows it had
   */
  public record Receipt(long lines, Refused refused) {}

  /** Returns once the cluster has stored a portion. Storing one twice is harmless. */
  public interface Sink {
    Receipt write(Portion portion) throws InterruptedException;
  }
}
