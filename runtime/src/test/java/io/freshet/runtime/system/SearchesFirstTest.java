package io.freshet.runtime.system;

import static io.freshet.runtime.system.SearchesFirst.Kind.COMPACTION;
import static io.freshet.runtime.system.SearchesFirst.Kind.COMPILER;
import static io.freshet.runtime.system.SearchesFirst.Kind.QUERY;
import static io.freshet.runtime.system.SearchesFirst.Kind.QUICK_COMPILER;
import static io.freshet.runtime.system.SearchesFirst.choose;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.ThreadPriority;
import io.freshet.runtime.system.SearchesFirst.Load;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SearchesFirstTest {
  @Test
  void upkeepAndTheCompilerGiveWayOnlyWhileThereIsTimeToSpare() {
    assertThat(choose(new Load(true, true, 0.3, 0), true))
        .containsEntry(COMPILER, ThreadPriority.IDLE)
        .containsEntry(COMPACTION, ThreadPriority.IDLE)
        .containsEntry(QUERY, ThreadPriority.BRISK);
    assertThat(choose(new Load(false, false, 0.1, 0), true))
        .containsEntry(COMPILER, ThreadPriority.STEADY)
        .containsEntry(COMPACTION, ThreadPriority.UPKEEP)
        .containsEntry(QUERY, ThreadPriority.BRISK);
  }

  @Test
  void aColdCompilerGivesWayOnlyWithAmpleRoom() {
    assertThat(choose(new Load(true, false, 0.3, 10), true))
        .containsEntry(COMPILER, ThreadPriority.STEADY)
        .containsEntry(QUERY, ThreadPriority.BRISK);
    assertThat(choose(new Load(true, false, 0.3, 60), true))
        .containsEntry(COMPILER, ThreadPriority.IDLE);
    assertThat(choose(new Load(false, false, 0.3, 60), true))
        .containsEntry(COMPILER, ThreadPriority.USUAL);
  }

  @Test
  void onCoresThatStayFullTheCompilerKeepsItsShareNearlyAllTheTime() {
    SpareTime time = new SpareTime(SearchesFirst.LEAST_SPARE_CORES);
    boolean givesWay = true;
    int periodsGivenWay = 0;
    for (int period = 0; period < 200; period++) {
      // It gets half a core unless it gives way, and nothing is idle.
      givesWay = time.hasRoomAfter(givesWay ? 0 : 0.5);
      periodsGivenWay += givesWay ? 1 : 0;
    }
    assertThat(periodsGivenWay).isBetween(5, 20);
    assertThat(IntStream.range(0, 30).mapToObj(_ -> time.hasRoomAfter(0.8)).toList())
        .endsWith(true, true, true);
    assertThat(List.of(time.hasRoomAfter(0), time.hasRoomAfter(0.8))).containsExactly(false, true);
  }

  @Test
  void theQuickCompilerIsNeverBehindTheThreadsThatWaitForItsCode() {
    for (Load load :
        List.of(
            new Load(true, true, 0, 0),
            new Load(false, false, 0.1, 0),
            new Load(false, false, 1, 60))) {
      assertThat(choose(load, true)).containsEntry(QUICK_COMPILER, ThreadPriority.URGENT);
    }
  }

  @Test
  void aFloodOfSearchesLosesItsPrecedence() {
    assertThat(choose(new Load(false, false, 0.4, 0), true))
        .containsEntry(QUERY, ThreadPriority.USUAL);
  }

  @Test
  void aStepThatCannotBeTakenBackSparesAColdOrFullNode() {
    assertThat(choose(new Load(true, true, 0.3, 5), false)).isEmpty();
    assertThat(choose(new Load(false, false, 0.3, 30), false)).isEmpty();
    assertThat(choose(new Load(true, true, 0.3, 30), false))
        .hasSize(1)
        .containsEntry(COMPILER, ThreadPriority.MODEST);
  }
}
