package io.freshet.search.index.terms;

import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One term's postings in an overlay. One thread appends. A reader looks only at documents that were
 * complete when its view was opened, and those entries never change.
 */
final class TermPostings implements Comparable<TermPostings> {
  static final int EMPTY_BYTES = 104;
  private static final int[] NO_POSITIONS = {};

  final byte[] term;

  /** The term's first eight bytes, which settle most comparisons without a look at the rest. */
  final long prefix;

  private final int length;

  /** Pairs of a doc and the term's occurrences up to and including that doc. */
  private int[] entries = new int[4];

  private int[] positions = NO_POSITIONS;
  private int size;

  TermPostings(byte[] term, long prefix) {
    this.term = term;
    this.prefix = prefix;
    this.length = term.length;
  }

  static long prefix(byte[] bytes, int from, int to) {
    long prefix = 0;
    for (int i = 0; i < Math.min(to - from, Long.BYTES); i++) {
      prefix |= (bytes[from + i] & 0xFFL) << (56 - 8 * i);
    }
    return prefix;
  }

  boolean is(long otherPrefix, byte[] bytes, int from, int to) {
    return prefix == otherPrefix
        && length == to - from
        && (length <= Long.BYTES || Arrays.equals(term, 0, length, bytes, from, to));
  }

  /** Adds an occurrence, and returns whether it is the doc's first. */
  boolean add(int doc) {
    int[] held = entries;
    if (size > 0 && held[size - 2] == doc) {
      held[size - 1]++;
      return false;
    }
    if (size == held.length) {
      held = Arrays.copyOf(held, 2 * size);
      VarHandle.storeStoreFence();
      entries = held;
    }
    held[size] = doc;
    held[size + 1] = size == 0 ? 1 : held[size - 1] + 1;
    VarHandle.storeStoreFence();
    size += 2;
    return true;
  }

  /** Gives the occurrence that was just added its position. */
  void addPosition(int position) {
    int at = entries[size - 1] - 1;
    if (at == positions.length) {
      int[] grown = Arrays.copyOf(positions, Math.max(4, 2 * at));
      VarHandle.storeStoreFence();
      positions = grown;
    }
    positions[at] = position;
  }

  /** The postings of the docs below {@code maxDoc}, or null if there are none. Any thread calls. */
  @Nullable Slice below(int maxDoc) {
    int count = size / 2;
    VarHandle.loadLoadFence();
    int[] held = entries;
    int[] heldPositions = positions;
    VarHandle.loadLoadFence();
    if (count > 0 && held[2 * count - 2] >= maxDoc) {
      count = new Slice(held, heldPositions, count).firstAtOrAfter(maxDoc, 0);
    }
    return count == 0 ? null : new Slice(held, heldPositions, count);
  }

  @Override
  public int compareTo(TermPostings other) {
    int byPrefix = Long.compareUnsigned(prefix, other.prefix);
    return byPrefix != 0 ? byPrefix : Arrays.compareUnsigned(term, other.term);
  }

  /** The first {@code count} postings. */
  record Slice(int[] entries, int[] positions, int count) {
    int doc(int index) {
      return entries[2 * index];
    }

    /** How often the term occurs in the docs before this one. */
    int occurrencesBefore(int index) {
      return index == 0 ? 0 : entries[2 * index - 1];
    }

    /** The index of the first doc at or after the target, or {@code count}. */
    int firstAtOrAfter(int target, int from) {
      int low = from;
      int step = 1;
      while (low + step <= count && doc(low + step - 1) < target) {
        low += step;
        step *= 2;
      }
      for (int high = Math.min(count, low + step - 1); low < high; ) {
        int middle = (low + high) >>> 1;
        if (doc(middle) < target) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    }
  }
}
