package io.freshet.search.index.terms;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class YardstickRevisionTest {
  private static final int FIELD = 1;
  private static final Map<Integer, Float> WEIGHTS = Map.of(FIELD, 1f);

  private final Random random = new Random(1);

  @Test
  void followsTheLengthsButNotTheNoiseOfTheirSamples() {
    Yardstick first = Yardstick.NONE.revised(WEIGHTS, transcripts(130));
    for (int sample = 0; sample < 20; sample++) {
      assertThat(first.revised(WEIGHTS, transcripts(130))).isEqualTo(first);
    }
    assertThat(first.revised(WEIGHTS, transcripts(180))).isNotEqualTo(first);
    assertThat(first.revised(WEIGHTS, transcripts(90))).isNotEqualTo(first);
  }

  private FieldLengths transcripts(int leastWords) {
    FieldLengths lengths = new FieldLengths();
    random
        .doubles(1000)
        .forEach(draw -> lengths.add(FIELD, 1, (long) (leastWords * StrictMath.pow(60, draw))));
    return lengths;
  }
}
