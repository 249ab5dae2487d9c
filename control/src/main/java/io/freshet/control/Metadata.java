package io.freshet.control;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Small, linearizable, durable values in the control group: checkpoints, jobs and keys. Any thread
 * may call. Futures fail with {@link io.freshet.runtime.UnavailableException}.
 */
public interface Metadata {
  /** What is stored under this prefix has room of its own, which nothing else can fill. */
  String API_KEYS = "keys/";

  /** The key of the sources' open gaps. */
  String GAPS = "sources/gaps";

  /** A stored value. Its revision is above 0, and rises with each write. */
  record Entry(String key, ByteString value, long revision) {}

  CompletableFuture<Optional<Entry>> get(String key);

  /** 0 if the key is absent. */
  default CompletableFuture<Long> revisionOf(String key) {
    return get(key).thenApply(entry -> entry.map(Entry::revision).orElse(0L));
  }

  /**
   * Up to {@code limit} entries under a prefix whose keys are above {@code after}, in key order.
   */
  CompletableFuture<List<Entry>> list(String prefix, String after, int limit);

  CompletableFuture<Long> count(String prefix);

  CompletableFuture<Void> put(String key, ByteString value);

  /** Writes only if the key is at {@code revision} (0: absent), and says whether it did. */
  CompletableFuture<Boolean> compareAndSet(String key, long revision, ByteString value);

  CompletableFuture<Void> delete(String key);
}
