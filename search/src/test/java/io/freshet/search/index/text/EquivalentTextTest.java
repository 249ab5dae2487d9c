package io.freshet.search.index.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.UnicodeSet;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Language;
import io.freshet.model.json.Json;
import io.freshet.search.query.request.RequestParser;
import io.freshet.search.query.wire.Words;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.NullSource;
import tools.jackson.databind.JsonNode;

/** Text that Unicode counts as equivalent or compatible matches alike, in every analyzer. */
@ParameterizedClass
@EnumSource(Language.class)
@NullSource
class EquivalentTextTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int TEXTS = 100 * Integer.getInteger("effort", 1);
  private static final List<Normalizer2> FORMS =
      List.of(
          Normalizer2.getNFCInstance(),
          Normalizer2.getNFDInstance(),
          Normalizer2.getNFKCInstance(),
          Normalizer2.getNFKDInstance());
  private static final UnicodeSet DECOMPOSABLE = new UnicodeSet("[[:NFKD_QC=No:]-[가-힣]]").freeze();

  /** Without signs such as ™, beside which a stored word is also found alone. */
  private static final UnicodeSet NO_SIGNS =
      new UnicodeSet(DECOMPOSABLE).removeAll(new UnicodeSet("[[:So:][:No:][:Sc:]]")).freeze();

  private static final String[] PIECES =
      ("botões|nových|házból|sociétés|Häuser|KİTAPLARI|красивый|ёж|δρόμων|việt|ﬁles|ｒｕｎｓ|s|한국어|ガラス|ﾊﾞ"
              + "|東京|น้ำ|ทำงาน|लड़कों|أحمد|1|２|000|,|，|.|．|-|－|'|＇|＃|＋＋|\"|＂| | | |\u00A0|\u3000|\u0301|\u0323")
          .split("\\|", -1);

  private final @Nullable Language language;
  private final Random random;

  EquivalentTextTest(@Nullable Language language) {
    this.language = language;
    random = new Random(SEED + String.valueOf(language).hashCode());
  }

  @Test
  void itMakesTheSameSearch() {
    Configuration configuration =
        Configuration.parse(
            "{owner: g, groups: {g: {fields: {f: {type: text, analyzer: %s}}}}}"
                .formatted(language == null ? "standard" : language.label()));
    for (String text : texts(DECOMPOSABLE)) {
      Words expected = searchFor(text, configuration);
      for (Normalizer2 form : FORMS) {
        assertThat(searchFor(form.normalize(text), configuration)).as(text).isEqualTo(expected);
      }
    }
  }

  @Test
  void itIsStoredAsTheSameTerms() {
    for (String text : texts(NO_SIGNS)) {
      for (Normalizer2 form : FORMS) {
        assertThat(stored(form.normalize(text))).as(text).isEqualTo(stored(text));
      }
    }
  }

  @Test
  void signsAreStoredWithEveryTermOfTheLettersThatTheyStandFor() {
    for (String text : texts(DECOMPOSABLE)) {
      for (Normalizer2 form : FORMS) {
        assertThat(stored(form.normalize(text))).as(text).isSubsetOf(stored(text));
      }
    }
  }

  private static Words searchFor(String text, Configuration configuration) {
    JsonNode request =
        Json.MAPPER
            .createObjectNode()
            .put("q", text)
            .put("without", text)
            .put("prefix", true)
            .put("typos", true);
    return RequestParser.parse(request, configuration).search().getWords();
  }

  private List<String> stored(String text) {
    List<String> terms = new ArrayList<>();
    int[] position = {0};
    new WordAnalysis(new WordSplitter(), language == null ? null : Stemmer.of(language))
        .analyze(
            ByteBuffer.wrap(text.getBytes(UTF_8)),
            (term, from, to, step) -> {
              position[0] += step;
              terms.add(new String(term, from, to - from, UTF_8) + "@" + position[0]);
            });
    return terms;
  }

  private List<String> texts(UnicodeSet characters) {
    return Stream.generate(() ->
            Stream.generate(() ->
                    random.nextInt(4) == 0
                        ? Character.toString(characters.charAt(random.nextInt(characters.size())))
                        : PIECES[random.nextInt(PIECES.length)])
                .limit(random.nextInt(1, 9))
                .collect(joining()))
        .limit(TEXTS)
        .toList();
  }
}
