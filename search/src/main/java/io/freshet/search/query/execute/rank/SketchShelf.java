package io.freshet.search.query.execute.rank;

import io.freshet.search.query.execute.segments.Deadline;
import io.freshet.search.query.execute.segments.SegmentCache;
import io.freshet.search.vector.SectionSketches;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One search's way to the copies of vectors' sketches that the node keeps. */
final class SketchShelf implements SectionSketches.Shelf {
  /** What reading a section where it lies costs, as a share of copying it. */
  private static final double SWEEP_PER_COPY = 0.15;

  /** So that no one search waits for all copies. */
  private static final int MOST_BYTES_COPIED = 256 << 10;

  private final SegmentCache cache;
  private final Deadline deadline;
  private long copiedBytes;

  SketchShelf(SegmentCache cache, Deadline deadline) {
    this.cache = cache;
    this.deadline = deadline;
  }

  @Override
  public @Nullable SectionSketches take(Object key, Supplier<SectionSketches> copy) {
    deadline.check();
    double share = copiedBytes < MOST_BYTES_COPIED ? SWEEP_PER_COPY : 0;
    return cache.onceItPays(key, SectionSketches.class, share, copy, this::noteCopied);
  }

  private long noteCopied(SectionSketches copy) {
    copiedBytes += copy.bytes();
    return copy.bytes();
  }

  @Override
  public boolean hasRoomFor(long bytes) {
    return cache.hasRoomFor(bytes / 2);
  }
}
