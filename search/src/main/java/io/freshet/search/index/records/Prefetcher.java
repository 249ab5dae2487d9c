package io.freshet.search.index.records;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * Brings the starts of some entries into the cache. They are collected first and then read in short
 * loops, so that as many cache misses as possible overlap.
 */
final class Prefetcher {
  static final int LINE_BYTES = 64;
  private static final int LINES = 5;
  private static final int MAX_ENTRIES = 64;

  private final MemorySegment[] files = new MemorySegment[MAX_ENTRIES];
  private final int[] offsets = new int[MAX_ENTRIES];
  private int count;

  /** Keeps the compiler from dropping the reads. */
  @SuppressWarnings("unused")
  private int touched;

  void add(LogFile file, int offset) {
    MemorySegment content = file.content();
    if (offset < content.byteSize() - LINES * LINE_BYTES) {
      files[count] = content;
      offsets[count] = offset;
      if (++count == MAX_ENTRIES) {
        run();
      }
    }
  }

  void run() {
    int sum = 0;
    for (long line = 0; line < LINES; line++) {
      for (int i = 0; i < count; i++) {
        sum += files[i].get(ValueLayout.JAVA_BYTE, offsets[i] + line * LINE_BYTES);
      }
    }
    touched = sum;
    count = 0;
  }
}
