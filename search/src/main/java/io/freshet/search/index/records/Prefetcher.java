package io.freshet.search.index.records;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * Brings some entries into the cache. They are collected first and then read in short loops, so
 * that as many cache misses, and reads of the disk, as possible overlap. Only the writer calls it.
 */
final class Prefetcher {
  static final int LINE_BYTES = 64;
  private static final int MOST_LINES = 12;
  private static final int MAX_ENTRIES = 64;

  private final ColdReads coldReads;
  private final MemorySegment[] files = new MemorySegment[MAX_ENTRIES];
  private final int[] offsets = new int[MAX_ENTRIES];
  private final int[] lengths = new int[MAX_ENTRIES];
  private int count;

  /** Keeps the compiler from dropping the reads. */
  @SuppressWarnings("unused")
  private int touched;

  Prefetcher(ColdReads coldReads) {
    this.coldReads = coldReads;
  }

  void add(LogFile file, int offset, int length) {
    files[count] = file.content();
    offsets[count] = offset;
    lengths[count] = length;
    if (coldReads.areLikely()) {
      coldReads.request(files[count], offset, length);
    }
    if (++count == MAX_ENTRIES) {
      run();
    }
  }

  void run() {
    if (count == 0) {
      return;
    }
    long start = System.nanoTime();
    int sum = 0;
    for (long line = 0; line < MOST_LINES; line++) {
      for (int i = 0; i < count; i++) {
        long at = offsets[i] + Math.min(line * LINE_BYTES, lengths[i] - 1);
        sum += files[i].get(ValueLayout.JAVA_BYTE, at);
      }
    }
    touched = sum;
    count = 0;
    coldReads.noteReadSince(start);
  }
}
