package io.freshet.search.query.request;

/** How far a typed word may be from the one that was meant. */
public final class Typos {
  private static final int LETTERS_FOR_ONE = 5;
  private static final int LETTERS_FOR_TWO = 9;
  private static final int MOST_LETTERS = 40;

  private Typos() {}

  /** A word with a digit is a number or a code, in which a different character is no typo. */
  static int allowedIn(String word) {
    int letters = word.codePointCount(0, word.length());
    if (letters < LETTERS_FOR_ONE
        || letters > MOST_LETTERS
        || word.codePoints().anyMatch(Character::isDigit)) {
      return 0;
    }
    return letters < LETTERS_FOR_TWO ? 1 : 2;
  }

  /**
   * It runs on the loop, where compiling an automaton would take too long.
   *
   * @param prefix whether a start of the other word will do
   */
  public static boolean isNear(String typed, String other, int edits, boolean prefix) {
    return (prefix || Math.abs(typed.length() - other.length()) <= edits)
        && isNear(typed, 0, other, 0, edits, prefix);
  }

  private static boolean isNear(
      String one, int from, String other, int otherFrom, int edits, boolean prefix) {
    int i = from;
    int j = otherFrom;
    while (i < one.length() && j < other.length() && one.charAt(i) == other.charAt(j)) {
      i++;
      j++;
    }
    if (i == one.length() || j == other.length() || edits == 0) {
      return one.length() - i + (prefix ? 0 : other.length() - j) <= edits;
    }
    boolean isSwap = one.regionMatches(i + 1, other, j, 1) && one.regionMatches(i, other, j + 1, 1);
    return isNear(one, i + 1, other, j + 1, edits - 1, prefix)
        || isNear(one, i + 1, other, j, edits - 1, prefix)
        || isNear(one, i, other, j + 1, edits - 1, prefix)
        || (isSwap && isNear(one, i + 2, other, j + 2, edits - 1, prefix));
  }
}
