package io.freshet.search.index.records;

import io.freshet.model.ItemId;
import io.freshet.search.index.column.ItemMemory;
import io.freshet.search.index.column.Longs;
import java.security.SecureRandom;
import java.util.Arrays;

/**
 * What the writer must know of each item's record to amend it without reading a file. It is not
 * saved: after a restart a note is blank until its record has been read once.
 *
 * <p>A note is two longs: the row's sequence, and the id's fingerprint with the marks of its {@link
 * Amendment} and whether it is hidden. Two ids are taken for one only if their 32-bit hashes and
 * their 51-bit fingerprints both agree. The fingerprint's key is secret, so nobody can look for
 * such a pair.
 */
final class RecordNotes {
  private static final int PAGE_BITS = 12;
  private static final int PAGE_MASK = (1 << PAGE_BITS) - 1;
  private static final long HIDDEN = 1 << Amendment.MARK_BITS;
  private static final long FINGERPRINT_MASK = -2 * HIDDEN;
  private static final int PRIME_BITS = 61;
  private static final long PRIME = (1L << PRIME_BITS) - 1;
  private static final int BYTES_PER_TERM = 7;
  private static final long KEY = new SecureRandom().nextLong(1, PRIME);

  private final ItemMemory memory;
  private long[] pages = {};

  RecordNotes(ItemMemory memory) {
    this.memory = memory;
  }

  /**
   * The id's bytes are the terms of a polynomial, which is worked out at the key, modulo a prime.
   * Two polynomials agree at no more points than they have terms, whoever chose them.
   */
  static long fingerprint(ItemId id) {
    byte[] utf8 = id.utf8();
    long sum = utf8.length;
    for (int from = 0; from < utf8.length; from += BYTES_PER_TERM) {
      long term = 0;
      for (int at = from; at < Math.min(utf8.length, from + BYTES_PER_TERM); at++) {
        term = (term << Byte.SIZE) | Byte.toUnsignedLong(utf8[at]);
      }
      sum = timesKey(sum) + term;
    }
    return (timesKey(sum) << (Long.SIZE - PRIME_BITS)) & FINGERPRINT_MASK;
  }

  /** Modulo the prime, except that the result may be a few above it. */
  private static long timesKey(long value) {
    long low = value * KEY;
    long high = (Math.multiplyHigh(value, KEY) << (Long.SIZE - PRIME_BITS)) | (low >>> PRIME_BITS);
    long sum = (low & PRIME) + high;
    return (sum & PRIME) + (sum >>> PRIME_BITS);
  }

  void makeRoomFor(int ordinal) {
    while (ordinal >>> PAGE_BITS >= pages.length) {
      pages = Arrays.copyOf(pages, pages.length + 1);
      pages[pages.length - 1] = memory.allocate(2 << PAGE_BITS);
    }
  }

  void put(int ordinal, long fingerprint, LastChange last, int marks) {
    long page = pages[ordinal >>> PAGE_BITS];
    Longs.set(page, 2 * (ordinal & PAGE_MASK), last.sequence());
    Longs.set(
        page, 2 * (ordinal & PAGE_MASK) + 1, fingerprint | (last.hidden() ? HIDDEN : 0) | marks);
  }

  /** The item's record has been packed anew. */
  void clearMarks(int ordinal) {
    Longs.set(
        pages[ordinal >>> PAGE_BITS], 2 * (ordinal & PAGE_MASK) + 1, packed(ordinal) & -HIDDEN);
  }

  void erase(int ordinal) {
    Longs.set(pages[ordinal >>> PAGE_BITS], 2 * (ordinal & PAGE_MASK) + 1, 0);
  }

  boolean isBlank(int ordinal) {
    return packed(ordinal) == 0;
  }

  boolean isOf(int ordinal, long fingerprint) {
    return (packed(ordinal) & FINGERPRINT_MASK) == fingerprint;
  }

  long sequence(int ordinal) {
    return Longs.get(pages[ordinal >>> PAGE_BITS], 2 * (ordinal & PAGE_MASK));
  }

  boolean isHidden(int ordinal) {
    return (packed(ordinal) & HIDDEN) != 0;
  }

  int marks(int ordinal) {
    return (int) (packed(ordinal) & (HIDDEN - 1));
  }

  private long packed(int ordinal) {
    return Longs.get(pages[ordinal >>> PAGE_BITS], 2 * (ordinal & PAGE_MASK) + 1);
  }
}
