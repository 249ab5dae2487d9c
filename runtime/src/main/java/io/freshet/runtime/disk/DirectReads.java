package io.freshet.runtime.disk;

import static io.freshet.runtime.disk.ReadQueue.BLOCK;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads short ranges of files past the page cache, with one request to the disk and one wait for
 * all of them. Any thread may call.
 */
public final class DirectReads {
  public static final int MOST_RANGES = ReadQueue.MOST_READS;
  public static final int LONGEST_RANGE = ReadQueue.LONGEST_READ - BLOCK;

  public record Range(Path file, long offset, int length) {}

  private DirectReads() {}

  /** Each range's bytes, or null if it could not be read in this way, for whatever reason. */
  public static List<byte @Nullable []> read(List<Range> ranges) {
    byte[][] found = new byte[ranges.size()][];
    try (ReadQueue queue = ReadQueue.borrow()) {
      if (queue != null) {
        read(queue, ranges, found);
      }
    }
    return Arrays.asList(found);
  }

  private static void read(ReadQueue queue, List<Range> ranges, byte[][] into) {
    int[] files = new int[ranges.size()];
    int[] places = new int[ranges.size()];
    int opened = 0;
    try {
      for (int place = 0; place < ranges.size(); place++) {
        Range range = ranges.get(place);
        int file = queue.openPastTheCache(range.file());
        if (file >= 0) {
          places[opened] = place;
          files[opened++] = file;
          queue.add(file, range.offset() - start(range), Math.ceilDiv(end(range), BLOCK) * BLOCK, 0);
        }
      }
      long[] bytes = queue.run();
      for (int read = 0; read < bytes.length; read++) {
        Range range = ranges.get(places[read]);
        if (bytes[read] >= end(range)) {
          into[places[read]] = queue.buffer(read).asSlice(start(range), range.length()).toArray(JAVA_BYTE);
        }
      }
    } finally {
      for (int read = 0; read < opened; read++) {
        ReadQueue.closeFile(files[read]);
      }
    }
  }

  /** Within its buffer. */
  private static int start(Range range) {
    return (int) (range.offset() % BLOCK);
  }

  private static int end(Range range) {
    return start(range) + range.length();
  }
}
