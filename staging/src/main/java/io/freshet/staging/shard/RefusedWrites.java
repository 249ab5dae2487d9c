package io.freshet.staging.shard;

import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import io.freshet.model.ByteWriter;
import io.freshet.model.Change;
import io.freshet.model.Outcome;
import io.freshet.staging.rules.ChangeCodec;
import io.freshet.staging.rules.WriteRules.Decision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The atomic writes that were answered {@code conflict}, or {@code invalid} under this
 * configuration. Once the row has moved on, the line that failed may be merely superseded, and a
 * late copy would then apply the others. Each is kept as a writer of its own, so it follows its
 * item through splits and backups.
 */
record RefusedWrites(WriterWindows writers, long configuration) {
  void add(List<Change> ofOneItem, Outcome outcome) {
    writers.markConflicted(new Change.WriterSeq(nameOf(ofOneItem, outcome), 0), Fingerprint.NONE);
  }

  /** The answer to each of its lines; null unless it has been refused. */
  @Nullable Decision answerTo(List<Change> ofOneItem) {
    for (Outcome outcome : List.of(Outcome.CONFLICT, Outcome.INVALID)) {
      if (writers.knows(nameOf(ofOneItem, outcome))) {
        return new Decision(
            outcome,
            null,
            null,
            List.of(),
            null,
            "this very atomic write has already been refused, so none of it applies; to try again, give one of its lines a new version or seq");
      }
    }
    return null;
  }

  private String nameOf(List<Change> changes, Outcome outcome) {
    ByteWriter lines = new ByteWriter(256).varint(outcome == Outcome.INVALID ? configuration : 0);
    changes.forEach(change -> ChangeCodec.write(lines, change));
    byte[] hash = Hashing.murmur3_128().hashBytes(lines.toByteArray()).asBytes();
    return "conflict:" + BaseEncoding.base64Url().omitPadding().encode(hash);
  }
}
