package io.freshet.search.index.terms;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.MSBRadixSorter;

/**
 * Sorts a growing list of a lexicon's terms, on demand, since most queries look terms up exactly.
 * An order holds the addresses of the terms' entries. Any thread may call. There is no lock, so
 * that a query never waits for a drain, which may be resting.
 */
final class TermOrder {
  /** Past this share of the lexicon, picking terms from its order is cheaper than sorting them. */
  private static final int MOST_SORTED_DIVISOR = 8;

  private final Lexicon lexicon;
  private volatile int[] latest = {};

  TermOrder(Lexicon lexicon) {
    this.lexicon = lexicon;
  }

  /**
   * The order of the first {@code count} terms of a list, and maybe of later ones.
   *
   * @param lexiconSize their ids are all below this
   */
  int[] covering(int[] ids, int count, int lexiconSize) {
    int[] sorted = latest;
    if (count <= sorted.length) {
      return sorted;
    }
    return count - sorted.length > lexiconSize / MOST_SORTED_DIVISOR
        ? keep(pick(ids, count, lexiconSize))
        : keep(merge(sorted, Arrays.stream(ids, sorted.length, count)));
  }

  private int[] pick(int[] ids, int count, int lexiconSize) {
    FixedBitSet listed = new FixedBitSet(lexiconSize);
    Arrays.stream(ids, 0, count).forEach(listed::set);
    return Arrays.stream(lexicon.order.coveringLexicon(lexiconSize))
        .filter(entry -> lexicon.idAt(entry) < lexiconSize && listed.get(lexicon.idAt(entry)))
        .toArray();
  }

  private int[] coveringLexicon(int size) {
    int[] sorted = latest;
    return size <= sorted.length
        ? sorted
        : keep(merge(sorted, IntStream.range(sorted.length, size)));
  }

  private int[] keep(int[] order) {
    if (order.length > latest.length) {
      latest = order;
    }
    return order;
  }

  private int[] merge(int[] sorted, IntStream newIds) {
    int[] fresh = newIds.map(lexicon::entryOf).toArray();
    long[] entries = lexicon.ids.entries();
    sort(entries, fresh);
    int[] merged = new int[sorted.length + fresh.length];
    int taken = 0;
    for (int i = 0; i < fresh.length; i++) {
      int upTo = firstAtOrAfter(sorted, taken, entries, fresh[i]);
      System.arraycopy(sorted, taken, merged, taken + i, upTo - taken);
      merged[upTo + i] = fresh[i];
      taken = upTo;
    }
    System.arraycopy(sorted, taken, merged, taken + fresh.length, sorted.length - taken);
    return merged;
  }

  /** The first index in what {@link #covering} gave whose term is not below this one. */
  int firstAtOrAfter(int[] sorted, long[] key) {
    return firstAtOrAfter(sorted, 0, key, 0);
  }

  private int firstAtOrAfter(int[] sorted, int from, long[] keys, int at) {
    long[] entries = lexicon.ids.entries();
    int low = from;
    for (int high = sorted.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (Keys.compare(entries, sorted[middle], keys, at) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static void sort(long[] entries, int[] addresses) {
    new MSBRadixSorter(Integer.MAX_VALUE) {
      @Override
      protected int byteAt(int i, int index) {
        return Keys.byteAt(entries, addresses[i], index);
      }

      @Override
      protected void swap(int i, int j) {
        int address = addresses[i];
        addresses[i] = addresses[j];
        addresses[j] = address;
      }
    }.sort(0, addresses.length);
  }
}
