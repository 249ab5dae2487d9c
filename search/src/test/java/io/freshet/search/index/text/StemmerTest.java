package io.freshet.search.index.text;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.config.Language;
import java.util.List;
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
    assertThat(stemmer.stems(form).getFirst())
        .isEqualTo(stemmer.stems(other).getFirst())
        .isNotEqualTo(stemmer.stems(unrelated).getFirst());
  }

  @ParameterizedTest
  @EnumSource
  void wordsOfOtherScriptsAndStopWordsKeepStemsOfTheirOwn(Language language) {
    assertThat(
            Stream.of("東京", "京都", "ขนม", "😀", "🍞", "42", "43", "the", "und")
                .map(word -> Stemmer.of(language).stems(word).getFirst()))
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({
    "PORTUGUESE, botão, botões",
    "PORTUGUESE, papel, papéis",
    "PORTUGUESE, pão, pães",
    "CZECH, nový, nových",
    "CZECH, hrad, hradům",
    "CZECH, žena, ženách",
    "HUNGARIAN, ház, házból",
    "HUNGARIAN, kéz, kéztől",
    "HUNGARIAN, könyv, könyvért",
    "FRENCH, société, sociétés",
    "ENGLISH, résumé, résumés",
    "ROMANIAN, casă, casele",
    "ROMANIAN, lucrează, lucrând",
    "TURKISH, kitap, kitapları",
    "TURKISH, göz, gözümüzün",
    "TURKISH, çocuk, çocuğu",
    "LATVIAN, māja, mājām",
    "LITHUANIAN, namas, namų",
    "FINNISH, kylä, kylässä",
    "SPANISH, canción, canciones",
    "GERMAN, Haus, Häuser",
    "GREEK, δρόμος, δρόμων",
    "SERBIAN, kuća, kućama",
    "SWEDISH, båt, båtarna"
  })
  void formsFindEachOtherWithOrWithoutTheirAccents(Language language, String one, String other) {
    Stemmer stemmer = Stemmer.of(language);
    List<String> spellings = List.of(one, other, Folding.fold(one), Folding.fold(other));
    for (String stored : spellings) {
      for (String typed : spellings) {
        assertThat(stemmer.stems(typed))
            .as("%s finds %s", typed, stored)
            .containsAnyElementsOf(stemmer.stems(stored));
      }
    }
  }
}
