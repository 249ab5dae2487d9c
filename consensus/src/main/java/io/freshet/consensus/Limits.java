package io.freshet.consensus;

import java.time.Duration;

/**
 * The sizes that consensus takes from a node's heap.
 *
 * @param segmentBytes the size past which a log segment is closed
 * @param heapLogBytes the applied entries that all groups together keep for members that lag
 * @param pendingBytes the entries that may await the disk, or a group's majority
 */
record Limits(long segmentBytes, long heapLogBytes, long pendingBytes) {
  /** The period of heartbeats, and the unit of every timeout. */
  static final Duration TICK = Duration.ofMillis(100);

  static final int MAX_ENTRY_BYTES = 8 << 20;

  /** An append or an envelope takes no more entries past this size. */
  static final int MESSAGE_BYTES = 1 << 20;

  /** The log's length, in segments, past which checkpoints free it. It bounds a restart's work. */
  static final int SEGMENTS = 16;

  static Limits forHeap(long heapBytes) {
    return new Limits(Math.min(8 << 20, heapBytes / 64), heapBytes / 8, heapBytes / 16);
  }

  /** The free space under which followers take no entries. Leaders stop at twice as much. */
  long reserveBytes() {
    return SEGMENTS / 2 * segmentBytes;
  }
}
