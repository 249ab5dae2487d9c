package io.freshet.consensus;

import io.freshet.runtime.memory.HeapShare;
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

  /** An append or an envelope takes no more entries past this size. */
  static final int MESSAGE_BYTES = 1 << 20;

  /** The log's length, in segments, past which checkpoints free it. It bounds a restart's work. */
  static final int SEGMENTS = 16;

  private static final long USUAL_SEGMENT_BYTES = 8 << 20;

  static Limits forHeap(long heapBytes) {
    // A longer log stores a hot row less often, but a restart holds all of it on the heap.
    long segment = Math.clamp(heapBytes / 192, USUAL_SEGMENT_BYTES, 2 * USUAL_SEGMENT_BYTES);
    return new Limits(
        Math.min(segment, heapBytes / 64),
        HeapShare.RAFT_LOG.of(heapBytes),
        HeapShare.RAFT_PENDING.of(heapBytes));
  }

  /** Of a store's copy. */
  long pageBytes() {
    return segmentBytes / 16;
  }

  /**
   * Files take so little CPU that a page's round trip would count, so a usual heap gets larger
   * ones.
   */
  long pageOfFilesBytes() {
    return pageBytes() * (segmentBytes < USUAL_SEGMENT_BYTES ? 1 : 4);
  }

  /** The free space under which followers take no entries. See {@link SharedLog#hasRoom}. */
  long reserveBytes() {
    return SEGMENTS / 2 * Math.min(segmentBytes, USUAL_SEGMENT_BYTES);
  }
}
