package io.freshet.staging.rules;

import static io.freshet.staging.Fixtures.A;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Change.Place;
import io.freshet.model.Fields;
import io.freshet.model.LogEvent;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Plan;
import io.freshet.model.config.Transition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class RemovedFieldTest {
  private static final int VERDICT = 1;
  private static final String YAML =
      "{owner: a, groups: {a: {fields: {t: text}}, verdict: {fields: {by: keyword, state: keyword}}}}";

  private final Item item = new Item();

  private static Change event(LogEvent.Kind kind, long position, Fields fields) {
    return new Change.Placed(
        new Change.Put(A, VERDICT, Version.of(position), fields),
        new Place(1, position, 1000 * position, kind == LogEvent.Kind.UPDATE ? position : 0),
        new LogEvent(kind, LogEvent.Numbering.POSITION, position, 0, false, 0));
  }

  private void follow(Plan plan) {
    item.configuration = Transition.retire(Transition.switchOver(plan.next()));
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "ok")
  void anUpdateOfOnlyARemovedFieldAppliesWhenItIsReadAgain(String before) {
    item.configuration = Configuration.parse(YAML);
    item.live(event(LogEvent.Kind.INITIAL_ROW, 10, Fields.of("ann", before)));
    follow(item.configuration.next(YAML.replace(", state: keyword", "")));
    item.live(event(LogEvent.Kind.UPDATE, 20, Fields.of("ann")));
    follow(item.configuration.rollback());

    assertThat(item.live(event(LogEvent.Kind.UPDATE, 20, Fields.of("ann", "down"))))
        .isEqualTo(Outcome.APPLIED);
    assertThat(item.cell(VERDICT).fields()).isEqualTo(Fields.of("ann", "down"));
  }
}
