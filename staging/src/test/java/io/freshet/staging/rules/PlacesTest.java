package io.freshet.staging.rules;

import static io.freshet.model.Outcome.APPLIED;
import static io.freshet.model.Outcome.DELETED;
import static io.freshet.model.Outcome.DUPLICATE;
import static io.freshet.model.Outcome.SUPERSEDED;
import static io.freshet.staging.Fixtures.A;
import static io.freshet.staging.Fixtures.CATALOG;
import static io.freshet.staging.Fixtures.ENGAGEMENT;
import static io.freshet.staging.Fixtures.MODERATION;
import static io.freshet.staging.Fixtures.once;
import static io.freshet.staging.Fixtures.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import org.junit.jupiter.api.Test;

class PlacesTest {
  private final Item item = new Item();

  private Outcome at(long offset, Change change) {
    return item.live(Item.event(change, new Change.Place(0, offset)));
  }

  private Outcome deleteLatest(long stream, long offset) {
    return item.live(new Change.DeleteLatest(A, CATALOG, new Change.Place(stream, offset)));
  }

  private Change create(long version, boolean overrule) {
    return new Change.Create(
        A, CATALOG, Version.of(version), Fields.of("new"), overrule ? item.row.deletedAt() : null);
  }

  private static Change delete(long version) {
    return new Change.Delete(A, CATALOG, Version.of(version));
  }

  @Test
  void changesFromBeforeADeleteNeverReachTheNextItem() {
    at(1, put(CATALOG, 3, "old"));
    deleteLatest(0, 2);
    assertThat(at(3, create(1, true))).isEqualTo(APPLIED);
    assertThat(at(1, put(CATALOG, 3, "old"))).isEqualTo(SUPERSEDED);
    assertThat(deleteLatest(0, 2)).isEqualTo(DUPLICATE);
    assertThat(item.cell(CATALOG).fields()).isEqualTo(Fields.of("new"));
  }

  @Test
  void deleteFromBeforeTheCreationIsOvertaken() {
    at(5, create(9, false));
    at(6, put(CATALOG, 10, "edited"));
    assertThat(deleteLatest(0, 4)).isEqualTo(DUPLICATE);
    assertThat(deleteLatest(0, 7)).isEqualTo(APPLIED);
  }

  @Test
  void copyOfAnExactDeleteLosesByItsVersion() {
    at(1, create(100, false));
    at(2, delete(200));
    at(3, create(300, false));
    assertThat(at(4, delete(200))).isEqualTo(SUPERSEDED);
    assertThat(at(5, put(CATALOG, 400, "edited"))).isEqualTo(APPLIED);
  }

  @Test
  void lateExactDeleteOvertakesNoHigherCreation() {
    at(4, delete(200));
    assertThat(at(3, create(300, false))).isEqualTo(APPLIED);
  }

  @Test
  void deleteMayNameTheStoredVersion() {
    at(1, put(CATALOG, 7, "old"));
    assertThat(at(2, delete(7))).isEqualTo(APPLIED);
    assertThat(item.row.deletedAt()).isGreaterThan(Version.of(7));
  }

  @Test
  void creationPassesNoVersionlessDeleteOfAnotherStreamUnasked() {
    deleteLatest(1, 0);
    assertThat(at(9, create(5, false))).isEqualTo(DELETED);
    assertThat(at(9, create(5, true))).isEqualTo(APPLIED);
  }

  @Test
  void holdFromBeforeTheValueWithholdsNothing() {
    at(2, put(MODERATION, 3, "ok"));
    assertThat(at(1, new Change.Withhold(A, MODERATION, Version.of(3), 1))).isEqualTo(SUPERSEDED);
    assertThat(at(3, new Change.Withhold(A, MODERATION, Version.of(3), 2))).isEqualTo(APPLIED);
    assertThat(at(4, put(MODERATION, 3, "ok"))).isEqualTo(DUPLICATE);
    assertThat(item.cell(MODERATION).owed()).isNotNull();
  }

  @Test
  void onlyTheAnswerToAnAnnouncementKeepsItsPlace() {
    at(1, new Change.Announce(A, MODERATION, Version.of(1)));
    item.live(put(MODERATION, 1, "ok"));
    assertThat(item.cell(MODERATION).marks().valueAt()).isEqualTo(new Change.Place(0, 1));
    item.live(put(MODERATION, 2, "ok"));
    assertThat(item.cell(MODERATION).marks().valueAt()).isNull();
  }

  @Test
  void versionlessDeleteDestroysNoValueThatCameAfterIt() {
    at(5, put(CATALOG, 9, "later"));
    assertThat(deleteLatest(0, 4)).isEqualTo(Outcome.CONFLICT);
    assertThat(item.row.isDeleted()).isFalse();
  }

