package io.freshet.search.query.execute.fetch;

import io.freshet.model.Fields;
import io.freshet.model.Row;
import io.freshet.search.index.text.TermKind;
import io.freshet.search.index.text.Token;
import io.freshet.search.query.execute.words.LooseWord;
import io.freshet.search.query.request.Forms;
import io.freshet.search.query.wire.Clause;
import io.freshet.search.query.wire.FieldId;
import io.freshet.search.query.wire.Highlight;
import io.freshet.search.query.wire.Piece;
import io.freshet.search.query.wire.TextField;
import io.freshet.search.query.wire.Words;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Cuts a hit's text into the pieces that match the query and those between them. It adds no markup,
 * so whoever shows the pieces escapes them like any other text.
 */
final class Highlighter {
  private static final int MOST_CHARS_READ = 100_000;
  private static final int EXCERPT_CHARS = 240;
  private static final int CHARS_BEFORE_MATCH = 60;
  private static final Piece ELLIPSIS = Piece.newBuilder().setText("…").build();

  private final Words words;
  private final List<Clause> clauses;
  private final List<LooseWord> loose = new ArrayList<>();

  Highlighter(Words words) {
    this.words = words;
    this.clauses = Forms.of(words.getWantedList());
    clauses.stream().filter(Forms::isLoose).map(LooseWord::new).forEach(loose::add);
  }

  /** One entry for each asked field that holds a match. */
  List<Highlight> highlight(Row row) {
    List<Highlight> highlights = new ArrayList<>();
    for (TextField asked : words.getFieldsList()) {
      FieldId field = asked.getField();
      Fields group = row.cell(field.getGroup()).fields();
      if (group != null && group.get(field.getField()) instanceof String text) {
        List<Token> tokens =
            Token.allOf(text.substring(0, Math.min(text.length(), MOST_CHARS_READ)));
        BitSet marked = matchingChars(tokens, asked.getLanguage());
        if (!marked.isEmpty()) {
          highlights.add(
              Highlight.newBuilder()
                  .setField(field)
                  .addAllPieces(excerpt(text, tokens, marked))
                  .build());
        }
      }
    }
    return highlights;
  }

  private static List<Token> withStems(List<Token> tokens, String language) {
    return language.isEmpty()
        ? tokens
        : tokens.stream()
            .flatMap(word ->
                word.kind().hasOwnStem()
                    ? Stream.concat(
                        Stream.of(word),
                        word.stems(language).stream().map(stem -> word.as(stem, TermKind.STEM)))
                    : Stream.of(word))
            .toList();
  }

  private record Occurrence(String term, int position) {}

  BitSet matchingChars(List<Token> plain, String language) {
    List<Token> tokens = withStems(plain, language);
    Map<Occurrence, Token> occurrences = new HashMap<>();
    tokens.forEach(token -> occurrences.put(new Occurrence(token.term(), token.position()), token));
    NavigableMap<Integer, Integer> positionsByStart = new TreeMap<>();
    tokens.forEach(token -> positionsByStart.put(token.start(), token.position()));
    BitSet marked = new BitSet();
    for (Token token : tokens) {
      if (loose.stream().anyMatch(word -> word.accepts(token.term()))) {
        marked.set(token.start(), token.end());
      }
      for (Clause clause : clauses) {
        if (clause.getTerms(0).equals(token.term())) {
          marked.set(token.start(), endOfClause(clause, token, occurrences, positionsByStart));
        }
      }
    }
    return marked;
  }

  /** Where the clause that starts with this token ends; at the token's start if it breaks off. */
  private static int endOfClause(
      Clause clause,
      Token first,
      Map<Occurrence, Token> occurrences,
      NavigableMap<Integer, Integer> positionsByStart) {
    int end = first.end();
    Token latest = first;
    for (int i = 1; i < clause.getTermsCount(); i++) {
      int step = clause.getPositions(i) - clause.getPositions(i - 1);
      Token next = occurrences.get(new Occurrence(clause.getTerms(i), latest.position() + step));
      Map.Entry<Integer, Integer> lastPart = positionsByStart.lowerEntry(latest.end());
      if (next == null && latest.kind() != TermKind.PAIR && lastPart != null) {
        // The next word follows the last part of a joined one.
        next = occurrences.get(new Occurrence(clause.getTerms(i), lastPart.getValue() + step));
      }
      if (next == null) {
        return first.start();
      }
      latest = next;
      end = Math.max(end, next.end());
    }
    return end;
  }

  /** The whole of a short text, or of a long one the words around its first match. */
  static List<Piece> excerpt(String text, List<Token> tokens, BitSet marked) {
    int first = marked.nextSetBit(0);
    boolean whole = text.length() <= EXCERPT_CHARS;
    int from =
        whole || first <= CHARS_BEFORE_MATCH
            ? 0
            : tokens.stream()
                .mapToInt(Token::start)
                .filter(at -> at >= first - CHARS_BEFORE_MATCH)
                .min()
                .orElse(first);
    int to =
        text.length() - from <= EXCERPT_CHARS
            ? text.length()
            : tokens.stream()
                .filter(at -> at.start() < from + EXCERPT_CHARS)
                .mapToInt(Token::end)
                .max()
                .orElseThrow();
    List<Piece> pieces = new ArrayList<>();
    if (from > 0) {
      pieces.add(ELLIPSIS);
    }
    pieces.addAll(pieces(text, marked, from, to));
    if (to < text.length()) {
      pieces.add(ELLIPSIS);
    }
    return pieces;
  }

  static List<Piece> pieces(String text, BitSet marked, int from, int to) {
    List<Piece> pieces = new ArrayList<>();
    for (int start = from; start < to; ) {
      boolean match = marked.get(start);
      int change = match ? marked.nextClearBit(start) : marked.nextSetBit(start);
      int end = change < 0 ? to : Math.min(change, to);
      pieces.add(Piece.newBuilder().setText(text.substring(start, end)).setMatch(match).build());
      start = end;
    }
    return pieces;
  }
}
