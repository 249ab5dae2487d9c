package io.freshet.search.index.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.CharStreams;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;

/** The terms of {@link Token#allOf}, for Lucene. */
public final class TextAnalyzer extends Analyzer {
  public static final Analyzer INSTANCE = new TextAnalyzer();

  private TextAnalyzer() {}

  @Override
  protected TokenStreamComponents createComponents(String fieldName) {
    return new TokenStreamComponents(new Words());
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
          (bytes, from, to, kind, start, end) ->
              words.add(
                  new Word(new String(bytes, from, to - from, UTF_8), kind.step(), start, end)));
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
