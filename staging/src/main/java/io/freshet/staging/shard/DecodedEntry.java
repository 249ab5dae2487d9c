package io.freshet.staging.shard;

import com.google.protobuf.ByteString;
import io.freshet.model.Change;
import io.freshet.staging.rules.ChangeCodec;
import io.freshet.staging.wire.LogEntry;
import java.util.List;

/**
 * A log entry with its changes decoded, which reading ahead and applying share.
 *
 * @param changes by batch
 */
record DecodedEntry(ByteString encoded, LogEntry entry, List<List<Change>> changes) {
  static DecodedEntry of(ByteString encoded) {
    LogEntry entry = ShardFormat.entryOf(encoded);
    return new DecodedEntry(
        encoded,
        entry,
        entry.getBatchesList().stream()
            .map(batch -> ChangeCodec.readAll(batch.getChanges()))
            .toList());
  }
}
