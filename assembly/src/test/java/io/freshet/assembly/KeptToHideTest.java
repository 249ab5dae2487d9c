package io.freshet.assembly;

import static io.freshet.assembly.JudgedItem.ID;
import static io.freshet.assembly.JudgedItem.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.freshet.model.Change;
import io.freshet.model.Change.Children.Extent;
import io.freshet.model.Child;
import io.freshet.model.ChildList;
import io.freshet.model.Fields;
import io.freshet.model.Life;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What is kept of a missing row hides its item, and does no other harm. */
class KeptToHideTest {
  private static final Instant PAST = NOW.minusSeconds(60);
  private static final Instant FUTURE = NOW.plusSeconds(60);
  private static final String SERVE = "serve: {from: rights.publish_at, until: deal.ends_at}\n";
  private static final String TIMED =
      """
      owner: catalog
      groups:
        catalog: {fields: {title: text}}
        rights: {fields: {publish_at: timestamp, deal: keyword, holder: text}}
        deal: {link: rights.deal, fields: {ends_at: timestamp, price: long}}
      """;
  private static final String CREDITED =
      """
      owner: catalog
      groups:
        catalog: {fields: {title: text}}
        credits: {many: true, fields: {creator: keyword, role: keyword}}
        creator: {link: credits.creator, fields: {banned: boolean}, hide_when: {banned: true}}
      """;
  private static final String DERIVED =
      """
      owner: catalog
      groups:
        catalog: {fields: {title: text}}
        captions: {fields: {text: text}}
        terms: {derive: {from: [catalog.title, captions.text]}, fields: {words: keyword}}
        spam: {derive: {from: [catalog.title, captions.text], model: 1, timeout_ms: 1}, fields: {words: keyword}, hide_when: {words: [pills]}}
      """;

  @Test
  void ofAMissingRowAndItsParentOnlyTheTimesAreServed() {
    JudgedItem item = timed(PAST, FUTURE);
    item.withdraw("rights");

    assertThat(item.isVisible()).isTrue();
    assertThat(item.served("rights")).isEqualTo(Fields.of(PAST));
    assertThat(item.served("deal")).isEqualTo(Fields.of(FUTURE));
  }

  @Test
  void rollbackBringsBackTheEmbargoOfARowThatWentMeanwhile() {
    JudgedItem item = timed(FUTURE, FUTURE);
    item.install(item.configuration.next(TIMED));
    item.withdraw("rights");
    assertThat(item.isVisible()).isTrue();
    assertThat(item.served("rights"))
        .as("no rollback builds it again")
        .isEqualTo(Fields.of(FUTURE));

    item.install(item.configuration.rollback());
    assertThat(item.isVisible()).isFalse();
  }

  @Test
  void expiryThatItsParentsDeleteOvertookStillCounts() {
    JudgedItem item = timed(PAST, FUTURE);
    item.write(new Change.Remove(ID, item.id("deal"), Version.of(20)));
    item.write(new Change.Put(ID, item.id("deal"), Version.of(19), Fields.of(PAST, 5L)));
    item.settle();

    assertThat(item.isVisible()).isFalse();
    assertThat(item.served("deal")).isEqualTo(Fields.of(PAST));
  }

  @Test
  void lateValueOfADeletedParentKeepsItsLinkToABan() {
    JudgedItem item =
        new JudgedItem(
            """
            owner: catalog
            groups:
              catalog: {fields: {creator: keyword}}
              creator: {link: catalog.creator, fields: {network: keyword, banned: boolean}, hide_when: {banned: true}}
              network: {link: creator.network, fields: {banned: boolean}, hide_when: {banned: true}}
            """);
    item.put("catalog", "it");
    item.put("creator", "it");
    item.put("network", true);
    item.write(new Change.Remove(ID, item.id("creator"), Version.of(20)));
    item.write(new Change.Put(ID, item.id("creator"), Version.of(19), Fields.of("it")));
    item.settle();

    assertThat(item.isVisible()).isFalse();
  }

