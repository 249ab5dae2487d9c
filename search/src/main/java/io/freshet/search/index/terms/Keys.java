package io.freshet.search.index.terms;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * Byte strings as they lie in arrays of longs: one long whose low half is the length in bytes, then
 * the bytes, eight to a long with the first lowest, and zeros after the last.
 */
final class Keys {
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Unknown to those who write the text, so that they cannot make keys collide. */
  private static final long SEED = ThreadLocalRandom.current().nextLong();

  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private Keys() {}

  /** The longs that the key of so many bytes takes. */
  static int size(int bytes) {
    return 1 + ((bytes + 7) >>> 3);
  }

  static int length(long[] keys, int at) {
    return (int) keys[at];
  }

  static long[] of(BytesRef bytes) {
    long[] key = new long[size(bytes.length)];
    write(bytes.bytes, bytes.offset, bytes.offset + bytes.length, key, 0);
    return key;
  }

  static void write(byte[] bytes, int from, int to, long[] keys, int at) {
    keys[at] = (long) to - from;
    int next = at + 1;
    for (int start = from; start < to; start += Long.BYTES) {
      int taken = Math.min(Long.BYTES, to - start);
      keys[next++] = eightAt(bytes, start) & (-1L >>> (Long.SIZE - Byte.SIZE * taken));
    }
  }

  /** With zeros for what lies past the end of the array. */
  static long eightAt(byte[] bytes, int start) {
    if (start <= bytes.length - Long.BYTES) {
      return (long) LONGS.get(bytes, start);
    }
    long packed = 0;
    for (int i = bytes.length - 1; i >= start; i--) {
      packed = (packed << Byte.SIZE) | (bytes[i] & 0xFF);
    }
    return packed;
  }

  static void read(long[] keys, int at, BytesRefBuilder into) {
    int longs = size(length(keys, at)) - 1;
    into.growNoCopy(longs * Long.BYTES);
    into.setLength(length(keys, at));
    for (int i = 0; i < longs; i++) {
      LONGS.set(into.bytes(), i * Long.BYTES, keys[at + 1 + i]);
    }
  }

  /** Unsigned, or -1 past the end. */
  static int byteAt(long[] keys, int at, int index) {
    return index < length(keys, at)
        ? (int) (keys[at + 1 + (index >>> 3)] >>> (Byte.SIZE * (index & 7))) & 0xFF
        : -1;
  }

  static int hash(long[] keys, int at) {
    return hash(keys, at, SEED);
  }

  static int hash(long[] keys, int at, long seed) {
    long hash = seed + length(keys, at);
    for (int i = at + 1, end = at + size(length(keys, at)); i < end; i++) {
      // Both halves of the product, or a difference in the top bit could be cancelled by the next.
      long mixed = hash ^ keys[i];
      hash = (mixed * MULTIPLIER) ^ Math.unsignedMultiplyHigh(mixed, MULTIPLIER);
    }
    return (int) ((hash * MULTIPLIER) >>> 32);
  }

  static boolean equal(long[] left, int leftAt, long[] right, int rightAt) {
    int length = length(left, leftAt);
    if (length != length(right, rightAt)) {
      return false;
    }
    for (int i = size(length) - 1; i > 0; i--) {
      if (left[leftAt + i] != right[rightAt + i]) {
        return false;
      }
    }
    return true;
  }

  /** In the order of the unsigned bytes. */
  static int compare(long[] left, int leftAt, long[] right, int rightAt) {
    int shared = size(Math.min(length(left, leftAt), length(right, rightAt)));
    for (int i = 1; i < shared; i++) {
      if (left[leftAt + i] != right[rightAt + i]) {
        return Long.compareUnsigned(
            Long.reverseBytes(left[leftAt + i]), Long.reverseBytes(right[rightAt + i]));
      }
    }
    return Integer.compare(length(left, leftAt), length(right, rightAt));
  }
}
