package io.freshet.assembly;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord.Visibility;
import io.freshet.model.Life;
import io.freshet.model.Lineage;
import io.freshet.model.Marks;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecordBuilderTest {
  private static final ItemId ID = ItemId.of("a");

  private final RecordBuilder builder =
      new RecordBuilder(
          Configuration.parse(
              """
              owner: catalog
              groups:
                catalog: {fields: {title: text}}
                moderation: {fields: {state: keyword}, hide_when: {state: [taken_down]}}
                tags: {fields: {tags: keyword}, serve_stale: true}
                rights: {fields: {region: keyword}, required: true}
              """));
  private final Row served = Row.EMPTY.with(cell(0, "rye", null)).with(cell(3, "eu", null));

  private static Cell cell(int group, String value, Version owed) {
    return new Cell(group, 1, Version.of(7), owed, false, 0, Fields.of(value));
  }

  private Visibility visibility(Row row) {
    return builder.build(ID, row).visibility();
  }

  @Test
  void anItemWaitsOnlyForItsOwnerAndRequiredGroups() {
    assertThat(visibility(served)).isEqualTo(Visibility.VISIBLE);
    assertThat(visibility(Row.EMPTY.with(cell(0, "rye", null)))).isEqualTo(Visibility.HIDDEN);
    assertThat(visibility(Row.EMPTY.with(cell(3, "eu", null)))).isEqualTo(Visibility.HIDDEN);
    assertThat(visibility(Row.tombstone(2, Version.of(8)))).isEqualTo(Visibility.DELETED);
  }

  @Test
  void aGroupThatCanHideDoesSoWhenItMatchesOrIsOwed() {
    assertThat(visibility(served.with(cell(1, "ok", null)))).isEqualTo(Visibility.VISIBLE);
    assertThat(visibility(served.with(cell(1, "taken_down", null)))).isEqualTo(Visibility.HIDDEN);
    assertThat(visibility(served.with(cell(1, "ok", Version.of(9))))).isEqualTo(Visibility.HIDDEN);
  }

  @Test
  void anEarlierLifesTakedownHidesAHarmlessValue() {
    Lineage.LastWrite takedown =
        new Lineage.LastWrite(new Life(Version.of(1)), Version.of(9), true);
    Marks marks = Marks.NONE.withLineage(Lineage.NONE.withEnded(List.of(takedown)));
    assertThat(visibility(served.with(cell(1, "ok", null).withMarks(marks))))
        .isEqualTo(Visibility.HIDDEN);
  }

  @Test
  void anOwedValueIsWithheldUnlessItsGroupServesStale() {
    Row row =
        builder
            .build(
                ID,
                served.with(cell(0, "rye", Version.of(9))).with(cell(2, "bread", Version.of(9))))
            .row();
    assertThat(row.cell(0)).isEqualTo(new Cell(0, 1, null, Version.of(9), false, 0, null));
    assertThat(row.cell(2)).isEqualTo(cell(2, "bread", Version.of(9)));
  }

  @Test
  void aValuePastTheLimitOfItsGroupIsPending() {
    Row row = served.with(cell(2, "x".repeat(2 << 20), null));
    assertThat(builder.build(ID, row).row())
        .isEqualTo(served.with(new Cell(2, 1, null, Version.of(7), false, 0, null)));
    assertThat(visibility(row)).isEqualTo(Visibility.VISIBLE);
  }

  @Test
  void anItemWhoseParentIsUnreadIsHiddenEvenIfItsGroupServesStale() {
    RecordBuilder linked =
        new RecordBuilder(
            Configuration.parse(
                "{owner: a, groups: {a: {fields: {p: keyword}}, b: {link: a.p, serve_stale: true, fields: {f: keyword}, hide_when: {f: [banned]}}}}"));
    Row item = Row.EMPTY.with(cell(0, "p", null));

    assertThat(linked.whyHidden(item.with(new Cell(1, 1, null, Version.of(7, 0), false, 0, null))))
        .contains("has not been read");
    assertThat(linked.whyHidden(item.with(cell(1, "ok", Version.of(9))))).isNull();
  }

  @Test
  void rowThatIsGoneIsNoValueForARequiredGroup() {
    Cell empty = cell(3, null, null);
    assertThat(visibility(served.with(empty))).isEqualTo(Visibility.VISIBLE);
    for (Marks marks : List.of(Marks.NONE.withGone(true), Marks.NONE.withdrawn(1, null))) {
      assertThat(visibility(served.with(empty.withMarks(marks)))).isEqualTo(Visibility.HIDDEN);
    }
  }

  @Test
  void requiredLinkNeedsItsParentAlsoInARowOfAnEarlierRelease() {
    RecordBuilder linked =
        new RecordBuilder(
            Configuration.parse(
                "{owner: a, groups: {a: {fields: {p: keyword}}, b: {link: a.p, required: true, fields: {f: text}}}}"));
    Row orphan = Row.EMPTY.with(cell(0, "p", null)).with(cell(1, null, null));
    assertThat(linked.whyHidden(orphan)).contains("no row");
    assertThat(linked.whyHidden(orphan.with(cell(1, null, null).withPrecedence(3)))).isNull();
  }

  private static final RecordBuilder WITH_DEPENDENTS =
      new RecordBuilder(
          Configuration.parse(
              """
              owner: catalog
              groups:
                catalog: {fields: {title: text}}
                ownership: {fields: {creator_id: keyword}}
                creator: {link: ownership.creator_id, fields: {name: text}}
                tokens: {derive: {from: [catalog.title], builtin: tokens}, fields: {tokens: keyword}}
              """));
  private static final Row WHOLE =
      Row.EMPTY
          .with(cell(0, "Rye", null))
          .with(cell(1, "c", null))
          .with(cell(2, "Ann", null))
          .with(cell(3, "rye", null));

  @Test
  void whatFollowsFromAnOwedInputIsPendingToo() {
    Row row = WHOLE.with(cell(0, "Rye", Version.of(9))).with(cell(1, "c", Version.of(9)));
    assertThat(WITH_DEPENDENTS.build(ID, row).row().cells())
        .hasSize(4)
        .allMatch(cell -> cell.fields() == null && cell.owed() != null);
  }

  @Test
  void soItIsBeforeItsFirstValue() {
    Row row = Row.EMPTY.with(owedItsFirst(0, 9)).with(owedItsFirst(1, 8));
    Row built = WITH_DEPENDENTS.build(ID, row).row();
    assertThat(built.cell(2)).isEqualTo(owedItsFirst(2, 0));
    assertThat(built.cell(3)).isEqualTo(owedItsFirst(3, 0));
  }

  @Test
  void aNewItemsSecondHopIsPendingWhileItsFirstIs() {
    RecordBuilder twoHops =
        new RecordBuilder(
            Configuration.parse(
                """
                owner: video
                groups:
                  video: {fields: {creator: keyword}}
                  creator: {link: video.creator, fields: {network: keyword}}
                  network: {link: creator.network, fields: {region: keyword}}
                """));
    Row item = Row.EMPTY.with(cell(0, "c", null)).with(owedItsFirst(1, 7, 0));
    assertThat(twoHops.build(ID, item).row().cell(2)).isEqualTo(owedItsFirst(2, 0));
  }

  private static Cell owedItsFirst(int group, long... version) {
    return new Cell(group, 1, null, Version.of(version), false, 0, null);
  }

  @Test
  void linkThatAWithdrawalKeptForABanIsNotServedAfterIt() {
    Row row = WHOLE.with(cell(1, "c", null).withMarks(Marks.NONE.withdrawn(1, null)));
    Row served = WITH_DEPENDENTS.build(ID, row).row();
    assertThat(List.of(served.cell(1).fields(), served.cell(2).fields()))
        .containsOnly(Fields.EMPTY);
  }

  @Test
  void linkThatAWithdrawalKeptForARemovedGroupIsNotServed() {
    Row row = served.with(cell(2, "c", null).withMarks(Marks.NONE.withdrawn(1, null)));
    assertThat(builder.build(ID, row).row().cell(2).fields()).isEqualTo(Fields.EMPTY);
  }

  @Test
  void banOfADeletedParentIsNotServedWhileItsRuleIsAway() {
    String yaml =
        "{owner: a, groups: {a: {fields: {p: keyword}}, b: {link: a.p, fields: {f: keyword}%s}}}";
    RecordBuilder ruled =
        new RecordBuilder(Configuration.parse(yaml.formatted(", hide_when: {f: [banned]}")));
    RecordBuilder unruled = new RecordBuilder(Configuration.parse(yaml.formatted("")));
    Row living = Row.EMPTY.with(cell(0, "p", null)).with(cell(1, "banned", null));
    Row deleted = living.with(living.cell(1).withMarks(Marks.NONE.withGone(true)));

    assertThat(unruled.build(ID, living).row().cell(1).fields()).isEqualTo(Fields.of("banned"));
    assertThat(unruled.build(ID, deleted).row().cell(1).fields()).isEqualTo(Fields.EMPTY);
    assertThat(ruled.build(ID, deleted).visibility()).isEqualTo(Visibility.HIDDEN);
  }

  @Test
  void anItemWhoseFirstLinkIsOwedIsHiddenIfItsParentCouldHideIt() {
    RecordBuilder linked =
        new RecordBuilder(
            Configuration.parse(
                "{owner: a, groups: {a: {fields: {t: text}}, b: {fields: {p: keyword}}, c: {link: b.p, fields: {f: keyword}, hide_when: {f: [banned]}}}}"));
    Row item = Row.EMPTY.with(cell(0, "rye", null));

    assertThat(linked.whyHidden(item)).isNull();
    assertThat(linked.whyHidden(item.with(new Cell(1, 1, null, Version.of(7), false, 0, null))))
        .contains("has not been read yet");
  }

  @Test
  void anItemWhoseCopyWasLeftOutSaysThatItDidNotFit() {
    Marks marks = Marks.NONE.withStreamed(Version.of(3), false);
    Row item =
        Row.EMPTY
            .with(cell(0, "ada", null))
            .with(new Cell(1, 2, null, Version.of(1, 3), false, 5, null, marks));
    for (String rule :
        List.of(
            "required: true", "hide_when: {f: [x]}", "serve_stale: true, hide_when: {f: [x]}")) {
      String yaml =
          "{owner: a, groups: {a: {fields: {p: keyword}}, c: {link: a.p, fields: {f: keyword}, %s}}}"
              .formatted(rule);
      assertThat(new RecordBuilder(Configuration.parse(yaml)).whyHidden(item))
          .contains("limit of size");
    }
  }
}
