package io.freshet.search.query.execute.spelling;

import com.google.common.primitives.Ints;
import io.freshet.search.query.request.Forms;
import io.freshet.search.query.request.Typos;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRefBuilder;

/**
 * Says which terms are within a few edits of a word, for one thread. Nearly all others are ruled
 * out by their <em>signature</em>, which has a term's length, a bit for each of its letters, and a
 * bit for each two neighbours.
 */
public final class NearWord {
  private static final int LETTER_BITS = 26;
  private static final long LETTERS = (1L << LETTER_BITS) - 1;
  private static final int LONGEST = (1 << (Integer.SIZE - LETTER_BITS)) - 1;

  /** What every near term starts with. */
  public final BytesRef start;

  private final int edits;
  private final boolean prefix;
  private final int[] word;
  private final long signature;
  private final String fixed;
  private final String rest;
  private final IntsRefBuilder letters = new IntsRefBuilder();

  /**
   * @param prefix whether a start of the term will do
   */
  public NearWord(BytesRef text, int edits, boolean prefix) {
    this.edits = edits;
    this.prefix = prefix;
    word = text.utf8ToString().codePoints().toArray();
    start = new BytesRef(new String(word, 0, Forms.FIXED_LETTERS));
    signature = signature(text, letters);
    String places = places(text);
    fixed = places.substring(0, Forms.FIXED_LETTERS);
    rest = places.substring(Forms.FIXED_LETTERS);
  }

  /**
   * @param letters gets the term's code points
   */
  static long signature(BytesRef term, IntsRefBuilder letters) {
    letters.copyUTF8Bytes(term);
    long signature = (long) Math.min(letters.length(), LONGEST) << LETTER_BITS;
    for (int i = 0; i < letters.length(); i++) {
      signature |= 1L << (letters.intAt(i) % LETTER_BITS);
      if (i > 0) {
        // The same in either order, so that a swap too loses only two of these bits.
        int pair = letters.intAt(i - 1) * letters.intAt(i) * 0x9E3779B1;
        signature |= 1L << (Integer.SIZE + (pair >>> 27));
      }
    }
    return signature;
  }

  int firstLetter() {
    return word[0];
  }

  /** No near term has fewer letters. */
  int shortest() {
    return word.length - edits;
  }

  int longest() {
    return prefix ? Integer.MAX_VALUE : word.length + edits;
  }

  /** The first place in [from, to) whose signature it may accept, or else {@code to}. */
  int next(long[] signatures, int from, int to) {
    long own = signature & ~((long) LONGEST << LETTER_BITS);
    for (int at = from; at < to; at++) {
      if (Long.bitCount(own & ~signatures[at]) <= 3 * edits && mayAccept(signatures[at])) {
        return at;
      }
    }
    return to;
  }

  private boolean mayAccept(long other) {
    return editsExplain(signature & ~other)
        && lengthOf(signature) - lengthOf(other) <= edits
        && (prefix
            || (editsExplain(other & ~signature)
                && lengthOf(other) - lengthOf(signature) <= edits));
  }

  private boolean editsExplain(long lost) {
    return ((edits - Long.bitCount(lost & LETTERS))
            | (2 * edits - Long.bitCount(lost >>> Integer.SIZE)))
        >= 0;
  }

  private static int lengthOf(long signature) {
    return (int) signature >>> LETTER_BITS;
  }

  public boolean accepts(BytesRef term) {
    if (!mayAccept(signature(term, letters))) {
      return false;
    }
    String places = places(term);
    return places.startsWith(fixed)
        && Typos.isNear(rest, places.substring(fixed.length()), edits, prefix);
  }

  /**
   * Each letter as its first place in the word, which makes it one char whatever its code point.
   */
  private String places(BytesRef term) {
    letters.copyUTF8Bytes(term);
    char[] places = new char[letters.length()];
    for (int i = 0; i < places.length; i++) {
      places[i] = (char) (1 + Ints.indexOf(word, letters.intAt(i)));
    }
    return new String(places);
  }
}
