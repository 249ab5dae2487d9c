package io.freshet.search.index.terms;

import static io.freshet.search.index.terms.StoredLists.DIGIT_BITS;
import static io.freshet.search.index.terms.StoredLists.END;
import static io.freshet.search.index.terms.StoredLists.MORE;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRefBuilder;

/** Writes what {@link StoredLists} reads, any number of times. */
final class ListsWriter {
  private static final int BUFFER_BYTES = 8192;
  private static final int MOST_BYTES_PER_NUMBER = 6;

  /** Filled by the caller of {@link #addNumbers}. */
  final IntsRefBuilder numbers = new IntsRefBuilder();

  private final IndexOutput out;
  private final int skipMask;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private int used;
  private long[] skips = {};
  private int skipCount;
  private int lists;

  ListsWriter(IndexOutput out, int skipBits) {
    this.out = out;
    this.skipMask = (1 << skipBits) - 1;
  }

  void start() {
    lists = 0;
    skipCount = 0;
    addSkip(0);
  }

  void addNumbers() throws IOException {
    for (int i = 0; i < numbers.length() - 1; i++) {
      append(numbers.intAt(i));
    }
    addOne(numbers.intAt(numbers.length() - 1));
  }

  private void append(int number) throws IOException {
    if (used > BUFFER_BYTES - MOST_BYTES_PER_NUMBER) {
      flush();
    }
    int rest = number;
    for (; rest >= MORE; rest >>>= DIGIT_BITS) {
      buffer[used++] = (byte) ((rest & (MORE - 1)) | MORE);
    }
    buffer[used++] = (byte) rest;
  }

  /** Ends a list with this number. */
  void addOne(int number) throws IOException {
    append(number);
    buffer[used - 1] |= (byte) END;
    if ((++lists & skipMask) == 0) {
      addSkip(used);
    }
  }

  /**
   * Copies stored lists, but for those whose new doc is negative. Whether a byte is kept takes no
   * branch, since none could be predicted.
   */
  void addStored(MemorySegment file, long from, long to, int[] newDocs) throws IOException {
    int list = 0;
    for (long at = from; at < to; ) {
      int length = (int) Math.min(BUFFER_BYTES, to - at);
      if (used + length > BUFFER_BYTES) {
        flush();
      }
      MemorySegment.copy(file, ValueLayout.JAVA_BYTE, at, buffer, used, length);
      at += length;
      int kept = used;
      int untilSkip = skipMask + 1 - (lists & skipMask);
      for (int i = used, end = used + length; i < end; i++) {
        int next = buffer[i];
        int keep = ~newDocs[list] >>> (Integer.SIZE - 1);
        int ends = next >>> (Integer.SIZE - 1);
        buffer[kept] = (byte) next;
        kept += keep;
        list += ends;
        untilSkip -= keep & ends;
        if (untilSkip == 0) {
          addSkip(kept);
          untilSkip = skipMask + 1;
        }
      }
      used = kept;
      lists = skipCount * (skipMask + 1) - untilSkip;
    }
  }

  private void addSkip(int inBuffer) {
    skips = ArrayUtil.grow(skips, skipCount + 1);
    skips[skipCount++] = out.getFilePointer() + inBuffer;
  }

  private void flush() throws IOException {
    out.writeBytes(buffer, used);
    used = 0;
  }

  void finish() throws IOException {
    flush();
    for (int i = 0; i < Math.ceilDiv(lists, skipMask + 1); i++) {
      out.writeLong(skips[i]);
    }
  }
}
