package io.freshet.staging.rules;

import static io.freshet.model.Outcome.APPLIED;
import static io.freshet.model.Outcome.CONFLICT;
import static io.freshet.model.Outcome.DELETED;
import static io.freshet.model.Outcome.DUPLICATE;
import static io.freshet.model.Outcome.INVALID;
import static io.freshet.model.Outcome.SUPERSEDED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Child;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Life;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Transition;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LivesTest {
  private static final Configuration CONFIGURATION =
      Configuration.parse(
          """
          owner: catalog
          groups:
            catalog: {fields: {title: text}}
            note: {fields: {text: text}}
            verdict: {fields: {state: keyword}, hide_when: {state: [down]}}
            likes: {versions: staging, fields: {count: long}}
            tags: {many: true, fields: {tag: keyword}}
          """);
  private static final ItemId A = ItemId.of("a");
  private static final int OWNER = 0;
  private static final int NOTE = 1;
  private static final int VERDICT = 2;
  private static final int LIKES = 3;
  private static final int TAGS = 4;

  private Item item = newItem();

  private static Item newItem() {
    Item item = new Item();
    item.configuration = CONFIGURATION;
    return item;
  }

  private static Life life(long start) {
    return new Life(Version.of(start));
  }

  private static Change.Put put(int group, long version, Object value) {
    return new Change.Put(A, group, Version.of(version), Fields.of(value));
  }

  private static Change delete(long version) {
    return new Change.Delete(A, OWNER, Version.of(version));
  }

  private static Change like(long life) {
    return new Change.Add(A, LIKES, Fields.of(1L), new Change.WriterSeq("w", 0)).in(life(life));
  }

  private Object served(int group) {
    Cell cell = item.cell(group);
    return item.cell(OWNER).hasRow() && cell.hasRow() && cell.owed() == null
        ? cell.fields().get(0)
        : null;
  }

  private boolean isTakenDown() {
    return "down".equals(served(VERDICT)) || item.cell(VERDICT).marks().lineage().hasTakedown();
  }

  @Test
  void writesThatNameTheirLivesLeaveTheLastItemInAnyOrderAndNeverMixTwo() {
    for (int seed = 0; seed < 2000; seed++) {
      Random random = new Random(seed);
      item = newItem();
      List<Change> writes = new ArrayList<>();
      boolean isNoted = false;
      boolean isDeleted = false;
      long likes = 0;
      for (int life = 1; life <= 3; life++) {
        isNoted = random.nextBoolean();
        isDeleted = random.nextInt(3) == 0;
        likes = random.nextInt(3);
        for (int version : List.of(1, 2, 1 + random.nextInt(2))) {
          writes.add(put(OWNER, version, life + "." + version).in(life(life)));
          if (isNoted) {
            writes.add(put(NOTE, version, life + "." + version).in(life(life)));
          }
        }
        writes.addAll(Collections.nCopies((int) likes, like(life)));
        writes.addAll(Collections.nCopies(isDeleted ? 2 : 0, delete(3).in(life(life))));
      }
      Collections.shuffle(writes, random);
      for (Change write : writes) {
        boolean isImported = write.stated() instanceof Change.Put && random.nextInt(4) == 0;
        assertThat(item.decide(write, isImported).outcome())
            .as("%s", writes)
            .isNotIn(CONFLICT, INVALID);
        if (served(NOTE) instanceof String note) {
          assertThat((String) served(OWNER)).as("%s", writes).startsWith(note.substring(0, 1));
        }
        if (random.nextInt(10) == 0) {
          item = item.restored();
        }
      }
      assertThat(served(OWNER)).as("%s", writes).isEqualTo(isDeleted ? null : "3.2");
      assertThat(served(NOTE)).as("%s", writes).isEqualTo(isDeleted || !isNoted ? null : "3.2");
      assertThat(served(LIKES)).as("%s", writes).isEqualTo(isDeleted || likes == 0 ? null : likes);
    }
  }

  @Test
  void takedownBindsAcrossLivesAndAnOlderLifeCannotLiftIt() {
    item.live(put(OWNER, 1, "new").in(life(2)));
    assertThat(item.live(put(VERDICT, 5, "down").in(life(1)))).isEqualTo(APPLIED);
    assertThat(item.live(put(VERDICT, 6, "ok").in(life(0)))).isEqualTo(SUPERSEDED);
    item.live(put(OWNER, 1, "newer").in(life(3)));
    assertThat(item.live(put(VERDICT, 1, "ok").in(life(3)))).isEqualTo(APPLIED);
    assertThat(isTakenDown()).isTrue();
    assertThat(item.live(put(VERDICT, 6, "ok").in(life(3)))).isEqualTo(APPLIED);
    assertThat(isTakenDown()).isFalse();

    item.live(put(OWNER, 1, "newest").in(life(4)));
    assertThat(item.live(put(VERDICT, 1, "down").in(life(4)))).isEqualTo(APPLIED);
  }

  @Test
  void takedownsAndTheLastLifesValueEndAlikeInAnyOrderThoughVersionsStartAgain() {
    for (int seed = 0; seed < 20_000; seed++) {
      Random random = new Random(seed);
      item = newItem();
      List<Change> writes = new ArrayList<>();
      int boundUpTo = 0;
      String last = null;
      for (int life = 1; life <= 3; life++) {
        writes.add(put(OWNER, 1, "item").in(life(life)));
        if (life < 3 && random.nextBoolean()) {
          writes.add(delete(2).in(life(life)));
        }
        last = null;
        int versions = random.nextInt(4);
        for (int version = 1; version <= versions; version++) {
          last = random.nextBoolean() ? "down" : "ok " + life + "." + version;
          Change write = put(VERDICT, version, last).in(life(life));
          writes.addAll(Collections.nCopies(1 + random.nextInt(2), write));
        }
        boundUpTo = versions > boundUpTo ? 0 : boundUpTo;
        boundUpTo = "down".equals(last) ? Math.max(boundUpTo, versions) : boundUpTo;
      }
      Collections.shuffle(writes, random);
      for (Change write : writes) {
        assertThat(item.live(write)).as("%s", writes).isNotIn(CONFLICT, INVALID);
        if (random.nextInt(20) == 0) {
          item = item.restored();
        }
      }
      assertThat(isTakenDown()).as("%s", writes).isEqualTo(boundUpTo > 0);
      if (boundUpTo == 0 || last != null) {
        assertThat(served(VERDICT)).as("%s", writes).isEqualTo(last);
      }
    }
  }

  @Test
  void noOrderLetsAnOlderLifeLiftALaterOnesTakedownAtALowerVersion() {
    List<Change> writes =
        List.of(
            put(OWNER, 1, "old").in(life(1)),
            put(VERDICT, 2, "down").in(life(1)),
            put(VERDICT, 3, "ok").in(life(1)),
            delete(2).in(life(1)),
            put(OWNER, 1, "new").in(life(2)),
            put(VERDICT, 1, "down").in(life(2)));
    for (List<Change> order : Collections2.permutations(writes)) {
      item = newItem();
      order.forEach(item::live);
      assertThat(served(VERDICT)).as("%s", order).isEqualTo("down");
    }
  }

  @Test
  void takedownEndsWithItsRowWhicheverTopicIsReadFirst() {
    List<Change> verdicts =
        List.of(
            put(VERDICT, 1, "down").in(life(1)),
            new Change.Remove(A, VERDICT, Version.of(2)).in(life(1)));
    for (int first = 0; first <= 3; first++) {
      for (int second = first + 1; second <= 4; second++) {
        List<Change> writes =
            new ArrayList<>(
                List.of(
                    put(OWNER, 1, "old").in(life(1)), delete(2), put(OWNER, 3, "new").in(life(2))));
        writes.add(first, verdicts.getFirst());
        writes.add(second, verdicts.getLast());
        writes.add(verdicts.getFirst());
        item = newItem();
        writes.forEach(item::live);
        assertThat(served(VERDICT)).as("%s", writes).isNull();
      }
    }
  }

  @Test
  void approvalOfASkippedLifeGoesAndALaterLifesTakedownPassesItsVersion() {
    item.live(put(OWNER, 1, "first").in(life(1)));
    item.live(put(VERDICT, 1, "ok").in(life(2)));
    item.live(put(OWNER, 1, "third").in(life(3)));
    assertThat(served(VERDICT)).isNull();

    item.live(put(VERDICT, 1, "ok").in(life(3)));
    item.live(delete(2).in(life(4)));
    item.live(put(VERDICT, 1, "down").in(life(4)));
    item.live(put(OWNER, 1, "fifth").in(life(5)));
    assertThat(served(VERDICT)).isEqualTo("down");
  }

  @Test
  void versionThatWasAnsweredDeletedNeedsALifeOnTheNextItem() {
    item.live(delete(2));
    assertThat(item.live(put(NOTE, 2, "old"))).isEqualTo(DELETED);
    assertThat(item.live(put(NOTE, 2, "old"))).isEqualTo(DELETED);
    item = item.restored();
    item.live(put(OWNER, 3, "new").asCreation(null));

    assertThat(item.live(put(NOTE, 2, "old"))).isEqualTo(INVALID);
    assertThat(item.bulk(put(NOTE, 1, "older"))).isEqualTo(INVALID);
    assertThat(item.live(new Change.Announce(A, NOTE, Version.of(2)))).isEqualTo(INVALID);
    assertThat(item.cell(NOTE).latest()).isNull();
    assertThat(item.live(put(NOTE, 2, "meant").in(life(7)))).isEqualTo(APPLIED);
    assertThat(served(NOTE)).isEqualTo("meant");
  }

  @Test
  void itemLearnsItsLifeFromAResendAndKeepsItsGroups() {
    item.live(put(OWNER, 1, "old"));
    item.live(put(NOTE, 1, "kept"));
    assertThat(item.live(put(OWNER, 1, "old").in(life(1)))).isEqualTo(DUPLICATE);
    assertThat(served(NOTE)).isEqualTo("kept");

    item.live(put(OWNER, 2, "new").in(life(2)));
    assertThat(served(NOTE)).isNull();
  }

  @Test
  void itemLearnsItsLifeFromAnImportAtItsVersion() {
    item.live(put(OWNER, 2, "old"));
    item.bulk(put(OWNER, 1, "older").in(life(1)));
    assertThat(item.cell(OWNER).life()).isNull();
    item.bulk(put(OWNER, 2, "old").in(life(2)));
    assertThat(item.cell(OWNER).life()).isEqualTo(life(2));
  }

  @Test
  void creationThatNamesNoLifeStillEndsTheDeletedOne() {
    item.live(put(OWNER, 1, "old").in(life(1)));
    item.live(delete(2));
    assertThat(item.live(put(OWNER, 3, "late").in(life(1)))).isEqualTo(DELETED);
    item.live(put(OWNER, 4, "new").asCreation(null));
    assertThat(item.live(put(NOTE, 9, "old").in(life(1)))).isEqualTo(SUPERSEDED);
  }

  @Test
  void writeThatNamesNoLifeDoesNotTouchAWaitingValue() {
    item.live(put(OWNER, 1, "old").in(life(1)));
    item.live(like(2));
    item.live(put(NOTE, 1, "early").in(life(2)));
    assertThat(item.live(like(2).lifeless())).isEqualTo(INVALID);
    assertThat(item.live(put(NOTE, 2, "unsure"))).isEqualTo(INVALID);

    item.live(new Change.Correct(A, NOTE, Version.of(1), Fields.of("right"), item.sequence, null));
    assertThat(served(NOTE)).isEqualTo("right");
    item.live(put(OWNER, 1, "new").in(life(2)));
    assertThat(served(LIKES)).isEqualTo(1L);
    assertThat(served(NOTE)).isNull();
  }

  @Test
  void approvalThatNamedNoLifeEndsWithItsItem() {
    for (Life old : new Life[] {life(1), null}) {
      item = newItem();
      item.live(put(OWNER, 1, "old").in(old));
      item.live(put(VERDICT, 5, "ok"));
      item.live(delete(2));
      item.live(put(OWNER, 3, "new").asCreation(null).in(life(2)));
      assertThat(served(VERDICT)).isNull();
      assertThat(item.live(put(VERDICT, 5, "ok"))).isEqualTo(SUPERSEDED);
      assertThat(item.live(put(VERDICT, 1, "down").in(life(2)))).isEqualTo(APPLIED);
    }
  }

  @Test
  void tablesRowOutlivesItsItemsAndStillYieldsToALaterLife() {
    item.live(put(OWNER, 1, "old").in(life(1)));
    item.live(Item.event(put(VERDICT, 5, "ok"), new Change.Place(1, 1, 1000, 10)));
    item.live(put(OWNER, 1, "new").in(life(2)));
    item = item.restored();
    item.live(put(OWNER, 1, "newer").in(life(3)));
    assertThat(served(VERDICT)).isEqualTo("ok");
    assertThat(item.live(put(VERDICT, 1, "down").in(life(3)))).isEqualTo(APPLIED);
  }

  @Test
  void earlyRowStartsAfreshBesideValuesThatNamedNoLife() {
    item.live(put(OWNER, 1, "old").in(life(1)));
    item.live(put(NOTE, 5, "old"));
    item.live(like(1).lifeless());
    assertThat(item.live(put(NOTE, 1, "new").in(life(2)))).isEqualTo(APPLIED);
    item.live(like(2));
    assertThat(item.cell(LIKES).noticed()).isEqualTo(Version.of(2));
    item.live(put(OWNER, 1, "new").in(life(2)));
    assertThat(served(NOTE)).isEqualTo("new");
    assertThat(served(LIKES)).isEqualTo(1L);
  }

  @Test
  void announcementOrHoldOfAnEarlierLifeLeavesNoLastingDebt() {
    item.live(put(OWNER, 1, "new").in(life(2)));
    item.live(put(VERDICT, 1, "ok").in(life(2)));
    assertThat(item.live(put(VERDICT, 9, "").asAnnouncement().in(life(1)))).isEqualTo(SUPERSEDED);
    item.live(new Change.Withhold(A, VERDICT, Version.of(9), 5000).in(life(1)));
    assertThat(served(VERDICT)).isNull();
    item.live(new Change.Release(A, VERDICT, 5000));
    assertThat(served(VERDICT)).isEqualTo("ok");
  }

  @Test
  void valueGoesOnWaitingAfterItsHoldIsReleased() {
    item.live(put(OWNER, 1, "old").in(life(1)));
    item.live(put(NOTE, 1, "early").in(life(2)));
    item.live(new Change.Withhold(A, NOTE, Version.of(1), 5000).in(life(2)));
    item.live(new Change.Release(A, NOTE, 5000));
    assertThat(served(NOTE)).isNull();
    item.live(put(OWNER, 1, "new").in(life(2)));
    assertThat(served(NOTE)).isEqualTo("early");
  }

  @Test
  void missingRowLiftsNoEarlierLifesTakedown() {
    item.live(put(OWNER, 1, "new").in(life(2)));
    item.live(put(VERDICT, 5, "down").in(life(1)));
    item.live(put(VERDICT, 1, "ok").in(life(2)));
    item.live(
        new Change.Withdraw(A, VERDICT, item.cell(VERDICT).version(), Version.of(6)).in(life(2)));
    assertThat(isTakenDown()).isTrue();
  }

  @Test
  void eventOfAnotherTopicCountsWhetherItIsReadBeforeOrAfterTheCreation() {
    for (boolean namesLives : List.of(false, true)) {
      item = newItem();
      item.live(put(OWNER, 1, "old").in(namesLives ? life(1) : null));
      Change old = Item.event(put(NOTE, 1, "old"), new Change.Place(1, 0));
      item.live(old);
      item.live(delete(2));
      item.live(old);
      assertThat(item.cell(NOTE).version()).isNull();
      item.live(Item.event(put(NOTE, 2, "new"), new Change.Place(1, 1)));
      item.live(Item.event(put(VERDICT, 1, "ok"), new Change.Place(2, 0)));
      item = item.restored();
      item.live(put(OWNER, 3, "new").asCreation(null).in(namesLives ? life(2) : null));
      assertThat(served(NOTE)).isEqualTo("new");
      assertThat(served(VERDICT)).isEqualTo("ok");
    }
  }

  @Test
  void copyOfALineThatNamedNoLifeLeavesTheNextItemAlone() {
    item.live(put(OWNER, 6, "old").in(life(1)));
    List<Change> request =
        List.of(put(OWNER, 7, "edited"), delete(8), put(OWNER, 1, "new").in(life(2)));
    request.forEach(item::live);
    request.forEach(item::live);
    assertThat(served(OWNER)).isEqualTo("new");
    assertThat(item.live(delete(2))).isEqualTo(APPLIED);
  }

  @Test
  void copyOfAnotherGroupsLineThatNamedNoLifeLeavesTheNextItemAlone() {
    List<Change> old =
        List.of(
            put(VERDICT, 8, "ok"),
            put(VERDICT, 9, "ok"),
            Item.event(put(NOTE, 9, "old"), new Change.Place(1, 0)));
    List<Change> next =
        List.of(
            put(OWNER, 1, "new").in(life(2)),
            put(VERDICT, 1, "down").in(life(2)),
            put(NOTE, 1, "new").in(life(2)));
    for (List<Change> order : Collections2.permutations(next)) {
      item = newItem();
      item.live(put(OWNER, 1, "old").in(life(1)));
      old.forEach(item::live);
      order.forEach(item::live);
      item = item.restored();
      assertThat(old.stream().map(item::live)).containsOnly(INVALID);
      assertThat(item.bulk(put(VERDICT, 9, "ok"))).isEqualTo(INVALID);
      assertThat(served(VERDICT)).isEqualTo("down");
      assertThat(served(NOTE)).isEqualTo("new");
      assertThat(item.live(put(VERDICT, 2, "ok").in(life(2)))).isEqualTo(APPLIED);
      assertThat(item.live(put(NOTE, 10, "newer"))).isEqualTo(APPLIED);
    }
  }

  @Test
  void takedownOrAnnouncementNeedsNoLifeWhereVersionsHaveStartedAgain() {
    item.live(put(OWNER, 1, "old").in(life(1)));
    item.live(put(VERDICT, 9, "down"));
    item.live(put(NOTE, 9, "old"));
    item.live(put(OWNER, 1, "new").in(life(2)));
    item.live(put(VERDICT, 1, "ok").in(life(2)));
    item.live(put(NOTE, 1, "new").in(life(2)));
    assertThat(item.live(put(VERDICT, 9, "down"))).isEqualTo(INVALID);
    assertThat(item.live(put(VERDICT, 2, "down"))).isEqualTo(APPLIED);
    assertThat(item.live(put(NOTE, 2, "").asAnnouncement())).isEqualTo(APPLIED);
  }

  @Test
  void itemThatIsCreatedAgainInItsOldLifeKeepsItsFloors() {
    for (Life named : new Life[] {life(1), null}) {
      item = newItem();
      item.live(put(OWNER, 1, "item").in(life(1)));
      item.live(put(NOTE, 2, "newer").in(named));
      item.live(delete(2).in(life(1)));
      item.live(put(OWNER, 3, "item").asCreation(null).in(life(1)));
      assertThat(item.bulk(put(NOTE, 1, "older").in(life(1)))).isEqualTo(SUPERSEDED);
      assertThat(item.live(put(NOTE, 1, "older").in(life(1)))).isEqualTo(SUPERSEDED);
      assertThat(item.live(put(NOTE, 3, "newest").in(life(1)))).isEqualTo(APPLIED);
    }
  }

  @Test
  void lateEmbargoOfALifeWhoseVersionsStartedAgainOutlastsItsItem() {
    item.configuration =
        Configuration.parse(
            CONFIGURATION.yaml().replace("text: text", "start: timestamp")
                + "serve: {from: note.start}");
    Instant embargo = Instant.parse("2090-01-01T00:00:00Z");
    item.live(put(OWNER, 1, "old").in(life(1)));
    item.live(put(NOTE, 9, Instant.EPOCH));
    item.live(put(OWNER, 1, "new").in(life(2)));
    item.live(put(NOTE, 1, Instant.EPOCH).in(life(2)));
    item.live(delete(2).in(life(2)));
    item.live(put(NOTE, 2, embargo).in(life(2)));
    item.live(put(NOTE, 9, Instant.EPOCH));
    assertThat(item.cell(NOTE).marks().earlier().binding()).isEqualTo(Fields.of(embargo));
  }

  private Change correction(int group, long version, long fence) {
    return new Change.Correct(A, group, Version.of(version), Fields.of("right"), fence, null);
  }

  @Test
  void correctionThatNamesTheRightLifeMendsAMistypedOne() {
    item.live(put(OWNER, 1, "item").in(life(1)));
    long before = item.sequence;
    item.live(put(NOTE, 1, "mistyped").in(life(9)));
    item.live(like(9));
    assertThat(item.live(correction(NOTE, 1, before).in(life(1)))).isEqualTo(SUPERSEDED);
    item.live(correction(NOTE, 1, item.sequence).in(life(1)));
    item.live(new Change.Expect(A, LIKES, Version.of(1), Fields.of(5L), null).in(life(1)));
    assertThat(served(NOTE)).isEqualTo("right");
    assertThat(served(LIKES)).isEqualTo(5L);
  }

  @Test
  void correctionMendsTheOwnersMistypedLife() {
    item.live(put(OWNER, 1, "item").in(life(1)));
    long before = item.sequence;
    item.live(put(OWNER, 2, "right").in(life(9)));
    assertThat(item.live(correction(OWNER, 2, before).in(life(1)))).isEqualTo(SUPERSEDED);
    assertThat(item.live(correction(OWNER, 2, item.sequence).in(life(1)))).isEqualTo(APPLIED);
    assertThat(item.live(delete(3).in(life(1)))).isEqualTo(APPLIED);
  }

  @Test
  void correctionOfAnEarlierLifeLiftsItsTakedownAndLeavesTheLaterValue() {
    item.live(put(OWNER, 1, "new").in(life(2)));
    item.live(put(VERDICT, 1, "ok").in(life(2)));
    item.live(put(VERDICT, 9999, "down").in(life(1)));
    assertThat(item.live(correction(VERDICT, 9, item.sequence).in(life(1)))).isEqualTo(APPLIED);
    assertThat(isTakenDown()).isFalse();
    assertThat(served(VERDICT)).isEqualTo("ok");
  }

  @Test
  void removalMayNameTheVersionOfTheValueBeforeIt() {
    item.live(put(OWNER, 1, "item"));
    List<Change> events =
        List.of(
            Item.event(put(VERDICT, 5, "ok"), new Change.Place(1, 0)),
            Item.event(new Change.Remove(A, VERDICT, Version.of(5)), new Change.Place(1, 1)));
    assertThat(events.stream().map(item::live)).containsExactly(APPLIED, APPLIED);
    assertThat(events.stream().map(item::live)).containsExactly(SUPERSEDED, DUPLICATE);
  }

  private static String withoutTheRule() {
    return CONFIGURATION.yaml().replace(", hide_when: {state: [down]}", "");
  }

  @Test
  void harmlessValueEndsWithItsLifeWhileARuleIsBeingAdded() {
    item.configuration = Configuration.parse(withoutTheRule()).next(CONFIGURATION.yaml()).next();
    item.live(put(OWNER, 1, "old").in(life(1)));
    item.live(put(VERDICT, 1, "ok").in(life(1)));
    item.live(put(OWNER, 1, "new").in(life(2)));
    assertThat(served(VERDICT)).isNull();
  }

  @Test
  void earlierLifesTakedownIsKeptForARollbackOfItsRule() {
    item.live(put(OWNER, 1, "old").in(life(1)));
    item.live(put(VERDICT, 6, "down").in(life(1)));
    item.configuration =
        Transition.retire(Transition.switchOver(CONFIGURATION.next(withoutTheRule()).next()));
    item.live(put(OWNER, 1, "new").in(life(2)));
    item.live(put(VERDICT, 1, "ok").in(life(2)));
    assertThat(isTakenDown()).isTrue();
  }

  @Test
  void newLifeTakesNoUnchangedValueFromTheOld() {
    item.live(put(OWNER, 1, "old").in(life(1)));
    Change amend = new Change.Amend(A, OWNER, Version.of(2), Fields.of(Fields.Marker.KEEP));
    assertThat(item.live(amend.in(life(2)))).isEqualTo(CONFLICT);
  }

  @Test
  void rowOfAnyLifeOutlastsALifeButNotADelete() {
    item.live(put(OWNER, 1, "old").in(life(1)));
    item.live(put(NOTE, 1, "row").in(Life.ANY));
    item.live(put(OWNER, 2, "new").in(life(2)));
    assertThat(served(NOTE)).isEqualTo("row");

    item.live(delete(3));
    assertThat(item.cell(NOTE).version()).isNull();
    item.live(put(NOTE, 4, "early").in(Life.NEXT));
    item.live(put(OWNER, 5, "newer").asCreation(null));
    assertThat(served(NOTE)).isEqualTo("early");
  }

  @Test
  void replayForTheNextLifeWaitsOnATombstone() {
    item.live(delete(1).in(life(1)));
    assertThat(item.live(new Change.Replay(put(NOTE, 1, "new"), 5000).in(life(2))))
        .isEqualTo(APPLIED);
    item.live(put(OWNER, 1, "new").in(life(2)));
    assertThat(served(NOTE)).isEqualTo("new");
  }

  private static Change tag(String tag, long version) {
    return Change.Children.some(
        A, TAGS, List.of(Child.live(tag, Version.of(version), Fields.of(null, tag))));
  }

  @Test
  void copyOfChildrenThatNamedNoLifeLeavesTheNextItemAlone() {
    for (int first : new int[] {1, 9}) {
      item = newItem();
      item.live(put(OWNER, 1, "old").in(life(1)));
      item.live(tag("old", 5));
      item.live(put(OWNER, 1, "new").in(life(2)));
      item.live(tag("new", first).in(life(2)));

      assertThat(item.live(tag("old", 5))).isEqualTo(INVALID);
      assertThat(item.live(tag("next", 6))).isEqualTo(APPLIED);
      assertThat(item.cell(TAGS).fields().get(1)).isEqualTo(List.of("new", "next"));
    }
  }

  @Test
  void soDoesOneThatWasAnsweredDeletedThoughTheNextItemHasPassedIt() {
    item.live(delete(1));
    item.live(tag("old", 5));
    item.live(put(OWNER, 2, "new").asCreation(null));
    item.live(tag("new", 9));
    assertThat(item.live(tag("old", 5))).isEqualTo(INVALID);
  }

  @Test
  void derivedGroupThatARollbackBringsBackGoesOnAboveAnEarlierLifesVersion() {
    item.configuration =
        Configuration.parse(
            CONFIGURATION.yaml()
                + "  terms: {derive: {from: [note.text, verdict.state]}, fields: {all: keyword}}");
    item.live(put(OWNER, 1, "old").in(life(1)));
    item.live(put(NOTE, 7, "old").in(life(1)));
    Version shown = item.cell(item.configuration.group("terms").id()).owed();

    install(item.configuration.next(CONFIGURATION.yaml()).next());
    item.live(put(OWNER, 1, "new").in(life(2)));
    install(item.configuration.rollback().next());
    item.live(put(VERDICT, 1, "ok").in(life(2)));

    assertThat(item.cell(item.configuration.group("terms").id()).owed()).isGreaterThan(shown);
  }

  private void install(Configuration next) {
    item.configuration =
        next.building() == null ? next : Transition.retire(Transition.switchOver(next));
  }
}
