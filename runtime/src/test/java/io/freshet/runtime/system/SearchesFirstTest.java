package io.freshet.runtime.system;

import static io.freshet.runtime.system.SearchesFirst.Kind.COMPACTION;
import static io.freshet.runtime.system.SearchesFirst.Kind.COMPILER;
import static io.freshet.runtime.system.SearchesFirst.Kind.QUERY;
import static io.freshet.runtime.system.SearchesFirst.choose;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.ThreadPriority;
import io.freshet.runtime.system.SearchesFirst.Load;
import org.junit.jupiter.api.Test;

class SearchesFirstTest {
  @Test
  void upkeepAndTheCompilerGiveWayOnlyWhileThereIsTimeToSpare() {
    assertThat(choose(new Load(0.8, 0.3, 0), true))
        .containsEntry(COMPILER, ThreadPriority.IDLE)
        .containsEntry(COMPACTION, ThreadPriority.IDLE)
        .containsEntry(QUERY, ThreadPriority.BRISK);
    assertThat(choose(new Load(0.1, 0.1, 0), true))
        .containsEntry(COMPILER, ThreadPriority.USUAL)
        .containsEntry(COMPACTION, ThreadPriority.UPKEEP)
        .containsEntry(QUERY, ThreadPriority.BRISK);
  }

  @Test
  void aFloodOfSearchesLosesItsPrecedence() {
    assertThat(choose(new Load(0, 0.4, 0), true)).containsEntry(QUERY, ThreadPriority.USUAL);
  }

  @Test
  void aStepThatCannotBeTakenBackSparesAColdOrFullNode() {
    assertThat(choose(new Load(1, 0.3, 5), false)).isEmpty();
    assertThat(choose(new Load(0.1, 0.3, 30), false)).isEmpty();
    assertThat(choose(new Load(1, 0.3, 30), false))
        .hasSize(1)
        .containsEntry(COMPILER, ThreadPriority.MODEST);
  }
}
