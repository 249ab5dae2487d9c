package io.freshet.search.index.terms;

import java.util.Arrays;
import org.apache.lucene.util.MSBRadixSorter;

/** Sorts the terms of a table, on demand, since most queries look terms up exactly. */
final class TermOrder {
  private final TermTable table;
  private int[] sorted = {};

  TermOrder(TermTable table) {
    this.table = table;
  }

  /** A block of each listed term, and maybe of later ones, in the terms' order. */
  synchronized int[] covering(TermTable.Listing listing) {
    if (listing.count() > sorted.length) {
      int[] pool = table.pool();
      int[] fresh = Arrays.copyOfRange(listing.blocks(), sorted.length, listing.count());
      sort(pool, fresh);
      int[] merged = new int[listing.count()];
      int taken = 0;
      for (int i = 0; i < fresh.length; i++) {
        int upTo = firstAtOrAfter(pool, sorted, taken, pool, fresh[i] + 1);
        System.arraycopy(sorted, taken, merged, taken + i, upTo - taken);
        merged[upTo + i] = fresh[i];
        taken = upTo;
      }
      System.arraycopy(sorted, taken, merged, taken + fresh.length, sorted.length - taken);
      sorted = merged;
    }
    return sorted;
  }

  /** The first index from {@code from} on whose term is not below the key. */
  static int firstAtOrAfter(int[] pool, int[] blocks, int from, int[] keys, int at) {
    int low = from;
    for (int high = blocks.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (TermKeys.compare(pool, blocks[middle] + 1, keys, at) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Each term's first eight bytes are copied out, so that few steps need the pool. */
  private static void sort(int[] pool, int[] blocks) {
    long[] prefixes = new long[blocks.length];
    for (int i = 0; i < blocks.length; i++) {
      for (int index = 0; index < Long.BYTES; index++) {
        prefixes[i] = (prefixes[i] << 8) | Math.max(0, TermKeys.byteAt(pool, blocks[i] + 1, index));
      }
      while (pool[blocks[i]] < 0) {
        blocks[i] = ~pool[blocks[i]];
      }
    }
    new MSBRadixSorter(Integer.MAX_VALUE) {
      @Override
      protected int byteAt(int i, int index) {
        int known = index < Long.BYTES ? (int) (prefixes[i] >>> (56 - 8 * index)) & 0xFF : 0;
        return known != 0 ? known : TermKeys.byteAt(pool, blocks[i] + 1, index);
      }

      @Override
      protected void swap(int i, int j) {
        int block = blocks[i];
        blocks[i] = blocks[j];
        blocks[j] = block;
        long prefix = prefixes[i];
        prefixes[i] = prefixes[j];
        prefixes[j] = prefix;
      }
    }.sort(0, blocks.length);
  }
}
