package io.freshet.search.query.execute.count;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Comparator;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Counts are the same with a list and without, and no search sees those of an earlier one. */
class KeywordCountsTest {
  private static final int LIMIT = 5000;

  private final Random random = new Random(Long.getLong("seed", 1));

  @Test
  void countsAreThoseOfAMap() {
    for (int search = 0; search < 500; search++) {
      KeywordCounts counts = new KeywordCounts();
      Map<Integer, Integer> expected = new TreeMap<>();
      int limit = LIMIT / 2;
      for (int batches = random.nextInt(12); batches > 0; batches--) {
        limit = random.nextInt(4) == 0 ? LIMIT : limit;
        counts.growTo(limit);
        int[] numbers = skewed(random.nextInt(1 << random.nextInt(9)), limit);
        add(numbers, counts);
        for (int number : numbers) {
          expected.merge(number, 1, Integer::sum);
        }
      }
      counts.finish();
      check(counts, expected);
      counts.release();
    }
  }

  private int[] skewed(int count, int limit) {
    return random.doubles(count).mapToInt(at -> (int) Math.pow(limit, at) - 1).toArray();
  }

  private void add(int[] numbers, KeywordCounts counts) {
    if (random.nextInt(3) == 0) {
      counts.add(numbers, numbers.length);
      return;
    }
    int width = random.nextBoolean() ? Character.BYTES : Integer.BYTES;
    ByteBuffer packed =
        ByteBuffer.allocate(width * (numbers.length + 2)).order(ByteOrder.LITTLE_ENDIAN);
    for (int i = 0; i < numbers.length; i++) {
      packed.putInt(width * (i + 1), numbers[i]);
    }
    int[] steps = random.nextInt(10) == 0 ? new int[] {1, -1, 1} : new int[] {1};
    for (int step : steps) {
      counts.add(packed.array(), width, width * (numbers.length + 1), width, step);
    }
  }

  private void check(KeywordCounts counts, Map<Integer, Integer> expected) {
    assertThat(counts.sum()).isEqualTo(expected.values().stream().mapToLong(one -> one).sum());
    assertThat(counts.hasMoreThan(expected.size())).isFalse();
    assertThat(expected.isEmpty() || counts.hasMoreThan(expected.size() - 1)).isTrue();
    int tenth =
        expected.values().stream().sorted(Comparator.reverseOrder()).skip(9).findFirst().orElse(1);
    assertThat(counts.countOfTheFirst(10, 1)).isEqualTo(tenth);
    Map<Integer, Integer> found = new TreeMap<>();
    for (int place = counts.nextWith(1, 0); place >= 0; place = counts.nextWith(1, place + 1)) {
      int number = counts.numberAt(place);
      // Those that are left must be cleared by the release.
      found.merge(
          number, number % 2 == 0 ? counts.take(number) : counts.toArray()[number], Integer::sum);
    }
    assertThat(found).isEqualTo(expected);
  }
}
