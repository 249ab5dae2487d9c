package io.freshet.control;

import io.freshet.model.Cut;
import java.util.concurrent.CompletableFuture;

/** The cut: one sequence a shard, at which every query is answered. Use it on the loop. */
public interface Cuts {
  /**
   * Stands for a shard's cut when most keepers have restarted while it had no leader, and until it
   * has one. No replica has a view there, and it covers no fence.
   */
  long UNKNOWN = -1;

  /**
   * The cut, at or past every cut that any node read or released before this call. Concurrent calls
   * share one read. Fails with {@link io.freshet.runtime.UnavailableException}; it never hangs.
   */
  CompletableFuture<Cut> read();

  /**
   * As {@link #read}, in one round trip and with more messages. It is for a caller that reads for a
   * whole batch of queries, and so reads seldom.
   */
  default CompletableFuture<Cut> readAtOnce() {
    return read();
  }

  /** As {@link #readAtOnce}, but it ends a round trip sooner if the keepers disagree. */
  default CompletableFuture<FoundCut> findAtOnce() {
    return readAtOnce().thenApply(FoundCut::confirmed);
  }

  /**
   * The time of the cut, in milliseconds since 1970. Once a {@link #read} has ended, it is at or
   * past the time that any node knew when that read began. It is 0 until a configuration needs it.
   */
  long millis();

  /**
   * What a search means by {@code now}: this node's clock, corrected by those of most keepers. Any
   * thread may ask.
   */
  long presentMillis();

  /**
   * Raises a shard's cut to at least {@code sequence}, for good, and gives that shard's cut. It may
   * be higher: another assembler may have released more, and after most keepers restart it jumps to
   * staging's head. The sequence must be committed. Fails as {@link #read} does.
   */
  CompletableFuture<Long> release(int shard, long sequence);
}
