package io.freshet.model;

/** Finds bytes in an array, eight at a time. */
public final class ByteSearch {
  private static final long ONES = 0x0101010101010101L;

  /** The bits that no control character has. */
  private static final int ABOVE_CONTROLS = 0xE0;

  private ByteSearch() {}

  /** The first place in [from, to) that holds either of two ASCII characters, or -1. */
  public static int firstOf(char one, char other, byte[] bytes, int from, int to) {
    int at = from;
    for (; at <= to - Long.BYTES; at += Long.BYTES) {
      long word = (long) ByteReader.LONGS.get(bytes, at);
      long marks = markZeros(word ^ (ONES * one)) | markZeros(word ^ (ONES * other));
      if (marks != 0) {
        return at + Long.numberOfTrailingZeros(marks) / Byte.SIZE;
      }
    }
    while (at < to && bytes[at] != one && bytes[at] != other) {
      at++;
    }
    return at < to ? at : -1;
  }

  /** The first place in [from, to) with a quote, a backslash or a control character; else to. */
  public static int endOfPlainString(byte[] bytes, int from, int to) {
    int at = from;
    for (; at <= to - Long.BYTES; at += Long.BYTES) {
      long word = (long) ByteReader.LONGS.get(bytes, at);
      long marks =
          markZeros(word ^ (ONES * '"'))
              | markZeros(word ^ (ONES * '\\'))
              | markZeros(word & (ONES * ABOVE_CONTROLS));
      if (marks != 0) {
        return at + Long.numberOfTrailingZeros(marks) / Byte.SIZE;
      }
    }
    while (at < to && bytes[at] != '"' && bytes[at] != '\\' && (bytes[at] & ABOVE_CONTROLS) != 0) {
      at++;
    }
    return at;
  }

  /** The lowest byte that it marks is the first that is zero. Higher marks may be wrong. */
  private static long markZeros(long word) {
    return (word - ONES) & ~word & ByteReader.TOP_BITS;
  }
}
