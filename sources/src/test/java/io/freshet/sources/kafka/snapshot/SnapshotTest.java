package io.freshet.sources.kafka.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.sources.kafka.sweep.TopicReload;
import org.junit.jupiter.api.Test;

class SnapshotTest {
  private static Snapshot.Marker at(long offset, int epoch) {
    return new Snapshot.Marker(new Change.Place(1, offset, epoch, 0, 0, 0), 0, 0, false, 0, null);
  }

  @Test
  void lostEndOfAPartitionIsBeforeWhatTookItsOffsets() {
    assertThat(at(40, 1).isBefore(at(10, 2))).isTrue();
    assertThat(at(10, 2).isBefore(at(40, 1))).isFalse();
    assertThat(TopicReload.isFrom(at(40, 1).place(), 10, 2)).isFalse();
    assertThat(TopicReload.isFrom(at(40, 2).place(), 10, 2)).isTrue();
    assertThat(TopicReload.isFrom(at(40, 0).place(), 10, 2)).isTrue();
  }
}
