package io.freshet.search.index.text;

/** What a term is to the word at its position. */
public enum TermKind {
  /** The word itself, which takes the next position. */
  WORD,
  /** The word without its symbols, its {@code 's}, an elided article or the commas of 1,000. */
  BARE,
  /** The word with a symbol beside it that may as well be punctuation, as in {@code #one#two}. */
  MARKED,
  /** The word and those that punctuation joins to it, written as one. */
  JOINED,
  /**
   * Another way to cut stored text, as {@code Acme} of {@code Acme™} and {@code 7z} of {@code
   * backup.2024.7z}. A query is not cut so.
   */
  PIECE,
  /** A Chinese, Japanese or Korean character and the next. */
  PAIR,
  STEM,
  /**
   * A word in Latin letters with its accents, after a control character. It only adds to scores.
   */
  ACCENTED,
  /** No word, but it takes a position, so that no phrase spans two elements of a list. */
  BREAK;

  /** How many positions it is after the term before it. */
  public int step() {
    return this == WORD || this == BREAK ? 1 : 0;
  }

  /** The other forms have their word's stem. */
  public boolean hasOwnStem() {
    return this == WORD || this == JOINED || this == PIECE || this == PAIR;
  }
}
