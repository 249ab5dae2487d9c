package io.freshet.staging.rules;

import static io.freshet.staging.Fixtures.A;
import static io.freshet.staging.Fixtures.CATALOG;
import static io.freshet.staging.Fixtures.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Change.Place;
import io.freshet.model.Fields;
import io.freshet.model.LogEvent;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** MySQL gives a snapshot's time in whole seconds, and MariaDB a change's too. */
class RoundedSnapshotTest {
  private static final int STATS = 1;

  @ParameterizedTest
  @CsvSource({
    "5200, 5000, 10, false",
    "5200, 5000, 40, true",
    "5000, 5200, 10, false",
    "5000, 6200, 10, true"
  })
  void rowFromTheSecondOfItsItemsDeleteGoesByItsPosition(
      long deletedAt, long readAt, long position, boolean isTheNewItems) {
    for (int turn = 0; turn <= 2; turn++) {
      assertThat(keepsRow(deletedAt, readAt, position, turn))
          .as("after %d of the owner's events", turn)
          .isEqualTo(isTheNewItems);
    }
  }

  private static boolean keepsRow(long deletedAt, long readAt, long position, int turn) {
    Item item = new Item();
    item.configuration =
        Configuration.parse(
            "{owner: catalog, groups: {catalog: {fields: {a: text}}, stats: {fields: {b: text}}}}");
    Change delete = new Change.Delete(A, CATALOG, Version.of(2));
    Change create = new Change.Create(A, CATALOG, Version.of(3), Fields.EMPTY);
    List<Change> events = new ArrayList<>();
    events.add(Item.event(delete, new Place(1, 1, deletedAt, 20)));
    events.add(Item.event(create, new Place(1, 2, deletedAt, 30)));

    LogEvent row =
        new LogEvent(LogEvent.Kind.INITIAL_ROW, LogEvent.Numbering.POSITION, position, 0, false, 0);
    events.add(turn, new Change.Placed(put(STATS, position), new Place(2, 1, readAt, 0), row));
    events.forEach(event -> item.decide(event, false));

    return item.row.cell(STATS).hasRow();
  }
}
