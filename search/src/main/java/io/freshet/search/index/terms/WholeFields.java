package io.freshet.search.index.terms;

import org.apache.lucene.util.BytesRef;

/**
 * Marks short fields, so that a search can find the few docs in which a field may be the whole
 * query. A field gets one of a few thousand marker terms, by its length and its first and last
 * word.
 */
public final class WholeFields {
  public static final int MOST_WORDS = 16;
  static final int MARKERS = 1 << 12;

  /** No word starts with it, so no prefix or near spelling reaches a marker. */
  private static final char MARK = '\2';

  private WholeFields() {}

  public static Term marker(Term first, Term last, int words) {
    return term(number(hash(first.key, 0), hash(last.key, 0), words));
  }

  public static boolean isMarker(BytesRef term) {
    return term.length > 0 && term.bytes[term.offset] == MARK;
  }

  /** The same in every process. */
  static int hash(long[] keys, int at) {
    return Keys.hash(keys, at, 0);
  }

  static int number(int firstHash, int lastHash, int words) {
    return (31 * (31 * firstHash + lastHash) + words) & (MARKERS - 1);
  }

  static Term term(int number) {
    return new Term("" + MARK + (char) ('@' + number / 64) + (char) ('@' + number % 64));
  }
}
