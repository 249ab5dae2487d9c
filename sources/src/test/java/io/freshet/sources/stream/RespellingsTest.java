package io.freshet.sources.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Fields;
import io.freshet.model.TextLists;
import io.freshet.model.config.Configuration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RespellingsTest {
  @Test
  void rowInAnotherSpellingIsADuplicate() {
    assertThat(explains("text", "{\"a\":\"b\"}", "{\"a\": \"b\"}")).isTrue();
    assertThat(explains("json", "\"[1, 2]\"", "[1,2]")).isTrue();
    assertThat(explains("json", "[1E-8]", "[0.00000001]")).isTrue();
    assertThat(explains("text", "a, b", TextLists.join(List.of("a", "b")))).isTrue();
    assertThat(explains("keyword", "us  ", "us")).isTrue();
    assertThat(explains("keyword", List.of("us  "), List.of("us"))).isTrue();
    assertThat(explains("keyword", "a,b", List.of("a", "b"))).isTrue();
    assertThat(explains("keyword", "[\"a\"]", List.of("a"))).isTrue();
  }

  @Test
  void otherContentIsNot() {
    assertThat(explains("text", "{\"a\":\"b c\"}", "{\"a\":\"bc\"}")).isFalse();
    assertThat(explains("text", "a b", "a  b")).isFalse();
    assertThat(explains("keyword", "[\"a\"]", List.of("b"))).isFalse();
  }

  @Test
  void takedownIsNoDuplicateOfASpellingThatHidNothing() {
    assertThat(explains("keyword", "down  ", "down")).isFalse();
    assertThat(explains("keyword", "[\"down\"]", List.of("down"))).isFalse();
  }

  private static boolean explains(String type, Object stored, Object sent) {
    String yaml =
        "{owner: g, groups: {g: {fields: {f: %s}%s}}}"
            .formatted(type, type.equals("keyword") ? ", hide_when: {f: [down]}" : "");
    return Respellings.explain(
        Configuration.parse(yaml).group("g"), Fields.of(stored), Fields.of(sent));
  }
}
