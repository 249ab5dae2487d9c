package io.freshet.staging.rules;

import static io.freshet.staging.Fixtures.A;
import static io.freshet.staging.Fixtures.CATALOG;
import static io.freshet.staging.Fixtures.CONFIGURATION;
import static io.freshet.staging.Fixtures.ENGAGEMENT;
import static io.freshet.staging.Fixtures.MODERATION;
import static io.freshet.staging.Fixtures.TOKENS;
import static io.freshet.staging.Fixtures.once;
import static io.freshet.staging.Fixtures.put;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Transition;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class TombstonesTest {
  private final Item item = new Item();

  private static Change delete(long version) {
    return new Change.Delete(A, CATALOG, Version.of(version));
  }

  private static Change create(long version, String title) {
    return new Change.Create(A, CATALOG, Version.of(version), Fields.of(title));
  }

  @Test
  void onlyALiveCreationAboveTheTombstoneStartsANewItem() {
    item.live(create(1, "kettle"));
    item.live(delete(5));
    assertThat(item.live(put(CATALOG, 6, "put"))).isEqualTo(Outcome.DELETED);
    assertThat(item.live(create(1, "kettle"))).isEqualTo(Outcome.DELETED);
    assertThat(item.live(create(5, "tie"))).isEqualTo(Outcome.DELETED);
    assertThat(item.bulk(create(6, "export"))).isEqualTo(Outcome.DELETED);
    assertThat(
            item.live(new Change.Found(A, CATALOG, Version.of(6), Fields.of("x"), item.sequence)))
        .isEqualTo(Outcome.DELETED);
    assertThat(item.live(create(6, "toaster"))).isEqualTo(Outcome.APPLIED);
    assertThat(item.live(create(6, "toaster"))).isEqualTo(Outcome.DUPLICATE);
    assertThat(item.live(delete(5))).isEqualTo(Outcome.SUPERSEDED);
    assertThat(item.cell(CATALOG).version()).isEqualTo(Version.of(6));
  }

  @Test
  void nothingOfTheOldItemReturnsAndNoVersionStartsAgain() {
    item.live(create(1, "kettle"));
    item.live(new Change.Put(A, TOKENS, Version.of(1, 0), Fields.of("kettle")));
    item.live(new Change.Add(A, ENGAGEMENT, Fields.of(500L), once(1)));
    long oldFence = item.sequence;
    item.live(delete(2));
    item.live(create(3, "kettle"));

    assertThat(item.cell(TOKENS).fields()).isNull();
    assertThat(item.cell(TOKENS).owed()).isEqualTo(Version.of(3, 0));
    assertThat(item.bulk(new Change.AsOf(A, ENGAGEMENT, oldFence, Fields.of(500L))))
        .isEqualTo(Outcome.SUPERSEDED);
    assertThat(item.live(new Change.Expect(A, ENGAGEMENT, Version.of(1), Fields.of(501L), null)))
        .isEqualTo(Outcome.CONFLICT);
    item.live(new Change.Add(A, ENGAGEMENT, Fields.of(1L), once(2)));
    assertThat(item.cell(ENGAGEMENT).fields()).isEqualTo(Fields.of(1L));
    assertThat(item.cell(ENGAGEMENT).version()).isEqualTo(Version.of(2));
  }

  @Test
  void aRollbackBringsBackTheOldItemsTakedownAndNoOtherValue() {
    item.live(create(1, "kettle"));
    item.live(put(MODERATION, 1, "taken_down"));
    item.live(new Change.Add(A, ENGAGEMENT, Fields.of(500L), once(1)));
    String catalogOnly = "{owner: catalog, groups: {catalog: {fields: {title: text}}}}";
    item.configuration =
        Transition.retire(Transition.switchOver(item.configuration.next(catalogOnly).next()));
    item.live(delete(2));
    item.live(create(3, "toaster"));

    assertThat(item.cell(MODERATION).fields()).isEqualTo(Fields.of("taken_down"));
    assertThat(item.cell(ENGAGEMENT).fields()).isNull();
    assertThat(item.cell(ENGAGEMENT).highestShown()).isEqualTo(Version.of(1));
  }

  @Test
  void aTakedownBindsTheNewItemEvenIfItCameAfterTheDelete() {
    item.live(put(MODERATION, 1, "ok"));
    item.live(delete(2));
    assertThat(item.live(put(MODERATION, 3, "taken_down"))).isEqualTo(Outcome.DELETED);
    item.live(put(MODERATION, 2, "ok"));
    item.live(new Change.Announce(A, MODERATION, Version.of(4)));
    item.live(create(3, "again"));
    assertThat(item.cell(MODERATION).fields()).isEqualTo(Fields.of("taken_down"));
    assertThat(item.cell(MODERATION).owed()).isEqualTo(Version.of(4));
  }

  @Test
  void aNewItemIsLinkedAnewAboveTheOldLinksVersion() {
    item.configuration =
        Configuration.parse(
            """
            owner: catalog
            groups:
              catalog: {fields: {creator: keyword}}
              creator: {link: catalog.creator, fields: {state: keyword}, hide_when: {state: banned}}
            """);
    item.live(create(9, "c1"));
    Version before = requireNonNull(item.cell(1).owed());
    item.live(delete(10));
    item.live(new Change.Create(A, CATALOG, Version.of(1), Fields.of("c1"), Version.of(10)));
    assertThat(item.cell(1).owed()).isGreaterThan(before);
  }

  @Test
  void anOperatorOverrulesOneTombstoneAndTheSourceGoesOnBelowIt() {
    item.live(delete(Long.MAX_VALUE));
    Change asNew =
        new Change.Create(A, CATALOG, Version.of(3), Fields.of("a"), Version.of(Long.MAX_VALUE));
    assertThat(item.live(asNew)).isEqualTo(Outcome.APPLIED);
    assertThat(item.live(put(CATALOG, 4, "b"))).isEqualTo(Outcome.APPLIED);
    assertThat(item.cell(CATALOG).version()).isEqualTo(Version.of(Long.MAX_VALUE, 2));
    assertThat(item.live(delete(5))).isEqualTo(Outcome.APPLIED);
    assertThat(item.live(asNew)).isEqualTo(Outcome.DELETED);
  }

  @Test
  void aCreationWithNoValueOwesItAndIgnoresTheOldLog() {
    item.live(create(1, "kettle"));
    item.live(delete(2));
    item.live(new Change.AnnounceCreation(A, CATALOG, Version.of(3), null));
    assertThat(item.live(create(1, "kettle"))).isEqualTo(Outcome.SUPERSEDED);
    assertThat(item.live(delete(2))).isEqualTo(Outcome.SUPERSEDED);
    assertThat(item.live(put(CATALOG, 3, "toaster"))).isEqualTo(Outcome.APPLIED);
    assertThat(item.cell(CATALOG).owed()).isNull();
  }

  @Test
  void anEntryOfAnEarlierReleaseKeepsItsRulesAndItsTombstoneTakesACreation() {
    item.edition = Edition.WITHOUT_MARKS;
    item.bulk(put(CATALOG, 3, "kettle"));
    item.live(put(CATALOG, 2, "older"));
    item.live(new Change.Add(A, ENGAGEMENT, Fields.of(1L), once(1)));
    item.live(delete(4));
    item.live(put(MODERATION, 1, "taken_down"));
    item.live(delete(5));
    // Sequence 3, a tombstone, and a version with one part, which is 4.
    assertThat(item.row.bytes()).containsExactly(3, 1, 1, 4);

    item.edition = Edition.CURRENT;
    item.live(create(5, "toaster"));
    assertThat(item.row.cellsChangedAfter(3)).hasSameSizeAs(CONFIGURATION.groups());
    item.live(new Change.Add(A, ENGAGEMENT, Fields.of(1L), once(2)));
    assertThat(item.cell(ENGAGEMENT).version()).isGreaterThan(Version.of(1));
  }

  /** The owner's log is read in order but rewound at random. Moderation comes in any order. */
  @Property(tries = 3000, seed = "1")
  void rewindsAndShufflesLeaveTheLogsLastItemUnderTheNewestModeration(@ForAll long seed) {
    Random random = new Random(seed);
    List<Change> log = new ArrayList<>();
    for (int version = 1, last = random.nextInt(1, 10); version <= last; version++) {
      boolean absent = log.isEmpty() || log.getLast().deletes();
      log.add(
          absent
              ? create(version, "v" + version)
              : switch (random.nextInt(4)) {
                case 0 -> delete(version);
                case 1 -> new Change.DeleteLatest(A, CATALOG, new Change.Place(7, version));
                default -> put(CATALOG, version, "v" + version);
              });
    }
    List<Change> sent = new ArrayList<>();
    for (int at = 0;
        at < log.size();
        at = random.nextInt(4) == 0 ? random.nextInt(at + 1) : at + 1) {
      sent.add(log.get(at));
    }
    int newest = random.nextInt(1, 5);
    for (int i = 0; i < 2 * newest; i++) {
      sent.add(random.nextInt(sent.size() + 1), put(MODERATION, i / 2 + 1, "m" + (i / 2 + 1)));
    }

    Item reused = new Item();
    sent.forEach(reused::live);
    assertThat(reused.row.isDeleted()).isEqualTo(log.getLast().deletes());
    assertThat(reused.cell(MODERATION).fields()).isEqualTo(Fields.of("m" + newest));
    if (log.getLast() instanceof Change.Valued last) {
      assertThat(reused.cell(CATALOG).fields()).isEqualTo(last.fields());
      assertThat(reused.cell(CATALOG).version()).isEqualTo(last.version());
    }
  }

  @Test
  void deleteThatLostToAWrongImportHoldsOnceThatIsCorrected() {
    item.bulk(put(CATALOG, 202701070, "wrong"));
    assertThat(item.live(new Change.Delete(A, CATALOG, Version.of(8))))
        .isEqualTo(Outcome.SUPERSEDED);
    item.bulk(put(CATALOG, 202701080, "wrong again"));
    item.bulk(new Change.Correct(A, CATALOG, Version.of(7), Fields.of("old"), item.sequence, null));
    assertThat(item.row.deletedAt()).isEqualTo(Version.of(8));
    assertThat(item.live(new Change.Create(A, CATALOG, Version.of(9), Fields.of("new"))))
        .isEqualTo(Outcome.APPLIED);
  }

  @Test
  void takedownThatATombstoneCannotKeepIsAConflict() {
    item.configuration =
        Configuration.parse(
            """
            owner: catalog
            groups:
              catalog: {fields: {title: text}}
              verdict: {versions: staging, fields: {state: keyword}, hide_when: {state: [taken_down]}}
            """);
    Fields takenDown = Fields.of("taken_down");
    item.live(new Change.Expect(A, 1, null, Fields.of("ok"), null));
    item.live(new Change.Delete(A, CATALOG, Version.of(1)));
    WriteRules.Decision lost = item.decide(new Change.Expect(A, 1, null, takenDown, null), false);
    assertThat(lost.outcome()).isEqualTo(Outcome.CONFLICT);
    assertThat(item.live(new Change.Expect(A, 1, lost.version(), takenDown, null)))
        .isEqualTo(Outcome.DELETED);
    assertThat(item.cell(1).fields()).isEqualTo(takenDown);
  }
}
