package io.freshet.staging.rules;

import static io.freshet.model.Outcome.APPLIED;
import static io.freshet.model.Outcome.CONFLICT;
import static io.freshet.model.Outcome.DUPLICATE;
import static io.freshet.staging.Fixtures.A;
import static io.freshet.staging.Fixtures.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Plan;
import io.freshet.model.config.Transition;
import io.freshet.model.saved.BlockReader;
import io.freshet.model.saved.BlockWriter;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

/** A value is judged by the fields that its sender knew. */
class KnownFieldsTest {
  private final Item item = new Item();

  private static String yaml(String fields) {
    return "{owner: g, groups: {g: {fields: {" + fields + "}}}}";
  }

  private void apply(Plan plan) {
    Configuration next = plan.next();
    item.configuration =
        next.building() == null ? next : Transition.retire(Transition.switchOver(next));
  }

  @Test
  void slowSenderLeavesANewFieldOpen() {
    Configuration before = Configuration.parse(yaml("a: text"));
    apply(before.next(yaml("a: text, b: text")));
    item.sender = before.group(0).knownFields();
    item.live(put(0, 1, "x"));
    item.sender = null;
    assertThat(item.live(put(0, 1, "x", "y"))).isEqualTo(APPLIED);

    item.live(put(0, 2, "x", "y"));
    assertThat(item.live(put(0, 2, "x"))).isEqualTo(CONFLICT);
    item.sender = before.group(0).knownFields();
    assertThat(item.live(put(0, 2, "x"))).isEqualTo(DUPLICATE);
  }

  @Test
  void fieldThatARollbackRestoresCanBeFilled() {
    apply(Configuration.parse(yaml("a: text, b: text")).next(yaml("b: text")));
    item.live(put(0, 1, null, "y"));
    apply(item.configuration.rollback());
    assertThat(item.live(put(0, 1, "x", "y"))).isEqualTo(APPLIED);
    item.live(put(0, 2, null, "y"));
    assertThat(item.live(put(0, 2, "x", "y"))).isEqualTo(CONFLICT);
  }

  @Test
  void newFieldCanBeFilledAfterARestoreWhereverItStandsInTheFile() {
    item.configuration = Configuration.parse(yaml("b: text"));
    item.live(put(0, 5, "y"));
    apply(item.configuration.next(yaml("a: text, b: text")));
    byte[] block =
        new BlockWriter(item.configuration)
            .add(new Change.RestoreCell(A, item.cell(0), null))
            .finish();

    item.configuration = Configuration.parse(yaml("a: text, b: text"));
    item.row = Row.EMPTY;
    item.bulk(BlockReader.read(item.configuration, block, Assertions::fail).getFirst());
    assertThat(item.live(put(0, 5, "x", "y"))).isEqualTo(APPLIED);
  }
}
