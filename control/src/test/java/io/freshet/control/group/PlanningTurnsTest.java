package io.freshet.control.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.control.CollectionId;
import io.freshet.control.layout.Layout;
import io.freshet.control.wire.Delta;
import io.freshet.control.wire.Heartbeat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlanningTurnsTest {
  private static final Map<String, Heartbeat> ALIVE =
      Map.of("keeper", Heartbeat.newBuilder().setIncarnation(1).build());

  private final PlanningTurns turns = new PlanningTurns();

  /** Ten collections at rest, of which only the last has the keeper. */
  private static Layout fleetOf(int nodes) {
    Delta.Builder delta = Layout.NONE.change();
    IntStream.range(0, nodes).forEach(node -> delta.addMembersBuilder().setAddress("n" + node));
    for (int number = 1; number <= 10; number++) {
      Delta.Builder own =
          delta.addCollectionsBuilder().setNumber(number).setName("c" + number).getOwnBuilder();
      own.addShardsBuilder().setFounded(true);
      if (number == 10) {
        own.addEpochsBuilder().addKeepersBuilder().setAddress("keeper").setIncarnation(1);
      }
    }
    return Layout.NONE.with(delta.build());
  }

  private List<Long> next(Layout layout, Map<String, Heartbeat> beats, boolean hasNews) {
    return turns.next(layout, beats, hasNews).stream().map(CollectionId::number).sorted().toList();
  }

  @Test
  void smallClusterPlansAllAtOnce() {
    assertThat(next(fleetOf(12), ALIVE, true)).hasSize(10);
    assertThat(turns.anyIsDue()).isFalse();
  }

  @Test
  void onAFleetEachGetsItsTurnThoughNewsKeepsComing() {
    Layout layout = fleetOf(384);

    assertThat(next(layout, ALIVE, true)).containsExactly(1L, 2L, 3L, 4L);
    assertThat(next(layout, ALIVE, true)).containsExactly(5L, 6L, 7L, 8L);
    assertThat(next(layout, ALIVE, false)).containsExactly(1L, 2L, 9L, 10L);
    assertThat(next(layout, ALIVE, false)).containsExactly(3L, 4L);
    assertThat(turns.anyIsDue()).isFalse();
  }

  @Test
  void oneWhoseKeeperHasGoneDoesNotWait() {
    assertThat(next(fleetOf(384), Map.of(), true)).containsExactly(1L, 2L, 3L, 4L, 10L);
  }
}
