package io.freshet.search.query.execute;

/** Room for a value of each doc in a batch. One query's collectors use it in turn. */
record Batch(int[] ordinals, long[] numbers, float[] scores, float[] bounds) {
  Batch() {
    this(
        new int[MatchCollector.BATCH],
        new long[MatchCollector.BATCH],
        new float[MatchCollector.BATCH],
        new float[MatchCollector.BATCH]);
  }
}
