package io.freshet.assembly;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Plan;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A change drops the rule that hides an item, while something else hides the item too. */
class RevealsTest {
  private static final String MODERATION =
      "  moderation: {fields: {state: keyword}, hide_when: {state: [down]}}\n";
  private static final String YAML =
      """
      owner: catalog
      groups:
        catalog: {fields: {title: text}}
        safety: {derive: {from: [catalog.title], builtin: tokens}, fields: {words: keyword}, hide_when: {words: [gore]}}
        rights: {required: true, fields: {holder: keyword}}
      """
          + MODERATION;
  private static final String UNMODERATED = YAML.replace(MODERATION, "");
  private static final Configuration PRESENT = Configuration.parse(YAML);
  private static final Row ITEM = Row.EMPTY.with(cell("catalog", "rye"));
  private static final Row UNJUDGED = ITEM.with(cell("rights", "ada"));
  private static final Cell TAKEDOWN = cell("moderation", "down");

  @Test
  void takedownCountsWhileAnotherGroupIsAwaited() {
    Cell owed = cell("safety", "rye").withOwed(Version.of(8));

    assertThat(reveals(UNMODERATED, UNJUDGED.with(TAKEDOWN))).isTrue();
    assertThat(reveals(UNMODERATED, UNJUDGED.with(TAKEDOWN).with(owed))).isTrue();
    assertThat(reveals(UNMODERATED, ITEM.with(TAKEDOWN).with(cell("safety", "rye")))).isTrue();
    assertThat(reveals(YAML.replace("[down]", "[gone]"), UNJUDGED.with(TAKEDOWN))).isTrue();
  }

  @Test
  void takedownCountsThoughTheChangeAddsARequiredGroup() {
    Row judged = UNJUDGED.with(TAKEDOWN).with(cell("safety", "rye"));

    assertThat(reveals(UNMODERATED + "  price: {required: true, fields: {cents: long}}\n", judged))
        .isTrue();
  }

  @Test
  void missingRequiredGroupCountsWhileAVerdictIsAwaited() {
    String optional = YAML.replace("required: true, ", "");

    assertThat(reveals(optional, ITEM)).isTrue();
    assertThat(reveals(optional, ITEM.with(TAKEDOWN))).isFalse();
  }

  @Test
  void itemThatLosesNoRuleOrKeepsATakedownDoesNotCount() {
    assertThat(reveals(UNMODERATED, ITEM)).isFalse();
    assertThat(reveals(UNMODERATED, UNJUDGED.with(cell("moderation", "fine")))).isFalse();
    assertThat(reveals(UNMODERATED, UNJUDGED.with(TAKEDOWN).with(cell("safety", "gore"))))
        .isFalse();
    assertThat(reveals(UNMODERATED, Row.EMPTY.with(TAKEDOWN))).isFalse();
  }

  @Test
  void outdatedVerdictDoesNotStandInForADroppedRule() {
    Cell gore = cell("safety", "gore");
    Row down = UNJUDGED.with(TAKEDOWN).with(gore);

    assertThat(reveals(UNMODERATED, down.with(outdated(gore)))).isTrue();
    assertThat(reveals(UNMODERATED, down.with(outdated(cell("catalog", "rye"))))).isTrue();
    assertThat(reveals(YAML.replace("required: true, ", ""), ITEM.with(outdated(gore)))).isTrue();
    assertThat(reveals(UNMODERATED, UNJUDGED.with(outdated(gore)))).isFalse();
  }

  @Test
  void droppingABoundOrServingItStaleNeedsAYesAndIsCounted() {
    String untimed =
        "owner: catalog\ngroups:\n  catalog: {fields: {title: text}}\n  rights: {fields: {at: timestamp, other: timestamp}}\n";
    String timed = untimed + "serve: {from: rights.at}";
    Configuration present = Configuration.parse(timed);
    Row row =
        ITEM.with(new Cell(1, 1, Version.of(7), Version.of(8), false, 0, Fields.of(Instant.EPOCH)));
    Plan stale = present.next(timed.replace("rights: {", "rights: {serve_stale: true, "));

    assertThat(
            List.of(
                stale,
                present.next(untimed),
                present.next(timed.replace("rights.at", "rights.other")),
                Configuration.parse(untimed).next(timed).next().rollback()))
        .allMatch(Reveals::needsYes);
    assertThat(Reveals.bySchedule(stale.present(), stale.target(), 1)).accepts(row);
    assertThat(Reveals.needsYes(present.next(untimed).next().next(untimed))).isFalse();
  }

  @Test
  void everyLooseningNeedsAYesAndNoOtherChangeDoes() {
    assertThat(
            List.of(
                UNMODERATED,
                YAML.replace("moderation", "review"),
                YAML.replace("safety", "review"),
                YAML.replace("[down]", "[gone]"),
                YAML.replace(", hide_when: {state: [down]}", ""),
                YAML.replace("state", "verdict"),
                YAML.replace("[down]}", "[down]}, serve_stale: true"),
                YAML.replace("required: true, ", "")))
        .allMatch(yaml -> Reveals.needsYes(PRESENT.next(yaml)));
    assertThat(
            List.of(
                YAML,
                YAML.replace("[down]", "[down, gone]"),
                YAML.replace("holder: keyword", "holder: text"),
                YAML + MODERATION.replace("moderation", "review")))
        .noneMatch(yaml -> Reveals.needsYes(PRESENT.next(yaml)));
  }

  @Test
  void takedownThatARenamedGroupHoldsTooDoesNotCount() {
    String review = MODERATION.replace("moderation", "review");
    Configuration both = Configuration.parse(YAML + review);
    Predicate<Row> reveals = Reveals.between(both, both.next(UNMODERATED + review).target());
    Row item = Row.EMPTY.with(cell(both, "catalog", "rye")).with(cell(both, "moderation", "down"));

    assertThat(reveals.test(item)).isTrue();
    assertThat(reveals.test(item.with(cell(both, "review", "down")))).isFalse();
  }

  private static Cell outdated(Cell cell) {
    return cell.withOwed(Version.of(8));
  }

  private static boolean reveals(String yaml, Row row) {
    return Reveals.between(PRESENT, PRESENT.next(yaml).target()).test(row);
  }

  private static Cell cell(String group, String value) {
    return cell(PRESENT, group, value);
  }

  private static Cell cell(Configuration in, String group, String value) {
    return new Cell(in.group(group).id(), 1, Version.of(7), null, false, 0, Fields.of(value));
  }

  @Test
  void onlyANewWayForAServedLinkToHideNeedsItsLinksIndexed() {
    String yaml =
        "{owner: a, groups: {a: {fields: {by: keyword}}, b: {link: a.by, fields: {ends: timestamp, ban: boolean}%s}}%s}";
    Configuration present = Configuration.parse(yaml.formatted("", ""));

    assertThat(
            List.of(
                yaml.formatted("", ", serve: {until: b.ends}"),
                yaml.formatted(", hide_when: {ban: true}", ""),
                yaml.formatted(", required: true", "")))
        .allMatch(next -> present.next(next).judgesServedLinks());
    assertThat(present.next(yaml.formatted(", delete_pardons: true", "")).judgesServedLinks())
        .isFalse();
  }
}
