package io.freshet.consensus;

import io.freshet.runtime.Disk;
import io.freshet.runtime.Environment;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * Lets a process that has merely restarted prove that its disk is the one that last ran on this
 * machine, and has lost nothing since. The machine's memory holds the disk's identity, its tenure,
 * and the number of the last batch of the log on which anything may depend.
 */
final class DiskProof {
  private static final int BYTES = 3 * Long.BYTES;

  private final Disk.Note note;

  DiskProof(Environment env) {
    this.note = env.disk().note("disk-proof-v1 " + env.self().address());
  }

  /** Whether a log that has just been recovered is current. */
  boolean holdsFor(SharedLog log) {
    return notedBatch(log).filter(log::isDurable).isPresent();
  }

  /** Whether what looks like a torn write at the end of such a log had in fact been fsynced. */
  boolean showsDamageTo(SharedLog log) {
    return log.wasTorn() && notedBatch(log).filter(batch -> !log.isDurable(batch)).isPresent();
  }

  private Optional<Long> notedBatch(SharedLog log) {
    ByteBuffer noted = ByteBuffer.wrap(note.read());
    return noted.remaining() == BYTES
            && noted.getLong() == log.disk().getDisk()
            && noted.getLong() == log.disk().getTenure()
        ? Optional.of(noted.getLong())
        : Optional.empty();
  }

  void renew(long disk, long tenure, long batch) {
    note.write(ByteBuffer.allocate(BYTES).putLong(disk).putLong(tenure).putLong(batch).array());
  }

  /** Makes the next start ask its witnesses, unless the note is renewed before then. */
  void revoke() {
    renew(0, 0, Long.MAX_VALUE);
  }
}
