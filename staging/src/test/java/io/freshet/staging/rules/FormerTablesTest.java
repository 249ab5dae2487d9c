package io.freshet.staging.rules;

import static io.freshet.model.Outcome.APPLIED;
import static io.freshet.model.Outcome.DELETED;
import static io.freshet.model.Outcome.INVALID;
import static io.freshet.model.Outcome.SUPERSEDED;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Child;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.TableHistory;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Only the configuration's history says that a stored version is a former table's. */
class FormerTablesTest {
  private static final ItemId A = ItemId.of("a");
  private static final int BLOCKS = 1;
  private static final String YAML =
      "{owner: catalog, groups: {catalog: {fields: {title: text}}, blocks: {many: true, fields: {kind: keyword}}}, sources: {%s}}";
  private static final String TABLES =
      "s: {type: postgres, tables: [{group: catalog}, {group: blocks}]}";
  private static final String TOPICS =
      "s: {type: kafka, group: catalog}, t: {type: kafka, group: blocks}";
  private static final Version OF_TABLE = Version.of(60_000_001, 22_228_064, 0);
  private static final Version LOOKS_ALIKE = Version.of(8, 2_000_000, 0);

  private final Item item = new Item();

  private void start(String sources) {
    item.configuration = Configuration.parse(YAML.formatted(sources));
  }

  /** Installs the next configuration as the item's edition would. */
  private void change(String sources) {
    Configuration next = item.configuration.next(YAML.formatted(sources)).next();
    item.configuration =
        Configuration.decode(
            (item.edition.isSince07() ? TableHistory.notedIn(next, item.configuration) : next)
                .encode());
  }

  private static Change.Put put(Version version) {
    return new Change.Put(A, 0, version, Fields.of("title"));
  }

  private static Change event(Change change, long offset) {
    return Item.event(change, new Change.Place(1, offset));
  }

  private static Child block(String key, Version version, String kind) {
    return Child.live(key, version, Fields.of(null, kind));
  }

  @Test
  void olderWriteLosesToAVersionThatOnlyLooksLikeATables() {
    start(TOPICS);
    for (int changes = 0; changes < 3; changes++) {
      item.live(put(LOOKS_ALIKE));
      assertThat(item.live(put(Version.of(7)))).isEqualTo(SUPERSEDED);
      assertThat(item.live(event(put(Version.of(7)), 1))).isEqualTo(SUPERSEDED);
      assertThat(item.live(new Change.Announce(A, 0, Version.of(7)))).isEqualTo(SUPERSEDED);
      change(TOPICS + ", other%d: {type: kafka, group: catalog}".formatted(changes));
    }

    item.live(new Change.Delete(A, 0, Version.of(9, 2_000_000, 0)));
    assertThat(item.live(new Change.Create(A, 0, Version.of(7), Fields.of("old"))))
        .isEqualTo(DELETED);
  }

  @Test
  void tombstoneOfADeleteWithoutAVersionKeepsAnOlderCreationOut() {
    start(TOPICS);
    item.live(put(Version.of(8, 2_000_000)));
    item.live(new Change.DeleteLatest(A, 0, new Change.Place(1, 1)));

    assertThat(item.live(new Change.Create(A, 0, Version.of(8, 5), Fields.of("old"))))
        .isEqualTo(DELETED);
  }

  @ParameterizedTest
  @EnumSource(names = {"WITH_ONE_ORDER", "WITH_RISING_CELLS"})
  void topicTakesOverAGroup(Edition edition) {
    item.edition = edition;
    start(TABLES);
    item.live(put(OF_TABLE));
    assertThat(item.live(event(put(Version.of(8)), 1))).isEqualTo(SUPERSEDED);

    change(TOPICS);
    assertThat(item.bulk(put(Version.of(7)))).isEqualTo(INVALID);
    assertThat(item.live(event(put(Version.of(8, 2, 1)), 1))).isEqualTo(APPLIED);
    assertThat(item.cell(0).version()).isGreaterThan(OF_TABLE);
    assertThat(item.live(put(Version.of(7)))).isEqualTo(SUPERSEDED);
  }

  @ParameterizedTest
  @EnumSource(names = {"WITH_ONE_ORDER", "WITH_RISING_CELLS"})
  void itDoesSoWithVersionsOfOnePart(Edition edition) {
    item.edition = edition;
    start(TABLES);
    item.live(put(OF_TABLE));
    change(TOPICS);
    assertThat(item.live(event(put(Version.of(8)), 1))).isEqualTo(APPLIED);
    assertThat(item.cell(0).version()).isGreaterThan(OF_TABLE);
    assertThat(item.live(put(Version.of(7)))).isEqualTo(SUPERSEDED);
  }

  @ParameterizedTest
  @EnumSource(names = {"WITH_ONE_ORDER", "WITH_RISING_CELLS"})
  void itDoesSoJustBelowTheTablesVersion(Edition edition) {
    item.edition = edition;
    start(TABLES);
    item.live(put(OF_TABLE.withPart(0, 9)));
    change(TOPICS);
    assertThat(item.live(event(put(Version.of(8, 2, 1)), 1))).isEqualTo(APPLIED);
  }

