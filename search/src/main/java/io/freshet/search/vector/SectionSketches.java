package io.freshet.search.vector;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sketches of one section or stretch of a {@link Run}, for searches that can skip no cluster. In
 * the run each lies in a cache line of its own, and needs its centre. Here they lie together, word
 * by word and all around the origin, so that many are weighed at once. Any thread may use it.
 */
public final class SectionSketches {
  /** So many are weighed together. Their sums stay in the nearest cache. */
  static final int SLOTS_OF_A_PIECE = 2048;

  private static final int CODES_AT_ONCE = 32;
  private static final int HIGH_HALF = 0xFFFF0000;

  /** Keeps copies between searches. */
  public interface Shelf {
    Shelf NONE = (_, _, _) -> null;

    /**
     * Null if the copy is not worth making yet.
     *
     * @param bytesOfAll what the copies of all sections of the search's runs would take
     */
    @Nullable SectionSketches take(Object key, long bytesOfAll, Supplier<SectionSketches> copy);
  }

  /** Says which slots are copied. */
  interface Picker {
    /** Lists the first ones from a slot on, and says how many. That is 0 only if none is left. */
    int pick(int from, int[] into);
  }

  /**
   * @param slots each one's distance from the first
   * @param signs by word, and then as the others are
   * @param numbers the high halves of each one's offset and factor
   */
  record Piece(int first, char[] slots, long[][] signs, int[] numbers) {}

  final List<Piece> pieces = new ArrayList<>();
  private long bytes;

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the reads.
  private int touched;

  SectionSketches(Run run, Picker slots) {
    int[] picked = new int[SLOTS_OF_A_PIECE];
    for (int count = slots.pick(0, picked); count > 0; ) {
      while (picked[count - 1] - picked[0] > Character.MAX_VALUE) {
        count--;
      }
      pieces.add(pieceOf(run, picked, count));
      bytes += count * bytesOfASlot(run.clusters().width());
      count = slots.pick(picked[count - 1] + 1, picked);
    }
  }

  private Piece pieceOf(Run run, int[] slots, int count) {
    float[] origin = run.clusters().origin().point();
    int signs = origin.length / Long.SIZE;
    byte[] components = new byte[origin.length];
    long[] sketch = new long[Sketch.words(origin.length)];
    Piece piece = new Piece(slots[0], new char[count], new long[signs][count], new int[count]);
    for (int i = 0, read = 0; i < count; i++) {
      for (; i % CODES_AT_ONCE == 0 && read < Math.min(count, i + CODES_AT_ONCE); read++) {
        touched += run.touch(slots[read]);
      }
      Sketch.write(run.code(slots[i], components), origin, origin, 0, sketch, 0);
      piece.slots[i] = (char) (slots[i] - slots[0]);
      for (int word = 0; word < signs; word++) {
        piece.signs[word][i] = sketch[word];
      }
      piece.numbers[i] =
          halve(Sketch.offset(sketch[signs])) | halve(Sketch.factor(sketch[signs])) >>> Short.SIZE;
    }
    return piece;
  }

  /** It is off by one part in 256 at most, which is nothing beside a sketch's own error. */
  private static int halve(float number) {
    return (Float.floatToRawIntBits(number) + (1 << (Short.SIZE - 1))) & HIGH_HALF;
  }

  static float offset(int numbers) {
    return Float.intBitsToFloat(numbers & HIGH_HALF);
  }

  static float factor(int numbers) {
    return Float.intBitsToFloat(numbers << Short.SIZE);
  }

  static long bytesOfASlot(int width) {
    return Character.BYTES + (long) width / Byte.SIZE + Integer.BYTES;
  }

  public long bytes() {
    return bytes;
  }
}
