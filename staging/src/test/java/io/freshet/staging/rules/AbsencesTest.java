package io.freshet.staging.rules;

import static io.freshet.model.Outcome.APPLIED;
import static io.freshet.model.Outcome.DUPLICATE;
import static io.freshet.model.Outcome.SUPERSEDED;
import static io.freshet.staging.Fixtures.A;
import static io.freshet.staging.Fixtures.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Transition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A row that its source no longer has. */
class AbsencesTest {
  private static final String YAML =
      """
      owner: catalog
      groups:
        catalog: {fields: {title: text}}
        ownership: {fields: {creator_id: keyword, blurb: text, price: long}}
        creator: {link: ownership.creator_id, fields: {state: keyword}, hide_when: {state: [banned]}}
        safety:
          derive: {from: [ownership.blurb], url: "http://127.0.0.1:9/"}
          fields: {state: keyword}
          hide_when: {state: [unsafe]}
        verdict: {fields: {state: keyword}, hide_when: {state: [taken_down]}}
      """;
  private static final int OWNERSHIP = 1;
  private static final int CREATOR = 2;
  private static final int SAFETY = 3;
  private static final int VERDICT = 4;

  private final Item item = new Item();

  @BeforeEach
  void configure() {
    item.configuration = Configuration.parse(YAML);
  }

  /** As a resolver would. */
  private void settle(int group, String state) {
    Cell cell = item.cell(group);
    item.row =
        item.row.with(
            new Cell(
                group, ++item.sequence, cell.highestShown(), null, false, 1, Fields.of(state)));
  }

  private Outcome withdraw(int group) {
    return item.live(new Change.Withdraw(A, group, item.cell(group).version(), Version.of(9)));
  }

  private Outcome remove(int group, long version) {
    return item.live(new Change.Remove(A, group, Version.of(version)));
  }

  @Test
  void withdrawalKeepsTheLinkToABannedParentForAsLongAsTheBan() {
    item.live(put(OWNERSHIP, 1, "c", "blurb", 5L));
    settle(CREATOR, "banned");
    settle(SAFETY, "fine");
    assertThat(withdraw(OWNERSHIP)).isEqualTo(APPLIED);
    assertThat(item.cell(OWNERSHIP).fields()).isEqualTo(Fields.of("c"));
    assertThat(item.cell(CREATOR).fields()).isEqualTo(Fields.of("banned"));
    settle(SAFETY, "fine");
    assertThat(withdraw(OWNERSHIP)).isEqualTo(DUPLICATE);

    settle(CREATOR, "ok");
    assertThat(withdraw(OWNERSHIP)).isEqualTo(APPLIED);
    assertThat(item.cell(OWNERSHIP).fields()).isEqualTo(Fields.EMPTY);
  }

  @Test
  void withdrawalKeepsTheInputsOfAVerdictThatHidesOrIsOwed() {
    item.live(put(OWNERSHIP, 1, "c", "blurb", 5L));
    settle(SAFETY, "unsafe");
    withdraw(OWNERSHIP);
    assertThat(item.cell(OWNERSHIP).fields()).isEqualTo(Fields.of("c", "blurb"));
    assertThat(item.cell(SAFETY).owed()).isNull();
  }

  @Test
  void withdrawalEndsNoHoldOnAGroupThatCanHide() {
    item.live(put(VERDICT, 1, "ok"));
    item.live(new Change.Withhold(A, VERDICT, Version.of(1), 7));
    assertThat(withdraw(VERDICT)).isEqualTo(SUPERSEDED);
    assertThat(Holds.stampOf(item.cell(VERDICT))).isEqualTo(7);
  }

  @Test
  void removalIsNoValueAlsoForTheNextItem() {
    item.live(put(VERDICT, 1, "taken_down"));
    assertThat(remove(VERDICT, 2)).isEqualTo(APPLIED);
    assertThat(remove(VERDICT, 2)).isEqualTo(DUPLICATE);
    assertThat(item.cell(VERDICT).fields()).isEqualTo(Fields.EMPTY);
    item.live(new Change.Delete(A, 0, Version.of(1)));
    item.live(new Change.Create(A, 0, Version.of(2), Fields.of("new")));
    assertThat(item.cell(VERDICT).hasRow()).isFalse();
    item.live(put(VERDICT, 3));
    assertThat(item.cell(VERDICT).hasRow()).isTrue();
  }

  @Test
  void removalThatAnEarlierReleaseStagedGainsItsMark() {
    item.live(put(VERDICT, 2));
    assertThat(remove(VERDICT, 2)).isEqualTo(APPLIED);
    assertThat(item.cell(VERDICT).hasRow()).isFalse();
  }

