package io.freshet.search.index.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import io.freshet.model.config.Language;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A term as the index holds it, and the characters [start, end) of the text that gave it.
 *
 * @param spelling those characters as {@link NormalText} has them
 */
public record Token(String term, TermKind kind, int position, int start, int end, String spelling) {
  private static final CharMatcher LAST_SYMBOLS = CharMatcher.anyOf("+#");

  public static List<Token> allOf(String text) {
    List<Token> tokens = new ArrayList<>();
    new WordSplitter()
        .split(
            ByteBuffer.wrap(text.getBytes(UTF_8)),
            (term, from, to, spelledTo, kind, start, end) -> {
              int position = (tokens.isEmpty() ? -1 : tokens.getLast().position) + kind.step();
              String word = new String(term, from, to - from, UTF_8);
              String spelling = new String(term, to, spelledTo - to, UTF_8);
              tokens.add(new Token(word, kind, position, start, end, spelling));
            });
    return tokens;
  }

  /** Any text without what does not tell words apart, such as case and accents. */
  public static String folded(String text) {
    return Folding.fold(text);
  }

  public List<String> stems(String language) {
    return Stemmer.of(Language.valueOf(language)).stems(spelling);
  }

  /** A term without the mark of a stem or of an accented word. */
  public static String readable(String term) {
    Stemmer stemmer = Stemmer.behind(term);
    return stemmer != null
        ? stemmer.unmarked(term)
        : CharMatcher.is(Folding.ACCENTED_MARK).trimLeadingFrom(term);
  }

  /** Another term for the same characters. */
  public Token as(String otherTerm, TermKind otherKind) {
    return new Token(otherTerm, otherKind, position, start, end, spelling);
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
        marked,
        TermKind.MARKED,
        position,
        Math.min(start, part.start),
        Math.max(end, part.end),
        marked);
  }

  public Token at(int otherPosition) {
    return new Token(term, kind, otherPosition, start, end, spelling);
  }

  public boolean overlaps(Token other) {
    return start < other.end && other.start < end;
  }

  public boolean covers(Token other) {
    return start <= other.start && other.end <= end;
  }
}
