package io.freshet.search.query.execute.fetch;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.freshet.model.Fields;
import io.freshet.model.Row;
import io.freshet.model.TextLists;
import io.freshet.search.index.text.Token;
import io.freshet.search.query.execute.filters.RecordFilter;
import io.freshet.search.query.wire.FieldId;
import io.freshet.search.query.wire.Highlight;
import io.freshet.search.query.wire.Marking;
import io.freshet.search.query.wire.Piece;
import io.freshet.search.query.wire.Words;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Marks what a query looked for in each of some fields, also in lists and keywords. */
final class Marker {
  private static final int MOST_CHARS_READ = 100_000;

  private record Field(Marking asked, Highlighter words, List<Predicate<String>> keywords) {}

  private final List<Field> fields = new ArrayList<>();

  Marker(List<Marking> markings) {
    for (Marking asked : markings) {
      fields.add(
          new Field(
              asked,
              new Highlighter(Words.newBuilder().addAllWanted(asked.getClausesList()).build()),
              asked.getKeywordsList().stream().map(RecordFilter::keywordTest).toList()));
    }
  }

  /** One entry for each fragment. */
  List<Highlight> mark(Row row) {
    List<Highlight> highlights = new ArrayList<>();
    for (Field field : fields) {
      FieldId id = field.asked.getField().getField();
      Fields group = row.cell(id.getGroup()).fields();
      Object value = group == null ? null : group.get(id.getField());
      elements(field, value)
          .flatMap(text -> fragments(field, text).stream())
          .limit(field.asked.hasFragments() ? field.asked.getFragments() : 1)
          .forEach(pieces ->
              highlights.add(Highlight.newBuilder().setField(id).addAllPieces(pieces).build()));
    }
    return highlights;
  }

  /** A text holds the elements of a list, or the values of children, with a break after each. */
  private static Stream<String> elements(Field field, @Nullable Object value) {
    if (value instanceof String text && field.keywords.isEmpty()) {
      return Splitter.on(TextLists.BREAK).splitToStream(text);
    }
    return (value instanceof List<?> list ? list.stream() : Stream.ofNullable(value))
        .map(String.class::cast);
  }

  private static List<List<Piece>> fragments(Field field, String text) {
    if (field.keywords.stream().anyMatch(test -> test.test(text))) {
      return List.of(List.of(Piece.newBuilder().setText(text).setMatch(true).build()));
    }
    if (field.asked.getClausesCount() == 0) {
      return List.of();
    }
    List<Token> tokens = Token.allOf(text.substring(0, Math.min(text.length(), MOST_CHARS_READ)));
    BitSet marked = field.words.matchingChars(tokens, field.asked.getField().getLanguage());
    if (marked.isEmpty()) {
      return List.of();
    }
    if (!field.asked.hasFragments()) {
      return List.of(Highlighter.excerpt(text, tokens, marked));
    }
    int chars = field.asked.getFragmentChars();
    if (chars == 0 || text.length() <= chars) {
      return List.of(Highlighter.pieces(text, marked, 0, text.length()));
    }
    return around(text, tokens, marked, field.asked);
  }

  /** Each fragment starts and ends with a word, and starts a little before a match. */
  private static List<List<Piece>> around(
      String text, List<Token> tokens, BitSet marked, Marking asked) {
    NavigableSet<Integer> starts = new TreeSet<>(Lists.transform(tokens, Token::start));
    NavigableSet<Integer> ends = new TreeSet<>(Lists.transform(tokens, Token::end));
    int chars = asked.getFragmentChars();
    List<List<Piece>> fragments = new ArrayList<>();
    for (int match = marked.nextSetBit(0), to = 0;
        match >= 0 && fragments.size() < asked.getFragments();
        match = marked.nextSetBit(to)) {
      int from =
          Math.min(
              match, requireNonNullElse(starts.ceiling(Math.max(to, match - chars / 4)), match));
      to = Math.max(marked.nextClearBit(match), requireNonNullElse(ends.floor(from + chars), 0));
      fragments.add(Highlighter.pieces(text, marked, from, to));
    }
    return fragments;
  }
}
