package io.freshet.model.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class SynonymsTest {
  private static final String BASE = "owner: g\ngroups: {g: {fields: {title: text}}}\nsynonyms: ";

  @Test
  void theyChangeWithoutASecondIndex() {
    Configuration before = Configuration.parse(BASE + "[]");
    Plan plan = before.next(BASE + "[[nyc, new york]]");
    assertThat(plan.steps()).hasSize(1).noneMatch(Plan.Step::needsRebuild);
    Configuration after = Configuration.decode(plan.next().encode());
    assertThat(after.index()).isEqualTo(before.index());
    assertThat(after.synonyms().sets()).containsExactly(List.of("nyc", "new york"));
  }

  @Test
  void aFlatListIsRefusedWithAnExample() {
    assertThatThrownBy(() -> Configuration.parse(BASE + "[tv, television]"))
        .hasMessageContaining("as in [[tv, television]");
  }
}