  @Test
  void newItemInheritsOnlyTheTimesUntilItsOwnRowComes() {
    JudgedItem item = timed(FUTURE, PAST);
    delete(item);
    create(item);
    assertThat(item.isVisible()).isFalse();
    assertThat(item.served("rights")).isEqualTo(Fields.of(FUTURE));

    item.put("rights", null, null, "another studio");
    item.settle();
    assertThat(item.isVisible()).isTrue();
    assertThat(item.served("deal")).isEqualTo(Fields.EMPTY);
  }

  @Test
  void lastWordOnADeletedItemsTimesHoldsForTheNextItem() {
    JudgedItem item = timed(PAST, FUTURE);
    delete(item);
    assertThat(item.put("rights", FUTURE)).isEqualTo(Outcome.DELETED);
    item.write(new Change.Put(ID, item.id("rights"), Version.of(3), Fields.of(PAST)));
    create(item);
    assertThat(item.isVisible()).isFalse();

    delete(item);
    item.write(new Change.Remove(ID, item.id("rights"), item.nextVersion()));
    create(item);
    assertThat(item.isVisible()).isTrue();
    assertThat(item.served("rights")).isNull();
  }

  @Test
  void newLifeStartsItsVersionsAgainThoughTheOldOneLeftAnEmbargo() {
    JudgedItem item = timed(FUTURE, FUTURE);
    for (int life = 1; life <= 2; life++) {
      item.write(
          new Change.OfLife(
              new Change.Put(ID, 0, item.nextVersion(), Fields.of("rye")),
              new Life(Version.of(life))));
    }
    assertThat(item.isVisible()).isFalse();
    Version shown = item.stated("rights").version();

    Change.Put first = new Change.Put(ID, item.id("rights"), Version.of(1), Fields.of(PAST));
    assertThat(item.write(new Change.OfLife(first, new Life(Version.of(2)))))
        .isEqualTo(Outcome.APPLIED);
    assertThat(item.isVisible()).isTrue();
    assertThat(item.stated("rights").version().isAfter(shown)).isTrue();
  }

  @Test
  void counterOfTheNextLifeKeepsTheEmbargoAndTakesNoHarmlessLink() {
    for (boolean namesLife : new boolean[] {true, false}) {
      JudgedItem item =
          new JudgedItem(
              TIMED
                      .replace("rights: {f", "rights: {versions: staging, f")
                      .replace("holder: text", "views: long")
                  + SERVE);
      item.write(inLife(1, new Change.Put(ID, 0, item.nextVersion(), Fields.of("rye"))));
      item.write(
          new Change.Patch(
              ID, item.id("rights"), Fields.of(FUTURE, "it"), new Change.WriterSeq("w", 1)));
      item.write(inLife(2, new Change.Put(ID, 0, item.nextVersion(), Fields.of("spelt"))));
      item.settle();
      Change view =
          new Change.Add(
              ID, item.id("rights"), Fields.of(null, null, 1L), new Change.WriterSeq("w", 2));
      item.write(namesLife ? inLife(2, view) : view);
      item.settle();

      assertThat(item.isVisible()).isFalse();
      assertThat(item.served("rights")).isEqualTo(Fields.of(FUTURE, null, 1L));
    }
  }

  @Test
  void harmlessLinkOfAnEarlierLifeLeavesNothingOnALivingItem() {
    JudgedItem item = new JudgedItem(TIMED + SERVE);
    item.write(inLife(2, new Change.Put(ID, 0, item.nextVersion(), Fields.of("rye"))));
    item.write(inLife(1, rights(item, 1, null, "it", "a studio")));
    item.settle();
    assertThat(item.stated("rights").version()).isNull();

    item.put("deal", PAST);
    item.settle();
    assertThat(item.isVisible()).isTrue();
  }

