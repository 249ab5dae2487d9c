package io.freshet.model.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Fields;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RollbackTest {
  private static final String BASE =
      """
      owner: catalog
      groups:
        catalog: {fields: {title: text}}
        tokens:
          fields: {words: keyword}
          derive: {from: [catalog.title], url: "http://deriver.invalid", model: 1}
      """;
  private static final String UNRULED = BASE + "  moderation: {fields: {state: keyword}}\n";
  private static final String RULED =
      BASE + "  moderation: {fields: {state: keyword}, hide_when: {state: [blocked]}}\n";

  /** As a cluster goes through a plan, storing each step. */
  private static Configuration after(Plan plan) {
    Configuration begun = Configuration.decode(LateRules.notedIn(plan.next()).encode());
    return begun.building() == null
        ? begun
        : Configuration.decode(Transition.retire(Transition.switchOver(begun)).encode());
  }

  private static boolean hides(Configuration rules, Object state) {
    return rules.group("moderation").hides(Fields.of(new Object[] {state}));
  }

  @Test
  void aRuleThatIsAddedOrBroughtBackMatchesWhatWasStoredWithoutIt() {
    Configuration added = after(Configuration.parse(UNRULED).next(RULED));
    Configuration back = after(after(Configuration.parse(RULED).next(UNRULED)).rollback());
    Configuration later = after(added.next(RULED.replace("title: text", "title: text, n: long")));
    Configuration restored = LateRules.notedIn(Configuration.parse(RULED).inEpoch(7));
    for (Configuration rules : List.of(added, back, later, restored)) {
      assertThat(List.of("blocked", "BLOCKED", " Blocked\u00a0", List.of("spam", "BLOCKED")))
          .allMatch(state -> hides(rules, state));
      assertThat(hides(rules, "unblocked")).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theEndOfAChangeOfModelLeavesTheWayBackToARemovedGroup(boolean isSwitched) {
    Configuration first = Configuration.parse(RULED);
    Configuration begun = after(first.next(BASE.replace("model: 1", "model: 2")));
    Configuration ended = after(isSwitched ? begun.switchModels() : begun.next(begun.servedYaml()));

    for (Plan back : List.of(ended.rollback(), ended.next(RULED))) {
      assertThat(back.target().group("moderation")).isEqualTo(first.group("moderation"));
    }
  }
}
