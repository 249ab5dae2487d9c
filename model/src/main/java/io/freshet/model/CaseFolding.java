package io.freshet.model;

import com.google.common.base.Ascii;

/** Gives all the spellings that a source holds equal one form, which is in lower case. */
public enum CaseFolding {
  NONE,
  ASCII,
  /** Letter by letter, as a database does, so a letter's neighbours change nothing. */
  UNICODE;

  public String fold(String text) {
    return switch (this) {
      case NONE -> text;
      case ASCII -> Ascii.toLowerCase(text);
      case UNICODE -> {
        int[] letters = text.codePoints().map(Character::toLowerCase).toArray();
        yield new String(letters, 0, letters.length);
      }
    };
  }
}
