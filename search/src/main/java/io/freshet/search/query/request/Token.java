package io.freshet.search.query.request;

import io.freshet.model.config.Language;
import io.freshet.search.index.text.Stemmer;
import io.freshet.search.index.text.TextAnalyzer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;

/** A term as the index holds it, and the characters [start, end) of the text that gave it. */
public record Token(String term, int position, int start, int end) {
  public static List<Token> allOf(String text) {
    List<Token> tokens = new ArrayList<>();
    try (TokenStream stream = TextAnalyzer.INSTANCE.tokenStream("", text)) {
      CharTermAttribute term = stream.addAttribute(CharTermAttribute.class);
      OffsetAttribute offsets = stream.addAttribute(OffsetAttribute.class);
      PositionIncrementAttribute step = stream.addAttribute(PositionIncrementAttribute.class);
      stream.reset();
      for (int position = -1; stream.incrementToken(); ) {
        position += step.getPositionIncrement();
        tokens.add(
            new Token(term.toString(), position, offsets.startOffset(), offsets.endOffset()));
      }
      stream.end();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return tokens;
  }

  /** The stem of this word of the text. */
  public Token stemmed(String text, String language) {
    Stemmer stemmer = Stemmer.of(Language.valueOf(language));
    return new Token(stemmer.stem(text.substring(start, end)), position, start, end);
  }

  /** Leaves out the single characters of unspaced scripts wherever a pair implies them. */
  static List<Token> longestOf(String text) {
    List<Token> tokens = allOf(text);
    List<Token> longest = new ArrayList<>();
    for (int i = 0; i < tokens.size(); i++) {
      Token token = tokens.get(i);
      boolean inPrevious = i > 0 && token.liesWithin(tokens.get(i - 1));
      boolean inNext = i + 1 < tokens.size() && token.liesWithin(tokens.get(i + 1));
      if (!inPrevious && !inNext) {
        longest.add(token);
      }
    }
    return longest;
  }

  private boolean liesWithin(Token other) {
    return start >= other.start && end <= other.end && end - start < other.end - other.start;
  }
}
