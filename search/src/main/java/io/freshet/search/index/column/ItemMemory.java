package io.freshet.search.index.column;

import static com.google.common.base.Verify.verify;

import java.lang.invoke.VarHandle;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The memory in which one index keeps what it knows of each item, as arrays of {@link Longs}. It is
 * outside the heap, so it needs no headroom for the collector, and too much of it slows a node
 * instead of killing it.
 *
 * <p>Only the writer allocates and frees, and what it frees is used again at once. So any other
 * thread takes the {@link #epoch} before it looks up an array, and believes what it read only if
 * that {@link #isStill} the same. The addresses stay valid for as long as this object is reachable.
 */
public final class ItemMemory {
  private static final Cleaner CLEANER = Cleaner.create();
  private static final long LEAST_REGION_BYTES = 1 << 20;
  private static final long MOST_REGION_BYTES = 128 << 20;

  private record Gap(long address, long bytes) {
    long end() {
      return address + bytes;
    }
  }

  private final List<Region> regions = new CopyOnWriteArrayList<>();
  private final TreeSet<Gap> byAddress = new TreeSet<>(Comparator.comparingLong(Gap::address));
  private final TreeSet<Gap> bySize =
      new TreeSet<>(Comparator.comparingLong(Gap::bytes).thenComparingLong(Gap::address));

  /** The writer, and each snapshot. */
  private final AtomicInteger users = new AtomicInteger(1);

  private volatile long epoch;
  private long usedBytes;

  ItemMemory() {
    List<Region> mapped = regions;
    CLEANER.register(this, () -> mapped.forEach(Region::unmap));
  }

  /** An array of zeros, in the smallest gap that holds it. */
  public long allocate(int length) {
    verify(length > 0 && length <= Longs.MOST, "an array of %s longs", length);
    long bytes = (long) Long.BYTES * length;
    Gap gap = bySize.ceiling(new Gap(0, bytes));
    if (gap == null) {
      long wanted = 2 * Long.highestOneBit(usedBytes + bytes);
      Region region = Region.of(Math.clamp(wanted, LEAST_REGION_BYTES, MOST_REGION_BYTES));
      regions.add(region);
      gap = new Gap(region.address(), region.bytes());
    }
    remove(gap);
    add(new Gap(gap.address() + bytes, gap.bytes() - bytes));
    usedBytes += bytes;
    long array = Longs.at(gap.address(), length);
    Longs.first(array, length).fill((byte) 0);
    return array;
  }

  /** Call it only once no reader can look the array up any more. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
  public void free(long array) {
    if (array == Longs.EMPTY) {
      return;
    }
    epoch++;
    VarHandle.storeStoreFence();
    usedBytes -= Longs.bytes(array);
    Gap gap = new Gap(Longs.address(array), Longs.bytes(array));
    Gap before = byAddress.lower(gap);
    Gap after = byAddress.higher(gap);
    if (before != null && before.end() == gap.address()) {
      remove(before);
      gap = new Gap(before.address(), before.bytes() + gap.bytes());
    }
    if (after != null && after.address() == gap.end()) {
      remove(after);
      gap = new Gap(gap.address(), gap.bytes() + after.bytes());
    }
    add(gap);
  }

  private void add(Gap gap) {
    if (gap.bytes() > 0) {
      byAddress.add(gap);
      bySize.add(gap);
    }
  }

  private void remove(Gap gap) {
    byAddress.remove(gap);
    bySize.remove(gap);
  }

  /** How many arrays have been freed. Any thread may call. */
  public long epoch() {
    return epoch;
  }

  /** Whether what was read since this epoch was taken can be believed. Any thread may call. */
  public boolean isStill(long taken) {
    VarHandle.loadLoadFence();
    try {
      return epoch == taken;
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  long usedBytes() {
    return usedBytes;
  }

  void retain() {
    users.incrementAndGet();
  }

  /** The last user gives the memory back. Any thread may call. */
  void release() {
    try {
      if (users.decrementAndGet() == 0) {
        regions.forEach(Region::clear);
      }
    } finally {
      Reference.reachabilityFence(this);
    }
  }
}
