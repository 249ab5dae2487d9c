package io.freshet.search.index.text;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.config.Language;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class StemmerTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ENGLISH    | Running     | runs     | rung
          ENGLISH    | baker’s     | bakers   | bakery
          FRENCH     | l'école     | ecoles   | écho
          FRENCH     | chevaux     | cheval   | cheveu
          GERMAN     | Häuser      | Haus     | Hase
          SPANISH    | canciones   | canción  | cancha
          PORTUGUESE | canções     | canção   | canal
          ITALIAN    | dell'amicizia | amicizie | amore
          DUTCH      | boeken      | boek     | boer
          RUSSIAN    | красивой    | красивый | красный
          TURKISH    | KİTAPLARI   | kitap    | kira
          ARABIC     | الكتاب      | كتاب     | كلب
          HINDI      | लडकों       | लडका     | किताब
          """)
  void formsOfAWordShareAStem(Language language, String form, String other, String unrelated) {
    Stemmer stemmer = Stemmer.of(language);
    assertThat(stemmer.stem(form))
        .isEqualTo(stemmer.stem(other))
        .isNotEqualTo(stemmer.stem(unrelated));
  }

  @ParameterizedTest
  @EnumSource
  void wordsOfOtherScriptsAndStopWordsKeepStemsOfTheirOwn(Language language) {
    assertThat(
            Stream.of("東京", "京都", "ขนม", "😀", "🍞", "42", "43", "the", "und")
                .map(Stemmer.of(language)::stem))
        .doesNotHaveDuplicates();
  }
}
