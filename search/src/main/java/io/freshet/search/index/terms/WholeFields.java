package io.freshet.search.index.terms;

import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.docs.DocSets;
import java.util.function.ObjIntConsumer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRefBuilder;

/**
 * Marks short fields, so that a search can find the few docs in which a field may be the whole
 * query. A field's <em>print</em> is a hash of its length and its first and last word. One part of
 * it picks one of a few thousand marker terms, and another is the code of that term's posting.
 */
public final class WholeFields {
  public static final int MOST_WORDS = 16;
  static final int MARKERS = 1 << 12;

  /** The code in a doc that has the same marker twice. */
  static final int ANY_PRINT = Postings.CODE_MASK;

  /** No word starts with it, so no prefix or near spelling reaches a marker. */
  private static final char MARK = '\2';

  private final Term marker;
  private final int code;

  /** Looks for the fields that may consist of these words. */
  public WholeFields(Term[] words) {
    int print = print(hash(words[0].key, 0), hash(words[words.length - 1].key, 0), words.length);
    marker = marker(numberOf(print));
    code = codeOf(print);
  }

  /** It has a position at the start of each such field. */
  public Term marker() {
    return marker;
  }

  /** Whether a doc has the marker, and the rest of the print too. */
  public boolean isCandidate(Postings marked, int doc) {
    int[] held = new int[1];
    marked.codes(new int[] {doc}, 1, held);
    return fits(held[0]) && marked.contains(doc);
  }

  /** Keeps those of the marker's docs that may have the rest of the print. */
  public void keepCandidates(PostingBatch marked) {
    marked.keepEither(code, ANY_PRINT);
  }

  private boolean fits(int held) {
    return held == code || held == ANY_PRINT;
  }

  /**
   * The candidates in some stretches of docs, and maybe others.
   *
   * @param stretches each one's first doc and the one after it
   */
  public DocSet candidates(Postings marked, int[] stretches) {
    IntsRefBuilder found = new IntsRefBuilder();
    ObjIntConsumer<int[]> keep =
        (entries, count) -> {
          for (int i = 0; i < count; i++) {
            if (fits(entries[i] & Postings.CODE_MASK)) {
              found.append(entries[i]);
            }
          }
        };
    if (marked instanceof ListPostings list) {
      for (int i = 0; i < stretches.length; i += 2) {
        list.inBatches(stretches[i], stretches[i + 1], keep);
      }
    } else {
      marked.inBatches(keep);
    }
    return found.length() == 0 ? DocSets.NONE : new HeapPostings(found.ints(), found.length(), 0);
  }

  public static boolean isMarker(BytesRef term) {
    return term.length > 0 && term.bytes[term.offset] == MARK;
  }

  static boolean isMarker(Term term) {
    return Keys.byteAt(term.key, 0, 0) == MARK;
  }

  /** The same in every process. */
  static int hash(long[] keys, int at) {
    return Keys.hash(keys, at, 0);
  }

  static int print(int firstHash, int lastHash, int words) {
    return 31 * (33 * firstHash + lastHash) + words;
  }

  static int numberOf(int print) {
    return print & (MARKERS - 1);
  }

  static int codeOf(int print) {
    return (print >>> Short.SIZE) % ANY_PRINT;
  }

  static Term marker(int number) {
    return new Term("" + MARK + (char) ('@' + number / 64) + (char) ('@' + number % 64));
  }
}
