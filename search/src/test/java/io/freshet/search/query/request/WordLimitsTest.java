package io.freshet.search.query.request;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.model.config.Configuration;
import io.freshet.model.config.Language;
import io.freshet.model.json.Json;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WordLimitsTest {
  private static final Configuration EVERY_LANGUAGE =
      Configuration.parse(
          Stream.of(Language.values())
              .map(language ->
                  "title_%1$s: {type: text, analyzer: %1$s}, body_%1$s: {type: text, analyzer: %1$s}"
                      .formatted(language.label()))
              .collect(joining(", ", "{owner: g, groups: {g: {fields: {", "}}}}")));

  @Test
  void languagesCountOnceAndFieldsNotAtAll() {
    assertThat(parse(18).search().getWords().getWantedCount()).isEqualTo(18);
    assertThatThrownBy(() -> parse(19)).hasMessageContaining("at most 640, not 19 times 35");
  }

  private static SearchRequest parse(int words) {
    String q = IntStream.range(0, words).mapToObj(i -> "table" + i).collect(joining(" "));
    return RequestParser.parse(
        Json.MAPPER.createObjectNode().put("q", q).put("prefix", true), EVERY_LANGUAGE);
  }
}
