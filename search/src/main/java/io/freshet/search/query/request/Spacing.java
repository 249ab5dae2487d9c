package io.freshet.search.query.request;

import io.freshet.search.index.text.Scripts;
import io.freshet.search.index.text.TermKind;
import io.freshet.search.index.text.Token;
import io.freshet.search.query.request.TypedText.Form;
import io.freshet.search.query.wire.Clause;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds words that were typed together and are written apart, and the other way round. It needs no
 * dictionary: every reading is offered, and the index has only those that make sense.
 */
final class Spacing {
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
        if (!isInNumber(word, cut)) {
          Token last = token(word.substring(cut), 1);
          Clause.Builder apart =
              text.stemmed(List.of(token(word.substring(0, cut), 0), last), last::equals);
          clauses.get(i).addVariants(apart.setIsOneWord(true).setRelation(Clause.Relation.SPACING));
        }
      }
      Form both = withNext(text, i);
      if (both != null) {
        Clause.Builder together =
            text.stemmed(List.of(both.token()))
                .setPrefix(clauses.get(i + 1).getPrefix())
                .setRelation(Clause.Relation.SPACING);
        clauses.get(i).addVariants(together);
        clauses.get(i + 1).addVariants(together);
      }
    }
  }

  /** Each of so many first words, joined to the next. */
  static List<Form> joinedNeighbours(TypedText text, int most) {
    return IntStream.range(0, Math.min(text.size(), most))
        .mapToObj(i -> withNext(text, i))
        .filter(Objects::nonNull)
        .toList();
  }

  private static @Nullable Form withNext(TypedText text, int index) {
    if (index + 1 >= text.size() || !text.hasSpaceAfter(index)) {
      return null;
    }
    Token word = text.tokens().get(index);
    Token next = text.tokens().get(index + 1);
    String both = word.term() + next.term();
    return isSpaced(word.term()) && isSpaced(next.term()) && !isInNumber(both, word.term().length())
        ? new Form(
            new Token(both, TermKind.WORD, word.position(), word.start(), next.end(), both),
            next.position())
        : null;
  }

  private static boolean isSpaced(String word) {
    return word.length() <= MOST_LETTERS
        && word.chars().allMatch(Character::isUnicodeIdentifierPart)
        && Scripts.UNSPACED.containsNone(word);
  }

  private static boolean isInNumber(String word, int cut) {
    return Character.isDigit(word.charAt(cut - 1)) && Character.isDigit(word.charAt(cut));
  }

  private static Token token(String term, int position) {
    return new Token(term, TermKind.WORD, position, 0, 0, term);
  }
}
