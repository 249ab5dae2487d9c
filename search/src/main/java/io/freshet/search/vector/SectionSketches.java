package io.freshet.search.vector;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sketches of one section or stretch of sorted {@link Slots}, for searches that can skip no
 * cluster. In the run each lies in a cache line of its own, and needs its centre. Here they lie
 * together, word by word and all around the origin, so that many are weighed at once. Any thread
 * may use it.
 */
public final class SectionSketches {
  /** So many are weighed together. Their sums stay in the nearest cache. */
  static final int SLOTS_OF_A_PIECE = 2048;

  /** Copying so many sketches takes a search some milliseconds. */
  private static final int SLOTS_OF_A_STRETCH = 1 << 16;

  private static final int CODES_AT_ONCE = 32;
  private static final int HIGH_HALF = 0xFFFF0000;

  /** Keeps copies between searches. */
  public interface Shelf {
    Shelf NONE = (_, _) -> null;

    /** Null if the copy is not worth making yet. */
    @Nullable SectionSketches take(Object key, Supplier<SectionSketches> copy);

    default boolean hasRoomFor(long bytes) {
      return true;
    }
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
   * @param finer null if there is no room for it
   */
  record Piece(
      int first, char[] slots, long[][] signs, int[] numbers, @Nullable SecondBits finer) {}

  final List<Piece> pieces = new ArrayList<>();
  private long bytes;

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the reads.
  private int touched;

  SectionSketches(Slots run, Picker slots, boolean isFine) {
    int[] picked = new int[SLOTS_OF_A_PIECE];
    for (int count = slots.pick(0, picked); count > 0; ) {
      while (picked[count - 1] - picked[0] > Character.MAX_VALUE) {
        count--;
      }
      pieces.add(pieceOf(run, picked, count, isFine));
      bytes += count * bytesOfASlot(run.clusters().width(), isFine);
      count = slots.pick(picked[count - 1] + 1, picked);
    }
  }

  /** All the slots in a few stretches, by their names in a cache. */
  static Map<Object, Picker> stretchesOf(Slots slots) {
    int size = slots.size();
    Map<Object, Picker> all = new LinkedHashMap<>();
    for (int next = 0; next < size; next += SLOTS_OF_A_STRETCH) {
      int first = next;
      int last = Math.min(size, first + SLOTS_OF_A_STRETCH);
      all.put(
          List.of(slots.identity(), first),
          (from, into) -> {
            Arrays.setAll(into, i -> Math.max(first, from) + i);
            return Math.min(into.length, last - into[0]);
          });
    }
    return all;
  }

  private Piece pieceOf(Slots run, int[] slots, int count, boolean isFine) {
    float[] origin = run.clusters().origin().point();
    int signs = origin.length / Long.SIZE;
    byte[] components = new byte[origin.length];
    long[] sketch = new long[Sketch.words(origin.length)];
    SecondBits finer = isFine ? new SecondBits(count, signs) : null;
    Piece piece =
        new Piece(slots[0], new char[count], new long[signs][count], new int[count], finer);
    for (int i = 0, read = 0; i < count; i++) {
      for (; i % CODES_AT_ONCE == 0 && read < Math.min(count, i + CODES_AT_ONCE); read++) {
        touched += run.touch(slots[read]);
      }
      Code code = run.code(slots[i], components);
      Sketch.write(code, origin, origin, 0, sketch, 0);
      if (finer != null) {
        finer.write(i, code, origin);
      }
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
  static int halve(float number) {
    return (Float.floatToRawIntBits(number) + (1 << (Short.SIZE - 1))) & HIGH_HALF;
  }

  static float offset(int numbers) {
    return Float.intBitsToFloat(numbers & HIGH_HALF);
  }

  static float factor(int numbers) {
    return Float.intBitsToFloat(numbers << Short.SIZE);
  }

  static long bytesOfASlot(int width, boolean isFine) {
    return (isFine ? 2 : 1) * (Character.BYTES + (long) width / Byte.SIZE) + Integer.BYTES;
  }

  public long bytes() {
    return bytes;
  }
}
