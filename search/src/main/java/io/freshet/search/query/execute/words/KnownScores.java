package io.freshet.search.query.execute.words;

import io.freshet.search.query.execute.segments.SegmentCache;
import org.jspecify.annotations.Nullable;

/**
 * What one search's words have scored in a stored segment's docs on earlier pages. No bound can
 * tell that a doc lies before a cursor, so each page would otherwise score all earlier hits again.
 * A cursor carries its statistics, so the scores never change. Each object serves one thread.
 */
public final class KnownScores {
  /** They are remembered once one doc in so many has been scored again. */
  private static final double DOCS_PER_SCORED_ONE = 8;

  private static final int NOTED_AT_ONCE = 256;

  private final SegmentCache cache;
  private final Object segment;
  private final Object question;
  private final int maxDoc;

  /** By doc, or 0. All threads that write one write the same value. */
  private final float @Nullable [] scores;

  private int scored;

  /**
   * @param question equal for the searches whose words score alike
   */
  KnownScores(SegmentCache cache, Object segment, int maxDoc, Object question) {
    this.cache = cache;
    this.segment = segment;
    this.question = question;
    this.maxDoc = maxDoc;
    scores = cache.onceItPays(segment, question, 0, () -> new float[maxDoc], _ -> bytes(maxDoc));
  }

  static long bytes(long docs) {
    return Float.BYTES * docs;
  }

  /** What {@link #put} was given, or 0. */
  public float get(int doc) {
    return scores == null ? 0 : scores[doc];
  }

  public void put(int doc, float score) {
    if (scores != null) {
      scores[doc] = score;
    } else if (++scored % NOTED_AT_ONCE == 0) {
      cache.didWithout(segment, question, DOCS_PER_SCORED_ONE * NOTED_AT_ONCE / maxDoc);
    }
  }
}
