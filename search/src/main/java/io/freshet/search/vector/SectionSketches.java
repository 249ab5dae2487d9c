package io.freshet.search.vector;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A copy of the sketches of one section of a {@link Run}, for searches that can skip no cluster. In
 * the run each lies in a cache line of its own. Here they lie together, and word by word, so that
 * many are weighed at once. Any thread may use it.
 */
public final class SectionSketches {
  /** So many are weighed together. Their sums stay in the nearest cache. */
  static final int SLOTS_OF_A_PIECE = 1024;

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

  /**
   * @param signs by word, and then as the others are
   */
  record Piece(int[] slots, char[] clusters, long[][] signs, float[] offsets, float[] factors) {}

  final List<Piece> pieces = new ArrayList<>();
  private long bytes;

  SectionSketches(Run run, SlotSections sections, int section) {
    int width = run.clusters().width();
    int[] picked = new int[SLOTS_OF_A_PIECE];
    long[] sketches = new long[picked.length * Sketch.words(width)];
    for (int from = 0; from < run.size(); ) {
      int count = sections.pickFirstIn(1L << section, from, picked);
      run.sketches(picked, count, sketches);
      pieces.add(pieceOf(picked, count, sketches, width));
      bytes += count * bytesOfASlot(width);
      from = count < picked.length ? run.size() : picked[count - 1] + 1;
    }
  }

  private static Piece pieceOf(int[] slots, int count, long[] sketches, int width) {
    int signs = width / Long.SIZE;
    Piece piece =
        new Piece(
            new int[count],
            new char[count],
            new long[signs][count],
            new float[count],
            new float[count]);
    for (int i = 0, at = 0; i < count; i++, at += Sketch.words(width)) {
      piece.slots[i] = slots[i];
      for (int word = 0; word < signs; word++) {
        piece.signs[word][i] = sketches[at + word];
      }
      piece.offsets[i] = Sketch.offset(sketches[at + signs]);
      piece.factors[i] = Sketch.factor(sketches[at + signs]);
      piece.clusters[i] = (char) Sketch.cluster(sketches[at + signs + 1]);
    }
    return piece;
  }

  static long bytesOfASlot(int width) {
    return Integer.BYTES + Character.BYTES + width / Byte.SIZE + 2L * Float.BYTES;
  }

  public long bytes() {
    return bytes;
  }
}
