package io.freshet.search.index.terms;

import static io.freshet.search.index.terms.StoredLists.DIGIT_BITS;
import static io.freshet.search.index.terms.StoredLists.END;
import static io.freshet.search.index.terms.StoredLists.MORE;

import com.google.common.primitives.UnsignedInts;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.IntsRefBuilder;

/** Writes what {@link StoredLists} reads, any number of times. */
final class ListsWriter {
  private static final int BUFFER_BYTES = 8192;
  static final int MOST_BYTES_PER_NUMBER = 8;
  private static final int DIGIT = MORE - 1;
  private static final int MORE_IN_EACH_BYTE = MORE * 0x01010101;
  private static final int BITS_IN_FOUR_DIGITS = 4 * DIGIT_BITS;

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
    used = encode(number, buffer, used);
  }

  /**
   * Writes a number, and returns where it ends. Its length takes no branch, since none could be
   * predicted, so up to {@link #MOST_BYTES_PER_NUMBER} are overwritten.
   */
  static int encode(int number, byte[] into, int at) {
    int digits =
        (number & DIGIT)
            | (number << 2 & DIGIT << 8)
            | (number << 4 & DIGIT << 16)
            | (number << 6 & DIGIT << 24);
    if (number >>> BITS_IN_FOUR_DIGITS != 0) {
      BitUtil.VH_LE_INT.set(into, at, digits | MORE_IN_EACH_BYTE);
      return encode(number >>> BITS_IN_FOUR_DIGITS, into, at + Integer.BYTES);
    }
    int last = (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(digits | 1)) >>> 3;
    BitUtil.VH_LE_INT.set(into, at, digits | (MORE_IN_EACH_BYTE & ((1 << (Byte.SIZE * last)) - 1)));
    return at + last + 1;
  }

  /** Copies one whole list. */
  void addEncoded(byte[] bytes, int from) throws IOException {
    for (int at = from, next = 0; (next & END) == 0; at++) {
      if (used == BUFFER_BYTES) {
        flush();
      }
      next = bytes[at];
      buffer[used++] = (byte) next;
    }
    countList();
  }

  /** Ends a list with this number. */
  void addOne(int number) throws IOException {
    append(number);
    buffer[used - 1] |= (byte) END;
    countList();
  }

  private void countList() {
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
    long table = out.getFilePointer();
    for (int i = 0; i < Math.ceilDiv(lists, skipMask + 1); i++) {
      out.writeInt(UnsignedInts.checkedCast(table - skips[i]));
    }
  }
}