  @Test
  void timesAndLinksOfEarlierLivesGiveOneRecordInAnyOrder() {
    Random random = new Random(1);
    for (int run = 0; run < 3000; run++) {
      JudgedItem ordered = new JudgedItem(TIMED + SERVE);
      JudgedItem shuffled = new JudgedItem(TIMED + SERVE);
      List<Change> lines = new ArrayList<>();
      for (int life = 1; life <= 3; life++) {
        lines.add(inLife(life, new Change.Put(ID, 0, Version.of(1), Fields.of("rye"))));
        for (int version = 1; version <= 2; version++) {
          Instant time = Arrays.asList(null, PAST, FUTURE).get(random.nextInt(3));
          String deal = Arrays.asList(null, "it", "harmless").get(random.nextInt(3));
          if (random.nextInt(life + 1) == 0) {
            lines.add(inLife(life, rights(ordered, version, time, deal, "a studio")));
          }
        }
        if (life < 3 && random.nextBoolean()) {
          lines.add(inLife(life, new Change.Delete(ID, 0, Version.of(2))));
        }
      }
      for (JudgedItem item : List.of(ordered, shuffled)) {
        item.put("deal", PAST);
        for (Change line : lines) {
          item.write(line);
          if (random.nextBoolean()) {
            item.settle();
          }
        }
        item.settle();
        if (item.equals(ordered)) {
          lines.addAll(List.copyOf(lines));
          Collections.shuffle(lines, random);
        }
      }

      assertThat(shuffled.isVisible()).as("%s", lines).isEqualTo(ordered.isVisible());
      assertThat(shuffled.served("rights")).as("%s", lines).isEqualTo(ordered.served("rights"));
    }
  }

  @ParameterizedTest
  @CsvSource({"it, true", "harmless, true", "it, false", "harmless, false"})
  void lateLinkBindsTheNextItemOnlyIfItsParentHides(String creator, boolean writesAChild) {
    JudgedItem item = new JudgedItem(CREDITED);
    item.put("catalog", "rye");
    item.put("creator", true);
    item.write(credit(item, "1", "another", Extent.SOME));
    item.settle();
    delete(item);
    item.write(credit(item, "1", creator, Extent.SOME));
    item.write(new Change.Create(ID, 0, item.nextVersion(), Fields.of("again")));
    if (writesAChild) {
      item.write(credit(item, "2", null, Extent.SOME));
    }
    assertThat(item.isVisible()).as("before the parent is read").isFalse();
    item.settle();

    assertThat(item.isVisible()).isEqualTo(creator.equals("harmless"));
    if (item.isVisible()) {
      assertThat(ChildList.read(item.stated("credits").valueOrEmpty(_ -> Fields.EMPTY)))
          .map(Child::key)
          .isEqualTo(writesAChild ? List.of("2") : List.of());
    }
  }

  @Test
  void olderLineLiftsNoInheritedEmbargoAfterVersionsAreConverted() {
    JudgedItem item = new JudgedItem(TIMED + SERVE);
    Change free =
        new Change.Put(ID, item.id("rights"), Version.of(1_790_000_000_000L), Fields.EMPTY);
    item.put("catalog", "rye");
    item.write(
        new Change.Put(ID, item.id("rights"), Version.of(1_790_000_005_000L), Fields.of(FUTURE)));
    delete(item);
    create(item);
    item.install(
        item.configuration.next(
            TIMED.replace("rights: {f", "rights: {version_unit: milliseconds, f") + SERVE));

    assertThat(item.write(free)).isEqualTo(Outcome.SUPERSEDED);
    assertThat(item.isVisible()).isFalse();
  }

  @Test
  void announcedTimeOutlastsItsItem() {
    JudgedItem item = timed(PAST, FUTURE);
    item.write(new Change.Announce(ID, item.id("rights"), item.nextVersion()));
    delete(item);
    create(item);

    assertThat(item.isVisible()).isFalse();
  }

  @Test
  void paymentOfADeletedItemsDebtLeavesOnlyItsTime() {
    for (Instant time : List.of(PAST, FUTURE)) {
      for (boolean meetsTombstone : new boolean[] {true, false}) {
        JudgedItem item = timed(PAST, FUTURE);
        Change.Put owed =
            new Change.Put(
                ID, item.id("rights"), item.nextVersion(), Fields.of(time, null, "a studio"));
        item.write(new Change.Announce(ID, owed.group(), owed.version()));
        delete(item);
        if (meetsTombstone) {
          assertThat(item.write(owed)).isEqualTo(Outcome.DELETED);
        }
        create(item);
        assertThat(item.write(owed)).isEqualTo(Outcome.SUPERSEDED);
        item.settle();

        assertThat(item.isVisible()).isEqualTo(time.equals(PAST));
        assertThat(item.served("rights")).isEqualTo(Fields.of(time));
      }
    }
  }

