package io.freshet.search.index.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.junit.jupiter.api.Test;

class TextAnalyzerTest {
  private record Token(String term, int step, int start, int end) {}

  @Test
  void caseAccentsAndWidthAreFoldedAway() throws IOException {
    assertThat(terms("Crème BRÛLÉE, Straße\tΣΟΦΌΣ\nＡＢＣ１"))
        .containsExactly("creme", "brulee", "strasse", "σοφοσ", "abc1");
  }

  @Test
  void unspacedScriptsAreSplit() throws IOException {
    assertThat(terms("東京都")).containsExactly("東", "東京", "京", "京都", "都");
    assertThat(terms("ภาษาไทย")).containsExactly("ภาษา", "ไทย");
  }

  @Test
  void anOverlongWordIsLeftOut() throws IOException {
    String longest = "x".repeat(WordSplitter.MAX_WORD_CHARS);
    assertThat(terms(longest + " " + longest + "x end")).containsExactly(longest, "end");
  }

  @Test
  void theShortcutsGiveWhatIcuGives() throws IOException {
    int[] alphabet = "aaZZ09@[`{/:\u0010\u0019.,'-_éß東京カナไทยд😀\u0301".codePoints().toArray();
    Random random = new Random(1);
    for (int i = 0; i < 20_000; i++) {
      int letters = 1 + random.nextInt(alphabet.length);
      int[] run = random.ints(1 + random.nextInt(6), 0, letters).map(at -> alphabet[at]).toArray();
      String text = new String(run, 0, run.length);
      assertThat(tokens(TextAnalyzer.INSTANCE, text)).isEqualTo(tokens(WordSplitter.ICU, text));
    }
    String sentence = "  Two words,\r\n東京 and  Ünïcode. ";
    assertThat(tokens(TextAnalyzer.INSTANCE, sentence))
        .isEqualTo(tokens(WordSplitter.ICU, sentence));
  }

  private static List<String> terms(String text) throws IOException {
    return tokens(TextAnalyzer.INSTANCE, text).stream().map(Token::term).toList();
  }

  private static List<Token> tokens(Analyzer analyzer, String text) throws IOException {
    List<Token> tokens = new ArrayList<>();
    try (TokenStream stream = analyzer.tokenStream("", text)) {
      OffsetAttribute place = stream.getAttribute(OffsetAttribute.class);
      stream.reset();
      while (stream.incrementToken()) {
        tokens.add(
            new Token(
                stream.getAttribute(CharTermAttribute.class).toString(),
                stream.getAttribute(PositionIncrementAttribute.class).getPositionIncrement(),
                place.startOffset(),
                place.endOffset()));
      }
      stream.end();
    }
    return tokens;
  }
}
