package io.freshet.staging.rules;

import static io.freshet.staging.Fixtures.A;
import static io.freshet.staging.Fixtures.put;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Transition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A served version outlasts its cell: it never goes back, nor comes again with other content. */
class ServedVersionsTest {
  private static final String CATALOG_ONLY =
      """
      owner: catalog
      groups:
        catalog: {fields: {title: text, note: text}}
      """;
  private static final String WITH_TOKENS =
      CATALOG_ONLY
          + """
            tokens:
              derive: {from: [catalog.title], url: "http://127.0.0.1:9/tokens", model: 2}
              fields: {tokens: keyword}
          """;
  private static final int CATALOG = 0;

  private final Item item = new Item();

  @BeforeEach
  void configure() {
    item.configuration = Configuration.parse(WITH_TOKENS);
  }

  @Test
  void newItemIsServedAboveAWrongImportOfItsVersion() {
    item.live(put(CATALOG, 12, "old"));
    item.bulk(put(CATALOG, 15, "old"));
    item.live(new Change.Delete(A, CATALOG, Version.of(14)));
    item.bulk(new Change.Correct(A, CATALOG, Version.of(13), Fields.of("old"), 3, null));
    item.live(new Change.Create(A, CATALOG, Version.of(15), Fields.of("new")));

    assertThat(item.cell(CATALOG).version()).isEqualTo(Version.of(15, 1));
  }

  @Test
  void creationThatWasOnlyPendingKeepsItsVersion() {
    item.live(put(CATALOG, 12, "old"));
    item.live(new Change.Announce(A, CATALOG, Version.of(15)));
    item.live(new Change.Delete(A, CATALOG, Version.of(14)));
    item.live(new Change.Create(A, CATALOG, Version.of(15), Fields.of("new")));

    assertThat(item.cell(CATALOG).version()).isEqualTo(Version.of(15));
  }

  @Test
  void derivedGroupThatReturnsGoesOnFromItsVersion() {
    item.bulk(put(CATALOG, 9, "title", "imported"));
    assertThat(owedAfterRemovalAndRollback()).isEqualTo(Version.of(9, 2));

    item.live(put(CATALOG, 9, "title", "streamed"));
    assertThat(item.cell(CATALOG).version()).isEqualTo(Version.of(9, 1));
    assertThat(owedAfterRemovalAndRollback()).isEqualTo(Version.of(9, 2, 0, 2));

    item.live(put(CATALOG, 10, "title", "edited"));
    assertThat(owedAfterRemovalAndRollback()).isEqualTo(Version.of(10, 2));
  }

  private Version owedAfterRemovalAndRollback() {
    item.configuration = finished(item.configuration.next(CATALOG_ONLY).next());
    item.configuration = finished(item.configuration.rollback().next());
    int tokens = item.configuration.groups().getLast().id();
    item.bulk(new Change.Rederive(A, tokens));
    return requireNonNull(item.cell(tokens).owed());
  }

  private static Configuration finished(Configuration begun) {
    return begun.building() == null ? begun : Transition.retire(Transition.switchOver(begun));
  }
}
