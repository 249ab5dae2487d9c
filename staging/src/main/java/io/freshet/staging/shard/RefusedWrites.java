package io.freshet.staging.shard;

import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import io.freshet.model.ByteWriter;
import io.freshet.model.Change;
import io.freshet.model.Outcome;
import io.freshet.staging.rules.ChangeCodec;
import io.freshet.staging.rules.WriteRules.Decision;
import java.util.List;

/**
 * The atomic writes that were answered {@code conflict}. Once the row has moved on, the line that
 * failed may be merely superseded, and a late copy would then apply the others. Each is kept as a
 * writer of its own, so it follows its item through splits and backups.
 */
record RefusedWrites(WriterWindows writers) {
  static final Decision AGAIN =
      new Decision(
          Outcome.CONFLICT,
          null,
          null,
          List.of(),
          null,
          "this very atomic write has already conflicted, so none of it applies; to try again, give one of its lines a new version or seq");

  void add(List<Change> ofOneItem) {
    writers.markConflicted(new Change.WriterSeq(nameOf(ofOneItem), 0), Fingerprint.NONE);
  }

  boolean contains(List<Change> ofOneItem) {
    return writers.knows(nameOf(ofOneItem));
  }

  private static String nameOf(List<Change> changes) {
    ByteWriter lines = new ByteWriter(256);
    changes.forEach(change -> ChangeCodec.write(lines, change));
    byte[] hash = Hashing.murmur3_128().hashBytes(lines.toByteArray()).asBytes();
    return "conflict:" + BaseEncoding.base64Url().omitPadding().encode(hash);
  }
}
