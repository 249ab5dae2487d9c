package io.freshet.search.query.execute.words;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.ImmutableIntArray;
import io.freshet.search.index.terms.Yardstick;
import io.freshet.search.query.execute.segments.Contenders;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OverlapBoundsTest {
  private final Random random = new Random(Long.getLong("seed", 1));

  @Test
  void noDocWeighsMoreThanItsCodeAllows() {
    for (int round = 0; round < 120; round++) {
      List<Yardstick.Field> fields =
          Stream.generate(() -> new Yardstick.Field(upTo(100) / 10f, upTo(300)))
              .limit(random.nextInt(1, 6))
              .toList();
      int[] shortest = random.ints(fields.size(), 1, 9).toArray();
      int[] longest = Arrays.stream(shortest).map(least -> least + upTo(100_000) - 1).toArray();
      UsualLengths.Range lengths =
          new UsualLengths.Range(
              ImmutableIntArray.copyOf(shortest), ImmutableIntArray.copyOf(longest));
      float worth =
          (float) fields.stream().mapToDouble(Yardstick.Field::weight).sum()
              / random.nextInt(200, 600);
      int clauses = random.nextInt(1, 8);
      float[] bounds =
          new OverlapBounds(fields, round % 3 == 0 ? null : lengths, worth, clauses).byCode();
      assertThat(bounds).isSorted().startsWith(0);
      for (int doc = 0; doc < 1000; doc++) {
        double plain = 0;
        double weight = 0;
        for (int place = random.nextInt(fields.size()); place < fields.size(); place += upTo(5)) {
          Yardstick.Field field = fields.get(place);
          int length = shortest[place] - 1 + upTo(longest[place] - shortest[place] + 1);
          int count = upTo(length);
          plain +=
              field.weight()
                  * Yardstick.share(count, Yardstick.damping(length, field.meanLength()));
          weight +=
              field.weight()
                  * Yardstick.share(count, Overlap.damping((double) length / field.meanLength()))
                  * Overlap.factor(clauses, length);
        }
        int code = (int) Math.min(Yardstick.TOP_CODE, Math.ceil(plain / worth));
        assertThat(weight * Contenders.SLACK).isLessThanOrEqualTo(bounds[code]);
      }
    }
  }

  /** From 1 on, and mostly small. */
  private int upTo(int most) {
    return (int) Math.pow(most + 1, random.nextDouble());
  }
}
