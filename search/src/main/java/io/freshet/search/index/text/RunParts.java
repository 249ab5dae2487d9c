package io.freshet.search.index.text;

import static io.freshet.search.index.text.RunAnalyzer.MAX_WORD_CHARS;

import java.util.Arrays;

/**
 * Cuts a run of text between spaces wherever {@link RunAnalyzer} would find the same terms in the
 * parts as in the whole, for one thread. Most parts of real text then need no analysis: a word
 * before a comma, or a clause of Chinese. See journal/real-text.md.
 */
final class RunParts {
  enum Kind {
    /** ASCII letters and digits, which are one word. */
    PLAIN,
    /** Punctuation, which has no term. */
    SILENT,
    /** Chinese, Japanese or Korean characters of three bytes, which no folding changes. */
    CHARACTERS,
    OTHER
  }

  // Classes of characters, as bits.
  private static final byte ANY = 1;
  private static final byte LETTER = 2;
  private static final byte DIGIT = 4;
  private static final byte CHARACTER = 8;
  private static final byte PUNCTUATION = 16;

  /** It takes the script of what it follows, so no part starts with it. */
  private static final byte LONG_VOWEL = 32;

  /** ICU gives all that an underscore joins the type of its end, so such a run is never cut. */
  private static final byte CONNECTOR = 64;

  private static final int END = 128;

  private static final byte[] CLASSES = new byte[Character.MAX_VALUE + 1];

  static {
    Arrays.fill(CLASSES, ANY);
    classify("azAZ", LETTER);
    classify("09", DIGIT);
    classify("一龥ぁゖァヺ가힣", CHARACTER);
    classify("__‿⁀⁔⁔︳︴﹍﹏＿＿", CONNECTOR);
    CLASSES['ー'] = LONG_VOWEL;
    ".,;:!?()[]\"“”。、，；：！？（）「」『』《》【】".chars().forEach(mark -> CLASSES[mark] = PUNCTUATION);
  }

  private Kind kind = Kind.OTHER;

  private static void classify(String firstsAndLasts, byte as) {
    for (int at = 0; at < firstsAndLasts.length(); at += 2) {
      Arrays.fill(CLASSES, firstsAndLasts.charAt(at), firstsAndLasts.charAt(at + 1) + 1, as);
    }
  }

  /** That of the part whose end was last asked for. */
  Kind kind() {
    return kind;
  }

  /** Where the part ends that starts at {@code from}, in the run [start, end). */
  int endOfPart(byte[] text, int start, int from, int end) {
    if (from == start && past(~(CONNECTOR | END), text, start, end) < end) {
      kind = Kind.OTHER;
      return end;
    }
    int seen = 0;
    int last = END;
    int at = from;
    while (at < end) {
      int next = classAt(text, at, end);
      int after = at + lengthAt(text, at);
      if (next == PUNCTUATION) {
        after = past(PUNCTUATION, text, after, end);
        if (isSilent(last, text[after - 1], classAt(text, after, end))) {
          if (at == from) {
            kind = Kind.SILENT;
            return after;
          }
          break;
        }
      } else if ((last == CHARACTER && next == LETTER)
          || (last == LETTER && next == CHARACTER && isPlain(seen))) {
        break;
      }
      last = next == LONG_VOWEL && last == CHARACTER ? CHARACTER : next;
      seen |= last;
      at = Math.min(after, end);
    }
    boolean isWord = isPlain(seen) && at - from <= MAX_WORD_CHARS;
    kind = isWord ? Kind.PLAIN : seen == CHARACTER ? Kind.CHARACTERS : Kind.OTHER;
    return at;
  }

  /** Between two words punctuation may join them, and a point may be a word's symbol. */
  private static boolean isSilent(int before, byte lastByte, int after) {
    return after == END
        || after == CHARACTER
        || (after == LETTER && lastByte != '.' && (before == END || before == CHARACTER));
  }

  private static int past(int classes, byte[] text, int from, int end) {
    int at = from;
    while ((classAt(text, at, end) & classes) != 0) {
      at += lengthAt(text, at);
    }
    return at;
  }

  private static boolean isPlain(int classes) {
    return (classes & ~(LETTER | DIGIT)) == 0;
  }

  private static int classAt(byte[] text, int at, int end) {
    if (at >= end) {
      return END;
    }
    if (text[at] >= 0) {
      return CLASSES[text[at]];
    }
    return lengthAt(text, at) == 3 && at + 3 <= end
        ? CLASSES[(text[at] & 0x0F) << 12 | (text[at + 1] & 0x3F) << 6 | (text[at + 2] & 0x3F)]
        : ANY;
  }

  /** The bytes of the character that starts here. */
  static int lengthAt(byte[] text, int at) {
    return Math.max(1, Integer.numberOfLeadingZeros(~(text[at] << 24)));
  }
}