  @Test
  void banOutlastsItsParentUnlessADeletePardons() {
    item.live(put(CREATOR, 1, "banned"));
    assertThat(remove(CREATOR, 2)).isEqualTo(APPLIED);
    assertThat(remove(CREATOR, 2)).isEqualTo(DUPLICATE);
    assertThat(item.cell(CREATOR).fields()).isEqualTo(Fields.of("banned"));

    item.configuration =
        item.configuration.next(YAML.replace("{link:", "{delete_pardons: true, link:")).next();
    assertThat(remove(CREATOR, 2)).isEqualTo(APPLIED);
    assertThat(item.cell(CREATOR).fields()).isEqualTo(Fields.EMPTY);
  }

  @Test
  void replayedRemovalWinsItsTie() {
    item.live(put(VERDICT, 2, "taken_down"));
    assertThat(remove(VERDICT, 2)).isEqualTo(Outcome.CONFLICT);
    item.live(new Change.Withhold(A, VERDICT, Version.of(2), 7));
    item.live(new Change.Replay(new Change.Remove(A, VERDICT, Version.of(2)), 7));
    assertThat(item.cell(VERDICT).hasRow()).isFalse();
    assertThat(item.cell(VERDICT).owed()).isNull();
  }

  @Test
  void banThatIsOwedOrComesLateOutlastsItsParentToo() {
    item.live(put(CREATOR, 1, "ok"));
    item.live(new Change.Announce(A, CREATOR, Version.of(3)));
    remove(CREATOR, 5);
    assertThat(item.cell(CREATOR).owed()).isGreaterThan(Version.of(5));

    assertThat(item.live(put(CREATOR, 3, "banned"))).isEqualTo(SUPERSEDED);
    item.live(put(CREATOR, 2, "ok"));
    assertThat(item.cell(CREATOR).fields()).isEqualTo(Fields.of("banned"));
    item.live(put(CREATOR, 4, "ok"));
    assertThat(item.cell(CREATOR).fields()).isEqualTo(Fields.EMPTY);
  }

  @Test
  void operatorsPardonLeavesNoRow() {
    item.live(put(CREATOR, 1, "banned"));
    item.bulk(new Change.Remove(A, CREATOR, Version.of(3), true));
    item.live(put(CREATOR, 2, "banned"));
    assertThat(item.cell(CREATOR).fields()).isEqualTo(Fields.EMPTY);
    assertThat(item.cell(CREATOR).hasRow()).isFalse();
  }

  @Test
  void nothingAtAnImportsOwnVersionRevealsItsItem() {
    item.bulk(put(VERDICT, 7, "taken_down"));
    assertThat(remove(VERDICT, 7)).isEqualTo(Outcome.CONFLICT);
    item.bulk(put(OWNERSHIP, 7, "c"));
    settle(CREATOR, "banned");
    Version seven = Version.of(7);
    assertThat(item.live(new Change.Fetched(A, OWNERSHIP, seven, Fields.EMPTY, seven)))
        .isEqualTo(Outcome.CONFLICT);
  }

  @Test
  void takedownOutlastsADeleteWhileItsRuleIsAway() {
    item.live(put(VERDICT, 1, "taken_down"));
    String loosened = YAML.replace(", hide_when: {state: [taken_down]}", "");
    item.configuration =
        Transition.retire(Transition.switchOver(item.configuration.next(loosened).next()));
    withdraw(VERDICT);
    item.live(new Change.Delete(A, 0, Version.of(1)));
    item.live(new Change.Create(A, 0, Version.of(2), Fields.of("new")));
    assertThat(item.cell(VERDICT).fields()).isEqualTo(Fields.of("taken_down"));

    item.live(new Change.Delete(A, 0, Version.of(3)));
    item.live(put(VERDICT, 10, "ok"));
    item.live(new Change.Create(A, 0, Version.of(4), Fields.of("newer")));
    assertThat(item.cell(VERDICT).version()).isNull();
  }

  private static String without(String regex) {
    return YAML.replaceAll(regex, "");
  }

