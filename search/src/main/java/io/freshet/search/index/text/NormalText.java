package io.freshet.search.index.text;

import com.google.common.base.CharMatcher;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.UnicodeSet;
import org.apache.lucene.util.IntsRefBuilder;

/**
 * A text in the one form that all its equivalent and compatible spellings share, with the way back
 * to where each character was written. Words, stems and quotes are found only in this form.
 */
public final class NormalText {
  private static final Normalizer2 NFKC = Normalizer2.getNFKCInstance();
  private static final UnicodeSet SELECTORS = new UnicodeSet("[:Variation_Selector:]").freeze();

  // NFKC takes the Thai and Lao vowel "am" apart, but the dictionaries know it only whole.
  private static final String AM_STARTS = "\u0E4D\u0ECD";
  private static final String AM_ENDS = "\u0E32\u0EB2";
  private static final String AMS = "\u0E33\u0EB3";

  private static final UnicodeSet REWRITTEN = new UnicodeSet(SELECTORS).addAll(AM_STARTS).freeze();

  private final String written;
  private final String text;

  // For each char, the written ones that gave it. Both are empty if nothing has changed.
  private final IntsRefBuilder starts = new IntsRefBuilder();
  private final IntsRefBuilder ends = new IntsRefBuilder();

  public NormalText(String original) {
    boolean isAscii = CharMatcher.ascii().matchesAllOf(original);
    written = isAscii ? original : StackedMarks.limit(original);
    boolean isNormal = isAscii || (NFKC.isNormalized(written) && REWRITTEN.containsNone(written));
    text = isNormal ? written : normalize();
  }

  public String text() {
    return text;
  }

  /** Where the char at this index starts in the written text. */
  int writtenStart(int index) {
    return starts.length() == 0 ? index : starts.intAt(index);
  }

  /** Where the char before this index ends in the written text. */
  int writtenEnd(int index) {
    return ends.length() == 0 ? index : ends.intAt(index - 1);
  }

  /** Whether this letter or digit was written as a sign, such as ™ or ². */
  boolean wasSign(int index) {
    return starts.length() > 0
        && isAlphanumeric(text.charAt(index))
        && written
            .substring(starts.intAt(index), ends.intAt(index))
            .codePoints()
            .noneMatch(NormalText::isAlphanumeric);
  }

  private static boolean isAlphanumeric(int codePoint) {
    return Character.isAlphabetic(codePoint) || Character.isDigit(codePoint);
  }

  private String normalize() {
    StringBuilder normal = new StringBuilder();
    for (int from = 0, to = 0; from < written.length(); from = to) {
      do {
        to = written.offsetByCodePoints(to, 1);
      } while (to < written.length() && !NFKC.hasBoundaryBefore(written.codePointAt(to)));
      String piece = NFKC.normalize(written.substring(from, to));
      for (int at = 0; at < piece.length(); at = piece.offsetByCodePoints(at, 1)) {
        append(piece.codePointAt(at), normal);
      }
      while (starts.length() < normal.length()) {
        starts.append(from);
        ends.append(to);
      }
      ends.setIntAt(normal.length() - 1, to);
    }
    return normal.toString();
  }

  /** A selector only picks an ideograph's shape, and would keep it from pairing with the next. */
  private static void append(int next, StringBuilder normal) {
    int last = normal.isEmpty() ? 0 : normal.codePointBefore(normal.length());
    int am = AM_STARTS.indexOf(last);
    if (am >= 0 && AM_ENDS.charAt(am) == next) {
      normal.setCharAt(normal.length() - 1, AMS.charAt(am));
    } else if (!SELECTORS.contains(next) || !Character.isIdeographic(last)) {
      normal.appendCodePoint(next);
    }
  }
}
