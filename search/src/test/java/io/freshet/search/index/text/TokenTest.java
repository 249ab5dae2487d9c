package io.freshet.search.index.text;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenTest {
  private static final Pattern MARK = Pattern.compile("\\p{M}");

  @Test
  void caseAccentsAndWidthAreFoldedAway() {
    assertThat(terms("Crème BRÛLÉE, Straße\tΣΟΦΌΣ\nＡＢＣ１ ёж ﾊﾞ १२"))
        .containsExactly("creme", "brulee", "strasse", "σοφοσ", "abc1", "еж", "バ", "12");
  }

  @Test
  void unspacedScriptsAreSplit() {
    assertThat(terms("東京都")).containsExactly("東", "東京", "京", "京都", "都");
    assertThat(terms("ภาษาไทย")).containsExactly("ภาษา", "ไทย");
  }

  @Test
  void punctuationPartsWordsButNotNumbers() {
    assertThat(terms("q3_plan.pdf"))
        .containsExactly("q3", "q3planpdf", "q3plan", "plan", "planpdf", "pdf", ".pdf");
    assertThat(terms("3.14 1,000 7-11 wait...what a+b"))
        .containsExactly("3.14", "1,000", "1000", "7", "11", "wait", "what", "a", "b");
  }

  @Test
  void anOverlongWordIsLeftOut() {
    String longest = "x".repeat(RunAnalyzer.MAX_WORD_CHARS);
    assertThat(terms(longest + " " + longest + "x end")).containsExactly(longest, "end");
    assertThat(terms(longest + "++ " + longest + "-y")).containsExactly(longest, longest, "y");
  }

  @Test
  void theShortcutsGiveWhatTheFullAnalysisGives() {
    int[] alphabet =
        "aaZZ09@[`{/:\u0010\u0019.,'-_+#éß東京カナーไทยд😀🏽\u0301\u200d".codePoints().toArray();
    Random random = new Random(1);
    for (int i = 0; i < 20_000; i++) {
      int letters = 1 + random.nextInt(alphabet.length);
      int[] run = random.ints(1 + random.nextInt(6), 0, letters).map(at -> alphabet[at]).toArray();
      assertSameAsFullAnalysis(new String(run, 0, run.length), /* exactPlaces= */ true);
    }
  }

  @Test
  void partsOfARunHaveTheTermsOfTheWhole() {
    List<List<String>> kinds =
        Stream.of(
                "a Z x s ab",
                "東 京 文件 の です カ ナ ファイル ー 한 글",
                ". , ; : ! ? ( ) [ ] \" “ ” 。 、 ， ； ： ！ ？ （ ） 「 」 『 』 《 》 【 】",
                "0 9 000 1234567- 1,000",
                "' ’ - _ + ++ # @ $ / & … ・ 々 ｶ ﾞ Ａ １ ™ é ß д א ไทย 😀 🏽 \u0301 \u3099 \u200d \ufe00 \u3000")
            .map(Splitter.on(' ')::splitToList)
            .toList();
    Random random = new Random(2);
    for (int i = 0; i < 30_000; i++) {
      StringBuilder run = new StringBuilder();
      int used = 3 + random.nextInt(3);
      for (int left = 1 + random.nextInt(8); left > 0; left--) {
        List<String> kind = kinds.get(random.nextInt(used));
        run.append(kind.get(random.nextInt(kind.size())));
      }
      assertSameAsFullAnalysis(run.toString(), /* exactPlaces= */ false);
    }
  }

  @Test
  void everyCharacterThatSkipsTheAnalysisIsLeftAloneByIt() {
    for (char next = '\u3001'; next < Character.MIN_SURROGATE; next++) {
      assertSameAsFullAnalysis(next + "。東" + next + next + "a", /* exactPlaces= */ false);
    }
  }

  /** The full analysis of a word and a comma asks ICU, and that of the word alone does not. */
  @Test
  void lettersOfOneAlphabetAreOneWordForIcuToo() {
    for (char next = 'À'; next <= 'ỿ'; next++) {
      for (char first : "aдα".toCharArray()) {
        assertSameAsFullAnalysis("" + first + next + next + first + ",", /* exactPlaces= */ false);
      }
    }
  }

  private static void assertSameAsFullAnalysis(String run, boolean exactPlaces) {
    List<RunAnalyzer.Term> terms =
        Token.allOf(" é\r\n" + run).stream()
            .filter(at -> at.position() > 0)
            .map(at ->
                new RunAnalyzer.Term(
                    at.term(), at.kind(), at.start() - 4, at.end() - 4, at.spelling()))
            .toList();
    // Whether a term covers a stray mark depends on whether any of its run had to be normalized.
    boolean hasMarks = MARK.matcher(run).find();
    Function<RunAnalyzer.Term, Object> compared =
        hasMarks && !exactPlaces
            ? term -> List.of(term.text(), term.kind(), term.spelling())
            : term -> term;
    assertThat(terms.stream().map(compared).toList())
        .as(run)
        .isEqualTo(RunAnalyzer.termsOf(run).stream().map(compared).toList());
  }

  /** Sorting a megabyte of marks takes minutes. The limit is on this thread's own work. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "\u0301\u0316",
        "\u0301\u034F\u0316\u200D",
        "\u20D0\u20D2",
        "\u0301\uFF9E",
        "\u0F73\u0F71"
      })
  void stackedMarksTakeTimeInProportionToTheText(String marks) {
    String text = "a" + marks.repeat(500_000 / marks.length()) + " end";
    long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    List<Token> tokens = Token.allOf(text);
    tokens.forEach(token -> token.stems("ENGLISH"));
    assertThat(
            Duration.ofNanos(
                ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before))
        .isLessThan(Duration.ofSeconds(15));
    assertThat(tokens.getLast().start()).isEqualTo(text.length() - 3);
  }

  private static List<String> terms(String text) {
    return Token.allOf(text).stream()
        .filter(at -> at.kind() != TermKind.ACCENTED)
        .map(Token::term)
        .toList();
  }
}
