package io.freshet.control.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.ImmutableLongArray;
import io.freshet.control.Watermarks;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ServedSourcesTest {
  private final ServedSources served = new ServedSources();

  private boolean isNamed(long now, long sourceLag, long shardLag) {
    Map<String, Long> staged = Map.of("events", now - sourceLag);
    long shard = now - shardLag;
    return new Watermarks(
            ImmutableLongArray.of(shard), shard, staged, served.follow(staged, shard, now))
        .isSourcePast("events", 5000, now);
  }

  @Test
  void sourceThatCatchesUpIsNamedUntilTheCutHasItsBacklog() {
    assertThat(isNamed(55_000, 55_000, 2000)).isTrue();
    assertThat(isNamed(60_000, 500, 2000)).isTrue();
    assertThat(isNamed(62_000, 500, 2000)).isTrue();
    assertThat(isNamed(62_100, 500, 2000)).isFalse();
  }

  @Test
  void steadyDelaysWithinThePromiseNameNothing() {
    for (long now = 0; now < 60_000; now += 10) {
      assertThat(isNamed(now, 4900, 4900)).as("at %d", now).isEqualTo(now <= 4900);
    }
  }

  @Test
  void shardThatIsBehindIsNotBlamedOnASource() {
    assertThat(isNamed(60_000, 500, 30_000)).isFalse();
  }
}
