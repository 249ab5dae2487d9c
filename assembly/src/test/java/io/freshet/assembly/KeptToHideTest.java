package io.freshet.assembly;

import static io.freshet.assembly.JudgedItem.ID;
import static io.freshet.assembly.JudgedItem.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Child;
import io.freshet.model.Fields;
import io.freshet.model.Life;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  void rowOfAnEarlierLifeLeavesNothingOnALivingItem() {
    JudgedItem item = new JudgedItem(TIMED + SERVE);
    item.write(inLife(2, new Change.Put(ID, 0, item.nextVersion(), Fields.of("rye"))));
    item.write(
        inLife(
            1, new Change.Put(ID, item.id("rights"), item.nextVersion(), Fields.of(PAST, "it"))));

    assertThat(item.stated("rights").version()).isNull();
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
  @ExpectedToFail(value = "delete-drops-announced-embargo", withExceptions = AssertionError.class)
  void announcedTimeOutlastsItsItem() {
    JudgedItem item = timed(PAST, FUTURE);
    item.write(new Change.Announce(ID, item.id("rights"), item.nextVersion()));
    delete(item);
    create(item);

    assertThat(item.isVisible()).isFalse();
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
  @ExpectedToFail(
      value = "childs-link-to-ban-ends-with-its-item",
      withExceptions = AssertionError.class)
  void childsLinkToABanOutlastsItsItem() {
    JudgedItem item =
        new JudgedItem(
            """
            owner: catalog
            groups:
              catalog: {fields: {title: text}}
              credits: {many: true, fields: {creator: keyword}}
              creator: {link: credits.creator, fields: {banned: boolean}, hide_when: {banned: true}}
            """);
    item.put("catalog", "rye");
    item.put("creator", true);
    Child credit = Child.live("1", item.nextVersion(), Fields.of(null, "it"));
    item.write(
        new Change.Children(
            ID,
            item.id("credits"),
            credit.version(),
            List.of(credit),
            Change.Children.Extent.SOME,
            null));
    delete(item);
    create(item);

    assertThat(item.isVisible()).isFalse();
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
