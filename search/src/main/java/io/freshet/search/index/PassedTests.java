package io.freshet.search.index;

import static java.util.stream.Collectors.groupingBy;

import io.freshet.search.index.column.Column;
import io.freshet.search.index.docs.DocBits;
import io.freshet.search.index.terms.SegmentView;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Which of some tests each item passes now. It reads each column in order, so that a doc then costs
 * one read at random for all the tests together. Only the writer uses it.
 */
final class PassedTests {
  static final int MOST = Integer.SIZE;

  private static final int REMEMBERED_BITS = 12;
  private static final long SPREAD = 0x9E3779B97F4A7C15L;

  private final List<ColumnTest> tests;

  /** By item, a bit for each test. */
  private final int[] passed;

  /**
   * @param tests each has a column
   */
  PassedTests(List<ColumnTest> tests, int items) {
    this.tests = tests;
    passed = new int[items];
    IntStream.range(0, tests.size())
        .boxed()
        .collect(groupingBy(number -> tests.get(number).columns().getFirst()))
        .forEach((column, numbers) -> column.forEachStretch(new Family(numbers)));
  }

  /** The tests of one column. It remembers the answers for recent values, since most recur. */
  private final class Family implements Column.Stretch {
    private final int[] numbers;
    private final long[] known = new long[1 << REMEMBERED_BITS];
    private final int[] answers = new int[known.length];

    Family(List<Integer> numbers) {
      this.numbers = numbers.stream().mapToInt(number -> number).toArray();
    }

    @Override
    public void accept(int first, long[] values, int count) {
      for (int i = 0; i < count; i++) {
        long value = values[i];
        int at = (int) ((value * SPREAD) >>> (Long.SIZE - REMEMBERED_BITS));
        // A value of 0 does not decide alone.
        if (value == 0 || known[at] != value) {
          known[at] = value;
          answers[at] = test(first + i, value);
        }
        passed[first + i] |= answers[at];
      }
    }

    private int test(int ordinal, long value) {
      int bits = 0;
      for (int number : numbers) {
        bits |= (tests.get(number).passesNow(ordinal, value) ? 1 : 0) << number;
      }
      return bits;
    }
  }

  /** Sets the bits of all a segment's docs, in one builder for each test. */
  void addTo(List<DocBits.Builder> docs, SegmentView segment) {
    long[] words = new long[MOST];
    for (int base = 0; base < segment.maxDoc(); base += Long.SIZE) {
      gather(segment.ordinals(), base, Math.min(Long.SIZE, segment.maxDoc() - base), words);
      transpose(words);
      for (int number = 0; number < docs.size(); number++) {
        docs.get(number).setWord(base, words[number]);
      }
    }
  }

  /** Each word gets two docs, of which the later is in its high half. */
  private void gather(int[] ordinals, int base, int count, long[] words) {
    Arrays.fill(words, 0);
    for (int i = 0; i < count; i++) {
      words[i % MOST] |= Integer.toUnsignedLong(passed[ordinals[base + i]]) << (i & MOST);
    }
  }

  /** Transposes the two squares of bits that lie side by side, by swapping ever smaller blocks. */
  private static void transpose(long[] words) {
    long low = 0x0000FFFF0000FFFFL;
    for (int size = MOST / 2; size > 0; size /= 2, low ^= low << size) {
      for (int row = 0; row < MOST; row = (row + size + 1) & ~size) {
        long swapped = ((words[row] >>> size) ^ words[row + size]) & low;
        words[row] ^= swapped << size;
        words[row + size] ^= swapped;
      }
    }
  }
}
