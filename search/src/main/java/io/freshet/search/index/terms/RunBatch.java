package io.freshet.search.index.terms;

import java.nio.ByteBuffer;

/**
 * Short runs of text that wait to be looked up together. A run's key is its bytes, each XORed with
 * a space so that none is zero, and zeros after the last.
 */
final class RunBatch {
  static final int KEY_LONGS = 3;

  /** A run this long has no key. It is mostly a sentence of a script without spaces. */
  static final int TOO_LONG = KEY_LONGS * Long.BYTES;

  private static final long ONES = 0x0101010101010101L;
  private static final long SPACES = ' ' * ONES;

  final long[] keys = new long[KeyBatch.SIZE * KEY_LONGS];
  final int[] docs = new int[KeyBatch.SIZE];
  int count;

  /**
   * Adds the runs from a place on, until the batch is full, the text ends or a run is too long, and
   * returns where it stopped. The lengths of words cannot be predicted, so it does not branch on
   * them.
   *
   * @param text has {@link #TOO_LONG} spaces after its end
   */
  int add(byte[] text, int from, int end, int doc) {
    int at = from;
    int added = count;
    while (at < end && added < docs.length) {
      long first = (long) Keys.LONGS.get(text, at) ^ SPACES;
      long second = (long) Keys.LONGS.get(text, at + Long.BYTES) ^ SPACES;
      long third = (long) Keys.LONGS.get(text, at + 2 * Long.BYTES) ^ SPACES;
      // All ones in each byte that comes before the first space, and only there.
      long inFirst = beforeZero(first);
      long inSecond = beforeZero(second) & (inFirst >> 63);
      long inThird = beforeZero(third) & (inSecond >> 63);
      if (inThird < 0) {
        break;
      }
      keys[added * KEY_LONGS] = first & inFirst;
      keys[added * KEY_LONGS + 1] = second & inSecond;
      keys[added * KEY_LONGS + 2] = third & inThird;
      docs[added] = doc;
      added += (int) inFirst & 1;
      at += 1 + ((Long.bitCount(inFirst) + Long.bitCount(inSecond) + Long.bitCount(inThird)) >>> 3);
    }
    count = added;
    return at;
  }

  /** A mask of the bytes below the lowest that is zero. */
  private static long beforeZero(long bytes) {
    long marks = (bytes - ONES) & ~bytes & (ONES << 7);
    return (Long.lowestOneBit(marks) >>> 7) - 1;
  }

  boolean isFull() {
    return count == docs.length;
  }

  ByteBuffer text(int index) {
    byte[] text = new byte[TOO_LONG];
    for (int i = 0; i < KEY_LONGS; i++) {
      Keys.LONGS.set(text, i * Long.BYTES, keys[index * KEY_LONGS + i] ^ SPACES);
    }
    return ByteBuffer.wrap(text);
  }
}
