package io.freshet.search.index;

import io.freshet.search.index.upkeep.Lanes;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/** What a node's indexes share: threads, a clock, and a heap that is divided among them. */
final class NodeResources {
  /** Overlays that are being drained, and those of old views, can take as much again. */
  private static final double OVERLAY_SHARE = 0.10;

  private static final int MIN_LOG_FILE_BYTES = 4 << 10;
  private static final int MAX_LOG_FILE_BYTES = 4 << 20;

  final Lanes lanes;
  final LongSupplier nanoTime;
  final VectorIndex.Factory vectors;
  final AtomicInteger openIndexes = new AtomicInteger();
  private final long heapBytes;

  NodeResources(Lanes lanes, LongSupplier nanoTime, long heapBytes, VectorIndex.Factory vectors) {
    this.lanes = lanes;
    this.nanoTime = nanoTime;
    this.heapBytes = heapBytes;
    this.vectors = vectors;
  }

  /** How much the open overlays of one index may take. */
  long overlayBudget() {
    return (long) (OVERLAY_SHARE * heapBytes) / Math.max(1, openIndexes.get());
  }

  int logFileBytes() {
    return Math.clamp(heapBytes / 512, MIN_LOG_FILE_BYTES, MAX_LOG_FILE_BYTES);
  }
}
