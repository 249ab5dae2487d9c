package io.freshet.search.query.execute;

/** Room for a value of each doc in a batch. One query's collectors use it in turn. */
record Batch(long[] numbers, float[] scores, float[] bounds) {
  Batch() {
    this(
        new long[MatchCollector.BATCH],
        new float[MatchCollector.BATCH],
        new float[MatchCollector.BATCH]);
  }
}