  @Test
  void deadLetterOfADeletedItemHoldsTheNextUntilItIsReplayedOrDiscarded() {
    for (boolean isLate : new boolean[] {true, false}) {
      for (boolean replays : new boolean[] {true, false}) {
        JudgedItem item = timed(PAST, FUTURE);
        int rights = item.id("rights");
        Version stored = item.stated("rights").version();
        if (isLate) {
          delete(item);
        }
        item.write(new Change.Withhold(ID, rights, stored, 5000));
        delete(item);
        create(item);
        item.withdraw("rights");
        item.write(new Change.Release(ID, rights, 5001));
        assertThat(item.isVisible()).isFalse();

        item.write(
            replays
                ? new Change.Replay(new Change.Put(ID, rights, stored, Fields.of(FUTURE)), 5000)
                : new Change.Release(ID, rights, 5000));
        item.settle();
        assertThat(item.served("rights")).isEqualTo(Fields.of(replays ? FUTURE : PAST));
        assertThat(item.isVisible()).isEqualTo(!replays);
      }
    }
  }

  @Test
  void lookupPaysAnAnnouncementThatTheDeleteOvertook() {
    JudgedItem item =
        new JudgedItem(TIMED.replace("rights: {f", "rights: {lookup: {url: x}, f") + SERVE);
    item.put("catalog", "rye");
    Version owed = item.nextVersion();
    delete(item);
    item.write(new Change.Announce(ID, item.id("rights"), owed));
    create(item);
    assertThat(item.isVisible()).isFalse();

    item.write(new Change.Fetched(ID, item.id("rights"), owed, Fields.of(PAST, null, "old"), owed));
    assertThat(item.isVisible()).isTrue();
    assertThat(item.served("rights")).isEqualTo(Fields.of(PAST));
  }

  @Test
  void linkThatADeletedItemOwedIsFollowed() {
    for (boolean isBanned : new boolean[] {true, false}) {
      JudgedItem item = new JudgedItem(CREDITED);
      item.put("catalog", "rye");
      item.put("creator", isBanned);
      Change.Children owed = credit(item, "1", "it", Extent.ALL);
      item.write(new Change.Announce(ID, owed.group(), owed.version()));
      delete(item);
      create(item);
      assertThat(item.isVisible()).isFalse();

      item.write(owed);
      assertThat(item.isVisible()).as("before the parent is read").isFalse();
      item.settle();
      assertThat(item.isVisible()).isEqualTo(!isBanned);
      assertThat(item.served("credits")).isEqualTo(isBanned ? Fields.EMPTY : null);
    }
  }

  @Test
  void rollbackBringsBackTheEmbargoOfAnIdThatWasUsedAgainMeanwhile() {
    for (String without :
        List.of(
            "{owner: catalog, groups: {catalog: {fields: {title: text}}}}",
            TIMED.replace("publish_at: timestamp, ", ""))) {
      JudgedItem item = timed(FUTURE, FUTURE);
      item.install(item.configuration.next(without));
      delete(item);
      create(item);
      item.install(item.configuration.rollback());
      item.write(new Change.Rederive(ID, item.id("deal")));
      item.settle();

      assertThat(item.isVisible()).isFalse();
      assertThat(item.served("rights")).isEqualTo(Fields.of(FUTURE));
    }
  }

  @Test
  void childsLinkToABanOutlastsItsItem() {
    JudgedItem item = deletedUnderABan();
    item.erase();
    create(item);
    assertThat(item.isVisible()).isFalse();
    assertThat(item.served("credits")).isEqualTo(Fields.EMPTY);

    item.write(credit(item, "0", null, Extent.SOME));
    item.settle();
    assertThat(item.isVisible()).as("after a child that names no creator").isFalse();

    item.write(credit(item, "1", null, Extent.SOME));
    item.settle();
    assertThat(item.isVisible()).isTrue();
  }

