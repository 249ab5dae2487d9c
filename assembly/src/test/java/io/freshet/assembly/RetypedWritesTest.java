package io.freshet.assembly;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Transition;
import io.freshet.staging.rules.WriteRules;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What staging accepts around a change of type must be what the assembler can index. */
class RetypedWritesTest {
  private static final String YAML =
      "{owner: a, groups: {a: {fields: {year: keyword}}, b: {versions: staging, fields: {n: long}}}}";
  private static final ItemId ID = ItemId.of("item");
  private static final Configuration FIRST = Configuration.parse(YAML);
  private static final Configuration BUILDING =
      FIRST.next(YAML.replace("long", "double").replace("keyword", "long")).next();
  private static final Configuration SWITCHED = Transition.switchOver(BUILDING);
  private static final Configuration DONE = Transition.retire(SWITCHED);

  @Test
  void aValueOfTheOldTypeMustFitTheNewOneFromTheStartOfTheBuild() {
    Change put = new Change.Put(ID, 0, Version.of(1), Fields.of("soon"));

    assertThat(List.of(BUILDING, SWITCHED, DONE))
        .allSatisfy(step -> assertThat(decide(step, Row.EMPTY, put).reason()).contains("no long"));
    assertThat(List.of(FIRST, Transition.abandon(BUILDING, "cancelled")))
        .allSatisfy(
            step -> assertThat(decide(step, Row.EMPTY, put).outcome()).isEqualTo(Outcome.APPLIED));
  }

  @Test
  void aCounterGoesOnInItsNewTypeOnceTheOldIndexIsGone() {
    Row three = requireNonNull(decide(FIRST, Row.EMPTY, add(3L)).row());

    assertThat(decide(SWITCHED, three, add(0.5)).reason()).contains("must fit both");
    assertThat(served(DONE, decide(DONE, three, add(0.5)))).isEqualTo(Fields.of(3.5));
    assertThat(served(DONE, decide(DONE, three, add(1L)))).isEqualTo(Fields.of(4.0));
    assertThat(served(SWITCHED.indexes().getLast(), decide(SWITCHED, three, add(1.0))))
        .isEqualTo(Fields.of(4L));
  }

  private static Change add(Object amount) {
    return new Change.Add(ID, 1, Fields.of(amount), new Change.WriterSeq("writer", 1));
  }

  private static WriteRules.Decision decide(Configuration configuration, Row row, Change change) {
    return new WriteRules(configuration, row, _ -> Fields.EMPTY, false, row.sequence() + 1)
        .decide(change);
  }

  private static @Nullable Fields served(Configuration index, WriteRules.Decision decision) {
    return new RecordBuilder(index)
        .build(ID, requireNonNull(decision.row()))
        .row()
        .cell(1)
        .fields();
  }

  @Test
  void aSlowSendersAmountThatNoLongerFitsIsRefused() {
    Configuration reals = Configuration.parse(YAML.replace("long", "double"));
    Configuration whole = Transition.retire(Transition.switchOver(reals.next(YAML).next()));
    assertThat(decide(whole, Row.EMPTY, add(7.5)).outcome()).isEqualTo(Outcome.INVALID);
  }

  @Test
  void aValueThatAnEarlierReleaseLetBeRoundedStopsNoLaterChange() {
    Change put = new Change.Put(ID, 0, Version.of(1), Fields.of("12345678901234567891"));
    Row row = requireNonNull(decide(FIRST, Row.EMPTY, put).row());
    String reals = YAML.replace("keyword", "double");
    Configuration building = FIRST.next(reals).next();
    Misfits now = new Misfits(FIRST, FIRST.next(reals).target());
    now.check(ID, row);
    assertThat(now.examples()).hasSize(1);

    Configuration rounded = Transition.retire(Transition.switchOver(building));
    Misfits later = new Misfits(rounded, rounded.next(reals.replace("long", "double")).target());
    later.check(ID, row);
    assertThat(later.examples()).isEmpty();
  }

  @Test
  void aSecondChangeOfTypeIsRefusedIfEqualValuesWouldPart() {
    Configuration reals = Configuration.parse(YAML.replace("long", "double"));
    Configuration whole = Transition.retire(Transition.switchOver(reals.next(YAML).next()));
    Row row = requireNonNull(decide(reals, Row.EMPTY, add(42.0)).row());

    Misfits toKeyword = new Misfits(whole, whole.next(YAML.replace("long", "keyword")).target());
    toKeyword.check(ID, row);
    assertThat(toKeyword.examples()).singleElement().asString().contains("'42'", "'42.0'");
    Misfits back = new Misfits(whole, whole.rollback().target());
    back.check(ID, row);
    assertThat(back.examples()).isEmpty();
  }
}
