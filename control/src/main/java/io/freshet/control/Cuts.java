package io.freshet.control;

import io.freshet.model.Fence;
import java.util.concurrent.CompletableFuture;

/** The cut: for each shard, the sequence that queries see. Use it on the loop. */
public interface Cuts {
  /**
   * The cut, at or past every cut that any node read or released before this call. Concurrent calls
   * share one read. Fails with {@link io.freshet.runtime.UnavailableException}; it never hangs.
   */
  CompletableFuture<Fence> read();

  /**
   * Raises a shard's cut to at least {@code sequence}, durably, and gives that shard's cut. It may
   * be higher, if another assembler released more. Fails as {@link #read} does.
   */
  CompletableFuture<Long> release(int shard, long sequence);
}
