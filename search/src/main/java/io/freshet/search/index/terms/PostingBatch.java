package io.freshet.search.index.terms;

import static io.freshet.search.index.terms.Postings.CODE_BITS;
import static io.freshet.search.index.terms.Postings.CODE_MASK;

import io.freshet.search.index.docs.DocBits;

/**
 * Some of a term's docs, rising, each with its code. Each step that thins them is one loop without
 * a branch, so that its cache misses overlap. For one thread.
 */
public final class PostingBatch {
  public static final int MOST = 1024;

  private final int[] entries = new int[MOST];
  private int size;

  public int size() {
    return size;
  }

  /**
   * Takes the postings in [first, end), which are at most {@link #MOST}.
   *
   * @param docBefore from the doc of the posting before them, or -1, to just below the first one's
   * @return the last one's doc
   */
  public int read(Postings term, int first, int end, int docBefore) {
    term.copy(first, end, docBefore, entries);
    size = end - first;
    return entries[size - 1] >>> CODE_BITS;
  }

  /** Takes these docs, each with its code in a term, or 0. */
  public void probe(Postings term, int[] docs, int count) {
    term.codes(docs, count, entries);
    for (int i = 0; i < count; i++) {
      entries[i] |= docs[i] << CODE_BITS;
    }
    size = count;
  }

  /** Keeps the codes in a range, ends included. */
  public void keepCodes(int least, int most) {
    int kept = 0;
    for (int i = 0; i < size; i++) {
      int entry = entries[i];
      entries[kept] = entry;
      kept +=
          ~(((entry & CODE_MASK) - least) | (most - (entry & CODE_MASK))) >>> (Integer.SIZE - 1);
    }
    size = kept;
  }

  /** Keeps two codes, which are rare. */
  void keepEither(int one, int other) {
    int kept = 0;
    for (int i = 0; i < size; i++) {
      int code = entries[i] & CODE_MASK;
      if (code == one || code == other) {
        entries[kept++] = entries[i];
      }
    }
    size = kept;
  }

  public void keep(DocBits docs) {
    int kept = 0;
    for (int first = 0; first < size; first += Long.SIZE) {
      long own = 0;
      for (int i = Math.min(size, first + Long.SIZE) - 1; i >= first; i--) {
        int doc = entries[i] >>> CODE_BITS;
        own = (own << 1) | ((docs.word(doc) >>> doc) & 1);
      }
      kept = closeUp(first, own, kept);
    }
    size = kept;
  }

  /** Whether a term has a bit for each doc. */
  public static boolean canKeep(Postings term) {
    return term instanceof BitPostings;
  }

  /** Only for a term that it {@link #canKeep}. */
  public void keep(Postings term) {
    BitPostings docs = (BitPostings) term;
    int kept = 0;
    for (int first = 0; first < size; first += Long.SIZE) {
      long own = 0;
      for (int i = Math.min(size, first + Long.SIZE) - 1; i >= first; i--) {
        int doc = entries[i] >>> CODE_BITS;
        own = (own << 1) | ((docs.word(doc) >>> doc) & 1);
      }
      kept = closeUp(first, own, kept);
    }
    size = kept;
  }

  private int closeUp(int first, long chosen, int to) {
    int next = to;
    for (long left = chosen; left != 0; left &= left - 1) {
      entries[next++] = entries[first + Long.numberOfTrailingZeros(left)];
    }
    return next;
  }

  /** Gives each doc, and its code times a scale. */
  public void unpack(float scale, int[] docs, float[] bounds) {
    for (int i = 0; i < size; i++) {
      docs[i] = entries[i] >>> CODE_BITS;
      bounds[i] = scale * (entries[i] & CODE_MASK);
    }
  }
}
