package io.freshet.search.query.execute.filters;

import io.freshet.search.index.Numbers;
import io.freshet.search.query.execute.segments.Deadline;
import io.freshet.search.query.tree.Box;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.IntsRefBuilder;

/**
 * Some items in blocks of neighbours, each with the box around its points. The order is that of a
 * Z-curve. Any thread may use it.
 */
final class PointBlocks {
  /**
   * It covers the ordinals from a multiple of this on. Sorting so many takes a tenth of a second.
   */
  static final int ITEMS = 1 << 20;

  private static final int BLOCK = 64;

  private final int[] ordinals;

  // By block.
  private final int[] souths;
  private final int[] norths;
  private final int[] wests;
  private final int[] easts;

  /** Of the items in [from, to), as one view has them. */
  PointBlocks(Numbers points, int from, int to, Deadline deadline) {
    long[] sorted = new long[to - from];
    int size = 0;
    for (int ordinal = from; ordinal < to; ordinal++) {
      long point = points.get(ordinal);
      if (points.isValue(ordinal, point)) {
        long curve = BitUtil.interleave(Box.lonOf(point), Box.latOf(point));
        sorted[size++] = (curve & -ITEMS) | (ordinal - from);
      }
    }
    deadline.check();
    Arrays.sort(sorted, 0, size);
    ordinals = new int[size];
    Arrays.setAll(ordinals, i -> from + (int) (sorted[i] & (ITEMS - 1)));
    int blocks = Math.ceilDiv(size, BLOCK);
    souths = new int[blocks];
    norths = new int[blocks];
    wests = new int[blocks];
    easts = new int[blocks];
    long[] held = new long[BLOCK];
    for (int block = 0; block < blocks; block++) {
      int[] some = Arrays.copyOfRange(ordinals, block * BLOCK, endOf(block));
      points.get(some, some.length, held);
      enclose(block, held, some.length);
    }
  }

  private void enclose(int block, long[] points, int count) {
    souths[block] = wests[block] = Integer.MAX_VALUE;
    norths[block] = easts[block] = Integer.MIN_VALUE;
    for (int i = 0; i < count; i++) {
      souths[block] = Math.min(souths[block], Box.latOf(points[i]));
      norths[block] = Math.max(norths[block], Box.latOf(points[i]));
      wests[block] = Math.min(wests[block], Box.lonOf(points[i]));
      easts[block] = Math.max(easts[block], Box.lonOf(points[i]));
    }
  }

  private int endOf(int block) {
    return Math.min(ordinals.length, (block + 1) * BLOCK);
  }

  /** What one for so many items takes at most. */
  static long bytes(int items) {
    return Integer.BYTES * (items + 4L * Math.ceilDiv(items, BLOCK));
  }

  /** The items of the blocks that meet a box. */
  Found meeting(Box box) {
    IntsRefBuilder blocks = new IntsRefBuilder();
    for (int block = 0; block < souths.length; block++) {
      if (box.meets(souths[block], norths[block], wests[block], easts[block])) {
        blocks.append(block);
      }
    }
    return new Found(blocks);
  }

  final class Found {
    private final IntsRefBuilder blocks;

    private Found(IntsRefBuilder blocks) {
      this.blocks = blocks;
    }

    int most() {
      return BLOCK * blocks.length();
    }

    void forEach(IntConsumer ordinal) {
      for (int i = 0; i < blocks.length(); i++) {
        for (int at = blocks.intAt(i) * BLOCK, end = endOf(blocks.intAt(i)); at < end; at++) {
          ordinal.accept(ordinals[at]);
        }
      }
    }
  }
}
