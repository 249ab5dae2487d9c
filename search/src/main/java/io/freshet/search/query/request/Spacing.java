package io.freshet.search.query.request;

import io.freshet.search.index.text.Scripts;
import io.freshet.search.index.text.TermKind;
import io.freshet.search.index.text.Token;
import io.freshet.search.query.wire.Clause;
import java.util.List;

/**
 * Finds words that were typed together and are written apart, and the other way round. It needs no
 * dictionary: every reading is offered, and the index has only those that make sense.
 */
final class Spacing {
  private static final int LEAST_LETTERS_OF_A_PART = 2;
  private static final int MOST_LETTERS = 24;

  private Spacing() {}

  /**
   * @param clauses one for each of the text's words
   * @param most so many of them get variants, from the first on
   */
  static void addTo(List<Clause.Builder> clauses, TypedText text, int most) {
    List<Token> words = text.tokens();
    for (int i = 0; i < Math.min(words.size(), most); i++) {
      String word = words.get(i).term();
      if (!isSpaced(word)) {
        continue;
      }
      for (int cut = 1; cut < word.length(); cut++) {
        if (mayPart(word, cut)) {
          Token last = token(word.substring(cut), 1);
          Clause.Builder apart =
              text.stemmed(List.of(token(word.substring(0, cut), 0), last), last::equals);
          clauses.get(i).addVariants(apart.setIsOneWord(true).setRelation(Clause.Relation.SPACING));
        }
      }
      String next = i + 1 < words.size() && text.hasSpaceAfter(i) ? words.get(i + 1).term() : "";
      if (!next.isEmpty() && isSpaced(next) && !isInNumber(word + next, word.length())) {
        Clause.Builder together =
            text.stemmed(List.of(token(word + next, 0)))
                .setPrefix(clauses.get(i + 1).getPrefix())
                .setRelation(Clause.Relation.SPACING);
        clauses.get(i).addVariants(together);
        clauses.get(i + 1).addVariants(together);
      }
    }
  }

  private static boolean isSpaced(String word) {
    return word.length() <= MOST_LETTERS
        && word.chars().allMatch(Character::isUnicodeIdentifierPart)
        && Scripts.UNSPACED.containsNone(word);
  }

  private static boolean mayPart(String word, int cut) {
    return (Character.isDigit(word.charAt(cut - 1)) || Character.isDigit(word.charAt(cut)))
        ? !isInNumber(word, cut)
        : Math.min(cut, word.length() - cut) >= LEAST_LETTERS_OF_A_PART;
  }

  private static boolean isInNumber(String word, int cut) {
    return Character.isDigit(word.charAt(cut - 1)) && Character.isDigit(word.charAt(cut));
  }

  private static Token token(String term, int position) {
    return new Token(term, TermKind.WORD, position, 0, 0, term);
  }
}
