package io.freshet.search.index.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import io.freshet.model.config.Language;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A term as the index holds it, and the characters [start, end) of the text that gave it. */
public record Token(String term, TermKind kind, int position, int start, int end) {
  private static final CharMatcher LAST_SYMBOLS = CharMatcher.anyOf("+#");

  public static List<Token> allOf(String text) {
    List<Token> tokens = new ArrayList<>();
    new WordSplitter()
        .split(
            ByteBuffer.wrap(text.getBytes(UTF_8)),
            (term, from, to, kind, start, end) -> {
              int position = (tokens.isEmpty() ? -1 : tokens.getLast().position) + kind.step();
              tokens.add(
                  new Token(new String(term, from, to - from, UTF_8), kind, position, start, end));
            });
    return tokens;
  }

  /** The stem of this word of the text. */
  public Token stemmed(String text, String language) {
    Stemmer stemmer = Stemmer.of(Language.valueOf(language));
    return new Token(stemmer.stem(text, start, end), TermKind.STEM, position, start, end);
  }

  /** Whether it is a word such as {@code C++} or {@code .NET}. */
  public boolean hasSymbol() {
    return RunAnalyzer.hasSymbol(term);
  }

  /** With the symbol that its first or last part has outside it. */
  public Token withSymbolOf(Token part) {
    String marked =
        part.start < start
            ? part.term.charAt(0) + term
            : term + part.term.substring(LAST_SYMBOLS.trimTrailingFrom(part.term).length());
    return new Token(
        marked, TermKind.MARKED, position, Math.min(start, part.start), Math.max(end, part.end));
  }

  public Token at(int otherPosition) {
    return new Token(term, kind, otherPosition, start, end);
  }

  public boolean covers(Token other) {
    return start <= other.start && other.end <= end;
  }
}
