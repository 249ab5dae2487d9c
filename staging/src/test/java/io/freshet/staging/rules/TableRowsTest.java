package io.freshet.staging.rules;

import static io.freshet.staging.Fixtures.A;
import static io.freshet.staging.Fixtures.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableRowsTest {
  private static final int RATING = 1;
  private static final int VERDICT = 2;
  private static final Version SNAPSHOT = Version.of(1, 1 << 24, 0);

  private final Item item = new Item();
  private long version;

  @BeforeEach
  void fillOtherGroupsFromTables() {
    item.configuration =
        Configuration.parse(
            """
            owner: catalog
            groups:
              catalog: {fields: {title: text}}
              rating: {fields: {stars: long}}
              verdict: {fields: {state: keyword}, hide_when: {state: [down]}}
            sources:
              db:
                type: postgres
                url: postgresql://127.0.0.1:9/db
                tables: [{table: ratings, group: rating}, {table: verdicts, group: verdict}]
            """);
    item.live(put(0, ++version, "old"));
  }

  private void useIdAgain() {
    item.live(new Change.Delete(A, 0, Version.of(++version)));
    item.live(new Change.Create(A, 0, Version.of(++version), Fields.of("new")));
  }

  @Test
  void eachNextItemOwesTheRowBelowItsNextChange() {
    item.live(new Change.Announce(A, RATING, SNAPSHOT));
    for (int items = 0; items < 2; items++) {
      useIdAgain();
      Version debt = item.cell(RATING).owed();
      assertThat(debt).isNotNull().isLessThan(Version.of(1, 1 << 24, 1));
      assertThat(item.live(new Change.Put(A, RATING, debt, Fields.of(3L))))
          .isEqualTo(Outcome.APPLIED);
    }
    assertThat(item.cell(VERDICT).latest()).as("it never had a row").isNull();
  }

  @ParameterizedTest
  @CsvSource({"ok, true", "down, false"})
  void keptValueIsReadAgainUnlessItIsATakedown(String state, boolean isOwed) {
    item.live(new Change.Put(A, VERDICT, SNAPSHOT, Fields.of(state)));
    useIdAgain();

    assertThat(item.cell(VERDICT).owed() != null).isEqualTo(isOwed);
  }
}
