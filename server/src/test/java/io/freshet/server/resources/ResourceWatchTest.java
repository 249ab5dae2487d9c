package io.freshet.server.resources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.server.resources.ResourceWatch.Level;
import io.freshet.staging.wire.Claim;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResourceWatchTest {
  private static final long GIB = 1L << 30;

  @Test
  void garbageThatTheNextCycleFreesIsNotLive() {
    LiveHeap heap = new LiveHeap();
    heap.sample(90, 1);
    heap.sample(40, 1);
    assertThat(
            List.of(heap.sample(90, 1), heap.sample(90, 2), heap.sample(45, 2), heap.sample(90, 3)))
        .allMatch(live -> live <= 45);
  }

  @Test
  void whatOutlastsAWholeCycleIsLiveUntilItIsFreed() {
    LiveHeap heap = new LiveHeap();
    heap.sample(90, 1);
    heap.sample(88, 1);
    assertThat(heap.sample(92, 2)).isEqualTo(88);
    assertThat(heap.sample(50, 2)).isEqualTo(50);
  }

  @Test
  void diskReserveGrowsWithTheData() {
    assertThat(Level.ofDisk(GIB, 0)).isEqualTo(Level.ENOUGH);
    assertThat(Level.ofDisk(GIB, 5 * GIB)).isEqualTo(Level.SHORT);
    assertThat(Level.ofDisk(GIB, 10 * GIB)).isEqualTo(Level.OUT);
  }

  @Test
  void editsStopWellAboveTheLogAndResumeByAMargin() {
    assertThat(ResourceWatch.stopsEdits(250 << 20, Claim.CLAIM_ITEMS)).isTrue();
    assertThat(ResourceWatch.stopsEdits(260 << 20, Claim.CLAIM_ITEMS)).isFalse();
    assertThat(ResourceWatch.stopsEdits(260 << 20, Claim.CLAIM_EDITS)).isTrue();
  }

  @Test
  void levelRisesAtOnceAndFallsOnlyByAMargin() {
    assertThat(Level.ENOUGH.next(Level.ENOUGH, Level.SHORT)).isEqualTo(Level.ENOUGH);
    assertThat(Level.ENOUGH.next(Level.OUT, Level.OUT)).isEqualTo(Level.OUT);
    assertThat(Level.OUT.next(Level.SHORT, Level.OUT)).isEqualTo(Level.OUT);
    assertThat(Level.OUT.next(Level.SHORT, Level.SHORT)).isEqualTo(Level.SHORT);
  }
}
