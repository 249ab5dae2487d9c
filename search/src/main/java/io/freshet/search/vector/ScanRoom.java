package io.freshet.search.vector;

import java.util.Arrays;

/**
 * A thread's arrays for one step of a scan. They are kept from search to search, since fresh memory
 * is never in the cache.
 */
final class ScanRoom {
  private static final ThreadLocal<ScanRoom> OWN = ThreadLocal.withInitial(ScanRoom::new);

  /** For the slots of one read. */
  final int[] picked = new int[Part.LONGEST_READ];

  private float[] floats = {};
  private int[] ints = {};
  private long[] sketches = {};

  private ScanRoom() {}

  static ScanRoom ofThisThread() {
    return OWN.get();
  }

  /** At least so long. */
  float[] floats(int length) {
    floats = floats.length < length ? new float[length] : floats;
    return floats;
  }

  /** At least so long. */
  int[] ints(int length) {
    ints = ints.length < length ? new int[length] : ints;
    return ints;
  }

  /** The same as {@link #ints}, with so many zeros at its start. */
  int[] zeros(int length) {
    Arrays.fill(ints(length), 0, length, 0);
    return ints;
  }

  /** For {@link Part#LONGEST_READ} sketches of a width. */
  long[] sketches(int width) {
    int length = Part.LONGEST_READ * Sketch.words(width);
    sketches = sketches.length < length ? new long[length] : sketches;
    return sketches;
  }
}