  private void change(String yaml) {
    Configuration next = item.configuration.next(yaml).next();
    item.configuration =
        next.building() == null ? next : Transition.retire(Transition.switchOver(next));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "  creator: .*\\n",
        ", hide_when: .state: .banned..",
        "  creator: .*\\n|creator_id: keyword, "
      })
  void withdrawalKeepsTheLinkOfABanThatARollbackWouldBringBack(String slip) {
    for (boolean wasWithdrawn : new boolean[] {true, false}) {
      configure();
      item.row = Row.EMPTY;
      item.live(put(OWNERSHIP, 1, "c", "blurb", 5L));
      settle(CREATOR, "banned");
      settle(SAFETY, "fine");
      if (wasWithdrawn) {
        withdraw(OWNERSHIP);
        settle(SAFETY, "fine");
      }
      change(without(slip));
      assertThat(withdraw(OWNERSHIP)).isEqualTo(wasWithdrawn ? DUPLICATE : APPLIED);
      assertThat(withdraw(OWNERSHIP)).isEqualTo(DUPLICATE);
      assertThat(item.cell(OWNERSHIP).fields()).isEqualTo(Fields.of("c"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", hide_when: {state: [suspended]}"})
  void banOutlastsAParentThatIsDeletedWhileItsRuleIsAway(String rule) {
    item.live(put(CREATOR, 2, "banned"));
    change(YAML.replace(", hide_when: {state: [banned]}", rule));
    assertThat(remove(CREATOR, 3)).isEqualTo(APPLIED);
    assertThat(remove(CREATOR, 3)).isEqualTo(DUPLICATE);

    change(YAML);
    item.live(put(CREATOR, 1, "ok"));
    assertThat(item.cell(CREATOR).fields()).isEqualTo(Fields.of("banned"));
    assertThat(item.cell(CREATOR).hasRow()).isFalse();
  }

  @Test
  void lastValueOfAParentDecidesWhileItsRuleIsAway() {
    item.live(put(CREATOR, 1, "ok"));
    change(without(", hide_when: .state: .banned.."));
    remove(CREATOR, 4);
    assertThat(item.cell(CREATOR).fields()).isEqualTo(Fields.EMPTY);
    item.live(put(CREATOR, 2, "banned"));
    assertThat(item.cell(CREATOR).fields()).isEqualTo(Fields.of("banned"));
    item.live(put(CREATOR, 3, "ok"));
    assertThat(item.cell(CREATOR).fields()).isEqualTo(Fields.EMPTY);
  }

  @Test
  void pardonStandsWhileTheRuleIsAway() {
    item.live(put(CREATOR, 1, "banned"));
    change(without(", hide_when: .state: .banned.."));
    item.live(new Change.Remove(A, CREATOR, Version.of(2), true));
    assertThat(item.cell(CREATOR).fields()).isEqualTo(Fields.EMPTY);
  }

  @Test
  void withdrawalKeepsTheLinkOfARemovedGroupWhoseCopyMayBeOutOfDate() {
    item.live(put(OWNERSHIP, 1, "c"));
    settle(CREATOR, "ok");
    change(without("  creator: .*\\n"));
    item.live(put(OWNERSHIP, 2, "banned one"));
    withdraw(OWNERSHIP);
    assertThat(item.cell(OWNERSHIP).fields()).isEqualTo(Fields.of("banned one"));

    change(without("  (creator|verdict): .*\\n"));
    assertThat(withdraw(OWNERSHIP)).isEqualTo(APPLIED);
    assertThat(item.cell(OWNERSHIP).fields()).isEqualTo(Fields.EMPTY);
  }

  @Test
  void withdrawalKeepsTheInputsOfARemovedVerdictUntilItIsDerivedAgain() {
    item.live(put(OWNERSHIP, 1, "c", "blurb", 5L));
    settle(CREATOR, "ok");
    settle(SAFETY, "unsafe");
    change(without("  safety:\\n(    .*\\n)+"));
    withdraw(OWNERSHIP);
    assertThat(item.cell(OWNERSHIP).fields()).isEqualTo(Fields.of(null, "blurb"));

    change(YAML);
    withdraw(OWNERSHIP);
    assertThat(item.cell(OWNERSHIP).fields()).isEqualTo(Fields.of(null, "blurb"));
  }

  @Test
  void withdrawalAfterAChangeKeepsNothingThatNeverHid() {
    item.live(put(OWNERSHIP, 1, "c", "blurb", 5L));
    settle(CREATOR, "ok");
    settle(SAFETY, "fine");
    change(YAML.replace("[banned]", "[banned, suspended]"));
    withdraw(OWNERSHIP);
    assertThat(item.cell(OWNERSHIP).fields()).isEqualTo(Fields.EMPTY);
  }

  @Test
  void dependentsChangeWithAnInputThatIsOwed() {
    item.live(put(OWNERSHIP, 1, "c", "blurb"));
    settle(CREATOR, "ok");
    item.live(new Change.Announce(A, OWNERSHIP, Version.of(2)));
    assertThat(item.cell(CREATOR).changedAt()).isEqualTo(item.sequence);
    item.live(put(OWNERSHIP, 2, "c", "blurb"));
    assertThat(item.cell(CREATOR).changedAt()).isEqualTo(item.sequence);
    assertThat(item.cell(CREATOR).owed()).isNull();
  }
}
