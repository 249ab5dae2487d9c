package io.freshet.model;

import com.google.common.base.CharMatcher;

/** Compares texts as a source may that does not say how it does. */
public final class LooseText {
  /** Text that was pasted from a page has spaces that do not break, or have no width. */
  public static final CharMatcher SPACE =
      CharMatcher.whitespace()
          .or(CharMatcher.forPredicate(Character::isWhitespace))
          .or(CharMatcher.anyOf("\u200B\u2060\uFEFF"));

  private LooseText() {}

  /** Whether they differ only in case, and in the spaces around them. */
  public static boolean equal(String one, String other) {
    return folded(one).equals(folded(other));
  }

  private static String folded(String text) {
    return CaseFolding.UNICODE.fold(SPACE.trimFrom(text));
  }
}
