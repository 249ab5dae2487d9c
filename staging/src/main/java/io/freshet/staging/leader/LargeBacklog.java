package io.freshet.staging.leader;

import io.freshet.staging.wire.Batch;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Bounds in bytes what the {@link Pacer} bounds in changes. Thirty long texts are a small backlog
 * by count, yet they keep the index busy for seconds, and the views that wait for the cut hold many
 * times their size on the heap. Only bytes beyond an ordinary change's count, and only writes that
 * have such bytes wait, so ordinary ones pass them.
 */
final class LargeBacklog {
  private static final int ORDINARY_CHANGE_BYTES = 4 << 10;

  /** About a quarter of a second of indexing, if every word is new. */
  private static final int WINDOW_BYTES = 1 << 20;

  private record Taken(long sequence, long bytes) {}

  private final Deque<Taken> unreleased = new ArrayDeque<>();
  private long bytes;

  static long surplusOf(Batch batch) {
    return Math.max(0, batch.getChanges().size() - (long) batch.getCount() * ORDINARY_CHANGE_BYTES);
  }

  /** The batch has been applied, at or before this sequence. */
  void took(Batch batch, long sequence) {
    long surplus = surplusOf(batch);
    if (surplus > 0) {
      unreleased.add(new Taken(sequence, surplus));
      bytes += surplus;
    }
  }

  boolean isFull(long cut) {
    while (!unreleased.isEmpty() && unreleased.element().sequence() <= cut) {
      bytes -= unreleased.remove().bytes();
    }
    return bytes >= WINDOW_BYTES;
  }
}
