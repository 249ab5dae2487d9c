package io.freshet.staging.rules;

import static io.freshet.staging.Fixtures.A;
import static io.freshet.staging.Fixtures.CATALOG;
import static io.freshet.staging.Fixtures.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Change.Place;
import io.freshet.model.Fields;
import io.freshet.model.Life;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An id's next item may come before the stream says that the earlier one was deleted. */
class SnapshotLivesTest {
  private static final int STATS = 1;

  private final Item item = new Item();

  @BeforeEach
  void createItem() {
    item.configuration =
        Configuration.parse(
            "{owner: catalog, groups: {catalog: {fields: {a: text}}, stats: {fields: {b: text}}}}");
    item.live(Item.event(create(1), new Place(1, 0, 101, 10)).in(life(1)));
  }

  private static Change create(long version) {
    return new Change.Create(A, CATALOG, Version.of(version), Fields.EMPTY);
  }

  private static Life life(long start) {
    return new Life(Version.of(start));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void lateDeleteEndsTheOldItemsRowWheneverThatComes(int turn) {
    Change[] owners = {
      Item.event(create(4), new Place(1, 2, 104, 40)),
      Item.event(new Change.Delete(A, CATALOG, Version.of(3)), new Place(1, 1, 103, 30))
    };
    for (int step = 0; step <= owners.length; step++) {
      if (step == turn) {
        item.live(Item.event(put(STATS, 2), new Place(2, 0, 102, 20)));
      }
      if (step < owners.length) {
        item.live(owners[step]);
      }
    }

    assertThat(item.cell(CATALOG).hasRow()).isTrue();
    assertThat(item.cell(STATS).hasRow()).isFalse();
  }

  @Test
  void loneTombstoneDeletesAnItemThatOnlyASnapshotBrought() {
    item.live(Item.event(put(CATALOG, 2), new Place(1, 1, 102, 0)).in(life(2)));
    item.live(new Change.DeleteLatest(A, CATALOG, new Place(1, 5)));

    assertThat(item.row.isDeleted()).isTrue();
  }

  @Test
  void deleteThatNamesNoLifeEndsARowThatWaitsForItsItem() {
    item.live(Item.event(new Change.Delete(A, CATALOG, Version.of(2)), new Place(1, 1, 102, 20)));
    item.live(Item.event(put(STATS, 4), new Place(2, 0, 104, 40)).in(life(2)));
    item.live(Item.event(new Change.Remove(A, STATS, Version.of(5)), new Place(2, 1, 105, 50)));
    item.live(Item.event(create(3), new Place(1, 2, 103, 30)).in(life(2)));

    assertThat(item.cell(CATALOG).hasRow()).isTrue();
    assertThat(item.cell(STATS).hasRow()).isFalse();
  }
}
