package io.freshet.server.routes.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.server.routes.write.ChangeBatch.Line;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlicesTest {
  private static final Configuration CONFIGURATION =
      Configuration.parse(
          """
          owner: catalog
          groups:
            catalog: {fields: {title: text}}
            review: {versions: staging, fields: {state: keyword}, hide_when: {state: [down]}}
          """);

  private final Slices slices =
      slicesOf(
          edit("a"),
          review("a", "up"),
          edit("b"),
          review("a", "down"),
          new Change.Delete(ItemId.of("c"), 0, Version.of(2)),
          review("b", "up"));

  @Test
  void takedownsAndDeletesPassAThrottledSliceWithTheEarlierLinesOfTheirGroup() {
    assertThat(send(2, Outcome.THROTTLED)).containsExactly(1, 2);
    assertThat(send(10, Outcome.APPLIED)).containsExactly(2, 4, 5);
    assertThat(slices.left()).isZero();
  }

  @Test
  void nothingPassesALineOfItsItemThatMayHaveLanded() {
    send(2, Outcome.UNAVAILABLE);
    assertThat(send(10, Outcome.APPLIED)).containsExactly(5);
  }

  @Test
  void takedownDoesNotPassWhatItFailedToTakeAlong() {
    send(2, Outcome.THROTTLED);
    assertThat(send(1, Outcome.THROTTLED)).containsExactly(2);
    assertThat(slices.left()).isZero();
  }

  private List<Integer> send(int rows, Outcome outcome) {
    List<Line> slice = List.copyOf(slices.take(rows, 1000, _ -> {}));
    slice.forEach(line -> line.result = WriteResult.refused(outcome, "as the test says"));
    slices.settled();
    return slice.stream().map(line -> line.number).toList();
  }

  private static Slices slicesOf(Change... changes) {
    List<Line> lines = new ArrayList<>();
    for (Change change : changes) {
      lines.add(new Line(lines.size() + 1, null, 0, 1));
      lines.getLast().change = change;
    }
    return new Slices(CONFIGURATION, lines, false);
  }

  private static Change edit(String id) {
    return new Change.Put(ItemId.of(id), 0, Version.of(1), Fields.EMPTY);
  }

  private static Change review(String id, String state) {
    return new Change.Expect(ItemId.of(id), 1, null, Fields.of(state), null);
  }
}