  @ParameterizedTest
  @EnumSource(names = {"WITH_ONE_ORDER", "WITH_RISING_CELLS"})
  void topicTakesOverChildren(Edition edition) {
    item.edition = edition;
    start(TABLES);
    List<Child> rows = List.of(block("1", OF_TABLE, "none"));
    item.live(new Change.Children(A, BLOCKS, OF_TABLE, rows, Change.Children.Extent.ALL, null));

    change(TOPICS);
    item.bulk(Change.Children.some(A, BLOCKS, List.of(block("2", Version.of(8), "regional"))));
    item.live(Change.Children.some(A, BLOCKS, List.of(block("1", Version.of(7), "legal"))));

    assertThat(item.cell(BLOCKS).fields().get(1)).isEqualTo(List.of("legal", "regional"));
    assertThat(item.cell(BLOCKS).version()).isGreaterThan(OF_TABLE);
  }

  @ParameterizedTest
  @EnumSource(names = {"WITH_ONE_ORDER", "WITH_RISING_CELLS"})
  void lateDeleteInMySqlsLogLowersNoOtherChild(Edition edition) {
    item.edition = edition;
    start(TOPICS);
    for (Child copy :
        List.of(
            block("1", Version.of(5, 1_200_000, 0), "legal"),
            Child.removed("2", Tombstones.justAbove(Version.of(5, 900_000, 0))),
            block("1", Version.of(5, 1_100_000, 0), "older"))) {
      item.live(Change.Children.some(A, BLOCKS, List.of(copy)));
    }

    assertThat(item.cell(BLOCKS).fields().get(1)).isEqualTo(List.of("legal"));
  }

  @Test
  void anyWriterTakesOverOnceHoweverManyChangesLater() {
    start(TABLES);
    item.live(put(OF_TABLE));
    change(TOPICS);
    change("");

    assertThat(item.live(put(LOOKS_ALIKE))).isEqualTo(APPLIED);
    assertThat(item.live(put(Version.of(7)))).isEqualTo(SUPERSEDED);

    change(TABLES);
    assertThat(item.live(put(OF_TABLE.withPart(0, 60_000_002)))).isEqualTo(APPLIED);
    change("");
    assertThat(item.live(put(Version.of(9)))).isEqualTo(APPLIED);
  }

  @Test
  void changeThatTheTableHadUnderWayNeitherTakesOverNorKeepsTheNextWriterOut() {
    start(TABLES);
    item.live(put(OF_TABLE));
    change(TOPICS);

    item.byTable = true;
    assertThat(item.live(put(OF_TABLE.withPart(1, 22_000_000)))).isEqualTo(SUPERSEDED);
    assertThat(item.live(put(OF_TABLE.withPart(2, 1)))).isEqualTo(APPLIED);
    item.byTable = false;
    assertThat(item.live(event(put(Version.of(8)), 1))).isEqualTo(APPLIED);
  }

  @Test
  void groupThatLeftItsTableJustBeforeTheUpgradeIsTakenOver() {
    item.edition = Edition.WITH_ONE_ORDER;
    start(TABLES);
    item.live(put(OF_TABLE));
    change(TOPICS);
    item.edition = Edition.CURRENT;

    assertThat(item.live(event(put(Version.of(8)), 1))).isEqualTo(APPLIED);
  }

  @Test
  void withoutAHistoryTheGroupIsWithheldUntilAnOperatorDecides() {
    item.edition = Edition.WITH_ONE_ORDER;
    start(TABLES);
    item.live(put(OF_TABLE));
    change(TOPICS);
    change(TOPICS + ", other: {type: kafka, group: catalog}");
    item.edition = Edition.CURRENT;
    Change.Put refused = put(Version.of(8));

    assertThat(item.decide(event(refused, 1), false).reason()).contains("replay its dead letter");
    item.live(event(new Change.Withhold(A, 0, refused.version(), 5000), 1));
    assertThat(Holds.stampOf(item.cell(0))).isEqualTo(5000);

    assertThat(item.live(event(new Change.Replay(refused, 5000), 1))).isEqualTo(APPLIED);
    assertThat(item.cell(0).latest()).isEqualTo(refused.version());
  }

  @Test
  void correctionAlsoDecidesThat() {
    item.edition = Edition.WITH_ONE_ORDER;
    start(TOPICS);
    item.live(put(LOOKS_ALIKE));
    change(TOPICS + ", other: {type: kafka, group: catalog}");
    item.edition = Edition.CURRENT;

    assertThat(item.live(put(Version.of(7)))).isEqualTo(INVALID);
    assertThat(
            item.live(new Change.Correct(A, 0, Version.of(7), Fields.of("b"), item.sequence, null)))
        .isEqualTo(APPLIED);
  }
}
