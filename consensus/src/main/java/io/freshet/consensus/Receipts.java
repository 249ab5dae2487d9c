package io.freshet.consensus;

import io.freshet.consensus.SegmentFiles.Frame;
import io.freshet.consensus.SegmentFiles.Segment;
import io.freshet.consensus.wire.Batch;
import io.freshet.runtime.Disk;

/**
 * Tells damage at the log's end from a torn write, where no peer could. A receipt is an empty frame
 * with the number of one of the log. It is written only after that one is fsynced, and is fsynced
 * before anything depends on that one. It lies in another file, so no sector holds both. Calls
 * block.
 */
final class Receipts {
  private final SegmentFiles files;

  Receipts(Disk disk) {
    this.files = new SegmentFiles(disk, "raft/receipts");
  }

  /** The number of the last frame that is known to have been fsynced; 0 if there is none. */
  long last() {
    return files.list().stream()
        .flatMap(segment -> files.read(segment).frames().stream())
        .mapToLong(Frame::number)
        .max()
        .orElse(0);
  }

  void write(Frame synced) {
    files.append(new Frame(synced.segment(), synced.number(), Batch.getDefaultInstance()));
    files.sync();
  }

  /** Call it before the segment itself is deleted. Any thread may. */
  void delete(Segment segment) {
    files.delete(segment);
  }

  void close() {
    files.close();
  }
}
