package io.freshet.search.index.text;

import com.ibm.icu.text.UnicodeSet;
import java.util.Arrays;

/**
 * Normalizing sorts a letter's combining marks by insertion, which takes minutes for a megabyte of
 * them. So, as in Unicode's stream-safe format, only so many in a row count.
 */
final class StackedMarks {
  /** More than a term can hold, so that no word which is indexed with its marks loses one. */
  private static final int MOST_IN_A_ROW = RunAnalyzer.MAX_WORD_CHARS + 1;

  /** The half-width voicing marks become combining ones when they are folded. */
  private static final UnicodeSet MARKS = new UnicodeSet("[[:^lccc=0:]\\uFF9E\\uFF9F]").freeze();

  /** It belongs to the word before it, and folding removes it. */
  private static final char GRAPHEME_JOINER = '\u034F';

  private StackedMarks() {}

  /** The text with the surplus marks blanked out. Every other character keeps its place. */
  static String limit(String text) {
    if (text.length() <= MOST_IN_A_ROW) {
      return text;
    }
    char[] chars = text.toCharArray();
    int inARow = 0;
    for (int at = 0, end; at < chars.length; at = end) {
      int next = text.codePointAt(at);
      end = at + Character.charCount(next);
      if (MARKS.contains(next)) {
        if (++inARow > MOST_IN_A_ROW) {
          Arrays.fill(chars, at, end, GRAPHEME_JOINER);
        }
      } else if (Folding.keepsApart(next)) {
        inARow = 0;
      }
    }
    return new String(chars);
  }
}
