package io.freshet.staging.leader;

import io.freshet.staging.shard.Rows;
import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.WriteRequest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds in bytes what the {@link Pacer} bounds in changes. Thirty long texts are a small backlog
 * by count, yet they keep the index busy for seconds, and the views that wait for the cut hold many
 * times their size on the heap. Only bytes beyond an ordinary change's count, and only writes that
 * have such bytes wait, so ordinary ones pass them.
 *
 * <p>A small write may rewrite large values too. That is known only once it is applied, so its
 * source's next writes wait.
 */
final class LargeBacklog {

  /** About a quarter of a second of indexing, if every word is new. */
  private static final int WINDOW_BYTES = Integer.getInteger("trial.large", 1) << 20;

  private record Taken(long sequence, long bytes) {}

  private final Deque<Taken> unreleased = new ArrayDeque<>();
  private long bytes;

  /** By source, the sequence of its last write that rewrote more than it brought. */
  private final Map<String, Long> rewriting = new HashMap<>();

  private static long surplusOf(Batch batch) {
    return Math.max(
        0, batch.getChanges().size() - (long) batch.getCount() * Rows.ORDINARY_CHANGE_BYTES);
  }

  /**
   * The write has been applied, at or before this sequence.
   *
   * @param rewritten the surplus of the values that it rewrote
   */
  void took(WriteRequest write, long rewritten, long sequence) {
    long surplus = Math.max(surplusOf(write.getBatch()), rewritten);
    if (surplus > 0) {
      unreleased.add(new Taken(sequence, surplus));
      bytes += surplus;
    }
    if (rewritten > write.getBatch().getChanges().size() && !write.getBatch().hasSplit()) {
      rewriting.put(write.getSource(), sequence);
    }
  }

  /** Whether a write waits while the backlog is full. */
  boolean mayAddTo(WriteRequest write) {
    return surplusOf(write.getBatch()) > 0 || mayRewrite(write);
  }

  /** Whether a write may cost more than its own size tells. */
  boolean mayRewrite(WriteRequest write) {
    return rewriting.containsKey(write.getSource());
  }

  boolean isFull(long cut) {
    rewriting.values().removeIf(sequence -> sequence <= cut);
    while (!unreleased.isEmpty() && unreleased.element().sequence() <= cut) {
      bytes -= unreleased.remove().bytes();
    }
    return bytes >= WINDOW_BYTES;
  }
}
