package io.freshet.staging.rules;

import static io.freshet.staging.Fixtures.A;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An id is used again, and the topics of its two tables have no order between them. */
class EarlyRowsTest {
  private static final int VIDEO = 0;
  private static final int OFFER = 1;
  private static final Configuration CONFIGURATION =
      Configuration.parse(
          "{owner: video, groups: {video: {fields: {t: text}}, offer: {fields: {p: keyword}}}}");

  private static final Change DELETE = new Change.DeleteLatest(A, VIDEO, place(0, 10));
  private static final Change CREATION = insert(0, 20, VIDEO, 5, "new");

  private static Change.Place place(long stream, long time) {
    return new Change.Place(stream, time, 1, time, time, 7);
  }

  private static Change insert(long stream, long time, int group, long version, String value) {
    return Item.event(
        new Change.Create(A, group, Version.of(version), Fields.of(value)), place(stream, time));
  }

  private static Change offer(long time, long version, String value) {
    return Item.event(
        new Change.Put(A, OFFER, Version.of(version), Fields.of(value)), place(1, time));
  }

  private static Change removal(long time, long version) {
    return Item.event(new Change.Remove(A, OFFER, Version.of(version, 0, 0, 0, 1)), place(1, time));
  }

  private static Item after(List<Change> changes) {
    Item item = new Item();
    item.configuration = CONFIGURATION;
    item.live(insert(0, 1, VIDEO, 1, "old"));
    item.live(insert(1, 2, OFFER, 3, "old"));
    changes.forEach(item::live);
    return item;
  }

  private static Cell offerAfter(Change... changes) {
    return after(List.of(changes)).cell(OFFER);
  }

  @Test
  void rowThatWasMadeAfterTheDeleteIsTheNewItemsInEveryOrder() {
    List<Change> events =
        List.of(
            DELETE,
            insert(2, 20, VIDEO, 5, "new"),
            removal(11, 3),
            insert(1, 21, OFFER, 1, "inserted"),
            offer(22, 2, "edited"));
    for (List<Change> order : Collections2.permutations(events)) {
      if (order.indexOf(events.get(2)) < order.indexOf(events.get(3))
          && order.indexOf(events.get(3)) < order.indexOf(events.get(4))) {
        assertThat(after(order).cell(OFFER).fields())
            .as("%s", order)
            .isEqualTo(Fields.of("edited"));
      }
    }
  }

  @Test
  void rowOfAnotherDatabaseGoesByItsTime() {
    Change put = new Change.Put(A, OFFER, Version.of(4), Fields.of("new"));
    Change early = Item.event(put, new Change.Place(1, 3, 1, 21, 0, 8));
    assertThat(offerAfter(DELETE, early, CREATION).fields()).isEqualTo(Fields.of("new"));
  }

  @Test
  void rowFromBeforeAnyDeleteEndsWithItsItem() {
    assertThat(offerAfter(DELETE, offer(9, 4, "late"), CREATION).latest()).isNull();

    Change early = offer(21, 4, "second");
    Change again = new Change.DeleteLatest(A, VIDEO, place(0, 30));
    Change third = insert(0, 40, VIDEO, 9, "third");
    assertThat(offerAfter(early, DELETE, CREATION, again, third).latest()).isNull();
    assertThat(offerAfter(DELETE, early, again, third).latest()).isNull();
    Change byHand = new Change.Delete(A, VIDEO, Version.of(6));
    assertThat(offerAfter(DELETE, early, CREATION, byHand, third).latest()).isNull();
  }

  @Test
  void earlyRowThatIsRemovedOrWithdrawnAgainLeavesNothing() {
    Change early = offer(21, 4, "new");
    assertThat(offerAfter(DELETE, early, removal(22, 4), CREATION).latest()).isNull();

    Item item = after(List.of(DELETE, early));
    item.bulk(new Change.Withdraw(A, OFFER, item.cell(OFFER).version(), null));
    item.live(CREATION);
    assertThat(item.cell(OFFER).latest()).isNull();
  }

  @Test
  void removalOfARowThatEndedWithItsItemHasNothingToLoseTo() {
    Item item = after(List.of(DELETE, removal(3, 3), insert(1, 4, OFFER, 1, "again"), CREATION));
    assertThat(item.live(removal(21, 1))).isEqualTo(Outcome.APPLIED);
    assertThat(item.live(offer(2, 3, "old"))).isEqualTo(Outcome.SUPERSEDED);

    item.live(insert(1, 22, OFFER, 2, "new"));
    assertThat(item.live(removal(23, 1))).isEqualTo(Outcome.APPLIED);
    assertThat(item.cell(OFFER).hasRow()).isFalse();
  }

  @Test
  void eventThatContradictsAnEarlyRowIsAConflict() {
    Item item = after(List.of(DELETE, offer(21, 4, "new")));
    assertThat(item.live(offer(21, 4, "other"))).isEqualTo(Outcome.CONFLICT);
  }
}
