package io.freshet.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.model.config.Configuration;
import io.freshet.model.json.Json;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

class FilterMeaningTest {
  static final String YAML =
      "{owner: catalog, groups: {catalog: {fields: {at: timestamp, rating: keyword}}}}";
  private static final Configuration PRESENT = Configuration.parse(YAML);

  @Test
  void filterOnARetypedFieldIsRefused() {
    Grant grant = grant("{'catalog.at':{'lte':'now'}}");
    Grant made = grant.withMeaning(FilterMeaning.of(grant.filter(), PRESENT, _ -> false));

    assertThat(made.sight().at(1).scope(PRESENT).hasNumbers()).isTrue();
    assertThatThrownBy(() ->
            made.sight().at(1).scope(Configuration.parse(YAML.replace("timestamp", "keyword"))))
        .hasMessageContaining("needs a new key");
  }

  @Test
  void onlyAKeyFromAfterAFieldCeasedToIgnoreCaseMayFilterByIt() {
    ObjectNode filter = grant("{'not':{'catalog.rating':'adult'}}").filter();

    assertThat(FilterMeaning.of(filter, PRESENT, _ -> false).holds(filter, _ -> true)).isFalse();
    assertThat(FilterMeaning.UNRECORDED.holds(filter, _ -> true)).isFalse();
    assertThat(FilterMeaning.of(filter, PRESENT, _ -> true).holds(filter, _ -> true)).isTrue();
  }

  @Test
  void fieldThatComesBackRevivesNoFilterThatAMissingValuePasses() {
    assertThat(outlastsRemoval("{'catalog.rating':'kids'}")).isTrue();
    assertThat(outlastsRemoval("{'not':{'catalog.rating':'adult'}}")).isFalse();
    assertThat(outlastsRemoval("{'any':[{'catalog.rating':{'exists':false}}]}")).isFalse();
  }

  private static boolean outlastsRemoval(String text) {
    ObjectNode filter = grant(text).filter();
    return FilterMeaning.UNRECORDED
        .leaving(filter, PRESENT)
        .leaving(filter, Configuration.parse(YAML.replace(", rating: keyword", "")))
        .leaving(filter, PRESENT)
        .holds(filter, _ -> false);
  }

  static Grant grant(String filter) {
    return new Grant(
        "site",
        Set.of(Permission.SEARCH),
        Set.of(),
        (ObjectNode) Json.MAPPER.readTree(filter.replace('\'', '"')),
        null,
        null);
  }
}
