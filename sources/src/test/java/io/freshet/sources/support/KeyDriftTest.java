package io.freshet.sources.support;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.model.Fields;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Setting;
import io.freshet.model.json.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyDriftTest {
  private static final Configuration CONFIGURATION =
      Configuration.parse(
          """
          owner: catalog
          serve: {from: catalog.publish_at}
          groups:
            catalog: {fields: {views: long, title: text, creator_id: keyword, publish_at: timestamp}}
            creator: {link: catalog.creator_id, fields: {banned: boolean}, hide_when: {banned: [true]}}
            spam: {derive: {from: [catalog.title]}, fields: {is: boolean}, hide_when: {is: [true]}}
          """);
  private static final String EVENT =
      """
      {"id": 1, "fields": {"views": 3, "title": "rye", "creator_id": "ada", "publish_at": "2999-01-01T00:00:00Z"}}
      """;

  @ParameterizedTest
  @ValueSource(strings = {"publish_at", "creator_id", "title"})
  void renamedBoundLinkOrInputIsRefused(String field) {
    assertThatThrownBy(() -> read(EVENT.replace(field, "renamed")))
        .hasMessageContainingAll("catalog." + field + " is missing", "fields.renamed");
  }

  @Test
  void renamedFieldThatHidesNothingIsEmpty() {
    assertThat(read(EVENT.replace("views", "renamed")).get(0)).isNull();
  }

  private Fields read(String event) {
    GroupSpec group = CONFIGURATION.group("catalog");
    return JsonMapping.read(
            Setting.root("{id: id}"),
            group,
            Statements.read(Setting.root("{id: id}"), CONFIGURATION, group, () -> true))
        .fieldsOf(Json.MAPPER.readTree(event));
  }
}
