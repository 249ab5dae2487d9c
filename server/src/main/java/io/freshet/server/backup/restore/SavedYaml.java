package io.freshet.server.backup.restore;

import com.google.protobuf.ByteString;
import io.freshet.control.Metadata;
import io.freshet.server.backup.folder.BackupException;
import io.freshet.sources.support.Task;

/**
 * The backup's configuration, kept in the control group until its sources may start. It may hold
 * secrets, as the cluster's own does, and no route gives it out.
 */
public record SavedYaml(Metadata metadata) {
  private static final String PREFIX = "restore/yaml/";

  /** A configuration may be larger than one value. */
  private static final int CHUNK_BYTES = 128 << 10;

  private static final int MAX_CHUNKS = 64;

  public void write(String yaml) throws InterruptedException {
    ByteString text = ByteString.copyFromUtf8(yaml);
    for (int at = 0; at < text.size(); at += CHUNK_BYTES) {
      Task.await(
          metadata.put(
              key(RestoreOrder.digest(yaml), at),
              text.substring(at, Math.min(text.size(), at + CHUNK_BYTES))));
    }
  }

  String read(String digest) throws InterruptedException {
    ByteString text = ByteString.EMPTY;
    while (!RestoreOrder.digest(text.toStringUtf8()).equals(digest)) {
      text =
          text.concat(
              Task.await(metadata.get(key(digest, text.size())))
                  .orElseThrow(() ->
                      new BackupException(
                          "the job lacks the backup's configuration; run the restore again"))
                  .value());
    }
    return text.toStringUtf8();
  }

  void clear() throws InterruptedException {
    for (Metadata.Entry chunk : Task.await(metadata.list(PREFIX, "", MAX_CHUNKS))) {
      Task.await(metadata.delete(chunk.key()));
    }
  }

  private static String key(String digest, int offset) {
    return PREFIX + digest + "/" + offset;
  }
}