  @Test
  void statedChildrenOfEitherItemLiftTheInheritedBan() {
    JudgedItem old = deletedUnderABan();
    old.write(credit(old, "1", null, Extent.SOME));
    create(old);
    assertThat(old.isVisible()).isTrue();

    JudgedItem next = deletedUnderABan();
    create(next);
    next.write(credit(next, "7", "own", Extent.SOME));
    next.settle();
    assertThat(next.isVisible()).isTrue();
    assertThat(next.served("credits").get(1)).isEqualTo(List.of("own"));
  }

  @Test
  void lateLineThatClearsTheFirstLinkLeavesTheNextChildsBan() {
    JudgedItem item = new JudgedItem(CREDITED);
    item.put("catalog", "rye");
    item.put("creator", true);
    item.write(credit(item, "1", "it", Extent.SOME));
    item.write(credit(item, "2", "it", Extent.SOME));
    item.settle();
    delete(item);
    item.write(credit(item, "1", null, Extent.SOME));
    create(item);

    assertThat(item.isVisible()).isFalse();
  }

  @Test
  void notFoundEndsNoLateTimeOfAGroupThatHadNoValue() {
    for (boolean comesFirst : new boolean[] {true, false}) {
      JudgedItem item =
          new JudgedItem(TIMED.replace("rights: {f", "rights: {lookup: {url: x}, f") + SERVE);
      item.put("catalog", "rye");
      Version gone = Version.of(2);
      List<Change> notFound =
          List.of(
              new Change.Announce(ID, item.id("rights"), gone),
              new Change.Withdraw(ID, item.id("rights"), gone, gone));
      notFound.stream().filter(_ -> comesFirst).forEach(item::write);
      delete(item);
      item.write(rights(item, 1, FUTURE));
      create(item);
      notFound.stream().filter(_ -> !comesFirst).forEach(item::write);

      assertThat(item.isVisible()).as("first: %s", comesFirst).isFalse();
    }
  }

  @Test
  void lateChildrenAreMergedIntoTheKeptOnesByKey() {
    JudgedItem item = deletedUnderABan();
    List<Child> children = new ArrayList<>();
    for (String key : List.of("3", "2", "0")) {
      children.add(Child.live(key, item.nextVersion(), Fields.of(null, "of " + key)));
    }
    item.write(Change.Children.some(ID, item.id("credits"), children));

    assertThat(item.stated("credits").marks().earlier().writes())
        .map(write -> write.fields().get(1))
        .isEqualTo(List.of("of 0", "it", "of 2", "of 3"));
  }

  @Test
  void earlyChildOfASkippedLifeLiftsNoBan() {
    JudgedItem item = new JudgedItem(CREDITED);
    item.put("creator", true);
    item.write(inLife(1, new Change.Put(ID, 0, item.nextVersion(), Fields.of("rye"))));
    item.write(inLife(1, credit(item, "2", "it", Extent.SOME)));
    item.settle();
    item.write(inLife(2, credit(item, "1", null, Extent.SOME)));
    item.write(inLife(3, new Change.Put(ID, 0, item.nextVersion(), Fields.of("spelt"))));
    item.settle();

    assertThat(item.isVisible()).isFalse();
  }

  @Test
  void lateMoveOfAKeptLinkIsFollowed() {
    JudgedItem item = timed(PAST, PAST);
    delete(item);
    item.put("rights", null, "another", "a studio");
    item.put("rights", null, "it", "a studio");
    create(item);
    assertThat(item.isVisible()).isFalse();

    delete(item);
    item.put("rights", null, "another", "a studio");
    create(item);
    assertThat(item.isVisible()).isTrue();
    assertThat(item.served("rights")).isNull();
  }

  @Test
  void parentsDeleteSettlesOnlyItsOwnAnnouncement() {
    for (int deletedAt : new int[] {20, 21}) {
      JudgedItem item =
          new JudgedItem(TIMED.replace("deal: {link", "deal: {lookup: {url: x}, link") + SERVE);
      item.put("catalog", "rye");
      item.put("rights", PAST, "it");
      item.write(new Change.Announce(ID, item.id("deal"), Version.of(20)));
      item.write(new Change.Remove(ID, item.id("deal"), Version.of(deletedAt)));
      item.settle();

      assertThat(item.isVisible()).isEqualTo(deletedAt == 20);
    }
  }

