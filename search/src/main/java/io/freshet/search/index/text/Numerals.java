package io.freshet.search.index.text;

import com.google.common.base.CharMatcher;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Tells one number from a list or a code, where punctuation stands between digits. */
final class Numerals {
  private static final String UNIT = "[^.,;]*";
  private static final Pattern DECIMAL = pattern("[\\d'’]+[.,]\\d" + UNIT);

  /** In threes, or in twos before the last three, as in India. */
  private static final Pattern GROUPED_BY_COMMAS =
      pattern("(?!0)\\d{1,3}((,\\d{3})*|(,\\d{2})*),\\d{3}(\\.\\d+)?(?!\\d)" + UNIT);

  /** One point alone is taken for a decimal one. */
  private static final Pattern GROUPED_BY_POINTS =
      pattern("(?!0)\\d{1,3}(\\.\\d{3})+(\\.\\d{3}|,\\d+)(?!\\d)" + UNIT);

  static final CharMatcher HYPHEN = CharMatcher.anyOf("-‐–");
  private static final Pattern HYPHENATED = pattern("\\d++([-‐–](\\d++|[xX])){1,8}+(?!\\w)");

  /** Shorter ones are ranges and scores, and 2-3 is not 23. */
  private static final int LEAST_DIGITS_OF_A_CODE = 7;

  private Numerals() {}

  private static Pattern pattern(String regex) {
    return Pattern.compile(regex, Pattern.UNICODE_CHARACTER_CLASS);
  }

  /** Whether a word with a point or a comma in it is one number, perhaps with a unit. */
  static boolean isOneNumber(String word) {
    return DECIMAL.matcher(word).matches() || !ungrouped(word).isEmpty();
  }

  /** 1000 of 1,000; empty for other words. */
  static String ungrouped(String word) {
    if (word.length() > RunAnalyzer.MAX_WORD_CHARS || !Character.isDigit(word.charAt(0))) {
      return "";
    }
    if (GROUPED_BY_COMMAS.matcher(word).matches()) {
      return word.replace(",", "");
    }
    return GROUPED_BY_POINTS.matcher(word).matches() ? word.replace(".", "") : "";
  }

  /** Where a code such as an ISBN or a telephone number ends, if one starts here; or else -1. */
  static int endOfCode(String run, int start) {
    if (!Character.isDigit(run.charAt(start))
        || (start > 1
            && HYPHEN.matches(run.charAt(start - 1))
            && Character.isDigit(run.charAt(start - 2)))) {
      return -1;
    }
    Matcher code = HYPHENATED.matcher(run).region(start, run.length());
    return code.lookingAt() && HYPHEN.negate().countIn(code.group()) >= LEAST_DIGITS_OF_A_CODE
        ? code.end()
        : -1;
  }
}