  @Test
  void databasesPositionTellsACopyButANewDatabaseIsNotTakenForOne() {
    assertThat(deleteMadeAt(1, 10, 200)).isEqualTo(APPLIED);
    item.live(Item.event(create(2, false), new Change.Place(0, 2, 11, 300)));
    assertThat(deleteMadeAt(3, 10, 200)).isEqualTo(DUPLICATE);
    assertThat(deleteMadeAt(4, 12, 50)).isEqualTo(APPLIED);
  }

  private Outcome deleteMadeAt(long offset, long millis, long position) {
    return item.live(
        new Change.DeleteLatest(A, CATALOG, new Change.Place(0, offset, millis, position)));
  }

  @Test
  void truncationSparesARowThatWasInsertedAgainUnchanged() {
    item.live(Item.event(create(1, false), new Change.Place(0, 1, 10, 100)));
    item.live(Item.event(create(1, false), new Change.Place(0, 3, 12, 300)));
    Change withdrawal = new Change.Withdraw(A, CATALOG, item.cell(CATALOG).version(), null);
    assertThat(item.live(Item.event(withdrawal, new Change.Place(1, 0, 11, 200))))
        .isEqualTo(SUPERSEDED);
  }

  @Test
  void placeIsWrittenWithItsSourceAndWithoutItAsBefore() {
    ByteWriter out = new ByteWriter(8);
    Change.Place full = new Change.Place(Long.MAX_VALUE, 2, 3, 4, 5, Integer.MAX_VALUE);
    new Change.Place(7, 9).writeTo(out);
    assertThat(out.toByteArray()).containsExactly(7, 9);
    full.writeTo(out);
    ByteReader in = new ByteReader(out.toByteArray());
    assertThat(Change.Place.readFrom(in)).isEqualTo(new Change.Place(7, 9));
    assertThat(Change.Place.readFrom(in)).isEqualTo(full);
  }

  private Outcome madeAt(long stream, long position, Change change) {
    return item.live(Item.event(change, place(stream, position)));
  }

  private static Change.Place place(long stream, long position) {
    return new Change.Place(stream, position, 1, position, position, 7);
  }

  private static Change insert(int group, long version, String value) {
    return new Change.Create(A, group, Version.of(version), Fields.of(value));
  }

  @Test
  void offsetThatIsUsedAgainIsNotOvertakenByTheLostEvents() {
    item.live(Item.event(create(1, false), new Change.Place(0, 11, 1, 0, 0, 0)));
    assertThat(item.live(Item.event(delete(2), new Change.Place(0, 1, 2, 0, 0, 0))))
        .isEqualTo(APPLIED);
  }

  @Test
  void databasesOrderOutweighsOffsets() {
    item.live(Item.event(create(1, false), new Change.Place(0, 11, 10, 100)));
    assertThat(deleteMadeAt(1, 20, 200)).isEqualTo(APPLIED);
  }

  @Test
  void rowThatAnEarlierReleaseRemovedStartsAgain() {
    item.live(new Change.Put(A, MODERATION, Version.of(2, 0, 0, 0, 1), Fields.EMPTY));
    Change letter = new Change.Replay((Change.Versioned) insert(MODERATION, 1, "ok"), 0);
    assertThat(madeAt(0, 1, letter)).isEqualTo(SUPERSEDED);
    assertThat(madeAt(0, 9, insert(MODERATION, 1, "taken_down"))).isEqualTo(APPLIED);
    assertThat(madeAt(0, 2, put(MODERATION, 2, "ok"))).isEqualTo(SUPERSEDED);
  }

  @Test
  void newerUpdateWithALowerVersionIsOfANewRow() {
    madeAt(0, 1, put(MODERATION, 3, "ok"));
    assertThat(madeAt(0, 5, put(MODERATION, 2, "taken_down"))).isEqualTo(APPLIED);
    assertThat(madeAt(0, 1, put(MODERATION, 3, "ok"))).isEqualTo(SUPERSEDED);
    madeAt(1, 1, put(CATALOG, 3, "old"));
    assertThat(madeAt(1, 5, put(CATALOG, 2, "new"))).isEqualTo(Outcome.CONFLICT);
  }

  @Test
  void laterEventAtTheVersionThatATombstoneKeepsReplacesIt() {
    madeAt(0, 1, insert(MODERATION, 2, "taken_down"));
    madeAt(1, 2, delete(1));
    assertThat(madeAt(0, 1, insert(MODERATION, 2, "taken_down"))).isEqualTo(DELETED);
    assertThat(madeAt(0, 5, put(MODERATION, 2, "ok"))).isEqualTo(DELETED);

    madeAt(1, 6, insert(CATALOG, 2, "new"));
    assertThat(item.cell(MODERATION).owed()).isNull();
    assertThat(item.cell(MODERATION).fields()).isEqualTo(Fields.of("ok"));
  }

