package io.freshet.search.index.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.CharStreams;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.icu.ICUFoldingFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;

/**
 * Turns text into terms, for indexing and for queries alike.
 *
 * <p>Words are found by Unicode's rules, with dictionaries for Thai, Lao, Khmer and Burmese. Letter
 * case, accents and width are folded away. A run of Chinese, Japanese or Korean gives each
 * character, and at the same position the pair that starts with it. A query that requires all of
 * those terms finds the run inside any longer one.
 */
public final class TextAnalyzer extends Analyzer {
  public static final Analyzer INSTANCE = new TextAnalyzer();

  private TextAnalyzer() {}

  @Override
  protected TokenStreamComponents createComponents(String fieldName) {
    return new TokenStreamComponents(new Words());
  }

  @Override
  protected TokenStream normalize(String fieldName, TokenStream in) {
    return new ICUFoldingFilter(in);
  }

  private static final class Words extends Tokenizer {
    private record Word(String term, int step, int start, int end) {}

    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private final PositionIncrementAttribute step = addAttribute(PositionIncrementAttribute.class);
    private final OffsetAttribute place = addAttribute(OffsetAttribute.class);
    private final WordSplitter splitter = new WordSplitter();
    private final ArrayDeque<Word> words = new ArrayDeque<>();
    private int length;

    @Override
    public void reset() throws IOException {
      super.reset();
      String text = CharStreams.toString(input);
      length = text.length();
      words.clear();
      splitter.split(
          ByteBuffer.wrap(text.getBytes(UTF_8)),
          (bytes, from, to, positions, start, end) ->
              words.add(
                  new Word(new String(bytes, from, to - from, UTF_8), positions, start, end)));
    }

    @Override
    public boolean incrementToken() {
      clearAttributes();
      Word word = words.poll();
      if (word == null) {
        return false;
      }
      term.append(word.term());
      step.setPositionIncrement(word.step());
      place.setOffset(correctOffset(word.start()), correctOffset(word.end()));
      return true;
    }

    @Override
    public void end() throws IOException {
      super.end();
      place.setOffset(correctOffset(length), correctOffset(length));
    }
  }
}
