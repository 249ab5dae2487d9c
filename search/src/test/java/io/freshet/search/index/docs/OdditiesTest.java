package io.freshet.search.index.docs;

import static io.freshet.search.index.docs.DocSet.WINDOW;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class OdditiesTest {
  private static final int WINDOWS = 6;
  private static final int[] FLIPS = {0, 1, 100, 256, 260, 5000};

  @Test
  void theyCountEveryStateOfASetAsItsBitsDo() {
    Random random = new Random(1);
    for (int round = 0; round < 30; round++) {
      DocBits.Builder bits = new DocBits.Builder();
      for (int base = 0; base < (WINDOWS - 1) * WINDOW; base += WINDOW) {
        long usual = random.nextBoolean() ? -1 : 0;
        for (int doc = base; doc < base + WINDOW; doc += Long.SIZE) {
          bits.setWord(doc, usual);
        }
        for (int left = FLIPS[random.nextInt(FLIPS.length)]; left > 0; left--) {
          bits.set(base + random.nextInt(WINDOW), usual == 0);
        }
      }
      Oddities oddities = new Oddities(bits.freeze());
      for (int change = 0; change < 4; change++) {
        check(oddities, bits.freeze(), random);
        int doc = random.nextInt(WINDOWS * WINDOW);
        bits.set(doc, !bits.get(doc));
      }
    }
  }

  private static void check(Oddities oddities, DocBits set, Random random) {
    for (int number = 0; number < WINDOWS; number++) {
      int base = number * WINDOW;
      long[] window = random.longs(DocSet.WINDOW_LONGS).toArray();
      BitSet matches = BitSet.valueOf(window);
      assertThat(oddities.countAmong(set, window, base, matches.cardinality()))
          .isEqualTo(matches.stream().filter(doc -> set.contains(base + doc)).count());
    }
  }
}