  @Test
  void laterSnapshotsRowWithALowerVersionIsOfANewRow() {
    madeAt(0, 5, put(MODERATION, 3, "ok"));
    Change row = put(MODERATION, 2, "taken_down");
    assertThat(item.live(Item.event(row, new Change.Place(0, 1, 1, 9, 0, 7))))
        .isEqualTo(SUPERSEDED);
    assertThat(item.live(Item.event(row, new Change.Place(0, 6, 1, 4, 0, 7))))
        .isEqualTo(SUPERSEDED);
    assertThat(item.live(Item.event(row, new Change.Place(0, 7, 1, 9, 0, 7)))).isEqualTo(APPLIED);
    assertThat(madeAt(0, 5, put(MODERATION, 3, "ok"))).isEqualTo(SUPERSEDED);
    assertThat(madeAt(0, 10, put(MODERATION, 3, "cleared"))).isEqualTo(APPLIED);

    madeAt(1, 5, put(CATALOG, 5, "old"));
    Change.Place snapshot = new Change.Place(1, 7, 1, 9, 0, 7);
    assertThat(item.live(Item.event(put(CATALOG, 4, "perhaps a new item's"), snapshot)))
        .isEqualTo(Outcome.CONFLICT);
  }

  @Test
  void valueThatWasFetchedAheadOfItsStreamStays() {
    madeAt(0, 1, new Change.Announce(A, MODERATION, Version.of(1)));
    item.live(
        new Change.Fetched(A, MODERATION, Version.of(9), Fields.of("taken_down"), Version.of(1)));
    madeAt(0, 2, put(MODERATION, 2, "ok"));
    assertThat(item.cell(MODERATION).fields()).isEqualTo(Fields.of("taken_down"));
  }

  @Test
  void ownersValueThatWasFetchedAheadOfItsStreamStays() {
    madeAt(0, 1, new Change.Announce(A, CATALOG, Version.of(1)));
    item.live(
        new Change.Fetched(A, CATALOG, Version.of(9), Fields.of("taken_down"), Version.of(1)));
    assertThat(madeAt(0, 2, put(CATALOG, 2, "ok"))).isEqualTo(SUPERSEDED);
    assertThat(item.cell(CATALOG).fields()).isEqualTo(Fields.of("taken_down"));
  }

  @Test
  void withdrawalFromARemovedGroupIsRefused() {
    item.live(put(MODERATION, 1, "ok"));
    item.configuration = Configuration.parse("{owner: a, groups: {a: {fields: {f: text}}}}");
    Change withdrawal = new Change.Withdraw(A, MODERATION, null, null);
    assertThat(item.decide(Item.event(withdrawal, new Change.Place(0, 1)), false))
        .isEqualTo(WriteRules.Decision.invalid("the group is no longer configured"));
  }

  @Test
  void lateDeleteEndsWhatTheNextInsertFound() {
    madeAt(0, 1, insert(CATALOG, 1, "old"));
    item.live(new Change.Patch(A, ENGAGEMENT, Fields.of(5L), once(1)));
    madeAt(1, 3, insert(CATALOG, 3, "new"));
    madeAt(1, 4, put(CATALOG, 4, "edited"));

    assertThat(madeAt(0, 2, delete(2))).isEqualTo(APPLIED);
    assertThat(item.cell(ENGAGEMENT).version()).isNull();
    assertThat(item.cell(CATALOG).fields()).isEqualTo(Fields.of("edited"));
    item.live(new Change.Patch(A, ENGAGEMENT, Fields.of(6L), once(2)));
    assertThat(madeAt(0, 2, delete(2))).isEqualTo(DUPLICATE);
    assertThat(item.cell(ENGAGEMENT).version()).isNotNull();
  }

  @Test
  void changeOfAKeyLeavesItsRowInEitherOrder() {
    madeAt(0, 1, insert(CATALOG, 1, "old"));
    madeAt(1, 2, insert(CATALOG, 2, "moved"));
    assertThat(madeAt(0, 2, delete(2))).isEqualTo(DUPLICATE);

    madeAt(2, 2, new Change.Remove(A, MODERATION, Version.of(2, 0, 0, 0, 1)));
    assertThat(madeAt(3, 2, insert(MODERATION, 2, "taken_down"))).isEqualTo(APPLIED);
  }

  @Test
  void truncationLeavesADebtThatMayBeATakedownToItsLetter() {
    madeAt(0, 1, new Change.Announce(A, MODERATION, Version.of(1)));
    madeAt(0, 2, new Change.Withdraw(A, MODERATION, null, null));
    assertThat(item.cell(MODERATION).owed()).isNotNull();

    madeAt(0, 1, new Change.Replay((Change.Versioned) insert(MODERATION, 1, "ok"), 0));
    assertThat(item.cell(MODERATION).owed()).isNull();
    assertThat(item.cell(MODERATION).fields()).isEqualTo(Fields.EMPTY);
  }

  @Test
  void duplicateGivesItsPlaceToAValueThatHasNone() {
    item.live(put(CATALOG, 1, "old"));
    assertThat(madeAt(0, 1, put(CATALOG, 1, "old"))).isEqualTo(DUPLICATE);
    assertThat(item.cell(CATALOG).marks().valueAt()).isEqualTo(place(0, 1));
  }
}
