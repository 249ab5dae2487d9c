package io.freshet.search.index.terms;

import com.google.common.collect.Lists;
import io.freshet.search.index.docs.DocBits;
import java.util.List;

/**
 * Takes sets of docs through a drain or a merge. A new order may scatter the docs, so each is moved
 * once for 64 sets, as a long with a bit for each.
 */
public final class MovedBits {
  /**
   * One set of docs.
   *
   * @param before by source
   * @param after is empty
   */
  public record Move(List<DocBits> before, DocBits.Builder after) {}

  private MovedBits() {}

  public static void follow(DocOrder order, List<Move> all) {
    long[] byNewDoc = new long[all.isEmpty() ? 0 : order.size() + Long.SIZE];
    for (List<Move> sets : Lists.partition(all, Long.SIZE)) {
      for (int source = 0; source < order.moves.length; source++) {
        gather(sets, source, order.moves[source], byNewDoc);
      }
      long[] square = new long[Long.SIZE];
      for (int base = 0; base < order.size(); base += Long.SIZE) {
        System.arraycopy(byNewDoc, base, square, 0, Long.SIZE);
        transpose(square);
        for (int set = 0; set < sets.size(); set++) {
          sets.get(set).after.setWord(base, square[set]);
        }
      }
    }
  }

  private static void gather(List<Move> sets, int source, int[] moves, long[] byNewDoc) {
    DocBits[] before = sets.stream().map(set -> set.before.get(source)).toArray(DocBits[]::new);
    long[] square = new long[Long.SIZE];
    for (int base = 0; base < moves.length; base += Long.SIZE) {
      for (int set = 0; set < Long.SIZE; set++) {
        square[set] = set < before.length ? before[set].word(base) : 0;
      }
      transpose(square);
      for (int doc = base; doc < Math.min(moves.length, base + Long.SIZE); doc++) {
        if (moves[doc] >= 0) {
          byNewDoc[DocOrder.newDocOf(moves[doc])] = square[doc - base];
        }
      }
    }
  }

  /** Bit i of word j becomes bit j of word i, by swapping the corners of ever smaller squares. */
  private static void transpose(long[] square) {
    long low = -1L >>> Integer.SIZE;
    for (int half = Integer.SIZE; half > 0; half /= 2, low ^= low << half) {
      for (int first = 0; first < Long.SIZE; first += 2 * half) {
        for (int row = first; row < first + half; row++) {
          long differing = ((square[row] >>> half) ^ square[row + half]) & low;
          square[row] ^= differing << half;
          square[row + half] ^= differing;
        }
      }
    }
  }
}
