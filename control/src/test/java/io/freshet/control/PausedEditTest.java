package io.freshet.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PausedEditTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 300, 1000, 3000})
  void aNodeThatPausedInAnEditDoesNotUndoALaterOne(int microsBeforeThePause) {
    TestCluster cluster = TestCluster.of(1, 4);
    var _ = cluster.control("n3").admin().setSearchCopies(2);
    cluster.world.runFor(Duration.ofNanos(1000L * microsBeforeThePause));
    cluster.world.node("n3").pause();
    cluster.world.runFor(Duration.ofSeconds(3));
    Admin other = cluster.control("n0").admin();
    cluster.world.await(other.setSearchCopies(2));
    cluster.world.await(other.setSearchCopies(3));

    cluster.world.node("n3").resume();
    cluster.world.runFor(Duration.ofSeconds(15));
    assertThat(other.status().searchCopies()).isEqualTo(3);
  }
}
