package io.freshet.search.query.execute.rank;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EdgeTest {
  private static final long[] VALUES = LongStream.range(0, 1000).toArray();

  @Test
  void anEdgeStaysOnlyWhileItRoughlyFits() {
    assertThat(Edge.choose(VALUES, true, 50, null)).isEqualTo(979);
    assertThat(Edge.choose(VALUES, true, 50, 970L)).isEqualTo(970);
    assertThat(Edge.choose(VALUES, true, 50, 900L)).isEqualTo(979);
    assertThat(Edge.choose(VALUES, true, 50, 995L)).isEqualTo(979);
    assertThat(Edge.choose(VALUES, false, 50, 12L)).isEqualTo(12);
    assertThat(Edge.choose(VALUES, false, 50, 970L)).isEqualTo(20);
  }
}
