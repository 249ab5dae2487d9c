package io.freshet.search.index;

import io.freshet.model.config.FieldRef;
import io.freshet.runtime.memory.HeapShare;
import io.freshet.runtime.memory.ItemRoom;
import io.freshet.search.index.upkeep.Buffers;
import io.freshet.search.index.upkeep.CacheKeeper;
import io.freshet.search.index.upkeep.DiskRoom;
import io.freshet.search.index.upkeep.Lanes;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/** What a node's indexes share: threads, a clock, and a heap that is divided among them. */
final class NodeResources {
  // Of an index's share of the heap. Closed overlays, and those of old views, take the rest.
  private static final double LEAST_OVERLAY_SHARE = 1.0 / 15;
  private static final double MOST_OVERLAY_SHARE = 1.0 / 5;

  /**
   * Spare room, overlays being drained, and old views bring an overlay's cost to this many times
   * its size.
   */
  private static final double OVERLAY_OVERHEAD = 2.5;

  /** What a node holds whatever its heap, which a small heap feels. */
  static final long IDLE_NODE_BYTES = 48 << 20;

  private static final int MIN_LOG_FILE_BYTES = 4 << 10;
  private static final int MAX_LOG_FILE_BYTES = 4 << 20;
  private static final int LEAST_BUFFERS_PER_HEAP = 512;

  /** An index has up to four logs, each with an open file and up to three that await the disk. */
  private static final int BUFFERS_PER_HEAP_AND_INDEX = 16;

  final Lanes lanes;
  final DiskRoom disk;
  final Buffers logBuffers;
  final LongSupplier nanoTime;
  final CacheKeeper keeper;
  final AtomicInteger openIndexes = new AtomicInteger();

  /** What the indexes hold for their items, and cannot write to the disk instead. */
  final AtomicLong heldBytes = new AtomicLong();

  /** See {@link ShardIndexes#reservedDiskBytes}. */
  final AtomicLong reservedDiskBytes = new AtomicLong();

  /** By an open index's folder, what it last said of its fields' sizes. */
  final Map<Path, Map<FieldRef, Long>> bytesByField = new ConcurrentHashMap<>();

  private final long heapBytes;

  /** {@link #IDLE_NODE_BYTES} in a node, and 0 where indexes run without one. */
  private final long idleBytes;

  /** The level whose formats are written. */
  final IntSupplier level;

  NodeResources(
      Lanes lanes,
      LongSupplier nanoTime,
      long heapBytes,
      long idleBytes,
      LongSupplier cacheBytes,
      LongSupplier freeDiskBytes,
      IntSupplier level) {
    keeper = new CacheKeeper(cacheBytes);
    disk = new DiskRoom(freeDiskBytes, nanoTime);
    this.level = level;
    this.lanes = lanes;
    this.nanoTime = nanoTime;
    this.heapBytes = heapBytes;
    this.idleBytes = idleBytes;
    logBuffers = new Buffers(this::logFileBytes);
  }

  /** Every log keeps a buffer, and the JVM allows only as much direct memory as it has heap. */
  private int logFileBytes() {
    long buffers =
        Math.max(LEAST_BUFFERS_PER_HEAP, (long) BUFFERS_PER_HEAP_AND_INDEX * openIndexes.get());
    return Math.clamp(heapBytes / buffers, MIN_LOG_FILE_BYTES, MAX_LOG_FILE_BYTES);
  }

  /** With more records than this, a machine's files no longer fit in what the heap leaves of it. */
  long cachedLogBytes() {
    return heapBytes * 3 / 4 / Math.max(1, openIndexes.get());
  }

  long heapPerIndex() {
    return heapBytes / Math.max(1, openIndexes.get());
  }

  /** How much the open overlays of one index may hold. They give way as its items take heap. */
  long overlayBudget(long itemBytes) {
    double share = (double) shareBeside(idleBytes) / Math.max(1, openIndexes.get());
    double left = (share - itemBytes) / OVERLAY_OVERHEAD;
    return (long) Math.clamp(left, LEAST_OVERLAY_SHARE * share, MOST_OVERLAY_SHARE * share);
  }

  /**
   * What the segments' lists of items count against the room for items. They lie on the heap, so
   * they fill that room when they fill their share of the heap.
   */
  long roomTakenByLists(long bytes) {
    return (long) ((double) bytes * ItemRoom.bytes(heapBytes) / shareBeside(IDLE_NODE_BYTES));
  }

  /** The heap for all overlays and lists of items, if so much else comes out of it. */
  private long shareBeside(long otherBytes) {
    long share = HeapShare.INDEX.of(heapBytes);
    return Math.max(share / 3, share - otherBytes);
  }
}
