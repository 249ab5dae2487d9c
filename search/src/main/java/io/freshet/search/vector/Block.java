package io.freshet.search.vector;

/**
 * A stretch of the log, on the heap and in the order of writing. Its arrays are shared with the
 * longer blocks that {@link #append} makes of it.
 *
 * @param first the position of its first slot
 * @param origin the point that is the centre of its only cluster
 */
record Block(
    long first,
    Clusters clusters,
    float[] origin,
    long[] sketches,
    byte[] components,
    float[] scales,
    int size)
    implements Slots {
  private static final int CODE_BYTES = 64 << 10;

  static int capacity(int width) {
    return CODE_BYTES / width;
  }

  static Block empty(long first, Clusters one) {
    int capacity = capacity(one.width());
    return new Block(
        first,
        one,
        one.origin().point(),
        new long[capacity * Sketch.words(one.width())],
        new byte[CODE_BYTES],
        new float[capacity],
        0);
  }

  Block append(int ordinal, Code code) {
    int width = origin.length;
    // The lowest closeness keeps a search from skipping any of the slots, which are not sorted.
    long label = Sketch.label(ordinal, 0, -1);
    Sketch.write(code, origin, origin, label, sketches, size * Sketch.words(width));
    System.arraycopy(code.components(), 0, components, size * width, width);
    scales[size] = code.scale();
    return new Block(first, clusters, origin, sketches, components, scales, size + 1);
  }

  /** A block is too short-lived to be found in a cache. */
  @Override
  public Object identity() {
    return new Object();
  }

  @Override
  public Extents extents() {
    return Extents.unsorted(size);
  }

  @Override
  public long label(int slot) {
    return sketches[(slot + 1) * Sketch.words(origin.length) - 1];
  }

  @Override
  public void sketches(int from, int count, long[] into, int at) {
    int words = Sketch.words(origin.length);
    System.arraycopy(sketches, from * words, into, at, count * words);
  }

  @Override
  public Code code(int slot, byte[] into) {
    System.arraycopy(components, slot * into.length, into, 0, into.length);
    return new Code(into, scales[slot]);
  }

  @Override
  public int touch(int slot) {
    return components[slot * origin.length] + components[(slot + 1) * origin.length - 1];
  }

  @Override
  public boolean isCurrent(int slot, long position) {
    return position == first + slot;
  }
}
