package io.freshet.search.vector;

import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.hnsw.FloatHeap;

/**
 * Clusters or slots that wait for a dearer step of a search, each with the most that its cosine is
 * likely to be. They leave in bands, the best first, so that most never take that step.
 */
final class Pool {
  private static final int SAMPLES = 64;

  private float[] cosines = new float[SAMPLES];
  private long[] entries = new long[SAMPLES];
  private int size;

  int size() {
    return size;
  }

  float cosine(int index) {
    return cosines[index];
  }

  /** The number of the search's part that an entry lies in. */
  int part(int index) {
    return (int) (entries[index] >>> Integer.SIZE);
  }

  /** The entry's cluster or slot. */
  int number(int index) {
    return (int) entries[index];
  }

  /** Makes room for so many calls of {@link #addIf}. */
  void reserve(int count) {
    if (size + count >= entries.length) {
      entries = ArrayUtil.growExact(entries, 2 * (size + count));
      cosines = ArrayUtil.growExact(cosines, entries.length);
    }
  }

  /** It takes the condition, since a branch on it would often be mispredicted. */
  void addIf(boolean wanted, float cosine, int part, int number) {
    cosines[size] = cosine;
    entries[size] = (long) part << Integer.SIZE | number;
    size += wanted ? 1 : 0;
  }

  void add(float cosine, int part, int number) {
    reserve(1);
    addIf(true, cosine, part, number);
  }

  void clear() {
    size = 0;
  }

  void dropBelow(float least) {
    int kept = 0;
    for (int i = 0; i < size; i++) {
      float cosine = cosines[i];
      cosines[kept] = cosine;
      entries[kept] = entries[i];
      kept += cosine >= least ? 1 : 0;
    }
    size = kept;
  }

  /** Replaces the band's entries with about so many of the best here, in the order they had. */
  void moveBest(int count, Pool band) {
    moveFrom(count >= size ? Float.NEGATIVE_INFINITY : cosineOfRank(count), band);
  }

  /** The same for the entries that are within a margin of the best one. */
  void moveBestWithin(float margin, Pool band) {
    moveFrom(best() - margin, band);
  }

  float best() {
    float best = Float.NEGATIVE_INFINITY;
    for (int i = 0; i < size; i++) {
      best = Math.max(best, cosines[i]);
    }
    return best;
  }

  private void moveFrom(float least, Pool band) {
    band.clear();
    band.reserve(size);
    int kept = 0;
    for (int i = 0; i < size; i++) {
      float cosine = cosines[i];
      long entry = entries[i];
      int stays = cosine < least ? 1 : 0;
      band.cosines[i - kept] = cosine;
      band.entries[i - kept] = entry;
      cosines[kept] = cosine;
      entries[kept] = entry;
      kept += stays;
    }
    band.size = size - kept;
    size = kept;
  }

  private float cosineOfRank(int rank) {
    int samples = Math.min(size, SAMPLES);
    FloatHeap best = new FloatHeap((int) Math.ceilDiv((long) rank * samples, size));
    for (int i = 0; i < samples; i++) {
      best.offer(cosines[(int) ((long) i * size / samples)]);
    }
    return best.peek();
  }
}
