package io.freshet.search.vector;

/**
 * Centres as arrays, which are read with few cache misses, and many centres at once. Each has a
 * {@link Sketch} around the origin, so that a search compares few of them by their codes.
 *
 * @param signs by word, and then by centre
 */
record CentreTable(
    byte[] components,
    float[] scales,
    float[] lengths,
    long[][] signs,
    float[] offsets,
    float[] factors) {
  static CentreTable of(Centre origin, Centre[] centres) {
    float[] point = origin.point();
    int count = centres.length;
    int words = point.length / Long.SIZE;
    CentreTable all =
        new CentreTable(
            new byte[count * point.length],
            new float[count],
            new float[count],
            new long[words][count],
            new float[count],
            new float[count]);
    long[] sketch = new long[Sketch.words(point.length)];
    for (int i = 0; i < count; i++) {
      Code direction = centres[i].direction();
      System.arraycopy(direction.components(), 0, all.components, i * point.length, point.length);
      all.scales[i] = direction.scale();
      all.lengths[i] = centres[i].length();
      Sketch.write(direction, point, point, 0, sketch, 0);
      for (int word = 0; word < words; word++) {
        all.signs[word][i] = sketch[word];
      }
      all.offsets[i] = Sketch.offset(sketch[words]);
      all.factors[i] = Sketch.factor(sketch[words]);
    }
    return all;
  }

  /** Starts to bring a centre's code into the cache, and returns a number that means nothing. */
  int touch(int centre, int width) {
    return components[centre * width]
        + components[centre * width + width / 2]
        + components[(centre + 1) * width - 1];
  }

  /**
   * @param scratch as long as a code
   */
  float cosine(Code code, int centre, byte[] scratch) {
    System.arraycopy(components, centre * scratch.length, scratch, 0, scratch.length);
    return Code.dotProduct(code.components(), scratch) * code.scale() * scales[centre];
  }
}
