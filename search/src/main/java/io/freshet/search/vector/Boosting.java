package io.freshet.search.vector;

/** How items' own factors turn their cosines into scores. A cosine below 0 is left as it is. */
public record Boosting(Factors factors, float ceiling) {
  public static final Boosting NONE = new Boosting((_, _) -> 1, 1);

  /** So that the items which a factor of 0 demotes keep the order of their cosines. */
  private static final float LEAST_FACTOR = 1e-20f;

  /** None is above the ceiling, which is 1 or more. */
  public interface Factors {
    float of(int source, int ordinal);
  }

  /** It never falls as the cosine rises. */
  public static float score(float cosine, float factor) {
    return cosine > 0 ? cosine * Math.max(LEAST_FACTOR, factor) : cosine;
  }

  /** No item with a lower cosine has this score. */
  float leastCosine(float score) {
    return score > 0 ? score / ceiling : score;
  }
}