  /**
   * Each event is an announcement, a put, an embargo, a delete, a "not found", or the item's delete
   * (x) or creation, with its version.
   */
  @ParameterizedTest
  @CsvSource({
    "deal, a21 d21, true",
    "deal, a20 a21 d21, false",
    "deal, a21 a20 d21, false",
    "deal, a21 d21 a20, false",
    "deal, a20 a21 p20 d21 a20, true",
    "deal, a19 a20 a21 p19 d21, false",
    "deal, a20 n21, false",
    "rights, a21 n21, true",
    "rights, a20 n21 n22, false",
    "rights, a20 a21 n21, false",
    "rights, a20 n21 p22, true",
    "rights, a20 a21 d21, true",
    "rights, a20 a21 n21 x30 c31, false",
    "rights, a20 a21 x30 c31 n21, false",
    "rights, a20 x30 a21 c31 n21, false",
    "rights, a20 x30 c31 a21 n21, false",
    "rights, a20 x30 n21 c31 n22, false",
    "rights, a20 x30 c31 n21 p22, true",
    "rights, a21 x30 c31 n21, true",
    "rights, a20 n21 x30 c31 p22, true",
    "rights, x30 e20 c31 a21 n21, false",
    "rights, a21 n21 x30 e20 c31, false",
    "rights, a21 n21 x30 c31 e20, false",
    "rights, a21 n21 x30 c31 x32 e20 c33, false",
    "rights, e19 a21 n21 x30 p20 c31, true",
    "rights, e19 a21 n21 x30 p20 c31 e19, true",
    "rights, a21 n21 a20, false",
    "rights, p20 a21 n21 a20 a21, true",
    "rights, a20 n21 p20, true",
    "rights, a19 n21 a20 p19, false",
    "rights, a19 a20 n21 p19 p20, true",
    "rights, a20 n21 e20, false",
    "rights, a21 n21 e20 p19, false",
    "rights, a21 n21 e19 p20, true",
    "rights, a20 a22 n21 n22, false",
    "rights, a21 n21 a22 a20 n22, false",
    "deal, a21 n21 a20, false",
    "deal, a20 n21 p20, true"
  })
  void rowThatIsGoneEndsNoDebtOfAnEarlierVersion(String name, String events, boolean isVisible) {
    JudgedItem item =
        new JudgedItem(
            TIMED.replace("  " + name + ": {", "  " + name + ": {lookup: {url: x}, ") + SERVE);
    item.put("catalog", "rye");
    item.put("rights", PAST, "it");
    int group = item.id(name);
    for (String event : Splitter.on(' ').split(events)) {
      Version version = Version.of(Long.parseLong(event.substring(1)));
      item.write(
          switch (event.charAt(0)) {
            case 'a' -> new Change.Announce(ID, group, version);
            case 'p' -> new Change.Put(ID, group, version, Fields.EMPTY);
            case 'e' -> new Change.Put(ID, group, version, Fields.of(FUTURE));
            case 'd' -> new Change.Remove(ID, group, version);
            case 'x' -> new Change.Delete(ID, 0, version);
            case 'c' -> new Change.Create(ID, 0, version, Fields.of("again"));
            default -> new Change.Withdraw(ID, group, item.stated(name).version(), version);
          });
    }
    item.settle();

    assertThat(item.isVisible()).isEqualTo(isVisible);
  }

  @Test
  void staleInputWithoutAValueMakesWhatIsDerivedFromItPending() {
    for (boolean hadOneInAnEarlierLife : new boolean[] {true, false}) {
      JudgedItem item =
          new JudgedItem(DERIVED.replace("captions: {f", "captions: {serve_stale: true, f"));
      item.write(inLife(1, new Change.Put(ID, 0, item.nextVersion(), Fields.of("rye"))));
      if (hadOneInAnEarlierLife) {
        item.put("captions", "oats");
      }
      item.settle();
      item.write(
          inLife(
              hadOneInAnEarlierLife ? 2 : 1,
              new Change.Announce(ID, item.id("captions"), item.nextVersion())));

      assertThat(item.served("terms")).isNull();
    }
  }

