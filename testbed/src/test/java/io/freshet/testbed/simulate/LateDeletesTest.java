package io.freshet.testbed.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.testbed.simulate.ItemHistory.Answer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** When the checker lets a late delete end a value that was answered {@code duplicate}. */
class LateDeletesTest {
  private static final ItemId ID = ItemId.of("a");
  private static final Row ENDED =
      Row.EMPTY.with(new Cell(Schema.CATALOG, 1, Version.of(11), null, true, 0, Fields.EMPTY));

  private final LateDeletes deletes = new LateDeletes();
  private long seconds;

  @Test
  void duplicateOfAValueFromBeforeTheOvertakingRowMayBeEnded() {
    quality(Outcome.APPLIED);
    overtakingRow();
    Answer duplicate = quality(Outcome.DUPLICATE);
    lateDelete();

    assertThat(deletes.mayHaveEnded(duplicate, ENDED)).isTrue();
  }

  @Test
  void duplicateOfALaterValueMayNot() {
    quality(Outcome.DELETED);
    overtakingRow();
    quality(Outcome.APPLIED);
    Answer duplicate = quality(Outcome.DUPLICATE);
    lateDelete();

    assertThat(deletes.mayHaveEnded(duplicate, ENDED)).isFalse();
  }

  @Test
  void duplicateThatFoundItsValueAfterTheDeleteMayNot() {
    quality(Outcome.APPLIED);
    overtakingRow();
    lateDelete();

    assertThat(deletes.mayHaveEnded(quality(Outcome.DUPLICATE), ENDED)).isFalse();
  }

  private Answer quality(Outcome outcome) {
    return send(new Change.Put(ID, Schema.QUALITY, Version.of(3), Fields.EMPTY), true, outcome, 3);
  }

  private void overtakingRow() {
    send(
        new Change.Put(ID, Schema.CATALOG, Version.of(11), Fields.EMPTY),
        true,
        Outcome.APPLIED,
        11);
  }

  private void lateDelete() {
    send(new Change.Delete(ID, Schema.CATALOG, Version.of(10)), false, Outcome.SUPERSEDED, 11);
  }

  private Answer send(Change change, boolean bulk, Outcome outcome, long version) {
    Duration sentAt = Duration.ofSeconds(++seconds);
    deletes.sent(change, bulk, sentAt);
    WriteResult result = new WriteResult(outcome, Version.of(version), 0, seconds, null, null);
    Answer answer = new Answer(change, bulk, sentAt, Duration.ofSeconds(++seconds), result);
    deletes.answered(answer);
    return answer;
  }
}
