package io.freshet.staging;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Sources' dead letters, as opaque values under their positions. Every call is linearizable and
 * safe to repeat. Any thread may call, and futures fail with {@link UnavailableException}.
 */
public interface LetterStore {
  /** A letter. Its position and its content are not empty. */
  record Entry(String position, ByteString content) {}

  /** What one source has stored. */
  record Size(long letters, long bytes) {}

  /**
   * Stores each letter whose position is free. It may stop early, but not before the first.
   *
   * @return for each letter that it reached, what its position holds now
   */
  CompletableFuture<List<Entry>> keep(String source, List<Entry> letters);

  CompletableFuture<Void> remove(String source, List<String> positions);

  CompletableFuture<Optional<Entry>> get(String source, String position);

  /** The letters above a position, in order. Large ones make the list shorter than the limit. */
  CompletableFuture<List<Entry>> list(String source, String after, int limit);

  CompletableFuture<Size> size(String source);

  /** Those that have letters, whether they are still configured or not. */
  CompletableFuture<List<String>> sources();
}
