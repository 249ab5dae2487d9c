package io.freshet.search.index.text;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.ibm.icu.text.FilteredNormalizer2;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.UnicodeSet;
import org.apache.lucene.analysis.icu.ICUFoldingFilter;

/** Takes out of a word what does not tell it from another: case, width, accents and skin tones. */
final class Folding {
  /**
   * ICU takes voicing, tone, length and vowel marks for accents, though in these scripts they make
   * another word. Nuktas, which writers often leave out, and digits are still folded.
   */
  private static final UnicodeSet KEPT =
      new UnicodeSet(
          "[[[:Hira:][:Kana:]\\u3099\\u309A\\u30FC[:Thai:][:Laoo:][:Khmr:][:Mymr:][:Tibt:][:Deva:]"
              + "[:Beng:][:Guru:][:Gujr:][:Orya:][:Taml:][:Telu:][:Knda:][:Mlym:][:Sinh:]йїў]"
              + "-[[:Nd:][:InSC=Nukta:]]]");

  private static final Normalizer2 ACCENTS =
      new FilteredNormalizer2(
          ICUFoldingFilter.NORMALIZER, new UnicodeSet(KEPT).complement().freeze());
  private static final UnicodeSet SKIN_TONES = new UnicodeSet("[:Emoji_Modifier:]").freeze();

  /** ICU takes the two others for accents. */
  private static final CharMatcher PLAIN = CharMatcher.ascii().and(CharMatcher.noneOf("^`"));

  static final char ACCENTED_MARK = '\3';

  private Folding() {}

  static String fold(String word) {
    if (PLAIN.matchesAllOf(word)) {
      return Ascii.toLowerCase(word);
    }
    // Composing comes first, so that a kept letter is kept however it was typed.
    String folded = ACCENTS.normalize(Normalizer2.getNFKCCasefoldInstance().normalize(word));
    return SKIN_TONES.containsSome(folded) && !SKIN_TONES.containsAll(folded)
        ? SKIN_TONES.stripFrom(folded, /* matches= */ true)
        : folded;
  }

  /** The term of {@link TermKind#ACCENTED}; empty if the word has no accent to lose. */
  static String accented(String word, String folded) {
    if (PLAIN.matchesAllOf(word) || !PLAIN.matchesAllOf(folded)) {
      return "";
    }
    String written = Normalizer2.getNFKCCasefoldInstance().normalize(word);
    return written.equals(folded) ? "" : ACCENTED_MARK + written;
  }

  /** Whether the marks before this character and those after it stay apart when they are folded. */
  static boolean keepsApart(int codePoint) {
    return Normalizer2.getNFKCCasefoldInstance().hasBoundaryBefore(codePoint)
        && ACCENTS.hasBoundaryBefore(codePoint);
  }
}
