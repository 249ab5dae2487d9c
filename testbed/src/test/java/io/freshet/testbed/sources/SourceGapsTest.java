package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Gap;
import io.freshet.sources.support.SourceGaps;
import java.util.List;
import org.junit.jupiter.api.Test;

class SourceGapsTest {
  private final SourceGaps gaps = new SourceGaps(new MemoryMetadata());

  @Test
  void reloadEndsOnlyTheGapsThatWereOpenWhenItBegan() throws InterruptedException {
    gaps.open("events", 0, "before", "lost");
    List<Gap> seen = gaps.ofGroup(0);
    gaps.accept("events");
    gaps.open("events", 0, "during", "lost");

    gaps.end(seen);

    assertThat(gaps.all())
        .singleElement()
        .matches(gap -> gap.cause().equals("during") && !gap.accepted());
  }

  @Test
  void acceptedGapStaysSoWhenItsCauseIsMetAgain() throws InterruptedException {
    gaps.open("events", 0, "cause", "lost");
    gaps.accept("events");
    gaps.open("events", 0, "cause", "lost");

    assertThat(gaps.all()).singleElement().matches(Gap::accepted);
  }

  @Test
  void manyGapsTakeBoundedRoomAndNoneIsAcceptedByThat() throws InterruptedException {
    for (int loss = 0; loss < 100; loss++) {
      gaps.add(new Gap("events", 0, "cause " + loss, "lost", loss, loss != 50));
    }

    assertThat(gaps.all()).hasSize(4).anyMatch(gap -> !gap.accepted());
  }
}
