package io.freshet.search.index.terms;

import java.util.concurrent.ThreadLocalRandom;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * Terms as they lie in arrays of ints: the length in bytes, then the bytes, four to an int with the
 * first highest, and zeros after the last.
 */
final class TermKeys {
  /** Unknown to those who write the text, so that they cannot make terms collide. */
  private static final long SEED = ThreadLocalRandom.current().nextLong();

  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private TermKeys() {}

  /** The ints that the key of a term takes. */
  static int size(int termBytes) {
    return 1 + ((termBytes + 3) >>> 2);
  }

  static int[] of(BytesRef term) {
    int[] key = new int[size(term.length)];
    write(term.bytes, term.offset, term.offset + term.length, key, 0);
    return key;
  }

  static void write(byte[] term, int from, int to, int[] keys, int at) {
    keys[at] = to - from;
    int next = at + 1;
    for (int start = from; start < to; start += Integer.BYTES) {
      int packed = 0;
      for (int i = start; i < start + Integer.BYTES; i++) {
        packed = (packed << 8) | (i < to ? term[i] & 0xFF : 0);
      }
      keys[next++] = packed;
    }
  }

  static void read(int[] keys, int at, BytesRefBuilder term) {
    term.growNoCopy(keys[at]);
    term.setLength(keys[at]);
    for (int i = 0; i < keys[at]; i++) {
      term.setByteAt(i, (byte) byteAt(keys, at, i));
    }
  }

  /** Unsigned, or -1 past the end. */
  static int byteAt(int[] keys, int at, int index) {
    return index < keys[at] ? (keys[at + 1 + (index >>> 2)] >>> (24 - 8 * (index & 3))) & 0xFF : -1;
  }

  static int hash(int[] keys, int at) {
    long hash = SEED;
    for (int i = at, end = at + size(keys[at]); i < end; i++) {
      hash = (hash ^ keys[i]) * MULTIPLIER;
      hash ^= hash >>> 32;
    }
    return (int) hash;
  }

  /** In the order of the terms' unsigned bytes. */
  static int compare(int[] left, int leftAt, int[] right, int rightAt) {
    for (int i = 1, shared = size(Math.min(left[leftAt], right[rightAt])); i < shared; i++) {
      if (left[leftAt + i] != right[rightAt + i]) {
        return Integer.compareUnsigned(left[leftAt + i], right[rightAt + i]);
      }
    }
    return Integer.compare(left[leftAt], right[rightAt]);
  }
}
