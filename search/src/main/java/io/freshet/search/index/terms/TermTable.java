package io.freshet.search.index.terms;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The terms of one field of an overlay. One thread adds, while others look up and list. */
final class TermTable {
  /** Unknown to those who write the text, so that they cannot make terms collide. */
  private static final long SEED = ThreadLocalRandom.current().nextLong();

  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private volatile TermPostings[] slots = new TermPostings[64];
  private TermPostings[] added = new TermPostings[32];
  private int count;
  private long bytes;

  // Sorted only on demand, since most queries look terms up exactly. Guarded by this.
  private TermPostings[] sorted = {};

  /** The terms so far, in the order in which they came. */
  record Listing(TermPostings[] terms, int count) {}

  TermPostings getOrAdd(byte[] term, int from, int to) {
    long prefix = TermPostings.prefix(term, from, to);
    TermPostings[] table = slots;
    int at = hash(prefix, term, from, to) & (table.length - 1);
    for (TermPostings held; (held = table[at]) != null; at = (at + 1) & (table.length - 1)) {
      if (held.is(prefix, term, from, to)) {
        return held;
      }
    }
    TermPostings fresh = new TermPostings(Arrays.copyOfRange(term, from, to), prefix);
    table[at] = fresh;
    added[count++] = fresh;
    bytes += TermPostings.EMPTY_BYTES + to - from;
    if (count == added.length) {
      grow();
    }
    return fresh;
  }

  @Nullable TermPostings find(byte[] term, int from, int to) {
    long prefix = TermPostings.prefix(term, from, to);
    TermPostings[] table = slots;
    int at = hash(prefix, term, from, to) & (table.length - 1);
    for (TermPostings held; (held = table[at]) != null; at = (at + 1) & (table.length - 1)) {
      if (held.is(prefix, term, from, to)) {
        return held;
      }
    }
    return null;
  }

  private void grow() {
    added = Arrays.copyOf(added, 2 * count);
    TermPostings[] grown = new TermPostings[4 * count];
    for (int i = 0; i < count; i++) {
      TermPostings held = added[i];
      int at = hash(held.prefix, held.term, 0, held.term.length) & (grown.length - 1);
      while (grown[at] != null) {
        at = (at + 1) & (grown.length - 1);
      }
      grown[at] = held;
    }
    slots = grown;
  }

  private static int hash(long prefix, byte[] term, int from, int to) {
    long hash = mix(prefix ^ SEED);
    for (int at = from + Long.BYTES; at < to; at += Long.BYTES) {
      hash = mix(hash ^ TermPostings.prefix(term, at, to));
    }
    return (int) hash;
  }

  private static long mix(long value) {
    return (value * MULTIPLIER) ^ Math.unsignedMultiplyHigh(value, MULTIPLIER);
  }

  long bytes() {
    return bytes;
  }

  Listing listing() {
    return new Listing(added, count);
  }

  /** At least the listed terms, in order. */
  synchronized TermPostings[] sorted(Listing listing) {
    if (listing.count() > sorted.length) {
      TermPostings[] fresh = Arrays.copyOfRange(listing.terms(), sorted.length, listing.count());
      Arrays.sort(fresh);
      TermPostings[] merged = new TermPostings[listing.count()];
      int taken = 0;
      for (int i = 0; i < fresh.length; i++) {
        int upTo = ~Arrays.binarySearch(sorted, taken, sorted.length, fresh[i]);
        System.arraycopy(sorted, taken, merged, taken + i, upTo - taken);
        merged[upTo + i] = fresh[i];
        taken = upTo;
      }
      System.arraycopy(sorted, taken, merged, taken + fresh.length, sorted.length - taken);
      sorted = merged;
    }
    return sorted;
  }
}
