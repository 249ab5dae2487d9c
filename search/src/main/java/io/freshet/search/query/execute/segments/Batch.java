package io.freshet.search.query.execute.segments;

import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.terms.PostingBatch;

/**
 * A thread's room for a batch of docs and a value of each, and for a window. Matchers and
 * collectors use it in turn. It is kept from search to search, since fresh memory is never in the
 * cache.
 */
public record Batch(
    int[] docs,
    int[] ordinals,
    int[] codes,
    long[] numbers,
    long[] boostValues,
    float[] scores,
    float[] bounds,
    float[] clauseBounds,
    float[] sharesOfWords,
    long[] window,
    long[] lifted,
    long[] scratch,
    byte[] gathered,
    PostingBatch postings,
    int[] found,
    int[] foundCodes,
    int[] otherCodes,
    float[] foundBounds,
    int[] candidates,
    float[] candidateBounds) {
  public static final int CANDIDATES = 4096;

  private static final int GATHERED_BYTES = 4096;

  private static final ThreadLocal<Batch> OWN = ThreadLocal.withInitial(Batch::new);

  private Batch() {
    this(
        new int[MatchCollector.BATCH],
        new int[MatchCollector.BATCH],
        new int[MatchCollector.BATCH],
        new long[MatchCollector.BATCH],
        new long[MatchCollector.BATCH],
        new float[MatchCollector.BATCH],
        new float[MatchCollector.BATCH],
        new float[MatchCollector.BATCH],
        new float[MatchCollector.BATCH],
        new long[DocSet.WINDOW_LONGS],
        new long[DocSet.WINDOW_LONGS],
        new long[DocSet.WINDOW_LONGS],
        new byte[GATHERED_BYTES],
        new PostingBatch(),
        new int[PostingBatch.MOST],
        new int[PostingBatch.MOST],
        new int[PostingBatch.MOST],
        new float[PostingBatch.MOST],
        new int[CANDIDATES],
        new float[CANDIDATES]);
  }

  public static Batch ofThisThread() {
    return OWN.get();
  }
}