  @Test
  void groupThatARollbackBringsBackIsNotPendingBelowWhatItServed() {
    String without =
        "owner: catalog\ngroups:\n  catalog: {fields: {title: text}}\n  captions: {fields: {text: text}}\n";
    JudgedItem item =
        new JudgedItem(
            without + "  terms: {derive: {from: [captions.text]}, fields: {words: keyword}}");
    item.write(inLife(1, new Change.Put(ID, 0, item.nextVersion(), Fields.of("rye"))));
    item.put("captions", "oats");
    item.settle();
    Version served = item.shownVersion("terms");

    item.install(item.configuration.next(without));
    item.write(inLife(2, new Change.Announce(ID, item.id("captions"), Version.of(1))));
    item.install(item.configuration.rollback());
    assertThat(item.shownVersion("terms")).isEqualTo(served);

    item.write(inLife(2, new Change.Put(ID, item.id("captions"), Version.of(1), Fields.of("new"))));
    assertThat(item.shownVersion("terms")).isGreaterThan(served);
  }

  @Test
  void inputThatWasKeptForAnOwedVerdictGoesOnceThatIsHarmless() {
    JudgedItem item = derived("oats");
    item.put("catalog", "spelt");
    item.withdraw("captions");
    item.settle();

    assertThat(item.isVisible()).isTrue();
    assertThat(item.stated("captions").fields()).isEqualTo(Fields.EMPTY);
    assertThat(List.of(item.served("terms"), item.served("spam")))
        .containsOnly(Fields.of(List.of("spelt")));
  }

  @Test
  void changeOfAClassifiersSettingsKeepsNoInput() {
    JudgedItem item = derived("oats");
    item.install(item.configuration.next(DERIVED.replace("timeout_ms: 1", "timeout_ms: 2")));
    item.withdraw("captions");

    assertThat(item.stated("captions").fields()).isEqualTo(Fields.EMPTY);
  }

  @Test
  void onlyAGroupThatCanHideIsDerivedFromAKeptInput() {
    JudgedItem item = derived("pills");
    item.withdraw("captions");
    item.settle();

    assertThat(item.isVisible()).isFalse();
    assertThat(item.served("captions")).isEqualTo(Fields.EMPTY);
    assertThat(item.served("terms")).isEqualTo(Fields.of(List.of("rye")));
  }

  private static Change.Children credit(
      JudgedItem item, String key, String creator, Extent extent) {
    Child child = Child.live(key, item.nextVersion(), Fields.of(null, creator, "director"));
    return new Change.Children(
        ID, item.id("credits"), child.version(), List.of(child), extent, null);
  }

  private static JudgedItem deletedUnderABan() {
    JudgedItem item = new JudgedItem(CREDITED);
    item.put("catalog", "rye");
    item.put("creator", true);
    item.write(credit(item, "1", "it", Extent.SOME));
    item.write(credit(item, "2", "another", Extent.SOME));
    item.settle();
    delete(item);
    return item;
  }

  private static Change rights(JudgedItem item, int version, Object... values) {
    return new Change.Put(ID, item.id("rights"), Version.of(version), Fields.of(values));
  }

  private static Change inLife(int life, Change change) {
    return new Change.OfLife(change, new Life(Version.of(life)));
  }

  private static void delete(JudgedItem item) {
    item.write(new Change.Delete(ID, 0, item.nextVersion()));
  }

  private static void create(JudgedItem item) {
    item.write(new Change.Create(ID, 0, item.nextVersion(), Fields.of("again")));
    item.settle();
  }

  private static JudgedItem timed(Instant from, Instant until) {
    JudgedItem item = new JudgedItem(TIMED + SERVE);
    item.put("catalog", "rye");
    item.put("rights", from, "it", "a studio");
    item.put("deal", until, 5L);
    item.settle();
    return item;
  }

  private static JudgedItem derived(String captions) {
    JudgedItem item = new JudgedItem(DERIVED);
    item.put("catalog", "rye");
    item.put("captions", captions);
    item.settle();
    return item;
  }
}
