package io.freshet.search.index.terms;

import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.MSBRadixSorter;

/**
 * Sorts the terms of a lexicon, on demand, since most queries look terms up exactly. Any thread may
 * call. There is no lock, so that a query never waits for a drain, whose priority is low.
 */
final class TermOrder {
  private final Lexicon lexicon;
  private volatile int[] latest = {};

  TermOrder(Lexicon lexicon) {
    this.lexicon = lexicon;
  }

  /** The ids of the first terms, and maybe of later ones, in the terms' order. */
  int[] covering(int count) {
    int[] sorted = latest;
    if (count <= sorted.length) {
      return sorted;
    }
    int[] addresses = lexicon.addresses();
    long[] entries = lexicon.ids.entries();
    int[] fresh = IntStream.range(sorted.length, count).toArray();
    sort(entries, addresses, fresh);
    int[] merged = new int[count];
    int taken = 0;
    for (int i = 0; i < fresh.length; i++) {
      int upTo = firstAtOrAfter(sorted, taken, entries, addresses[fresh[i]]);
      System.arraycopy(sorted, taken, merged, taken + i, upTo - taken);
      merged[upTo + i] = fresh[i];
      taken = upTo;
    }
    System.arraycopy(sorted, taken, merged, taken + fresh.length, sorted.length - taken);
    if (count > latest.length) {
      latest = merged;
    }
    return merged;
  }

  /** The first index in what {@link #covering} gave whose term is not below this one. */
  int firstAtOrAfter(int[] sorted, BytesRef term) {
    return firstAtOrAfter(sorted, 0, Keys.of(term), 0);
  }

  private int firstAtOrAfter(int[] sorted, int from, long[] keys, int at) {
    int[] addresses = lexicon.addresses();
    long[] entries = lexicon.ids.entries();
    int low = from;
    for (int high = sorted.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (Keys.compare(entries, addresses[sorted[middle]], keys, at) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static void sort(long[] entries, int[] addresses, int[] ids) {
    new MSBRadixSorter(Integer.MAX_VALUE) {
      @Override
      protected int byteAt(int i, int index) {
        return Keys.byteAt(entries, addresses[ids[i]], index);
      }

      @Override
      protected void swap(int i, int j) {
        int id = ids[i];
        ids[i] = ids[j];
        ids[j] = id;
      }
    }.sort(0, ids.length);
  }
}
